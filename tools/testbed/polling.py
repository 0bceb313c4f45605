"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import Any


def wait_until(get_value: Callable[[], Any], description: str, timeout_s: float = 60) -> Any:
    """Polls `get_value` and returns its first true value. Raises TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(0.02)
    return value

"""The faults of a schedule, which each host injects by its own clock."""

import dataclasses
import enum
import signal

from tools.fleet.processes import list_daemons
from tools.fleet.sampler import SAMPLER_DAEMON
from tools.fleet.settings import Settings
from tools.fleet.values import sleep_until


class FaultKind(enum.Enum):
    PAUSE = "pause"
    IMPAIR = "impair"


@dataclasses.dataclass(frozen=True)
class Fault:
    kind: FaultKind
    target: str
    after_s: float  # From the sender's start.
    duration_s: float
    rate: int = 0


def pause_host(settings: Settings, fault: Fault, start_time: float) -> None:
    """Stops the receivers, readers and fan-out daemon for the duration of `fault`, and returns after it."""
    sleep_until(start_time + fault.after_s)
    daemons = [daemon for daemon in list_daemons(settings) if daemon.name != SAMPLER_DAEMON]
    try:
        for daemon in daemons:
            daemon.send_signal(signal.SIGSTOP)
        sleep_until(start_time + fault.after_s + fault.duration_s)
    finally:
        for daemon in daemons:
            daemon.send_signal(signal.SIGCONT)

"""Expected failures for the open bugs that the README lists under "Known issues"."""

import contextlib

import pytest


class KnownBugError(Exception):
    """The final assertion of an open bug's test has failed."""


def mark_open_bug(slug, strict=True):
    """Returns the mark for a test of journal/bugs/`slug`.md. Only a failure inside expect_bug() satisfies it."""
    return pytest.mark.xfail(reason=f"journal/bugs/{slug}.md", raises=KnownBugError, strict=strict)


@contextlib.contextmanager
def expect_bug():
    try:
        yield
    except AssertionError as error:
        raise KnownBugError(str(error)) from error

"""What the nodes of one transfer reported and stored over time. Times are time.monotonic()."""

import math
import os
from dataclasses import dataclass, field
from typing import NamedTuple


class FileState(NamedTuple):
    status: os.stat_result
    digest: str | None  # Only for a file with several hard links.


Fingerprint = dict[str, FileState]  # By relative path.


class ReceiverSample(NamedTuple):
    time: float  # Taken before the query, so the values are at least this recent.
    incarnation: int  # The number of times that the receiver had been started.
    state: str
    durable_offset: int
    is_stored_state: bool = False  # Measured after the incarnation had ended; bounds all that it claimed.


class MemberSample(NamedTuple):
    """The sender's view of one member."""

    time: float  # Taken after the reply, so the values are at most this recent.
    state: str
    confirmed_offset: int
    released_offset: int  # Confirmed by all remaining members.
    available_offset: int  # The end of the data that exists: a dataset's size, or a stream's size so far.


@dataclass
class MemberRecord:
    reported: list[ReceiverSample] = field(default_factory=list)
    confirmed: list[MemberSample] = field(default_factory=list)
    fingerprint_at_completion: Fingerprint | None = None
    first_disk_fault_time: float = math.inf

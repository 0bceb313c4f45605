"""Port numbers that no concurrent cluster on this machine uses."""

import contextlib
import errno
import random
import socket
from collections.abc import Iterator

# Below Linux's ephemeral range, so that the kernel never assigns the port while its node is down.
_PORT_RANGE = range(20000, 32000)


@contextlib.contextmanager
def reserve_port() -> Iterator[int]:
    """Yields a UDP port that is free on every address.

    The reservation is a TCP socket bound to the same number on an otherwise unused loopback address: it excludes
    other callers, leaves the port usable by nodes, and ends with this process.
    """
    for port in random.SystemRandom().sample(_PORT_RANGE, 1000):
        with socket.socket() as reservation:
            try:
                reservation.bind(("127.255.255.254", port))
                with socket.socket(type=socket.SOCK_DGRAM) as probe:
                    probe.bind(("", port))
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
                continue
            yield port
            return
    raise OSError(errno.EADDRINUSE, f"no free port in {_PORT_RANGE}")

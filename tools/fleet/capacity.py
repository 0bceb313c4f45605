"""Measures what the hosts carry without treecast: paced UDP between all hosts at once, then a disk write."""

import argparse
import contextlib
import itertools
import os
import select
import socket
import tempfile
import time

from tools.fleet.settings import MEASUREMENT_PORT_OFFSET, Settings
from tools.fleet.values import FleetError, write_record

_PEER_COUNT = 8
_WARM_UP_RATE_BPS = 20_000_000
_MAX_START_DELAY_S = 300
_RECEIVE_BUFFER_BYTES = 8 << 20
_SO_RCVBUFFORCE = 33


def _list_peers(settings: Settings, port: int) -> list[tuple[str, int]]:
    """Returns the next hosts of this site, cyclically, so that each host is offered the rate that it sends."""
    hosts = [host for host in settings.hosts if host.site == settings.local_host.site]
    if len(hosts) < 2:
        raise FleetError(f"measure requires at least 2 hosts in the site {settings.local_host.site}")
    index = hosts.index(settings.local_host)
    return [(host.ip_address, port) for host in (hosts[index:] + hosts[:index])[1:][:_PEER_COUNT]]


def _exchange_datagrams(
    endpoint: socket.socket, peers: list[tuple[str, int]], datagram_bytes: int, rate_bps: int, end_time: float
) -> int:
    """Sends to `peers` in turn at a total of `rate_bps` until `end_time`. Returns the bytes received meanwhile."""
    buffer = bytearray(os.urandom(datagram_bytes))
    destinations = itertools.cycle(peers)
    send_time, received_bytes = time.time(), 0
    while (now := time.time()) < end_time:
        if now >= send_time:
            with contextlib.suppress(BlockingIOError):
                endpoint.sendto(buffer, next(destinations))
            send_time += datagram_bytes * 8 / rate_bps
        if select.select([endpoint], [], [], max(0, min(send_time, end_time) - time.time()))[0]:
            with contextlib.suppress(BlockingIOError):
                for _ in peers:
                    received_bytes += endpoint.recv_into(buffer)
    return received_bytes


def _measure_network(settings: Settings, arguments: argparse.Namespace) -> dict[int, int]:
    """Maps each offered rate to the received rate. A warm-up step precedes them."""
    port = settings.base_port + MEASUREMENT_PORT_OFFSET
    peers = _list_peers(settings, port)
    received_rates = []
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as endpoint:
        endpoint.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_BYTES)
        with contextlib.suppress(PermissionError):
            endpoint.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _RECEIVE_BUFFER_BYTES)
        endpoint.bind((settings.local_host.ip_address, port))
        delay_s = arguments.at - time.time()
        if not -arguments.duration < delay_s < _MAX_START_DELAY_S:
            raise FleetError(f"--at is {delay_s:.0f} s ahead; expected 0 to {_MAX_START_DELAY_S}")
        time.sleep(max(0, delay_s))
        for step_number, rate_bps in enumerate([_WARM_UP_RATE_BPS, *arguments.rates], 1):
            end_time = arguments.at + step_number * arguments.duration
            byte_count = _exchange_datagrams(endpoint, peers, arguments.datagram_bytes, rate_bps, end_time)
            received_rates.append(round(byte_count * 8 / arguments.duration))
    return dict(zip(arguments.rates, received_rates[1:]))


def _measure_disk_rate(settings: Settings, byte_count: int) -> int:
    block = os.urandom(1 << 20)
    settings.receivers_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryFile(dir=settings.receivers_directory, buffering=0) as file:
        start_time = time.monotonic()
        while file.tell() < byte_count:
            file.write(block)
        os.fsync(file.fileno())
        return round(file.tell() * 8 / (time.monotonic() - start_time))


def measure_capacity(settings: Settings, arguments: argparse.Namespace) -> None:
    """Records the UDP rate that this host receives at each offered rate, and its disk rate per receiver."""
    record = {
        "received_bps": _measure_network(settings, arguments),
        "disk_bps_per_receiver": _measure_disk_rate(settings, arguments.disk_size) / settings.local_host.receiver_count,
        "host_count": len(settings.hosts),
    }
    write_record(settings.get_output_path(arguments.run, "capacity.json"), record)

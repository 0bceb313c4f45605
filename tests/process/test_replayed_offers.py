"""Replayed datagrams do not make a member with an empty disk publish a stale version."""

import contextlib
import socket
import time

from decision_support import (
    EJECT_SOON,
    generate_small_source,
    get_current_label,
    push_versions,
    run_operation,
    wait_for_current_label,
    wait_for_equal_records,
    wipe_receivers,
)
from support import DATASET

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# A member offers its record to each of two neighbours every 4 s.
RECORDING_TIME_S = 6
REPLAY_TIME_S = 4


def get_address(receiver):
    host, port = receiver.address.rsplit(":", 1)
    return host, int(port)


def bind_in_place_of(receiver):
    receiver.kill()
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind(get_address(receiver))
    udp_socket.settimeout(0.1)
    return udp_socket


def test_wiped_member_does_not_count_a_replayed_offer_as_an_answer(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    stale, informed, wiped = cluster.receivers
    push_versions(cluster, 1)
    wait_for_equal_records(cluster.receivers)
    datagrams = []
    with bind_in_place_of(wiped) as udp_socket:
        deadline = time.monotonic() + RECORDING_TIME_S
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                datagram, address = udp_socket.recvfrom(65536)
                datagrams += [datagram] if address == get_address(informed) else []
    assert datagrams
    stale.kill()
    cluster.start_receivers([wiped])
    options = (generate_small_source(cluster, 2), "--version", "v2", *EJECT_SOON)
    run_operation(cluster, "send", *options, expected_exit_code=3)

    with bind_in_place_of(informed) as udp_socket:
        wipe_receivers(cluster, [wiped])
        cluster.start_receivers([stale])
        wait_until(lambda: wiped.get_transfer(DATASET, "v1").get("durable_offset"), "the stale version is fetched")
        deadline = time.monotonic() + REPLAY_TIME_S
        while time.monotonic() < deadline:
            for datagram in datagrams:
                udp_socket.sendto(datagram, get_address(wiped))
            time.sleep(0.1)
            assert get_current_label(wiped) is None

    cluster.start_receivers([informed])
    wait_for_current_label(wiped, "v2")

"""A connection uses a capability only if both of its ends have it."""

import pytest

from support import DATASET, MB, check_delivery, generate_source, push_dataset
from test_inventory import run_inventory
from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.spec import DataPath

WITHOUT_REUSE_MAP = ["env", "TREECAST_DISABLED_CAPABILITIES=reuse_map"]
DATASET_BYTES = 16 * MB


def push_small_change(cluster, limited_receivers, sender_wrapper=()):
    """Returns the bytes of the second version that each receiver has fetched."""
    for receiver in cluster.receivers:
        receiver.start(wrapper=WITHOUT_REUSE_MAP if receiver in limited_receivers else ())
        receiver.wait_until_ready()
    source = generate_source(cluster, DATASET_BYTES)
    push_dataset(cluster, source, "--version", "v1")
    invert_bytes(list_files_by_size(source)[-1], 0, 100)
    first_counts = [receiver.get_counter("payload_bytes_received") for receiver in cluster.receivers]
    arguments = ["send", source, "--dataset", DATASET, "--version", "v2"]
    check_delivery(cluster, cluster.start_sender(DATASET, arguments, wrapper=sender_wrapper), source)
    counts = [receiver.get_counter("payload_bytes_received") for receiver in cluster.receivers]
    return [count - first_count for count, first_count in zip(counts, first_counts)]


@pytest.mark.parametrize("transport", ["tcp", "datagram"])
@pytest.mark.parametrize("limited_end", [None, "sender", "receiver"])
def test_reuse_map_is_sent_only_if_both_ends_have_the_capability(create_cluster, monkeypatch, transport, limited_end):
    monkeypatch.setenv("TREECAST_DISABLE_TCP", str(int(transport == "datagram")))
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)

    (fetched_bytes,) = push_small_change(
        cluster,
        limited_receivers=cluster.receivers if limited_end == "receiver" else [],
        sender_wrapper=WITHOUT_REUSE_MAP if limited_end == "sender" else (),
    )

    assert (fetched_bytes >= DATASET_BYTES) == (limited_end is not None), fetched_bytes


@pytest.mark.parametrize("data_path", [DataPath.LOOPBACK, DataPath.FANOUT])
def test_fleet_of_which_half_lacks_a_capability_gets_every_byte(create_cluster, data_path):
    cluster = create_cluster(8, data_path=data_path, site_count=2)

    fetched_bytes = push_small_change(cluster, limited_receivers=cluster.receivers[1::2])

    assert [member["capabilities"] for member in run_inventory(cluster, "--json")] == [["reuse_map"], []] * 4
    assert min(fetched_bytes[1::2]) >= DATASET_BYTES > max(fetched_bytes[::2])


def test_unknown_capability_is_a_usage_error(create_cluster):
    (receiver,) = create_cluster(1, data_path=DataPath.LOOPBACK).receivers

    receiver.start(wrapper=["env", "TREECAST_DISABLED_CAPABILITIES=reuse"])

    assert receiver.process.wait_for_exit(30) == 2
    assert 'TREECAST_DISABLED_CAPABILITIES: unknown capability "reuse"' in receiver.process.read_log()

"""A producer's backlog keeps the buffer full while one member's disk stalls."""

import pytest
from conftest import build_preload_library
from stream_support import STREAM_NAME
from support import MB, ONE_MB_PER_S, build_preload_wrapper

from tools.testbed.polling import wait_until

BUFFER_SIZE = 100 * MB
LAG_SIZE = 12 * MB


def get_durable_offset(receiver):
    return receiver.get_transfer(STREAM_NAME).get("durable_offset", 0)


@pytest.mark.parametrize(
    "backlog_size",
    [BUFFER_SIZE // 2, 2 * BUFFER_SIZE],
)
def test_member_that_is_a_fraction_of_the_buffer_behind_is_not_ejected(create_cluster, tmp_path_factory, backlog_size):
    cluster = create_cluster(4)
    *other_receivers, stalled_receiver = cluster.receivers
    trigger_path = cluster.directory / "trigger"
    library_path = build_preload_library(tmp_path_factory, "blocked_sync")
    stalled_receiver.start(wrapper=build_preload_wrapper(library_path, FAULT_SYNC_BLOCK_FILE=trigger_path))
    stalled_receiver.wait_until_ready()
    cluster.start_receivers(other_receivers)
    command = ("head", "-c", backlog_size, "/dev/zero")
    sender, _ = cluster.start_stream(STREAM_NAME, "--buffer", BUFFER_SIZE, *ONE_MB_PER_S, "--", *command)
    wait_until(lambda: sender.get_status().get("confirmed_offset"), "every member has confirmed a frame", timeout_s=60)

    trigger_path.touch()
    end_offset = get_durable_offset(other_receivers[0]) + LAG_SIZE
    wait_until(lambda: get_durable_offset(other_receivers[0]) >= end_offset, "the others are ahead", timeout_s=120)

    log = sender.read_log()
    assert "ejected" not in log

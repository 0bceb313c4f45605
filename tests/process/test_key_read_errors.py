"""A receiver that cannot read its key file at a reload."""

import signal

from support import generate_source, push_dataset
from tools.testbed.polling import wait_until


def test_read_error_at_a_reload_keeps_the_previous_keys(start_cluster):
    cluster = start_cluster(1)
    process, key_path = cluster.receivers[0].process, cluster.key_directory / "receiver.key"
    key_path.unlink()
    key_path.symlink_to("/proc/self/mem")  # A regular file whose read at offset 0 fails with EIO.
    process.send_signal(signal.SIGHUP)
    wait_until(lambda: "Input/output error" in process.read_log(), "the read has failed")
    assert "keeping the previous keys" in process.read_log()
    push_dataset(cluster, generate_source(cluster))

"""A stream continues after every member has been restored from an older snapshot."""

import shutil

from stream_support import STREAM_NAME
from support import MB
from take_over_support import copy_directory, start_confirmed_stream, write_and_confirm

from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes

OPTIONS = ("--buffer", "2MB", "--max-ejected", "0")


def test_restored_members_join_a_resumed_stream_late(cluster):
    content = SeededBytes(1).read(8 * MB)
    sender, sender_input = start_confirmed_stream(cluster, content[:MB], *OPTIONS)
    for receiver in cluster.receivers:
        copy_directory(receiver.process, receiver.data_directory, cluster.directory / receiver.name)
    write_and_confirm(sender, sender_input, content[MB:], len(content))
    wait_until(lambda: sender.get_status()["buffer"]["used_bytes"] == 0, "the sender has released all bytes")
    sender.terminate()
    for receiver in cluster.receivers:
        receiver.kill()
        shutil.rmtree(receiver.data_directory)
        (cluster.directory / receiver.name).rename(receiver.data_directory)
    cluster.start_receivers()

    arguments = ["stream", STREAM_NAME, *OPTIONS, "--input-offset", len(content), "--", "printf", "rest"]
    sender = cluster.start_sender(STREAM_NAME, arguments)

    assert len(sender.wait_for_report(3, timeout_s=20)["joined_late"]) == len(cluster.receivers)

"""Members with the roster's role `archive` supply the bytes of a stream that the others have trimmed."""

import pytest

from stream_support import STREAM_NAME, run_tail, wait_for_offset
from support import MB
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.streams import StreamReader, StreamSpec

SPOOL_BYTES = 2 * MB
STREAM = StreamSpec(STREAM_NAME, seed=1, total_bytes=12 * SPOOL_BYTES)
OPTIONS = ("--buffer", "1500kB", "--eject-after", "5s")


@pytest.fixture
def content():
    return SeededBytes(STREAM.seed).read(STREAM.total_bytes)


def restart_receiver(receiver, *options):
    receiver.kill()
    receiver.start(*options)
    receiver.wait_until_ready()


def test_long_absent_member_and_new_member_read_the_stream_from_its_start(start_cluster, content):
    cluster = start_cluster(
        receiver_count=30, site_count=2, rack_size=5,
        receiver_options=("--stream-spool", SPOOL_BYTES, "--stream-retention", SPOOL_BYTES),
    )
    absent, new, witness, archive = (cluster.receivers[index] for index in (1, 16, 3, 22))
    restart_receiver(archive, "--stream-spool", "100MB")
    cluster.write_roster([receiver for receiver in cluster.receivers if receiver is not new], [archive])
    readers = [StreamReader(cluster, receiver, STREAM) for receiver in (absent, new)]
    sender, sender_input = cluster.start_stream(STREAM_NAME, *OPTIONS)
    sender_input.write(content[:MB])
    wait_for_offset(absent, MB)
    absent.kill()
    return_offset = MB + 10 * SPOOL_BYTES
    sender_input.write(content[MB:return_offset])
    wait_for_offset(witness, return_offset)
    assert run_tail(cluster, witness)[:2] == (1, b"")

    absent.start()
    cluster.write_roster(cluster.receivers, [archive])
    run_treecast("reload", STREAM_NAME, "--stream", "--state-dir", sender.state_directory).check_returncode()
    wait_until(lambda: all(reader.get_offset() == return_offset for reader in readers), "both have caught up")
    wait_until(lambda: sender.get_status()["ejected_count"] == 0, "both are members")
    sender_input.write(content[return_offset:])
    sender_input.close()

    report = sender.wait_for_report(timeout_s=60)
    assert (len(report["delivered"]), report["joined_late"]) == (30, [])
    for reader in readers:
        reader.wait_for_end()


def test_full_archive_without_a_reader_keeps_the_newest_bytes(start_cluster, content):
    cluster = start_cluster()
    archive, late, *other_receivers = cluster.receivers
    for receiver in other_receivers:
        restart_receiver(receiver, "--stream-spool", SPOOL_BYTES, "--stream-retention", SPOOL_BYTES)
    archive_spool_bytes = 4 * SPOOL_BYTES
    restart_receiver(archive, "--stream-spool", archive_spool_bytes)
    cluster.write_roster(cluster.receivers, [archive])
    late.kill()
    sender, sender_input = cluster.start_stream(STREAM_NAME, *OPTIONS)
    sender_input.write(content)
    sender_input.close()
    assert archive.name in sender.wait_for_report(3, timeout_s=60)["delivered"]

    late.start()

    exit_code, output, _ = run_tail(cluster, late, "--from-offset", "earliest")
    assert exit_code == 0
    assert archive_spool_bytes / 2 < len(output) <= archive_spool_bytes
    assert content.endswith(output)

"""Ejections and their notices outlive a resume, a reload and the loss of the sender's state."""

import os
import signal
import subprocess

import pytest
from support import DATASET, MB, generate_source, get_ejections, push_dataset, start_operation

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

VERSION = ("--version", "v1")


def get_reason_at_sender(sender, receiver):
    members = sender.get_status().get("members", [])
    return next((member["ejection_reason"] for member in members if member["name"] == receiver.name), None)


def wait_for_notice(receiver, reason):
    wait_until(lambda: receiver.get_transfer(DATASET).get("ejection_reason") == reason, f"the reason is {reason}", 30)


def eject_member(sender, receiver):
    wait_until(lambda: sender.get_status().get("members"), "the sender is running")
    run_treecast("eject", DATASET, receiver.name, "--state-dir", sender.state_directory).check_returncode()
    wait_until(lambda: get_reason_at_sender(sender, receiver), "the ejection is durable")


def interrupt_sender(sender):
    sender.send_signal(signal.SIGTERM)
    assert sender.wait_for_exit() == 1


def interrupt_push_after_ejection(cluster, source):
    """Returns the ejected receiver, which is stopped. Another stopped receiver prevents the verdict."""
    *_, absent, ejected = cluster.receivers
    absent.kill()
    ejected.kill()
    sender = cluster.start_send(source, DATASET, *VERSION)
    eject_member(sender, ejected)
    interrupt_sender(sender)
    cluster.start_receivers([absent])
    return ejected


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(5, data_path=DataPath.LOOPBACK)


def test_resumed_promotion_keeps_its_ejections(cluster):
    source = generate_source(cluster)
    cluster.start_send(source, DATASET, *VERSION, "--only", f"name={cluster.receivers[0].name}").wait_for_report()
    ejected = interrupt_push_after_ejection(cluster, source)
    cluster.start_receivers([ejected])
    assert get_ejections(cluster.start_send(source, DATASET, *VERSION).wait_for_report(3)) == {ejected.name: "operator"}
    push_dataset(cluster, source, *VERSION)


def test_resume_after_a_hard_link_snapshot_keeps_its_ejections(cluster):
    source = generate_source(cluster)
    ejected = interrupt_push_after_ejection(cluster, source)
    cluster.start_receivers([ejected])
    subprocess.run(["cp", "-al", source, cluster.directory / "snapshot"], check=True)
    assert get_ejections(cluster.start_send(source, DATASET, *VERSION).wait_for_report(3)) == {ejected.name: "operator"}


@pytest.mark.parametrize("damaged_bytes", [b"", b"ejected by an operator"], ids=["first-record", "last-record"])
def test_resume_refuses_a_damaged_journal(cluster, damaged_bytes):
    source = generate_source(cluster)
    cluster.start_receivers([interrupt_push_after_ejection(cluster, source)])
    (journal_path,) = cluster.directory.glob("state/datasets/*/transfers/*/notices")
    contents = bytearray(journal_path.read_bytes())
    contents[contents.index(damaged_bytes)] ^= 1
    journal_path.write_bytes(contents)
    sender = cluster.start_send(source, DATASET, *VERSION)
    assert sender.wait_for_exit() == 1
    assert f'"{journal_path}" is damaged' in sender.read_log()
    journal_path.unlink()
    push_dataset(cluster, source, *VERSION)


def test_resume_fails_if_earlier_ejections_exceed_the_limit(cluster):
    source = generate_source(cluster)
    ejected = interrupt_push_after_ejection(cluster, source)
    sender = cluster.start_send(source, DATASET, *VERSION, "--max-ejected", "0%")
    assert sender.wait_for_exit() == 1
    assert "exceed --max-ejected (0)" in sender.read_log()
    assert get_ejections(cluster.start_send(source, DATASET, *VERSION).wait_for_report(3)) == {ejected.name: "operator"}


def test_neighbours_that_restart_before_the_verdict_pass_the_notice_on(cluster):
    *neighbours, absent, ejected = cluster.receivers
    source = generate_source(cluster)
    interrupt_push_after_ejection(cluster, source)
    absent.kill()
    sender = cluster.start_send(source, DATASET, *VERSION)
    wait_until(lambda: get_reason_at_sender(sender, ejected), "the sender has resumed")
    for neighbour in neighbours:
        neighbour.kill()
    cluster.start_receivers(neighbours)
    cluster.start_receivers([absent])
    sender.wait_for_report(3)
    cluster.start_receivers([ejected])
    wait_for_notice(ejected, "operator")


def test_sender_without_the_journal_voids_and_replaces_earlier_notices(cluster):
    *_, absent, ejected = cluster.receivers
    source = generate_source(cluster)
    cluster.start_receivers([interrupt_push_after_ejection(cluster, source)])
    cluster.start_send(source, DATASET, *VERSION).wait_for_report(3)
    wait_for_notice(ejected, "operator")
    absent.kill()
    sender = start_operation(cluster, "rollback", *VERSION, state_name="other-state")
    wait_for_notice(ejected, None)
    eject_member(sender, ejected)
    wait_for_notice(ejected, "operator")


def test_detail_of_a_storage_error_keeps_the_file_name_and_the_cause(cluster):
    receiver = cluster.receivers[-1]
    receiver.kill()
    receiver.start(wrapper=["sh", "-c", 'trap "" XFSZ; ulimit -f 1000; exec "$@"', "sh"])
    source = cluster.directory / "source"
    directory = source / "Homo_sapiens/NCBI/GRCh38Decoy/Sequence/BWAIndex/version0.6.0/unmasked/primary_assembly"
    directory.mkdir(parents=True)
    (directory / "genome.fa.bwt").write_bytes(os.urandom(2 * MB))
    (ejection,) = cluster.start_send(source, DATASET).wait_for_report(3)["ejected"]
    assert "genome.fa.bwt" in ejection["detail"] and ejection["detail"].endswith("File too large")

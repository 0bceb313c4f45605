"""What `status`, `reports`, --report and the monitor say about runs that have ended."""

import json

import pytest

from installation import SERVICE_USER_ID, transfer_ownership
from monitor_support import list_firing_alerts, start_monitor_with_inventory, start_version
from operations_support import read_metric, start_monitor
from storage_support import requires_root
from stream_support import STREAM_NAME, send_stream, wait_for_offset
from support import DATASET, start_operation
from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath


def list_report_values(state_directory, field):
    result = run_treecast("reports", "--state-dir", state_directory, "--json")
    result.check_returncode()
    return [json.loads(line)[field] for line in result.stdout.splitlines()]


def interrupt_stream(cluster, *options):
    sender, sender_input = cluster.start_stream(STREAM_NAME, *options)
    sender_input.write(b"record")
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 6)
    sender.terminate()


def test_stream_whose_producer_cannot_start_is_not_shown_as_delivered(cluster):
    interrupt_stream(cluster, "--base", f"{DATASET}@v1")
    options = ["--base", f"{DATASET}@v2", "--end-previous", "--", cluster.directory / "missing-producer"]
    sender = cluster.start_sender(STREAM_NAME, ["stream", STREAM_NAME, *options])
    assert sender.wait_for_exit() == 2 and "missing-producer" in sender.read_log()
    assert sender.read_stored_status()["transfers"][0]["state"] in ("interrupted", "failed")
    assert "TreecastSendFailed" in list_firing_alerts(cluster, start_monitor_with_inventory(cluster), 5)


def test_push_that_fails_to_start_replaces_the_previous_report(start_cluster):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    sender = start_version(cluster, 1)
    sender.wait_for_report()
    generation_path = sender.state_directory / "datasets" / DATASET / "generation"
    generation_path.unlink()
    generation_path.mkdir()  # Reading and replacing it fail with EISDIR.
    options = ["--roster", cluster.roster_path, "--key", cluster.key_directory / "sender.key"]
    options += ["--state-dir", sender.state_directory, "--report", sender.report_path, *cluster.fabric.sender_options]
    result = run_treecast("send", cluster.directory / "source1", "--dataset", DATASET, "--version", "v2", *options)
    assert result.returncode == 1, result.stderr
    report = sender.read_report()
    assert (report["result"], report["version"]) == ("failed", "v2")
    assert report["unconfirmed"] == [cluster.receivers[0].name] and report["error"] in result.stderr


def test_revocation_from_a_new_state_directory_is_listed(cluster):
    for number in 1, 2:
        start_version(cluster, number, state_name="lost-state").wait_for_report()
    _, address = start_monitor(cluster)
    cluster.receivers[-1].kill()
    start_operation(cluster, "revoke", "--version", "v1", "--deadline", "1s").wait_for_report(1)
    failure_counts = [read_metric(address, "send_state", state="failed")]
    cluster.receivers[-1].start()
    start_operation(cluster, "revoke", "--version", "v1").wait_for_report()
    failure_counts += [read_metric(address, "send_state", state=state) for state in ("failed", "interrupted")]
    assert list_report_values(cluster.directory / "state", "result") == ["failed", "delivered"]
    assert failure_counts == [1, None, None]


def test_reports_are_in_order_of_time_after_a_take_over(cluster):
    interrupt_stream(cluster)
    (cluster.directory / "state").rename(cluster.directory / "lost-state")
    send_stream(cluster, b"next", "--take-over", "--input-offset", 6)
    start_version(cluster, 1).wait_for_report()
    assert list_report_values(cluster.directory / "state", "kind") == ["stream", "dataset"]


def test_damaged_transfer_record_hides_neither_reports_nor_status(cluster):
    for number in 1, 2:
        sender = start_version(cluster, number)
        sender.wait_for_report()
    path = sender.state_directory / "datasets" / DATASET / "transfer"
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)
    assert list_report_values(sender.state_directory, "version") == ["v1", "v2"]
    assert [status["version"] for status in sender.read_stored_status()["transfers"]] == ["v2"]


@requires_root
@pytest.mark.parametrize("dataset", [DATASET, "new-dataset"])
def test_root_leaves_no_files_in_the_state_directory_of_another_user(cluster, dataset):
    start_version(cluster, 1).wait_for_report()
    state_directory = cluster.directory / "state"
    transfer_ownership(state_directory)
    sender = start_version(cluster, 2, "--dataset", dataset)
    exit_code = sender.wait_for_exit()
    assert sender.read_stored_status()["transfers"]
    assert {path.lstat().st_uid for path in state_directory.rglob("*")} == {SERVICE_USER_ID}
    assert exit_code == 2 and "runuser" in sender.read_log()

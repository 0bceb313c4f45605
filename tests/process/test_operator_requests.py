"""The effects of `cancel`, `eject` and --only when other events follow them."""

from stream_support import STREAM_NAME, wait_for_offset
from support import DATASET, generate_source, get_ejections, push_dataset, start_operation, start_slow_push

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


def poll_condition(get_value, timeout_s):
    """Returns whether `get_value` returns a true value within `timeout_s`."""
    try:
        return bool(wait_until(get_value, "the condition holds", timeout_s))
    except TimeoutError:
        return False


def test_wait_fails_for_a_cancelled_push_that_a_rollback_has_replaced(cluster):
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    sender, _ = start_slow_push(cluster, 40, "--version", "v2", seed=2)
    arguments = ["wait", DATASET, "--version", "v2", "--data-dir", cluster.receivers[0].data_directory]
    job = cluster.start_process("wait", [get_binary_path(), *arguments])
    wait_until(lambda: "waiting" in job.read_log(), "the job waits for v2")

    job.pause()  # Makes the result independent of how soon the rollback starts.
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)
    start_operation(cluster, "rollback", "--version", "v1").wait_for_report()
    job.resume()

    has_exited = poll_condition(lambda: not job.is_running(), 10)
    assert has_exited and job.wait_for_exit() == 1


def test_operator_ejection_outlasts_an_outage_of_the_neighbours(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    *neighbours, member = cluster.receivers
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(bytes(1000))
    wait_for_offset(member, 1000)
    arguments = ["eject", STREAM_NAME, member.name, "--stream", "--state-dir", sender.state_directory]
    run_treecast(*arguments).check_returncode()
    wait_until(lambda: member.get_transfer(STREAM_NAME)["ejection_reason"], "the member has its notice")
    member.kill()
    sender_input.write(bytes(50_000))
    wait_until(lambda: sender.get_status()["confirmed_offset"] == 51_000, "the neighbours have confirmed all bytes")

    for neighbour in neighbours:
        neighbour.process.pause()
    cluster.start_receivers([member])
    poll_condition(lambda: "data_expired" in sender.read_log(), 10)
    for neighbour in neighbours:
        neighbour.process.resume()
    wait_for_offset(member, 51_000)
    poll_condition(lambda: sender.get_status()["ejected_count"] == 0, 8)

    sender_input.close()
    exit_code = sender.wait_for_exit(60)
    assert (exit_code, get_ejections(sender.read_report())) == (3, {member.name: "operator"})


def test_push_that_resumes_with_only_removes_no_member(cluster):
    sender, source = start_slow_push(cluster, 20, "--version", "v1")
    assert sender.terminate() == 1
    options = ["--version", "v1", "--only", f"name={cluster.receivers[0].name}"]
    report = cluster.start_send(source, DATASET, *options).wait_for_report()
    assert len(report["not_selected"]) == 2
    reasons = [receiver.get_transfer(DATASET).get("ejection_reason") for receiver in cluster.receivers]
    assert report["removed"] == [] and "removed" not in reasons

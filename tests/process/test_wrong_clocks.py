"""Wrong clocks, and whether they let a command undo a later one that a wipe or a retry separates from it."""

import pytest
from decision_support import (
    EJECT_SOON,
    generate_small_source,
    kill_receivers,
    list_current_labels,
    push_versions,
    run_operation,
    wipe_receivers,
)
from known_bugs import expect_bug, mark_open_bug
from support import DATASET, build_clock_wrapper, build_fast_clock_wrapper
from test_unit_restarts import read_unit

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

# Not strict, because the outcome depends on which members answer within the survey's timeout.
UNDECIDABLE_CLOCKS = mark_open_bug("wrong-clocks-undo-push-after-wipe", strict=False)


def restart_receivers(receivers, wrapper):
    for receiver in receivers:
        receiver.kill()
        receiver.start(wrapper=wrapper)
        receiver.wait_until_ready()


def start_sender(cluster, arguments, state_name, wrapper=()):
    return cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / state_name, wrapper=wrapper)


def send_version(cluster, number, state_name, wrapper=(), expected_exit_code=3):
    arguments = ["send", generate_small_source(cluster, number), "--dataset", DATASET, "--version", f"v{number}"]
    start_sender(cluster, [*arguments, *EJECT_SOON], state_name, wrapper).wait_for_report(expected_exit_code, 60)


def split_receivers(cluster):
    """Returns the members that keep v2, the one that a wipe makes lose it, and those that miss it."""
    half = len(cluster.receivers) // 2
    return cluster.receivers[:half], cluster.receivers[half], cluster.receivers[half + 1:]


def hide_second_version(cluster):
    informed, wiped, uninformed = split_receivers(cluster)
    kill_receivers(informed)
    wipe_receivers(cluster, [wiped])
    cluster.start_receivers(uninformed)


def send_third_version_and_converge(cluster):
    """Returns the label that is current everywhere, once the members that keep v2 have returned."""
    send_version(cluster, 3, "state")
    cluster.start_receivers(split_receivers(cluster)[0])
    labels = set()

    def is_converged():
        labels.clear()
        labels.update(list_current_labels(cluster.receivers))
        return len(labels) == 1 and None not in labels

    wait_until(is_converged, "the members have one current version", 60)
    return labels.pop()


def fail_without_members(cluster, arguments, wrapper):
    kill_receivers(cluster.receivers)
    sender = start_sender(cluster, arguments, "fast", wrapper)
    wait_until(lambda: "sending dataset" in sender.read_log(), "the sender has stored its generation", 60)
    assert sender.terminate() == 1
    return sender


def read_generation(sender):
    (status,) = sender.read_stored_status()["transfers"]
    return status["generation"]


def send_after_unanswered_run(cluster, wrapper):
    """Sends v2 from a fast clock whose previous run no member has answered. Returns both runs' generations."""
    push_versions(cluster, 1)
    sender = fail_without_members(cluster, ["send", generate_small_source(cluster, 9), "--dataset", DATASET], wrapper)
    unanswered_generation = read_generation(sender)
    cluster.start_receivers(cluster.receivers[:2])
    send_version(cluster, 2, "fast", wrapper)
    return unanswered_generation, read_generation(sender)


@pytest.mark.parametrize(
    "member_count, offset, is_sender_a_member",
    [
        (5, "+120", True),
        (5, "+400d", False),
        pytest.param(3, "-120", False, marks=UNDECIDABLE_CLOCKS),
        pytest.param(3, "+120", True, marks=UNDECIDABLE_CLOCKS),
    ],
)
def test_sender_with_a_wrong_clock_does_not_undo_a_later_push(
    start_cluster, system_call_faults, member_count, offset, is_sender_a_member
):
    cluster = start_cluster(member_count, data_path=DataPath.LOOPBACK)
    wrapper = build_clock_wrapper(offset, system_call_faults)
    push_versions(cluster, 1)
    if is_sender_a_member:
        restart_receivers(cluster.receivers[:1], wrapper)
    kill_receivers(split_receivers(cluster)[2])
    send_version(cluster, 2, "wrong", wrapper)
    hide_second_version(cluster)

    label = send_third_version_and_converge(cluster)

    with expect_bug():
        assert label == "v3"


@pytest.mark.parametrize("slow_count", [1, pytest.param(2, marks=UNDECIDABLE_CLOCKS)])
def test_members_with_slow_clocks_do_not_let_a_push_undo_a_later_one(start_cluster, system_call_faults, slow_count):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    send_version(cluster, 1, "state", build_clock_wrapper("-1d", system_call_faults), expected_exit_code=0)
    cluster.receivers[2].kill()
    send_version(cluster, 2, "other")
    hide_second_version(cluster)
    restart_receivers(cluster.receivers[-slow_count:], build_clock_wrapper("-120", system_call_faults))

    label = send_third_version_and_converge(cluster)

    with expect_bug():
        assert label == "v3"


@UNDECIDABLE_CLOCKS
def test_fast_sender_whose_previous_run_was_unanswered_does_not_undo_a_later_push(start_cluster, system_call_faults):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    send_after_unanswered_run(cluster, build_fast_clock_wrapper(system_call_faults))
    hide_second_version(cluster)

    label = send_third_version_and_converge(cluster)

    with expect_bug():
        assert label == "v3"


def test_unanswered_run_does_not_add_an_hour_to_the_next_generation(start_cluster, system_call_faults):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)

    first, second = send_after_unanswered_run(cluster, build_fast_clock_wrapper(system_call_faults))

    assert 0 < second - first < 1800 * 10**6


@pytest.mark.parametrize("failure", ["scan", "no-members"])
def test_retry_from_a_fast_clock_does_not_undo_a_rollback_from_another_host(
    start_cluster, input_faults, system_call_faults, failure
):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    unit_options, permanent_exit_code = read_unit("send")
    push_versions(cluster, 2)
    source = generate_small_source(cluster, 3)
    (source / "mounted").mkdir()
    arguments = ["send", source, "--dataset", DATASET, "--version", "v3", *unit_options]
    wrapper = build_fast_clock_wrapper(system_call_faults)
    if failure == "scan":
        faulty_wrapper = build_fast_clock_wrapper(input_faults, system_call_faults, FAULT_UNLISTABLE_NAME="mounted")
        assert start_sender(cluster, arguments, "fast", faulty_wrapper).wait_for_exit(60) == 1
    else:
        fail_without_members(cluster, arguments, wrapper)
        cluster.start_receivers(cluster.receivers)
    run_operation(cluster, "rollback", "--version", "v1")

    assert start_sender(cluster, arguments, "fast", wrapper).wait_for_exit(60) == permanent_exit_code

    assert list_current_labels(cluster.receivers) == ["v1"] * 3


def test_retry_from_a_fast_clock_follows_a_rollback_that_preceded_its_first_attempt(
    start_cluster, input_faults, system_call_faults
):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    push_versions(cluster, 2)
    run_operation(cluster, "rollback", "--version", "v1")
    source = generate_small_source(cluster, 3)
    (source / "mounted").mkdir()
    arguments = ["send", source, "--dataset", DATASET, "--version", "v3", *read_unit("send")[0]]
    faulty_wrapper = build_fast_clock_wrapper(input_faults, system_call_faults, FAULT_UNLISTABLE_NAME="mounted")
    for _ in range(2):
        assert start_sender(cluster, arguments, "fast", faulty_wrapper).wait_for_exit(60) == 1

    start_sender(cluster, arguments, "fast", build_fast_clock_wrapper(system_call_faults)).wait_for_report()

    assert list_current_labels(cluster.receivers) == ["v3"] * 3

"""Members with the same record and selection reach the same current version, in whichever order they heard of runs."""

import contextlib
import shutil
import signal

import pytest

from decision_support import wipe_receivers
from monitor_support import EARLY_EJECTION, select_receivers, start_version
from support import DATASET, start_operation, wait_for_version, write_roster
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until

SWITCH_TIMEOUT_S = 12


def check_current_label(receiver, expected_label, timeout_s=SWITCH_TIMEOUT_S):
    def get_label():
        return receiver.get_current_directory(DATASET).resolve().name

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_label() == expected_label, f"{expected_label} is current", timeout_s)
    assert get_label() == expected_label


@pytest.mark.parametrize("has_rollback", [False, True])
def test_member_that_missed_a_revoked_canary_returns_to_the_fleet_version(cluster, has_rollback):
    absent, present, _ = cluster.receivers
    options = [*select_receivers(absent, present), *EARLY_EJECTION]
    start_version(cluster, 1).wait_for_report()
    start_version(cluster, 2, *select_receivers(absent, present)).wait_for_report()
    absent.kill()
    if has_rollback:
        start_operation(cluster, "rollback", "--version", "v1", *options).wait_for_report(3)
    start_version(cluster, 3, *options).wait_for_report(3)
    start_operation(cluster, "revoke", "--version", "v3", *EARLY_EJECTION).wait_for_report(3)
    check_current_label(present, "v1")
    absent.start()
    check_current_label(absent, "v1")


def test_member_follows_a_missed_rollback_after_a_send_without_a_majority(cluster):
    *majority, isolated = cluster.receivers
    for number in 1, 2:
        start_version(cluster, number).wait_for_report()
    isolated.kill()
    start_operation(cluster, "rollback", "--version", "v1", *EARLY_EJECTION, state_name="other").wait_for_report(3)
    for receiver in majority:
        receiver.process.terminate()
    cluster.start_receivers([isolated])
    assert start_version(cluster, 2, *EARLY_EJECTION).wait_for_exit() == 1
    cluster.start_receivers(majority)
    check_current_label(isolated, "v1", 2 * SWITCH_TIMEOUT_S)


def test_member_fetches_a_missed_version_after_a_rollback_without_a_majority(cluster):
    *majority, isolated = cluster.receivers
    start_version(cluster, 1).wait_for_report()
    isolated.kill()
    start_version(cluster, 2, *EARLY_EJECTION, state_name="other").wait_for_report(3)
    for receiver in majority:
        receiver.process.terminate()
    cluster.start_receivers([isolated])
    assert start_operation(cluster, "rollback", "--version", "v1", *EARLY_EJECTION).wait_for_exit() == 1
    cluster.start_receivers(majority)
    check_current_label(isolated, "v2", 2 * SWITCH_TIMEOUT_S)


def test_member_follows_a_missed_rollback_after_a_send_without_a_majority_and_a_cancelled_push(cluster):
    *majority, isolated = cluster.receivers
    for number in 1, 2:
        start_version(cluster, number).wait_for_report()
    isolated.kill()
    start_operation(cluster, "rollback", "--version", "v1", *EARLY_EJECTION, state_name="other").wait_for_report(3)
    for receiver in majority:
        receiver.process.terminate()
    cluster.start_receivers([isolated])
    assert start_version(cluster, 2, *EARLY_EJECTION).wait_for_exit() == 1
    sender = start_version(cluster, 3)
    wait_until(lambda: isolated.get_transfer(DATASET, "v3"), "the member has joined the push")
    assert "too few members" in run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).stderr
    sender.wait_for_exit()
    cluster.start_receivers(majority)
    check_current_label(isolated, "v1", 2 * SWITCH_TIMEOUT_S)


def test_new_rack_gets_the_fleet_version_after_its_canary_with_other_stripes_is_revoked(start_cluster):
    cluster = start_cluster(12)
    others, added = cluster.receivers[:7], cluster.receivers[7:]
    start_version(cluster, 1, "--roster", write_roster(cluster, others), "--stripes", 8).wait_for_report()
    start_version(cluster, 2, *select_receivers(*added), "--stripes", 2).wait_for_report()
    start_operation(cluster, "revoke", "--version", "v2").wait_for_report()
    for receiver in added:
        check_current_label(receiver, "v1")
    wipe_receivers(cluster, added[:1])
    check_current_label(added[0], "v1")
    assert cluster.find_wrong_copies(cluster.directory / "source1", DATASET) == {}


def test_new_member_gets_the_fleet_version_after_its_canary_is_revoked(start_cluster):
    cluster = start_cluster(4)
    *others, added = cluster.receivers
    start_version(cluster, 1, "--roster", write_roster(cluster, others)).wait_for_report()
    start_version(cluster, 2, *select_receivers(others[-1], added)).wait_for_report()
    start_operation(cluster, "revoke", "--version", "v2").wait_for_report()
    check_current_label(added, "v1")


def test_revoked_canary_returns_to_a_version_whose_key_was_removed(cluster):
    key_path, new_keys = cluster.key_directory / "receiver.key", cluster.directory / "new-keys"
    run_treecast("keygen", "--output-dir", new_keys).check_returncode()
    old_line, new_line = key_path.read_text(), (new_keys / "receiver.key").read_text()

    def reload_keys(*lines):
        key_path.write_text("".join(lines))
        for process in (receiver.process for receiver in cluster.receivers):
            process.send_signal(signal.SIGHUP)
            wait_until(lambda: f"reloaded {len(lines)} key" in process.read_log(), "the keys are reloaded")

    start_version(cluster, 1).wait_for_report()
    start_version(cluster, 3, *select_receivers(cluster.receivers[0])).wait_for_report()  # It must not return.
    reload_keys(old_line, new_line)
    key_option = ["--key", new_keys / "sender.key"]
    start_version(cluster, 2, *select_receivers(cluster.receivers[0]), *key_option).wait_for_report()
    reload_keys(new_line)
    start_operation(cluster, "revoke", "--version", "v2", *key_option).wait_for_report()
    check_current_label(cluster.receivers[0], "v1")


def test_absent_member_gets_a_canary_that_was_repeated_with_another_selection(cluster):
    absent, second, third = cluster.receivers
    start_version(cluster, 1).wait_for_report()
    absent.kill()
    start_version(cluster, 2, *select_receivers(absent, second), *EARLY_EJECTION).wait_for_report(3)
    start_version(cluster, 2, *select_receivers(second, third)).wait_for_report()
    absent.start()
    check_current_label(absent, "v2")


def test_unselected_member_with_a_copy_of_a_canary_disk_returns_to_the_fleet_version(cluster):
    canary, _, clone = cluster.receivers
    start_version(cluster, 1).wait_for_report()
    start_version(cluster, 2, *select_receivers(canary)).wait_for_report()
    for receiver in canary, clone:
        receiver.process.terminate()
    clone.data_directory.rename(cluster.directory / "replaced-data")
    shutil.copytree(canary.data_directory, clone.data_directory, symlinks=True, ignore=shutil.ignore_patterns("*.sock"))
    cluster.start_receivers([canary, clone])
    check_current_label(clone, "v1")
    check_current_label(canary, "v2")


def test_wiped_member_gets_the_fleet_version_after_a_cancelled_push_with_one_kept_version(start_cluster):
    cluster = start_cluster(receiver_options=("--keep-versions", "1"))
    *others, wiped = cluster.receivers
    start_version(cluster, 1).wait_for_report()
    wiped.kill()
    wiped.data_directory.rename(cluster.directory / "replaced-data")
    sender = start_version(cluster, 2, "--eject-after", "10m")
    for receiver in others:
        wait_for_version(receiver, "v2")
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report(1)
    wiped.start()
    check_current_label(wiped, "v1")

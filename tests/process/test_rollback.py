
import pytest
from storage_support import get_version_directory
from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    check_delivery,
    generate_source,
    get_ejections,
    push_dataset,
    wait_for_version,
)

from tools.testbed.polling import wait_until
from tools.testbed.removal import remove_path
from tools.testbed.spec import DataPath


def start_rollback(cluster, version, *options):
    return cluster.start_sender(DATASET, ["rollback", "--dataset", DATASET, "--version", version, *options])


def push_two_versions(cluster):
    """Returns the contents of v1, which are moved from the path that was sent, the contents of v2, and v1's report."""
    first, second = (generate_source(cluster, 3 * MB, seed) for seed in (1, 2))
    report = push_dataset(cluster, first, "--version", "v1")
    push_dataset(cluster, second, "--version", "v2")
    return first.rename(cluster.directory / "moved"), second, report


def wait_for_deletion(cluster, version):
    for receiver in cluster.receivers:
        wait_until(lambda: not get_version_directory(receiver, version).exists(), f"{version} is deleted")


def corrupt_version(receiver, version):
    files = (path for path in get_version_directory(receiver, version).rglob("*") if path.is_file())
    path = max(files, key=lambda path: path.stat().st_size)
    path.chmod(0o644)
    with path.open("r+b") as file:
        file.write(b"corrupt bytes")


def test_rollback_switches_without_a_transfer_and_runs_the_hook(start_cluster):
    cluster = start_cluster(receiver_options=("--on-complete", 'echo $TREECAST_VERSION >>"$TREECAST_DATA_DIR/hooks"'))
    first, second, sent_report = push_two_versions(cluster)
    received_sizes = [receiver.get_counter("payload_bytes_received") for receiver in cluster.receivers]

    report = check_delivery(cluster, start_rollback(cluster, "v1"), first)

    for field in ("version", "checksum", "bytes", "files"):
        assert report[field] == sent_report[field]
    assert [receiver.get_counter("payload_bytes_received") for receiver in cluster.receivers] == received_sizes
    for receiver in cluster.receivers:
        hook_log = receiver.data_directory / "hooks"
        wait_until(lambda: hook_log.exists() and hook_log.read_text().endswith("v2\nv1\n"), "the hook has run again")
    check_delivery(cluster, start_rollback(cluster, "v2"), second)


def test_send_after_a_rollback_reuses_the_restored_version(cluster):
    first, _, _ = push_two_versions(cluster)
    check_delivery(cluster, start_rollback(cluster, "v1"), first)
    (first / "added").write_text("new")
    assert push_dataset(cluster, first)["counters"]["reused_bytes"] > 2.9 * MB


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.LOOPBACK])
def test_missing_and_damaged_copies_are_fetched_from_the_only_holder(start_cluster, data_path):
    cluster = start_cluster(8, data_path=data_path)
    first, _, _ = push_two_versions(cluster)
    for receiver in cluster.receivers[:6]:
        remove_path(get_version_directory(receiver, "v1"))
    corrupt_version(cluster.receivers[6], "v1")
    cluster.receivers[0].kill()
    remove_path(cluster.receivers[0].data_directory)
    cluster.receivers[0].start()
    check_delivery(cluster, start_rollback(cluster, "v1"), first)


def test_empty_member_fills_faster_than_the_initial_rate_of_an_idle_group(start_cluster):
    cluster = start_cluster(4, data_path=DataPath.FANOUT)
    first = generate_source(cluster, 100 * MB, 1)
    push_dataset(cluster, first, "--version", "v1")
    first = first.rename(cluster.directory / "moved")
    push_dataset(cluster, generate_source(cluster, 3 * MB, 2), "--version", "v2", "--allow-shrink")
    cluster.receivers[0].kill()
    remove_path(cluster.receivers[0].data_directory)
    cluster.receivers[0].start()

    report = check_delivery(cluster, start_rollback(cluster, "v1"), first)

    assert report["duration_s"] < 16  # The initial rate of 25 Mbit/s takes 32 s.


@pytest.mark.parametrize("is_one_wiped", [False, True])
def test_holders_with_slow_disks_cause_no_ejection(cluster, system_call_faults, is_one_wiped):
    first, _, _ = push_two_versions(cluster)
    for receiver in cluster.receivers:
        receiver.kill()
        is_wiped = is_one_wiped and receiver is cluster.receivers[0]
        if is_wiped:
            remove_path(receiver.data_directory)
        receiver.start(wrapper=build_preload_wrapper(system_call_faults, FAULT_SYNC_DELAY_MS=0 if is_wiped else 700))
    for receiver in cluster.receivers:
        receiver.wait_until_ready()
    check_delivery(cluster, start_rollback(cluster, "v1"), first)


def test_stopped_receiver_is_ejected_and_follows_after_its_restart(cluster):
    first, _, _ = push_two_versions(cluster)
    stopped = cluster.receivers[0]
    stopped.kill()
    report = start_rollback(cluster, "v1", "--eject-after", "3s").wait_for_report(3)
    assert get_ejections(report) == {stopped.name: "never_seen"}
    stopped.start()
    wait_until(lambda: stopped.get_current_directory(DATASET).resolve().name == "v1", "v1 is current")
    wait_for_version(stopped, "v1")
    assert cluster.find_wrong_copies(first, DATASET) == {}


def test_rollback_fails_if_no_receiver_keeps_the_version(start_cluster):
    cluster = start_cluster(receiver_options=("--keep-versions", "1"))
    first, second, _ = push_two_versions(cluster)
    wait_for_deletion(cluster, "v1")
    report = start_rollback(cluster, "v1", "--eject-after", "3s").wait_for_report(1, timeout_s=60)
    assert "no receiver has confirmed an intact copy of version v1" in report["error"]
    assert cluster.find_wrong_copies(second, DATASET) == {}
    push_dataset(cluster, first, "--version", "v1")


def test_rollback_fails_if_every_copy_has_the_same_damage(cluster):
    _, second, _ = push_two_versions(cluster)
    for receiver in cluster.receivers:
        corrupt_version(receiver, "v1")
    assert start_rollback(cluster, "v1", "--eject-after", "3s").wait_for_report(1, timeout_s=60)["delivered"] == []
    assert cluster.find_wrong_copies(second, DATASET) == {}
    check_delivery(cluster, start_rollback(cluster, "v2"), second)


def test_unknown_version_is_refused(cluster):
    _, second, _ = push_two_versions(cluster)
    sender = start_rollback(cluster, "v0")
    assert sender.wait_for_exit() == 2
    assert "[v2, v1]" in sender.read_log()
    assert cluster.find_wrong_copies(second, DATASET) == {}


def test_ejections_do_not_prolong_a_rollback_that_nobody_can_serve(start_cluster):
    cluster = start_cluster(12, site_count=3, rack_size=2, receiver_options=("--keep-versions", "1"))
    push_two_versions(cluster)
    wait_for_deletion(cluster, "v1")
    report = start_rollback(cluster, "v1", "--eject-after", "6s", "--max-ejected", "100%").wait_for_report(1)
    assert "no receiver has confirmed an intact copy" in report["error"]
    assert report["duration_s"] < 24  # The timeout is 16 s.

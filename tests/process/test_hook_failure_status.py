"""The status of a failed --on-complete hook while a later hook runs."""

from monitor_support import start_version
from tools.testbed.polling import wait_until


def test_failure_is_shown_until_a_later_hook_has_succeeded(create_cluster):
    cluster = create_cluster(1)
    (receiver,) = cluster.receivers
    marker_path = cluster.directory / "hook-is-running"
    hook = f'[ "$TREECAST_VERSION" = v2 ] || exit 7; touch {marker_path}; '
    hook += f'while [ -e {marker_path} ]; do sleep 0.1; done'
    receiver.start("--on-complete", hook)
    receiver.wait_until_ready()

    def list_failures():
        return sorted((hook["version"], hook["detail"]) for hook in receiver.get_status()["failed_hooks"])

    start_version(cluster, 1).wait_for_report()
    wait_until(list_failures, "the hook of v1 has failed")
    start_version(cluster, 2).wait_for_report()
    wait_until(marker_path.exists, "the hook of v2 runs")
    # A status that has the failure of v3 is later than the start of the hook of v2.
    start_version(cluster, 3, "--dataset", "other").wait_for_report()
    other_failure = ("v3", "exited with code 7")
    wait_until(lambda: other_failure in list_failures(), "the hook of v3 has failed")
    failures = list_failures()
    marker_path.unlink()
    wait_until(lambda: list_failures() == [other_failure], "the hook of v2 has succeeded")
    assert failures == [("v1", "exited with code 7"), other_failure]

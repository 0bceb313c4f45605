"""Without --eject-after, a command does not wait 60 s for a member that the previous push could not reach."""

import pytest

from decision_support import push_versions, run_operation
from support import generate_source, get_ejections, start_operation

from tools.testbed.spec import DataPath


@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param(["rollback", "--version", "v1"], id="rollback"),
        pytest.param(["revoke", "--version", "v1"], id="revoke"),
        pytest.param(["retire"], id="retire"),
    ],
)
def test_member_that_missed_the_previous_push_is_ejected_early(start_cluster, arguments):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    absent_member = cluster.receivers[-1]
    absent_member.kill()
    source = generate_source(cluster, seed=2)
    run_operation(cluster, "send", source, "--version", "v2", "--eject-after", "3s", expected_exit_code=3)

    sender = start_operation(cluster, *arguments, "--deadline", "15s")

    exit_code = sender.wait_for_exit(60)
    assert exit_code == 3 or "--deadline" in sender.wait_for_report(1)["error"]
    assert exit_code == 3, sender.describe_log()
    assert list(get_ejections(sender.wait_for_report(3))) == [absent_member.name]

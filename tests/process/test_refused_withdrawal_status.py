"""The status after a `revoke` that was refused with a usage error."""

import pytest
from decision_support import push_versions
from support import start_operation


@pytest.mark.parametrize("label", ["v1", "unknown"])
def test_refused_revoke_keeps_the_status_of_the_delivered_push(cluster, label):
    push_versions(cluster, 1)
    sender = start_operation(cluster, "revoke", "--version", label)
    assert sender.wait_for_exit(30) == 2
    [status] = sender.read_stored_status()["transfers"]
    assert (status["version"], status["state"]) == ("v1", "delivered")

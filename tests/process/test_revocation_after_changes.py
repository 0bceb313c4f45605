"""`revoke` and `retire` after a key rotation or a change of the members' names."""

import pytest
from decision_support import (
    EJECT_SOON,
    generate_small_source,
    get_current_label,
    push_versions,
    run_operation,
    select_members,
    wait_for_equal_records,
)
from support import start_operation
from test_key_rotation import KeyFiles

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    """The fleet's version is v1, and the first two of the four members have the canary v2."""
    cluster = start_cluster(4, data_path=DataPath.LOOPBACK)
    push_versions(cluster, 1)
    source = generate_small_source(cluster, 2)
    run_operation(cluster, "send", source, "--version", "v2", *select_members(*cluster.receivers[:2]))
    wait_for_equal_records(cluster.receivers)
    return cluster


def rotate_key(cluster):
    keys = KeyFiles(cluster)
    keys.start_rotation("new", "old")
    keys.set_receiver_keys("new")


def rename_receivers(cluster, receivers):
    for receiver in receivers:
        name = f"renamed-{receiver.name}"
        cluster.roster_path.write_text(cluster.roster_path.read_text().replace(f"\n{receiver.name},", f"\n{name},"))
        receiver.process.terminate()
        receiver.start("--name", name)
        receiver.wait_until_ready()


def wait_for_fleet_version(receiver):
    try:
        wait_until(lambda: get_current_label(receiver) == "v1", "v1 is current", 10)
    except TimeoutError as error:
        raise AssertionError(f"the current version of {receiver.name} is {get_current_label(receiver)}") from error


def test_members_of_a_canary_of_a_removed_key_return_to_the_fleet_version(cluster):
    rotate_key(cluster)

    run_operation(cluster, "revoke", "--version", "v2")

    wait_for_fleet_version(cluster.receivers[0])


def test_new_state_directory_cannot_revoke_the_fleet_version_of_a_removed_key(cluster):
    rotate_key(cluster)

    exit_code = start_operation(cluster, "revoke", "--version", "v1", state_name="other").wait_for_exit(60)

    assert exit_code == 2


def test_renamed_member_of_a_revoked_canary_returns_to_the_fleet_version(cluster):
    rename_receivers(cluster, cluster.receivers[:1])

    run_operation(cluster, "revoke", "--version", "v2")

    wait_for_fleet_version(cluster.receivers[0])


@pytest.mark.parametrize("command", [("revoke", "--version", "v2"), ("retire",)], ids=["revoke", "retire"])
def test_advice_for_a_lost_previous_roster_can_be_followed(cluster, command):
    rename_receivers(cluster, cluster.receivers)
    sender = start_operation(cluster, *command, *EJECT_SOON)
    assert sender.wait_for_exit(60) == 1
    assert "pass --force-roster once to `send`, `rollback`" in sender.read_log()

    run_operation(cluster, "rollback", "--version", "v1", "--force-roster")

    run_operation(cluster, *command)

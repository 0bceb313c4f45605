"""`doctor` names each planted fault, and changes nothing."""

import pytest

from operations_support import run_doctor
from support import DATASET, MB, build_preload_wrapper, check_delivery, generate_source, push_dataset, start_slow_push
from tools.testbed.nodes import run_treecast
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath
from tools.testbed.tmpfs import mount_tmpfs


def get_findings(report):
    return {
        (member["name"], finding["problem"]): finding["detail"]
        for member in report["members"]
        for finding in member["findings"]
    }


def write_binary_of_other_version(directory):
    """Returns the path and version of a copy of the binary whose version string starts with X."""
    version = run_treecast("--version").stdout.split()[-1]
    other_version = "X" + version[1:]
    path = directory / "other-treecast"
    path.write_bytes(get_binary_path().read_bytes().replace(f"{version}\0".encode(), f"{other_version}\0".encode()))
    path.chmod(0o755)
    return path, other_version


@pytest.mark.parametrize("data_path", [DataPath.LOOPBACK, DataPath.FANOUT, DataPath.MULTICAST])
def test_healthy_fleet_has_no_findings_and_stores_nothing(start_cluster, data_path):
    has_group = data_path is not DataPath.LOOPBACK
    cluster = start_cluster(4, data_path=data_path, loss=0.05 if has_group else 0)
    paths = set(cluster.directory.glob("data/**/*"))
    report = run_doctor(cluster, "--json")
    assert [member["name"] for member in report["members"]] == [receiver.name for receiver in cluster.receivers]
    for member in report["members"]:
        assert (member["path_mtu"], member["receives_multicast"]) == (1500, has_group or None)
        assert member["disk_rate_bps"] > 0
    assert "4 of 4 members have no problem" in run_doctor(cluster)
    assert set(cluster.directory.glob("data/**/*")) == paths
    assert not (cluster.directory / "state").exists()


def test_each_network_fault_is_named(start_cluster):
    cluster = start_cluster(6, rack_size=3, data_path=DataPath.MULTICAST)
    sender, _, link_down, one_way, no_multicast, small_mtu, small_group_mtu = cluster.get_network().hosts
    link_down.set_link_up(False)
    sender.block_from(one_way)
    no_multicast.block_multicast()
    small_mtu.set_mtu(1337)
    small_mtu.remove_blocks()
    small_mtu.run_script("nft add rule netdev faults blocks ip length gt 1337 drop")  # veth allows 4 bytes more.
    small_group_mtu.remove_blocks()
    small_group_mtu.run_script("nft add rule netdev faults blocks meta pkttype multicast ip length gt 1400 drop")

    report = run_doctor(cluster, "--json", expected_exit_code=1)
    assert set(get_findings(report)) == {
        (link_down.name, "unreachable"),
        (one_way.name, "unreachable"),
        (no_multicast.name, "no_multicast"),
        (small_mtu.name, "small_mtu"),
        (small_group_mtu.name, "small_multicast_mtu"),
    }
    text = run_doctor(cluster, expected_exit_code=1)
    assert f"site site0, rack site0-rack0 (3 members):\n  unreachable: {link_down.name}, {one_way.name}" in text
    assert f"small_mtu: {small_mtu.name} (path MTU 1337," in text
    assert len(report["remedies"]) == 4 and all(remedy in text for remedy in report["remedies"].values())


def test_each_host_fault_is_named(create_cluster, system_call_faults, monkeypatch):
    cluster = create_cluster(9, data_path=DataPath.MULTICAST, tmpfs_bytes=1000 * MB)
    healthy, stopped, rekeyed, renamed, outdated, small_buffer, slow_disk, full_disk, failing_disk = cluster.receivers
    run_treecast("keygen", "--output-dir", cluster.directory / "other").check_returncode()
    wrong_key = cluster.create_impostor(rekeyed, rekeyed.name, cluster.directory / "other" / "receiver.key")
    binary_path, other_version = write_binary_of_other_version(cluster.directory)
    with monkeypatch.context() as patch:
        patch.setenv("TREECAST_BINARY", str(binary_path))
        wrong_version = cluster.create_impostor(outdated, outdated.name)
    cluster.resources.enter_context(mount_tmpfs(full_disk.data_directory, 8 * MB))
    trigger_path = cluster.directory / "fail-sync"
    for receiver, variables in (
        (small_buffer, {"FAULT_SOCKET_BUFFER_LIMIT": 212992}),
        (slow_disk, {"FAULT_SYNC_DELAY_MS": 3000}),
        (failing_disk, {"FAULT_SYNC_TRIGGER_FILE": trigger_path}),
    ):
        receiver.start(wrapper=build_preload_wrapper(system_call_faults, **variables))
        receiver.wait_until_ready()
    cluster.start_receivers([healthy, wrong_key, cluster.create_impostor(renamed, "clone"), wrong_version, full_disk])
    trigger_path.touch()

    findings = get_findings(run_doctor(cluster, "--json", "--min-disk-rate", "90mbit", expected_exit_code=1))
    expected_details = {
        (stopped.name, "unreachable"): "no reply",
        (rekeyed.name, "unreachable"): "no reply",
        (renamed.name, "wrong_name"): '"clone"',
        (outdated.name, "wrong_version"): other_version,
        (small_buffer.name, "small_socket_buffer"): "receive buffer of 2",
        (slow_disk.name, "slow_disk"): "below --min-disk-rate 90mbit",
        (full_disk.name, "full_disk"): "below --min-free-space 100MB",
        (failing_disk.name, "disk_error"): "Input/output error",
    }
    assert set(findings) == set(expected_details)
    for key, expected_detail in expected_details.items():
        assert expected_detail in findings[key]
    assert "wrong key" in wrong_key.process.read_log() and "wrong key" in wrong_key.run_command("status").stdout


def test_running_transfer_is_not_disturbed(cluster):
    sender, source = start_slow_push(cluster, 8)
    for member in run_doctor(cluster, "--json")["members"]:
        assert (member["receives_multicast"], member["disk_rate_bps"]) == (True, None)
    assert "no_group_data" not in check_delivery(cluster, sender, source)["conditions"]


def test_key_rotation_is_checked_and_ends_without_the_old_key(cluster):
    """Follows the steps of docs/security.md."""
    new_keys, key_ring = cluster.directory / "new", cluster.key_directory / "receiver.key"
    run_treecast("keygen", "--output-dir", new_keys).check_returncode()
    new_key_option = ["--key", new_keys / "sender.key"]
    source = generate_source(cluster)
    push_dataset(cluster, source, "--version", "v1")
    for version, retained_keys in ("v2", key_ring.read_text()), ("v3", ""):
        key_ring.write_text(retained_keys + (new_keys / "receiver.key").read_text())
        for receiver in cluster.receivers:
            receiver.process.terminate()
        cluster.start_receivers()
        run_doctor(cluster, *new_key_option)
        push_dataset(cluster, source, "--version", version, *new_key_option)
    assert cluster.receivers[0].run_command("verify", DATASET).returncode == 0
    assert "0 of 3 members" in run_doctor(cluster, expected_exit_code=1)

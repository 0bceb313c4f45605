"""A notice reaches its member even if that member's first copy is lost, or another host has taken its name."""

import time

from decision_support import generate_small_source, push_versions
from storage_support import requires_root
from support import DATASET, build_preload_wrapper, get_ejections, start_slow_push

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


def test_member_that_cannot_store_its_notice_gets_it_again_after_a_crash(create_cluster, system_call_faults):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    *others, member = cluster.receivers
    trigger_path = cluster.directory / "sync-errors"
    wrapper = build_preload_wrapper(system_call_faults, FAULT_SYNC_TRIGGER_FILE=trigger_path)
    cluster.start_receivers(others)
    member.start(wrapper=wrapper)
    push_versions(cluster, 1)
    trigger_path.touch()
    report = cluster.start_send(generate_small_source(cluster, 2), DATASET, "--version", "v2").wait_for_report(3)
    assert get_ejections(report) == {member.name: "storage_error"}
    wait_until(lambda: member.get_transfer(DATASET).get("ejection_reason"), "the member has its notice")

    time.sleep(4)  # Its neighbours repeat the notice once a second, until it is acknowledged.
    member.kill()
    member.start(wrapper=wrapper)

    wait_until(lambda: member.get_transfer(DATASET).get("ejection_reason"), "the member has its notice again", 15)


def test_replaced_host_is_told_that_it_was_removed(create_cluster):
    cluster = create_cluster(4, data_path=DataPath.LOOPBACK)
    *members, replacement = cluster.receivers
    replaced = members[-1]
    cluster.write_roster(members)
    cluster.start_receivers(members)
    sender, _ = start_slow_push(cluster, 6, "--version", "v1")
    replacement.start("--name", replaced.name)
    replacement.wait_until_ready()
    cluster.roster_path.write_text(cluster.roster_path.read_text().replace(replaced.address, replacement.address))

    run_treecast("reload", DATASET, "--state-dir", sender.state_directory).check_returncode()
    sender.wait_for_report()

    wait_until(lambda: replaced.get_transfer(DATASET)["ejection_reason"] == "removed", "the host has its notice", 10)
    assert replacement.get_transfer(DATASET)["ejection_reason"] is None


@requires_root
def test_host_ignores_the_removal_of_a_namesake_whose_address_it_takes(create_cluster):
    cluster = create_cluster(4, data_path=DataPath.LOOPBACK)
    *voters, namesake, host = cluster.receivers
    host_name = f"{namesake.name}.west"

    def start_host(address):
        command = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name, get_binary_path()]
        command += ["receive", "--key", cluster.key_directory / "receiver.key", "--data-dir", host.data_directory]
        return cluster.start_process("host", [*command, "--listen", address])

    roster_text = cluster.roster_path.read_text().replace(f"\n{host.name},", f"\n{host_name},")
    cluster.roster_path.write_text(roster_text)
    cluster.start_receivers([*voters, namesake])
    process = start_host(host.address)
    sender, _ = start_slow_push(cluster, 8, "--version", "v1")
    wait_until(lambda: host.get_transfer(DATASET).get("durable_offset"), "the host has stored a part")
    namesake.kill()
    process.terminate()
    process = start_host(namesake.address)
    rows = [row for row in roster_text.splitlines(keepends=True) if not row.startswith(f"{namesake.name},")]
    # The roster keeps the host's previous address, so no offer precedes the notice.
    cluster.roster_path.write_text("".join(rows))
    wait_until(host.get_status, "the host is ready")

    run_treecast("reload", DATASET, "--state-dir", sender.state_directory).check_returncode()
    time.sleep(2)  # The sender repeats the notice.

    assert host.get_transfer(DATASET)["ejection_reason"] is None, process.read_log()

"""An operator renames, adds or ejects a member."""

from stream_support import STREAM_NAME, wait_for_offset
from support import DATASET, build_preload_wrapper, generate_source, get_ejections

from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def run_stream_command(sender, command, *arguments):
    return run_treecast(command, STREAM_NAME, *arguments, "--stream", "--state-dir", sender.state_directory)


def wait_for_confirmation(sender, offset):
    wait_until(lambda: sender.get_status().get("confirmed_offset") == offset, f"offset {offset} is confirmed")


def test_renamed_member_does_not_keep_the_notice_of_its_previous_name(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    *others, renamed = cluster.receivers
    renamed_roster = cluster.roster_path.read_text().replace(renamed.name, "renamed")
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(b"ab")
    wait_for_confirmation(sender, 2)
    record_path = min(renamed.data_directory.glob(f"transfers/*{STREAM_NAME}"))
    cluster.write_roster(others)
    run_stream_command(sender, "reload").check_returncode()
    wait_until(lambda: b"no longer lists" in record_path.read_bytes(), "the notice is stored")
    renamed.process.terminate()
    renamed.start("--name", "renamed")
    renamed.wait_until_ready()
    cluster.roster_path.write_text(renamed_roster)
    run_stream_command(sender, "reload").check_returncode()

    sender_input.write(b"cd")
    wait_for_offset(renamed, 4)
    wait_for_confirmation(sender, 4)
    assert sender.get_status()["ejected_count"] == 0
    assert renamed.get_transfer(STREAM_NAME)["ejection_reason"] is None


def test_ejections_that_eject_confirmed_survive_an_orderly_restart(start_cluster, system_call_faults):
    cluster = start_cluster(4, data_path=DataPath.LOOPBACK)
    ejected_names = [receiver.name for receiver in cluster.receivers[2:]]
    wrapper = build_preload_wrapper(system_call_faults, FAULT_SYNC_DELAY_MS=200)
    arguments = ["stream", STREAM_NAME, "--", "sh", "-c", "printf ab; exec sleep 300"]
    sender = cluster.start_sender(STREAM_NAME, arguments, wrapper=wrapper)
    wait_for_confirmation(sender, 2)

    for name in ejected_names:
        run_stream_command(sender, "eject", name).check_returncode()
    sender.terminate()

    sender, _ = cluster.start_stream(STREAM_NAME, "--end")
    assert sender.wait_for_exit(60) in (0, 3)
    assert get_ejections(sender.read_report()) == dict.fromkeys(ejected_names, "operator")


def test_member_that_got_the_fleets_version_with_only_is_repaired(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    *others, added = cluster.receivers
    source = generate_source(cluster)
    cluster.write_roster(others)
    cluster.start_send(source, DATASET, "--version", "v1").wait_for_report()
    cluster.write_roster(cluster.receivers)
    cluster.start_send(source, DATASET, "--version", "v1", "--only", f"name={added.name}").wait_for_report()

    invert_bytes(list_files_by_size(added.get_current_directory(DATASET))[0], 0)
    assert added.run_command("verify", DATASET).returncode == 1

    assert added.run_command("wait", DATASET, "--version", "v1", "--timeout", "20s").returncode == 0

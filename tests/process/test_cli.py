"""The command-line contract: outputs, JSON fields and exit codes."""

import fcntl
import shlex
from pathlib import Path

from support import DATASET, MB, check_delivery, generate_source, push_dataset, start_slow_push
from tools.testbed.datasets import hash_files, write_seeded_file
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


def test_report_and_status_have_the_contract_fields(cluster):
    source = write_seeded_file(cluster.directory / "x.bin", MB, seed=1)
    report = push_dataset(cluster, source, "--version", "v1")
    expected_report = {"result": "delivered", "dataset": DATASET, "version": "v1", "bytes": MB}
    assert expected_report.items() <= report.items()
    assert report["files"] == [{"path": "x.bin", "bytes": MB, "sha256": hash_files(source)["x.bin"]}]
    assert report["ejected"] == report["unconfirmed"] == [] and report["duration_s"] > 0
    assert {"data_bytes_sent", "repair_bytes_sent", "packets_received"} <= report["counters"].keys()

    receiver = cluster.receivers[0]
    expected_transfer = {"name": DATASET, "version": "v1", "state": "complete", "durable_offset": MB}
    for is_running in True, False:
        status = receiver.read_stored_status()
        assert (status["name"], status["running"]) == (receiver.name, is_running)
        assert {"payload_bytes_received", "repair_bytes_sent", "relay_bytes_sent"} <= status["counters"].keys()
        (transfer,) = status["transfers"]
        assert expected_transfer.items() <= transfer.items()
        assert transfer["ejection_reason"] is None and {"parents", "children"} <= transfer.keys()
        assert "complete" in receiver.run_command("status").stdout
        receiver.kill()


def test_send_works_with_only_the_required_options(start_cluster, monkeypatch):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    monkeypatch.setenv("XDG_STATE_HOME", str(cluster.directory / "home-state"))
    source = generate_source(cluster, 5 * MB)
    key_path = cluster.key_directory / "sender.key"
    result = run_treecast("send", source, "--dataset", DATASET, "--roster", cluster.roster_path, "--key", key_path)
    assert result.returncode == 0, result.stderr
    assert cluster.receivers[0].get_transfer(DATASET)["version"] in result.stdout
    assert cluster.find_wrong_copies(source, DATASET) == {}
    assert DATASET in run_treecast("status").stdout


def test_options_come_from_the_config_file_unless_the_command_line_sets_them(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    config_path = cluster.directory / "treecast.toml"
    lines = [f"state-dir = '{cluster.directory}/state'", "[send]", f"roster = '{cluster.roster_path}'"]
    lines += [f"key = '{cluster.key_directory}/sender.key'", f"dataset = '{DATASET}'", "version = 'from-file'"]
    config_path.write_text("\n".join(lines))
    result = run_treecast("send", generate_source(cluster), "--config", config_path, "--version", "from-command")
    assert result.returncode == 0, result.stderr
    assert cluster.receivers[0].get_transfer(DATASET)["version"] == "from-command"


def test_roster_saved_by_a_spreadsheet_is_read(cluster):
    rows = [",".join(f'"{cell}"' for cell in line.split(",")) for line in cluster.roster_path.read_text().splitlines()]
    roster_path = cluster.directory / "spreadsheet.csv"
    roster_path.write_text("\r\n".join(rows), encoding="utf-8-sig")
    push_dataset(cluster, generate_source(cluster), "--roster", roster_path)


def test_wait_blocks_until_publication_and_prints_the_immutable_directory(cluster):
    receiver, source = cluster.receivers[0], generate_source(cluster)
    assert receiver.run_command("wait", DATASET, "--any-version", "--timeout", "200ms").returncode == 1
    command = [get_binary_path(), "wait", DATASET, "--data-dir", receiver.data_directory, "--version", "v1"]
    gate = cluster.start_process("wait", command)
    push_dataset(cluster, source, "--version", "v1")
    assert gate.wait_for_exit(30) == 0
    assert receiver.run_command("wait", DATASET, "--any-version").stdout == gate.read_output()
    push_dataset(cluster, generate_source(cluster, seed=2), "--version", "v2")
    assert hash_files(Path(gate.read_output().removesuffix("\n"))) == hash_files(source)


def test_hook_runs_after_publication_with_values_in_the_environment(create_cluster):
    cluster = create_cluster(1)
    receiver, output_path = cluster.receivers[0], cluster.directory / "hook-output"
    values = '"$TREECAST_RECEIVER $TREECAST_DATASET $TREECAST_VERSION $(ls "$TREECAST_PATH")"'
    receiver.start("--on-complete", f"echo {values} > {shlex.quote(str(output_path))}")
    push_dataset(cluster, write_seeded_file(cluster.directory / "x.bin", 100, seed=1), "--version", "v1")
    output = wait_until(lambda: output_path.exists() and output_path.read_text(), "the hook has run")
    assert output == f"{receiver.name} {DATASET} v1 x.bin\n"


def test_version_is_kept_while_its_hook_runs(create_cluster):
    cluster = create_cluster(1)
    receiver = cluster.receivers[0]
    hook = 'cd "$TREECAST_DATA_DIR"; touch started; '
    hook += 'flock hook-lock ls "$TREECAST_PATH" >>listing; touch "$TREECAST_VERSION"'
    receiver.start("--keep-versions", "1", "--on-complete", hook)
    wait_until(receiver.get_status, "the receiver is ready")
    with (receiver.data_directory / "hook-lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        for version in ("v1", "v2"):
            source = write_seeded_file(cluster.directory / f"{version}.bin", 100, seed=1)
            push_dataset(cluster, source, "--version", version)
            wait_until((receiver.data_directory / "started").exists, "the first hook has started")
    wait_until((receiver.data_directory / "v2").exists, "the second hook has ended")
    assert (receiver.data_directory / "listing").read_text() == "v1.bin\nv2.bin\n"


def test_send_fails_resumably_rather_than_exceed_max_ejected(create_cluster):
    cluster = create_cluster(4)
    cluster.start_receivers(cluster.receivers[:2])
    source = generate_source(cluster)
    sender = cluster.start_send(source, DATASET, "--max-ejected", "0", "--eject-after", "3s")
    report = sender.wait_for_report(expected_exit_code=1, timeout_s=60)
    assert (report["result"], report["ejected"]) == ("failed", [])
    assert set(report["unconfirmed"]) >= {receiver.name for receiver in cluster.receivers[2:]}
    cluster.start_receivers(cluster.receivers[2:])
    assert push_dataset(cluster, source)["version"] == report["version"]


def test_send_fails_resumably_at_its_deadline(cluster):
    source = generate_source(cluster, 10 * MB)
    sender = cluster.start_send(source, DATASET, "--max-rate", "4mbit", "--deadline", "2s")
    report = sender.wait_for_report(expected_exit_code=1)
    assert "deadline" in report["error"] and len(report["unconfirmed"]) == 3
    assert push_dataset(cluster, source)["version"] == report["version"]


def test_state_and_data_directories_are_locked(cluster):
    sender, source = start_slow_push(cluster, 6)
    assert cluster.start_send(source, DATASET).wait_for_exit(30) in (1, 2)
    receiver = cluster.receivers[0]
    second_daemon = cluster.create_impostor(receiver, receiver.name)
    second_daemon.start("--data-dir", receiver.data_directory, "--listen", receiver.address.replace("127.1.", "127.2."))
    assert second_daemon.process.wait_for_exit(30) in (1, 2)
    assert str(receiver.data_directory) in second_daemon.process.read_log()
    check_delivery(cluster, sender, source)

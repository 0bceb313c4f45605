"""`send --dry-run` predicts the push, and changes nothing."""

import pytest
from support import DATASET, MB, check_delivery, generate_source, push_dataset, start_slow_push

from tools.testbed.datasets import invert_bytes, write_seeded_file
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, data_path=DataPath.LOOPBACK)


def run_preview(cluster, source, *options, state_name="state", expected_exit_code=0):
    temporary_directory = cluster.directory / "temporary"
    temporary_directory.mkdir()
    arguments = ["send", source, "--dataset", DATASET, "--dry-run", "--events", temporary_directory / "events"]
    wrapper = ["env", f"TMPDIR={temporary_directory}"]
    sender = cluster.start_sender(DATASET, [*arguments, *options], None, cluster.directory / state_name, wrapper)
    assert sender.wait_for_exit(60) == expected_exit_code, sender.read_log()
    assert not sender.report_path.exists()
    temporary_directory.rmdir()
    return sender


def list_change_times(cluster):
    data_directory = cluster.receivers[0].data_directory
    directories = [cluster.directory / "state", data_directory / "bindings", data_directory / "desired"]
    return {path: path.lstat().st_ctime_ns for directory in directories for path in directory.rglob("*")}


@pytest.mark.parametrize("state_name", ["state", "fresh-state"])
def test_preview_has_the_bytes_and_checksum_of_the_push(cluster, state_name):
    source = cluster.directory / "source"
    for name in ("changed", "same"):
        write_seeded_file(source / name, 3 * MB, name)
    push_dataset(cluster, source, "--version", "v1")
    start_slow_push(cluster, 60, seed=2)[0].kill()
    invert_bytes(source / "changed", MB)
    for name in ("new\nline", "omitted"):
        write_seeded_file(source / name, MB, name)
    options = ["--version", "v2", "--exclude", "omitted"]
    change_times = list_change_times(cluster)

    _, *rows, summary = run_preview(cluster, source, *options, state_name=state_name).read_output().splitlines()

    assert list_change_times(cluster) == change_times and not (cluster.directory / "fresh-state").exists()
    assert cluster.receivers[0].get_transfer(DATASET, "v2") == {}
    sizes = {name: (int(sent), int(reused)) for sent, reused, name in map(str.split, rows)}
    changed_size = sizes["changed"][0]
    assert 0 < changed_size < MB / 4
    assert sizes == {"changed": (changed_size, 3 * MB - changed_size), "new\\nline": (MB, 0), "same": (0, 3 * MB)}
    report = cluster.start_send(source, DATASET, *options).wait_for_report()
    assert summary.startswith(f"dry run: dataset {DATASET} version v2, 3 files")
    assert summary.endswith(report["checksum"])


def test_preview_binds_no_label_and_refuses_what_the_push_would(cluster):
    first, second = generate_source(cluster), generate_source(cluster, seed=2)
    run_preview(cluster, second, "--version", "v1")
    push_dataset(cluster, first, "--version", "v1")
    run_preview(cluster, second, "--version", "v1", expected_exit_code=2)
    assert "--allow-shrink" in run_preview(cluster, second, "--exclude", "*", expected_exit_code=2).read_log()
    push_dataset(cluster, second, "--version", "v2")
    cluster.start_sender(DATASET, ["revoke", "--dataset", DATASET, "--version", "v1"]).wait_for_report()
    for name in ("state", "fresh-state"):
        assert "--allow-revoked" in run_preview(cluster, first, state_name=name, expected_exit_code=2).read_log()
    run_preview(cluster, first, "--allow-revoked")
    cluster.receivers[0].kill()
    preview = run_preview(cluster, second)
    assert "do not answer" in preview.read_log() and "(0B to send" in preview.read_output()


def test_preview_does_not_disturb_a_running_push(cluster):
    sender, source = start_slow_push(cluster, 5)
    assert "resumed" in run_preview(cluster, source, "--version", sender.get_status()["version"]).read_output()
    check_delivery(cluster, sender, source)

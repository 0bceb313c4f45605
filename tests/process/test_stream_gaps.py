"""How `inventory`, `status` and the monitor show a member's gap or lag in a stream."""

import json
import re
import subprocess

import pytest
from browser_support import get_texts, wait_for_text
from monitor_support import list_firing_alerts, start_monitor_with_inventory
from operations_support import read_metric
from stream_gate_support import (
    check_gate_opens, push_base, start_based_stream, start_discarding_reader, start_stream_with_gap)
from stream_support import STREAM_NAME
from support import DATASET, MB
from take_over_support import start_confirmed_stream, write_and_confirm
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def run_inventory(cluster, *options):
    key_path = cluster.key_directory / "receiver.key"
    return run_treecast("inventory", "--roster", cluster.roster_path, "--key", key_path, *options)


def list_streams(cluster, *options):
    return [member["streams"][0] for member in json.loads(run_inventory(cluster, "--json", *options).stdout)["members"]]


def list_members_with_gap_or_lag(cluster, *options):
    return re.findall(r"^  (\S+): stream", run_inventory(cluster, *options).stdout, re.M)


def test_member_with_a_gap_is_named(start_cluster, browser):
    cluster = start_cluster(data_path=DataPath.LOOPBACK, receiver_options=("--stream-spool", "2MB"))
    late_receiver = cluster.receivers[0]
    _, _, gap_end = start_stream_with_gap(cluster)
    description = f"gap from offset 1000 to {gap_end}"

    gaps = [stream["gap"] for stream in list_streams(cluster)]
    assert gaps == [{"begin_offset": 1000, "end_offset": gap_end}, None, None]
    assert list_members_with_gap_or_lag(cluster) == [late_receiver.name]
    assert description in run_inventory(cluster).stdout
    assert f"gap: from offset 1000 to {gap_end}" in late_receiver.run_command("status").stdout

    address = start_monitor_with_inventory(cluster)
    sizes = [read_metric(address, "inventory_stream_gap_bytes", member=receiver.name) for receiver in cluster.receivers]
    assert sizes == [gap_end - 1000, None, None]
    assert "TreecastStreamGap" in list_firing_alerts(cluster, address, 1)
    browser.get(f"http://{address}/?transfer=stream/{STREAM_NAME}")
    wait_for_text(browser, "#holders", "2 of 3 up to date")
    assert get_texts(browser, "#outdated a") == [late_receiver.name]
    assert description in get_texts(browser, "#outdated tr")[0]


def test_gap_excludes_stored_bytes_whose_sync_is_slow(start_cluster):
    if subprocess.run("strace -o /dev/null true", shell=True, capture_output=True).returncode != 0:
        pytest.skip("delaying a sync requires strace and ptrace")
    cluster = start_cluster(data_path=DataPath.LOOPBACK, receiver_options=("--stream-spool", "2MB"))
    injection = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=700000"]

    _, _, gap_end = start_stream_with_gap(cluster, ["strace", "-D", "-f", "-o", "/dev/null", *injection])

    assert list_streams(cluster)[0]["gap"] == {"begin_offset": 1000, "end_offset": gap_end}


def test_lagging_member_is_named_until_it_has_caught_up(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK, receiver_options=("--stream-spool", "16MB"))
    full_receiver = cluster.receivers[0]
    full_receiver.kill()
    full_receiver.start("--stream-spool", "2MB")
    sender, sender_input = start_based_stream(cluster, b"a", "--buffer", "500kB", "--rate-window", "2s")
    write_and_confirm(sender, sender_input, bytes(4 * MB - 1), 4 * MB)
    wait_until(lambda: list_members_with_gap_or_lag(cluster) == [full_receiver.name], "only the full member lags")
    stream = list_streams(cluster)[0]
    assert stream["lagging"] and stream["lag_bytes"] == 4 * MB - stream["durable_offset"] and stream["gap"] is None

    address = start_monitor_with_inventory(cluster)
    assert read_metric(address, "inventory_stream_lag_seconds", member=full_receiver.name) > 0
    assert read_metric(address, "inventory_outdated_members", kind="stream") == 1
    assert "TreecastStreamLag" in list_firing_alerts(cluster, address, 6)

    start_discarding_reader(cluster, full_receiver)
    wait_until(lambda: read_metric(address, "inventory_stream_lag_seconds") is None, "no member lags")


def test_every_member_lags_without_a_sender(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    sender, _ = start_based_stream(cluster, b"a")
    sender.kill()
    names = [receiver.name for receiver in cluster.receivers]
    wait_until(lambda: list_members_with_gap_or_lag(cluster, "--max-lag", "2s") == names, "all members lag")
    assert list_members_with_gap_or_lag(cluster, "--max-lag", "1h") == []
    address = start_monitor_with_inventory(cluster, "--max-lag", "2s")
    assert read_metric(address, "inventory_outdated_members", kind="stream") == 3
    alerts = list_firing_alerts(cluster, address, 6)
    assert "TreecastSendFailed" in alerts and "TreecastStreamLag" not in alerts
    assert run_inventory(cluster, "--max-lag", "0s").returncode == 2


def test_ended_stream_of_a_kept_version_is_listed(start_cluster):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    sender, _ = start_based_stream(cluster, b"ab")
    sender.terminate()
    push_base(cluster, "v2")
    start_confirmed_stream(cluster, b"c", "--base", f"{DATASET}@v2", "--end-previous")
    assert [stream["ended_bases"] for stream in list_streams(cluster)] == [[f"{DATASET}@v1"]] * 3
    assert check_gate_opens(cluster, cluster.receivers[0], "latest") == 2

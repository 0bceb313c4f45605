"""Status text, metrics, alert rules and logs."""

import contextlib
import json
import os
import re
import subprocess
from urllib.parse import urlencode

import pytest
from prometheus_client.parser import text_string_to_metric_families

from operations_support import (
    HOSTILE_TEXT,
    open_url,
    read_metric,
    reserve_address,
    run_doctor,
    start_monitor,
    start_receivers_with_hostile_name,
)
from support import DATASET, MB, check_delivery, generate_source, push_dataset, start_slow_push, wait_for_version
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT
from tools.testbed.spec import DataPath

RULES_PATH = REPOSITORY_ROOT / "packaging" / "prometheus" / "alerts.yml"


def start_prometheus(cluster, targets_by_job):
    """Returns a function that queries the HTTP API, and yields {} until the server is ready."""
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": targets}]} for job, targets in targets_by_job.items()
        ],
    }
    config_path, address = cluster.directory / "prometheus.yml", reserve_address(cluster)
    config_path.write_text(json.dumps(config))
    options = [f"--config.file={config_path}", f"--storage.tsdb.path={cluster.directory / 'tsdb'}"]
    process = cluster.start_process("prometheus", ["prometheus", *options, f"--web.listen-address={address}"])

    def query_api(path):
        process.check_running()
        with contextlib.suppress(OSError):
            return json.load(open_url(address, f"/api/v1/{path}"))["data"]
        return {}

    return query_api


def test_alert_rules_pass_their_unit_tests():
    subprocess.run(["promtool", "test", "rules", RULES_PATH.with_name("alerts_test.yml")], check=True)


def test_prometheus_scrapes_a_push_and_raises_alerts(create_cluster):
    cluster = create_cluster(4)
    sender_address, *receiver_addresses = [reserve_address(cluster) for _ in range(5)]
    _, monitor_address = start_monitor(cluster)
    targets = {"sender": [sender_address], "receiver": receiver_addresses, "monitor": [monitor_address]}
    query_api = start_prometheus(cluster, {f"treecast-{job}": addresses for job, addresses in targets.items()})
    for receiver, address in zip(cluster.receivers, receiver_addresses):
        receiver.start("--metrics", address)
    cluster.start_send(generate_source(cluster, seed=2), "delivered").wait_for_report()
    cluster.start_stream("updates")
    _, relayed, cut_off, stopped = cluster.receivers
    start_slow_push(cluster, 30, "--max-rate", "2mbit", "--metrics", sender_address, "--eject-after", "5s")
    cluster.get_fanout().update_links({f"receiver.{relayed.name}": {"group": False}})
    cluster.fabric.set_inbound_loss(cut_off.name, 1.0)
    stopped.kill()

    def get_alert_states():
        return {alert["labels"]["alertname"]: alert["state"] for alert in query_api("alerts").get("alerts", [])}

    expected_names = ["MembersEjected", "MembersUnreachable", "RacksInRelay", "ReceiverDown", "TransferIncomplete"]
    for name in expected_names:
        wait_until(lambda: f"Treecast{name}" in get_alert_states(), f"alert {name} is active")
    assert get_alert_states()["TreecastMembersEjected"] == "firing"
    assert {rule["health"] for group in query_api("rules")["groups"] for rule in group["rules"]} == {"ok"}
    # These exist only for a member with a gap or a lag. test_stream_gaps.py raises their alerts.
    member_metrics = {"treecast_inventory_stream_gap_bytes", "treecast_inventory_stream_lag_seconds"}
    rule_metrics = set(re.findall(r"treecast_\w+", RULES_PATH.read_text()))
    assert rule_metrics - member_metrics <= set(query_api("label/__name__/values"))
    for address in sender_address, monitor_address, receiver_addresses[0]:
        subprocess.run(["promtool", "check", "metrics"], input=open_url(address, "/metrics").read(), check=True)


@pytest.mark.parametrize("is_sender_killed", [False, True])
def test_refused_conflict_and_take_over_raise_no_alert(create_cluster, is_sender_killed):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver, receiver_address = cluster.receivers[0], reserve_address(cluster)
    receiver.start("--metrics", receiver_address)
    other_state = cluster.directory / "other-state"
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    arguments = ["send", generate_source(cluster, 80 * MB, seed=2), "--dataset", DATASET, "--version", "v1"]
    cluster.start_sender(DATASET, arguments, state_directory=other_state).wait_for_report(1)

    sender, sender_input = cluster.start_stream("updates")
    sender_input.write(b"record")
    wait_until(lambda: receiver.get_transfer("updates").get("durable_offset"), "the record is stored")
    if is_sender_killed:
        sender.kill()
    arguments = ["stream", "updates", "--take-over", "--input-offset", "spooled"]
    cluster.start_sender("updates", [*arguments, "--", "echo"], state_directory=other_state).wait_for_report()
    assert sender.wait_for_exit(60) != 0
    restarted_sender = cluster.start_sender("updates", ["stream", "updates", "--input-offset", "spooled", "--", "true"])
    assert restarted_sender.wait_for_exit(60) != 0

    _, address = start_monitor(cluster)
    wait_until(lambda: read_metric(address, "inventory_members"), "the monitor has an inventory")
    query_api = start_prometheus(cluster, {"treecast-receiver": [receiver_address], "treecast-monitor": [address]})
    wait_until(lambda: query_api("query?query=sum(up)==2").get("result"), "both targets are scraped")
    rules = {rule["name"]: rule["query"] for group in query_api("rules")["groups"] for rule in group["rules"]}
    for name in "TreecastTransferIncomplete", "TreecastSendFailed", "TreecastMembersOutdated":
        assert query_api("query?" + urlencode({"query": rules[name]}))["result"] == [], name


def test_status_and_progress_name_the_limit_and_the_slowest_member(cluster):
    slow_name = cluster.receivers[-1].name
    cluster.fabric.set_rate(slow_name, 8_000_000)
    sender, _ = start_slow_push(cluster, 40, "--max-rate", "100mbit")
    pattern = re.compile(f"(limited by .* at|waiting for) {slow_name}|{slow_name} is .* behind")

    def is_named_in_status():
        text = run_treecast("status", "--state-dir", sender.state_directory).stdout
        return pattern.search(text) and re.search(f"slowest: .*{slow_name}", text)

    wait_until(is_named_in_status, "status names the slow member")
    wait_until(lambda: pattern.search(sender.read_log()), "the progress display names the slow member")


def test_host_and_file_names_stay_text_in_metrics_logs_and_hook(create_cluster):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    address, hook_output = reserve_address(cluster), cluster.directory / "hook-output"
    hook = f'cd "$TREECAST_PATH" && printf "%s|%s" "$TREECAST_RECEIVER" * > {hook_output}'
    receiver = start_receivers_with_hostile_name(cluster, "--metrics", address, "--on-complete", hook)
    source = cluster.directory / HOSTILE_TEXT
    source.write_text("contents")
    sender = cluster.start_send(source, DATASET, "--log-level", "debug")
    report = sender.wait_for_report()
    assert HOSTILE_TEXT in report["delivered"] and report["files"][0]["path"] == HOSTILE_TEXT

    hook_text = wait_until(lambda: hook_output.exists() and hook_output.read_text(), "the hook has run")
    assert hook_text == f"{HOSTILE_TEXT}|{HOSTILE_TEXT}"
    assert not [*cluster.directory.rglob("injected"), *REPOSITORY_ROOT.glob("injected")]
    families = text_string_to_metric_families(open_url(address, "/metrics").read().decode())
    assert {sample.labels["receiver"] for family in families for sample in family.samples} == {HOSTILE_TEXT}

    receiver.process.terminate()
    stored_path = receiver.get_current_directory(DATASET) / HOSTILE_TEXT
    stored_path.chmod(0o644)
    stored_path.write_text("damaged!")
    ejecting_sender = cluster.start_send(source, DATASET, "--version", "v2", "--eject-after", "3s")
    outputs = [run_doctor(cluster, expected_exit_code=1), receiver.process.read_log()]
    ejecting_sender.wait_for_report(expected_exit_code=3)
    outputs.append(sender.read_log() + ejecting_sender.read_log())
    for result in receiver.run_command("status"), receiver.run_command("verify", DATASET):
        outputs.append(result.stdout + result.stderr)
    for output in outputs:
        assert "\\nforged" in output and "\nforged" not in output and "\x1b" not in output


def test_blocked_stderr_stalls_neither_a_receiver_nor_the_sender(create_cluster):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    pipe_path = cluster.directory / "stderr"
    os.mkfifo(pipe_path)
    pipe = cluster.resources.enter_context(open(os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0))
    while pipe.write(bytes(4096)):
        pass
    wrapper = ["sh", "-c", 'exec "$@" 2> "$0"', pipe_path]
    for receiver in cluster.receivers:
        receiver.start(wrapper=wrapper)
    source = generate_source(cluster)
    arguments = ["send", source, "--dataset", DATASET, "--version", "v1", "--max-rate", "2mbit"]
    sender = cluster.start_sender(DATASET, arguments, wrapper=wrapper)
    for receiver in cluster.receivers:
        wait_for_version(receiver, "v1")
    pipe.read()
    check_delivery(cluster, sender, source)
    push_dataset(cluster, source, "--version", "v2")
    assert b"log lines because stderr was blocked" in pipe.read()

"""The timeline of a report names the cause of a slow run, and where it was."""

import contextlib
import os
from pathlib import Path

import pytest
from selenium.webdriver.common.by import By

from browser_support import get_texts, wait_for_text
from operations_support import HOSTILE_TEXT, read_metric, read_roster, start_monitor, write_roster
from stream_support import STREAM_NAME, wait_for_offset
from support import (
    DATASET,
    MB,
    build_preload_wrapper,
    check_delivery,
    generate_source,
    push_dataset,
    skip_unless_mounting_is_allowed,
)
from tools.testbed.datasets import write_seeded_file
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

NO_EJECTIONS = ("--min-rate", "0", "--eject-after", "10m")
NARROW_LINK = {"rate": "2mbit", "queue": "32KiB"}
# A fault lasts until the timeline has this much of its cause, and three times as much as of all others.
MIN_FAULT_DURATION_S = 4
# Keeps its CPU busy while the file $0 exists. It is in the receiver's session, so that autogroups do not separate them.
BUSY_LOOP = 'until [ -e "$0" ]; do sleep 0.1; done; while [ -e "$0" ]; do :; done'


@pytest.fixture
def create_fleet(create_cluster):
    """Its two sites store on tmpfs, because other tests keep the disk busy."""
    skip_unless_mounting_is_allowed()
    fields = {"site_count": 2, "rack_size": 4, "tmpfs_bytes": 1000 * MB, "sender_options": NO_EJECTIONS}
    return lambda receiver_count=8, **overrides: create_cluster(receiver_count, **fields | overrides)


def find_entry(timeline, list_name, name):
    return next((entry for entry in timeline[list_name] if entry["name"] == name), None)


def wait_for_completions(sender, count):
    wait_until(lambda: not sender.is_running() or sender.get_status().get("complete_count", 0) >= count,
               f"{count} members are complete", timeout_s=180)


def wait_for_cause(sender, list_name, name, cause):
    """Also returns if the run ends despite the fault."""
    def is_dominant():
        timeline = sender.get_status().get("timeline")
        limit_s = (timeline and find_entry(timeline, list_name, name) or {}).get("limit_s", {})
        is_long = limit_s.get(cause, 0) >= MIN_FAULT_DURATION_S
        return is_long and limit_s[cause] >= 3 * (sum(limit_s.values()) - limit_s[cause])

    wait_until(lambda: not sender.is_running() or is_dominant(), f"{name} is limited by {cause}", timeout_s=180)


def check_last_member(report, receiver, cause):
    """Asserts that `receiver` was last because of `cause`, and returns the timeline."""
    timeline = report["timeline"]
    last = timeline["last_members"][0]
    placement = receiver.placement
    assert (last["name"], last["site"], last["rack"]) == (receiver.name, placement.site, placement.rack), timeline
    assert last["cause"] == timeline["cause"] == cause, timeline
    return timeline


def print_timeline(cluster):
    result = run_treecast("reports", "--state-dir", cluster.directory / "state", "--timeline")
    assert result.returncode == 0, result.stderr
    return result.stdout


def find_row(text, first_word):
    return next(line for line in text.splitlines() if line.split()[:1] == [first_word])


def test_slow_disk(create_fleet, system_call_faults):
    cluster = create_fleet(data_path=DataPath.LOOPBACK)
    *others, slow = cluster.receivers
    trigger_path = cluster.directory / "slow"
    variables = {"FAULT_SYNC_DELAY_MS": 3000, "FAULT_SYNC_DELAY_FILE": trigger_path}
    slow.start(wrapper=build_preload_wrapper(system_call_faults, **variables))
    cluster.start_receivers(others)
    slow.wait_until_ready()
    trigger_path.touch()
    source = generate_source(cluster, 4 * MB)
    sender = cluster.start_send(source, DATASET)
    wait_for_completions(sender, len(others))
    wait_for_cause(sender, "last_members", slow.name, "disk")
    trigger_path.unlink()
    report = check_delivery(cluster, sender, source)
    timeline = check_last_member(report, slow, "disk")
    assert timeline["last_members"][0]["finish_s"] == pytest.approx(report["completion_s"][slow.name], abs=0.001)
    assert "the disk" in find_row(print_timeline(cluster), slow.name)


def set_scheduling(process_id, cpus, nice_value):
    for thread_directory in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_directory.name), cpus)
            os.setpriority(os.PRIO_PROCESS, int(thread_directory.name), nice_value)


def test_busy_cpu(create_fleet):
    cluster = create_fleet(4, data_path=DataPath.LOOPBACK)
    *others, slow = cluster.receivers
    trigger_path = cluster.directory / "busy"
    cpus = os.sched_getaffinity(0)
    script = f'setpriv --pdeathsig KILL taskset -c {max(cpus)} sh -c "$0" "$1" & shift; exec "$@"'
    slow.start(wrapper=["sh", "-c", script, BUSY_LOOP, trigger_path])
    cluster.start_receivers(others)
    slow.wait_until_ready()
    source = generate_source(cluster, 100 * MB)
    trigger_path.touch()
    set_scheduling(slow.process.pid, {max(cpus)}, 19)
    sender = cluster.start_send(source, DATASET)
    wait_for_completions(sender, len(others))
    wait_for_cause(sender, "last_members", slow.name, "cpu")
    trigger_path.unlink()
    set_scheduling(slow.process.pid, cpus, os.getpriority(os.PRIO_PROCESS, 0))
    check_last_member(check_delivery(cluster, sender, source), slow, "cpu")


def test_narrow_link_of_a_member(create_fleet):
    cluster = create_fleet(data_path=DataPath.RELAY)
    cluster.start_receivers()
    slow = cluster.receivers[-1]
    cluster.get_fanout().update_links({f"receiver.{slow.name}": NARROW_LINK})
    source = generate_source(cluster, 3 * MB)
    check_last_member(push_dataset(cluster, source), slow, "link")


@pytest.mark.parametrize("data_path", [DataPath.RELAY, DataPath.FANOUT])
def test_narrow_link_of_a_site(create_fleet, data_path):
    cluster = create_fleet(9, site_count=3, data_path=data_path)
    cluster.start_receivers()
    cluster.get_fanout().update_links({"site.site2": NARROW_LINK})
    timeline = push_dataset(cluster, generate_source(cluster, 3 * MB))["timeline"]
    local, remote, narrow = timeline["sites"]
    assert (narrow["name"], narrow["cause"]) == ("site2", "site_link"), timeline
    assert {(member["site"], member["cause"]) for member in timeline["last_members"][:3]} == {("site2", "site_link")}
    assert narrow["rate_bps"] <= 2.1e6 and narrow["rate_bps"] < local["rate_bps"]
    assert narrow["finish"]["half_s"] > 11 and narrow["finish"]["half_s"] > local["finish"]["all_s"]
    assert 1.5 * MB < remote["ingress_bytes"] < 9 * MB and 1.5 * MB < narrow["ingress_bytes"] < 9 * MB
    assert local["ingress_bytes"] < 2 * MB
    assert "the link into the site" in find_row(print_timeline(cluster), "site2")


@pytest.mark.parametrize(
    "option, causes", [("--max-rate", ["max_rate", "max_rate"]), ("--max-site-rate", [None, "site_rate"])]
)
def test_rate_cap(create_fleet, option, causes):
    cluster = create_fleet(data_path=DataPath.LOOPBACK)
    cluster.start_receivers()
    timeline = push_dataset(cluster, generate_source(cluster, 5 * MB), option, "4mbit")["timeline"]
    for site, cause in zip(timeline["sites"], causes):
        assert site["cause"] == cause or cause is None, timeline


def test_slow_source(create_fleet, input_faults):
    cluster = create_fleet(data_path=DataPath.LOOPBACK)
    cluster.start_receivers()
    source = cluster.directory / "source"
    source.mkdir()
    write_seeded_file(source / "slow", 8 * MB, seed=1)
    wrapper = build_preload_wrapper(input_faults, FAULT_SLOW_PREFIX="slow", FAULT_SLOW_MS=4000)
    sender = cluster.start_sender(DATASET, ["send", source, "--dataset", DATASET, "--no-file-digests"], wrapper=wrapper)
    timeline = check_delivery(cluster, sender, source)["timeline"]
    assert [timeline["cause"], *(site["cause"] for site in timeline["sites"])] == ["source"] * 3, timeline


def test_absent_members(create_fleet):
    cluster = create_fleet(data_path=DataPath.LOOPBACK)
    *others, late, absent = cluster.receivers
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster))  # A dataset's first push would wait for the absent members.
    late.kill()
    absent.kill()
    source = generate_source(cluster, seed=2)
    sender = cluster.start_send(source, DATASET, "--max-ejected", 1)
    wait_for_completions(sender, len(others))
    wait_for_cause(sender, "last_members", late.name, "absent")
    cluster.start_receivers([late])
    wait_for_completions(sender, len(others) + 1)
    run_treecast("eject", DATASET, absent.name, "--state-dir", sender.state_directory).check_returncode()
    report = sender.wait_for_report(expected_exit_code=3)

    timeline = check_last_member(report, absent, "absent")
    assert timeline["last_members"][0]["ejection_reason"] == "operator"
    assert [timeline["last_members"][1][field] for field in ("name", "cause")] == [late.name, "absent"]
    assert [phase["name"] for phase in timeline["phases"]] == ["prepare", "join", "send", "receive", "verdict"]
    times = sorted(report["completion_s"].values())
    expected_finish = {"half_s": times[3], "ninety_s": times[6], "all_s": times[6]}
    assert find_entry(timeline, "phases", "receive")["finish"] == pytest.approx(expected_finish, abs=0.001)
    assert timeline["phases"][-1]["finish"]["all_s"] == pytest.approx(report["duration_s"], abs=0.001)
    result = run_treecast("reports", "--state-dir", sender.state_directory, "--timeline", "--verify",
                          "--version", report["version"], "--key", cluster.key_directory / "receiver.key")
    assert result.returncode == 0 and "absence" in find_row(result.stdout, late.name)


def test_stream_keeps_its_timeline_through_a_reload_and_a_restart(create_fleet):
    cluster = create_fleet(4)
    cluster.start_receivers()
    sender, sender_input = cluster.start_stream(STREAM_NAME)
    sender_input.write(os.urandom(2 * MB))
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 2 * MB)
    wait_for_cause(sender, "sites", "site1", "source")
    cluster.write_roster(cluster.receivers[:-1])
    result = run_treecast("reload", STREAM_NAME, "--stream", "--state-dir", sender.state_directory)
    assert result.returncode == 0, result.stderr
    cluster.receivers[1].kill()
    cluster.start_receivers([cluster.receivers[1]])
    sender_input.write(os.urandom(2 * MB))
    sender_input.close()
    report = sender.wait_for_report(timeout_s=120)
    timeline = report["timeline"]
    remote = find_entry(timeline, "sites", "site1")
    assert (remote["cause"], remote["member_count"]) == ("source", 1)
    assert MIN_FAULT_DURATION_S <= remote["limit_s"]["source"] <= report["duration_s"]
    assert 2.5 * MB < remote["ingress_bytes"] < 9 * MB, timeline


def test_monitor_plots_the_timeline_and_labels_the_sites(create_fleet, browser):
    cluster = create_fleet(4, data_path=DataPath.LOOPBACK)
    *rows, last_row = read_roster(cluster)
    rows = [*rows, last_row | {"name": HOSTILE_TEXT}]
    write_roster(cluster, [row | {"site": HOSTILE_TEXT} if row["site"] == "site1" else row for row in rows])
    cluster.receivers[-1].start("--name", HOSTILE_TEXT)
    cluster.start_receivers(cluster.receivers[:-1])
    cluster.receivers[-1].wait_until_ready()
    _, address = start_monitor(cluster)
    browser.get(f"http://{address}/")
    sender = cluster.start_send(generate_source(cluster, 5 * MB), DATASET, "--max-site-rate", "4mbit")
    site = find_entry(sender.wait_for_report()["timeline"], "sites", HOSTILE_TEXT)

    wait_for_text(browser, "#state", "delivered")
    phases = [text.split()[0] for text in get_texts(browser, "#timeline-plot .phase")]
    assert phases == ["prepare", "join", "send", "receive", "verdict"]
    bars = browser.find_elements(By.CSS_SELECTOR, ".site-track .cause-site_rate")
    assert len(bars) > 5 and all(bar.size["width"] > 0 and bar.size["height"] > 0 for bar in bars)
    assert len({bar.location["x"] for bar in bars}) > 5
    for table in "#timeline-sites", "#timeline-members":
        first_row = get_texts(browser, f"{table} tr")[0]
        assert HOSTILE_TEXT in first_row and "the site's rate cap" in first_row
    assert browser.find_elements(By.TAG_NAME, "img") == []

    labels = {"name": DATASET, "site": HOSTILE_TEXT}
    assert read_metric(address, "send_site_limit_seconds", cause="site_rate", **labels) == site["limit_s"]["site_rate"]
    assert read_metric(address, "send_site_ingress_bytes", **labels) == site["ingress_bytes"]
    assert read_metric(address, "send_site_rate_bytes_per_second", **labels) == site["rate_bps"] // 8
    assert read_metric(address, "send_site_completion_seconds", **labels) == site["finish"]["all_s"]
    text = print_timeline(cluster)
    assert "<img src=x" in text and "\x1b" not in text and "\nforged" not in text

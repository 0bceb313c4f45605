"""Rehearses the fleet acceptance test with 9 hosts of 2 receivers, each host on its own loopback address."""

import json
import math
import random
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tools.fleet.copies import hash_copies
from tools.fleet.datasets import combine_digests
from tools.fleet.faults import Fault, FaultKind, pause_host
from tools.fleet.progress import ProgressRecorder
from tools.fleet.schedule import read_schedule
from tools.fleet.settings import load_settings
from tools.fleet.stream_digest import StreamDigest
from tools.fleet.values import FleetError
from tools.testbed.datasets import invert_bytes, list_files_by_size
from tools.testbed.hashing import hash_files
from tools.testbed.nodes import query_status
from tools.testbed.polling import wait_until
from tools.testbed.ports import reserve_port
from tools.testbed.processes import REPOSITORY_ROOT, get_binary_path

RACKS = ["east r1", "east r1", "east r2", "east r2", "west r1", "west r1", "west r2", "north r1", "north r1"]
ALL_HOSTS = range(len(RACKS))


class Fleet:
    """Stands in for the operator's parallel shell."""

    def __init__(self, directory, port):
        self.directory = directory
        self.hosts = [f"127.{port // 256}.{port % 256}.{index + 1}" for index in ALL_HOSTS]

    def start_command(self, index, *words):
        # -S hides site-packages: the tool may use only the standard library.
        command = [sys.executable, "-S", "-m", "tools.fleet", "--work-directory", self.directory / f"work{index}"]
        return subprocess.Popen(
            [*command, *map(str, words)],
            cwd=REPOSITORY_ROOT,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run_command(self, indexes, command, expected_code=0):
        processes = [self.start_command(index, *command.split()) for index in indexes]
        return "".join([finish_command(process, expected_code) for process in processes])

    def summarize_run(self, run_name, options="", expected_code=0):
        command = f"summarize {run_name} {self.directory / 'output'} {options}"
        text = self.run_command([0], command, expected_code)
        print(text)
        summary = json.loads(self.run_command([0], f"{command} --json", expected_code))
        suffix = ", with missed goals" if summary.get("missed_goals") else ""
        assert text.splitlines()[-1] == ("FAIL" if expected_code else "PASS") + suffix
        return summary

    def tabulate_runs(self, *arguments):
        """Returns the cells of each row of the tables, and writes plot.svg."""
        command = [sys.executable, "-m", "tools.fleet", "tabulate", self.directory / "output", *arguments]
        command += ["--plot", self.directory / "plot.svg"]
        output = subprocess.check_output(command, cwd=REPOSITORY_ROOT, text=True)
        return [[cell.strip() for cell in line.split("|")[1:-1]] for line in output.splitlines() if "|" in line]

    def get_settings(self, index):
        return load_settings(self.directory / f"work{index}")

    def get_data_directory(self, index):
        return self.get_settings(index).receivers_directory / self.list_receivers(index)[0]

    def list_receivers(self, index):
        return [f"{self.hosts[index]}-0", f"{self.hosts[index]}-1"]

    def wait_for_data(self, index):
        directory = self.get_data_directory(index)
        wait_until(
            lambda: any(transfer["durable_offset"] for transfer in query_status(directory).get("transfers", [])),
            f"host {index} stores data",
        )


def finish_command(process, expected_code=0):
    output = process.communicate(timeout=150)[0]
    assert process.returncode == expected_code, output
    return output


@pytest.fixture
def fleet(tmp_path):
    subprocess.run([get_binary_path(), "keygen", "--output-dir", tmp_path / "keys"], check=True)
    with reserve_port() as port:
        fleet = Fleet(tmp_path, port)
        (tmp_path / "hosts").write_text("".join(f"{host} {rack}\n" for host, rack in zip(fleet.hosts, RACKS)))
        for index in ALL_HOSTS:
            fleet.run_command(
                [index],
                f"configure --hosts {tmp_path}/hosts --host {index} --receivers 2 --binary {get_binary_path()} "
                f"--key-directory {tmp_path}/keys --data-directory {tmp_path}/data{index} "
                f"--output-directory {tmp_path}/output/{index} --base-port {port}",
            )
        yield fleet
        fleet.run_command(ALL_HOSTS, "clean")


def test_next_version_reuses_the_unchanged_files(fleet):
    fleet.run_command(ALL_HOSTS, "start")
    fleet.run_command([0], "generate 2MB --seed 1")
    fleet.run_command([0], "push first --relay")
    changed_bytes = int(fleet.run_command([0], "change --seed 2").split()[1])
    assert 20_000 < changed_bytes <= 40_000
    assert float(fleet.run_command([1], "time-read first")) >= 0
    assert "no copy" in fleet.run_command([1], "time-read other", 1)
    fleet.run_command([0], "push second --relay --dataset first")
    fleet.run_command(ALL_HOSTS, "check second --dataset first")
    assert fleet.summarize_run("second")["reused_bytes"] == 2_000_000 - changed_bytes


def test_push_with_a_restarted_host_a_lost_host_and_a_congested_rack(fleet):
    assert fleet.run_command(ALL_HOSTS, "start --fanout") == ""
    fleet.run_command([0], "generate 16MB --seed 1")
    fleet.run_command(ALL_HOSTS, "sample faults")
    fleet.run_command(ALL_HOSTS, "impair north/r1 5mbit --after 2 --duration 3")
    push = fleet.start_command(0, *"push faults --timeout 120 -- --max-rate 20mbit --eject-after 10s".split())
    fleet.wait_for_data(2)
    fleet.run_command([2, 6], "stop --kill")
    fleet.run_command([2, 3], "start --fanout")
    finish_command(push, expected_code=3)
    assert fleet.run_command(set(ALL_HOSTS) - {6}, "check faults") == ""

    options = f"--faulted {fleet.hosts[2]} --ejected west/r2 --subset north/r1 --t1-rate 20mbit"
    summary = fleet.summarize_run("faults", options)
    assert summary["members"] == {"roster": 18, "delivered": 16, "verified": 16}
    assert summary["missing_hosts"] == [fleet.hosts[6]]
    assert summary["subset"]["member_count"] == 4
    assert summary["root_heads"]
    assert summary["t1_s"] == 6.4
    assert summary["site_ingress_per_content_byte"]["west"]["group"] > 0
    assert "config_errors" not in summary["fanout_counters"]
    assert fleet.get_settings(1).get_output_path("faults", "check.json").stat().st_size < 6000

    violations = fleet.summarize_run("faults", f"--ejected {fleet.hosts[2]}", expected_code=1)["violations"]
    assert violations["healthy_but_ejected"] == fleet.list_receivers(6)
    assert violations["healthy_host_missing"] == [fleet.hosts[6]]
    assert violations["not_ejected"] == fleet.list_receivers(2)


def test_relay_push_passes_after_a_crash_and_fails_with_damaged_copies(fleet):
    fleet.run_command(ALL_HOSTS, "start")
    fleet.run_command([0], "generate 8MB --seed 2")
    assert "--relay" in fleet.run_command([0], "push relay", expected_code=1)
    fleet.run_command([0], "push relay --relay --timeout 120")
    fleet.run_command(ALL_HOSTS, "stop --kill")
    fleet.run_command(ALL_HOSTS, "check relay")
    summary = fleet.summarize_run("relay")
    assert summary["members"]["verified"] == 18
    assert summary["relay_share"] > 0.5

    invert_bytes(list_files_by_size(fleet.get_data_directory(3) / "datasets/relay/current")[0], 0)
    (fleet.get_data_directory(4) / "datasets/relay/current").unlink()
    fleet.run_command([3], "check relay")
    fleet.run_command([4], "check relay", expected_code=1)
    assert fleet.summarize_run("relay", expected_code=1)["violations"] == {
        "wrong_copy": fleet.list_receivers(3)[:1],
        "delivered_without_copy": fleet.list_receivers(4)[:1],
    }
    fleet.run_command([3], "clean")
    assert not list(fleet.get_settings(3).data_directory.iterdir())


def test_stream_with_a_lost_host(fleet):
    fleet.run_command(ALL_HOSTS, "start --fanout -- --stream-spool 256MB")
    fleet.run_command(ALL_HOSTS, "read-stream feed")
    fleet.run_command(ALL_HOSTS, "sample feed")
    stream = fleet.start_command(0, *"stream feed 16mbit 5 --timeout 120 -- --eject-after 6s".split())
    fleet.wait_for_data(1)
    fleet.run_command([1], "stop --kill")
    finish_command(stream, expected_code=3)
    fleet.run_command(set(ALL_HOSTS) - {1}, "check feed")
    fleet.run_command([1], "check feed", expected_code=1)
    summary = fleet.summarize_run("feed", f"--ejected {fleet.hosts[1]}")
    assert summary["members"] == {"roster": 18, "delivered": 16, "verified": 16}
    assert summary["healthy"]["reader_p50_latency_s"]["p50"] > 0
    ejected_rows = [row for row in fleet.tabulate_runs("feed") if "unreachable" in row]
    assert [row[:3] for row in ejected_rows] == [["feed", fleet.hosts[1], "2; 0; 0"]]

    options = f"--ejected {fleet.hosts[1]} --max-site-ingress"
    assert fleet.summarize_run("feed", f"{options} 0.5")["missed_goals"]["site_ingress.west"] > 0.5
    assert "site_ingress.west" not in fleet.summarize_run("feed", f"{options} 100")["missed_goals"]

    sender_path = fleet.get_settings(0).get_output_path("feed", "sender.json")
    sender_record = json.loads(sender_path.read_text())
    assert sender_record["ever_ejected"] == fleet.list_receivers(1)
    sender_record["ever_ejected"] += fleet.list_receivers(2)
    sender_path.write_text(json.dumps(sender_record))
    summary = fleet.summarize_run("feed", f"--ejected {fleet.hosts[1]}", expected_code=1)
    assert summary["violations"] == {"healthy_but_ejected": fleet.list_receivers(2)}


def test_stream_with_one_reader_on_each_host(fleet):
    fleet.run_command(ALL_HOSTS, "start --readers 1 --retention 1MB -- --stream-spool 4MB")
    fleet.run_command(ALL_HOSTS, "read-stream feed")
    fleet.run_command(ALL_HOSTS, "sample feed")
    assert "no sender" in fleet.run_command([0], "list-roots feed", expected_code=1)
    options = "--relay --timeout 120 -- --buffer 2MB --min-rate 0"
    stream = fleet.start_command(0, *f"stream feed 16mbit 5 {options}".split())
    fleet.wait_for_data(1)
    roots = [line.split() for line in fleet.run_command([0], "list-roots feed").splitlines()]
    assert all(receiver in fleet.list_receivers(fleet.hosts.index(host)) for host, receiver, _, _ in roots)
    assert sum(int(member_count) for _, _, stripe, member_count in roots if stripe == "0") == 18
    finish_command(stream)
    assert fleet.run_command(ALL_HOSTS, "check feed") == ""
    summary = fleet.summarize_run("feed")
    assert summary["members"] == {"roster": 18, "delivered": 18, "verified": 9}
    assert (summary["stored_without_reader_count"], summary["delivered_but_unverified"]) == (9, [])

    check_path = fleet.get_settings(1).get_output_path("feed", "check.json")
    record = json.loads(check_path.read_text())
    unread_name, read_name = fleet.list_receivers(1)
    record["receivers"][unread_name]["transfer"]["durable_offset"] -= 1
    del record["receivers"][read_name]["digest"]
    check_path.write_text(json.dumps(record))
    expected_violations = {"delivered_without_copy": [unread_name, read_name]}
    assert fleet.summarize_run("feed", expected_code=1)["violations"] == expected_violations
    record["receivers"][read_name]["reader"]["prefix"]["digest"] = "0"
    check_path.write_text(json.dumps(record))
    assert fleet.summarize_run("feed", expected_code=1)["violations"]["wrong_prefix"] == [read_name]


def test_stream_digest_depends_on_every_byte_and_not_on_the_pieces():
    def compute_digest(*pieces):
        digest = StreamDigest()
        for piece in pieces:
            digest.add_record(piece, len(piece))
        return digest.format_digest()

    content = random.Random(1).randbytes(200_000)
    assert compute_digest() == "99aa06d3014798d86001c324468d497f"
    assert compute_digest(content[:70_000], content[70_000:]) == compute_digest(content)
    variants = [content, content[:-1], content + b"\0", content[:100_000] + b"\0" + content[100_001:]]
    assert len(set(map(compute_digest, variants))) == len(variants)


def test_push_that_times_out_keeps_its_report_and_fails(fleet):
    fleet.run_command([0], "generate 1MB --seed 3")
    fleet.run_command([0], "push timeout --relay --timeout 3", expected_code=1)
    summary = fleet.summarize_run("timeout", "--faulted *", expected_code=1)
    assert "result" in summary["violations"]["unexpected_report_fields"]


def test_scheduled_limit_survives_a_restart_until_restore(fleet):
    links_path = fleet.get_settings(0).run_directory / "links.toml"
    fleet.run_command([0], "start --fanout")
    original_links = links_path.read_text()
    assert "south" in fleet.run_command([0], "impair south 1mbit", expected_code=1)
    fleet.run_command([0], "impair west 1mbit --after 2")
    fleet.run_command([0], "stop --kill")
    fleet.run_command([0], "start --fanout")
    sites = wait_until(lambda: tomllib.loads(links_path.read_text()).get("site"), "the limit is active")
    assert sites == {"west": {"down": {"rate": "1000kbit"}}}
    fleet.run_command([0], "restore")
    assert links_path.read_text() == original_links


def test_measure_reports_the_received_rate(fleet):
    options = f"--at {time.time() + 3} --duration 1 --datagram-bytes 8000 --disk-size 1MB"
    fleet.run_command(ALL_HOSTS, f"measure capacity 40mbit {options}")
    summary = fleet.summarize_run("capacity")
    assert 0 < summary["bottleneck_mbit_s"] <= summary["received_mbit_s"]["offered_40"]["p50"] < 60


SCHEDULE = """
size = "2MB"
setup_s = 10
check_s = 8
interval_s = 0.2

[[slot]]
name = "limit"
kind = "command"
setup_s = 2
run_s = 5
check_s = 1
environment = {OFFSET = 10}
command = "echo seconds=$((OFFSET + FLEET_HOST_INDEX))"
time_pattern = 'seconds=([0-9]+)'

[[slot]]
name = "first"
kind = "push"
relay = true
run_s = 15
"""


def test_series_runs_every_slot_and_tabulate_compares_them(fleet):
    schedule_path = fleet.directory / "schedule.toml"
    schedule_path.write_text(SCHEDULE)
    fleet.run_command(ALL_HOSTS, f"series {schedule_path} --at {time.time() + 3}")
    assert fleet.summarize_run("first")["members"]["verified"] == 18

    table = fleet.tabulate_runs("first", "limit", "--limit", "limit")
    rows = {cells[0]: cells[1:] for cells in table}
    assert rows["Copies right; wrong"] == ["18; 0", ""]
    assert rows["Complete"][1] == "14.0 / 18.0 / 18.0 / 18.0"
    assert "unfinished" not in rows["Complete"][0]
    verdict_s = float(rows["Time to the verdict"][0])
    assert float(rows["Over the limit of 18.0 s"][0]) == pytest.approx(verdict_s / 18, abs=0.01)
    assert ["limit", fleet.hosts[8], "18.0"] in [cells[:3] for cells in table]
    assert "first" in (fleet.directory / "plot.svg").read_text()


@pytest.mark.parametrize(
    "old_text, new_text, message",
    [
        ("relay", "relays", "slot 2: unknown key relays"),
        ('"2MB"', "2", "slot 1: invalid size 2"),
        ('"first"', '"limit"', "slot 2: the name limit is not unique"),
        ("run_s = 15", "", "slot 2: run_s is missing"),
        ('"push"', '"next-version"', "slot 2: a next-version slot must follow a push"),
        ('"push"', '"stream"\nrate = "1mbit"', "slot 2: the stream takes 16 s, which run_s 15 does not exceed"),
        ("relay = true", 'faults = [{kind = "pause", target = "west"}]', "slot 2: invalid faults .*after_s is missing"),
    ],
)
def test_invalid_schedule_names_the_slot_and_the_key(tmp_path, old_text, new_text, message):
    (tmp_path / "schedule.toml").write_text(SCHEDULE.replace(old_text, new_text))
    with pytest.raises(FleetError, match=message):
        read_schedule(tmp_path / "schedule.toml")


def test_pause_stops_the_receivers_for_its_duration(fleet):
    fleet.run_command([1], "start")
    directory = fleet.get_data_directory(1)
    fault = Fault(FaultKind.PAUSE, "east/r1", after_s=0, duration_s=3)
    with ThreadPoolExecutor(1) as pool:
        pause = pool.submit(pause_host, fleet.get_settings(1), fault, time.time())
        wait_until(lambda: not query_status(directory, timeout_s=0.5), "the receiver is paused", timeout_s=10)
        pause.result()
    assert query_status(directory, timeout_s=30)


def test_copies_that_diverge_have_their_own_digests(tmp_path):
    content = random.Random(1).randbytes(1_000_000)
    variants = [content, content, content[:-1], content + b"x", content[:600_000] + bytes(400_000), b""]
    directories = [tmp_path / str(index) for index in range(len(variants))]
    for directory, variant in zip(directories, variants):
        directory.mkdir()
        (directory / "file").write_bytes(variant)
    (directories[1] / "extra").write_text("extra")
    assert hash_copies(directories, math.inf) == {path: combine_digests(hash_files(path)) for path in directories}
    assert all(isinstance(digest, TimeoutError) for digest in hash_copies(directories, 0).values())


def test_stall_ends_at_progress_or_completion():
    recorder = ProgressRecorder()
    fields = dict.fromkeys("sent_offset confirmed_offset rate_bps joined_count complete_count ejected_count".split(), 1)
    for elapsed_s, offset in enumerate([1, 2, 2, 2, 3, 4]):
        members = [
            {"name": "stalled", "state": "receiving", "confirmed_offset": offset},
            {"name": "finished", "state": "complete" if elapsed_s else "receiving", "confirmed_offset": 9},
        ]
        recorder.add_sample(fields | {"elapsed_s": elapsed_s, "members": members, "counters": {}, "limit": {}})
    assert recorder.longest_stalls_s == {"stalled": 3, "finished": 1}

"""Runs `treecast send` or `treecast stream` on the first host, and records its report and progress."""

import argparse
import contextlib
import json
import resource
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tools.fleet.datasets import SOURCE_DIGESTS_FILE, SOURCE_DIRECTORY, combine_digests, measure_source_size
from tools.fleet.processes import Daemon
from tools.fleet.progress import ProgressRecorder
from tools.fleet.settings import FANOUT_PORT_OFFSET, SENDER_PORT_OFFSET, Settings
from tools.fleet.streams import produce_records
from tools.fleet.values import FleetError, Record, read_record, write_record
from tools.testbed.nodes import query_status
from tools.testbed.processes import Argument

STATE_DIRECTORY = "sender-state"
_REPORT_FILE = "report.json"
_EVENTS_FILE = "events.jsonl"
_EJECTION_FIELDS = ("member", "elapsed_s", "reason")


def _start_sender(settings: Settings, arguments: argparse.Namespace, *subcommand: Argument) -> subprocess.Popen[bytes]:
    if settings.local_host != settings.hosts[0]:
        raise FleetError(f"the sender runs on the first host, {settings.hosts[0].name}")
    report_path = settings.run_directory / _REPORT_FILE
    command: list[Argument] = ["setpriv", "--pdeathsig", "TERM", settings.binary, *subcommand]
    command += ["--roster", settings.roster_path, "--key", settings.key_directory / "sender.key"]
    command += ["--listen", settings.format_local_address(SENDER_PORT_OFFSET), "--site", settings.local_host.site]
    command += ["--state-dir", settings.run_directory / STATE_DIRECTORY, "--report", report_path]
    command += ["--events", settings.get_output_path(arguments.run, _EVENTS_FILE), *arguments.pass_through]
    if not arguments.relay:
        if not Daemon(settings, "fanout").find_pid():
            raise FleetError("no fan-out daemon is running: use start --fanout, or pass --relay")
        command += ["--fanout", settings.format_local_address(FANOUT_PORT_OFFSET)]
    delay_s = max(0, arguments.at - time.time())
    if delay_s > arguments.timeout:
        raise FleetError(f"--at is {delay_s:.0f} s ahead, more than --timeout {arguments.timeout}")
    time.sleep(delay_s)
    report_path.unlink(missing_ok=True)
    log_path = settings.get_output_path(arguments.run, "sender.log")
    log_path.parent.mkdir(parents=True, exist_ok=True)
    with log_path.open("ab") as log:
        return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=log, stderr=log)


def _wait_for_exit(process: subprocess.Popen[bytes], timeout_s: float) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout_s)
    return process.returncode is not None


def _monitor_sender(settings: Settings, arguments: argparse.Namespace, process: subprocess.Popen[bytes]) -> Record:
    """Samples the status until `process` exits. After --timeout it sends SIGTERM, which still produces a report."""
    recorder, start_time = ProgressRecorder(), time.time()
    deadline = time.monotonic() + arguments.timeout
    try:
        while time.monotonic() < deadline and not _wait_for_exit(process, arguments.interval):
            for directory in (settings.run_directory / STATE_DIRECTORY).glob(f"*/{arguments.dataset}"):
                if status := query_status(directory):
                    recorder.add_sample(status)
    finally:
        process.terminate()
        if not _wait_for_exit(process, 10):
            process.kill()
            process.wait()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {
        "start_time": start_time,
        "exit_code": process.returncode,
        "report": read_record(settings.run_directory / _REPORT_FILE),
        "usage": {"cpu_s": usage.ru_utime + usage.ru_stime, "peak_memory_bytes": usage.ru_maxrss * 1024},
        "harness_cpu_s": time.process_time(),
        "series": recorder.series,
        "longest_stalls_s": recorder.longest_stalls_s,
        "stall_ends_s": recorder.stall_ends_s,
    }


def _list_ejections(settings: Settings, run_name: str) -> list[Record]:
    """Includes those of members that were readmitted, which the report does not list as ejected."""
    events = map(json.loads, settings.get_output_path(run_name, _EVENTS_FILE).read_text().splitlines())
    return [{field: event[field] for field in _EJECTION_FIELDS} for event in events if event["event"] == "ejected"]


def _finish_run(settings: Settings, run_name: str, record: Record) -> int:
    roster = {"hosts": [vars(host) for host in settings.hosts], "roster_digest": settings.hash_roster()}
    record["ejections"] = _list_ejections(settings, run_name) if record["report"] else []
    record["ever_ejected"] = sorted({ejection["member"] for ejection in record["ejections"]})
    write_record(settings.get_output_path(run_name, "sender.json"), record | roster)
    if not (report := record["report"]):
        log = settings.get_output_path(run_name, "sender.log").read_text(errors="replace")
        raise FleetError(f"no report, exit code {record['exit_code']}: {' '.join(log[-200:].split())}")
    counts = f"{len(report['delivered'])} delivered, {len(report['ejected'])} ejected"
    print(f"{report['result']} in {report['duration_s']:.1f} s: {counts}")
    return int(record["exit_code"])


def push_source(settings: Settings, arguments: argparse.Namespace) -> int:
    """Sends the generated source, and exits with the sender's exit code."""
    if not (digests := read_record(settings.run_directory / SOURCE_DIGESTS_FILE)):
        raise FleetError("there is no source: run generate")
    source_directory = settings.run_directory / SOURCE_DIRECTORY
    source = {"bytes": measure_source_size(settings), "digest": combine_digests(digests)}
    process = _start_sender(settings, arguments, "send", source_directory, "--dataset", arguments.dataset)
    return _finish_run(settings, arguments.run, _monitor_sender(settings, arguments, process) | {"source": source})


def send_stream(settings: Settings, arguments: argparse.Namespace) -> int:
    """Streams random records at a fixed rate, and exits with the sender's exit code."""
    process = _start_sender(settings, arguments, "stream", arguments.run)
    assert process.stdin
    with ThreadPoolExecutor(1) as pool:
        source = pool.submit(produce_records, process.stdin, arguments.rate, arguments.duration)
        record = _monitor_sender(settings, arguments, process)
    return _finish_run(settings, arguments.run, record | {"source": source.result()})

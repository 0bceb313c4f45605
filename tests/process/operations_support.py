"""Steps that the tests of doctor, monitoring and network options share."""

import csv
import json
import urllib.request

from prometheus_client.parser import text_string_to_metric_families

from support import DATASET
from tools.testbed.polling import wait_until
from tools.testbed.ports import reserve_port
from tools.testbed.processes import get_binary_path

HOSTILE_TEXT = "<img src=x onerror=alert(1)>\"'\\\nforged {} $(touch injected) `id`; \x1b[2J&"


def read_roster(cluster):
    with cluster.roster_path.open(newline="") as roster:
        return list(csv.DictReader(roster))


def write_roster(cluster, rows):
    with cluster.roster_path.open("w", newline="") as roster:
        writer = csv.DictWriter(roster, ["name", "address", "site", "rack"])
        writer.writeheader()
        writer.writerows(rows)


def start_receivers_with_hostile_name(cluster, *options):
    """The last receiver, which is returned, gets `options`, and HOSTILE_TEXT as its name and rack."""
    *rows, last_row = read_roster(cluster)
    write_roster(cluster, [*rows, last_row | {"name": HOSTILE_TEXT, "rack": HOSTILE_TEXT}])
    *others, receiver = cluster.receivers
    receiver.start("--name", HOSTILE_TEXT, *options)
    cluster.start_receivers(others)
    receiver.wait_until_ready()
    return receiver


def reserve_address(cluster):
    return f"127.0.0.1:{cluster.resources.enter_context(reserve_port())}"


def open_url(address, path, **request_fields):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return opener.open(urllib.request.Request(f"http://{address}{path}", **request_fields), timeout=30)


def read_metric(address, name, /, **labels):
    """Returns the value of the first sample of treecast_NAME that has `labels`, or None."""
    families = text_string_to_metric_families(open_url(address, "/metrics").read().decode())
    samples = (sample for family in families for sample in family.samples if sample.name == f"treecast_{name}")
    return next((sample.value for sample in samples if labels.items() <= sample.labels.items()), None)


def start_monitor(cluster, *options):
    """Returns the process and its address."""
    address = reserve_address(cluster)
    command = [get_binary_path(), "monitor", "--roster", cluster.roster_path, "--metrics", address, "--interval", "1s"]
    command += ["--key", cluster.key_directory / "receiver.key", "--state-dir", cluster.directory / "state"]
    monitor = cluster.start_process("monitor", [*command, *options])
    wait_until(lambda: monitor.check_running() or "serving" in monitor.read_log(), "the monitor is ready")
    return monitor, address


def run_doctor(cluster, *options, expected_exit_code=0):
    """Returns the output. The disk thresholds are low enough for a busy test machine."""
    thresholds = ["--min-free-space", "100MB", "--min-disk-rate", "1mbit"]
    doctor = cluster.start_sender(DATASET, ["doctor", *thresholds, *options])
    assert doctor.wait_for_exit(60) == expected_exit_code, doctor.read_output() + doctor.read_log()
    return json.loads(doctor.read_output()) if "--json" in options else doctor.read_output()

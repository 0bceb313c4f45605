"""Steps that the tests of the monitor's verdicts and alerts share."""

import json
import re
import subprocess
import time

from operations_support import open_url, read_metric, start_monitor
from support import generate_source, start_operation
from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT

RULES_PATH = REPOSITORY_ROOT / "packaging" / "prometheus" / "alerts.yml"
EARLY_EJECTION = ("--eject-after", "5s", "--max-ejected", 1)


def start_version(cluster, number, *options, **fields):
    """Starts a push of the version "v`number`". `fields` are those of start_operation."""
    source = cluster.directory / f"source{number}"
    if not source.exists():
        generate_source(cluster, seed=number)
    return start_operation(cluster, "send", source, "--version", f"v{number}", *options, **fields)


def select_receivers(*receivers):
    return [word for receiver in receivers for word in ("--only", f"name={receiver.name}")]


def start_monitor_with_inventory(cluster, *options):
    """Returns the address of a new monitor, once it has taken its first inventory."""
    _, address = start_monitor(cluster, *options)
    wait_until(lambda: read_metric(address, "inventory_members"), "the monitor has an inventory")
    return address


def list_firing_alerts(cluster, address, elapsed_minutes):
    """Returns the packaged alerts that fire if the metrics at `address` stay unchanged for `elapsed_minutes`."""
    input_series = []
    for name, value in re.findall(r"^(treecast_.*) (\S+)$", open_url(address, "/metrics").read().decode(), re.M):
        offset = time.time() if "_timestamp_seconds" in name else 0  # The clock of promtool starts at 0.
        input_series.append({"series": name, "values": f"{float(value) - offset:f}+0x{elapsed_minutes}"})
    query = {"expr": 'ALERTS{alertstate="firing"}', "eval_time": f"{elapsed_minutes}m", "exp_samples": []}
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [query]}
    path = cluster.directory / "alerts_test.yml"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    names = set(re.findall(r'alertname="(\w+)"', result.stdout + result.stderr))  # It prints unexpected samples.
    if result.returncode != 0 and not names:
        raise RuntimeError(f"promtool exited with {result.returncode}: {result.stdout}{result.stderr}")
    return names

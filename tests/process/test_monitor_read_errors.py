"""A monitor that cannot read a stored report for a while."""

import json

import pytest

from operations_support import open_url, read_metric, start_monitor
from support import generate_source, push_dataset
from tools.testbed.spec import DataPath


@pytest.mark.parametrize("has_error", [False, True])
def test_verdict_is_shown_once_its_report_is_readable(start_cluster, has_error):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    (report_path,) = cluster.directory.glob("state/datasets/*/reports/*.json")
    if has_error:
        saved_path = report_path.rename(cluster.directory / "report.json")
        report_path.symlink_to(report_path)  # open() fails with ELOOP, for root too.
    _, address = start_monitor(cluster)
    assert read_metric(address, "monitor_errors") == int(has_error)
    if has_error:
        saved_path.replace(report_path)
    verdicts = json.load(open_url(address, "/overview.json"))["verdicts"]
    assert read_metric(address, "monitor_errors") == 0
    assert [verdict["version"] for verdict in verdicts] == ["v1"]

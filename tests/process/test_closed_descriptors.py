"""Commands that start with a closed standard descriptor."""

import pytest

from support import DATASET, generate_source
from tools.testbed.spec import DataPath


@pytest.mark.parametrize(
    "redirection",
    ["2>/dev/null", "2>&-"],
    ids=["discarded", "closed"],
)
def test_events_file_has_no_log_lines(start_cluster, redirection):
    cluster = start_cluster(1, data_path=DataPath.LOOPBACK)
    events_path = cluster.directory / "events.jsonl"
    arguments = ["send", generate_source(cluster), "--dataset", DATASET, "--events", events_path]
    cluster.start_sender(DATASET, arguments, wrapper=["sh", "-c", f'exec "$@" {redirection}', "sh"]).wait_for_report()
    lines = events_path.read_text().splitlines()
    assert lines
    assert [line for line in lines if not line.startswith("{")] == []

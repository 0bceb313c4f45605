"""Rosters, configuration files and key files: faults of one row, and the stated limits."""

import json

import pytest
from support import DATASET, generate_source, get_ejections

from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath

UNRESOLVABLE_HOST = "empty..label"  # The resolver refuses it without a query.
DOTTED_KEY = "a." * 100 + "a"


@pytest.mark.parametrize("is_first_push", [False, True])
def test_unresolvable_host_name_ejects_only_its_member(start_cluster, is_first_push):
    cluster = start_cluster(data_path=DataPath.LOOPBACK)
    # A dataset's first push waits for --eject-after, because any absent member may hold the only record.
    if not is_first_push:
        cluster.start_send(generate_source(cluster, seed=2), DATASET).wait_for_report()
    placement = cluster.receivers[0].placement
    with cluster.roster_path.open("a") as roster:
        roster.write(f"retired,{UNRESOLVABLE_HOST},{placement.site},{placement.rack}\n")
    source = generate_source(cluster)
    report = cluster.start_send(source, DATASET, "--eject-after", "3s" if is_first_push else "1h").wait_for_report(3)
    assert get_ejections(report) == {"retired": "never_seen"}
    assert f"cannot resolve host '{UNRESOLVABLE_HOST}'" in report["ejected"][0]["detail"]
    assert cluster.find_wrong_copies(source, DATASET) == {}

    key_path = cluster.key_directory / "sender.key"
    members = json.loads(run_treecast("doctor", "--roster", cluster.roster_path, "--key", key_path, "--json").stdout)
    findings = next(member["findings"] for member in members["members"] if member["name"] == "retired")
    assert [finding["problem"] for finding in findings] == ["unresolved_host"]


@pytest.mark.parametrize(
    ("option", "text", "expected_text"),
    [
        pytest.param("--config", "a." * 60_000 + "a=1", "line 1: exceeds the limit of 100 periods", id="dotted key"),
        pytest.param("--config", "\n[" + "a." * 60_000 + "a]", "line 2: exceeds the limit", id="dotted section"),
        pytest.param("--config", f"{DOTTED_KEY}=[\n{{" * 127 + "}]" * 127, "unknown section", id="deepest tables"),
        pytest.param("--config", "a=" + "[" * 60_000, "maximum nested value depth", id="nested arrays"),
        pytest.param("--config", "#\n" * 200_000, "larger than 256 KiB", id="large configuration"),
        pytest.param("--links", "a." * 60_000 + "a=1", "exceeds the limit of 100 periods", id="dotted link"),
        pytest.param("--roster", "," * 1_000_000, "line 1: the row exceeds the limit", id="wide row"),
        pytest.param("--roster", 'name,address\n"' + "\n" * 100_000, "unbalanced quotation mark", id="long field"),
        pytest.param("--key", f"treecast-sender-key-v1 {'0' * 64} {'0' * 64}\n" * 65, "limit is 64", id="many keys"),
        pytest.param("--key", "a " * 100_000, "larger than 64 KiB", id="large key file"),
    ],
)
def test_input_beyond_a_limit_is_refused(create_cluster, option, text, expected_text):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    input_path = cluster.directory / "input"
    input_path.write_text(text)
    command = ["doctor", "--key", cluster.key_directory / "sender.key"]
    if option == "--links":
        command = ["fanout", "--listen", cluster.receivers[0].address]
    result = run_treecast(*command, "--roster", cluster.roster_path, option, input_path, timeout_s=60)
    assert result.returncode == 2 and expected_text in result.stderr, result.stderr

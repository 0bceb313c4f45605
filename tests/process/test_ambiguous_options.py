"""Options, configuration files and rosters never mean something other than what they say."""

import pytest
from support import DATASET, generate_source, get_dataset_directory, probe_gate, push_dataset

from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, data_path=DataPath.LOOPBACK)


@pytest.mark.parametrize(
    "option, expected_exit_code", [("--exclude=", 0), ("--interface=", 0), ("--only=", 2), ("--allow-shrink=", 2)]
)
def test_empty_value_does_not_consume_the_next_option(cluster, option, expected_exit_code):
    sender = cluster.start_send(generate_source(cluster), DATASET, "--version", "v1", option, "--dry-run")
    assert sender.wait_for_exit(60) == expected_exit_code
    assert probe_gate(cluster.receivers[0], "v1") == 1


@pytest.mark.parametrize("texts", [["only = ['name={}']", "only = []"], ["only = ['name={}']\n[send]\nonly = []"]])
def test_empty_array_overrides_an_earlier_value(cluster, texts):
    options = []
    for index, text in enumerate(texts):
        path = cluster.directory / f"{index}.toml"
        path.write_text(text.format(cluster.receivers[0].name))
        options += ["--config", path]
    push_dataset(cluster, generate_source(cluster), *options)


@pytest.mark.parametrize(
    "layout, expected_error",
    [
        ("Title\n{1}\n{0}\n{2}\n{3}\n", "line 2: a row with an address precedes the header of line 3"),
        ('{0},note\n{1},new\n{2},"\n{3},"\n', "line 3: a quoted field contains a member's row"),
        ('note,{0}\nnew,{1}\n",{2}\n",{3}\n', "line 3: a quoted field contains a member's row"),
    ],
)
def test_roster_that_would_lose_a_row_is_refused(cluster, layout, expected_error):
    cluster.roster_path.write_text(layout.format(*cluster.roster_path.read_text().splitlines()))
    sender = cluster.start_send(generate_source(cluster), DATASET)
    assert sender.wait_for_exit(60) == 2
    assert expected_error in sender.read_log()


@pytest.mark.parametrize("descriptor", [1, 2, 3])
def test_report_never_replaces_a_log(cluster, descriptor):
    log_path = cluster.directory / "nightly.log"
    log_path.write_text("earlier line\n")
    wrapper = ["sh", "-c", f'exec "$@" --report /dev/fd/{descriptor} {descriptor}>>"$0"', log_path]
    sender = cluster.start_sender(DATASET, ["send", generate_source(cluster), "--dataset", DATASET], wrapper=wrapper)
    assert sender.wait_for_exit(60) == 2
    assert log_path.read_text().startswith("earlier line\n")


def test_state_directory_and_data_directory_must_differ(cluster):
    source = generate_source(cluster)
    push_dataset(cluster, source)
    receiver = cluster.receivers[0]
    expected_mode = get_dataset_directory(receiver).stat().st_mode
    for options in ([], ["--dry-run"]):
        arguments = ["send", source, "--dataset", DATASET, *options]
        assert cluster.start_sender(DATASET, arguments, state_directory=receiver.data_directory).wait_for_exit(60) == 2
    assert get_dataset_directory(receiver).stat().st_mode == expected_mode
    command = [get_binary_path(), "receive", "--key", cluster.key_directory / "receiver.key", "--listen", "127.0.0.1:0"]
    process = cluster.start_process("receiver", [*command, "--data-dir", cluster.directory / "state"])
    assert process.wait_for_exit(60) == 2
    assert "is the --state-dir of a sender" in process.read_log()

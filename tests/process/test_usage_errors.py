"""Bad arguments and files get exit code 2 and a message that names the cause."""

import pytest

from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath

SUBCOMMANDS = ["keygen", "receive", "send", "stream", "wait", "tail", "status", "verify", "fanout", "demo"]
SENDER_OPTIONS = "--roster roster.csv --key keys/sender.key --state-dir state"
SEND = f"send roster.csv --dataset reference {SENDER_OPTIONS}"
RECEIVE = "receive --name r0000 --listen {address} --key keys/receiver.key --data-dir data"


@pytest.fixture
def check_refusal(create_cluster, monkeypatch):
    """Changes to a cluster's directory. The function runs a command in which {address} is its receiver's address."""
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    monkeypatch.chdir(cluster.directory)

    def check(command, expected_text, input_text=""):
        address = cluster.receivers[0].address
        (cluster.directory / "input").write_text(input_text.format(address=address))
        result = run_treecast(*command.format(address=address).split(), timeout_s=30)
        assert (result.returncode, result.stdout) == (2, ""), result.stderr
        assert expected_text in result.stderr

    return check


@pytest.mark.parametrize("subcommand", SUBCOMMANDS)
def test_help_describes_each_subcommand(subcommand):
    assert subcommand in run_treecast("--help").stdout
    result = run_treecast(subcommand, "--help")
    assert result.returncode == 0 and "--config" in result.stdout


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        ("", "send"),
        ("unknown-command", "unknown-command"),
        (f"{SEND} --unknown-option", "--unknown-option"),
        (f"send roster.csv {SENDER_OPTIONS}", "--dataset"),
        (f"send missing-source --dataset reference {SENDER_OPTIONS}", "missing-source"),
        (f"{SEND} --dataset ../outside", "../outside"),
        (f"{SEND} --version a/b", "a/b"),
        (f"{SEND} --roster missing.csv", "missing.csv"),
        (f"{SEND} --key missing.key", "missing.key"),
        (f"{SEND} --key roster.csv", "roster.csv"),
        (f"{SEND} --config missing.toml", "missing.toml"),
        (f"{SEND} --max-rate fast", "--max-rate"),
        (f"{SEND} --max-rate 1mbit --min-rate 2mbit", "--min-rate"),
        (f"{SEND} --eject-after 5", "--eject-after"),
        (f"{SEND} --max-ejected 150%", "--max-ejected"),
        (f"{SEND} --stripes 0", "--stripes"),
        (f"{SEND} --mtu 50", "--mtu"),
        (SEND + " --multicast {address}", "--multicast"),
        (f"{SEND} --report missing-directory/report.json", "missing-directory"),
        (f"stream updates {SENDER_OPTIONS} --buffer 2parsecs", "--buffer"),
        (f"{RECEIVE} --key missing.key", "missing.key"),
        (f"{RECEIVE} --keep-versions 0", "--keep-versions"),
        (f"{RECEIVE} --listen 127.0.0.1:99999", "99999"),
        ("wait reference --data-dir .", "--version"),
        ("wait reference --data-dir . --version v1 --any-version", "--any-version"),
        ("wait ../outside --data-dir . --any-version", "../outside"),
        ("tail updates --data-dir . --from-offset -1", "--from-offset"),
        ("status --data-dir missing-directory", "missing-directory"),
        ("demo missing-source", "missing-source"),
        ("demo keys --stream", "--stream"),
        ("demo . --work-dir keys", "--work-dir"),
        ("demo --size 1000TB", "free"),
        ("demo --receivers 0", "--receivers"),
        ("demo --loss 200%", "--loss"),
    ],
)
def test_bad_argument_is_refused(check_refusal, command, expected_text):
    check_refusal(command, expected_text)


@pytest.mark.parametrize(
    ("roster", "expected_text"),
    [
        ("", "input"),
        ("name,address\n", "input"),
        ("name,site\nr0000,east\n", "address"),
        ("name,address\ntwin,{address}\ntwin,127.2.0.1:7400\n", "twin"),
        ("name,address\nfirst,{address}\nsecond,{address}\n", "line 3"),
        ("name,address\nr0000,127.2.0.1:port\n", "line 2"),
    ],
    ids=["empty", "no members", "missing column", "duplicate name", "duplicate address", "bad port"],
)
def test_bad_roster_is_refused(check_refusal, roster, expected_text):
    check_refusal(f"{SEND} --roster input", expected_text, roster)


@pytest.mark.parametrize(("config", "expected_text"), [("\nmax-rat = '1gbit'", "max-rat"), ("\n\nmtu =", "line 3")])
def test_bad_config_file_is_refused(check_refusal, config, expected_text):
    check_refusal(f"{SEND} --config input", expected_text, config)

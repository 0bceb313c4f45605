"""The Debian package and the tarball. Both are unpacked into a temporary directory, never installed."""

import json
import re
import shlex
import signal
import socket

import pytest
from installation import BUILD_DIRECTORY, JOB_USER_ID, build_user_wrapper, run_command, transfer_ownership
from support import DATASET, generate_source

from tools.testbed.polling import wait_until
from tools.testbed.processes import REPOSITORY_ROOT, get_binary_path
from tools.testbed.spec import DataPath

PACKAGING_DIRECTORY = REPOSITORY_ROOT / "packaging"


def build_package(package_format, output_directory):
    return run_command(PACKAGING_DIRECTORY / f"build-{package_format}.sh", BUILD_DIRECTORY, output_directory).strip()


def unpack_package(package_format, tmp_path, root):
    """Returns the paths of the binary and of the configuration file."""
    package = build_package(package_format, tmp_path)
    root.mkdir()
    if package_format == "deb":
        run_command("dpkg-deb", "--extract", package, root)
    else:
        run_command("tar", "--extract", "--file", package, "--strip-components", 1, "--directory", root)
    return next(root.glob("**/bin/treecast")), root / "etc/treecast/treecast.toml"


def list_subcommands():
    return re.findall(r"^  ([a-z-]+)  ", run_command(get_binary_path(), "--help").split("Subcommands:")[1], re.M)


@pytest.mark.parametrize("package_format", ["deb", "tarball"])
def test_non_root_user_sends_and_another_user_reads(create_cluster, tmp_path, package_format):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    directory = cluster.directory
    binary, config_path = unpack_package(package_format, tmp_path, directory / "install root")
    assert (binary.parents[1] / "share/treecast/alerts.yml").is_file()
    assert "Upgrading from" in (binary.parents[1] / "share/doc/treecast/CHANGELOG.md").read_text()
    config = config_path.read_text().replace("/etc/treecast/roster.csv", str(cluster.roster_path))
    config = config.replace("/etc/treecast", str(cluster.key_directory)).replace("/var/lib", str(directory))
    config_path.write_text(config.replace("# public-streams", "public-streams"))
    source = generate_source(cluster)
    transfer_ownership(directory)

    def build_command(subcommand, *arguments, **user):
        return [*build_user_wrapper(directory, **user), binary, subcommand, "--config", config_path, *arguments]

    for receiver in cluster.receivers:
        options = ["--name", receiver.name, "--listen", receiver.address, "--data-dir", receiver.data_directory]
        cluster.start_process(receiver.name, build_command("receive", *options))
        wait_until(receiver.get_status, f"{receiver.name} is ready")
    run_command(*build_command("send", source, "--dataset", DATASET, "--version", "v1"))
    run_command(*build_command("stream", "feed"), input="stream content")
    assert cluster.find_wrong_copies(source, DATASET) == {}

    def run_job(*arguments):
        return run_command(*build_command(*arguments, user_id=JOB_USER_ID))

    (directory / "treecast").symlink_to(cluster.receivers[0].data_directory)
    run_job("wait", DATASET, "--version", "v1", "--", "sh", "-c", 'diff -r "$TREECAST_PATH" "$0"', source)
    assert run_job("tail", "feed") == "stream content"
    assert json.loads(run_job("status", "--json"))["running"]


def test_deb_passes_lintian(tmp_path):
    assert run_command("lintian", "--fail-on", "error,warning", build_package("deb", tmp_path)) == ""


def test_units_pass_verification_and_are_hardened(tmp_path):
    for unit in (PACKAGING_DIRECTORY / "systemd").iterdir():
        text = unit.read_text().replace("ExecStart=treecast", f"ExecStart={get_binary_path()}")
        (tmp_path / unit.name.replace("@", f"@{DATASET}")).write_text(text)
    verification = ["systemd-analyze", "verify", "--man=no", "--recursive-errors=no", *tmp_path.iterdir()]
    assert run_command("sh", "-c", '"$@" 2>&1', "sh", *verification) == ""
    for service in tmp_path.glob("*.service"):
        run_command("systemd-analyze", "security", "--offline=yes", "--threshold=20", service)


@pytest.mark.parametrize(
    "start_time, push_time",
    [("2099-01-02 02:00", ""), ("2099-01-02 08:09", ""), ("2099-01-03 00:01", ""), ("2099-01-02 00:30", "0030")],
)
def test_nightly_unit_labels_even_its_first_push_with_the_date(tmp_path, start_time, push_time):
    unit = (PACKAGING_DIRECTORY / "systemd/treecast-send@.service").read_text().replace("\\\n", " ")
    command = re.search("^ExecStart=(.*)", unit, re.M)[1].replace("$$", "$").replace("%i", DATASET).replace("%%", "%")
    words = shlex.split(command.replace("exec treecast", "exec echo"))
    output = run_command("env", f"STATE_DIRECTORY={tmp_path}", f"PUSH_TIME={push_time}", "faketime", start_time, *words)
    assert f"send /srv/treecast/{DATASET} --dataset {DATASET} --version 2099-01-02 --config" in output


@pytest.mark.parametrize("receiver_count, tolerated_count", [(4, 1), (40, 2)])
def test_configuration_fails_a_push_above_five_percent_ejected(start_cluster, receiver_count, tolerated_count):
    cluster = start_cluster(receiver_count, data_path=DataPath.LOOPBACK)
    source = generate_source(cluster, 100_000)
    options = ["--config", PACKAGING_DIRECTORY / "treecast.toml", "--eject-after", "8s"]
    for absent_count, exit_code in (tolerated_count, 3), (tolerated_count + 1, 1):
        for receiver in cluster.receivers[-absent_count:]:
            receiver.kill()
        report = cluster.start_send(source, f"absent{absent_count}", *options).wait_for_report(exit_code)
    assert f"--max-ejected ({tolerated_count})" in report["error"]


def test_stream_unit_resumes_its_producer(cluster):
    producer_path = cluster.directory / "producers/updates"
    producer_path.parent.mkdir()
    producer_path.write_text('#!/bin/sh\necho "from $TREECAST_INPUT_OFFSET"\n[ "$TREECAST_INPUT_OFFSET" != 0 ]\n')
    producer_path.chmod(0o755)
    (cluster.directory / "treecast.toml").symlink_to(PACKAGING_DIRECTORY / "treecast.toml")
    unit = (PACKAGING_DIRECTORY / "systemd/treecast-stream@.service").read_text()
    unit = unit.replace("\\\n", " ").replace(" $STREAM_OPTIONS", " --base=reference@1")
    command = re.search("^ExecStart=(.*)", unit, re.M)[1].replace("$$", "$").replace("%i", "updates").replace("%%", "%")
    command = command.replace("/etc/treecast", str(cluster.directory)).replace("exec treecast", "exec echo")
    arguments = run_command(*shlex.split(command)).split()
    for exit_code in 1, 0:
        cluster.start_sender("updates", arguments).wait_for_report(exit_code)
    assert cluster.receivers[0].run_command("tail", "updates").stdout == "from 0\nfrom 7\n"


def test_receiver_notifies_readiness_watchdog_and_stop(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    socket_path = cluster.directory / "notify"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notifications:
        notifications.bind(str(socket_path))
        notifications.settimeout(60)
        receiver.start(wrapper=["env", f"NOTIFY_SOCKET={socket_path}", "WATCHDOG_USEC=900000"])
        assert notifications.recv(64) == b"READY=1"
        assert receiver.get_status()["running"]
        assert [notifications.recv(64) for _ in range(3)] == [b"WATCHDOG=1"] * 3
        receiver.process.send_signal(signal.SIGTERM)
        wait_until(lambda: notifications.recv(64) == b"STOPPING=1", "the receiver reports its stop")
        assert receiver.process.wait_for_exit() == 0


def test_manual_renders_every_option(tmp_path):
    manual_path = tmp_path / "treecast.1"
    run_command(PACKAGING_DIRECTORY / "generate_manual.py", get_binary_path(), manual_path)
    manual = run_command("env", "MANWIDTH=200", "man", "--local-file", "-", input=manual_path.read_text())
    sections = re.split(r"^   treecast ", manual, flags=re.M)[1:]
    for subcommand, section in zip(list_subcommands(), sections, strict=True):
        help_words = set(run_command(get_binary_path(), subcommand, "--help").split())
        assert help_words - set(section.split()) <= {"Usage:", "treecast", "\\"}


def test_completion_offers_subcommands_options_and_paths(tmp_path):
    def complete_line(arguments):
        script = """. /usr/share/bash-completion/bash_completion; . "$0"
            COMP_WORDS=("$@") COMP_CWORD=$(($# - 1)) COMP_LINE="$*"; COMP_POINT=${#COMP_LINE}
            _treecast; echo "${COMPREPLY[@]}" """
        words = [get_binary_path(), *arguments.split(" ")]
        output = run_command("bash", "-c", script, PACKAGING_DIRECTORY / "completion.bash", *words, cwd=tmp_path)
        return set(output.split())

    (tmp_path / "data").mkdir()
    (tmp_path / "data.csv").touch()
    assert complete_line("") == {*list_subcommands(), "--help", "--version"}
    assert complete_line("send --ro") == {"--roster"}
    assert complete_line("send --roster da") == {"data", "data.csv"}
    assert complete_line("wait --data-dir da") == {"data"}
    assert complete_line("send --max-rate ") == set()

"""Steps that the tests of the stream's job gate share."""

from stream_support import STREAM_NAME, wait_for_offset
from support import DATASET, MB, generate_source, push_dataset
from take_over_support import start_confirmed_stream, write_and_confirm
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path

BASE = ("--base", f"{DATASET}@v1")


def push_base(cluster, version="v1"):
    push_dataset(cluster, generate_source(cluster, 10_000, seed=int(version[1:])), "--version", version)


def start_based_stream(cluster, content, *options):
    push_base(cluster)
    return start_confirmed_stream(cluster, content, *BASE, *options)


def list_wait_arguments(receiver, through, timeout, version):
    return ["wait", DATASET, "--version", version, "--data-dir", receiver.data_directory,
            "--stream", STREAM_NAME, "--through", through, *(["--timeout", timeout] if timeout else [])]


def start_wait(cluster, receiver, through, *options, timeout="60s", version="v1"):
    command = [get_binary_path(), *list_wait_arguments(receiver, through, timeout, version), *options]
    return cluster.start_process("wait", command, pipe_stdout=True)


def run_wait(cluster, receiver, through, *options, **fields):
    """Returns the exit code and stderr."""
    process = start_wait(cluster, receiver, through, *options, **fields)
    return process.wait_for_exit(90), process.read_log()


def check_gate_opens(cluster, receiver, through, *options, **fields):
    """Returns the offset that the job gets."""
    process = start_wait(cluster, receiver, through, *options, "--", "printenv", "TREECAST_STREAM_OFFSET", **fields)
    assert process.wait_for_exit(90) == 0, process.read_log()
    return int(process.stdout_pipe.read())


def check_gate_refuses(cluster, receiver, through, expected_message, *options, timeout=None, **fields):
    """Without a timeout, only a final refusal ends the wait."""
    exit_code, log = run_wait(cluster, receiver, through, *options, timeout=timeout, **fields)
    assert exit_code == 1 and expected_message in log, log


def start_discarding_reader(cluster, receiver):
    script = 'exec "$0" tail "$1" --data-dir "$2" > /dev/null'
    return cluster.start_process("tail", ["sh", "-c", script, get_binary_path(), STREAM_NAME, receiver.data_directory])


def start_stream_with_gap(cluster, wrapper=()):
    """Needs spools of 2 MB. Returns the sender and its input at 6 MB, and the end of the first receiver's gap."""
    late_receiver, *other_receivers = cluster.receivers
    for receiver in other_receivers:
        start_discarding_reader(cluster, receiver)
    sender, sender_input = start_based_stream(cluster, bytes(1000), "--buffer", "500kB")
    late_receiver.kill()
    write_and_confirm(sender, sender_input, bytes(6 * MB - 1000), 6 * MB)
    late_receiver.start("--stream-spool", "16MB", wrapper=wrapper)
    wait_for_offset(late_receiver, 6 * MB)
    member = wait_until(lambda: next((row for row in sender.get_status()["members"] if row["first_offset"]), None),
                        "the sender knows of the late join")
    return sender, sender_input, member["first_offset"]

"""Steps that the tests of operators' decisions share."""

import time

from support import DATASET, generate_source, start_operation

from tools.testbed.polling import wait_until
from tools.testbed.removal import remove_path

EJECT_SOON = ("--eject-after", "3s")


def generate_small_source(cluster, seed):
    return generate_source(cluster, 50_000, seed)


def push_versions(cluster, count):
    """Delivers v1, v2, ... to the whole roster, and returns their sources."""
    sources = [generate_small_source(cluster, number) for number in range(1, count + 1)]
    for number, source in enumerate(sources, 1):
        cluster.start_send(source, DATASET, "--version", f"v{number}").wait_for_report()
    return sources


def run_operation(cluster, command, *options, state_name="state", expected_exit_code=0):
    return start_operation(cluster, command, *options, state_name=state_name).wait_for_report(expected_exit_code, 60)


def select_members(*receivers):
    return [word for receiver in receivers for word in ("--only", f"name={receiver.name}")]


def kill_receivers(receivers):
    for receiver in receivers:
        receiver.kill()


def wipe_receivers(cluster, receivers):
    kill_receivers(receivers)
    for receiver in receivers:
        remove_path(receiver.data_directory)
    cluster.start_receivers(receivers)


def get_current_label(receiver):
    directory = receiver.get_current_directory(DATASET)
    return directory.resolve().name if directory.exists() else None


def list_current_labels(receivers):
    return [get_current_label(receiver) for receiver in receivers]


def wait_for_current_label(receiver, label):
    wait_until(lambda: get_current_label(receiver) == label, f"the current version of {receiver.name} is {label}", 30)


def get_record_path(receiver):
    return receiver.data_directory / "desired" / f"dataset-{DATASET}"


def wait_for_equal_records(receivers):
    paths = [get_record_path(receiver) for receiver in receivers]
    wait_until(lambda: all(path.exists() for path in paths), "every member has stored a record")
    wait_until(lambda: len({path.read_bytes() for path in paths}) == 1, "the members have stored equal records")


def assert_labels_remain(receivers, expected_labels, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        labels = list_current_labels(receivers)
        assert labels == expected_labels, f"the current labels are {labels}, expected {expected_labels}"
        time.sleep(0.02)

"""Steps that the tests of take-overs, resumed streams and key rotations share."""

import re
import shutil
import signal
import subprocess

from stream_support import STREAM_NAME
from test_stream_take_over import start_take_over, write_and_wait
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until

SHORT_TIMEOUT = ("--eject-after", "5s")


def start_confirmed_stream(cluster, content, *options):
    sender, sender_input = cluster.start_stream(STREAM_NAME, *options)
    write_and_confirm(sender, sender_input, content, len(content))
    return sender, sender_input


def write_and_confirm(sender, sender_input, content, end_offset):
    sender_input.write(content)
    wait_until(lambda: sender.get_status().get("confirmed_offset") == end_offset, f"offset {end_offset} is confirmed")


def kill_and_eject(sender, receiver):
    receiver.kill()
    arguments = ["eject", STREAM_NAME, receiver.name, "--stream", "--state-dir", sender.state_directory]
    run_treecast(*arguments).check_returncode()


def wait_for_take_over_offset(sender):
    """Returns the offset that a --take-over without --input-offset names, or None if it fails."""
    sender.wait_for_exit(120)
    match = re.search(r"spooled up to offset (\d+):", sender.read_log())
    return int(match[1]) if match else None


def run_take_over(cluster, *options, host="standby"):
    return wait_for_take_over_offset(start_take_over(cluster, *options, host=host)[0])


def get_spool_directory(receiver):
    return receiver.data_directory / "streams" / STREAM_NAME


def get_transfer_id(receiver):
    return receiver.run_command("tail", STREAM_NAME, "--list").stdout.split()[0]


def flip_bit(path, offset=-1):
    with path.open("r+b") as file:
        contents = file.read()
        file.seek(offset % len(contents))
        file.write(bytes([contents[offset] ^ 0x40]))


def damage_segment(receiver, payload, distance=0):
    """Flips a bit `distance` bytes after the start of the stored `payload`."""
    [path] = [path for path in get_spool_directory(receiver).glob("*.segment.*") if payload in path.read_bytes()]
    flip_bit(path, path.read_bytes().index(payload) + distance)


def copy_directory(process, source, destination):
    """Takes a snapshot of the directory of a running process."""
    process.pause()
    wait_until(lambda: subprocess.run(["cp", "-aT", "--remove-destination", source, destination]).returncode == 0,
               f"{source} is copied")
    process.resume()


def generate_key(cluster, name):
    """Returns the directory of a new key pair. The first call also saves the cluster's pair as `original`."""
    if not (cluster.directory / "original").exists():
        shutil.copytree(cluster.key_directory, cluster.directory / "original")
    run_treecast("keygen", "--output-dir", cluster.directory / name).check_returncode()
    return cluster.directory / name


def install_keys(cluster, file_name, *key_names):
    """Writes sender.key or receiver.key. The running receivers restart for the latter."""
    lines = [(cluster.directory / name / file_name).read_text() for name in key_names]
    (cluster.key_directory / file_name).write_text("".join(lines))
    if file_name == "receiver.key":
        receivers = [receiver for receiver in cluster.receivers if receiver.is_running()]
        for receiver in receivers:
            receiver.process.send_signal(signal.SIGTERM)
        for receiver in receivers:
            receiver.process.wait_for_exit()
        cluster.start_receivers(receivers)


def lose_sender_with_ahead_member(cluster, sender, sender_input, content, end_offset):
    """Only the first receiver stores `content`, and then fails together with the sender."""
    ahead_receiver, *other_receivers = cluster.receivers
    for receiver in other_receivers:
        receiver.kill()
    write_and_wait(sender_input, content, [ahead_receiver], end_offset)
    sender.kill()
    ahead_receiver.kill()
    cluster.start_receivers(other_receivers)

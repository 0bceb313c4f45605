"""Steps that the stream tests share."""

import shutil

from tools.testbed.polling import wait_until

STREAM_NAME = "updates"


def wait_for_offset(receiver, offset):
    wait_until(
        lambda: receiver.get_transfer(STREAM_NAME).get("durable_offset") == offset,
        f"{receiver.name} has stored the stream up to offset {offset}",
    )


def send_stream(cluster, content, *options):
    sender, sender_input = cluster.start_stream(STREAM_NAME, *options)
    sender_input.write(content)
    sender_input.close()
    return sender.wait_for_report(timeout_s=60)


def run_tail(cluster, receiver, *options):
    """Returns the exit code, stdout and stderr."""
    tail = cluster.start_tail(receiver, STREAM_NAME, *options)
    output = tail.stdout_pipe.read()
    return tail.wait_for_exit(30), output, tail.read_log()


def wipe_receiver(cluster, receiver):
    receiver.kill()
    shutil.rmtree(receiver.data_directory)
    cluster.start_receivers([receiver])

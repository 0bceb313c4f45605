"""Creates the archive of the directories that a release leaves on two senders and three receivers.

    TREECAST_BINARY=PATH_OF_THE_RELEASE PYTHONPATH=. python3 tests/process/generate_stored_release.py

| Name              | State                                                                                     |
| reference         | v1 everywhere; v2 delivered while the last receiver was down                              |
| rolled-back       | v1, v2, and a rollback to v1                                                              |
| cancelled         | v1, and a cancelled push of v2                                                            |
| interrupted       | The sender of v1 was killed after an operator ejected the last receiver                   |
| finished          | A stream that ended                                                                       |
| unfinished        | A stream whose sender was killed                                                          |

Since 0.2.0 also:

| revoked           | v1, v2, a rollback to v1, and the revocation of v2                                        |
| retired           | v1, and the retirement                                                                    |
| recreated         | v1, the retirement, and v2                                                                |
| canary            | v1, and v2 on the first receiver only                                                     |
| generated         | The same with generated labels                                                            |
| revoked-canary    | The same as canary, and the revocation of v2 from other-state                             |
| partial-rollback  | v1, v2, and a rollback of the first receiver to v1                                        |
| conflicted        | v1, and a push of other contents as v1 from other-state                                   |
| proposed          | The first receiver has accepted the proposal of v1, which no sender has committed         |
| missed-rollback   | v1, v2, and a rollback to v1 while the last receiver was down                             |
| missed-revocation | v1, v2, and the revocation of v1 while the last receiver was down                         |
| missed-retirement | v1, and the retirement while the last receiver was down                                   |
| replaced          | The stream "first" with the base reference@v1, then "second" with the base reference@v2   |
| taken-over        | The stream "ab", continued from other-state with "CDEF"; the last receiver holds "abcd"   |
| taken-over-ended  | The stream "ab", continued from other-state with "cd", and ended                          |
"""

import os
import subprocess

from stored_release import (
    STREAM_CONTENT,
    StoredCluster,
    compute_change_digest,
    generate_content,
    get_archive_path,
    write_source,
)

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until


def wait_for_durable_offset(cluster, name, version, offset):
    def is_stored():
        transfers = [receiver.get_transfer(name, version) for receiver in cluster.receivers]
        return all(transfer.get("durable_offset", 0) >= offset for transfer in transfers)

    wait_until(is_stored, f"every receiver holds {offset} bytes of {name}")


def generate_transfers(cluster):
    files = {"empty": b"", "genome": generate_content("genome", 300), "index": generate_content("old index", 20)}
    first = write_source(cluster.get_source("v1"), files)
    second = write_source(cluster.get_source("v2"), files | {"index": generate_content("new index", 20)})
    large = write_source(cluster.get_source("large"), {"reads": generate_content("reads", 1000)})
    cluster.start_receivers()
    for dataset in ("reference", "rolled-back", "cancelled"):
        cluster.start_send(first, dataset, "--version", "v1").wait_for_report()
    cluster.start_send(second, "rolled-back", "--version", "v2").wait_for_report()
    cluster.start_sender("rolled-back", ["rollback", "--dataset", "rolled-back", "--version", "v1"]).wait_for_report()

    sender = cluster.start_send(large, "cancelled", "--version", "v2", "--max-rate", "4mbit")
    wait_for_durable_offset(cluster, "cancelled", "v2", 1)
    cluster.run_sender_command("cancel", "cancelled").check_returncode()
    sender.wait_for_report(1)

    sender = cluster.start_send(large, "interrupted", "--version", "v1", "--max-rate", "4mbit")
    wait_for_durable_offset(cluster, "interrupted", "v1", 1_500_000)
    last = cluster.receivers[-1]
    cluster.run_sender_command("eject", "interrupted", last.name).check_returncode()
    wait_until(lambda: last.get_transfer("interrupted")["state"] == "ejected", "the notice has arrived")
    sender.kill()

    sender, sender_input = cluster.start_stream("finished")
    sender_input.write(STREAM_CONTENT)
    sender_input.close()
    sender.wait_for_report()
    sender, sender_input = cluster.start_stream("unfinished")
    sender_input.write(STREAM_CONTENT)
    wait_for_durable_offset(cluster, "unfinished", None, len(STREAM_CONTENT))
    sender.kill()


def send_version(cluster, dataset, label, *options):
    return cluster.start_send(cluster.get_source(label), dataset, "--version", label, *options)


def generate_decisions(cluster):
    only_first = ("--only", f"name={cluster.receivers[0].name}")
    updated_datasets = ("revoked", "partial-rollback", "missed-rollback", "missed-revocation")
    other_datasets = ("retired", "recreated", "canary", "revoked-canary", "conflicted", "missed-retirement")
    for dataset in updated_datasets + other_datasets:
        send_version(cluster, dataset, "v1").wait_for_report()
    for dataset in ("retired", "recreated"):
        cluster.start_operation("retire", dataset).wait_for_report()
    for dataset in (*updated_datasets, "recreated"):
        send_version(cluster, dataset, "v2").wait_for_report()
    for dataset in ("canary", "revoked-canary"):
        send_version(cluster, dataset, "v2", *only_first).wait_for_report()
    cluster.start_send(cluster.get_source("v1"), "generated").wait_for_report()
    cluster.start_send(cluster.get_source("v2"), "generated", *only_first).wait_for_report()
    cluster.start_operation("rollback", "partial-rollback", "--version", "v1", *only_first).wait_for_report()
    cluster.start_operation("rollback", "revoked", "--version", "v1").wait_for_report()
    cluster.start_operation("revoke", "revoked", "--version", "v2").wait_for_report()
    cluster.start_operation("revoke", "revoked-canary", "--version", "v2", state_name="other-state").wait_for_report()
    options = (cluster.get_source("v2"), "--version", "v1")
    cluster.start_operation("send", "conflicted", *options, state_name="other-state").wait_for_report(1)


def write_and_wait(stream, content, receivers, end_offset):
    sender, sender_input = stream
    sender_input.write(content)
    for receiver in receivers:
        wait_until(lambda: receiver.get_transfer(sender.transfer_name).get("durable_offset") == end_offset, "stored")


def write_and_kill(stream, content, receivers, end_offset):
    write_and_wait(stream, content, receivers, end_offset)
    stream[0].kill()


def write_and_end(stream, content):
    sender, sender_input = stream
    sender_input.write(content)
    sender_input.close()
    sender.wait_for_report()


def generate_stream_histories(cluster):
    *others, last = cluster.receivers
    write_and_end(cluster.start_stream("replaced", "--base", "reference@v1"), b"first")
    write_and_end(cluster.start_stream("replaced", "--base", "reference@v2"), b"second")
    write_and_kill(cluster.start_stream("taken-over-ended"), b"ab", cluster.receivers, 2)
    write_and_end(cluster.start_other_stream("taken-over-ended", "--take-over", "--input-offset", 2), b"cd")

    stream = cluster.start_stream("taken-over")
    write_and_wait(stream, b"ab", cluster.receivers, 2)
    for receiver in others:
        receiver.process.terminate()
    write_and_kill(stream, b"cd", [last], 4)
    last.process.terminate()
    cluster.start_receivers(others)
    # A take-over waits --eject-after for the absent member.
    options = ("--take-over", "--input-offset", 2, "--eject-after", "5s")
    sender, sender_input = cluster.start_other_stream("taken-over", *options)
    sender_input.write(b"CDEF")
    for receiver in others:
        wait_until(lambda: receiver.get_transfer("taken-over").get("durable_offset") == 6, "the new bytes are stored")
    cluster.start_receivers([last])
    wait_until(lambda: last.get_transfer("taken-over").get("ejection_reason") == "version_conflict", "it is ejected")
    sender.kill()


def generate_proposal(cluster):
    """Leaves the last receiver stopped."""
    first, second, last = cluster.receivers
    sender = send_version(cluster, "proposed", "v1", "--max-rate", "2mbit", "--deadline", "12s")
    wait_until(lambda: sender.get_status().get("sent_offset", 0) > 400_000, "a third of the data is sent")
    for receiver in (second, last):
        receiver.process.terminate()  # They have voted, but the sender proposes only near the end of the data.
    sender.wait_for_report(1)
    assert (first.data_directory / "bindings" / "proposed" / "v1").exists()
    cluster.start_receivers([second])


def generate_missed_decisions(cluster):
    for command, dataset in (("rollback", "missed-rollback"), ("revoke", "missed-revocation")):
        cluster.start_operation(command, dataset, "--version", "v1", "--eject-after", "3s").wait_for_report(3)
    cluster.start_operation("retire", "missed-retirement", "--eject-after", "3s").wait_for_report(3)


if __name__ == "__main__":
    release = run_treecast("--version").stdout.split()[1]
    os.umask(0o022)
    with StoredCluster() as cluster:
        generate_transfers(cluster)
        if release != "0.1.0":
            generate_decisions(cluster)
            generate_stream_histories(cluster)
            generate_proposal(cluster)
        else:
            cluster.receivers[-1].process.terminate()
        send_version(cluster, "reference", "v2", "--eject-after", "5s").wait_for_report(3)
        if release != "0.1.0":
            generate_missed_decisions(cluster)
        for receiver in cluster.receivers:
            receiver.process.terminate()
        for name in ("large", "v2"):
            cluster.get_source(f"{name}.change-digest").write_bytes(compute_change_digest(cluster.get_source(name)))
        names = ["keys", "data", "sources", *(path.name for path in cluster.directory.glob("*state"))]
        options = ["--format=posix", "--numeric-owner", "--exclude=control.sock", "-C", cluster.directory]
        subprocess.run(["tar", "-I", "xz -9", "-cf", get_archive_path(release), *options, *names], check=True)

"""Receivers and senders that restart or start late during a push."""

import subprocess

from tools.faults.push import Push
from tools.faults.trial import MB, Scenario, Trial
from tools.testbed.cluster import Cluster
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec


def start_paced_push(trial: Trial, cluster: Cluster, *options: str) -> Push:
    total_bytes, rate = trial.select_size((2000 * MB, "800mbit"), (40 * MB, "32mbit"))
    return Push(trial, cluster, trial.generate_source(cluster, total_bytes), "--max-rate", rate, *options)


def restart_receiver(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(4, loss=0.01))
    push, receiver = start_paced_push(trial, cluster), cluster.receivers[1]
    wait_until(
        lambda: receiver.get_counter("payload_bytes_received") >= 0.6 * push.total_bytes,
        f"{receiver.name} has received 60%",
        push.timeout_s,
    )
    durable_offset = push.get_transfer(receiver)["durable_offset"]
    push.kill_receivers([receiver])
    trial.record_figure("durable_share", durable_offset / push.total_bytes, minimum=0.5)
    receiver.start()
    push.check_delivery()
    received_bytes = receiver.get_counter("payload_bytes_received")
    trial.record_figure("received_to_missing_ratio", received_bytes / (push.total_bytes - durable_offset), maximum=1.1)
    trial.check_condition(
        received_bytes < push.total_bytes - durable_offset / 2,
        f"P4: {received_bytes} of {push.total_bytes} bytes were received after a restart at offset {durable_offset}",
    )


def restart_sender(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(5, loss=0.01))
    push, dead_receiver = start_paced_push(trial, cluster, "--eject-after", "4s"), cluster.receivers[-1]
    push.wait_for_member_state(dead_receiver, "receiving")
    push.kill_receivers([dead_receiver])
    push.wait_for_member_state(dead_receiver, "ejected")
    push.wait_for_progress(0.8)
    push.sender.kill()
    push.start_sender()
    # A sender that had forgotten the ejection would give the reason never_seen.
    counters = push.check_delivery({dead_receiver.name: "unreachable"})["counters"]
    resent_share = (counters["data_bytes_sent"] + counters["repair_bytes_sent"]) / push.total_bytes
    trial.record_figure("resent_share", resent_share, maximum=0.3)
    trial.check_condition(resent_share < 0.6, f"the sender that resumed at 80% sent {resent_share:.0%} of the data")


def restart_all_receivers(trial: Trial) -> None:
    """All receivers crash at once; later all are restarted in order, as by configuration management."""
    cluster = trial.start_cluster(ClusterSpec(6, loss=0.01))
    push = start_paced_push(trial, cluster)
    push.wait_for_progress(0.25)
    push.kill_receivers(cluster.receivers)
    cluster.start_receivers()
    push.wait_for_progress(0.6)
    for receiver in cluster.receivers:
        trial.check_condition(receiver.process.terminate() == 0, f"{receiver.name} did not exit with 0 on SIGTERM")
    push.record_disks(cluster.receivers)
    cluster.start_receivers()
    push.check_delivery()


def restart_with_bad_disks(trial: Trial) -> None:
    """Three receivers return with a stale, a damaged and an empty disk."""
    cluster = trial.start_cluster(ClusterSpec(6, loss=0.01))
    push, faulty_receivers = start_paced_push(trial, cluster), cluster.receivers[:3]
    stale_receiver, damaged_receiver, empty_receiver = faulty_receivers
    snapshot_directory = stale_receiver.data_directory.with_name("snapshot")
    push.wait_for_progress(0.15)
    push.kill_receivers([stale_receiver])
    subprocess.run(["cp", "--archive", stale_receiver.data_directory, snapshot_directory], check=True)
    cluster.start_receivers([stale_receiver])

    push.wait_for_progress(0.7)
    push.kill_receivers(faulty_receivers)
    push.erase_disk(stale_receiver)
    snapshot_directory.rename(stale_receiver.data_directory)
    trial.check_condition(push.damage_disk(damaged_receiver) > 0, f"{damaged_receiver.name} had stored no file")
    push.erase_disk(empty_receiver)
    cluster.start_receivers(faulty_receivers)
    push.check_delivery()


def start_receivers_late(trial: Trial) -> None:
    """The sender starts first, one receiver starts halfway, and one after the verdict."""
    cluster = trial.create_cluster(ClusterSpec(6, loss=0.01))
    late_receiver, absent_receiver, *other_receivers = cluster.receivers
    push = start_paced_push(trial, cluster, "--eject-after", trial.select_size("30s", "15s"))
    wait_until(push.sender.get_status, "the sender is running")
    cluster.start_receivers(other_receivers)
    push.wait_for_progress(0.4)
    late_receiver.start()
    push.check_delivery({absent_receiver.name: "never_seen"})
    cluster.start_receivers([absent_receiver])
    push.check_catch_up([absent_receiver])


SCENARIOS = {
    "receiver-restart": Scenario(restart_receiver),
    "sender-restart": Scenario(restart_sender),
    "fleet-restart": Scenario(restart_all_receivers),
    "bad-disks": Scenario(restart_with_bad_disks),
    "late-start": Scenario(start_receivers_late),
}

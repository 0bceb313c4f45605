"""Pushes over lossy links, with no node failing."""

from pathlib import Path

from tools.faults.push import Push
from tools.faults.trial import FANOUT_LAYER_PATHS, MB, Scenario, Trial
from tools.testbed.datasets import invert_bytes, list_files_by_size, write_seeded_file
from tools.testbed.fabrics import sum_counter
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec, DataPath

GENOMICS_DIRECTORY = Path("/usr/share/doc/bowtie2/examples")


def push_uneven_directory(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(32, 8), loss=0.01))
    Push(trial, cluster, trial.generate_source(cluster, trial.select_size(1000 * MB, 20 * MB))).check_delivery()
    drop_count = cluster.fabric.count_injected_drops()
    trial.record_figure("injected_drops", drop_count)
    trial.check_condition(drop_count > 0, "the link counters show no injected drop")
    if cluster.spec.data_path in (DataPath.FANOUT, DataPath.MULTICAST):
        relay_share = cluster.sum_counter("relay_bytes_sent") / cluster.sum_counter("payload_bytes_received")
        trial.record_figure("relay_share", relay_share, maximum=0.02)
        trial.check_condition(cluster.sum_counter("group_bytes_received") > 0, "no byte came from the group")
    else:
        trial.check_condition(cluster.sum_counter("group_bytes_received") == 0, "bytes came from a blocked group")


def push_large_file(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(3, loss=0.01))
    byte_count = trial.select_size(2**32 + 1, 2**25 + 1)
    source = write_seeded_file(cluster.directory / "large.bin", byte_count, trial.variant.seed)
    Push(trial, cluster, source).check_delivery()


def push_genomics_data(trial: Trial) -> None:
    if not GENOMICS_DIRECTORY.is_dir():
        raise RuntimeError(f"{GENOMICS_DIRECTORY} does not exist: install the Debian package bowtie2-examples")
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(32, 4), loss=0.01))
    Push(trial, cluster, GENOMICS_DIRECTORY).check_delivery()


def push_over_faulty_links(trial: Trial) -> None:
    """Every link loses in bursts, and reorders, duplicates and corrupts packets; one link is far lossier."""
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(32, 9), site_count=3, site_round_trip_s=0.04))
    faults = {"loss": 0.005, "burst_length": 8, "reorder": 0.01, "duplicate": 0.01, "corrupt": 0.002}
    cluster.get_fanout().update_links(
        {table: {**faults, "jitter": "1ms"} for table in ("defaults.site", "defaults.rack", "defaults.receiver.down")}
    )
    cluster.fabric.set_inbound_loss(cluster.receivers[-1].name, 0.05)
    Push(trial, cluster, trial.generate_source(cluster, trial.select_size(200 * MB, 10 * MB))).check_delivery()


def measure_sender_load(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(300, 40), loss=0.01))
    push = Push(trial, cluster, trial.generate_source(cluster, trial.select_size(100 * MB, 2 * MB)))
    push.sender.wait_for_exit(push.timeout_s)
    sender_link = cluster.get_fanout().read_statistics()["links"]["sender"]
    report = push.check_delivery()
    sent_bytes = sum(report["counters"][name] for name in ("data_bytes_sent", "repair_bytes_sent", "relay_bytes_sent"))
    trial.record_figure("sender_payload_ratio", sent_bytes / push.total_bytes, maximum=1.05)
    trial.record_figure("sender_wire_ratio", sum_counter(sender_link["up"], "offered_bytes") / push.total_bytes)
    packet_rate = sum_counter(sender_link["down"], "delivered_packets") / report["duration_s"]
    trial.record_figure("sender_packets_per_s", packet_rate, maximum=500)


def push_to_many_receivers(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(2000, 20), site_count=3, rack_size=30))
    Push(trial, cluster, trial.generate_source(cluster, trial.select_size(10 * MB, MB))).check_delivery()


def probe_job_gate(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(4, loss=0.01))
    receiver = cluster.receivers[-1]
    Push(trial, cluster, trial.generate_source(cluster, MB)).check_delivery()
    receiver.kill()
    source = trial.generate_source(cluster, 12 * MB)
    push = Push(trial, cluster, source, "--max-rate", "16mbit", version="v2")
    trial.check_condition(push.probe_gate(receiver) == 1, "P2: the gate is not closed while only v1 is held")

    cluster.start_receivers([receiver])
    wait_until(lambda: push.get_transfer(receiver).get("durable_offset"), f"{receiver.name} holds a part of v2")
    push.kill_receivers([receiver])
    trial.check_condition(push.probe_gate(receiver) == 1, "P2: the gate is not closed while bytes are missing")

    receiver.start()
    push.check_delivery()
    receiver.kill()
    trial.check_condition(push.probe_gate(receiver) == 0, "the gate is closed without the sender and the daemon")

    invert_bytes(list_files_by_size(receiver.get_current_directory(push.name))[0], offset=1000)
    trial.check_condition(receiver.run_command("verify", push.name).returncode == 1, "verify missed a corrupt byte")
    trial.check_condition(push.probe_gate(receiver) == 1, "P2: the gate is not closed while a byte is corrupt")


SCENARIOS = {
    "uneven-directory": Scenario(push_uneven_directory),
    "large-file": Scenario(push_large_file),
    "genomics-data": Scenario(push_genomics_data),
    "faulty-links": Scenario(push_over_faulty_links, FANOUT_LAYER_PATHS),
    "sender-load": Scenario(measure_sender_load, FANOUT_LAYER_PATHS),
    "many-receivers": Scenario(push_to_many_receivers, (DataPath.LOOPBACK,)),
    "job-gate": Scenario(probe_job_gate),
}

"""Streams over lossy links, with no node failing."""

import contextlib
import dataclasses
import os
import time
from pathlib import Path

import psutil

from tools.faults.push import Push
from tools.faults.stream import Stream, create_stream_spec
from tools.faults.trial import FANOUT_LAYER_PATHS, MB, Scenario, Trial
from tools.testbed.datasets import find_differing_files
from tools.testbed.hashing import hash_files
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.spec import ClusterSpec
from tools.testbed.streams import StreamReader, StreamSpec


def measure_disk_use(directory: Path) -> int:
    total_bytes = 0
    for parent, _, file_names in os.walk(directory):
        for file_name in file_names:
            with contextlib.suppress(FileNotFoundError):  # Spool segments are deleted meanwhile.
                total_bytes += Path(parent, file_name).lstat().st_blocks * 512
    return total_bytes


def run_steady_stream(trial: Trial) -> None:
    spool_bytes, buffer_bytes = trial.select_size((512 * MB, 256 * MB), (16 * MB, 8 * MB))
    options = ("--stream-spool", str(spool_bytes))
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(16, 4), loss=0.01, receiver_options=options))
    spec = create_stream_spec(trial, trial.select_size(trial.variant.steady_duration_s, 16))
    stream = Stream(trial, cluster, spec, "--buffer", buffer_bytes)
    processes = [psutil.Process(entry.pid) for entry in (stream.sender, *(r.process for r in cluster.receivers))]
    memory_samples, spool_samples, buffer_samples = [], [], []
    for percent in range(5, 85):
        stream.wait_for_progress(percent / 100)
        memory_samples.append([process.memory_info().rss for process in processes])
        spool_samples += [measure_disk_use(receiver.data_directory) for receiver in cluster.receivers]
        buffer_samples.append(measure_disk_use(stream.sender.state_directory))
    stream.check_delivery()
    stream.check_reader_stalls(cluster.receivers)
    stream.record_rate_and_latency(cluster.receivers)

    half = len(memory_samples) // 2
    growth_bytes = max(max(series[half:]) - max(series[:half]) for series in zip(*memory_samples))
    trial.record_figure("second_half_memory_growth_mib", growth_bytes / 2**20, maximum=16)
    trial.record_figure("receiver_memory_mib", max(max(sample[1:]) for sample in memory_samples) / 2**20, maximum=256)
    for name, ratio in ("spool", max(spool_samples) / spool_bytes), ("buffer", max(buffer_samples) / buffer_bytes):
        trial.record_figure(f"{name}_disk_ratio", ratio, maximum=1.1)
        trial.check_condition(ratio <= 1.5, f"the {name} uses {ratio:.2f} times its configured size on disk")


def run_bursty_stream(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(16, 4), loss=0.01))
    spec = create_stream_spec(trial, trial.select_size(20, 6))
    stream = Stream(trial, cluster, dataclasses.replace(spec, burst_bytes=round(2 * spec.bits_per_s / 8)))
    stream.check_delivery()
    corrupt_count = sum(receiver.get_status()["counters"]["corrupt_frames"] for receiver in cluster.receivers)
    trial.check_condition(corrupt_count == 0, f"{corrupt_count} intact frames were discarded as corrupt")
    stream.check_reader_stalls(cluster.receivers)
    stream.record_rate_and_latency(cluster.receivers)


def lose_last_packets(trial: Trial) -> None:
    """After each burst, a whole site loses one short write. No input follows until every reader has it."""
    spec = ClusterSpec(trial.select_size(16, 6), site_count=2, loss=0.01, site_round_trip_s=0.04)
    cluster = trial.start_cluster(spec)
    fanout, site_table = cluster.get_fanout(), f"site.{cluster.receivers[1].placement.site}.down"
    burst_bytes, tail_sizes = trial.select_size(25 * MB, MB), (1, 80, 5000)
    stream = StreamSpec("updates", trial.variant.seed, sum(burst_bytes + size for size in tail_sizes))
    readers = [StreamReader(cluster, receiver, stream) for receiver in cluster.receivers]
    sender, sender_input = cluster.start_stream(stream.name)
    content, end_offset, recovery_times = SeededBytes(stream.seed), 0, []

    def write_input(byte_count: int) -> None:
        nonlocal end_offset
        end_offset += sender_input.write(content.read(byte_count))

    def wait_for_readers() -> None:
        wait_until(lambda: all(entry.get_offset() == end_offset for entry in readers), f"all have read {end_offset}")

    for tail_bytes in tail_sizes:
        write_input(burst_bytes)
        wait_for_readers()
        fanout.update_links({site_table: {"loss": 1.0}})
        write_input(tail_bytes)
        time.sleep(0.3)
        fanout.update_links({site_table: {"loss": 0.0}})
        restore_time = time.monotonic()
        wait_for_readers()
        recovery_times.append(time.monotonic() - restore_time)
    trial.record_figure("longest_recovery_s", max(recovery_times))
    sender_input.close()
    sender.wait_for_report()
    for reader in readers:
        reader.wait_for_end()


def stream_tar_archive(trial: Trial) -> None:
    cluster = trial.start_cluster(ClusterSpec(4, loss=0.01))
    source = trial.generate_source(cluster, trial.select_size(500 * MB, 10 * MB))
    output_directories = [cluster.directory / f"extracted-{receiver.name}" for receiver in cluster.receivers]
    archiver = cluster.start_process("tar-c", ["tar", "c", "-C", source, "."], pipe_stdout=True)
    processes = [cluster.start_sender("archive", ["stream", "archive"], archiver.stdout_pipe), archiver]
    for receiver, directory in zip(cluster.receivers, output_directories):
        directory.mkdir()
        tail = cluster.start_tail(receiver, "archive")
        processes += [tail, cluster.start_process("tar-x", ["tar", "x", "-C", directory], tail.stdout_pipe)]
    for process in processes:
        trial.check_condition(process.wait_for_exit() == 0, f"a command failed: {process.describe_log()}")
    digests = hash_files(source)
    for directory in output_directories:
        trial.check_condition(not find_differing_files(digests, directory), f"P1: {directory.name} differs")


def stop_one_reader(trial: Trial) -> None:
    """A second reader on one receiver is stopped until all others have reached the end."""
    cluster = trial.start_cluster(ClusterSpec(4, loss=0.01))
    stream = Stream(trial, cluster, create_stream_spec(trial, trial.select_size(20, 5)))
    stopped_reader = StreamReader(cluster, cluster.receivers[0], stream.spec)
    wait_until(stopped_reader.get_offset, "the second reader has output")
    stopped_reader.tail.pause()
    stream.check_delivery()
    stream.check_reader_stalls(cluster.receivers)
    stream.record_rate_and_latency(cluster.receivers)
    stopped_reader.tail.resume()
    stopped_reader.wait_for_end()


def push_beside_stream(trial: Trial) -> None:
    """The stream takes 40% of every link, and a push competes for them."""
    spec = create_stream_spec(trial, trial.select_size(40, 10))
    link_rate = round(spec.bits_per_s / 0.4)
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(8, 4), loss=0.01, link_rate=link_rate))
    source = trial.generate_source(cluster, round(spec.total_bytes * 0.7))
    stream = Stream(trial, cluster, spec)
    stream.wait_for_progress(0.1)
    push = Push(trial, cluster, source)
    stream.check_delivery()
    stream.check_reader_stalls(cluster.receivers)
    stream.record_rate_and_latency(cluster.receivers)
    push_rate = push.total_bytes * 8 / push.check_delivery()["duration_s"]
    trial.record_figure("push_share_of_remainder", push_rate / (link_rate - spec.bits_per_s))


SCENARIOS = {
    "stream-steady": Scenario(run_steady_stream),
    "stream-bursts": Scenario(run_bursty_stream),
    "stream-tail-loss": Scenario(lose_last_packets, FANOUT_LAYER_PATHS),
    "stream-tar": Scenario(stream_tar_archive),
    "stream-stopped-reader": Scenario(stop_one_reader),
    "stream-beside-push": Scenario(push_beside_stream),
}

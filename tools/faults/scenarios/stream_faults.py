"""Nodes that fail during a stream."""

from functools import partial

from tools.faults.stream import Stream, create_stream_spec
from tools.faults.trial import MB, Scenario, Trial
from tools.testbed.spec import ClusterSpec
from tools.testbed.streams import StreamReader


def crash_head(trial: Trial, buffer_s: int) -> None:
    """The busiest head dies, and the stream continues for longer than the `buffer_s` seconds that the buffer holds."""
    receiver_count = trial.select_size(32, 6)
    options = ("--stream-spool", "512MB")
    cluster = trial.start_cluster(
        ClusterSpec(receiver_count, rack_size=receiver_count, loss=0.01, receiver_options=options)
    )
    spec = create_stream_spec(trial, buffer_s + trial.select_size(20, 8))
    stream = Stream(trial, cluster, spec, "--buffer", round(buffer_s * spec.bits_per_s / 8))
    stream.wait_for_progress(0.15)
    head = stream.find_busiest_head()
    stream.kill_receivers([head])
    stream.check_delivery({head.name: "unreachable"})
    survivors = [receiver for receiver in cluster.receivers if receiver is not head]
    stream.check_stalls(survivors)
    stream.check_reader_stalls(survivors)
    stream.record_rate_and_latency(survivors)


def restart_receiver_after_ejection(trial: Trial, is_data_retained: bool) -> None:
    """A receiver is down for longer than the buffer lasts and, unless `is_data_retained`, than the spools do."""
    spec = create_stream_spec(trial, trial.select_size(60, 30))
    options = ("--stream-spool", str(round(spec.total_bytes * (2 if is_data_retained else 0.25))))
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(8, 4), loss=0.01, receiver_options=options))
    stream, receiver = Stream(trial, cluster, spec, "--buffer", round(spec.total_bytes * 0.15)), cluster.receivers[-1]
    stream.wait_for_progress(0.1)
    stream.kill_receivers([receiver])
    stream.wait_for_member_state(receiver, "ejected")
    stream.wait_for_progress(0.3 if is_data_retained else 0.6)
    receiver.start()
    if is_data_retained:
        stream.check_delivery()
    else:
        reader = stream.readers[receiver]
        exit_code = reader.wait_for_exit(stream.timeout_s)
        has_explained = exit_code == 1 and "the earliest offset after it" in reader.tail.read_log()
        trial.check_condition(has_explained, f"P1: tail exited with {exit_code}: {reader.tail.describe_log()}")
        first_offset = int(reader.tail.read_log().split()[-1])
        StreamReader(cluster, receiver, spec, first_offset).wait_for_end(stream.timeout_s)
        entries = stream.check_delivery(expected_late_names=[receiver.name])["joined_late"]
        trial.check_condition(entries[0]["first_offset"] == first_offset, f"P3: {entries}, expected {first_offset}")
    stream.check_reader_stalls(cluster.receivers[:-1])


def check_gap_is_refused(trial: Trial, stream: Stream, input_offset: int) -> None:
    stream.resume_sender(input_offset)
    trial.check_condition(stream.sender.wait_for_exit(30) in (1, 2), "P1: a gap in the input was accepted")


def resume_sender(trial: Trial) -> None:
    """The sender is killed twice. It resumes at the spooled offset, then with an overlap; a gap is refused."""
    cluster = trial.start_cluster(ClusterSpec(trial.select_size(16, 4), loss=0.01))
    stream = Stream(trial, cluster, create_stream_spec(trial, trial.select_size(30, 8)))
    for fraction, overlap_bytes in (0.3, 0), (0.6, MB + 1):
        stream.wait_for_progress(fraction)
        stream.sender.kill()
        spooled_offset = stream.read_spooled_offset()
        read_offset = max(reader.get_offset() for reader in stream.readers.values())
        trial.check_condition(read_offset <= spooled_offset, f"P1: {read_offset} bytes read, {spooled_offset} spooled")
        # Recovery keeps frames whose sync the kill interrupted, so the first refusal can raise the spooled offset.
        check_gap_is_refused(trial, stream, stream.total_bytes + 1)
        check_gap_is_refused(trial, stream, stream.read_spooled_offset() + 1)
        stream.resume_sender(spooled_offset - overlap_bytes)
    stream.check_delivery()


def throttle_receiver(trial: Trial) -> None:
    """One receiver has a tenth of the stream's rate for three buffer lengths, at full size the default 2 GB each."""
    spec = create_stream_spec(trial, trial.select_size(240, 18))
    cluster = trial.start_cluster(ClusterSpec(8, loss=0.01, receiver_options=("--stream-spool", "3GB")))
    *other_receivers, slow_receiver = cluster.receivers
    cluster.fabric.set_rate(slow_receiver.name, round(spec.bits_per_s / 10))
    stream = Stream(trial, cluster, spec, "--buffer", spec.total_bytes // 3)
    stream.wait_for_member_state(slow_receiver, "ejected")
    stream.check_notice(slow_receiver, "below_rate_floor")
    stream.check_delivery({slow_receiver.name: "below_rate_floor"})
    stream.check_reader_stalls(other_receivers)
    stream.record_rate_and_latency(other_receivers)


SCENARIOS = {
    "stream-head-crash": Scenario(partial(crash_head, buffer_s=16)),
    "stream-head-crash-short-buffer": Scenario(partial(crash_head, buffer_s=2)),
    "stream-readmission": Scenario(partial(restart_receiver_after_ejection, is_data_retained=True)),
    "stream-data-expired": Scenario(partial(restart_receiver_after_ejection, is_data_retained=False)),
    "stream-sender-resume": Scenario(resume_sender),
    "stream-slow-receiver": Scenario(throttle_receiver),
}

"""A recorded stream, with one checking reader on each receiver."""

from collections.abc import Mapping, Sequence

from tools.faults.stored_data import measure_spool_prefix
from tools.faults.transfer import RecordedTransfer
from tools.faults.trial import MBIT, Trial
from tools.testbed.cluster import Cluster
from tools.testbed.nodes import JsonObject, Receiver, find_transfer
from tools.testbed.processes import Argument
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec, measure_latencies, measure_longest_stall


def create_stream_spec(trial: Trial, duration_s: float) -> StreamSpec:
    rate = trial.select_size(200 * MBIT, 16 * MBIT)
    return StreamSpec("updates", trial.variant.seed, round(duration_s * rate / 8), rate)


class Stream(RecordedTransfer):
    """Starts the readers, the producer and `treecast stream` with `options`."""

    def __init__(self, trial: Trial, cluster: Cluster, spec: StreamSpec, *options: Argument) -> None:
        super().__init__(trial, cluster, spec.name, None, spec.total_bytes)
        self.spec = spec
        self.timeout_s += round(spec.total_bytes * 8 / spec.bits_per_s)
        self.readers = {receiver: StreamReader(cluster, receiver, spec) for receiver in cluster.receivers}
        self._options = options
        self.producer = StreamProducer(cluster, spec, *options)
        self._attach_sender(self.producer.sender)

    def read_spooled_offset(self) -> int:
        return int(find_transfer(self.sender.read_stored_status(), self.name)["spooled_offset"])

    def resume_sender(self, input_offset: int) -> None:
        """Starts another sender, whose input begins at `input_offset`."""
        options = [*self._options, "--input-offset", str(input_offset)]
        self.producer = StreamProducer(self.cluster, self.spec, *options, start_offset=input_offset)
        self._attach_sender(self.producer.sender)

    def check_delivery(
        self, expected_ejections: Mapping[str, str] | None = None, expected_late_names: Sequence[str] = ()
    ) -> JsonObject:
        """Waits for the verdict, checks the record and that each delivered member's reader got every byte (P1)."""
        report = self._check_verdict(expected_ejections or {})
        late_names = [entry["name"] for entry in report["joined_late"]]
        self.trial.check_condition(late_names == list(expected_late_names), f"P7: {late_names} joined late")
        for name in report["delivered"]:
            self.readers[self.cluster.get_receiver(name)].wait_for_end(self.timeout_s)
        return report

    def check_reader_stalls(self, survivors: Sequence[Receiver]) -> None:
        stalls = {entry.name: measure_longest_stall(self.producer, self.readers[entry]) for entry in survivors}
        self._check_longest_stall("longest_reader_stall_s", stalls)

    def record_rate_and_latency(self, receivers: Sequence[Receiver]) -> None:
        """Records how well the readers of `receivers` kept up with the producer. Call it after check_delivery."""
        readers = [self.readers[receiver] for receiver in receivers]
        if any(max((sample.offset for sample in reader.read_timeline()), default=0) < self.total_bytes
               for reader in readers):
            self.trial.check_condition(False, "a survivor's reader did not reach the end of the stream")
            return
        end_time = max(reader.read_timeline()[-1].time for reader in readers)
        rate = self.total_bytes * 8 / (end_time - self.producer.read_timeline()[0].time)
        self.trial.record_figure("stream_rate_ratio", rate / self.spec.bits_per_s, minimum=0.98)
        for name, latency_s in measure_latencies(self.producer, readers).items():
            self.trial.record_figure(name, latency_s)
        if len(receivers) == len(self.cluster.receivers):
            self.trial.check_goal("latency_p99_s", 0.1 + 2 * self.cluster.spec.site_round_trip_s)

    def _measure_stored_bytes(self, receiver: Receiver) -> int:
        return measure_spool_prefix(receiver.data_directory / "streams" / self.name, self.spec.seed)

"""Seeded schedules of overlapping faults. Every fault heals, so every receiver must end with all of the data."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator

from tools.faults.push import Push
from tools.faults.stream import Stream, create_stream_spec
from tools.faults.transfer import RecordedTransfer
from tools.faults.trial import FANOUT_LAYER_PATHS, MB, MBIT, Scenario, Trial
from tools.testbed.nodes import Receiver
from tools.testbed.processes import Process
from tools.testbed.spec import ClusterSpec

Fault = contextlib.AbstractContextManager[None]  # Entering injects the fault, and leaving heals it.


@contextlib.contextmanager
def pause_process(process: Process) -> Iterator[None]:
    process.pause()
    yield
    process.resume()


@contextlib.contextmanager
def crash_receiver(
    transfer: RecordedTransfer, receiver: Receiver, change_disk: Callable[[Receiver], object] | None = None
) -> Iterator[None]:
    transfer.kill_receivers([receiver])
    if change_disk:
        change_disk(receiver)
    yield
    transfer.cluster.start_receivers([receiver])


@contextlib.contextmanager
def crash_sender(transfer: RecordedTransfer, restart_sender: Callable[[], None]) -> Iterator[None]:
    transfer.sender.kill()
    yield
    restart_sender()


@contextlib.contextmanager
def raise_loss(set_loss: Callable[[str, float], None], host: str, loss: float, usual_loss: float) -> Iterator[None]:
    set_loss(host, loss)
    yield
    set_loss(host, usual_loss)


@contextlib.contextmanager
def throttle_link(transfer: RecordedTransfer, host: str) -> Iterator[None]:
    transfer.cluster.fabric.set_rate(host, 2 * MBIT)
    yield
    transfer.cluster.fabric.set_rate(host, None)


def list_receiver_faults(transfer: RecordedTransfer, receiver: Receiver) -> dict[str, Fault]:
    cluster, name = transfer.cluster, receiver.name
    faults: dict[str, Fault] = {
        "pause": pause_process(receiver.process),
        "crash": crash_receiver(transfer, receiver),
        "inbound partition": raise_loss(cluster.fabric.set_inbound_loss, name, 1.0, cluster.spec.loss),
        "heavy loss": raise_loss(cluster.fabric.set_inbound_loss, name, 0.3, cluster.spec.loss),
        "slow link": throttle_link(transfer, name),
    }
    if cluster.spec.data_path in FANOUT_LAYER_PATHS:
        faults["outbound partition"] = raise_loss(cluster.get_fanout().set_outbound_loss, name, 1.0, 0.0)
    if isinstance(transfer, Push):
        faults["empty disk"] = crash_receiver(transfer, receiver, transfer.erase_disk)
        faults["damaged disk"] = crash_receiver(transfer, receiver, transfer.damage_disk)
    return faults


def inject_random_faults(transfer: RecordedTransfer, restart_sender: Callable[[], None]) -> None:
    """Runs rounds of simultaneous faults during the first half of `transfer`, and lists them in faults.log."""
    cluster, round_count = transfer.cluster, transfer.trial.select_size(20, 5)
    generator = random.Random(transfer.trial.variant.seed)
    for round_index in range(round_count):
        transfer.wait_for_progress(0.5 * (round_index + 1) / round_count)
        choices = {
            receiver.name: list_receiver_faults(transfer, receiver)
            for receiver in generator.sample(cluster.receivers, generator.randint(1, len(cluster.receivers) // 3))
        }
        if generator.random() < 0.3:
            crash = crash_sender(transfer, restart_sender)
            choices["sender"] = {"pause": pause_process(transfer.sender), "crash": crash}
        with contextlib.ExitStack() as active_faults, (cluster.log_directory / "faults.log").open("a") as log:
            for node_name, faults in choices.items():
                fault_name = generator.choice(list(faults))
                print(f"{time.monotonic():.3f} round {round_index}: {node_name}: {fault_name}", file=log)
                active_faults.enter_context(faults[fault_name])
            time.sleep(generator.uniform(0.1, 2.0))


def create_cluster_spec(trial: Trial, full_receiver_count: int) -> ClusterSpec:
    return ClusterSpec(trial.select_size(full_receiver_count, 9), site_count=3, loss=0.01, site_round_trip_s=0.02)


def push_under_random_faults(trial: Trial) -> None:
    cluster = trial.start_cluster(create_cluster_spec(trial, 32))
    total_bytes, rate = trial.select_size((400 * MB, "50mbit"), (24 * MB, "12mbit"))
    push = Push(trial, cluster, trial.generate_source(cluster, total_bytes), "--max-rate", rate)
    inject_random_faults(push, push.start_sender)
    push.check_delivery()


def stream_under_random_faults(trial: Trial) -> None:
    cluster = trial.start_cluster(create_cluster_spec(trial, 12))
    stream = Stream(trial, cluster, create_stream_spec(trial, trial.select_size(60, 16)))
    inject_random_faults(stream, lambda: stream.resume_sender(stream.read_spooled_offset()))
    stream.check_delivery()


SCENARIOS = {
    "random-faults": Scenario(push_under_random_faults),
    "stream-random-faults": Scenario(stream_under_random_faults),
}

"""Repair heads that fail during a push."""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from tools.faults.push import Push
from tools.faults.transfer import MAX_STALL_S
from tools.faults.trial import FANOUT_LAYER_PATHS, MB, Scenario, Trial
from tools.testbed.nodes import Receiver
from tools.testbed.polling import wait_until
from tools.testbed.processes import kill_processes
from tools.testbed.spec import ClusterSpec


def crash_receivers(push: Push, receivers: Sequence[Receiver]) -> None:
    kill_processes([receiver.process for receiver in receivers])


def pause_receivers(push: Push, receivers: Sequence[Receiver]) -> None:
    for receiver in receivers:
        receiver.process.pause()


def block_inbound_traffic(push: Push, receivers: Sequence[Receiver]) -> None:
    push.cluster.fabric.block_inbound_traffic([receiver.name for receiver in receivers])


def block_outbound_traffic(push: Push, receivers: Sequence[Receiver]) -> None:
    push.cluster.get_fanout().block_outbound_traffic([receiver.name for receiver in receivers])


def find_main_parent(push: Push, children: Sequence[Receiver], candidates: Sequence[Receiver]) -> list[Receiver]:
    """Returns the one of `candidates` that is a parent of most `children`, or [] if none is a parent."""
    counts = Counter(name for child in children for name in push.get_transfer(child)["parents"])
    parent = max(candidates, key=lambda candidate: counts[candidate.name])
    return [parent] if counts[parent.name] else []


def fail_heads(inject_fault: Callable[[Push, Sequence[Receiver]], None], trial: Trial) -> None:
    """Fails the busiest head; then its orphans' new parent together with that one's parent; then a whole rack."""
    receiver_count, rack_size = trial.select_size((93, 31), (16, 4))
    cluster = trial.start_cluster(ClusterSpec(receiver_count, rack_size=rack_size, loss=0.01))
    total_bytes, rate = trial.select_size((150 * MB, "40mbit"), (24 * MB, "16mbit"))
    eject_after = f"{MAX_STALL_S + 2}s"  # An ejection must not be what ends a stall in time.
    source = trial.generate_source(cluster, total_bytes)
    push = Push(trial, cluster, source, "--max-rate", rate, "--eject-after", eject_after)
    survivors = list(cluster.receivers)

    def fail_receivers(receivers: Sequence[Receiver]) -> None:
        inject_fault(push, receivers)
        for receiver in receivers:
            survivors.remove(receiver)

    push.wait_for_progress(0.15)
    head = push.find_busiest_head()
    orphans = [cluster.get_receiver(name) for name in push.get_transfer(head)["children"]]
    fail_receivers([head])

    wait_until(lambda: not find_main_parent(push, orphans, [head]), f"all orphans have left {head.name} (P6)")
    push.wait_for_progress(0.4)
    adopters = find_main_parent(push, orphans, survivors)
    fail_receivers(adopters + find_main_parent(push, adopters, survivors))

    push.wait_for_progress(0.65)
    rack = next(entry.placement.rack for entry in survivors if entry.placement.rack != head.placement.rack)
    fail_receivers([receiver for receiver in survivors if receiver.placement.rack == rack])

    # Reading a disk can take seconds, which between the faults would delay the last one beyond the push.
    push.record_disks([entry for entry in cluster.receivers if not entry.process.is_running()])
    push.check_delivery({entry.name: "unreachable" for entry in cluster.receivers if entry not in survivors})
    push.check_stalls(survivors)


SCENARIOS = {
    "head-crash": Scenario(partial(fail_heads, crash_receivers)),
    "head-pause": Scenario(partial(fail_heads, pause_receivers)),
    "head-inbound-partition": Scenario(partial(fail_heads, block_inbound_traffic)),
    "head-outbound-partition": Scenario(partial(fail_heads, block_outbound_traffic), FANOUT_LAYER_PATHS),
}

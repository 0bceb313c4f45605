"""Bottlenecks: shared links, competing traffic, slow receivers and random loss."""

import json
import time
from functools import partial

from tools.faults.push import Push
from tools.faults.trial import FANOUT_LAYER_PATHS, MB, MBIT, NAMESPACE_PATHS, Scenario, Trial
from tools.testbed.fabrics import FanoutFabric, describe_shaper, sum_counter
from tools.testbed.layout import SENDER_NAME
from tools.testbed.nodes import Receiver
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec, format_rate


def measure_rack_rate(fanout: FanoutFabric, rack_link: str, duration_s: float) -> float:
    """Returns the bit/s that enter the rack during the next `duration_s`."""
    first = fanout.read_statistics()
    time.sleep(duration_s)
    last = fanout.read_statistics()
    totals = [sum_counter(entry["links"]["rack"][rack_link]["down"], "delivered_bytes") for entry in (first, last)]
    return float((totals[1] - totals[0]) * 8 / (last["uptime_s"] - first["uptime_s"]))


def congest_shared_link(trial: Trial) -> None:
    receiver_count, total_bytes, congestion_s = trial.select_size((300, 80 * MB, 15), (12, 24 * MB, 4))
    full_rate = 20 * MBIT
    cluster = trial.start_cluster(ClusterSpec(receiver_count, rack_size=receiver_count))
    fanout, placement = cluster.get_fanout(), cluster.receivers[0].placement
    rack_link = f"{placement.site}/{placement.rack}"
    table = f'rack."{rack_link}".down'
    fanout.update_links({table: describe_shaper(full_rate)})
    push = Push(trial, cluster, trial.generate_source(cluster, total_bytes), "--min-rate", format_rate(full_rate / 4))

    push.wait_for_progress(0.25)
    fanout.update_links({table: {"rate": format_rate(full_rate / 2)}})
    trial.record_figure("congested_rate_ratio", measure_rack_rate(fanout, rack_link, congestion_s) / full_rate)
    fanout.update_links({table: {"rate": format_rate(full_rate)}})
    recovery_time = time.monotonic()
    has_recovered = False
    while not has_recovered and push.sender.is_running() and time.monotonic() < recovery_time + push.timeout_s:
        has_recovered = measure_rack_rate(fanout, rack_link, 0.5) >= 0.9 * full_rate
    trial.record_figure("recovery_s", time.monotonic() - recovery_time, maximum=5)

    push.sender.wait_for_exit(push.timeout_s)
    offered_bytes = sum_counter(fanout.read_statistics()["links"]["rack"][rack_link]["down"], "offered_bytes")
    trial.record_figure("offered_bytes_ratio", offered_bytes / total_bytes, maximum=1.25)
    push.check_delivery()


def compete_with_tcp(trial: Trial) -> None:
    link_rate, total_bytes, tcp_duration_s = trial.select_size((100 * MBIT, 400 * MB, 20), (40 * MBIT, 30 * MB, 3))
    cluster = trial.start_cluster(ClusterSpec(4, link_rate=link_rate))
    network, receiver = cluster.get_network(), cluster.receivers[0]
    server_host = network[receiver.name]
    server = cluster.start_process("tcp-server", server_host.wrap_command(["iperf3", "--server", "--forceflush"]))
    wait_until(lambda: "listening" in server.read_output(), "iperf3 is listening")
    push = Push(trial, cluster, trial.generate_source(cluster, total_bytes))

    push.wait_for_progress(0.15)
    start_time, start_offset = time.monotonic(), push.get_transfer(receiver)["durable_offset"]
    client_command = ["iperf3", "--client", server_host.address, "--time", str(tcp_duration_s), "--json"]
    client = cluster.start_process("tcp-client", network[SENDER_NAME].wrap_command(client_command))
    client.wait_for_exit()
    push_rate = (push.get_transfer(receiver)["durable_offset"] - start_offset) * 8 / (time.monotonic() - start_time)
    tcp_rate = json.loads(client.read_output())["end"]["sum_received"]["bits_per_second"]
    trial.record_figure("tcp_share", tcp_rate / link_rate, minimum=0.2)
    trial.record_figure("treecast_share", push_rate / link_rate, minimum=0.2)
    push.check_delivery()


def push_through_short_queue(trial: Trial, is_policer: bool) -> None:
    """A 1 Gbit/s sender, and receivers whose 100 Mbit/s ports queue 32 kB, or police with a burst of 20 packets."""
    port_rate = 100 * MBIT
    cluster = trial.start_cluster(ClusterSpec(4, link_rate=10 * port_rate))
    for receiver in cluster.receivers:
        host = cluster.get_network()[receiver.name]
        if is_policer:
            host.add_policer(port_rate // (8 * 1514), 20)
        else:
            switch, port = host.get_inbound_shaper()
            switch.run_script(f"tc qdisc replace dev {port} root handle 1: tbf rate {port_rate} burst 8000 limit 32000")
    report = Push(trial, cluster, trial.generate_source(cluster, trial.select_size(80 * MB, 16 * MB))).check_delivery()
    t1_s = report["bytes"] * 8 / port_rate
    trial.record_figure("time_per_t1", report["duration_s"] / t1_s, maximum=1.7 if is_policer else 1.2)


def decrease_path_mtu(trial: Trial) -> None:
    """Pushes twice; during the second push, one receiver's link starts to drop full packets without an ICMP error."""
    total_bytes = trial.select_size(125 * MB, 24 * MB)
    cluster = trial.start_cluster(ClusterSpec(4, link_rate=trial.select_size(100 * MBIT, 40 * MBIT)))
    baseline = Push(trial, cluster, trial.generate_source(cluster, total_bytes), dataset="baseline")
    usual_s = baseline.check_delivery()["duration_s"]
    push = Push(trial, cluster, trial.generate_source(cluster, total_bytes))
    push.wait_for_progress(0.2)
    cluster.get_network()[cluster.receivers[0].name].set_mtu(1400)
    trial.record_figure("lost_s", push.check_delivery()["duration_s"] - usual_s, maximum=2)


def select_slow_receiver(push: Push, is_root: bool) -> Receiver:
    """Returns the sender's child with the most children, or else the other receiver with the fewest."""
    transfers = {receiver: push.get_transfer(receiver) for receiver in push.cluster.receivers}
    ranks = {key: ("(sender)" in entry["parents"], len(entry["children"])) for key, entry in transfers.items() if entry}
    return sorted(ranks, key=lambda receiver: ranks[receiver])[-1 if is_root else 0]


def throttle_receiver(trial: Trial, is_root: bool, is_below_floor: bool) -> None:
    """Pushes twice over the same trees: with equal links, then with one receiver at a tenth of the rate."""
    receiver_count, link_rate, total_bytes = trial.select_size((16, 100 * MBIT, 250 * MB), (8, 60 * MBIT, 16 * MB))
    cluster = trial.start_cluster(ClusterSpec(receiver_count, loss=0.01))
    cluster.fabric.set_rate(SENDER_NAME, link_rate)
    baseline = Push(trial, cluster, trial.generate_source(cluster, total_bytes), dataset="baseline")
    baseline.wait_for_progress(0.3)
    slow_receiver = select_slow_receiver(baseline, is_root)
    usual_s = max(baseline.check_delivery()["completion_s"].values())

    cluster.fabric.set_rate(slow_receiver.name, link_rate // 10)
    options = ["--min-rate", format_rate(link_rate / (4 if is_below_floor else 40))]
    options += ["--rate-window", trial.select_size("10s", "4s")]
    push = Push(trial, cluster, trial.generate_source(cluster, total_bytes), *options)
    if is_below_floor:
        push.check_notice(slow_receiver, "below_rate_floor")
        gate = slow_receiver.run_command("wait", push.name, "--any-version", "--timeout", "0s")
        has_explained = gate.returncode == 3 and "below_rate_floor" in gate.stderr
        trial.check_condition(has_explained, f"P5: wait exited with {gate.returncode} and printed {gate.stderr!r}")
    report = push.check_delivery({slow_receiver.name: "below_rate_floor"} if is_below_floor else {})
    others_s = max(seconds for name, seconds in report["completion_s"].items() if name != slow_receiver.name)
    trial.record_figure("usual_completion_s", usual_s)
    trial.record_figure("others_completion_ratio", others_s / usual_s, maximum=1.1)


def push_over_lossy_long_path(trial: Trial, is_loss_shared: bool) -> None:
    """2% loss, on each receiver's link or on the link into the remote site, at an 80 ms round trip."""
    link_rate = 100 * MBIT
    spec = ClusterSpec(
        trial.select_size(16, 6), site_count=2, loss=0 if is_loss_shared else 0.02, site_round_trip_s=0.08
    )
    cluster = trial.start_cluster(spec)
    cluster.fabric.set_rate(SENDER_NAME, link_rate)
    if is_loss_shared:
        cluster.get_fanout().update_links({f"site.{cluster.receivers[1].placement.site}.down": {"loss": 0.02}})
    report = Push(trial, cluster, trial.generate_source(cluster, trial.select_size(500 * MB, 16 * MB))).check_delivery()
    trial.record_figure("goodput_ratio", report["bytes"] * 8 / report["duration_s"] / link_rate, minimum=0.8)


SCENARIOS = {
    "shared-congestion": Scenario(congest_shared_link, FANOUT_LAYER_PATHS),
    "tcp-competition": Scenario(compete_with_tcp, NAMESPACE_PATHS),
    "shallow-queue": Scenario(partial(push_through_short_queue, is_policer=False), NAMESPACE_PATHS),
    "policer": Scenario(partial(push_through_short_queue, is_policer=True), NAMESPACE_PATHS),
    "mtu-decrease": Scenario(decrease_path_mtu, NAMESPACE_PATHS),
    "slow-receiver": Scenario(partial(throttle_receiver, is_root=False, is_below_floor=False)),
    "slow-receiver-ejected": Scenario(partial(throttle_receiver, is_root=False, is_below_floor=True)),
    "slow-root": Scenario(partial(throttle_receiver, is_root=True, is_below_floor=False)),
    "slow-root-ejected": Scenario(partial(throttle_receiver, is_root=True, is_below_floor=True)),
    "random-loss": Scenario(partial(push_over_lossy_long_path, is_loss_shared=False)),
    "random-shared-loss": Scenario(partial(push_over_lossy_long_path, is_loss_shared=True), FANOUT_LAYER_PATHS),
}

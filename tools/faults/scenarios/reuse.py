"""Pushes of a version that shares most of its content with an earlier one."""

import random
from pathlib import Path

from tools.faults.push import Push
from tools.faults.trial import MB, MBIT, Scenario, Trial
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import count_file_bytes, find_differing_files, invert_bytes, list_files_by_size
from tools.testbed.hashing import hash_files
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.spec import ClusterSpec, format_rate


def change_dataset(source: Path, changed_share: float, seed: int) -> None:
    """Renames the largest file, and spreads new bytes over insertions, overwrites, appends and one new file."""
    generator, new_content = random.Random(seed), SeededBytes(f"changes/{seed}")
    edit_bytes = round(count_file_bytes(source) * changed_share / 7)
    renamed_file, *files = list_files_by_size(source)
    renamed_file.rename(source / f"renamed{seed}.bin")
    for path, replaced_bytes in zip(files, (0, edit_bytes, 0, edit_bytes)):
        with path.open("r+b") as file:
            offset = generator.randrange(path.stat().st_size // 2)
            file.seek(offset + replaced_bytes)
            suffix = file.read()
            file.seek(offset)
            file.writelines([new_content.read(edit_bytes), suffix])
    for path in [*files[4:6], source / f"added{seed}.bin"]:
        with path.open("ab") as appended_file:
            appended_file.write(new_content.read(edit_bytes))


def push_base(trial: Trial, receiver_count: int, full_bytes: int) -> tuple[Cluster, Path]:
    """Returns a cluster whose receivers all hold v1, and the source directory."""
    cluster = trial.start_cluster(ClusterSpec(receiver_count, loss=0.01, link_rate=1000 * MBIT))
    source = trial.generate_source(cluster, trial.select_size(full_bytes, 48 * MB))
    trial.record_figure("full_push_s", Push(trial, cluster, source).check_delivery()["duration_s"])
    return cluster, source


def push_update(trial: Trial, cluster: Cluster, source: Path, version: str) -> list[float]:
    """Pushes and checks `version`. Returns the share of its size that crossed the network to each receiver."""
    initial_bytes = {receiver: receiver.get_counter("payload_bytes_received") for receiver in cluster.receivers}
    report = Push(trial, cluster, source, version=version).check_delivery()
    trial.check_condition(report["counters"]["reused_bytes"] > 0, f"the report of {version} shows no reused bytes")
    return [
        (receiver.get_counter("payload_bytes_received") - initial_bytes[receiver]) / report["bytes"]
        for receiver in cluster.receivers
    ]


def check_received_share(trial: Trial, received_share: float) -> None:
    trial.record_figure("received_share", received_share, maximum=0.04)
    trial.check_condition(received_share < 0.5, f"a receiver with an intact base received {received_share:.0%}")


def push_small_change(trial: Trial) -> None:
    cluster, source = push_base(trial, 3, 4000 * MB)
    base_digests = hash_files(source)
    base_directory = cluster.receivers[0].get_current_directory("reference").resolve()
    change_dataset(source, 0.02, trial.variant.seed)
    check_received_share(trial, max(push_update(trial, cluster, source, "v2")))
    trial.check_condition(not find_differing_files(base_digests, base_directory), "the update changed the kept v1")


def push_change_with_same_metadata(trial: Trial) -> None:
    cluster, source = push_base(trial, 3, 1000 * MB)
    for path in list_files_by_size(source)[:2]:
        invert_bytes(path, path.stat().st_size // 2)
    check_received_share(trial, max(push_update(trial, cluster, source, "v2")))


def push_over_mixed_bases(trial: Trial) -> None:
    """Before v3, one receiver holds only v1, one a corrupted v2, one nothing, and the others an intact v2."""
    cluster, source = push_base(trial, 8, 1000 * MB)
    outdated_receiver, corrupted_receiver, empty_receiver, *_ = cluster.receivers
    outdated_receiver.kill()
    change_dataset(source, 0.02, trial.variant.seed)
    push = Push(trial, cluster, source, "--eject-after", "5s", version="v2")
    push.check_delivery({outdated_receiver.name: "never_seen"})
    corrupt_base(corrupted_receiver.get_current_directory(push.name))
    empty_receiver.kill()
    push.erase_disk(empty_receiver)

    intact_receiver = cluster.receivers[-1]
    initial_bytes = intact_receiver.get_counter("payload_bytes_received")
    change_dataset(source, 0.02, trial.variant.seed + 1)
    push = Push(trial, cluster, source, version="v3")
    push.wait_for_member_state(intact_receiver, "receiving")  # Started earlier, the two would first fetch v2.
    cluster.start_receivers([outdated_receiver, empty_receiver])
    report = push.check_delivery()
    trial.record_figure("intact_completion_s", report["completion_s"][intact_receiver.name])
    received_bytes = intact_receiver.get_counter("payload_bytes_received") - initial_bytes
    check_received_share(trial, received_bytes / push.total_bytes)


def corrupt_base(directory: Path) -> None:
    for path in list_files_by_size(directory)[:10]:
        invert_bytes(path, path.stat().st_size - 1)


def push_over_corrupted_bases(trial: Trial) -> None:
    """Every receiver's base has the same damage, so only the sender can supply those bytes."""
    cluster, source = push_base(trial, 3, 1000 * MB)
    for receiver in cluster.receivers:
        corrupt_base(receiver.get_current_directory("reference"))
    change_dataset(source, 0.02, trial.variant.seed)
    trial.record_figure("received_share", max(push_update(trial, cluster, source, "v2")))


def crash_during_reuse(trial: Trial) -> None:
    """A receiver and then the sender crash in an update whose new bytes take about 8 s."""
    cluster, source = push_base(trial, 4, 1000 * MB)
    receiver, changed_share = cluster.receivers[0], 0.2
    change_dataset(source, changed_share, trial.variant.seed)
    rate = format_rate(count_file_bytes(source) * changed_share)
    push = Push(trial, cluster, source, "--max-rate", rate, version="v2")
    wait_until(lambda: push.get_transfer(receiver).get("reused_bytes"), f"{receiver.name} reuses bytes", push.timeout_s)
    push.kill_receivers([receiver])
    cluster.start_receivers([receiver])
    push.wait_for_progress(0.25)
    push.sender.kill()
    push.start_sender()
    push.check_delivery()


SCENARIOS = {
    "reuse-small-change": Scenario(push_small_change),
    "reuse-same-metadata": Scenario(push_change_with_same_metadata),
    "reuse-corrupted-bases": Scenario(push_over_corrupted_bases),
    "reuse-mixed-bases": Scenario(push_over_mixed_bases),
    "reuse-crash": Scenario(crash_during_reuse),
}

"""Times the pushes of successive nights to a receiver with its own disk, and counts what that disk reads and writes.

The source is in memory, the link carries 1 Gbit/s, and the receiver's page cache is cold. Each copy is compared with
the source. Prints one line for each push; R is the time to read the dataset once from the receiver's disk.
"""

import argparse
import contextlib
import secrets
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil

from bench import nightly_data
from bench.arguments import parse_size
from bench.cases import GB, GBIT, MB, Case
from bench.drivers.treecast import DATASET_NAME, SharedNetworkCluster
from bench.transfers import create_network
from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset, write_seeded_file
from tools.testbed.layout import SENDER_NAME
from tools.testbed.loop_disk import mount_loop_disk
from tools.testbed.namespaces import Network
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.tmpfs import mount_tmpfs

CHANGED_FRACTION = 0.02
TIMEOUT_SECONDS = 600


@dataclass
class Testbed:
    cluster: Cluster
    network: Network
    source: Path
    device: Path
    read_seconds: float | None = None

    def push_source(self, dataset: str = DATASET_NAME) -> Path:
        """Returns the directory of the copy."""
        self.cluster.start_send(self.source, dataset).wait_for_report(timeout_s=TIMEOUT_SECONDS)
        return self.cluster.receivers[0].get_current_directory(dataset)

    def limit_links(self, rate: int | None) -> None:
        for host in self.network.hosts:
            host.set_rate(rate)

    def wait_until_idle(self) -> None:
        data_directory = self.cluster.receivers[0].data_directory
        wait_until(lambda: not any(data_directory.glob("datasets/*/trash/*")), "the trash is empty", TIMEOUT_SECONDS)
        subprocess.run(["sync", "--file-system", data_directory], check=True)

    def measure_copy(self, label: str, create_copy: Callable[[], Path]) -> None:
        """The byte counts include the clean-up of old versions."""
        receiver = self.cluster.receivers[0]
        self.wait_until_idle()
        nightly_data.evict_cached_files(receiver.data_directory)
        process = psutil.Process(receiver.process.pid)
        start_cpu_seconds = sum(process.cpu_times()[:2])
        start_counters = nightly_data.read_device_counters(self.device)
        start_time = time.monotonic()
        copy = create_copy()
        seconds = time.monotonic() - start_time
        self.wait_until_idle()
        counters = nightly_data.read_device_counters(self.device)
        read_mb, written_mb = ((end - start) / MB for start, end in zip(start_counters, counters))
        cpu_seconds = sum(process.cpu_times()[:2]) - start_cpu_seconds
        nightly_data.check_copy(self.source, copy)
        ratio = f" = {seconds / self.read_seconds:.2f} R" if self.read_seconds else ""
        usage = f"read {read_mb:.0f} MB, wrote {written_mb:.1f} MB, CPU {cpu_seconds:.1f} s"
        print(f"{label}: {seconds:.2f} s{ratio}, {usage}", flush=True)

    def measure_rsync(self, label: str) -> None:
        """Links to the current version."""
        cluster, receiver = self.cluster, self.cluster.receivers[0]
        config_path, log_path = cluster.directory / "rsyncd.conf", cluster.log_directory / "rsyncd.log"
        module = f"[copy]\npath = {receiver.data_directory}\nread only = no\nuid = 0\ngid = 0\n"
        config_path.write_text(f"reverse lookup = no\nlog file = {log_path}\n{module}")
        daemon = ["rsync", "--daemon", "--no-detach", f"--config={config_path}"]
        cluster.start_process("rsync", [*cluster.fabric.get_command_prefix(receiver.name), *daemon])
        wait_until(lambda: log_path.exists() and "listening" in log_path.read_text(), "rsync is ready")
        base = receiver.get_current_directory(DATASET_NAME).resolve().relative_to(receiver.data_directory)
        client = ["rsync", "--archive", "--chmod=a-w", "--checksum", f"--link-dest=/{base}", f"{self.source}/"]
        client.append(f"rsync://{cluster.fabric.get_ip_address(receiver.name)}/copy/rsync")

        def create_copy() -> Path:
            subprocess.run([*cluster.fabric.get_command_prefix(SENDER_NAME), *client], check=True)
            subprocess.run(["sync", "--file-system", receiver.data_directory], check=True)
            return receiver.data_directory / "rsync"

        self.measure_copy(label, create_copy)


@contextlib.contextmanager
def create_testbed(file_system: str, size_bytes: int, work_directory: Path) -> Iterator[Testbed]:
    with (
        create_network(Case(1, GBIT, size_bytes)) as network,
        SharedNetworkCluster(ClusterSpec(1, DataPath.MULTICAST), network, work_directory, None) as cluster,
    ):
        mounts = cluster.resources
        memory = mounts.enter_context(mount_tmpfs(cluster.directory / "memory", 2 * size_bytes))
        data_directory, image_path = cluster.receivers[0].data_directory, cluster.directory / "image"
        device = mounts.enter_context(mount_loop_disk(data_directory, image_path, file_system, 4 * size_bytes + GB))
        cluster.start_receivers()
        yield Testbed(cluster, network, memory / "source", device)


def measure_changes(file_system: str, size_bytes: int, work_directory: Path) -> None:
    changed_bytes = int(CHANGED_FRACTION * size_bytes)
    with create_testbed(file_system, size_bytes, work_directory) as testbed:
        nightly_data.generate_large_dataset(testbed.source, size_bytes, secrets.randbits(48))
        testbed.limit_links(None)
        copy = testbed.push_source()
        testbed.wait_until_idle()
        testbed.read_seconds = nightly_data.time_direct_read(copy)
        print(f"{file_system} R: {testbed.read_seconds:.2f} s", flush=True)
        testbed.limit_links(GBIT)
        nightly_data.replace_whole_files(testbed.source, changed_bytes, secrets.randbits(48))
        testbed.measure_copy(f"{file_system} whole files", testbed.push_source)
        if file_system == "ext4":
            testbed.measure_copy("ext4 unchanged", testbed.push_source)
            nightly_data.replace_whole_files(testbed.source, changed_bytes, secrets.randbits(48))
            testbed.measure_rsync("ext4 whole files, rsync")
        else:
            nightly_data.edit_largest_file(testbed.source, changed_bytes, secrets.randbits(48))
            testbed.measure_copy(f"{file_system} inside a file", testbed.push_source)


def measure_new_data(file_system: str, size_bytes: int, work_directory: Path) -> None:
    """The link limits these pushes, so one copy has a 32nd of `size_bytes`."""
    with create_testbed(file_system, size_bytes, work_directory) as testbed:
        path = write_seeded_file(testbed.source / "copy0", size_bytes // 32, secrets.randbits(48))
        testbed.measure_copy(f"{file_system} one file", testbed.push_source)
        write_seeded_file(path, size_bytes // 32, secrets.randbits(48))
        testbed.measure_copy(f"{file_system} one file, all replaced", testbed.push_source)
        for index in range(1, 5):
            shutil.copy(path, path.with_name(f"copy{index}"))
        testbed.measure_copy(f"{file_system} five copies", partial(testbed.push_source, "copies"))


def measure_dead_members(size_bytes: int, work_directory: Path) -> None:
    """300 receivers on loopback get a 4,000th of `size_bytes`."""
    size_bytes //= 4000
    with Cluster(ClusterSpec(300, DataPath.LOOPBACK, tmpfs_bytes=1200 * size_bytes + GB), work_directory) as cluster:
        source = generate_dataset(cluster.directory / "source", size_bytes, secrets.randbits(48))
        cluster.start_receivers()

        def time_push(*options: str) -> float:
            running = [receiver for receiver in cluster.receivers if receiver.is_running()]
            nightly_data.replace_whole_files(source, int(CHANGED_FRACTION * size_bytes), secrets.randbits(48))
            sender = cluster.start_send(source, DATASET_NAME, *options)
            sender.wait_for_report(0 if running == cluster.receivers else 3, TIMEOUT_SECONDS)
            seconds = time.monotonic() - sender.start_time
            if wrong_copies := cluster.find_wrong_copies(source, DATASET_NAME, running):
                raise RuntimeError(f"wrong copies: {wrong_copies}")
            return seconds

        time_push()
        print(f"300 members: {time_push():.2f} s", flush=True)
        for receiver in cluster.receivers[50::100]:
            receiver.kill()
        time_push("--eject-after", "6s")
        print(f"300 members, 3 dead since the previous push: {time_push():.2f} s", flush=True)


CASES: dict[str, Callable[[int, Path], None]] = {
    "changes-ext4": partial(measure_changes, "ext4"),
    "changes-xfs": partial(measure_changes, "xfs"),
    "new-ext4": partial(measure_new_data, "ext4"),
    "new-xfs": partial(measure_new_data, "xfs"),
    "dead-members": measure_dead_members,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.nightly", description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="may be repeated (default: all)")
    parser.add_argument("--size", type=parse_size, default=16 * GB, help="of the dataset (default: 16GB)")
    parser.add_argument("--work-dir", type=Path, default=tempfile.gettempdir(), help="needs 3.1 times --size")
    arguments = parser.parse_args()
    for name in arguments.case or CASES:
        CASES[name](arguments.size, arguments.work_dir)


if __name__ == "__main__":
    main()

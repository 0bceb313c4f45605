"""Times the pushes of successive nights to a receiver with its own disk, and counts what that disk reads and writes.

The source is in memory, the link carries 1 Gbit/s, and the receiver's page cache is cold. Each copy is compared with
the source. Prints one line for each push; R is the time to read and hash the receiver's copy once.
"""

import argparse
import contextlib
import os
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
from tools.testbed.nodes import Sender
from tools.testbed.polling import wait_until
from tools.testbed.spec import ClusterSpec, DataPath
from tools.testbed.tmpfs import mount_tmpfs

CHANGED_FRACTION = 0.02
TIMEOUT_SECONDS = 600


@dataclass(frozen=True)
class Settings:
    binaries: list[str]
    size_bytes: int
    run_count: int
    work_directory: Path


def select_binary(binary: str) -> None:
    os.environ["TREECAST_BINARY"] = binary


@dataclass
class Testbed:
    binary: str
    cluster: Cluster
    network: Network
    source: Path
    device: Path
    read_seconds: float | None = None

    def start_push(self, dataset: str) -> Sender:
        select_binary(self.binary)
        return self.cluster.start_send(self.source, dataset)

    def push_source(self, dataset: str = DATASET_NAME) -> Path:
        """Returns the directory of the copy."""
        self.start_push(dataset).wait_for_report(timeout_s=TIMEOUT_SECONDS)
        return self.cluster.receivers[0].get_current_directory(dataset)

    def limit_links(self, rate: int | None) -> None:
        for host in self.network.hosts:
            host.set_rate(rate)

    def wait_until_idle(self) -> None:
        data_directory = self.cluster.receivers[0].data_directory
        wait_until(lambda: not any(data_directory.glob("datasets/*/trash/*")), "the trash is empty", TIMEOUT_SECONDS)
        subprocess.run(["sync", "--file-system", data_directory], check=True)

    def measure_read_time(self, label: str) -> None:
        self.wait_until_idle()
        copy = self.cluster.receivers[0].get_current_directory(DATASET_NAME)
        unhashed_seconds = nightly_data.time_direct_read(copy, should_hash=False)
        self.read_seconds = nightly_data.time_direct_read(copy, should_hash=True)
        print(f"{self.binary}: {label} R: {self.read_seconds:.2f} s, {unhashed_seconds:.2f} s unhashed", flush=True)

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
        print(f"{self.binary}: {label}: {seconds:.2f} s{ratio}, {usage}", flush=True)

    def measure_rsync(self, label: str, *options: str) -> None:
        """Links to the current version, and removes the copy afterwards."""
        cluster, receiver = self.cluster, self.cluster.receivers[0]
        config_path, log_path = cluster.directory / "rsyncd.conf", cluster.log_directory / "rsyncd.log"
        module = f"[copy]\npath = {receiver.data_directory}\nread only = no\nuid = 0\ngid = 0\n"
        config_path.write_text(f"reverse lookup = no\nlog file = {log_path}\n{module}")
        daemon = ["rsync", "--daemon", "--no-detach", f"--config={config_path}"]
        process = cluster.start_process("rsync", [*cluster.fabric.get_command_prefix(receiver.name), *daemon])
        wait_until(lambda: log_path.exists() and "listening" in log_path.read_text(), "rsync is ready")
        base = receiver.get_current_directory(DATASET_NAME).resolve().relative_to(receiver.data_directory)
        client = ["rsync", "--archive", "--chmod=a-w", *options, f"--link-dest=/{base}", f"{self.source}/"]
        client.append(f"rsync://{cluster.fabric.get_ip_address(receiver.name)}/copy/rsync")

        def create_copy() -> Path:
            subprocess.run([*cluster.fabric.get_command_prefix(SENDER_NAME), *client], check=True)
            subprocess.run(["sync", "--file-system", receiver.data_directory], check=True)
            return receiver.data_directory / "rsync"

        self.measure_copy(label, create_copy)
        process.kill()
        log_path.unlink()
        shutil.rmtree(receiver.data_directory / "rsync")


@contextlib.contextmanager
def create_testbeds(file_system: str, settings: Settings) -> Iterator[list[Testbed]]:
    """One testbed for each binary, all with the same source directory."""
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory(dir=settings.work_directory)))
        memory = resources.enter_context(mount_tmpfs(directory / "memory", 2 * settings.size_bytes))
        spec = ClusterSpec(1, DataPath.MULTICAST, receiver_options=("--keep-versions", "1"))
        testbeds = []
        for binary in settings.binaries:
            select_binary(binary)
            network = resources.enter_context(create_network(Case(1, GBIT, settings.size_bytes)))
            cluster = resources.enter_context(SharedNetworkCluster(spec, network, directory, None))
            image_path, image_bytes = cluster.directory / "image", int(2.2 * settings.size_bytes) + GB
            disk = mount_loop_disk(cluster.receivers[0].data_directory, image_path, file_system, image_bytes)
            device = cluster.resources.enter_context(disk)
            cluster.start_receivers()
            testbeds.append(Testbed(binary, cluster, network, memory / "source", device))
        yield testbeds


def measure_pushes(testbeds: list[Testbed], label: str, dataset: str = DATASET_NAME) -> None:
    for testbed in testbeds:
        testbed.measure_copy(label, partial(testbed.push_source, dataset))


def push_first_version(testbeds: list[Testbed]) -> None:
    for testbed in testbeds:
        testbed.limit_links(None)
    for sender in [testbed.start_push(DATASET_NAME) for testbed in testbeds]:
        sender.wait_for_report(timeout_s=TIMEOUT_SECONDS)
    for testbed in testbeds:
        testbed.limit_links(GBIT)


def measure_changes(file_system: str, settings: Settings) -> None:
    changed_bytes = int(CHANGED_FRACTION * settings.size_bytes)
    with create_testbeds(file_system, settings) as testbeds:
        source = testbeds[0].source
        nightly_data.generate_large_dataset(source, settings.size_bytes, secrets.randbits(48))
        push_first_version(testbeds)
        for _ in range(settings.run_count):
            for testbed in testbeds:
                testbed.measure_read_time(file_system)
            nightly_data.replace_whole_files(source, changed_bytes, secrets.randbits(48))
            testbeds[-1].measure_rsync(f"{file_system} whole files, rsync", "--checksum")
            measure_pushes(testbeds, f"{file_system} whole files")
            if file_system == "ext4":
                measure_pushes(testbeds, "ext4 unchanged")
            else:
                nightly_data.edit_largest_file(source, changed_bytes, secrets.randbits(48))
                measure_pushes(testbeds, f"{file_system} inside a file")


def measure_small_files(file_system: str, settings: Settings) -> None:
    """The default --size gives 200,000 files."""
    with create_testbeds(file_system, settings) as testbeds:
        source = testbeds[0].source
        size_bytes = nightly_data.generate_small_files(source, settings.size_bytes // 80_000, secrets.randbits(48))
        push_first_version(testbeds)
        for _ in range(settings.run_count):
            nightly_data.replace_whole_files(source, int(CHANGED_FRACTION * size_bytes), secrets.randbits(48))
            testbeds[-1].measure_rsync(f"{file_system} small files, rsync")
            testbeds[-1].measure_rsync(f"{file_system} small files, rsync --checksum", "--checksum")
            measure_pushes(testbeds, f"{file_system} small files")


def measure_new_data(file_system: str, settings: Settings) -> None:
    """The link limits these pushes, so one copy has a 32nd of the size."""
    with create_testbeds(file_system, settings) as testbeds:
        source, file_bytes = testbeds[0].source, settings.size_bytes // 32
        for _ in range(settings.run_count):
            path = write_seeded_file(source / "copy0", file_bytes, secrets.randbits(48))
            measure_pushes(testbeds, f"{file_system} one new file")
            for index in range(1, 5):
                shutil.copy(path, source / f"copy{index}")
            measure_pushes(testbeds, f"{file_system} five copies", "copies")
            shutil.rmtree(source)


def measure_fleet_pushes(binary: str, size_bytes: int, work_directory: Path) -> None:
    select_binary(binary)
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
        print(f"{binary}: 300 members: {time_push():.2f} s", flush=True)
        for receiver in cluster.receivers[50::100]:
            receiver.kill()
        time_push("--eject-after", "6s")
        print(f"{binary}: 300 members, 3 dead since the previous push: {time_push():.2f} s", flush=True)


def measure_dead_members(settings: Settings) -> None:
    for binary in settings.binaries * settings.run_count:
        measure_fleet_pushes(binary, settings.size_bytes // 4000, settings.work_directory)


CASES: dict[str, Callable[[Settings], None]] = {
    "changes-ext4": partial(measure_changes, "ext4"),
    "changes-xfs": partial(measure_changes, "xfs"),
    "new-ext4": partial(measure_new_data, "ext4"),
    "new-xfs": partial(measure_new_data, "xfs"),
    "small-files": partial(measure_small_files, "ext4"),
    "dead-members": measure_dead_members,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.nightly", description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="may be repeated (default: all)")
    parser.add_argument("--size", type=parse_size, default=16 * GB, help="of the dataset (default: 16GB)")
    parser.add_argument("--work-dir", type=Path, default=tempfile.gettempdir(), help="holds the disk images")
    parser.add_argument("--binary", action="append", help="may be repeated, to alternate (default: build/treecast)")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    settings = Settings(arguments.binary or ["build/treecast"], arguments.size, arguments.runs, arguments.work_dir)
    for name in arguments.case or CASES:
        CASES[name](settings)


if __name__ == "__main__":
    main()

"""Runs UFTP, udpcast, NORM, libtorrent and rsync. Unlike treecast, they are tuned for each case's rate and loss."""

import json
import math
import signal
import subprocess
import sys
from collections.abc import Sequence

from bench.cases import MBIT, Case
from bench.drivers.base import PeerDriver
from bench.programs import build_program
from bench.torrent_client import write_torrent
from bench.workloads import SINGLE_FILE_NAME, list_files
from tools.testbed.processes import Argument, Process

SOCKET_BUFFER_BYTES = 4 << 20
MAX_PARITY_RATE = 200 * MBIT  # Above this rate, parity coding costs more time than retransmission.


def _count_parity_packets(case: Case, block_packets: int, deviation_count: float) -> int:
    """Returns the mean number of lost packets per block plus `deviation_count` standard deviations."""
    if not case.rate or case.rate > MAX_PARITY_RATE:
        return 0
    return math.ceil(case.loss * block_packets + deviation_count * math.sqrt(case.loss * block_packets))


class _SynchronizingDriver(PeerDriver):
    def install_previous_version(self) -> None:
        for index in range(self.case.receiver_count):
            subprocess.run(["cp", "-aT", self.trial.source_directory, self.get_copy_directory(index)], check=True)


class UftpDriver(_SynchronizingDriver):
    ready_marker = "Loaded"
    keeps_deleted_files = True

    def get_default_settings(self) -> dict[str, object]:
        round_trip = "0.05:0.04:0.1" if self.case.site_round_trip_seconds else "0.01:0.005:0.05"
        return {"rate-factor": 0.99, "block": 1440, "round-trip": round_trip, "socket": SOCKET_BUFFER_BYTES}

    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        options = f"-d -q -F @LOG -I eth0 -B {SOCKET_BUFFER_BYTES} -U {index + 1:#010x}"
        return ["uftpd", *options.split(), "-D", self.get_copy_directory(index)]

    def start_sender(self) -> Process:
        self._file_count = len(list_files(self.trial.source_directory))
        rate = self.get_send_rate()
        client_ids = ",".join(f"{index + 1:#010x}" for index in range(self.case.receiver_count))
        command: list[Argument] = ["uftp", "-I", "eth0", "-H", client_ids, "-R", rate // 1000 if rate else -1]
        command += ["-b", self.settings["block"], "-r", self.settings["round-trip"], "-B", self.settings["socket"]]
        command += ["-s", 50, "-x", 1, *(["-z"] if self.case.changed_fraction else [])]
        return self.start_process(self.sender_host, [*command, *sorted(self.trial.source_directory.iterdir())])

    def is_copy_complete(self, index: int) -> bool:
        return self.receivers[index].read_log().count("RESULT;") >= self._file_count


class UdpcastDriver(PeerDriver):
    ready_marker = "UDP receiver for"
    complete_marker = "Transfer complete"
    _common_options = ("--interface", "eth0", "--nokbd", "--no-progress")

    def get_default_settings(self) -> dict[str, object]:
        parity = _count_parity_packets(self.case, 128, 2)
        return {"rate-factor": 0.99, "fec": f"8x{parity}/128" if parity else "", "slice-size": "" if parity else 1024}

    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        output_path = self.get_copy_directory(index) / SINGLE_FILE_NAME
        return ["udp-receiver", *self._common_options, "--nosync", "--rcvbuf", SOCKET_BUFFER_BYTES, "-f", output_path]

    def start_sender(self) -> Process:
        command: list[Argument] = ["udp-sender", *self._common_options, "--full-duplex", "--file", self.source_file]
        command += ["--min-receivers", self.case.receiver_count, "--rexmit-hello-interval", 50]
        command += [f"--{name}={self.settings[name]}" for name in ("fec", "slice-size") if self.settings[name]]
        if rate := self.get_send_rate():
            command += ["--max-bitrate", rate]
        return self.start_process(self.sender_host, command)


class NormDriver(PeerDriver):
    _unlimited_rate = 20 * 10**9

    def get_default_settings(self) -> dict[str, object]:
        return {
            "rate-factor": 0.97,
            "segment": 1432,
            "block": 64,
            "parity": _count_parity_packets(self.case, 64, 7),
            "proactive": _count_parity_packets(self.case, 64, 3.5),
            "socket": 2_000_000,
            "round-trip": self.case.site_round_trip_seconds + 0.01,
            "backoff": 4,
        }

    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        output_path = self.get_copy_directory(index) / SINGLE_FILE_NAME
        return [build_program("norm_client", "-lnorm"), "receive", index + 2, output_path]

    def start_sender(self) -> Process:
        command: list[Argument] = [build_program("norm_client", "-lnorm"), "send", self.source_file]
        command.append(self.get_send_rate() or self._unlimited_rate)
        names = ("segment", "block", "parity", "proactive", "socket", "round-trip", "backoff")
        return self.start_process(self.sender_host, command + [self.settings[name] for name in names])


class LibtorrentDriver(PeerDriver):
    """Creating the torrent, which hashes the whole file, and starting the seed are not timed."""

    def get_default_settings(self) -> dict[str, object]:
        return {"piece-kib": 256, "connections": 3, "seed-connections": 2, "request-queue": 500, "sequential": 0}

    def start_receivers(self) -> list[Process]:
        self._torrent_path = self.trial.directory / "data.torrent"
        write_torrent(self.source_file, int(self.settings["piece-kib"]) << 10, self._torrent_path)
        peers = self.receiver_hosts[::max(self.case.receiver_count // int(self.settings["seed-connections"]), 1)]
        addresses = [host.address for host in [self.sender_host, *peers]]
        self._seed = self.start_process(self.sender_host, self._make_command([self.trial.source_directory, *addresses]))
        self.wait_until_ready(self._seed)
        return super().start_receivers()

    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        count = self.case.receiver_count
        connection_count = int(self.settings["connections"])
        distances = [max(step + 1, round((count / 2) ** (step / connection_count))) for step in range(connection_count)]
        addresses = dict.fromkeys(self.receiver_hosts[(index + step) % count].address for step in [0, *distances])
        return self._make_command([self.get_copy_directory(index), *addresses])

    def start_sender(self) -> Process:
        for process in [self._seed, *self.receivers]:
            process.send_signal(signal.SIGUSR1)
        return self._seed

    def _make_command(self, arguments: Sequence[Argument]) -> list[Argument]:
        return [sys.executable, "-m", "bench.torrent_client", json.dumps(self.settings), self._torrent_path, *arguments]


class RsyncDriver(_SynchronizingDriver):
    """One rsync client per receiver, all at once, each to an unencrypted rsync daemon."""

    ready_marker = "listening on port"

    def get_default_settings(self) -> dict[str, object]:
        return {"options": "--fuzzy --delete-delay"}

    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        config_path = self.trial.directory / f"rsyncd-{index}.conf"
        module = f"[copy]\npath = {self.get_copy_directory(index)}\nread only = no\nuid = 0\ngid = 0\n"
        config_path.write_text(f"reverse lookup = no\n{module}")
        log_path = self.trial.log_directory / f"{self.receiver_hosts[index].name}.log"
        return ["rsync", "--daemon", "--no-detach", f"--config={config_path}", f"--log-file={log_path}"]

    def start_sender(self) -> Process:
        targets_path = self.trial.directory / "targets"
        targets_path.write_text("".join(f"rsync://{host.address}/copy\n" for host in self.receiver_hosts))
        client = ["rsync", "--archive", *self.settings["options"].split(), f"{self.trial.source_directory}/"]
        self._sender = self.start_process(self.sender_host, ["xargs", "-a", targets_path, "-n1", "-P0", *client])
        return self._sender

    def is_copy_complete(self, index: int) -> bool:
        return not self._sender.is_running()

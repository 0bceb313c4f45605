"""Runs the peers for fast links, mbuffer and MPI. Both relay one file along a TCP chain, and sync each copy."""

import os
import re
import shlex
import sys
from collections.abc import Sequence

from bench.drivers.base import PeerDriver, Trial
from bench.workloads import SINGLE_FILE_NAME
from tools.testbed.polling import wait_until
from tools.testbed.processes import Argument, Process

PORT = 7600


class _ChainDriver(PeerDriver):
    def __init__(self, trial: Trial, settings: dict[str, str]) -> None:
        super().__init__(trial, settings)
        # Without loss, Reno is as fast as any controller, and BBR's pacing timers cost CPU time.
        variable = "net.ipv4.tcp_congestion_control"
        for host in trial.network.hosts:
            previous_value = host.run_script(f"sysctl -n {variable}", f"sysctl -q {variable}=reno").strip()
            trial.resources.callback(host.run_script, f"sysctl -q {variable}={previous_value}")


class MbufferDriver(_ChainDriver):
    def get_default_settings(self) -> dict[str, object]:
        return {"block": "1M", "buffer": "16M"}

    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        copy_path = shlex.quote(str(self.get_copy_directory(index) / SINGLE_FILE_NAME))
        return self._make_command(f"-I {PORT} {self._format_output_option(index + 1)} -o {copy_path}")

    def start_receivers(self) -> list[Process]:
        """mbuffer connects to its output when it starts, so the chain starts from its end."""
        for index, host in reversed(list(enumerate(self.receiver_hosts))):
            self.get_copy_directory(index).mkdir()
            self.receivers.insert(0, self.start_process(host, self.make_receiver_command(index)))
            wait_until(lambda: host.run_script(f"ss -Hlt sport = {PORT}"), f"{host.name} listens")
        return self.receivers

    def start_sender(self) -> Process:
        options = f"-i {shlex.quote(str(self.source_file))} {self._format_output_option(0)}"
        self._sender = self.start_process(self.sender_host, self._make_command(options))
        return self._sender

    def read_cpu_seconds(self) -> list[float]:
        self._sender.wait_for_exit()
        logs = [process.read_log() for process in [self._sender, *self.receivers]]
        return [sum(map(float, log.partition(self.complete_marker)[2].split())) for log in logs]

    def _format_output_option(self, index: int) -> str:
        return "".join(f"-O {host.address}:{PORT}" for host in self.receiver_hosts[index:index + 1])

    def _make_command(self, options: str) -> list[Argument]:
        """mbuffer syncs an output file before it exits."""
        command = f"mbuffer -q -4 -s {self.settings['block']} -m {self.settings['buffer']} {options}"
        return ["env", "LC_ALL=C", f"TIMEFORMAT={self.complete_marker} %U %S", "bash", "-c", f"time {command}"]


class MpiDriver(_ChainDriver):
    """Open MPI's pipelined MPI_Bcast over TCP, with one rank on each host. Starting the ranks is not timed."""

    def get_default_settings(self) -> dict[str, object]:
        return {"segment": 1 << 20}

    def make_receiver_command(self, index: int) -> Sequence[Argument]:
        return self.receiver_hosts[index].wrap_command(["unshare", "--uts", "sh", "-c"])

    def start_receivers(self) -> list[Process]:
        self._trigger_path = self.trial.directory / "trigger"
        os.mkfifo(self._trigger_path)
        parameters = {
            "plm_rsh_agent": self._write_launch_agent(),
            "plm_rsh_no_tree_spawn": 1,
            "rtc": "^hwloc",
            "pml": "ob1",
            "btl": "tcp,self",
            "btl_tcp_if_include": self.sender_host.interface,
            "coll_tuned_use_dynamic_rules": 1,
            "coll_tuned_bcast_algorithm": "pipeline",
            "coll_tuned_bcast_algorithm_segmentsize": self.settings["segment"],
        }
        command: list[Argument] = ["mpirun", "--allow-run-as-root", "--bind-to", "none"]
        command += ["--host", ",".join(host.address for host in self.trial.network.hosts)]
        command += [word for name, value in parameters.items() for word in ("--mca", name, str(value))]
        command += [sys.executable, "-m", "bench.mpi_broadcast", self._trigger_path, self.source_file]
        for index in range(self.case.receiver_count):
            self.get_copy_directory(index).mkdir()
            command.append(self.get_copy_directory(index) / SINGLE_FILE_NAME)
        self._launcher = self.start_process(self.sender_host, command)
        self.wait_until_ready(self._launcher)
        self.receivers = [self._launcher] * self.case.receiver_count
        return self.receivers

    def start_sender(self) -> Process:
        self._trigger_path.write_bytes(b"")
        return self._launcher

    def read_cpu_seconds(self) -> list[float]:
        self._launcher.wait_for_exit()
        return list(map(float, re.findall(f"{self.complete_marker} (.*)", self._launcher.read_output())[0].split()))

    def _write_launch_agent(self) -> str:
        """Returns mpirun's substitute for ssh. Ranks with equal host names would count as one host."""
        branches = "".join(
            f'{host.address}) shift; exec {shlex.join(map(str, self.make_receiver_command(index)))} '
            f'"hostname {host.name}; $*";;\n'
            for index, host in enumerate(self.receiver_hosts)
        )
        path = self.trial.directory / "launch-agent"
        path.write_text(f"#!/bin/sh\ncase $1 in\n{branches}esac\nexit 1\n")
        path.chmod(0o755)
        return str(path)

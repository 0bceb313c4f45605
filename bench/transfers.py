"""Runs the tools of a case alternately on one network."""

import contextlib
import re
import secrets
import shutil
import tempfile
import time
from pathlib import Path

from bench.cases import Case
from bench.drivers import create_driver
from bench.drivers.base import Driver, Trial
from bench.drivers.treecast import DATASET_NAME, TreecastDriver
from bench.measurement import Measurement
from bench.results import RunResult, Runs
from bench.scenarios import Push, Scenario
from bench.usage import count_busy_cpus
from bench.workloads import change_dataset, create_source
from tools.testbed.layout import SENDER_NAME, place_receivers
from tools.testbed.namespaces import HostSpec, Network
from tools.testbed.tmpfs import mount_tmpfs


def create_network(case: Case) -> Network:
    placements = place_receivers(case.receiver_count, case.site_count)
    specs = [HostSpec(SENDER_NAME, case.rate, mtu=case.mtu, site=placements[0].site)]
    for index, placement in enumerate(placements):
        rate = case.rate if index < case.healthy_receiver_count else case.slow_receiver_rate
        specs.append(HostSpec(placement.name, rate, case.loss, mtu=case.mtu, site=placement.site))
    return Network(specs, case.offloads, site_round_trip_seconds=case.site_round_trip_seconds, coalescing=True)


def _prepare_change(driver: Driver, changed_bytes: int, seed: int) -> None:
    hosts = driver.trial.network.hosts
    for host in hosts:
        host.set_rate(None)
    driver.install_previous_version()
    for host in hosts:
        host.set_rate(host.spec.rate)
    time.sleep(1)  # UFTP and rsync compare modification times in whole seconds.
    change_dataset(driver.trial.source_directory, changed_bytes, seed)


def _run_scenario(scenario: Scenario, driver: Driver, timeout_seconds: float, result: RunResult) -> None:
    if not isinstance(driver, TreecastDriver) or not driver.uses_network:
        raise RuntimeError(f"a scenario needs treecast-relay or treecast-multicast, not {result.tool}")
    push = Push(driver, timeout_seconds)
    count_busy_cpus()
    result.seconds, result.figures = scenario.run_push(push)
    result.busy_cpu_count = count_busy_cpus()
    wrong_copies = driver.cluster.find_wrong_copies(push.source_directory, DATASET_NAME, list(push.completion_seconds))
    result.status = "wrong copy" if wrong_copies else "ok"
    result.detail = ", ".join(wrong_copies)


def _run_trial(tool: str, trial: Trial, seed: int, timeout_seconds: float, scenario: Scenario | None) -> RunResult:
    result = RunResult(tool, "failed")
    try:
        with trial.resources:
            driver = create_driver(tool, trial)
            result.settings = driver.settings
            receivers = driver.start_receivers()
            if trial.case.changed_fraction:
                _prepare_change(driver, int(trial.case.changed_fraction * trial.case.size_bytes), seed)
            if scenario:
                _run_scenario(scenario, driver, timeout_seconds, result)
            else:
                Measurement(driver, [receiver.pid for receiver in receivers], result).measure_transfer(timeout_seconds)
    except (RuntimeError, TimeoutError) as error:
        result.status, result.detail = "failed", str(error)
    return result


def run_case(
    case: Case, work_directory: Path, log_directory: Path, timeout_seconds: float, scenario: Scenario | None = None
) -> Runs:
    """Each round has new data, and each run has empty directories. Keeps the logs of unsuccessful runs."""
    mount = mount_tmpfs(work_directory / "memory", case.tmpfs_bytes, case.has_huge_pages)
    with mount as tmpfs, create_network(case) as network:
        source_directory = tmpfs / "source"
        for round_index in range(-case.warmup_count, case.run_count):
            seed = secrets.randbits(48)
            for tool_index, tool in enumerate(case.tools):
                if tool_index == 0 or case.changed_fraction:
                    shutil.rmtree(source_directory, ignore_errors=True)
                    create_source(case, source_directory, seed)
                logs = Path(tempfile.mkdtemp(prefix=re.sub(r"\W", "-", f"{tool}-{round_index}-"), dir=log_directory))
                with tempfile.TemporaryDirectory(dir=work_directory if case.stores_on_disk else tmpfs) as directory:
                    trial = Trial(case, network, source_directory, Path(directory), logs, contextlib.ExitStack())
                    result = _run_trial(tool, trial, seed, timeout_seconds, scenario)
                if result.status == "ok":
                    shutil.rmtree(logs)
                if round_index >= 0 or result.status != "ok":
                    yield result

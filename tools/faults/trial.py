"""One run of a scenario: its variant, its clusters and its findings."""

import contextlib
import dataclasses
import math
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from tools.testbed.cluster import Cluster
from tools.testbed.datasets import generate_dataset
from tools.testbed.spec import ClusterSpec, DataPath

MB = 1_000_000
MBIT = 1_000_000
TREE_OPTIONS: dict[str, tuple[str, ...]] = {"striped": (), "classic": ("--stripes", "1", "--max-children", "32")}
FANOUT_LAYER_PATHS = (DataPath.FANOUT, DataPath.RELAY)
NAMESPACE_PATHS = (DataPath.MULTICAST, DataPath.NAMESPACE_RELAY)

Value = TypeVar("Value")


@dataclass(frozen=True)
class Variant:
    data_path: DataPath
    tree_shape: str = "striped"
    is_small: bool = False
    seed: int = 1
    steady_duration_s: float = 1800
    repeat_count: int = 20
    tmpfs_bytes: int | None = None
    work_directory: Path | None = None
    saved_log_directory: Path | None = None


@dataclass
class Findings:
    figures: dict[str, float] = field(default_factory=dict)
    violations: list[str] = field(default_factory=list)  # Wrong behaviour, at any size and on any machine.
    missed_limits: list[str] = field(default_factory=list)  # Limits on speed and cost, which apply at full size.
    missed_goals: list[str] = field(default_factory=list)  # Targets at full size that do not fail the run.


class Trial:
    """The context that a scenario runs in."""

    def __init__(self, variant: Variant, resources: contextlib.ExitStack) -> None:
        self.variant = variant
        self.resources = resources
        self.findings = Findings()
        self._dataset_count = 0

    def select_size(self, full: Value, small: Value) -> Value:
        return small if self.variant.is_small else full

    def create_cluster(self, spec: ClusterSpec) -> Cluster:
        """Returns a cluster of `spec` with the variant's data path, tree shape and storage. Starts no receiver."""
        variant = self.variant
        sender_options = spec.sender_options + TREE_OPTIONS[variant.tree_shape]
        spec = dataclasses.replace(
            spec, data_path=variant.data_path, tmpfs_bytes=variant.tmpfs_bytes, sender_options=sender_options
        )
        cluster = self.resources.enter_context(Cluster(spec, variant.work_directory, variant.saved_log_directory))
        if variant.data_path in FANOUT_LAYER_PATHS:
            count_drops = cluster.get_fanout().count_overload_drops
            self.resources.callback(lambda: self.record_figure("fanout_overload_drops", count_drops()))
        return cluster

    def start_cluster(self, spec: ClusterSpec) -> Cluster:
        cluster = self.create_cluster(spec)
        cluster.start_receivers()
        return cluster

    def generate_source(self, cluster: Cluster, total_bytes: int) -> Path:
        """Returns a new dataset that shares no content with this trial's earlier ones."""
        self._dataset_count += 1
        directory = cluster.directory / f"source{self._dataset_count}"
        return generate_dataset(directory, total_bytes, seed=self.variant.seed * 1000 + self._dataset_count)

    def check_condition(self, is_met: object, violation: str) -> None:
        if not is_met:
            self.findings.violations.append(violation)

    def record_figure(self, name: str, value: float, minimum: float = -math.inf, maximum: float = math.inf) -> None:
        """Records a figure and, at full size, whether it is outside the limits `minimum` and `maximum`."""
        self.findings.figures[name] = round(value, 4)
        if not self.variant.is_small and not minimum <= value <= maximum:
            limit = f"at least {minimum:g}" if value < minimum else f"at most {maximum:g}"
            self.findings.missed_limits.append(f"{name} is {value:.4g}, expected {limit}")

    def check_goal(self, figure_name: str, maximum: float) -> None:
        if not self.variant.is_small and (value := self.findings.figures[figure_name]) > maximum:
            self.findings.missed_goals.append(f"{figure_name} is {value:.4g}, above the goal of {maximum:g}")


@dataclass(frozen=True)
class Scenario:
    function: Callable[[Trial], None]
    data_paths: tuple[DataPath, ...] = FANOUT_LAYER_PATHS + NAMESPACE_PATHS  # The first is the default.

    def run_trial(self, variant: Variant) -> Findings:
        """A timeout, a crashed process and a failed command are violations too."""
        trial = Trial(variant, contextlib.ExitStack())
        try:
            with trial.resources:
                self.function(trial)
        except (TimeoutError, RuntimeError, subprocess.SubprocessError) as error:
            trial.findings.violations.append(f"aborted: {error}")
        return trial.findings

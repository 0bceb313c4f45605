"""Runs fault scenarios on real processes and prints one line of JSON for each.

The exit code is 1 if a promise was violated or a limit was missed.
"""

import argparse
import dataclasses
import json
import signal
import sys
from pathlib import Path

from tools.faults.scenarios import SCENARIOS
from tools.faults.trial import TREE_OPTIONS, Variant
from tools.testbed.spec import DataPath


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.faults", description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=[*SCENARIOS, "all"], metavar="SCENARIO", help="%(choices)s")
    parser.add_argument("--data-path", type=DataPath, choices=list(DataPath), help="default: the scenario's first")
    parser.add_argument("--tree", choices=TREE_OPTIONS, default=Variant.tree_shape)
    parser.add_argument("--small", action="store_true", help="run at the test suite's size, without speed limits")
    parser.add_argument("--seed", type=int, default=Variant.seed, help="seeds the data and the random faults")
    parser.add_argument("--steady-duration-s", type=float, default=Variant.steady_duration_s, help="of stream-steady")
    parser.add_argument("--repeat-count", type=int, default=Variant.repeat_count, help="the rounds of standby")
    parser.add_argument("--tmpfs-gb", type=int, help="store the copies on a tmpfs of this size (needs root)")
    parser.add_argument("--work-dir", type=Path, help="parent of the temporary directory (default: $TMPDIR)")
    parser.add_argument("--log-dir", type=Path, help="keep each scenario's logs and record in a subdirectory")
    arguments = parser.parse_args()
    supported = [name for name, entry in SCENARIOS.items() if arguments.data_path in (None, *entry.data_paths)]
    if "all" in arguments.scenarios:
        arguments.scenarios = supported
    if unsupported := [name for name in arguments.scenarios if name not in supported]:
        parser.error(f"--data-path {arguments.data_path} is not supported by {', '.join(unsupported)}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Clean up as for Ctrl-C.
    has_failed = False
    for name in arguments.scenarios:
        variant = Variant(
            data_path=arguments.data_path or SCENARIOS[name].data_paths[0],
            tree_shape=arguments.tree,
            is_small=arguments.small,
            seed=arguments.seed,
            steady_duration_s=arguments.steady_duration_s,
            repeat_count=arguments.repeat_count,
            tmpfs_bytes=arguments.tmpfs_gb and arguments.tmpfs_gb * 10**9,
            work_directory=arguments.work_dir,
            saved_log_directory=arguments.log_dir and arguments.log_dir / name,
        )
        findings = SCENARIOS[name].run_trial(variant)
        has_passed = not findings.violations and not findings.missed_limits
        has_failed |= not has_passed
        header = {"scenario": name, "data_path": variant.data_path, "tree": variant.tree_shape, "seed": variant.seed}
        print(json.dumps({**header, "passed": has_passed, **dataclasses.asdict(findings)}), flush=True)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())

"""Upgrades a fleet of real processes from an earlier release to $TREECAST_BINARY, by default build/treecast.

It prints each step. The exit code is 1 if a command fails, a member is ejected or a copy is wrong.
"""

import argparse
import os
import signal
import sys
from pathlib import Path

from tools.testbed.cluster import Cluster
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import ClusterSpec, DataPath
from tools.upgrade.rolling_upgrade import RollingUpgrade

MIN_RECEIVER_COUNT = 4  # Each release keeps a complete member while another is wiped.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.upgrade", description=__doc__)
    parser.add_argument("earlier_binary", type=Path, metavar="EARLIER_BINARY")
    parser.add_argument("--receivers", type=int, default=8, help="default: %(default)s")
    parser.add_argument("--data-path", type=DataPath, choices=list(DataPath), default=DataPath.LOOPBACK)
    parser.add_argument("--log-dir", type=Path, help="keep the logs in this directory")
    arguments = parser.parse_args()
    if not arguments.earlier_binary.is_file() or not os.access(arguments.earlier_binary, os.X_OK):
        parser.error(f"EARLIER_BINARY {arguments.earlier_binary} is not an executable file")
    if arguments.receivers < MIN_RECEIVER_COUNT:
        parser.error(f"--receivers is {arguments.receivers}, but must be at least {MIN_RECEIVER_COUNT}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Clean up as for Ctrl-C.
    spec = ClusterSpec(arguments.receivers, arguments.data_path, site_count=2)
    try:
        with Cluster(spec, saved_log_directory=arguments.log_dir) as cluster:
            RollingUpgrade(cluster, arguments.earlier_binary.resolve(), get_binary_path()).run_steps()
    except (RuntimeError, TimeoutError, BrokenPipeError) as error:
        print(f"failed: {error}", file=sys.stderr)
        return 1
    print("passed")
    return 0


if __name__ == "__main__":
    sys.exit(main())

"""The tools that a benchmark can run."""

from collections.abc import Callable
from functools import partial

from bench.drivers.base import Driver, Trial
from bench.drivers.chains import MbufferDriver, MpiDriver
from bench.drivers.peers import LibtorrentDriver, NormDriver, RsyncDriver, UdpcastDriver, UftpDriver
from bench.drivers.treecast import TreecastDriver
from tools.testbed.spec import DataPath

DRIVERS: dict[str, Callable[[Trial, dict[str, str]], Driver]] = {
    "treecast-multicast": partial(TreecastDriver, DataPath.MULTICAST),
    "treecast-relay": partial(TreecastDriver, DataPath.NAMESPACE_RELAY),
    "treecast-fanout": partial(TreecastDriver, DataPath.FANOUT),
    "uftp": UftpDriver,
    "udpcast": UdpcastDriver,
    "norm": NormDriver,
    "libtorrent": LibtorrentDriver,
    "rsync": RsyncDriver,
    "mbuffer": MbufferDriver,
    "mpi": MpiDriver,
}


def create_driver(tool: str, trial: Trial) -> Driver:
    """`tool` is NAME or NAME:SETTING=VALUE,SETTING=VALUE."""
    name, _, assignments = tool.partition(":")
    return DRIVERS[name](trial, dict(assignment.split("=", 1) for assignment in assignments.split(",") if assignment))

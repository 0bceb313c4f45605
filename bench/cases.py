"""The named transfer cases."""

from dataclasses import dataclass, replace

from tools.testbed.namespaces import Offloads

MB = 10**6
GB = 10**9
MBIT = 10**6
GBIT = 10**9

TREECAST = ("treecast-multicast", "treecast-relay")
PEERS = ("uftp", "udpcast", "norm", "libtorrent")


@dataclass(frozen=True)
class Case:
    """A network, a dataset and the tools that carry it."""

    receiver_count: int
    rate: int | None  # Bit/s in each direction of every host's link.
    size_bytes: int
    loss: float = 0.0
    tools: tuple[str, ...] = TREECAST + PEERS
    run_count: int = 3
    warmup_count: int = 0  # Untimed runs of each tool, which fill the hosts' ARP caches.
    file_count: int = 1  # Several files have heavy-tailed sizes.
    changed_fraction: float | None = None  # If set, receivers hold a previous version that differs by this fraction.
    site_count: int = 1
    site_round_trip_seconds: float = 0.0
    slow_receiver_rate: int | None = None  # Applies to the last receiver, which is then neither awaited nor checked.
    offloads: Offloads = Offloads.TRANSMIT
    mtu: int = 1500
    stores_on_disk: bool = False  # The source is always on a tmpfs.
    has_huge_pages: bool = False  # Of the tmpfs. With small pages, one file takes about 10 Gbit/s at most.
    cpu_count: int = 4  # CPUs that bench.suite reserves.

    @property
    def t1_seconds(self) -> float | None:
        return self.size_bytes * 8 / self.rate if self.rate else None

    @property
    def timeout_seconds(self) -> float:
        return max(3 * (self.t1_seconds or 0), 60)

    @property
    def healthy_receiver_count(self) -> int:
        return self.receiver_count - bool(self.slow_receiver_rate)

    @property
    def tmpfs_bytes(self) -> int:
        version_count = 2 if self.changed_fraction else 1
        copy_count = 1 + (0 if self.stores_on_disk else self.receiver_count * version_count)
        return copy_count * (int(self.size_bytes * 1.02) + self.file_count * 4096) + GB


_SLOW_LINKS = Case(32, 100 * MBIT, 250 * MB, cpu_count=8)
_FAST_LINKS = Case(8, GBIT, 2500 * MB, cpu_count=10)
_UNSHAPED = Case(4, None, 2 * GB, offloads=Offloads.ON, cpu_count=16)
_UNSHAPED_CHAIN = Case(3, None, 4 * GB, run_count=1, offloads=Offloads.ON, cpu_count=12)
_FAST_CASES = {
    "fast-relay": replace(_UNSHAPED_CHAIN, tools=("treecast-relay", "mbuffer")),
    "fast-multicast": replace(_UNSHAPED_CHAIN, tools=("treecast-multicast", "mbuffer")),
}
_HEAD_KILL_TOOLS = tuple(f"{tool}:kill-head-at=0.4" for tool in TREECAST)

CASES: dict[str, Case] = {
    **{f"8x1gbit-loss{percent}": replace(_FAST_LINKS, loss=percent / 100) for percent in (5, 1, 0)},
    **{f"32x100mbit-loss{percent}": replace(_SLOW_LINKS, loss=percent / 100) for percent in (5, 1, 0)},
    "three-sites": Case(
        12, 100 * MBIT, 250 * MB, 0.01, site_count=3, site_round_trip_seconds=0.04, slow_receiver_rate=25 * MBIT
    ),
    "disk-40gb": Case(1, GBIT, 40 * GB, 0, TREECAST[:1], run_count=1, file_count=64, stores_on_disk=True, cpu_count=3),
    "unshaped": _UNSHAPED,
    "unshaped-8gb": replace(_UNSHAPED, size_bytes=8 * GB, tools=(*TREECAST, "libtorrent"), cpu_count=24),
    "unshaped-jumbo": replace(_UNSHAPED, size_bytes=8 * GB, tools=TREECAST[:1], file_count=16, mtu=9000, cpu_count=24),
    **_FAST_CASES,
    "fast-peers": replace(_UNSHAPED_CHAIN, tools=("mbuffer", "mpi")),
    **{
        f"{name}-no-gro": replace(case, size_bytes=GB, offloads=Offloads.TRANSMIT) for name, case in _FAST_CASES.items()
    },
    **{f"{name}-disk": replace(case, size_bytes=2 * GB, stores_on_disk=True) for name, case in _FAST_CASES.items()},
    "cpu-per-byte": replace(_UNSHAPED, rate=GBIT, tools=TREECAST, stores_on_disk=True, cpu_count=8),
    "change-2-percent": Case(
        3, GBIT, 4 * GB, 0, (TREECAST[0], "uftp", "rsync"), file_count=64, changed_fraction=0.02, cpu_count=7
    ),
    "head-kill": replace(_SLOW_LINKS, loss=0.01, tools=_HEAD_KILL_TOOLS),
    "disk-4gb": Case(1, GBIT, 4 * GB, 0, TREECAST[:1], file_count=64, stores_on_disk=True, cpu_count=3),
    "small-files": Case(4, GBIT, 400 * MB, 0, (TREECAST[0], "rsync"), file_count=100_000, cpu_count=6),
    "1kb-to-300": Case(300, None, 1000, 0, TREECAST, warmup_count=1, cpu_count=12),
}

"""The kernel's cumulative counters of a host: CPU time, network traffic and disk traffic."""

import contextlib
import fcntl
import os
import socket
import struct
from pathlib import Path

_SIOCGIFADDR = 0x8915
_SECTOR_BYTES = 512


def _find_interface(ip_address: str) -> str | None:
    """Returns the interface whose primary address is `ip_address`."""
    with socket.socket(type=socket.SOCK_DGRAM) as endpoint:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):
                reply = fcntl.ioctl(endpoint, _SIOCGIFADDR, struct.pack("40s", name.encode()))
                if socket.inet_ntoa(reply[20:24]) == ip_address:
                    return name
    return None


def _read_cpu_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = (int(count) / os.sysconf("SC_CLK_TCK") for count in ticks)
    return {"busy_s": user + nice + system + irq + softirq, "idle_s": idle, "iowait_s": iowait, "steal_s": steal}


class HostCounters:
    """Omits the counters of an interface or disk that cannot be identified, such as those of a tmpfs."""

    def __init__(self, ip_address: str, data_directory: Path) -> None:
        self._interface = _find_interface(ip_address)
        device = data_directory.stat().st_dev
        self._disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def read_counters(self) -> dict[str, float]:
        return _read_cpu_counters() | self._read_network_counters() | self._read_disk_counters()

    def _read_network_counters(self) -> dict[str, float]:
        for line in Path("/proc/net/dev").read_text().splitlines():
            name, _, fields = line.partition(":")
            if name.strip() == self._interface:
                return {"received_mb": int(fields.split()[0]) / 1e6, "sent_mb": int(fields.split()[8]) / 1e6}
        return {}

    def _read_disk_counters(self) -> dict[str, float]:
        if not self._disk_path.exists():
            return {}
        fields = list(map(int, self._disk_path.read_text().split()))
        return {
            "disk_read_mb": fields[2] * _SECTOR_BYTES / 1e6,
            "disk_written_mb": fields[6] * _SECTOR_BYTES / 1e6,
            "disk_busy_s": fields[9] / 1000,
        }

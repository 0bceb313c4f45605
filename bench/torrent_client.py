"""A libtorrent peer without trackers or discovery. Prints "ready", connects on SIGUSR1, and prints "complete"."""

import argparse
import json
import signal
import time
from pathlib import Path
from typing import Any

import libtorrent  # type: ignore[import]

PORT = 6881


def write_torrent(source_file: Path, piece_bytes: int, torrent_path: Path) -> None:
    files = libtorrent.file_storage()
    libtorrent.add_files(files, str(source_file))
    torrent = libtorrent.create_torrent(files, piece_bytes, flags=libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(torrent, str(source_file.parent))
    torrent_path.write_bytes(libtorrent.bencode(torrent.generate()))


def create_session(address: str, request_queue_length: int) -> Any:
    disabled_features = ("dht", "lsd", "upnp", "natpmp", "incoming_utp", "outgoing_utp")
    return libtorrent.session(
        {
            **{f"enable_{feature}": False for feature in disabled_features},
            "listen_interfaces": f"{address}:{PORT}",
            "dht_bootstrap_nodes": "",
            "out_enc_policy": int(libtorrent.enc_policy.disabled),
            "unchoke_slots_limit": -1,
            "max_out_request_queue": request_queue_length,
            "send_buffer_watermark": 4 << 20,
            "send_buffer_low_watermark": 1 << 20,
            "tick_interval": 100,
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", type=json.loads)
    parser.add_argument("torrent")
    parser.add_argument("directory", type=Path, help="a peer whose directory is not empty is the seed")
    parser.add_argument("address")
    parser.add_argument("peers", nargs="*")
    arguments = parser.parse_args()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    session = create_session(arguments.address, int(arguments.settings["request-queue"]))
    parameters = libtorrent.add_torrent_params()
    parameters.ti = libtorrent.torrent_info(arguments.torrent)
    parameters.save_path = str(arguments.directory)
    parameters.flags = libtorrent.torrent_flags.seed_mode if any(arguments.directory.iterdir()) else 0
    if int(arguments.settings["sequential"]):
        parameters.flags |= libtorrent.torrent_flags.sequential_download
    torrent = session.add_torrent(parameters)
    while torrent.status().state not in (libtorrent.torrent_status.downloading, libtorrent.torrent_status.seeding):
        time.sleep(0.02)
    print("ready", flush=True)
    signal.sigwait([signal.SIGUSR1])
    for peer in arguments.peers:
        torrent.connect_peer((peer, PORT))
    while not torrent.status(0).is_seeding:
        time.sleep(0.05)
    print("complete", flush=True)
    signal.pause()


if __name__ == "__main__":
    main()

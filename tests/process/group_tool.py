"""Captures a test cluster's multicast datagrams, or replays them. Runs inside one of its network namespaces.

Usage: group_tool.py capture|replay GROUP:PORT FILE. The file holds one datagram per line, in hexadecimal.
"""

import random
import socket
import sys
import time


def capture_datagrams(udp_socket, group, path):
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    udp_socket.bind(group)
    udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(group[0]) + bytes(4))
    with open(path, "w", buffering=1) as file:
        while True:
            file.write(udp_socket.recv(65536).hex() + "\n")


def replay_datagrams(udp_socket, group, path):
    """Sends each datagram unchanged, truncated, and with a random suffix in place of its own."""
    generator = random.Random(1)
    with open(path) as file:
        for datagram in map(bytes.fromhex, file):
            prefix = datagram[: generator.randrange(len(datagram))]
            for variant in datagram, prefix, prefix + generator.randbytes(len(datagram) - len(prefix)):
                udp_socket.sendto(variant, group)
            time.sleep(0.001)


if __name__ == "__main__":
    action, group_text, capture_path = sys.argv[1:]
    address, port = group_text.split(":")
    run_action = {"capture": capture_datagrams, "replay": replay_datagrams}[action]
    run_action(socket.socket(type=socket.SOCK_DGRAM), (address, int(port)), capture_path)

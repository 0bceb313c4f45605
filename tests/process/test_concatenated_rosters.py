"""A roster that `cat` has joined from one file for each site."""

import pytest

from support import DATASET, generate_source, get_ejections
from tools.testbed.spec import DataPath

HEADER = "name,address,site,rack"


@pytest.mark.parametrize(
    "first_header, second_header",
    [
        pytest.param(HEADER, HEADER, id="equal"),
        pytest.param("\ufeff" + HEADER, "\ufeff" + HEADER, id="byte_order_mark"),
        pytest.param(HEADER, HEADER.title(), id="letter_case"),
    ],
)
def test_repeated_header_is_not_a_member(start_cluster, first_header, second_header):
    # The network namespaces confine any name lookup.
    cluster = start_cluster(data_path=DataPath.MULTICAST)
    _, first_row, *other_rows = cluster.roster_path.read_text().splitlines()
    lines = [first_header, first_row, second_header, *other_rows]
    cluster.roster_path.write_bytes("".join(line + "\r\n" for line in lines).encode())

    sender = cluster.start_send(generate_source(cluster), DATASET, "--eject-after", "10s")
    exit_code = sender.wait_for_exit()
    report = sender.read_report()
    assert sorted(report["delivered"]) == [receiver.name for receiver in cluster.receivers]
    assert (exit_code, get_ejections(report)) == (0, {})

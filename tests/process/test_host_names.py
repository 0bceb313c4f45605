"""A receiver without --name finds its host name in the roster."""

import subprocess

import pytest
from support import DATASET, generate_source, get_ejections

from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


@pytest.mark.parametrize(
    ("host_name", "roster_names", "expected_ejections"),
    [
        ("node0.cluster.test", ["node0"], {}),
        ("NODE0", ["node0"], {}),
        ("node0", ["Node0.cluster.test"], {}),
        ("node0", ["node0", "node0.east"], {"node0.east": "never_seen"}),
        ("node0.west", ["node0.east"], {"node0.east": "wrong_name"}),
        ("node0", ["node0.east", "node0.west"], {"node0.east": "wrong_name", "node0.west": "never_seen"}),
    ],
)
def test_host_name_matches_if_unambiguous(create_cluster, host_name, roster_names, expected_ejections):
    if subprocess.run(["unshare", "--uts", "true"], capture_output=True).returncode != 0:
        pytest.skip("setting the host name requires root")
    cluster = create_cluster(4, data_path=DataPath.LOOPBACK)
    *voters, unnamed = cluster.receivers
    rows = [(voter.name, voter.address) for voter in voters]
    rows += zip(roster_names, [unnamed.address, "unresolvable..host"])
    lines = [f"{name},{address},{unnamed.placement.site}\n" for name, address in rows]
    cluster.roster_path.write_text("".join(["name,address,site\n", *lines]))
    command = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name, get_binary_path(), "receive"]
    command += ["--key", cluster.key_directory / "receiver.key", "--data-dir", unnamed.data_directory]
    cluster.start_process("unnamed", [*command, "--listen", unnamed.address])
    cluster.start_receivers(voters)
    source = generate_source(cluster)
    sender = cluster.start_send(source, DATASET, "--max-ejected", 2, "--eject-after", "10s")
    report = sender.wait_for_report(3 if expected_ejections else 0)
    assert get_ejections(report) == expected_ejections
    assert list(cluster.find_wrong_copies(source, DATASET)) == [unnamed.name] * (roster_names[0] in expected_ejections)

"""The tools that query members match a host name to the roster as a sender does."""

import json

from operations_support import run_doctor
from storage_support import requires_root

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.processes import get_binary_path
from tools.testbed.spec import DataPath


@requires_root
def test_inventory_and_doctor_accept_a_host_name_with_a_domain(create_cluster):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    receiver = cluster.receivers[0]
    key_options = ["--key", cluster.key_directory / "receiver.key"]
    command = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', f"{receiver.name}.west"]
    command += [get_binary_path(), "receive", "--listen", receiver.address, "--data-dir", receiver.data_directory]
    cluster.start_process("receiver", [*command, *key_options])
    wait_until(receiver.get_status, "the receiver is ready")
    inventory = json.loads(run_treecast("inventory", "--roster", cluster.roster_path, *key_options, "--json").stdout)
    assert inventory["members"][0]["reachable"]
    assert "wrong_name" not in run_doctor(cluster)

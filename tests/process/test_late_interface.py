"""The receiver's unit retries if its network interface or address appears only after the start."""

import pytest

from systemd_support import boot_host
from tools.testbed.polling import wait_until

CREATE_INTERFACE = "ip link add data0 type veth peer name data1; ip address add 10.250.0.2/24 dev data0"


@pytest.mark.parametrize(
    "setting",
    [
        pytest.param('listen = "10.250.0.2:7400"', id="listen"),
        pytest.param('interface = "data0"', id="interface"),
    ],
)
def test_receiver_starts_once_its_interface_exists(tmp_path, setting):
    with boot_host(tmp_path) as host:
        config_path = host.root_directory / "etc/treecast/treecast.toml"
        config_path.write_text(config_path.read_text().replace("[receive]\n", f"[receive]\n{setting}\n"))
        host.run_script("! systemctl restart treecast")
        host.run_script(f"{CREATE_INTERFACE}; ip link set data0 up; ip link set data1 up")

        def get_final_state():
            state = host.run_script("systemctl is-active treecast || true").strip()
            return state if state in ("active", "failed") else None

        state = wait_until(get_final_state, "the unit is active or has failed")
        assert state == "active"

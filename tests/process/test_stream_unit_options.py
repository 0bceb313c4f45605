"""The stream unit reads its environment file in the same way for every stream name."""

import pytest
from systemd_support import boot_host

from tools.testbed.polling import wait_until


@pytest.mark.parametrize("name", ["a-b", "a-b+c"])
def test_unit_accepts_unquoted_options(tmp_path, name):
    with boot_host(tmp_path) as host:
        host.write_file(f"/etc/treecast/producers/{name}", "#!/bin/sh\necho content\n")
        host.write_file(f"/etc/treecast/stream-{name}.env", "STREAM_OPTIONS=--events /var/log/treecast/events\n")
        host.run_script(f"chmod +x /etc/treecast/producers/*; systemctl start treecast-stream@{name}")
        command = f"systemctl show --value --property SubState 'treecast-stream@{name}'"
        wait_until(lambda: host.run_script(command) != "running\n", "the unit's process has exited")
        assert (host.root_directory / "var/log/treecast/events").exists()

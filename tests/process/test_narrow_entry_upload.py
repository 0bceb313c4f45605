"""--min-rate ejects no member for the narrow upload of its parent."""

import pytest
from support import start_slow_push

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


@pytest.mark.parametrize(
    "options",
    [(), ("--stripes", 1)],
    ids=["default_stripes", "single_stripe"],
)
def test_push_ejects_no_child_of_an_entry_with_a_narrow_upload(start_cluster, options):
    cluster = start_cluster(8, data_path=DataPath.RELAY, site_count=2, rack_size=4)
    entry = cluster.receivers[1]  # The first member of the second site.
    sender, _ = start_slow_push(cluster, 25, "--min-rate", "4mbit", *options)

    cluster.get_fanout().update_links({f"receiver.{entry.name}.up": {"rate": "1mbit", "queue": "32KiB"}})

    def has_ejected():
        return "below_rate_floor" in sender.read_log()

    wait_until(lambda: has_ejected() or not sender.is_running(), "the push ends or ejects a member", timeout_s=180)
    assert not has_ejected()

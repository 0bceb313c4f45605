"""With --stripes 1, members leave a slow site entry once their site's link has recovered."""

from support import DATASET, MB, start_slow_push
from test_partial_partitions import get_durable_offset

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

NARROW_LINK = {"rate": "3200kbit", "queue": "64KiB"}


def test_members_pass_a_slow_entry_after_the_site_link_has_recovered(start_cluster):
    cluster = start_cluster(15, data_path=DataPath.RELAY, site_count=3, rack_size=5)
    entry, *healthy_receivers = cluster.receivers[1::3]
    start_slow_push(cluster, 60, "--max-rate", "16mbit", "--stripes", "1")
    assert not set(entry.get_transfer(DATASET)["parents"]) & {receiver.name for receiver in healthy_receivers}

    def wait_for_entry_progress(byte_count):
        end_offset = get_durable_offset(entry) + byte_count
        wait_until(lambda: get_durable_offset(entry) >= end_offset, f"the entry is at {end_offset}", timeout_s=120)

    cluster.get_fanout().update_links({"site.site1": NARROW_LINK})
    wait_for_entry_progress(4 * MB)
    cluster.get_fanout().update_links(
        {"site.site1": {"rate": None, "queue": None}, f"receiver.{entry.name}": NARROW_LINK}
    )
    wait_for_entry_progress(6 * MB)

    lead_size = min(map(get_durable_offset, healthy_receivers)) - get_durable_offset(entry)
    assert lead_size > 2 * MB

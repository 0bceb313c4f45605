"""--min-rate ejects no member for a narrow link that its whole rack shares."""

import pytest
from support import DATASET, start_slow_push

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def get_ejection_reasons(sender):
    members = sender.get_status()["members"]
    return {member["name"]: member["ejection_reason"] for member in members if member["ejection_reason"]}


@pytest.mark.parametrize("stripe_count", ["1", "8"])
def test_push_ejects_no_member_behind_the_narrow_link_of_a_rack_of_two(start_cluster, stripe_count):
    cluster = start_cluster(8, data_path=DataPath.RELAY, rack_size=6)
    sender, _ = start_slow_push(cluster, 20, "--min-rate", "4mbit", "--stripes", stripe_count)
    cluster.get_fanout().update_links({'rack."site0/site0-rack1"': {"rate": "2mbit", "queue": "8KiB"}})

    def has_published_or_ejected():
        return cluster.receivers[0].get_current_directory(DATASET).exists() or get_ejection_reasons(sender)

    wait_until(has_published_or_ejected, "the other rack has published, or a member is ejected", timeout_s=120)

    assert get_ejection_reasons(sender) == {}

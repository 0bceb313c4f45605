"""A host whose disk hangs before a push does not stop the other members of a site with --max-site-rate."""

from storage_support import mount_data_disk
from support import DATASET, generate_source
from test_hung_file_systems import freeze_file_system
from test_partial_partitions import MAX_STALL_S, measure_longest_stall

from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def test_capped_site_continues_if_the_disk_of_an_entry_hangs_before_the_push(create_cluster):
    cluster = create_cluster(8, data_path=DataPath.LOOPBACK, site_count=2, rack_size=2)
    entry, *_, healthy_receiver = cluster.receivers[1::2]
    mount_data_disk(cluster, entry, "ext4")
    cluster.start_receivers()
    freeze_file_system(cluster, entry.data_directory)
    cluster.start_send(generate_source(cluster, 30_000_000), DATASET, "--max-site-rate", "8mbit")
    wait_until(lambda: healthy_receiver.get_transfer(DATASET), "the healthy receiver has joined")
    stall_s = measure_longest_stall(healthy_receiver, 2 * MAX_STALL_S)
    assert stall_s <= MAX_STALL_S

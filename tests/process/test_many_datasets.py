"""A receiver polls its idle datasets rarely once there are many. They still change and are still served."""

import time

from decision_support import generate_small_source, wipe_receivers
from support import check_delivery
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

DATASETS = [f"dataset{index}" for index in range(18)]
IDLE_DELAY_S = 4


def test_idle_datasets_take_a_new_version_and_refill_an_empty_neighbour(start_cluster):
    cluster = start_cluster(3, data_path=DataPath.LOOPBACK)
    sources = dict.fromkeys(DATASETS, generate_small_source(cluster, seed=1))
    for name, source in sources.items():
        check_delivery(cluster, cluster.start_send(source, name, "--version", "v1"), source)
    time.sleep(IDLE_DELAY_S)

    sources[DATASETS[0]] = source = generate_small_source(cluster, seed=2)
    check_delivery(cluster, cluster.start_send(source, DATASETS[0], "--version", "v2"), source)
    wipe_receivers(cluster, cluster.receivers[:1])
    for name, source in sources.items():
        wait_until(lambda: not cluster.find_wrong_copies(source, name), f"{name} is restored", timeout_s=120)

"""--sites: ingress rates that all transfers share, upstream sites, and `reload`."""

import time

import pytest
from support import DATASET, MB, check_delivery, generate_source, wait_for_version

from tools.testbed.fabrics import sum_counter
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

MAX_BUDGET_FACTOR = 1.05


def write_sites(cluster, text):
    path = cluster.directory / "sites.toml"
    path.write_text(text)
    return ["--sites", path]


def read_site_input(cluster, site):
    return sum_counter(cluster.get_fanout().read_statistics()["links"]["site"][site]["down"], "offered_bytes")


def list_site(cluster, site):
    return [receiver for receiver in cluster.receivers if receiver.placement.site == site]


def run_reload(sender):
    return run_treecast("reload", DATASET, "--state-dir", sender.state_directory)


def wait_for_limit(sender, cause):
    wait_until(lambda: sender.get_status().get("limit", {}).get("cause") == cause, f"the limit is {cause}")


@pytest.mark.parametrize("data_path", [DataPath.FANOUT, DataPath.RELAY])
def test_stream_and_pushes_of_other_senders_share_one_budget(start_cluster, data_path):
    cluster = start_cluster(8, site_count=2, rack_size=2, data_path=data_path)
    options = write_sites(cluster, "[site.site1]\ningress-rate = '16mbit'\n")
    sources = [generate_source(cluster, 4 * MB, seed) for seed in (1, 2)]
    start_time = time.monotonic()
    producer, sender_input = cluster.start_stream("updates", *options)
    sender_input.write(bytes(1000))
    wait_until(lambda: producer.get_status().get("confirmed_offset") == 1000, "all members know the stream's budget")

    # The second sender has no --sites.
    senders = [
        cluster.start_send(sources[0], "first", *options),
        cluster.start_sender("second", ["send", sources[1], "--dataset", "second"], None, cluster.directory / "other"),
    ]
    push_time = time.monotonic()
    sender_input.write(bytes(2 * MB))
    for sender, source in zip(senders, sources):
        check_delivery(cluster, sender, source)
    sender_input.close()
    producer.wait_for_report()

    assert time.monotonic() - push_time > 10 * MB / (2 * MB)
    assert read_site_input(cluster, "site1") < 2 * MB * (time.monotonic() - start_time) * MAX_BUDGET_FACTOR


def test_stream_overtakes_a_push(start_cluster):
    cluster = start_cluster(4, site_count=2, rack_size=2, data_path=DataPath.LOOPBACK)
    options = write_sites(cluster, "site.site1.ingress-rate = '8mbit'")
    receiver = list_site(cluster, "site1")[-1]
    push = cluster.start_send(generate_source(cluster, 60 * MB), DATASET, *options)
    wait_for_limit(push, "max_site_rate")
    stream = StreamSpec("updates", 1, 8 * MB)

    producer = StreamProducer(cluster, stream, *options)
    reader = StreamReader(cluster, receiver, stream)
    wait_until(reader.get_offset, "the stream has begun")
    first_offset = receiver.get_transfer(DATASET)["durable_offset"]
    wait_until(lambda: reader.get_offset() == stream.total_bytes, "the stream has arrived")

    # An even division would give the push 8 MB. Its offset moves in frames of 1 MiB.
    assert receiver.get_transfer(DATASET)["durable_offset"] - first_offset < 5 * MB
    producer.sender.wait_for_report()


def test_budget_applies_to_a_push_to_that_site_alone(start_cluster):
    cluster = start_cluster(4, site_count=2, rack_size=2, data_path=DataPath.LOOPBACK)
    options = write_sites(cluster, "site.site1.ingress-rate = '8mbit'")
    sender = cluster.start_send(generate_source(cluster, 2 * MB), DATASET, *options, "--only", "site=site1")
    assert sender.wait_for_report()["duration_s"] > 2


def test_reload_applies_a_rate_and_refuses_a_bad_file(start_cluster):
    cluster = start_cluster(6, site_count=3, data_path=DataPath.LOOPBACK)
    source = generate_source(cluster, 20 * MB)
    options = write_sites(cluster, "site.site2.ingress-rate = '300kbit'")
    sender = cluster.start_send(source, DATASET, "--version", "v1", *options)
    wait_for_limit(sender, "max_site_rate")
    wait_until(
        lambda: all(receiver.get_transfer(DATASET).get("durable_offset", 0) > 19 * MB
                    for receiver in list_site(cluster, "site1")),
        "the site without a budget does not wait",
    )

    write_sites(cluster, "site.site2.ingress-rate = '1gbit'\nsite.site3.upstream = 'site1'\n")
    result = run_reload(sender)
    assert result.returncode == 2
    assert 'sites.toml: line 2: site "site3" is not in the roster' in result.stderr
    assert list_site(cluster, "site2")[0].get_transfer(DATASET)["durable_offset"] < 10 * MB

    write_sites(cluster, "site.site2.ingress-rate = '1gbit'")
    assert 'the rates are now site "site2" 1gbit' in run_reload(sender).stdout
    wait_for_version(list_site(cluster, "site2")[0], "v1")
    check_delivery(cluster, sender, source)


def test_reload_applies_max_rate_from_the_config_file(start_cluster):
    cluster = start_cluster(2, data_path=DataPath.LOOPBACK)
    source = generate_source(cluster, 20 * MB)
    config_path = cluster.directory / "treecast.toml"
    config_path.write_text("max-rate = '300kbit'")
    sender = cluster.start_send(source, DATASET, "--config", config_path)
    wait_for_limit(sender, "max_rate")

    config_path.write_text("max-rate = 'fast'")
    result = run_reload(sender)
    assert result.returncode == 2 and "max-rate" in result.stderr

    config_path.write_text("")
    assert run_reload(sender).stdout.endswith("; the rates are now unlimited\n")
    check_delivery(cluster, sender, source)


def test_upstream_site_supplies_its_downstream_site(start_cluster):
    cluster = start_cluster(9, site_count=3, data_path=DataPath.RELAY)
    source = generate_source(cluster, 10 * MB)
    options = write_sites(cluster, "[site.site2]\ningress-rate = '16mbit'\n[site.site1]\nupstream = 'site2'\n")

    check_delivery(cluster, cluster.start_send(source, DATASET, *options), source)

    def read_site_output(site):
        return sum_counter(cluster.get_fanout().read_statistics()["links"]["site"][site]["up"], "offered_bytes")

    # A member bypasses an upstream supplier that a busy machine delays.
    wait_until(lambda: read_site_output("site2") > 5 * MB, "the statistics show site2's output")
    assert read_site_output("site1") < MB

"""Sites whose firewalls admit only the `gateways` of --sites."""

import signal

import pytest

from operations_support import run_doctor
from stream_support import STREAM_NAME, wait_for_offset, wipe_receiver
from support import DATASET, MB, generate_source, push_dataset, start_operation, start_slow_push, wait_for_version
from test_doctor import get_findings
from test_host_network import add_filter_rule
from tools.testbed.gateways import guard_sites, list_site_members
from tools.testbed.nodes import run_treecast
from tools.testbed.spec import DataPath
from tools.testbed.streams import StreamProducer, StreamReader, StreamSpec

REMOTE_SITES = ("site1", "site2")
ALL_SITES = ("site0", *REMOTE_SITES)


@pytest.fixture
def create_fleet(create_cluster):
    """Returns a function that creates three sites of five members, and guards `guarded_sites`."""

    def create(guarded_sites=REMOTE_SITES, data_path=DataPath.NAMESPACE_RELAY):
        cluster = create_cluster(15, data_path=data_path, site_count=3, rack_size=3, site_round_trip_s=0.02)
        return cluster, guard_sites(cluster, guarded_sites)

    return create


def list_names(receivers):
    return sorted(receiver.name for receiver in receivers)


def list_reachable_names(inventory):
    return sorted(name for name, member in inventory.items() if member["reachable"])


@pytest.mark.parametrize("guarded_sites", [REMOTE_SITES, ALL_SITES], ids=["remote", "all"])
def test_commands_reach_a_new_fleet_and_only_gateways_cross(create_fleet, guarded_sites):
    cluster, sites = create_fleet(guarded_sites)
    cluster.start_receivers()
    assert list_reachable_names(sites.query_inventory()) == list_names(cluster.receivers)
    report = run_doctor(cluster, "--json", *sites.options)
    assert {member["path_mtu"] for member in report["members"]} == {1500}

    push_dataset(cluster, generate_source(cluster, 8 * MB), "--version", "v1", *sites.options)
    assert all(member["datasets"][0]["current"] == "v1" for member in sites.query_inventory().values())
    start_operation(cluster, "retire", *sites.options).wait_for_report()
    assert not any(receiver.get_current_directory(DATASET).exists() for receiver in cluster.receivers)
    if guarded_sites == REMOTE_SITES:  # A sender behind gateways that pause for a second tries without them.
        assert sites.count_refused_packets() == 0


def test_data_enters_once_and_without_envelopes(create_fleet):
    cluster, sites = create_fleet(ALL_SITES)
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster, 20 * MB), *sites.options)
    for site in REMOTE_SITES:
        assert cluster.get_network().read_site_input_bytes(site) < 1.5 * 20 * MB
    assert cluster.sum_counter("forwarded_packets") < 20 * MB / 1500 / 2


@pytest.mark.parametrize(
    "site, fault, data_path",
    [
        ("site0", signal.SIGKILL, DataPath.NAMESPACE_RELAY),
        ("site1", signal.SIGSTOP, DataPath.NAMESPACE_RELAY),
        ("site1", "firewall", DataPath.NAMESPACE_RELAY),
        ("site2", signal.SIGKILL, DataPath.MULTICAST),
    ],
)
def test_push_and_stream_outlast_a_gateway(create_fleet, site, fault, data_path):
    cluster, sites = create_fleet(ALL_SITES, data_path)
    cluster.start_receivers()
    options = [*sites.options, "--eject-after", "8s"]
    stream = StreamSpec(STREAM_NAME, seed=1, total_bytes=2 * MB, bits_per_s=2_000_000)
    producer = StreamProducer(cluster, stream, *options)
    readers = [StreamReader(cluster, list_site_members(cluster, name)[0], stream) for name in ALL_SITES]
    sender, source = start_slow_push(cluster, 6, *options)
    gateway, other_gateway = sites.gateways[site]
    running = [receiver for receiver in cluster.receivers if receiver is not gateway]
    if fault == "firewall":
        sites.admit_hosts(site, [other_gateway])
    else:
        gateway.process.send_signal(fault)

    for process in sender, producer.sender:
        assert process.wait_for_exit(120) in (0, 3), process.describe_log()
        assert set(process.read_report()["delivered"]) >= set(list_names(running))
    assert cluster.find_wrong_copies(source, DATASET, running) == {}
    for reader in readers:
        reader.wait_for_end()
    assert set(list_reachable_names(sites.query_inventory())) >= set(list_names(running))


def test_site_without_a_running_gateway_is_explained_and_catches_up_without_a_sender(create_fleet):
    cluster, sites = create_fleet()
    gateways = sites.gateways["site1"]
    isolated = [receiver for receiver in list_site_members(cluster, "site1") if receiver not in gateways]
    cluster.start_receivers([receiver for receiver in cluster.receivers if receiver not in gateways])
    cause = f"no gateway of site site1 answers: {gateways[0].name}, {gateways[1].name}"
    source = generate_source(cluster)

    sender = cluster.start_send(source, DATASET, "--version", "v1", "--eject-after", "5s", *sites.options)
    details = {entry["name"]: entry["detail"] for entry in sender.wait_for_report(3)["ejected"]}
    inventory = sites.query_inventory()
    findings = get_findings(run_doctor(cluster, "--json", *sites.options, expected_exit_code=1))
    for receiver in isolated:
        assert details[receiver.name] == cause
        assert inventory[receiver.name]["error"] == findings[receiver.name, "no_gateway"] == cause

    cluster.start_receivers(gateways[1:])
    for receiver in isolated:
        wait_for_version(receiver, "v1")
    assert cluster.find_wrong_copies(source, DATASET, isolated) == {}


def test_restarted_and_wiped_members_read_a_majority_across_the_boundary(create_fleet):
    cluster, sites = create_fleet(ALL_SITES)
    cluster.start_receivers()
    push_dataset(cluster, generate_source(cluster), "--version", "v1", *sites.options)
    restarted, _, wiped, *_ = list_site_members(cluster, "site1")
    restarted.kill()
    source = generate_source(cluster, seed=2)
    cluster.start_send(source, DATASET, "--version", "v2", "--eject-after", "5s", *sites.options).wait_for_report(3)
    sites.gateways["site1"][0].kill()
    sites.gateways["site2"][1].kill()
    cluster.start_receivers([restarted])
    wipe_receiver(cluster, wiped)
    for receiver in restarted, wiped:
        wait_for_version(receiver, "v2")
    assert cluster.find_wrong_copies(source, DATASET, [restarted, wiped]) == {}


def test_selection_without_gateways_receives_through_them(create_fleet):
    cluster, sites = create_fleet(ALL_SITES)
    cluster.start_receivers()
    selected = [list_site_members(cluster, site)[index] for site in REMOTE_SITES for index in (0, 2)]
    selectors = [f"--only=name={receiver.name}" for receiver in selected]
    source = generate_source(cluster, 4 * MB)
    report = cluster.start_send(source, DATASET, *selectors, *sites.options).wait_for_report(timeout_s=120)
    assert sorted(report["delivered"]) == list_names(selected)
    assert cluster.find_wrong_copies(source, DATASET, selected) == {}


def test_site_receives_although_its_gateways_cannot_store(create_fleet):
    cluster, sites = create_fleet()
    gateways = sites.gateways["site1"]
    others = [receiver for receiver in cluster.receivers if receiver not in gateways]
    cluster.start_receivers(others)
    for gateway in gateways:
        gateway.start(wrapper=["prlimit", "--fsize=100000", "env", "--ignore-signal=XFSZ"])
        gateway.wait_until_ready()
    source = generate_source(cluster, 4 * MB)
    report = cluster.start_send(source, DATASET, *sites.options).wait_for_report(3, timeout_s=120)
    assert sorted(report["delivered"]) == list_names(others)
    assert cluster.find_wrong_copies(source, DATASET, others) == {}


def test_reload_moves_a_stream_to_other_gateways(create_fleet):
    cluster, sites = create_fleet()
    cluster.start_receivers()
    sender, sender_input = cluster.start_stream(STREAM_NAME, *sites.options)
    sender_input.write(bytes(1000))
    for receiver in cluster.receivers:
        wait_for_offset(receiver, 1000)

    successor = list_site_members(cluster, "site1")[2]
    sites.admit_hosts("site1", [successor])
    sites.write_file({**sites.gateways, "site1": [successor]})
    result = run_treecast("reload", "--stream", STREAM_NAME, "--state-dir", sender.state_directory)
    assert result.returncode == 0, result.stderr
    sender_input.write(bytes(MB))
    sender_input.close()
    assert sorted(sender.wait_for_report(timeout_s=60)["delivered"]) == list_names(cluster.receivers)


def test_doctor_measures_the_mtu_behind_gateways(create_fleet):
    cluster, sites = create_fleet()
    member = list_site_members(cluster, "site1")[0]
    add_filter_rule(cluster.get_network()[member.name], "filter hook input", "ip length gt 1400 drop")
    cluster.start_receivers()
    findings = get_findings(run_doctor(cluster, "--json", *sites.options, expected_exit_code=1))
    assert findings == {(member.name, "small_mtu"): "path MTU 1400, below --mtu 1500"}


def test_inventory_from_outside_does_not_depend_on_the_site_that_it_assumes(create_fleet):
    cluster, sites = create_fleet()
    cluster.start_receivers()
    assert list_reachable_names(sites.query_inventory("site1")) == list_names(cluster.receivers)
    for gateway in sites.gateways["site1"]:
        gateway.kill()
    others = list_site_members(cluster, "site0") + list_site_members(cluster, "site2")
    assert list_reachable_names(sites.query_inventory("site1")) == list_names(others)

"""The roster changes while a stream or a push runs, and between the runs of one transfer."""

import json
import signal

from support import DATASET, MB, ONE_MB_PER_S, generate_source, get_ejections, start_slow_push

from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.seeded_bytes import SeededBytes
from tools.testbed.streams import StreamReader, StreamSpec

STREAM = StreamSpec("updates", seed=1, total_bytes=2 * MB)
CONTENT = SeededBytes(STREAM.seed).read(STREAM.total_bytes)


def reload_roster(sender, *options):
    return run_treecast("reload", sender.transfer_name, "--state-dir", sender.state_directory, *options)


def start_half_read_stream(cluster, members, *options):
    cluster.write_roster(members)
    readers = {member: StreamReader(cluster, member, STREAM) for member in members}
    sender, sender_input = cluster.start_stream(STREAM.name, *options)
    sender_input.write(CONTENT[:MB])
    wait_until(lambda: all(reader.get_offset() == MB for reader in readers.values()), "the first half is read")
    return sender, sender_input, readers


def test_reload_adds_removes_and_readdresses_members_of_a_stream(create_cluster):
    cluster = create_cluster(5, loss=0.02)
    removed, kept, moved, added, spare = cluster.receivers
    cluster.start_receivers([removed, kept, moved, added])
    sender, sender_input, readers = start_half_read_stream(cluster, [removed, kept, moved])
    moved.kill()
    moved.address = spare.address
    moved.start("--listen", moved.address)
    cluster.write_roster([kept, moved, added])
    assert reload_roster(sender, "--stream").stdout == "3 members: 1 added, 1 removed, 1 moved\n"
    assert readers.pop(removed).wait_for_exit(60) == 3

    sender_input.write(CONTENT[MB:])
    sender_input.close()
    report = sender.wait_for_report()
    assert (report["delivered"], report["removed"]) == ([kept.name, moved.name, added.name], [removed.name])
    for reader in [*readers.values(), StreamReader(cluster, added, STREAM)]:
        reader.wait_for_end()
    transfer = removed.get_transfer(STREAM.name)
    assert (transfer["ejection_reason"], transfer["durable_offset"]) == ("removed", MB)


def test_reload_of_a_roster_that_travels_packed(create_cluster):
    """Long rack names make the roster exceed one packet. Old members fetch the difference, and the new one all."""
    cluster = create_cluster(12, loss=0.02)
    cluster.start_receivers(cluster.receivers)

    def write_long_roster(members):
        rows = [f"{member.name},{member.address},site0,{member.name * 25}\n" for member in members]
        cluster.roster_path.write_text("name,address,site,rack\n" + "".join(rows))

    removed, *kept, added = cluster.receivers
    write_long_roster([removed, *kept])
    readers = [StreamReader(cluster, member, STREAM) for member in kept]
    sender, sender_input = cluster.start_stream(STREAM.name)
    sender_input.write(CONTENT[:MB])
    wait_until(lambda: all(reader.get_offset() == MB for reader in readers), "the first half is read")
    write_long_roster([*kept, added])
    assert reload_roster(sender, "--stream").stdout == "11 members: 1 added, 1 removed, 0 moved\n"

    sender_input.write(CONTENT[MB:])
    sender_input.close()
    assert sender.wait_for_report()["delivered"] == [member.name for member in [*kept, added]]
    for reader in [*readers, StreamReader(cluster, added, STREAM)]:
        reader.wait_for_end()
    assert min(path.stat().st_size for path in (added.data_directory / "rosters").iterdir()) > 1500


def test_bad_roster_changes_nothing_and_a_removed_member_can_return(cluster):
    sender, sender_input, readers = start_half_read_stream(cluster, cluster.receivers)
    cluster.roster_path.write_text(cluster.roster_path.read_text() + "r0000,127.9.0.1\n")
    result = reload_roster(sender, "--stream")
    assert result.returncode == 2 and "line 5: duplicate name" in result.stderr
    cluster.roster_path.unlink()
    sender.send_signal(signal.SIGHUP)
    wait_until(lambda: "No such file" in sender.read_log(), "the sender has refused the file")
    assert sender.get_status()["member_count"] == 3

    returning, *others = cluster.receivers
    readers[returning].tail.kill()
    for members, expected_reason in (others, "removed"), (cluster.receivers, None):
        cluster.write_roster(members)
        sender.send_signal(signal.SIGHUP)
        wait_until(lambda: returning.get_transfer(STREAM.name)["ejection_reason"] == expected_reason, "it is told")
    readers[returning] = StreamReader(cluster, returning, STREAM)
    sender_input.write(CONTENT[MB:])
    sender_input.close()
    report = sender.wait_for_report()
    assert (len(report["delivered"]), report["removed"]) == (3, [])
    for reader in readers.values():
        reader.wait_for_end()
    assert reload_roster(sender, "--stream").returncode == 1


def test_sender_remembers_who_joined_before_a_reload(cluster):
    kept, failed, added = cluster.receivers
    sender, sender_input, _ = start_half_read_stream(cluster, [kept, failed], "--events", "-", "--eject-after", "6s")
    wait_until(lambda: sender.get_status()["confirmed_offset"] == MB, "both members have joined")
    failed.kill()
    cluster.write_roster(cluster.receivers)
    assert reload_roster(sender, "--stream").returncode == 0
    sender_input.close()
    assert get_ejections(sender.wait_for_report(3)) == {failed.name: "unreachable"}
    events = map(json.loads, sender.read_output().splitlines())
    joined_names = sorted(event["member"] for event in events if event["event"] == "joined")
    assert joined_names == [kept.name, failed.name, added.name]


def test_resumed_stream_accepts_another_roster_and_keeps_ejections_by_name(start_cluster):
    cluster = start_cluster(4)
    removed, ejected, kept, added = cluster.receivers
    sender, _, readers = start_half_read_stream(cluster, [removed, ejected, kept])
    run_treecast("eject", STREAM.name, ejected.name, "--stream", "--state-dir", sender.state_directory)
    wait_until(lambda: sender.get_status()["ejected_count"], "the ejection is durable")
    sender.kill()
    cluster.write_roster([ejected, kept, added])
    sender, sender_input = cluster.start_stream(STREAM.name, "--input-offset", MB, "--stripes", 3)
    sender_input.write(CONTENT[MB:])
    sender_input.close()
    report = sender.wait_for_report(3)
    assert (report["delivered"], report["removed"]) == ([kept.name, added.name], [removed.name])
    assert get_ejections(report) == {ejected.name: "operator"}
    readers[kept].wait_for_end()
    wait_until(lambda: removed.get_transfer(STREAM.name)["ejection_reason"] == "removed", "the removed member is told")


def test_reload_corrects_an_address_during_a_push(start_cluster):
    cluster = start_cluster(4)
    removed, kept, corrected, added = cluster.receivers
    cluster.write_roster([removed, kept, corrected])
    cluster.roster_path.write_text(cluster.roster_path.read_text().replace(corrected.address, "unresolvable..host"))
    removed.process.pause()  # The push cannot end before the reload.
    source = generate_source(cluster)
    sender = cluster.start_send(source, DATASET, "--version", "v1", "--eject-after", "1h")
    wait_until(lambda: sender.get_status().get("ejected_count"), "the member without an address is ejected")
    cluster.write_roster([kept, corrected, added])
    assert reload_roster(sender).returncode == 0
    report = sender.wait_for_report()
    assert (report["delivered"], report["removed"]) == ([kept.name, corrected.name, added.name], [removed.name])
    assert cluster.find_wrong_copies(source, DATASET, [kept, corrected, added]) == {}


def test_resumed_push_accepts_another_roster_without_sending_again(cluster):
    removed, *others = cluster.receivers
    sender, source = start_slow_push(cluster, 4)
    sender.kill()
    cluster.write_roster(others)
    report = cluster.start_send(source, DATASET, *ONE_MB_PER_S).wait_for_report()
    assert report["removed"] == [removed.name] and report["counters"]["data_bytes_sent"] < 3.5 * MB
    assert cluster.find_wrong_copies(source, DATASET, others) == {}

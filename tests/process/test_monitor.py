"""treecast monitor: its page in headless Chromium, and its metrics."""

import os
import signal

import pytest
from selenium.webdriver.common.by import By

from browser_support import get_texts, search_members, wait_for_text
from operations_support import (
    HOSTILE_TEXT,
    read_metric,
    reserve_address,
    start_monitor,
    start_receivers_with_hostile_name,
)
from support import DATASET, MB, generate_source, push_dataset, start_slow_push, wait_for_version
from tools.testbed.datasets import write_seeded_file
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def wait_for_metric(address, name, expected, /, **labels):
    wait_until(lambda: read_metric(address, name, **labels) == expected, f"{name} {labels} is {expected}")


def test_page_opened_after_the_runs_shows_each_verdict_and_the_inventory(start_cluster, browser):
    cluster = start_cluster(4, site_count=2, rack_size=1)
    absent = cluster.receivers[-1]
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    absent.kill()
    source = generate_source(cluster, seed=2)
    for max_ejected, exit_code in (0, 1), (1, 3):
        options = ["--version", "v2", "--eject-after", "4s", "--max-ejected", max_ejected]
        cluster.start_send(source, DATASET, *options).wait_for_report(exit_code)

    _, address = start_monitor(cluster)
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#notices", "Delivered to 3 of 4 members; 1 ejected.")
    assert get_texts(browser, "#verdicts b") == ["delivered with ejections", "failed", "delivered"]
    assert "would exceed --max-ejected" in get_texts(browser, "#verdicts tr")[1]
    wait_for_text(browser, "#holders", "3 of 4 up to date")
    assert get_texts(browser, "#inventory .unreachable") == [f"{absent.placement.rack}0/1"]
    assert get_texts(browser, "#outdated a") == search_members(browser, "unreachable") == [absent.name]
    assert read_metric(address, "send_ejected_members") == read_metric(address, "inventory_unreachable_members") == 1

    absent.start()
    wait_for_text(browser, "#holders", "4 of 4 up to date")
    assert browser.get_log("browser") == []


def test_page_follows_a_sender_that_is_paused_killed_and_cancelled(cluster, browser):
    monitor, address = start_monitor(cluster)
    browser.get(f"http://{address}/")
    sender, source = start_slow_push(cluster, 60)
    wait_for_text(browser, "#rate", "Mbit/s")
    browser.get(f"http://{address}/#member={cluster.receivers[0].name}")
    wait_until(lambda: len(get_texts(browser, "#trees tr")) == 8, "the trees are shown")
    sender.pause()
    wait_for_text(browser, "#state", "unresponsive")
    sender.kill()
    wait_for_text(browser, "#notices", "The sender stopped without a verdict.")
    assert read_metric(address, "send_state", state="interrupted") == 1

    sender = cluster.start_send(source, DATASET, "--max-rate", "1mbit")
    wait_for_text(browser, "#state", "sending")
    run_treecast("cancel", DATASET, "--state-dir", sender.state_directory).check_returncode()
    wait_for_text(browser, "#notices", "Failed: the transfer was cancelled.")
    assert monitor.terminate() == 0
    wait_for_text(browser, "#notices", "The monitor is stopped or unreachable.")


def test_member_that_answers_without_the_latest_version_is_outdated(cluster):
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    _, address = start_monitor(cluster)
    wait_for_metric(address, "inventory_outdated_members", 0, name=DATASET)
    partial_roster = cluster.directory / "partial.csv"
    partial_roster.write_text("".join(cluster.roster_path.read_text().splitlines(keepends=True)[:2]))
    options = ["--version", "v2", "--roster", partial_roster]
    cluster.start_send(generate_source(cluster, seed=2), DATASET, *options).wait_for_report()
    wait_for_metric(address, "inventory_outdated_members", 2, name=DATASET)

    _, address = start_monitor(cluster, "--state-dir", cluster.directory / "missing")
    wait_for_metric(address, "inventory_outdated_members", 2, name=DATASET)


def test_failed_push_that_some_members_published_outdates_the_others(cluster, browser):
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    *others, failing = cluster.receivers
    failing.kill()
    failing.start(wrapper=["sh", "-c", 'trap "" XFSZ; exec prlimit --fsize=1000000 "$@"', "sh"])
    failing.wait_until_ready()
    failing.process.pause()
    source = write_seeded_file(cluster.directory / "large", 2 * MB, seed=2)
    sender = cluster.start_send(source, DATASET, "--version", "v2", "--max-ejected", 0)
    for receiver in others:
        wait_for_version(receiver, "v2")
    failing.process.resume()
    sender.wait_for_report(1)

    _, address = start_monitor(cluster)
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#holders", "up to date")
    assert get_texts(browser, "#holders") == ["2 of 3 up to date"]
    assert get_texts(browser, "#versions td") == ["v2", "2", "up to date", "v1", "1", "outdated"]
    assert get_texts(browser, "#outdated a") == [failing.name] and get_texts(browser, "#notices .failed")
    assert [read_metric(address, "inventory_version_members", version=label) for label in ("v1", "v2")] == [1, 2]
    browser.find_element(By.LINK_TEXT, "v1").click()
    wait_until(lambda: get_texts(browser, "#search-results a") == [failing.name], "the holder of v1 is listed")


def test_canary_is_counted_apart_and_the_search_finds_unselected_members(cluster, browser):
    selected, unselected, _ = cluster.receivers
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    _, address = start_monitor(cluster)
    wait_for_metric(address, "inventory_members", 3)
    selected.process.pause()
    options = ["--version", "v2", "--only", f"name={selected.name}"]
    sender = cluster.start_send(generate_source(cluster, seed=2), DATASET, *options)
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#state", "sending")
    found_names = search_members(browser, unselected.name)
    selected.process.resume()
    sender.wait_for_report()

    wait_for_text(browser, "#holders", "1 of 3 on canary v2")
    assert found_names == [unselected.name]
    assert get_texts(browser, "#versions td") == ["v1", "2", "not selected", "v2", "1", "up to date"]
    wait_for_text(browser, "#notices", "Delivered to 1 of 1 members; 2 not selected.")
    assert read_metric(address, "inventory_outdated_members") == 0 and browser.get_log("browser") == []


def test_failed_revocation_is_the_verdict_until_it_is_repeated(cluster, browser):
    for seed in 1, 2:
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    cluster.receivers[-1].kill()
    arguments = ["revoke", "--dataset", DATASET, "--version", "v1"]
    cluster.start_sender(DATASET, [*arguments, "--deadline", "1s"]).wait_for_report(1)
    _, address = start_monitor(cluster)
    browser.get(f"http://{address}/")
    assert read_metric(address, "send_state", state="failed") == 1
    wait_for_text(browser, "#notices .failed", "Revoke failed: ")
    cluster.receivers[-1].start()
    cluster.start_sender(DATASET, arguments).wait_for_report()
    wait_for_text(browser, "#notices .delivered", "3 of 3")


def test_runs_of_another_sender_set_the_latest_version(cluster):
    for seed in 1, 2:
        push_dataset(cluster, generate_source(cluster, seed=seed), "--version", f"v{seed}")
    start_slow_push(cluster, 60, seed=3)[0].kill()
    for arguments in ["rollback", "--version", "v1"], ["retire"]:
        arguments += ["--dataset", DATASET]
        cluster.start_sender(DATASET, arguments, state_directory=cluster.directory / "other-state").wait_for_report()
        _, address = start_monitor(cluster)
        wait_for_metric(address, "send_state", 1, state="superseded")
        wait_for_metric(address, "inventory_outdated_members", 0)


def test_page_stays_on_a_push_after_its_verdict_beside_a_stream(cluster, browser):
    stream, _ = cluster.start_stream("updates")
    cluster.receivers[0].process.pause()
    sender = cluster.start_send(generate_source(cluster), DATASET)
    wait_until(lambda: sender.get_status() and stream.get_status(), "both senders are running")
    _, address = start_monitor(cluster)
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#title", DATASET)
    cluster.receivers[0].process.resume()
    sender.wait_for_report()
    wait_for_text(browser, "#verdicts", "delivered")
    assert DATASET in browser.title


def test_canary_rollback_revocation_and_retirement_outdate_nobody(cluster, browser):
    push_dataset(cluster, generate_source(cluster), "--version", "v1")
    only_first = ["--only", f"name={cluster.receivers[0].name}"]
    for arguments, notice in [
        (["send", generate_source(cluster, seed=2), "--version", "v2", *only_first], "Delivered to 1 of 1"),
        (["rollback", "--version", "v1"], "Restored on 3 of 3"),
        (["revoke", "--version", "v2"], "Restored on 3 of 3"),  # It leaves the latest transfer in place.
        (["retire"], "Retired on 3 of 3"),
    ]:
        cluster.start_sender(DATASET, [*arguments, "--dataset", DATASET]).wait_for_report()
        _, address = start_monitor(cluster)  # A new one has no inventory from before the operation.
        browser.get(f"http://{address}/")
        wait_for_text(browser, "#notices", notice)
        wait_for_text(browser, "#holders", "1 of 3 on canary" if "--only" in arguments else "3 of 3 up to date")
        wait_for_text(browser, "#holders-detail", "0 outdated")
    assert get_texts(browser, "#verdicts b") == ["retired", "revoked", "restored", "delivered", "delivered"]
    assert read_metric(address, "send_last_delivery_timestamp_seconds") is None


def test_page_lists_streams_and_keeps_names_as_text(create_cluster, browser):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    start_receivers_with_hostile_name(cluster)
    cluster.start_send(generate_source(cluster), DATASET).wait_for_report()
    stream_sender, _ = cluster.start_stream("updates")
    # The page stays on the transfer that it shows first.
    wait_until(stream_sender.get_status, "the stream is running")
    _, address = start_monitor(cluster)
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#buffer", " of 2 GB")
    wait_for_text(browser, "#holders", "3 of 3 up to date")
    browser.find_element(By.PARTIAL_LINK_TEXT, DATASET).click()
    wait_for_text(browser, "#notices", "Delivered to 3 of 3 members.")
    wait_for_text(browser, "#inventory .rack", HOSTILE_TEXT)
    assert browser.find_elements(By.TAG_NAME, "img") == [] and browser.get_log("browser") == []


def test_invalid_roster_is_refused_at_the_start_and_reported_later(cluster):
    monitor, address = start_monitor(cluster)
    wait_for_metric(address, "inventory_members", 3)
    roster = cluster.roster_path.read_text()
    cluster.roster_path.write_text("invalid\n")
    wait_for_metric(address, "monitor_errors", 1)
    assert read_metric(address, "inventory_members") is None
    options = ["--key", cluster.key_directory / "receiver.key", "--metrics", reserve_address(cluster)]
    assert run_treecast("monitor", "--roster", cluster.roster_path, *options).returncode == 2

    cluster.roster_path.write_text(roster)
    monitor.send_signal(signal.SIGHUP)
    wait_for_metric(address, "monitor_errors", 0)


@pytest.mark.exclusive
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16, reason="1,000 receivers need 16 cores")
def test_pages_with_1000_live_receivers(start_cluster, browser):
    cluster = start_cluster(1000, data_path=DataPath.LOOPBACK, site_count=3, rack_size=40)
    # In a dataset's first push, no member publishes while one is silent.
    cluster.start_send(generate_source(cluster, 1000, seed=2), DATASET, "--stripes", 2).wait_for_report()
    (_, monitor_address), sender_address = start_monitor(cluster, "--interval", "5s"), reserve_address(cluster)
    last = cluster.receivers[-1]
    last.process.pause()
    options = ["--metrics", sender_address, "--eject-after", "10m", "--stripes", 2]  # Each stripe has heartbeats.
    sender = cluster.start_send(generate_source(cluster, 200_000), DATASET, "--version", "second", *options)
    wait_until(sender.get_status, "the sender is running")
    for address in monitor_address, sender_address:
        browser.get(f"http://{address}/")
        wait_for_text(browser, "#members-detail", "999 complete")
        assert len(get_texts(browser, "#sites .rack")) == 27
        assert search_members(browser, "not seen") == [last.name]
    last.process.resume()
    sender.wait_for_report()
    wait_for_text(browser, "#notices", "Delivered to 1,000 of 1,000 members.")
    browser.get(f"http://{monitor_address}/")
    wait_for_text(browser, "#notices", "Delivered to 1,000 of 1,000 members.")
    wait_for_text(browser, "#holders", "1,000 of 1,000 up to date")
    assert "second" in browser.find_element(By.TAG_NAME, "body").text
    assert len(browser.find_elements(By.CSS_SELECTOR, "*")) < 1000

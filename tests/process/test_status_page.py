"""The sender's live page, in headless Chromium."""

import contextlib
import http.client
import re
import shutil
import signal
import time
import urllib.error

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from browser_support import get_texts, search_members, wait_for_text
from operations_support import (
    HOSTILE_TEXT,
    open_url,
    reserve_address,
    start_monitor,
    start_receivers_with_hostile_name,
    write_roster,
)
from support import DATASET, MB, generate_source, push_dataset, start_slow_push
from tools.testbed.datasets import write_seeded_file
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath


def select_member(browser, query, name):
    assert search_members(browser, query) == [name]
    browser.find_element(By.CSS_SELECTOR, "#search-results a").click()
    wait_for_text(browser, "#selection-name", name)


def eject_member(sender, name):
    run_treecast("eject", DATASET, name, "--state-dir", sender.state_directory).check_returncode()


def open_page(browser, address):
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#state", "sending")


def count_chart_points(browser):
    return len((browser.find_element(By.ID, "rate-line").get_dom_attribute("points") or "").split())


def test_page_follows_a_push(start_cluster, browser):
    cluster = start_cluster(8, site_count=2, rack_size=2)
    cluster.get_fanout().update_links({'rack."site0/site0-rack1"': {"group": False}})  # It holds stripe roots.
    address = reserve_address(cluster)
    sender, _ = start_slow_push(cluster, 60, "--metrics", address)
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#members", "8 of 8 joined")
    wait_for_text(browser, "#limit", "--max-rate")
    wait_for_text(browser, "#rate", "Mbit/s")
    wait_for_text(browser, "#relay", "site0/site0-rack1")
    racks = get_texts(browser, ".rack")
    assert len(racks) == 4 and len(get_texts(browser, "#slowest a")) == 5
    wait_until(lambda: get_texts(browser, ".rack") != racks, "the racks advance")
    wait_until(lambda: " " in browser.find_element(By.ID, "rate-line").get_dom_attribute("points"), "a line is drawn")

    receiver = cluster.receivers[0]
    select_member(browser, receiver.name.upper(), receiver.name)

    def are_trees_equal():
        transfer = receiver.get_transfer(DATASET)
        parents, children = get_texts(browser, "#trees td:nth-child(2)"), get_texts(browser, "#trees td:last-child a")
        return (set(parents), set(children)) == (set(transfer["parents"]), set(transfer["children"]))

    wait_until(are_trees_equal, "the page shows the receiver's parents and children")
    assert browser.get_log("browser") == []
    sender.kill()
    wait_for_text(browser, "#state", "no reply")


def test_page_with_5000_members_stays_small_and_searchable(create_cluster, browser):
    cluster = create_cluster(1, data_path=DataPath.LOOPBACK)
    address, port = reserve_address(cluster), cluster.receivers[0].address.split(":")[1]
    rows = [
        {
            "name": f"an{index:04}",
            "address": f"127.3.{index // 40}.{index % 40 + 1}:{port}",
            "site": f"site{index // 2000}",
            "rack": f"r{index // 40:03}",
        }
        for index in range(5000)
    ]
    write_roster(cluster, rows)
    sender = cluster.start_send(generate_source(cluster), DATASET, "--metrics", address, "--eject-after", "10m")
    wait_until(sender.get_status, "the sender is running")
    browser.get(f"http://{address}/")
    wait_for_text(browser, "#members", "0 of 5,000 joined")
    for row in rows[:20]:
        eject_member(sender, row["name"])
    wait_until(lambda: len(get_texts(browser, "#ejections a")) == 20, "all ejections are listed")
    assert len(get_texts(browser, ".rack")) == 125 and len(browser.find_elements(By.CSS_SELECTOR, "*")) < 1000

    select_member(browser, "4321", "an4321")
    wait_until(lambda: len(get_texts(browser, "#trees tr")) == 8, "the trees are shown")
    browser.find_elements(By.CLASS_NAME, "rack")[-1].click()
    wait_for_text(browser, "#search-results", "an4999")
    assert get_texts(browser, "#search-results a") == [row["name"] for row in rows[-40:]]
    assert len(search_members(browser, "site2")) == 100
    browser.find_element(By.CSS_SELECTOR, "#search-results button").click()
    assert len(get_texts(browser, "#search-results a")) == 1000
    assert browser.get_log("browser") == []


def test_page_is_read_only_and_names_stay_text(create_cluster, browser):
    cluster = create_cluster(data_path=DataPath.LOOPBACK)
    start_receivers_with_hostile_name(cluster)
    address = reserve_address(cluster)
    sender, _ = start_slow_push(cluster, 60, "--metrics", address)
    eject_member(sender, HOSTILE_TEXT)
    browser.get(f"http://{address}/")
    for selector in "#ejections", ".rack":
        wait_for_text(browser, selector, HOSTILE_TEXT)
    select_member(browser, "<img", HOSTILE_TEXT)
    assert get_texts(browser, "img") == [] and browser.get_log("browser") == []
    assert "default-src 'none'" in open_url(address, "/").headers["Content-Security-Policy"]
    with pytest.raises(urllib.error.HTTPError):
        open_url(address, "/status.json", method="POST")


def test_request_is_answered_on_a_connection_that_was_opened_in_advance(cluster):
    _, address = start_monitor(cluster)
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.connect()
        time.sleep(3)  # Exceeds the server's timeout of 1 s for a stalled request.
        connection.request("GET", "/page.js")
        assert connection.getresponse().status == 200


@pytest.mark.parametrize(
    "ending, expected_state, expected_notice",
    [
        ("delivery", "delivered", "Delivered to 3 of 3 members."),
        ("ejection", "delivered with ejections", "Delivered to 2 of 3 members; 1 ejected."),
        ("max_ejected", "failed", "would exceed --max-ejected"),
        ("no_feedback", "failed", "no feedback from any receiver"),
        ("deadline", "failed", "--deadline of 12 s passed"),
        ("cancel", "failed", "the transfer was cancelled"),
        ("sigterm", "failed", "interrupted; the same command resumes"),
        ("sigkill", "no reply", "its verdict is unknown"),
    ],
)
def test_open_page_shows_how_the_run_ended(start_cluster, browser, ending, expected_state, expected_notice):
    cluster = start_cluster(3)
    absent = cluster.receivers[-1]
    address = reserve_address(cluster)
    options = {
        "max_ejected": ["--eject-after", "12s", "--max-rate", "1mbit", "--max-ejected", 0],
        "no_feedback": ["--eject-after", "12s", "--max-rate", "1mbit"],
        "deadline": ["--deadline", "12s"],
    }
    if ending in ("max_ejected", "no_feedback"):
        source = generate_source(cluster, 20 * MB)  # The push runs until members are killed, after the page is open.
    else:
        source = generate_source(cluster)
        absent.kill()
    if ending == "deadline":
        browser.get(f"http://{start_monitor(cluster)[1]}/")  # The first load is slow, so it precedes the deadline.
    sender = cluster.start_send(source, DATASET, "--metrics", address, *options.get(ending, []))
    wait_until(sender.get_status, "the sender is running")
    open_page(browser, address)
    actions = {
        "delivery": absent.start,
        "ejection": lambda: eject_member(sender, absent.name),
        "max_ejected": lambda: [receiver.kill() for receiver in cluster.receivers[1:]],
        "no_feedback": lambda: [receiver.kill() for receiver in cluster.receivers],
        "cancel": lambda: run_treecast("cancel", DATASET, "--state-dir", sender.state_directory),
        "sigterm": lambda: sender.send_signal(signal.SIGTERM),
        "sigkill": sender.kill,
    }
    actions.get(ending, lambda: None)()
    sender.wait_for_exit()
    wait_until(lambda: "ERR_CONNECTION_REFUSED" in str(browser.get_log("browser")), "a poll has failed")
    wait_for_text(browser, "#notices", expected_notice)
    assert get_texts(browser, "#state") == [expected_state]
    assert get_texts(browser, "#limit, #slowest, #rate") == []


def test_page_shows_silent_and_returning_members(start_cluster, browser):
    cluster = start_cluster(3)
    address, receiver = reserve_address(cluster), cluster.receivers[-1]
    start_slow_push(cluster, 60, "--max-rate", "4mbit", "--metrics", address, "--eject-after", "8s")
    open_page(browser, address)
    receiver.process.pause()
    wait_for_text(browser, "#slowest", "silent for ")
    wait_for_text(browser, "#ejections", "ejected: unreachable, silent for ")
    assert search_members(browser, "silent") == [receiver.name]
    receiver.process.resume()
    wait_for_text(browser, "#ejections", "catching up")


def test_page_warns_of_a_filling_stream_buffer_before_any_ejection(start_cluster, browser):
    cluster = start_cluster(3)
    address, receiver = reserve_address(cluster), cluster.receivers[-1]
    sender, sender_input = cluster.start_stream("updates", "--buffer", "10MB", "--metrics", address)
    wait_until(lambda: sender.get_status().get("joined_count") == 3, "all have joined")
    open_page(browser, address)
    wait_for_text(browser, "#buffer", " of 10 MB")
    assert get_texts(browser, "#notices p") == []
    receiver.process.pause()
    sender_input.write(bytes(7 * MB))
    wait_for_text(browser, "#notices", "The buffer is 70% full.")
    wait_for_text(browser, "#notices", f"The furthest behind is {receiver.name}.")
    assert sender.get_status()["ejected_count"] == 0
    assert re.search(r"buffer 7[.\d]*MB of 10MB", run_treecast("status", "--state-dir", sender.state_directory).stdout)
    receiver.process.resume()
    wait_until(lambda: get_texts(browser, "#notices p") == [], "the warning ends")


@pytest.mark.parametrize("is_resumed", [False, True])
def test_rate_and_remaining_time_exclude_bytes_that_are_not_sent(start_cluster, browser, is_resumed):
    cluster = start_cluster(2)
    address, source = reserve_address(cluster), cluster.directory / "source"
    for index in range(8):
        write_seeded_file(source / f"{index}-old", 6 * MB, f"old{index}")
    push_dataset(cluster, shutil.copytree(source, cluster.directory / "base"))
    for index in range(8):
        write_seeded_file(source / f"{index}-new", 2 * MB, f"new{index}")

    def start_sender():
        sender = cluster.start_send(source, DATASET, "--max-rate", "4mbit", "--metrics", address)
        wait_until(lambda: sender.get_status().get("counters", {}).get("reused_bytes"), "a part is reused")
        return sender

    if is_resumed:
        start_sender().terminate()
    sender = start_sender()
    open_page(browser, address)
    wait_for_text(browser, "#progress-detail", " MB reused")
    wait_for_text(browser, "#rate-detail", " remaining")

    def check_figures():
        value, unit = get_texts(browser, "#rate")[0].split()
        assert unit != "Gbit/s" and (unit != "Mbit/s" or float(value) <= 4.4)
        status = sender.get_status()
        part_count, part_offset = divmod(status["sent_offset"], 8 * MB)
        unsent_bits = (2 * MB * (8 - part_count) - min(part_offset, 2 * MB)) * 8
        assert status["remaining_s"] == pytest.approx(unsent_bits / status["sent_rate_bps"], rel=0.5)
        return part_count >= 4

    wait_until(check_figures, "half is sent")


def test_rack_tile_keeps_focus_and_clicks_across_refreshes(start_cluster, browser):
    cluster = start_cluster(2)
    address = reserve_address(cluster)
    start_slow_push(cluster, 60, "--metrics", address)
    open_page(browser, address)
    tile = browser.find_element(By.CLASS_NAME, "rack")
    ActionChains(browser).click_and_hold(tile).perform()
    texts = get_texts(browser, ".rack")
    wait_until(lambda: get_texts(browser, ".rack") != texts, "the rack advances")
    assert browser.switch_to.active_element == tile
    ActionChains(browser).release().perform()
    wait_for_text(browser, "#search-results", cluster.receivers[0].name)


def test_page_shows_the_age_of_its_figures_and_keeps_its_chart(start_cluster, browser):
    cluster = start_cluster(2)
    address = reserve_address(cluster)
    sender, _ = start_slow_push(cluster, 60, "--metrics", address)
    open_page(browser, address)
    wait_until(lambda: count_chart_points(browser) >= 4, "the chart has a history")
    sender.pause()
    wait_for_text(browser, "#notices", "No reply for ")
    assert int(re.search(r"\d+", get_texts(browser, "#notices")[0])[0]) < 15, "only the request's timeout was noticed"
    browser.execute_cdp_cmd("Network.enable", {})
    browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*.json"]})
    sender.resume()
    wait_until(lambda: browser.get_log("browser"), "a poll has failed")
    point_count = count_chart_points(browser)
    browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})
    wait_until(lambda: count_chart_points(browser) != point_count, "the chart changes")
    assert count_chart_points(browser) > point_count >= 4
    assert get_texts(browser, "#state") == ["sending"]


def test_search_matches_states_and_addresses_and_is_in_view_on_a_phone(start_cluster, browser):
    cluster = start_cluster(3)
    address, absent = reserve_address(cluster), cluster.receivers[-1]
    absent.kill()
    start_slow_push(cluster, 60, "--metrics", address)
    screen = {"width": 390, "height": 700, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    open_page(browser, address)
    assert search_members(browser, "not seen") == search_members(browser, absent.address) == [absent.name]

    script = """const box = document.getElementById("search-results").getBoundingClientRect();
        return box.top >= 0 && box.bottom <= innerHeight && document.documentElement.scrollWidth <= 390"""
    for _ in range(2):
        browser.execute_script("scrollTo(0, 0); document.querySelector('.rack').click()")
        wait_until(lambda: len(get_texts(browser, "#search-results a")) == 3, "the rack's members are listed")
        assert browser.execute_script(script)

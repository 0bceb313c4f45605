"""The sender's live page, in headless Chromium."""

import os
import shutil
import urllib.error

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from operations_support import (
    HOSTILE_TEXT,
    open_url,
    reserve_address,
    start_receivers_with_hostile_name,
    write_roster,
)
from support import DATASET, generate_source, start_slow_push
from tools.testbed.nodes import run_treecast
from tools.testbed.polling import wait_until
from tools.testbed.spec import DataPath

CHROMIUM_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --no-proxy-server --window-size=1400,1000""".split()


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.arguments.extend([*CHROMIUM_FLAGS, f"--user-data-dir={tmp_path / 'chromium'}"])
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver
        driver.save_screenshot(str(tmp_path / "page.png"))


def get_texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)"
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, text):
    wait_until(lambda: text in "".join(get_texts(browser, selector)), f"{selector} shows {text!r}")


def select_member(browser, query, name):
    browser.find_element(By.ID, "search").send_keys(query)
    assert get_texts(browser, "#search-results a") == [name]
    browser.find_element(By.CSS_SELECTOR, "#search-results a").click()
    wait_for_text(browser, "#selection-name", name)


def eject_member(sender, name):
    run_treecast("eject", DATASET, name, "--state-dir", sender.state_directory).check_returncode()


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
    wait_for_text(browser, "#ejections", "and 8 more")
    assert len(get_texts(browser, ".rack")) == 125 and len(get_texts(browser, "*")) < 1000

    select_member(browser, "4321", "an4321")
    assert len(get_texts(browser, "#trees tr")) == 8
    browser.find_elements(By.CLASS_NAME, "rack")[-1].click()
    wait_for_text(browser, "#search-results", "an4999")
    assert get_texts(browser, "#search-results a") == [row["name"] for row in rows[-40:]]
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

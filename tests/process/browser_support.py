"""Headless Chromium, and steps that the tests of the live page share."""

import contextlib
import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from tools.testbed.polling import wait_until

CHROMIUM_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync --no-proxy-server --window-size=1400,1000""".split()


@contextlib.contextmanager
def open_browser(tmp_path):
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
    """Returns the texts of the visible elements that match `selector`."""
    script = """return [...document.querySelectorAll(arguments[0])]
        .filter(element => element.checkVisibility()).map(element => element.textContent)"""
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, text):
    wait_until(lambda: text in "".join(get_texts(browser, selector)), f"{selector} shows {text!r}")


def search_members(browser, query):
    search_input = browser.find_element(By.ID, "search")
    search_input.clear()
    search_input.send_keys(query)
    return get_texts(browser, "#search-results a")

"""Headless Chromium, with a record of its requests and its console messages."""

import json
import os
import shutil
import time

from selenium import webdriver
from selenium.common import exceptions
from selenium.webdriver.support.wait import WebDriverWait

from harness import HANG_TIMEOUT_S

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


def program(name):
    path = shutil.which(name)
    assert path, f"the tests need {name}: run `cargo xtask setup`"
    return path


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = program("chromium")
        # Chromium will not start as root with its sandbox.
        for flag in FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        # The gateway's certificate is checked by the tests' other clients.
        options.accept_insecure_certs = True
        options.set_capability("goog:loggingPrefs", {"browser": "ALL", "performance": "ALL"})
        super().__init__(options, webdriver.ChromeService(program("chromedriver")))

    def emulate(self, width, height, scheme, scale=1):
        screen = {"width": width, "height": height, "deviceScaleFactor": scale, "mobile": False}
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        self.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": [{"name": "prefers-color-scheme", "value": scheme}]})

    def texts(self, selector):
        return self.execute_script("return [...document.querySelectorAll(arguments[0])].map(it => it.innerText)", selector)

    def wait_for(self, selector, words=""):
        """Waits for an element with these words in it."""
        deadline = time.monotonic() + HANG_TIMEOUT_S
        while not any(words in (text or "") for text in self.texts(selector)):
            assert time.monotonic() < deadline, f"no {selector} with {words!r} in:\n{self.texts('body')[0]}\n{self.console_messages()}"
            time.sleep(0.05)

    def act_on(self, selector, action):
        """The page polls, so it may replace, move or remove an element between the search and the action."""
        def attempt(_):
            action(self.find_element("css selector", selector))
            return True

        self.wait_for(selector)
        changes = exceptions.StaleElementReferenceException, exceptions.ElementClickInterceptedException
        WebDriverWait(self, HANG_TIMEOUT_S, 0.05, changes).until(attempt, f"{selector} kept changing")

    def click(self, selector):
        self.act_on(selector, lambda element: element.click())

    def type(self, selector, keys):
        self.act_on(selector, lambda element: element.send_keys(keys))

    def sign_in(self, token):
        self.type("input[type=password]", token + "\n")

    def console_messages(self):
        """Returns the console's lines since the last call."""
        return [entry["message"] for entry in self.get_log("browser")]

    def requests(self):
        """Returns the URLs requested since the last call."""
        events = (json.loads(entry["message"])["message"] for entry in self.get_log("performance"))
        return [event["params"]["request"]["url"] for event in events if event["method"] == "Network.requestWillBeSent"]

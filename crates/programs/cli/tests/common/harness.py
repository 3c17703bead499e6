"""Helpers for the tests' Python code. `Cluster::python` and `Gateway::python` set the environment that they read."""

import json
import os
import subprocess
import time

BINARY = os.environ["BINARY"]
# This is far longer than anything takes, even on a loaded machine.
HANG_TIMEOUT_S = 120


def tidewater(*arguments, code=0):
    """Runs a command on the test's cluster, checks its exit code, and returns its output."""
    done = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=HANG_TIMEOUT_S)
    assert done.returncode == code, done
    return done.stdout.strip()


def ask(*arguments):
    return json.loads(tidewater(*arguments, "--json"))


def eventually(what, found):
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while not (value := found()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return value

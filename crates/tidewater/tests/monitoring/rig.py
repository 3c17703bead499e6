"""The cluster and the gateway that `main.rs` has started."""

import json
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

BINARY, CLUSTER, URL, TOKEN, GATEWAY_PID, KEYS = sys.argv[1:]
SCRATCH = Path(CLUSTER).parent
BEARER = {"Authorization": f"Bearer {TOKEN}"}
# Far longer than anything takes, even on a loaded machine.
HANG_S = 120


def tidewater(*arguments, code=0):
    environment = os.environ | {"TIDEWATER_CLUSTER": CLUSTER} | ({"TIDEWATER_CREDENTIALS": KEYS} if KEYS else {})
    done = subprocess.run([BINARY, *map(str, arguments)], env=environment, capture_output=True, text=True, timeout=HANG_S)
    assert done.returncode == code, done
    return done.stdout.strip()


def eventually(what, found):
    deadline = time.monotonic() + HANG_S
    while not (value := found()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return value


def fetch(url, headers=BEARER, body=None):
    """Gives the status, the headers and the text."""
    trust = ssl.create_default_context(cafile=f"{KEYS}/ca.pem") if KEYS else None
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    try:
        response = opener.open(urllib.request.Request(url, body, headers), timeout=HANG_S)
    except urllib.error.HTTPError as refusal:
        response = refusal
    return response.status, response.headers, response.read().decode()


def trips():
    """A small table whose hottest key is markup."""
    (SCRATCH / "trips.csv").write_text("city,fare\n" + "<img src=x onerror=alert(1)>,1\n" * 30 + "Oslo,2\n" * 10)
    return f"--table=trips={SCRATCH}/trips.csv"


def start_rollup(*arguments):
    """Gives its id once it has some work to lose. The cluster's network is too slow for it to end."""
    tidewater("scans", "write", SCRATCH / "scans", "--rows", 3_000_000, "--rows-per-file", 100_000)
    table = f"--table=scans={SCRATCH}/scans"
    job = tidewater("run", tidewater("scans", "sql"), table, "--split-size=2MiB", "--save=totals", "--detach", *arguments)
    stages = lambda: json.loads(tidewater("job", "show", job, "--json"))["stages"]
    eventually("the map to end", lambda: any(stage["done"] == stage["tasks"] for stage in stages()[:1]))
    return job


def kill_workers(count, leader=False):
    """Kills followers, or the leader, and gives their ids."""
    workers = json.loads(tidewater("cluster", "status", "--json"))["workers"]
    victims = [worker for worker in workers if worker["pid"] and worker["leader"] == leader][:count]
    for worker in victims:
        os.kill(worker["pid"], signal.SIGKILL)
    return [worker["id"] for worker in victims]

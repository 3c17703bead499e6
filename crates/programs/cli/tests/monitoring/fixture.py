"""The cluster and the gateway that `main.rs` has started."""

import os
import signal
import ssl
import urllib.error
import urllib.request
from pathlib import Path

from harness import HANG_TIMEOUT_S, ask, eventually, tidewater

URL, TOKEN, GATEWAY_PID = os.environ["HTTP_URL"], os.environ["TOKEN"], os.environ["GATEWAY_PID"]
KEYS = os.environ.get("TIDEWATER_CREDENTIALS")
SCRATCH = Path.cwd()
BEARER = {"Authorization": f"Bearer {TOKEN}"}


def fetch(url, headers=BEARER, body=None):
    """Returns the status, the headers and the text."""
    trust = ssl.create_default_context(cafile=f"{KEYS}/ca.pem") if KEYS else None
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    try:
        response = opener.open(urllib.request.Request(url, body, headers), timeout=HANG_TIMEOUT_S)
    except urllib.error.HTTPError as refusal:
        response = refusal
    return response.status, response.headers, response.read().decode()


def trips():
    """A small table whose hottest key contains HTML."""
    (SCRATCH / "trips.csv").write_text("city,fare\n" + "<img src=x onerror=alert(1)>,1\n" * 30 + "Oslo,2\n" * 10)
    return f"--table=trips={SCRATCH}/trips.csv"


def start_rollup(*arguments):
    """Starts the rollup, and returns its id once the map stage is done. The network is too slow for it to end."""
    tidewater("scans", "write", SCRATCH / "scans", "--rows", 3_000_000, "--rows-per-file", 100_000)
    table = f"--table=scans={SCRATCH}/scans"
    job = tidewater("run", tidewater("scans", "sql"), table, "--split-size=2MiB", "--save=totals", "--detach", *arguments)
    stages = lambda: ask("job", "show", job)["stages"]
    eventually("the map to end", lambda: any(stage["done"] == stage["tasks"] for stage in stages()[:1]))
    return job


def kill_workers(count, leader=False):
    """Kills followers, or the leader, and returns their ids."""
    workers = ask("cluster", "status")["workers"]
    victims = [worker for worker in workers if worker["pid"] and worker["leader"] == leader][:count]
    for worker in victims:
        os.kill(worker["pid"], signal.SIGKILL)
    return [worker["id"] for worker in victims]

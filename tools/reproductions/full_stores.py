"""Spill stores that are full, slow, take only some requests, lose objects or fall silent."""

import contextlib
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

from fixtures.services import s3
from harness import case, expect, main, ok, options, sh, tidewater, wait
from loopback import Fleet


def holds_within(seconds, condition):
    with contextlib.suppress(TimeoutError):
        wait(condition, "", seconds)
    return condition()


def stored(store):
    """The objects of all jobs."""
    return [Path(root, name) for root, _, names in os.walk(store) for name in names if not name.startswith("check-")]


def last_error(log):
    return [line for line in log.read_text(errors="replace").splitlines() if line.strip()][-1][-200:]


@case
def a_store_that_one_job_has_filled_is_emptied_when_that_job_ends(folder):
    """A job's objects are deleted when it ends, even if they have filled the spill store.

    Bug: 2000
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows=3000000", "--rows-per-file=250000"))
    sql = ok(tidewater("scans", "sql")).stdout

    def night(size):
        (store := folder / size / "store").mkdir(parents=True)
        sh(f"mount -t tmpfs -o size={size} tmpfs {store}")
        flags = ["--memory=128MiB", "--cores=1", "--network-rate=8MiB", f"--spill-store={store}", "--write-through"]
        try:
            with Fleet(options.binary, folder / size, flags) as fleet:
                fleet.call("run", sql, f"--table=scans={folder / 'scans'}", "--split-size=4MiB", "--save=totals", "--time-limit=5m")
                holds_within(40, lambda: not stored(store))
                left = len(stored(store))
                fleet.kill([2])
                fleet.processes[2] = fleet.start(2)
                has_exited = holds_within(5, lambda: fleet.processes[2].poll() is not None)
                return left, has_exited and last_error(folder / size / "n2.log")
        finally:
            sh(f"umount -l {store}")

    assert night("500m") == (0, False), "the control"
    left, refusal = night("12m")
    expect(not left and not refusal, f"{left} objects are left 40 s after their job, and a restarted member says: {refusal}")


DEPOTS = "SELECT depot, count(*), count(DISTINCT shipment_id), sum(weight_g), sum(charge), min(scanned_at) FROM scans GROUP BY depot"


def on_small_disks(folder, name, seconds, *flags):
    """Runs a rollup whose shuffle is a little larger than the disks. Returns its rows, or else its error."""
    if not (folder / "scans").exists():
        ok(tidewater("scans", "write", folder / "scans", "--rows=12000000", "--rows-per-file=500000"))
    with Fleet(options.binary, folder / name, ["--memory=128MiB", "--cores=1", *flags], "40m") as fleet:
        fleet.wait_until_up()
        words = ["run", DEPOTS, f"--table=scans={folder / 'scans'}", "--split-size=4MiB", "--format=csv", f"--time-limit={seconds}s"]
        done = subprocess.run(fleet.command(*words), stdin=subprocess.DEVNULL, capture_output=True, text=True)
        return sorted(done.stdout.splitlines()) if done.returncode == 0 else " ".join(done.stderr.splitlines()[-2:])[:500]


@case
def a_job_goes_on_in_passes_if_the_store_takes_only_small_objects(folder):
    """A spill store that fails every part of a run costs only time, although it passes the workers' small check.

    Bug: 2001
    """
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    expected = on_small_disks(folder, "no-store", 150)
    assert isinstance(expected, list), expected
    with s3(folder) as proxy:
        def refuse(method, _, body):
            if method == "PUT" and len(body) > 200_000:
                raise ConnectionError

        proxy.before = refuse
        got = on_small_disks(folder, "store", 150, "--spill-store=s3://lake/spill")
    expect(got == expected, f"the job fits without the store, but gave: {str(got)[:500]}")


@case
def a_job_goes_on_in_passes_if_the_store_keeps_losing_objects(folder):
    """A spill store that keeps losing objects costs only time.

    Bug: 2002
    """
    expected = on_small_disks(folder, "no-store", 100)
    assert isinstance(expected, list), expected
    (store := folder / "shared").mkdir()
    has_ended = threading.Event()

    def keep_emptying():
        while not has_ended.wait(0.1):
            for path in stored(store):
                path.unlink(missing_ok=True)

    threading.Thread(target=keep_emptying, daemon=True).start()
    try:
        got = on_small_disks(folder, "store", 100, f"--spill-store={store}")
    finally:
        has_ended.set()
    expect(got == expected, f"the job fits without the store, but gave: {str(got)[:500]}")


@contextlib.contextmanager
def job_in_an_outage(folder, name, proxy, seconds, fail):
    """Gives a job that has begun to overflow. For so many seconds from now, `fail` is called for each request to the store."""
    if not (folder / "scans").exists():
        ok(tidewater("scans", "write", folder / "scans", "--rows=12000000", "--rows-per-file=500000"))
    parts, began = [], []

    def before(method, _, body):
        parts.extend([len(body)] * (method == "PUT" and len(body) > 100_000))
        began.extend([time.monotonic()] * (len(parts) >= 12))
        if began and time.monotonic() < began[0] + seconds:
            fail()

    proxy.before = before
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    with Fleet(options.binary, folder / name, ["--memory=192MiB", "--cores=1", "--spill-store=s3://lake/spill"], "30m") as fleet:
        fleet.wait_until_up()
        job = fleet.call("run", DEPOTS, f"--table=scans={folder / 'scans'}", "--split-size=4MiB", "--detach", "--save=totals", "--time-limit=4m")
        wait(lambda: began, "the job to overflow")
        yield fleet, job


def reset():
    raise ConnectionError


@case
def tasks_wait_out_a_silent_store_that_is_back_after_18_seconds(folder):
    """An outage of under 30 s loses no run, even if the requests that were sent during it are never answered.

    Bug: 2003
    """
    def lost_runs(name, fail):
        with job_in_an_outage(folder, name, proxy, 18, fail) as (fleet, job):
            fleet.call("job", "wait", job)
            stages = fleet.ask("job", "show", job)["stages"]
            return fleet.logs().count("is lost: the spill store"), max(stage["passes"] for stage in stages) > 1

    with s3(folder) as proxy:
        assert lost_runs("resets", reset) == (0, False), "the control"
        lost, has_passes = lost_runs("silence", lambda: time.sleep(100))
    expect(not lost and not has_passes, f"after an outage of 18 s, {lost} readers found their runs lost, and the job {'ran' if has_passes else 'did not run'} in passes")


@case
def a_cancelled_job_stops_waiting_for_the_store(folder):
    """A cancelled task frees its slot within 2 s, although it was waiting for the spill store.

    Bug: 2004
    """
    def next_job_seconds(name, outage_seconds, fail=reset):
        with job_in_an_outage(folder, name, proxy, outage_seconds, fail) as (fleet, job):
            time.sleep(3)
            subprocess.run(fleet.command("job", "cancel", job), capture_output=True)
            time.sleep(2)
            began = time.monotonic()
            fleet.call("run", "SELECT depot, count(*) AS n FROM scans GROUP BY depot", f"--table=scans={folder / 'scans/scans-00000.parquet'}", "--save=small")
            return time.monotonic() - began

    with s3(folder) as proxy:
        assert next_job_seconds("up", 0) < 8, "the control"
        seconds = max(next_job_seconds("down", 100), next_job_seconds("silent", 100, lambda: time.sleep(100)))
    expect(seconds < 12, f"a small job that began 2 s after the cancel took {seconds:.0f} s")


@contextlib.contextmanager
def throttled(port, bytes_per_second):
    """Gives the address of a relay to this port. All that is sent to the port shares one rate."""
    turn = threading.Lock()

    def relay(source, target, is_slow):
        with contextlib.suppress(OSError):
            while piece := source.recv(16 << 10):
                if is_slow:
                    with turn:
                        time.sleep(len(piece) / bytes_per_second)
                target.sendall(piece)
            target.shutdown(socket.SHUT_WR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                for ends in (client, server, True), (server, client, False):
                    threading.Thread(target=relay, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        threading.Thread(target=accept, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@case
def a_store_that_is_only_slow_has_no_outage(folder):
    """Parts that take longer than their timeout, while their bytes move, are waited for and sent once."""
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    ok(tidewater("scans", "write", folder / "scans", "--rows=9000000", "--rows-per-file=3000000"))
    with s3(folder) as proxy, throttled(proxy.server.server_port, 1_500_000) as url:
        os.environ["AWS_ENDPOINT_URL"] = url
        flags = ["--memory=1GiB", "--cores=1", "--network-rate=1MiB", "--spill-store=s3://lake/spill", "--write-through"]
        with Fleet(options.binary, folder, flags) as fleet:
            fleet.wait_until_up()
            sql = "SELECT depot, count(DISTINCT shipment_id), count(DISTINCT scanned_at), sum(charge) FROM scans GROUP BY depot"
            fleet.call("run", sql, f"--table=scans={folder / 'scans'}", "--split-size=1GiB", "--detach", "--save=totals", "--time-limit=4m")
            wait(lambda: "is failing" in fleet.logs() or any(path.name.startswith("run-") for path in stored(folder / "s3/lake")), "a saved run", 120)
            expect("is failing" not in fleet.logs(), "a store that moved 1.5 MB/s had an outage")


if __name__ == "__main__":
    main()

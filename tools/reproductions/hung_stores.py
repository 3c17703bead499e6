"""Spill stores and outputs whose mounts hang."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time

from fixtures.mounting import Mounts
from fixtures.spilling import small_disks
from harness import Cluster, case, expect, main, ok, options, sh, tidewater, wait


def last_line(done):
    return f"exit {done.returncode}: {(done.stderr.strip().splitlines() or [''])[-1][:250]}"


DEPOTS = "SELECT depot, count(*), count(DISTINCT shipment_id), sum(weight_g), sum(charge), min(scanned_at) FROM scans GROUP BY depot"


@case
def workers_run_tasks_after_a_hung_spill_folder_was_mounted_again(folder):
    """A spill folder that hangs, and is then mounted again, costs only time.

    Bug: 2600
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows=12000000", "--rows-per-file=500000"))

    def nights(name, remounts):
        (home := folder / name).mkdir()
        real, store = home / "real", home / "store"
        def objects():
            return sum(len(names) for _, _, names in os.walk(real))
        with small_disks(home, 3, 40), Cluster(home, 3, f"--spill-store={store}", memory="128MiB") as cluster, Mounts() as mounts:
            servers = [mounts.mount(real, store)]
            cluster.start()
            cluster.ready()

            def fault():
                wait(lambda: objects() > 8, "the job to overflow")
                servers[-1].send_signal(signal.SIGSTOP)
                time.sleep(10)
                if remounts:
                    sh(f"umount -lc {store}")
                    servers.append(mounts.mount(real, store))
                else:
                    servers[-1].send_signal(signal.SIGCONT)

            for night in range(1, 7):
                wait(lambda: objects() < 3, "the last job's objects to go", 90)
                (thread := threading.Thread(target=fault)).start()
                done = cluster.call("run", DEPOTS, f"--table=scans={folder / 'scans'}", "--split-size=4MiB", "--time-limit=120s", timeout=300)
                thread.join()
                if done.returncode != 0:
                    small = cluster.call("run", "SELECT count(DISTINCT depot) FROM scans", f"--table=scans={folder / 'scans'}", "--time-limit=30s")
                    return f"night {night} gave {last_line(done)}. A small query then gave {last_line(small)}"

    failure = nights("remounted", True)
    assert not (control := nights("resumed", False)), control
    expect(not failure, failure)


@case
def members_restart_while_the_spill_folder_hangs(folder):
    """A member that restarts while the spill folder hangs rejoins, as it does beside a store in S3 that does not answer.

    Bug: 2601
    """
    def after_restart(name, hangs):
        (home := folder / name).mkdir()
        with Cluster(home, 3, f"--spill-store={home / 'store'}", memory="128MiB") as cluster, Mounts() as mounts:
            server = mounts.mount(home / "real", home / "store")
            cluster.start()
            cluster.ready()
            ok(cluster.call("run", "CREATE TABLE t AS SELECT 1 AS n"))
            cluster.kill(1, 2)
            if hangs:
                server.send_signal(signal.SIGSTOP)
            cluster.start(1, 2)
            return cluster.call("run", "SELECT n FROM t", "--leader-timeout=75s")

    ok(after_restart("healthy", False))
    done = after_restart("hung", True)
    expect(done.returncode == 0, f"75 s after the restart, a read gave {last_line(done)}")


@case
def jobs_get_slots_beside_an_export_whose_folder_hangs(folder):
    """An export whose folder hangs does not keep the slots from jobs that never touch that folder.

    Bug: 2602
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows=5000000", "--rows-per-file=500000"))
    with Cluster(folder, 3) as cluster, Mounts() as mounts:
        server = mounts.mount(real := folder / "real", folder / "out")
        cluster.start()
        cluster.ready()
        ok(cluster.call("run", "SELECT * FROM scans", f"--table=scans={folder / 'scans'}", "--save=s"))
        def other():
            return cluster.call("run", "SELECT count(DISTINCT shipment_id) FROM s", "--priority=high", "--time-limit=90s")
        server.send_signal(signal.SIGSTOP)
        ok(other())  # The control: the mount hangs, and there is no export.
        server.send_signal(signal.SIGCONT)
        words = [options.binary, "table", "get", "s", folder / "out/backup", "--cluster", ",".join(cluster.addresses)]
        export = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not any(name.startswith("attempt-") for _, _, names in os.walk(real) for name in names):
            assert export.poll() is None, "the export has ended"
        server.send_signal(signal.SIGSTOP)
        time.sleep(3)
        done = other()
        server.send_signal(signal.SIGCONT)
        export.wait()
        expect(done.returncode == 0, f"a query of a cluster table gave {last_line(done)}")


@case
def a_worker_whose_data_hangs_is_slow(folder):
    """A worker whose log works, while its replicas and runs are on a mount that hangs, is found in an otherwise idle cluster."""
    def slow():
        return [it["address"] for it in json.loads(ok(cluster.call("cluster", "status", "--json")).stdout)["workers"] if it.get("slow")]

    with Cluster(folder, 4) as cluster, Mounts() as mounts:
        cluster.start()
        cluster.ready()
        cluster.kill(3)
        servers = [mounts.mount(folder / name, folder / "n3" / name) for name in ("files", "runs")]
        cluster.start(3)
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t AS SELECT 1 AS n"))
        for server in servers:
            server.send_signal(signal.SIGSTOP)
        words = [options.binary, "run", "INSERT INTO t VALUES (2)", "--cluster", ",".join(cluster.addresses)]
        inserts = [subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for _ in range(12)]
        with contextlib.suppress(TimeoutError):
            wait(slow, "a slow worker", 25)
        found = slow()
        for server in servers:
            server.send_signal(signal.SIGCONT)
        for insert in inserts:
            insert.wait()
        expect(found == [cluster.addresses[3]], f"the slow workers are {found}")
        wait(lambda: not slow(), "its recovery")


if __name__ == "__main__":
    main()

"""Episodes in which a file system hangs, as one of NFS does when its server has gone."""

import contextlib
import os
import signal
import subprocess
import threading
import time

from lab import GRACE_S, until
from scenarios import REJOIN_LIMIT_S, stopped

# These calls take about a second without the fault.
CALL_LIMIT_S = 100
PLANNING_LIMIT_S = 40


class Mount:
    """Shows a folder at another path, through a server that can be stopped."""

    def __init__(self, lab, source):
        self.path = lab.scratch()
        self.path.mkdir()
        command = ["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", source, self.path]
        self.server = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        if not until(lambda: os.path.ismount(self.path), REJOIN_LIMIT_S):
            raise RuntimeError("bindfs did not start")

    def hang(self):
        self.server.send_signal(signal.SIGSTOP)

    def resume(self):
        self.server.send_signal(signal.SIGCONT)

    def close(self):
        self.server.kill()
        self.server.wait()
        subprocess.run(["umount", "--lazy", "--no-canonicalize", self.path], check=True)


@contextlib.contextmanager
def hung_for(nemesis, kind, n, folder):
    """Makes a folder hang for one worker, and for nobody else."""
    lab, binary = nemesis.lab, nemesis.lab.binaries[n]
    with contextlib.closing(Mount(lab, folder)) as mount:
        launcher = lab.scratch()
        launcher.write_text(f"""#!/bin/sh\nexec unshare -m sh -c 'mount --bind {mount.path} {folder} && exec "$@"' - {binary} "$@"\n""")
        launcher.chmod(0o755)
        with stopped(nemesis, "kill", [n]):
            lab.binaries[n] = launcher
        lab.binaries[n] = binary
        with nemesis.fault(kind, [n]):
            # No signal can end a process whose request the server has begun to answer, so the worker is paused first.
            lab.cluster.signal(signal.SIGSTOP, n)
            time.sleep(0.5)
            mount.hang()
            lab.cluster.signal(signal.SIGCONT, n)
            yield mount
            mount.resume()
            lab.stop(n)
            lab.start(n)


def within_limit(lab, *calls):
    """Makes the calls at once, and waits until they have ended or are late."""
    threads = [lab.thread(call, {"within": CALL_LIMIT_S, "promises": "4.6 4.19"}) for call in calls]
    until(lambda: not any(thread.is_alive() for thread in threads), CALL_LIMIT_S + 5)


def hung_input(nemesis, client):
    """An allowed mount hangs. A worker must still start, and a query of that mount must be refused in time."""
    lab, n = nemesis.lab, nemesis.random.choice(nemesis.everyone)
    with contextlib.closing(Mount(lab, lab.folder / "scans")) as mount, nemesis.fault("hung-input", [n]):
        fields = {"exits": [3, 4], "within": PLANNING_LIMIT_S, "promises": "4 4.10"}
        words = ["run", "SELECT count(*) FROM t", f"--table=t={mount.path}", "--planning-timeout", "3s"]
        mount.hang()
        calls = [lab.thread(client.call, fields, *words, *more) for more in ([], ["--request-id", client.name])]
        lab.stop(n)
        lab.extra_flags = ["--allow-path", mount.path / "part-0.parquet"]
        lab.start(n)
        lab.extra_flags = []
        lab.record("start", worker=n, is_ready=bool(until(lambda: lab.is_ready(n), PLANNING_LIMIT_S)))
        until(lambda: not any(call.is_alive() for call in calls), PLANNING_LIMIT_S + 5)
        mount.resume()
        lab.stop(n)
        lab.start(n)


def hung_output(nemesis, client):
    """The mount of the outputs hangs on one worker. The others, or the client, must write its part."""
    lab = nemesis.lab
    (parent := lab.folder / "out" / client.name).mkdir()

    def export(limit):
        fields, words = client.new(["shipments"], **limit)
        folder = parent / str(fields["tag"])
        client.call(fields, "run", *words, "--output", folder, folder=folder)

    def get(limit):
        folder = parent / "scans"
        client.call(limit, "table", "get", "scans", folder)

    def export_from_every_worker(limit):
        """The client writes a result of a few MiB by itself."""
        sql = "SELECT shipment_id, scanned_at, count(*) AS n, sum(charge) AS charge FROM scans GROUP BY 1, 2"
        client.call(limit, "run", sql, "--merge-on-reducers=true", "--output", parent / "large")

    with hung_for(nemesis, "hung-output", nemesis.random.choice(nemesis.everyone), parent):
        within_limit(lab, export, export, get, export_from_every_worker)


def hung_disk(nemesis, client):
    """One worker's disk hangs. The others must do without it, and it must exit after SIGTERM."""
    lab = nemesis.lab
    n = nemesis.random.choice([lab.leader, nemesis.random.choice(nemesis.everyone)])

    def insert(limit):
        fields, (sql, *flags) = client.new(["entry"], table="ledger", effect="insert", **limit)
        client.call(fields, "run", f"INSERT INTO ledger {sql}", *flags)

    def get(limit):
        folder = lab.folder / "out" / client.name
        client.call({"reads": "shipments", **limit}, "table", "get", "shipments", folder, folder=folder)

    with hung_for(nemesis, "hung-disk", n, lab.cluster.data(n)) as mount:
        within_limit(lab, insert, get)
        # If the worker has not exited by then, the promise is broken, and it may need its disk to die.
        (release := threading.Timer(GRACE_S + 10, mount.resume)).start()
        lab.stop(n, signal.SIGTERM)
        release.cancel()


EPISODES = {"hung-input": hung_input, "hung-output": hung_output, "hung-disk": hung_disk}

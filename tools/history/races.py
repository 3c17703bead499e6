"""Episodes in which a request overlaps with its own retry, with another client's, or with a change of the workers."""

import subprocess
import time

from lab import CALM_LIMIT_S, until
from limits import together
from scenarios import REJOIN_LIMIT_S, holders_of, pause_clients, stopped

LOADERS = 8
ROWS_PER_INSERT = 1_000_000
INSERTS = 6


def bare_resize(nemesis, client):
    """One worker changes its cap while another is down. That one returns to a bare majority, and no machine has rebooted."""
    lab = nemesis.lab
    absent, resized, *lost = nemesis.random.sample(nemesis.everyone, nemesis.minority + 2)

    def resize(mib):
        lab.unusual_sizes[resized] = mib, lab.args.cores
        nemesis.restart(nemesis.random, [resized], "restart")

    with nemesis.fault("kill", [absent]):
        lab.stop(absent)
        resize(lab.args.memory_mib + 32)
        time.sleep(2)
        with stopped(nemesis, "kill", lost):
            lab.start(absent)
            words = ["run", "SELECT count(*) FROM files", "--table", f"files={lab.folder / 'scans'}", "--leader-timeout", "25s"]
            lab.record("bare", kind="bare-resize", **lab.call(*words)[0])
    resize(lab.args.memory_mib)


def first_loaders(nemesis, client):
    """Loaders create one table at the same moment, unless it exists, and each inserts a row. Then each drops it, if it exists."""
    lab = nemesis.lab
    for _ in range(4):
        table, results = f"loaded_{next(lab.serials)}", []

        def run_together(script):
            together(nemesis, client, [lambda other: results.append(other.call({}, "run", script))] * LOADERS)()

        run_together(f"CREATE TABLE IF NOT EXISTS {table} (k BIGINT); INSERT INTO {table} VALUES (1)")
        result, out = lab.call("run", f"SELECT count(*) FROM {table}", "--format", "csv")
        confirmed = sum(it["exit"] == 0 for it in results)
        lab.record("count", **result, promises="5.3 2.11", expected=confirmed, rows=int(out.split()[-1]) if out else None)
        run_together(f"DROP TABLE IF EXISTS {table}")


def repeated_export(nemesis, client):
    """An export to a new folder is repeated after it has succeeded."""
    lab = nemesis.lab
    folder = lab.folder / "out" / client.name
    fields, words = client.new(["days-23"])
    for is_first in (True, False):
        before = nemesis.reference.digest_folder(folder)
        result = client.call(fields, "run", *words, "--output", folder, "--partition-by", "day", "--request-id", client.name)
        after = nemesis.reference.digest_folder(folder)
        lab.record("rerun", **fields, **result, is_first=is_first, before=before, after=after)


def moving_replicas(nemesis, client):
    """A reader waits for its full pipe, while the holders of the table's last file are drained in turn."""
    lab = nemesis.lab
    if lab.size < 5:
        return
    table = f"moving_{next(lab.serials)}"
    # The rows must not compress, or the reader would fetch the whole table ahead.
    lines = (f"{k},{client.random.getrandbits(60)}\n" for k in range(ROWS_PER_INSERT))
    (source := lab.scratch().with_suffix(".csv")).write_text("k,v\n" + "".join(lines))
    pause_clients(nemesis)
    for verb in [f"CREATE TABLE {table} AS"] + [f"INSERT INTO {table}"] * (INSERTS - 1):
        last = client.call({}, "run", f"{verb} SELECT k, max(v) AS v FROM t GROUP BY k", f"--table=t={source}", "--replicas", 2)
        if last["exit"] != 0:
            return
    # Until they are collected, the files of abandoned attempts would pass for the table's.
    until(lambda: all(len(workers) == 2 for workers in holders_of(nemesis, last["job"])), REJOIN_LIMIT_S)
    words = ["table", "show", table, "--rows", str(2 * INSERTS * ROWS_PER_INSERT), "--json"]
    start, cluster = lab.now(), ",".join(lab.cluster.addresses)
    reader = subprocess.Popen([lab.client_binaries[-1], *words, "--cluster", cluster], stdout=-1, stderr=-1, bufsize=0)
    first = reader.stdout.read(1)
    holders = holders_of(nemesis, last["job"])[0]
    with nemesis.fault("drain", holders):
        drained = [n for n in holders if nemesis.drain(n)]
        # They return only afterwards, or they might be given the file again.
        for n in drained:
            lab.stop(n)
        out, errors = reader.communicate(timeout=CALM_LIMIT_S)
        for n in drained:
            lab.start(n)
    rows = (first + out).count(b"{")
    result = {"words": words, "start": start, "end": lab.now(), "exit": reader.returncode, "message": errors.decode()[-700:]}
    lab.record("count", **result, promises="1.8 2.6", expected=INSERTS * ROWS_PER_INSERT, rows=rows)
    client.call({}, "table", "drop", table)


EPISODES = {
    "bare-resize": bare_resize,
    "first-loaders": first_loaders,
    "repeated-export": repeated_export,
    "moving-replicas": moving_replicas,
}

"""Episodes that follow a script, because random faults would almost never reach the states that they test."""

import contextlib
import json
import os
import shutil
import signal
import time

from client import Client
from lab import CALM_LIMIT_S, listing, until
from workload import ENTRY_BY_PERCENTILE, QUERIES, sql_of

READERS = 24
REJOIN_LIMIT_S = 60
# A crash loop goes on this long after its limit, which the checker extends by the time that this machine stalled.
STALL_MARGIN_S = 10


def run(nemesis, name, script):
    """Runs an episode, and returns whether the cluster is usable afterwards."""
    nemesis.limit = nemesis.minority
    client = Client(nemesis.lab, nemesis.reference, f"{name}-{next(nemesis.lab.serials)}", is_rough=False)
    script(nemesis, client)
    nemesis.await_faults()
    return nemesis.calm(name)


def pause_clients(nemesis):
    """Stops new requests until the next calm, and waits for the running ones."""
    nemesis.may_run.clear()
    quiet_polls = 0

    def is_quiet():
        nonlocal quiet_polls
        is_busy = any(call["words"][:2] != ["cluster", "status"] for call in nemesis.lab.running.copy().values())
        quiet_polls = 0 if is_busy else quiet_polls + 1
        return quiet_polls == 5

    until(is_quiet, CALM_LIMIT_S)


@contextlib.contextmanager
def stopped(nemesis, kind, workers):
    """Kills the workers, and starts them again afterwards."""
    with nemesis.fault(kind, workers) as event:
        for n in workers:
            nemesis.lab.stop(n)
        event["silent"] = nemesis.lab.now()
        yield
        event["healed"] = nemesis.lab.now()
        for n in workers:
            nemesis.lab.start(n)


def cut(lab, workers, others):
    """Drops all traffic between two groups of workers, and returns the function that heals that."""
    name = f"cut{next(lab.serials)}"
    addresses = ", ".join(f"10.9.0.{n + 1}" for n in others)
    chains = " ".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; ip {field} {{ {addresses} }} drop; }};"
        for hook, field in [("input", "saddr"), ("output", "daddr")]
    )
    for n in workers:
        lab.cluster.inside(n, f'nft "table ip {name} {{ {chains} }}"')

    def heal():
        for n in workers:
            lab.cluster.inside(n, f"nft delete table ip {name}")

    return heal


def erase(nemesis, workers):
    nemesis.damaged = workers, nemesis.lab.now()
    for n in workers:
        shutil.rmtree(nemesis.lab.cluster.data(n))


def holders_of(nemesis, job):
    """Returns the workers that hold each of a job's files."""
    files = {}
    for n in nemesis.everyone:
        for name in listing(nemesis.lab.cluster.data(n) / "files"):
            if job in name:
                files.setdefault(name, []).append(n)
    return list(files.values())


def readers(nemesis, client):
    """Many clients read tables at once, with no fault."""

    def read(reader):
        reader.read("ledger", "rows")
        reader.read("shipments", "job")
        reader.read("ledger", "job")

    clients = [Client(nemesis.lab, nemesis.reference, f"{client.name}-{n}", is_rough=False) for n in range(READERS)]
    threads = [nemesis.lab.thread(read, reader) for reader in clients]
    until(lambda: not any(thread.is_alive() for thread in threads), CALM_LIMIT_S)


def crash_loop(nemesis, client):
    """One worker restarts every 2 s, which is more often than a task ends. A job must do about as well as without that worker."""
    lab = nemesis.lab

    def restart_all(flags):
        lab.extra_flags = flags
        for n in nemesis.everyone:
            nemesis.restart(nemesis.random, [n], "rolling")

    def roll_up():
        fields = {"tag": next(lab.tags), "query": "rollup-of-copies"}
        sql = sql_of(QUERIES["rollup"], fields["tag"], scans="copies")
        return client.call(fields, "run", sql, "--table", f"copies={copies}", printed=True)

    copies = lab.scratch()
    copies.mkdir()
    for path in (lab.folder / "scans").iterdir():
        for copy in range(nemesis.reference.copies):
            os.link(path, copies / f"{copy}-{path.name}")
    pause_clients(nemesis)
    # At this rate, the shuffle takes about 15 s on a cluster of any size.
    restart_all(["--network-rate", f"{max(20, lab.args.rows * 2 // 1000)}KB"])
    victim = nemesis.random.choice([n for n in nemesis.everyone if n != lab.leader])
    with stopped(nemesis, "kill", [victim]):
        control = roll_up()
    alone = control["end"] - control["start"]
    limit = 2 * alone + 35
    for _ in range(2):
        with nemesis.fault("crash-loop", [victim]):
            start, job = lab.now(), lab.thread(roll_up)
            job.join(2)
            while job.is_alive() and lab.now() - start < limit + STALL_MARGIN_S:
                lab.stop(victim)
                lab.start(victim)
                job.join(2)
            lab.record("crash-loop", start=start, end=lab.now(), alone=alone, limit=limit)
        if job.is_alive():
            job.join(CALM_LIMIT_S)
            break
    restart_all([])


def founders(nemesis, client):
    """The machine that founded the cluster is replaced. As founders, its workers have only each other as `--peers`."""
    lab = nemesis.lab
    workers = lab.machines[0]

    def cluster_of(numbers):
        addresses = ",".join(lab.cluster.addresses[n] for n in numbers)
        result, out = lab.call("cluster", "status", "--json", "--cluster", addresses, "--leader-timeout", "3s", offline=True)
        return json.loads(out)["cluster_id"] if result["exit"] == 0 else None

    with nemesis.fault("founders", workers):
        with stopped(nemesis, "empty-disk", workers):
            erase(nemesis, workers)
            # A founder can only learn of a cluster that has a leader.
            cluster = until(lambda: cluster_of([n for n in nemesis.everyone if n not in workers]), REJOIN_LIMIT_S)
            for n in workers:
                lab.cluster.peers[n] = [lab.cluster.addresses[founder] for founder in workers]
        clusters = [until(lambda: cluster_of([n]), REJOIN_LIMIT_S) for n in workers]
        lab.record("founders", cluster=cluster, clusters=clusters)
        for n in workers:
            lab.cluster.peers[n] = lab.cluster.addresses
        if set(clusters) != {cluster}:
            # The promise is broken. Replace them again, so that the run can go on.
            with stopped(nemesis, "empty-disk", workers):
                erase(nemesis, workers)


def moved_domain(nemesis, client):
    """One of a file's two holders moves to the other's failure domain. After time for repair, that domain is lost."""
    lab = nemesis.lab
    if len(lab.machines[0]) + 1 > nemesis.minority or len(lab.machines) < 4:
        return
    fields, words = client.new(["entry"])
    table = f"moved_{fields['tag']}"
    saved = client.call(fields, "run", *words, "--save", table, "--replicas", 2)

    def holders():
        return holders_of(nemesis, saved["job"])

    def fewest_domains():
        return min((len({lab.cluster.domains[n] for n in workers}) for workers in holders()), default=0)

    if saved["exit"] == 0:
        # Until they are collected, the files of abandoned attempts would pass for the table's.
        until(lambda: all(len(workers) == 2 for workers in holders()), REJOIN_LIMIT_S)
        host, guest = next(workers for workers in holders() if len(workers) >= 2)[:2]
        home = lab.cluster.domains[guest]
        with stopped(nemesis, "moved-domain", [guest]):
            lab.cluster.domains[guest] = lab.cluster.domains[host]
        pause_clients(nemesis)  # Running jobs take priority over repair.
        until(lambda: fewest_domains() >= 2, REJOIN_LIMIT_S)
        lab.record("moved-domain", domains=fewest_domains())
        time.sleep(3)  # A new replica is on its disk before it is in the catalog.
        with stopped(nemesis, "kill", [n for n in nemesis.everyone if lab.cluster.domains[n] == lab.cluster.domains[host]]):
            client.call(fields, "run", f"SELECT * FROM {table}", printed=True)
            lab.cluster.domains[guest] = home
    client.call({}, "run", f"DROP TABLE IF EXISTS {table}")


def ancient_disk(nemesis, client):
    """A worker returns from a backup that is older than every other worker's disk, beside a minority that missed some saves."""
    lab = nemesis.lab
    old = nemesis.random.choice(nemesis.everyone)
    others = [n for n in nemesis.everyone if n != old]
    nemesis.back_up(old)
    backup = nemesis.backups.pop(old)
    for n in others:
        with stopped(nemesis, "empty-disk", [n]):
            erase(nemesis, [n])
        if not nemesis.calm("empty-disk"):
            return
    nemesis.random.shuffle(others)
    behind, ahead = others[: nemesis.minority], others[nemesis.minority :]
    with nemesis.fault("split", behind):
        heal_split = cut(lab, behind, ahead)
        heal_old = cut(lab, [old], behind)
        time.sleep(6)
        client.write("ledger", "insert")
        with nemesis.fault("ancient-disk", nemesis.everyone):
            lab.stop(old)
            erase(nemesis, [old])
            backup.rename(lab.cluster.data(old))
            lab.forget_marker(old)
            heal_old()
            time.sleep(8)
            lab.start(old)
            # The old disk hears from every address, and is then left with those that are behind.
            time.sleep(0.4)
            heal_old = cut(lab, [old], ahead)
            time.sleep(15)
            heal_old()
            heal_split()


def between_jobs(nemesis, client):
    """The holders of the result of a statement's first job are lost before its second, as far as they are a minority."""
    lab = nemesis.lab

    def jobs():
        return {job["id"]: job.get("job_state", job["state"]) for job in lab.ask("job", "list")[1] or []}

    def lose_holders(fields, sql, *flags, **more):
        known = jobs()
        # Planning needs this value, so it is a job of its own.
        sql += " LIMIT (SELECT count(DISTINCT scanned_at) FROM files)"
        words = ["run", sql, "--table", f"files={lab.folder / 'scans'}", *flags]
        call = lab.thread(lambda: client.call({**fields, "needs_no_replica": True}, *words, **more))
        new = until(lambda: jobs().keys() - known.keys(), REJOIN_LIMIT_S, 0)
        children = [child for child, running in lab.running.copy().items() if sql in running["words"]]
        if new and children:
            first = min(new)
            os.killpg(children[0].pid, signal.SIGSTOP)
            until(lambda: jobs().get(first) == "succeeded", 10)
            holders = max(holders_of(nemesis, first), key=len, default=[])
            # If the client was stopped too late, its last job's result may be on the same workers.
            is_between = len(jobs().keys() - known.keys()) == 1
            with stopped(nemesis, "between-jobs", holders[: nemesis.minority if is_between else min(2, nemesis.minority)]):
                os.killpg(children[0].pid, signal.SIGCONT)
                call.join(CALM_LIMIT_S)
        call.join(CALM_LIMIT_S)

    pause_clients(nemesis)
    tag = next(lab.tags)
    lose_holders({"tag": tag, "query": "percentile"}, sql_of(QUERIES["percentile"], tag, scans="files"), printed=True)
    for has_id in (False, True):
        tag = next(lab.tags)
        fields = {"tag": tag, "query": "entry", "table": "ledger", "effect": "insert"}
        flags = ["--request-id", fields.setdefault("request", f"request-{tag}")] if has_id else []
        lose_holders(fields, f"INSERT INTO ledger {sql_of(ENTRY_BY_PERCENTILE, tag, scans='files')}", *flags)
    client.read("ledger", "rows")


def emptied_folder(nemesis, client):
    """Requests write one folder, which is often emptied by hand, and are repeated in any order. Later ones have higher tags."""
    lab, rng = nemesis.lab, client.random
    folder, requests = lab.folder / "out" / client.name, []

    def send(fields, words, is_first):
        before = nemesis.reference.digest_folder(folder)
        # A plain export is refused if the folder has rows, and so is any request whose rows were removed.
        result = client.call({**fields, "exits": [0] if is_first else [0, 2, 4], "promises": "4.1"}, "run", *words)
        after = nemesis.reference.digest_folder(folder)
        lab.record("rerun", **fields, **result, is_first=is_first, before=before, after=after)

    def send_new(may_be_plain):
        fields, words = client.new(["days-23"])
        words += ["--output", folder, "--output-format=parquet", "--partition-by", "day", "--request-id", f"request-{fields['tag']}"]
        requests.append((fields, words + ["--replace-partitions"] * (not may_be_plain or rng.random() < 0.6)))
        send(*requests[-1], True)

    def empty():
        for partition in folder.glob("day=*"):
            shutil.rmtree(partition)

    for _ in range(2):
        send_new(False)
    empty()
    for request in reversed(requests):
        send(*request, False)
    for _ in range(8):
        empty()
        send_new(True) if rng.random() < 0.5 else send(*rng.choice(requests[-2:]), False)
        if rng.random() < 0.5:
            send_new(False)
        for request in rng.sample(requests, min(2, len(requests))):
            send(*request, False)


def retry_below_input(nemesis, client):
    """A request writes below the folder that it reads, and is repeated. Each run that takes effect adds one to the tag."""
    lab = nemesis.lab
    lake = lab.folder / "out" / client.name
    fields, words = client.new(["days-23"])
    output = ["--output", lake / "region=north", "--partition-by", "day"]
    if client.call(fields, "run", *words, "--output", lake / "region=south", "--partition-by", "day")["exit"] != 0:
        return
    sql = "SELECT tag + 1 AS tag, day, k, max(n) AS n FROM lake GROUP BY tag, day, k"
    for _ in range(2):
        before = nemesis.reference.digest_folder(lake / "region=north")
        result = client.call({}, "run", sql, f"--table=lake={lake}", *output, "--request-id", client.name)
        after = nemesis.reference.digest_folder(lake / "region=north")
        lab.record("rerun", tag=fields["tag"] + 1, query="days-23", **result, is_first=True, before=before, after=after)


def moved_cluster(nemesis, client):
    """Every worker comes back at a new address, and then at its old one. Workers that cannot follow may exit with an error."""
    lab = nemesis.lab

    def move(addresses):
        for n in nemesis.everyone:
            lab.stop(n)
        with lab.lock:
            lab.cluster.addresses[:] = addresses
            for n in nemesis.everyone:
                lab.start(n)
                lab.wanted.discard(n)

    pause_clients(nemesis)
    home = list(lab.cluster.addresses)
    with nemesis.fault("moved-cluster", nemesis.everyone):
        move([address.replace(":9000", ":9002") for address in home])
        result, _ = lab.call("run", "SELECT count(*) FROM ledger", "--leader-timeout", "40s")
        lab.record("moved-cluster", **result, workers=[lab.cluster.processes[n].poll() for n in nemesis.everyone])
        if result["exit"] == 0:
            client.write("ledger", "insert")
        move(home)
        lab.wanted.update(nemesis.everyone)


EPISODES = {
    "readers": readers,
    "crash-loop": crash_loop,
    "founders": founders,
    "moved-domain": moved_domain,
    "ancient-disk": ancient_disk,
    "between-jobs": between_jobs,
    "emptied-folder": emptied_folder,
    "retry-below-input": retry_below_input,
    "moved-cluster": moved_cluster,
}


def upgrade_from_old_release(nemesis):
    """Kills every worker of release 0.2 while jobs are open, and starts the new one. Returns whether the cluster is usable.

    The old client makes requests with ids, and the new one repeats them.
    """
    lab, out = nemesis.lab, nemesis.lab.folder / "out"
    client = Client(lab, nemesis.reference, "upgrade", is_rough=False)

    def format_version():
        return (lab.ask("cluster", "status", timeout="30s")[1] or {}).get("format_version")

    nemesis.rage(nemesis.PASSING, 3, nemesis.after(15))
    nemesis.await_faults()
    if not nemesis.calm("old-release"):
        return False
    pause_clients(nemesis)
    fields, words = client.new(["depots-5"], table="depots", effect="replace")
    client.request(fields, [*words, "--save", "depots"])
    fields, (sql, *flags) = client.new(["entry"], table="ledger", effect="insert")
    client.request(fields, [f"INSERT INTO ledger {sql}", *flags])
    fields, words = client.new(["entry"], table="delta-ledger", effect="insert")
    client.request(fields, [*words, "--output", out / "delta-ledger"])
    for table in ("delta-days", "days"):
        fields, words = client.new(["days-23"], table=table, effect="partitions")
        words += ["--output-format", "parquet" if table == "days" else "delta"]
        client.request(fields, [*words, "--output", out / table, "--partition-by", "day", "--replace-partitions"])
    before = format_version()
    for _ in range(4):
        fields, (sql, *flags) = client.new(["entry"], table="ledger", effect="insert")
        fields["request"] = f"request-{fields['tag']}"
        flags += ["--request-id", fields["request"], "--detach"]
        client.call(fields, "run", f"INSERT INTO ledger {sql}", *flags, outcomes={0: "unknown"})

    with stopped(nemesis, "upgrade", nemesis.everyone):
        lab.binaries, lab.client_binaries = [lab.args.next] * lab.size, [lab.args.next]
        if lab.gateway:
            lab.gateway.kill()
            lab.gateway.wait()
            lab.start_gateway()
    lab.record("upgraded", before=before, after=format_version())
    for fields, words in client.earlier:
        client.call({**fields, "repeat": True}, *words)
    for table in ("depots", "ledger"):
        client.read(table, "rows")
    for table in ("delta-ledger", "delta-days", "days/day=2"):
        client.read_export(table)
    return nemesis.calm("upgrade")

"""Episodes that take the cluster to a limit: of its queue, its catalog, its kept results or a worker's slots."""

import hashlib
import signal
import time

from client import Client
from lab import CALM_LIMIT_S, until
from scenarios import pause_clients, stopped
from workload import ENTRY_BY_JOIN, QUERIES, WIDE, sql_of

ROLLUPS = 44
INSERTS = 8
LEASE_S = 15
OTHER_RESULTS = 264


def together(nemesis, client, actions, is_rough=False):
    """Starts each action in a client of its own, and returns the function that waits for them."""
    clients = [Client(nemesis.lab, nemesis.reference, f"{client.name}-{n}", is_rough) for n in range(len(actions))]
    threads = [nemesis.lab.thread(action, other) for action, other in zip(actions, clients)]
    return lambda: until(lambda: not any(thread.is_alive() for thread in threads), 900)


def full_queue(nemesis, client):
    """A wide query, rollups and inserts arrive at once. Some clients are disturbed while they wait, and the leader restarts."""

    def widen(other):
        fields = {"tag": next(nemesis.lab.tags), "query": "wide"}
        other.call(fields, "run", sql_of(WIDE, fields["tag"]), printed=True, gentle=True)

    def roll_up(other):
        fields, words = other.new(["rollup"])
        other.request(fields, words, printed=True)

    pause_clients(nemesis)
    actions = [widen, *[roll_up] * ROLLUPS, *[Client.insert] * INSERTS, widen]
    wait = together(nemesis, client, actions, is_rough=True)
    time.sleep(6)
    nemesis.restart(nemesis.random, [nemesis.lab.leader], "restart")
    wait()
    client.read("ledger", "rows")


def full_catalog(nemesis, client):
    """Empty, wide tables fill the catalog. Only saves may be refused, also by the next leader, and only until there is room."""
    lab, confirmed = nemesis.lab, []
    prefix = f"wide_{next(lab.tags)}_"

    def read():
        for table in ("ledger", "shipments", "depots"):
            client.read(table, "job")
        fields, words = client.new(["percentile"])
        client.call(fields, "run", *words, printed=True)

    def create(width, exits=(0, 2, 3)):
        table = f"{prefix}{next(lab.serials)}"
        # The catalog compresses schemas, and can only halve such names.
        columns = ", ".join(f"c{hashlib.shake_128(b'%d' % n).hexdigest(80)} BIGINT" for n in range(width))
        (script := lab.scratch()).write_text(f"CREATE TABLE {table} ({columns})")
        if is_created := client.call({"exits": exits, "promises": "4.1"}, "run", "-f", script)["exit"] == 0:
            confirmed.append(table)
        return is_created

    pause_clients(nemesis)
    # The narrower tables take the room that the wider ones left.
    for width in (1000, 100):
        until(lambda: not create(width), CALM_LIMIT_S, 0)
    read()
    with stopped(nemesis, "kill", [lab.leader]):
        read()
        listed = [table["name"] for table in lab.ask("table", "list", timeout="30s")[1] or []]
    lab.record("full-catalog", confirmed=sorted(confirmed), listed=sorted(name for name in listed if name.startswith(prefix)))
    for table in confirmed:
        client.call({}, "table", "drop", table)
    # There is room now, although the leader is new. If that save is refused, the other clients' saves must not be too.
    if create(100, exits=[0]):
        client.call({}, "table", "drop", confirmed[-1])
    else:
        time.sleep(LEASE_S + 3)
    client.insert()


def many_results(nemesis, client):
    """A result with a request id is fetched 20 s after its job, and after hundreds of newer ones."""
    lab = nemesis.lab
    (source := lab.scratch().with_suffix(".csv")).write_text("k\n1\n")

    def make_results(other):
        for _ in range(OTHER_RESULTS // 8):
            other.call({}, "run", "SELECT max(k) FROM t", f"--table=t={source}", "--request-id", f"other-{next(lab.serials)}")

    pause_clients(nemesis)
    fields, words = client.new(["entry"])
    named = "--request-id", f"request-{fields['tag']}"
    if client.call(fields, "run", *words, *named, "--detach", outcomes={0: "unknown"})["exit"] != 0:
        return
    until(lambda: (lab.ask("job", "show", *named)[1] or {}).get("state") == "succeeded", CALM_LIMIT_S)
    ended = lab.now()
    together(nemesis, client, [make_results] * 8)()
    time.sleep(max(3, ended + 20 - lab.now()))
    client.call({**fields, "exits": [0], "promises": "4.22"}, "job", "wait", *named, printed=True)


def unequal_cores(nemesis, client):
    """One worker divides the same cap among more slots than the others, and cannot hold a join's dimension."""
    lab = nemesis.lab
    nemesis.reference.write_dimension(dimension := lab.scratch().with_suffix(".parquet"))

    def resize(workers, size):
        for n in workers:
            lab.unusual_sizes[n] = size
            nemesis.restart(nemesis.random, [n], "rolling")

    def join():
        fields = {"tag": next(lab.tags), "query": "entry"}
        tables = f"--table=files={lab.folder / 'scans'}", f"--table=dimension={dimension}"
        client.call(fields, "run", sql_of(ENTRY_BY_JOIN, fields["tag"], scans="files"), *tables, "--split-size=1MiB", printed=True)

    pause_clients(nemesis)
    resize(nemesis.everyone, (256, 1))
    join()
    resize([nemesis.random.choice(nemesis.everyone)], (256, 4))
    join()
    join()
    resize(nemesis.everyone, (lab.args.memory_mib, lab.args.cores))


def priorities(nemesis, client):
    """Endless jobs of one priority take every place among the running jobs. A query of another priority must not wait for them."""
    lab = nemesis.lab
    endless = "SELECT sum(length(md5(CAST(i AS VARCHAR)))) FROM range(20000000000) AS numbers(i)"
    crowded, *others = nemesis.random.sample(["low", "normal", "high"], 3)
    pause_clients(nemesis)
    jobs = [("--request-id", f"endless-{next(lab.serials)}") for _ in range(max(32, lab.size * lab.args.cores) + 2)]
    for named in jobs:
        client.call({}, "run", endless, "--priority", crowded, *named, "--detach")
    for priority in others:
        fields = {"tag": next(lab.tags), "query": "entry", "within": 60, "promises": "4.18 4.24"}
        words = sql_of(QUERIES["entry"], fields["tag"]), "--priority", priority
        client.call(fields, "run", *words, printed=True, disturb=(signal.SIGKILL, CALM_LIMIT_S, 0))
    for named in jobs:
        client.call({}, "job", "cancel", *named)


EPISODES = {
    "priorities": priorities,
    "mistakes": lambda _, client: client.make_a_mistake(),
    "full-queue": full_queue,
    "full-catalog": full_catalog,
    "many-results": many_results,
    "unequal-cores": unequal_cores,
}

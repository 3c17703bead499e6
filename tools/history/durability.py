"""Episodes that aim at saved tables: an old disk that must not vote, logs that lag at a power cut, and replicas that move."""

import collections
import shutil
import signal
import threading
import time
from typing import Any

from aimed import injected, victim_of
from damage import files_under, own_disk
from inputs import fingerprint, fingerprint_of_folder
from lab import sh, until
from scenarios import erase, pause_clients, stopped

COPIES = 3
REPAIR_LIMIT_S = 120
# A worker with under 60% of the mean share is given replicas.
LEAST_SHARE = 0.55
TOTALS = "SELECT route_id, count(*), sum(weight_g), count(DISTINCT shipment_id) FROM {} GROUP BY route_id"


def stale_voter(nemesis: Any, client: Any) -> None:
    """A bare majority restarts and saves. One of its workers then returns with an old disk, and meets those that missed the saves."""
    lab, rng = nemesis.lab, nemesis.random
    victim, *others = rng.sample(nemesis.everyone, lab.size)
    absent, majority = others[: nemesis.minority], [victim, *others[nemesis.minority :]]
    way = rng.choice(["rolled back", "rolled back and rebooted", "copied and run elsewhere"])
    data, markers, old_data, old_markers = lab.cluster.data(victim), lab.folder / f"markers/{victim}", lab.scratch(), lab.scratch()
    with stopped(nemesis, "kill", [victim]):
        sh(f"cp -a {data} {old_data} && cp -a {markers} {old_markers}")
        if way == "copied and run elsewhere":
            lab.forget_marker(victim)
    with nemesis.fault("stale-voter", nemesis.everyone, way=way):
        for n in absent:
            lab.stop(n)
        for _ in range(3):
            for _ in range(rng.randint(1, 3)):
                for n in (restarted := rng.sample(majority, rng.randint(1, len(majority)))):
                    lab.stop(n)
                for n in restarted:
                    lab.start(n)
                time.sleep(rng.random() * 2)
            is_saved = until(lambda: client.write("ledger", "insert")["exit"] == 0, REPAIR_LIMIT_S)
            lab.observe("4.2", "a bare majority saved a table after its restarts", is_saved, True, timed=True)
        for n in majority:
            lab.stop(n)
        erase(nemesis, [victim])
        old_data.rename(data)
        if way != "rolled back":
            lab.forget_marker(victim)
        if way == "copied and run elsewhere":
            sh(f"cp -a {old_markers} {markers}")
        for n in victim, *absent:
            lab.start(n)
        client.call({"exits": [4], "promises": "2.8"}, "table", "list", "--leader-timeout", "12s")
        for n in majority[1:]:
            lab.start(n)


def lagging_cut(nemesis: Any, client: Any) -> None:
    """The followers run only briefly at a time, so that their logs lag. The power is cut as soon as a save is confirmed."""
    lab, rng = nemesis.lab, nemesis.random
    followers = [n for n in nemesis.everyone if n != lab.leader]
    with nemesis.fault("power-cut", nemesis.everyone):
        saves = lab.thread(lambda: [client.write("ledger", "insert") for _ in range(rng.randint(1, 3))])
        while saves.is_alive():
            for how in signal.SIGCONT, signal.SIGSTOP:
                lab.cluster.signal(how, *followers)
                time.sleep(rng.random() * 0.001)
        nemesis.cut_power()
        for n in nemesis.everyone:
            lab.start(n)


def rebalancing(nemesis: Any, client: Any) -> None:
    """A second fault comes while replicas move to a worker that is new, empty, or back after a repair."""
    lab, rng = nemesis.lab, nemesis.random
    table, size = f"spread_{next(lab.serials)}", ["--rows", 1_500_000, "--rows-per-file", 25_000, "--seed", lab.args.seed]
    lab.call("scans", "write", source := lab.scratch(), *size, offline=True)
    loads = [
        (["table", "get", table], fingerprint_of_folder(source)),
        (["run", TOTALS.format(table), "--output"], fingerprint(TOTALS.format(f"'{source}/*.parquet'"))),
    ]
    has_moved = threading.Event()

    def files() -> list[set[str]]:
        return [{path.name for path in files_under(lab.cluster.data(n) / "files")} for n in nemesis.everyone]

    def held() -> list[set[str]]:
        return [own & names for own in files()]

    def fewest_copies(without: int | None = None) -> int:
        # A replica that moves during one listing is seen by the other.
        twice = [first | second for first, second in zip(held(), held(), strict=True)]
        counts = collections.Counter(name for n, own in enumerate(twice) if n != without for name in own)
        return min(counts[name] for name in names)

    def is_balanced() -> bool:
        counts = list(map(len, held()))
        return sum(counts) == COPIES * len(names) and min(counts) >= LEAST_SHARE * sum(counts) / lab.size and fewest_copies() >= COPIES

    def keep_reading(words: list[str], expected: object) -> None:
        while not has_moved.wait(1):
            if client.call({}, *words, output := lab.scratch())["exit"] == 0:
                lab.observe("2.6", f"`{words[0]}` on a table whose replicas move", fingerprint_of_folder(output), expected)
            shutil.rmtree(output, ignore_errors=True)

    def move(cause: str, target: int) -> None:
        with nemesis.fault(cause, [target]):
            if cause == "drain":
                nemesis.drain(target)
            lab.stop(target)
            if cause == "kill":
                is_repaired = until(lambda: fewest_copies(without=target) >= COPIES, REPAIR_LIMIT_S)
                lab.observe("2.9", f"the replicas of worker {target} were made again", is_repaired, True, timed=True)
            else:
                shutil.rmtree(lab.cluster.data(target))
            before = held()[target]
            lab.start(target)
        until(lambda: held()[target] != before and fewest_copies() >= COPIES, REPAIR_LIMIT_S)
        kind = rng.choice(["kill", "restart-leader", "pause", "pause-leader", "full-disk"])
        with injected(nemesis, kind, victim_of(nemesis, kind, [target, rng.choice(nemesis.everyone), lab.leader])):
            is_short = until(lambda: fewest_copies() < COPIES, rng.uniform(2, 14))
        lab.observe("2.1", "a replica was deleted, and left its file with too few", is_short, False, timed=True)
        lab.observe("2.9", "the replicas were spread again", until(is_balanced, REPAIR_LIMIT_S), True, timed=True)

    pause_clients(nemesis)  # Running jobs take priority over repair.
    with own_disk(nemesis, 0):
        older = set().union(*files())
        if client.call({}, "scans", "save", table, *size)["exit"] == 0:
            names = set().union(*files()) - older
            nemesis.threads += [lab.thread(keep_reading, *load) for load in loads]
            for cause in rng.sample(["drain", "empty-disk", "kill"], 3) if lab.size > COPIES else []:
                move(cause, rng.choice(nemesis.everyone[1:]))
        has_moved.set()
        nemesis.await_faults()
    client.call({}, "run", f"DROP TABLE IF EXISTS {table}")


EPISODES = {"stale-voter": stale_voter, "lagging-cut": lagging_cut, "rebalancing": rebalancing}

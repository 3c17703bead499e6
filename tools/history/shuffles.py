"""Episodes that lose workers during two kinds of shuffle: a compact one, and one whose runs are saved in a spill store.

Each also records that its kind of shuffle was used, since a right answer would prove nothing otherwise.
"""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import inputs
from aimed import LOSSES, after, check_with_faults
from lab import CALM_LIMIT_S, listing, until
from scenarios import pause_clients, stopped

SQL = "SELECT k, s, count(*), sum(n), max(n), count(DISTINCT v) FROM t GROUP BY GROUPING SETS ((k), (s))"
MIN_STORE_MIB = 128
ROUNDS = 4


def skewed(lab: Any) -> inputs.Input:
    """One key has a third of the rows."""
    seed = lab.args.seed
    columns = {"k": f"CASE WHEN i % 3 = 0 THEN 7 ELSE {inputs.number(seed, 200)} END", "s": "'name ' || i % 7",
               "n": inputs.number(seed + 1, 99991), "v": f"(hash(i // 3, {seed}) >> 20)::BIGINT"}
    return inputs.Input(lab.folder / "input", columns, 10, lab.args.rows // 2)


def losses(nemesis: Any) -> list[list[str]]:
    """The faults of each job."""
    return [["restart"]] if nemesis.lab.args.short else [nemesis.random.choices([*LOSSES, "flip-runs"], k=2) for _ in range(ROUNDS)]


def compact_shuffle(nemesis: Any, client: Any) -> None:
    lab, table = nemesis.lab, skewed(nemesis.lab)
    pause_clients(nemesis)
    plan = lab.call("run", f"EXPLAIN {SQL}", f"--table=t={table.folder}", "--compress=true")[1]
    lab.observe("1.1", "the shuffle is compact", b"The shuffle is compact" in b" ".join(plan.split()), True)
    for faults in losses(nemesis):
        check_with_faults(nemesis, faults, after(nemesis.random.random() * 0.6), client, table, SQL, "--compress=true")


@contextlib.contextmanager
def with_store(nemesis: Any) -> Iterator[Path]:
    """Restarts the workers with a store, unless they have it for the whole run."""
    lab, store = nemesis.lab, nemesis.lab.folder / "spill-store"

    def restart(flags: list[object], mib: int) -> None:
        if not lab.args.spill_store:
            with stopped(nemesis, "restart", nemesis.everyone):
                lab.extra_flags, lab.unusual_sizes = flags, dict.fromkeys(nemesis.everyone, (mib, lab.args.cores)) if flags else {}
            until(lambda: [worker["state"] for worker in lab.status()] == ["up"] * lab.size, CALM_LIMIT_S)

    store.mkdir(exist_ok=True)
    restart(["--spill-store", store, "--write-through"], max(lab.args.memory_mib, MIN_STORE_MIB))
    yield store
    restart([], lab.args.memory_mib)


def spill_store(nemesis: Any, client: Any) -> None:
    """Just before each loss, a third of the objects vanish or get a flipped bit. The store must end up with only a stranger's object."""
    lab, rng, table = nemesis.lab, client.random, skewed(nemesis.lab)
    stranger = f"/tidewater-runs/{'0' * 16}/of-another-cluster"

    def objects() -> list[str]:
        return [name for name in listing(store) if name != stranger]

    def damage(_: object) -> bool:
        for name in (found := objects()):
            with contextlib.suppress(FileNotFoundError), open(path := Path(f"{store}{name}"), "r+b") as file:
                if (fate := rng.randrange(6)) == 0:
                    path.unlink()
                elif fate == 1 and (content := file.read()):
                    file.seek(at := rng.randrange(len(content)))
                    file.write(bytes([content[at] ^ 1]))
        return bool(found)

    def was_written() -> bool:
        logs = ((lab.folder / f"n{n}.log").read_text(errors="replace") for n in nemesis.everyone)
        return any(re.search(r"used the spill store.* writes=[1-9]", log) for log in logs)

    pause_clients(nemesis)
    with with_store(nemesis) as store:
        (foreign := Path(f"{store}{stranger}")).parent.mkdir(parents=True, exist_ok=True)
        foreign.write_text("This object is not the cluster's.")
        for faults in losses(nemesis):
            check_with_faults(nemesis, faults, damage, client, table, SQL)
        lab.observe("4.6", "runs were saved in the spill store", until(was_written, CALM_LIMIT_S), True)
        until(lambda: not objects(), CALM_LIMIT_S)
        lab.record("leftovers", what="objects in the spill store", promises="4.22", names=objects())
        lab.record("leftovers", what="missing files", names=[] if foreign.exists() else [foreign], store=True)


EPISODES = {"compact-shuffle": compact_shuffle, "spill-store": spill_store}

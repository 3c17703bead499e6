"""Episodes that run hard queries, and inject faults at chosen points: while runs are evicted, or while a task is split."""

import contextlib
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import inputs
from damage import ON_RUNS, files_under, full_disk, own_disk, spoil_runs
from lab import CALM_LIMIT_S, children, until
from scenarios import pause_clients, stopped
from services import in_a_storm

PLANS = [["--levels=1", "--merge-on-reducers=false"], ["--levels=2"], ["--merge-on-reducers=true"]]
LOSSES = ["kill", "kill-leader", "restart", "restart-leader", "pause", "pause-leader", "kill-executor"]
DISK_FAULTS = [*ON_RUNS, "full-disk"]
ROUNDS = 4
CALL_LIMIT_S = 300
SMALL_CALL_LIMIT_S = 150

Report = dict[str, Any]


def check(client: Any, table: inputs.Input, sql: str, *flags: str, **fields: object) -> Report:
    """Runs a query under a random plan, and records its answer beside DuckDB's."""
    lab, rng = client.lab, client.random
    script, output = lab.scratch(), lab.folder / "out" / f"hard-{next(lab.serials)}"
    script.write_text(sql)
    flags += *rng.choice(PLANS), *([] if "--compress=true" in flags else [f"--compress={rng.choice(['true', 'false'])}"]), f"--table=t={table.folder}"
    fields = {"within": CALL_LIMIT_S, "promises": "4.3", "sql": sql[:2000], **fields}
    result = client.call(fields, "run", "-f", script, "--output", output, *flags)
    if result["exit"] == 0 and (expected := table.answer(sql)):
        lab.observe("1 1.1 1.5 1.6 1.9", f"the answer to `{sql[:300]}`", inputs.fingerprint_of_folder(output), expected)
    shutil.rmtree(output, ignore_errors=True)
    return result


@contextlib.contextmanager
def injected(nemesis: Any, kind: str, n: int) -> Iterator[None]:
    """A kill, a pause or a full disk lasts for the whole block."""
    cluster, kind = nemesis.lab.cluster, kind.removesuffix("-leader")
    with contextlib.ExitStack() as stack:
        if kind == "kill":
            stack.enter_context(stopped(nemesis, kind, [n]))
        elif kind == "restart":
            nemesis.restart(nemesis.random, [n], kind)
        elif kind == "pause":
            stack.enter_context(nemesis.fault(kind, [n]))
            cluster.signal(signal.SIGSTOP, n)
            stack.callback(cluster.signal, signal.SIGCONT, n)
        elif kind == "full-disk":
            stack.enter_context(full_disk(nemesis, n))
        elif kind == "kill-executor":
            with nemesis.fault(kind, [n], impairs=False), contextlib.suppress(ProcessLookupError):
                for child in children(cluster.processes[n].pid):
                    os.kill(child, signal.SIGKILL)
        else:
            spoil_runs(nemesis, nemesis.random, [n], kind)
        yield


def victim_of(nemesis: Any, kind: str, healthy: list[int]) -> int:
    """Only worker 0 has a disk that can be filled."""
    wanted = 0 if kind == "full-disk" else nemesis.lab.leader if "leader" in kind else None
    return wanted if wanted is not None and (wanted in healthy or kind == "full-disk") else nemesis.random.choice(healthy)


def check_with_faults(nemesis: Any, faults: Sequence[str], is_due: Callable[[Report], object], *query: Any) -> None:
    """Injects each fault once `is_due` is true of the job's report. The faults last until the job has ended."""
    lab, healthy = nemesis.lab, list(nemesis.everyone)
    job = lab.thread(check, *query)

    def is_time() -> object:
        running = [it["id"] for it in lab.ask("job", "list")[1] or [] if it["state"] == "running"]
        report = lab.ask("job", "show", running[-1])[1] if running else None
        return not job.is_alive() or report and is_due(report)

    with contextlib.ExitStack() as stack:
        for kind in faults[: nemesis.minority]:
            if until(is_time, CALL_LIMIT_S, 0.05) and job.is_alive():
                n = victim_of(nemesis, kind, healthy)
                healthy = [other for other in healthy if other != n]
                stack.enter_context(injected(nemesis, kind, n))
                time.sleep(nemesis.random.random() * 2)
        job.join(CALL_LIMIT_S)


def after(progress: float, condition: Callable[[Report], object] = bool) -> Callable[[Report], object]:
    return lambda report: report["progress"] >= progress and condition(report)


def splits(nemesis: Any, client: Any) -> None:
    """After a late loss, the recomputed tasks are split among idle slots."""
    rng, (table, queries) = nemesis.random, inputs.hot_values(nemesis.lab.folder / "hot", nemesis.lab.args.seed)
    pause_clients(nemesis)
    for _ in range(ROUNDS):
        is_split = after(rng.choice([0, 0, 0.7, 0.85]), lambda report: any(it["split"] for it in report.get("stages", [])))
        faults = rng.choices([*LOSSES, "flip-runs", "delete-runs"], k=rng.randint(1, 2))
        check_with_faults(nemesis, faults, is_split, client, table, rng.choice(queries))


def evictions(nemesis: Any, client: Any) -> None:
    lab, rng = nemesis.lab, nemesis.random
    table, [sql] = inputs.large_runs(lab.folder / "input", lab.args.seed, width=lab.args.memory_mib * 3 // 8)

    def has_evicted(_: Report) -> bool:
        return sum("evicted" in path.name for n in nemesis.everyone for path in files_under(lab.cluster.data(n) / "runs")) >= 3

    pause_clients(nemesis)
    with own_disk(nemesis, 0):
        for _ in range(ROUNDS):
            faults = [rng.choice(2 * DISK_FAULTS + LOSSES + 3 * ["flip-temporary"])]
            flags = ["--replicas=2", "--split-size=2MiB", *rng.choice([[], ["--task-memory=16MiB"]])]
            check_with_faults(nemesis, faults, after(rng.random() * 0.8, has_evicted), client, table, sql, *flags)


def crowding(nemesis: Any, client: Any) -> None:
    """Jobs that evict and jobs that split share the workers' memory, while one fault follows another."""
    lab, rng = nemesis.lab, nemesis.random
    large = inputs.large_runs(lab.folder / "input", lab.args.seed, width=lab.args.memory_mib // 4)
    hot = inputs.hot_values(lab.folder / "hot", lab.args.seed)

    def ask(table: inputs.Input, queries: list[str]) -> None:
        while not is_over():
            check(client, table, rng.choice(queries), "--replicas=2")

    pause_clients(nemesis)
    with own_disk(nemesis, 0):
        is_over = nemesis.after(45)
        nemesis.threads += [lab.thread(ask, *it) for it in (large, hot, hot)]
        while not is_over():
            time.sleep(rng.uniform(2, 10))
            with injected(nemesis, kind := rng.choice(DISK_FAULTS + LOSSES), victim_of(nemesis, kind, nemesis.everyone)):
                time.sleep(rng.uniform(0, 8))


def outliers(nemesis: Any, client: Any) -> None:
    rng, (table, queries) = nemesis.random, inputs.outliers(nemesis.lab.folder / "input", nemesis.random)
    nemesis.lab.record("input", columns=table.columns)
    pause_clients(nemesis)
    for sql in queries:
        faults = [rng.choice(["restart", "restart-leader", "kill-executor"])] * (rng.random() < 0.3)
        check_with_faults(nemesis, faults, after(rng.random() * 0.7), client, table, sql)
    nemesis.may_run.set()
    in_a_storm(nemesis, lambda: check(client, table, inputs.random_query(client.random), within=SMALL_CALL_LIMIT_S))


def pipelines(nemesis: Any, client: Any) -> None:
    """Joins, unions and nested aggregations run on hot values, so their tasks spill and are split."""
    rng, (table, _) = nemesis.random, inputs.hot_values(nemesis.lab.folder / "hot", nemesis.lab.args.seed)
    pause_clients(nemesis)
    with own_disk(nemesis, 0):
        for sql in rng.sample(inputs.PIPELINES, ROUNDS):
            faults = rng.choices(LOSSES + DISK_FAULTS + 4 * ["flip-temporary"], k=rng.randint(1, 2))
            flags = rng.choice([[], ["--task-memory=16MiB"]])
            check_with_faults(nemesis, faults, after(rng.random() * 0.9), client, table, sql, *flags)


def hostile_queries(nemesis: Any, client: Any) -> None:
    """Each may fail or be refused, but none may give a wrong answer, or hurt a worker or another client."""
    table, _ = inputs.hot_values(nemesis.lab.folder / "hot", nemesis.lab.args.seed)
    for sql, equivalent in nemesis.random.sample(list(inputs.hostile_queries()), 2 * ROUNDS):
        table.equivalents[sql] = equivalent
        check(client, table, sql, exits=[0, 1, 2, 3], within=SMALL_CALL_LIMIT_S)


def restart_with(nemesis: Any, flags: list[str]) -> None:
    with stopped(nemesis, "restart", nemesis.everyone):
        nemesis.lab.extra_flags = flags


def overload(nemesis: Any, client: Any) -> None:
    """Every worker has a link of 300 KB/s, which a job saturates. None may be lost, excluded or called slow."""
    lab, blamed = nemesis.lab, set()
    table, sql = inputs.uniform(lab.folder / "input", lab.args.seed, 2 * lab.size, 150_000)

    def run() -> None:
        report = lab.ask("job", "show", check(client, table, sql).get("job"))[1]
        blamed = report and [report["slow_workers"], report["excluded_workers"], report["redone"]["lost_workers"]]
        lab.observe("4.15 4.16", "an overloaded job's slow, excluded and lost workers", blamed and list(filter(None, blamed)), [], timed=True)

    pause_clients(nemesis)
    restart_with(nemesis, ["--network-rate", "300KB"])
    until(lambda: [worker["state"] for worker in lab.status()] == ["up"] * lab.size, CALM_LIMIT_S)
    job = lab.thread(run)
    while job.is_alive():
        blamed |= {it["n"] for it in lab.status() if it["state"] != "up" or it["slow"] or it.get("excluded")}
        job.join(2)
    lab.observe("4.15 4.16", "the workers that were blamed for an overload", sorted(blamed), [], timed=True)
    restart_with(nemesis, [])


def unsuitable(nemesis: Any, client: Any) -> None:
    """Some workers may not read the input, or have less memory. With one more that fails during the job, they are a minority."""
    lab, rng = nemesis.lab, nemesis.random
    table, sql = inputs.uniform(lab.folder / "input", lab.args.seed, 40, 100_000)
    usual = lab.cluster.flags
    pause_clients(nemesis)
    for _ in range(ROUNDS):
        for n in (chosen := rng.sample(nemesis.everyone, nemesis.minority - 1)):
            with stopped(nemesis, "restart", [n]):
                if rng.random() < 0.5:
                    lab.unusual_sizes[n] = 48, lab.args.cores
                else:
                    lab.cluster.flags = [str(lab.folder / "out") if flag == str(lab.folder) else flag for flag in usual]
            lab.cluster.flags = usual
        check_with_faults(nemesis, [rng.choice(LOSSES)], after(rng.random() * 0.8), client, table, sql, "--split-size=1MiB")
        with stopped(nemesis, "restart", chosen):
            lab.unusual_sizes.clear()


EPISODES = {it.__name__.replace("_", "-"): it for it in (splits, evictions, crowding, outliers, pipelines, hostile_queries, overload, unsuitable)}

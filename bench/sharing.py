"""Times the rollup and a crowd of Flight SQL analysts on one cluster, alone and together, and checks every answer.

    python bench/sharing.py target/release/tidewater OLD/tidewater --folder /data/sharing

The workers and the gateway share --cores cores, and the analysts get the others. They never pause, and their queries have
random constants. It needs duckdb, pyarrow and adbc-driver-flightsql. The exit code is 1 if an answer is wrong.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
from adbc_driver_flightsql import dbapi

import machine

SMALL_ROWS = 200_000
TOKEN = "the-token-of-this-benchmark"
CLIENT_PROCESSES = 4
WARM_UP_S = 2.0
QUERIES = [
    "SELECT count(*), sum(weight_g) FROM small WHERE weight_g > {0}",
    "SELECT depot, count(*) AS n FROM small WHERE weight_g > {0} GROUP BY depot ORDER BY n DESC, depot LIMIT 10",
    "SELECT count(DISTINCT depot), max(charge) FROM small WHERE route_id > {0}",
    "SELECT route_id % 7 AS r, sum(charge) FROM small WHERE customer_id > {0} GROUP BY 1 ORDER BY 1",
]

Answers = dict[str, list[tuple[Any, ...]]]


@dataclass(frozen=True)
class Outcome:
    started: float
    ended: float
    verdict: str


def ask_until_stopped(url: str, answers: Answers, stop: Any, outcomes: list[Outcome]) -> None:
    options = {"adbc.flight.sql.authorization_header": f"Bearer {TOKEN}"}
    with dbapi.connect(url, db_kwargs=options, autocommit=True) as connection:
        while not stop.value:
            sql = random.choice(list(answers))
            started = time.monotonic()
            try:
                with connection.cursor() as cursor:
                    cursor.execute(sql)
                    verdict = "right" if cursor.fetchall() == answers[sql] else "wrong"
            except dbapi.Error:
                verdict = "failed"
            outcomes.append(Outcome(started, time.monotonic(), verdict))


def client_process(url: str, answers: Answers, clients: int, stop: Any, pipe: Any) -> None:
    outcomes: list[Outcome] = []
    threads = [threading.Thread(target=ask_until_stopped, args=(url, answers, stop, outcomes)) for _ in range(clients)]
    for thread in threads:
        thread.start()
    pipe.send("started")
    for thread in threads:
        thread.join()
    pipe.send(outcomes)


@dataclass
class Bench:
    binary: Path
    folder: Path
    answers: Answers
    cores: list[int]
    url: str = ""
    is_any_wrong: bool = False

    def command(self, *words: object) -> list[str]:
        return list(map(str, ["taskset", "-c", ",".join(map(str, self.cores)), self.binary, *words]))

    def call(self, *words: object) -> str:
        command = self.command(*words)
        environment = os.environ | {"TIDEWATER_CLUSTER": "cluster"}
        done = subprocess.run(command, cwd=self.folder, env=environment, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            sys.exit(done.stderr)
        return done.stdout

    @contextlib.contextmanager
    def running(self, workers: int, memory: str) -> Iterator[None]:
        token = self.folder / "token"
        token.touch(0o600)
        token.write_text(TOKEN)
        serve = ["serve", "--cluster=cluster", "--flight=127.0.0.1:0", "--http=127.0.0.1:0", "--token-file=token"]
        with contextlib.ExitStack() as stack:
            stack.callback(self.call, "cluster", "down")
            self.call("cluster", "up", "--workers", workers, "--memory", memory, "--cores=1")
            self.call("table", "put", "small", "../small")
            log = stack.enter_context((self.folder / "gateway.log").open("w"))
            gateway = subprocess.Popen(self.command(*serve), cwd=self.folder, stdout=subprocess.PIPE, stderr=log)
            stack.callback(stack.enter_context(gateway).kill)
            assert gateway.stdout
            self.url = gateway.stdout.readline().split()[1].decode()
            yield

    def rollup(self) -> None:
        priority = ["--priority=high"] if "--priority" in self.call("run", "--help") else []
        self.call("run", self.call("scans", "sql"), "--table=scans=../scans", "--save=totals", *priority)

    def check_rollup(self, database: duckdb.DuckDBPyConnection) -> None:
        with tempfile.TemporaryDirectory(dir=self.folder) as output:
            self.call("table", "get", "totals", f"{output}/totals")
            ours = f"FROM '{output}/totals/*.parquet'"
            difference = f"({ours} EXCEPT ALL FROM totals) UNION ALL (FROM totals EXCEPT ALL {ours}) LIMIT 1"
            if database.execute(difference).fetchall():
                self.is_any_wrong = True
                print("the rollup is WRONG")

    def rollup_losing_a_worker(self, after_s: float) -> None:
        workers = json.loads(self.call("cluster", "status", "--json"))["workers"]
        victim = next(worker["pid"] for worker in workers if not worker["leader"])
        loss = threading.Timer(after_s, machine.signal_process_tree, (victim, signal.SIGSTOP))
        loss.start()
        try:
            self.rollup()
        finally:
            loss.join()
            os.kill(victim, signal.SIGKILL)

    def beside(self, clients: int, case: str, work: Callable[[], None]) -> float:
        """Returns how long the work took, and prints how the queries fared that overlapped it."""
        context = multiprocessing.get_context("spawn")
        stop = context.RawValue("b", 0)
        pipes = [context.Pipe() for _ in range(min(clients, CLIENT_PROCESSES))]
        for _, theirs in pipes:
            arguments = (self.url, self.answers, clients // len(pipes), stop, theirs)
            context.Process(target=client_process, args=arguments, daemon=True).start()
        for ours, _ in pipes:
            ours.recv()
        time.sleep(WARM_UP_S if clients else 0)
        started = time.monotonic()
        work()
        ended = time.monotonic()
        stop.value = 1
        outcomes: list[Outcome] = [outcome for ours, _ in pipes for outcome in ours.recv()]
        line = f"{case}: {ended - started:.1f} s"
        if times := sorted(it.ended - it.started for it in outcomes if it.ended > started and it.started < ended):
            rate = sum(started < it.ended < ended and it.verdict == "right" for it in outcomes) / (ended - started)
            failed, wrong = (sum(it.verdict == verdict for it in outcomes) for verdict in ["failed", "wrong"])
            self.is_any_wrong |= wrong > 0
            line += f", {rate:.0f} queries/s, median {times[len(times) // 2]:.3f} s"
            line += f", 99% {times[len(times) * 99 // 100]:.2f} s, slowest {times[-1]:.2f} s, {failed} failed, {wrong} wrong"
        print(line, flush=True)
        return ended - started

    def run_cases(self, cases: list[str], database: duckdb.DuckDBPyConnection) -> None:
        if "idle" in cases:
            self.beside(1, "1 analyst alone", lambda: time.sleep(3))
            self.beside(32, "32 analysts alone", lambda: time.sleep(6))
        if cases == ["idle"]:
            return
        alone = min(self.beside(0, "the rollup alone", self.rollup) for _ in range(2))
        if "crowd" in cases:
            crowded = self.beside(200, "the rollup beside 200 analysts", self.rollup)
            print(f"  which is {crowded / alone:.2f} times its time alone")
            self.check_rollup(database)
        if "loss" in cases:
            self.beside(
                20, "the rollup beside 20 analysts, losing a worker", lambda: self.rollup_losing_a_worker(alone / 2)
            )
            self.check_rollup(database)


def main() -> bool:
    cases = ["idle", "crowd", "loss"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", type=Path, nargs="+")
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=96_000_000, help="of the rollup's input")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--cores", type=int, default=6)
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    is_any_wrong = False
    with tempfile.TemporaryDirectory(dir=options.folder.resolve()) as folder:
        generator = Bench(options.binaries[0].resolve(), Path(folder), {}, cores)
        database = duckdb.connect(config={"temp_directory": folder})
        database.execute("SET enable_progress_bar = false")
        for table, rows in [("small", SMALL_ROWS), ("scans", 1 if options.cases == ["idle"] else options.rows)]:
            generator.call("scans", "write", table, "--rows", rows)
            database.execute(f"CREATE VIEW {table} AS FROM '{folder}/{table}/*.parquet'")
        database.execute(f"CREATE TABLE totals AS {generator.call('scans', 'sql')}")
        texts = [query.format(constant) for query in QUERIES for constant in range(0, 1000, 10)]
        answers = {sql: database.execute(sql).fetchall() for sql in texts}
        os.sched_setaffinity(0, cores[options.cores :] or cores)
        for binary in options.binaries:
            print(binary, flush=True)
            with tempfile.TemporaryDirectory(dir=folder) as own:
                bench = Bench(binary.resolve(), Path(own), answers, cores[: options.cores])
                with bench.running(options.workers, options.memory):
                    bench.run_cases(options.cases, database)
                is_any_wrong |= bench.is_any_wrong
    return is_any_wrong


if __name__ == "__main__":
    sys.exit(main())

"""Runs hostile queries on real workers, and checks that each query can hurt nothing but itself.

    run.py BINARY FOLDER random FIRST_SEED COUNT
    run.py BINARY FOLDER known PREFIX

No worker may die or exceed its cap. Each job must succeed, be refused before it runs, or fail with a message
that names a cause in the query or its data. A task that panics, or that has to be stopped at its hard memory
limit, counts as a failure here: the worker survives it, but the engine should not have needed that.
"""

import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import duckdb
from launcher import LocalCluster

import generate
import known
from memory_monitor import MemoryMonitor, is_alive

# This is far longer than any case takes, even on a loaded machine.
TIMEOUT_S = 300
DUCKDB_CONFIG = {"threads": 2, "memory_limit": "2GB"}
# The messages that are acceptable from a job that fails with exit code 1.
CAUSES = re.compile(r"cannot compute|too large for the memory cap|memory cap leaves room|overflow|out of range")
DEFECTS = re.compile(r"panic|crash|internal error|that a task may use", re.IGNORECASE)


class Cluster(LocalCluster):
    def __init__(self, binary, path, workers, cap_mib):
        super().__init__(binary, path, "--workers", workers, "--memory", f"{cap_mib}MiB", timeout_s=TIMEOUT_S)
        self.up()
        self.pids = [worker["pid"] for worker in self.workers()]

    def memory_retries(self):
        """Counts the tasks that have reached their hard limit and been retried with smaller buffers."""
        return sum(log.read_text().count("a task ran out of memory") for log in (self.path / "logs").iterdir())

    def stop(self):
        self.down()
        shutil.rmtree(self.path)


def difference_from_duckdb(case, table, output):
    """Compares the rows as text, since the two engines give sums and counts different types."""
    database = duckdb.connect(config=DUCKDB_CONFIG)
    database.execute(f"CREATE VIEW t AS FROM '{table}'")

    def digest(query):
        rows = database.sql(query).to_arrow_reader(256)
        return sorted(hash(tuple(map(str, row))) for batch in rows for row in zip(*batch.to_pydict().values()))

    return None if digest(case.sql) == digest(f"FROM '{output}/*.parquet'") else "the result differs from DuckDB's"


def problem_with_outcome(case, code, message):
    if code not in (0, 1, 2) or case.code not in (None, code):
        return f"the exit code is {code}"
    if case.words not in message:
        return f"the message lacks '{case.words}'"
    if code != 0 and DEFECTS.search(message):
        return "the job ended through a defect"
    if code == 1 and not CAUSES.search(message):
        return "the failure names no known cause"
    return None


def check(case, cluster, folder):
    """Runs a case, prints a line about it, and says whether it passed."""
    table = folder / ("t.csv" if "csv" in case.file_options else "t.parquet")
    options = "#header=true&empty_rows=keep" if "csv" in case.file_options else ""
    query = folder / "query.sql"
    output = folder / "output"
    shutil.rmtree(output, ignore_errors=True)
    database = duckdb.connect(config=DUCKDB_CONFIG)
    database.execute(f"SET enable_progress_bar = false; COPY ({case.table}) TO '{table}' ({case.file_options})")
    database.close()
    query.write_text(case.sql)
    earlier_retries = cluster.memory_retries()
    started = time.monotonic()
    with MemoryMonitor(cluster.pids) as watch:
        try:
            done = cluster.attempt("run", "-f", query, "--table", f"t={table}{options}", "--output", output, "--leader-timeout", "10s")
            code, message = done.returncode, done.stderr.strip()
        except subprocess.TimeoutExpired:
            code, message = None, "the job did not end"
    seconds = time.monotonic() - started
    retries = cluster.memory_retries() - earlier_retries
    problems = [
        problem_with_outcome(case, code, message),
        not all(map(is_alive, cluster.pids)) and "a worker died",
        watch.peak_mib > case.cap_mib and "a worker exceeded its cap",
        case.checks_allowance and watch.allowed_mib > case.cap_mib and "a task was allowed to exceed the cap",
        retries and not case.may_retry and "a task reached its hard memory limit",
        code == 0 and case.is_compared and difference_from_duckdb(case, table, output),
    ]
    verdict = "; ".join(filter(None, problems))
    cause = " ".join(message.split())[-220:] if code != 0 else ""
    label = f"FAILED ({verdict})" if verdict else "ok"
    memory = f"{watch.peak_mib:.1f} MiB (task {watch.task_mib:.1f}, allowed {watch.allowed_mib:.1f})"
    print(f"{label} {case.name}: exit {code}, {memory}, {seconds:.1f} s {cause}", flush=True)
    if verdict:
        print(f"    {case.sql[:300]} ... {case.sql[-200:]}", flush=True)
    return not verdict


def install(binary, folder):
    """Copies the binary in one write, which caches it in the largest folios. That is the worst case for resident code."""
    copy = folder / "tidewater"
    copy.write_bytes(Path(binary).read_bytes())
    copy.chmod(0o755)
    return copy


def main(binary, folder, kind, *selection):
    folder = Path(folder).resolve()
    binary = install(binary, folder)
    if kind == "random":
        first, count = map(int, selection)
        cases = map(generate.case, range(first, first + count))
    else:
        cases = [case for case in known.CASES if case.name.startswith(selection[0])]
        assert cases, "no case has such a name"
    # A cluster serves case after case, so memory that one job leaves behind counts against the next.
    clusters = {}
    failures = 0
    try:
        for case in cases:
            size = (case.workers, case.cap_mib)
            if size not in clusters:
                clusters[size] = Cluster(binary, folder / f"cluster-{case.workers}-{case.cap_mib}", *size)
            if not check(case, clusters[size], folder):
                failures += 1
                clusters.pop(size).stop()
    finally:
        for cluster in clusters.values():
            cluster.stop()
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

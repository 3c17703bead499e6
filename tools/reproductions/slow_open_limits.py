"""Open bugs at the limits of memory, disks and planning time."""

import contextlib
import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import duckdb
from fixtures.services import tmpfs
from harness import expect, main, ok, open_bug, options, tidewater, wait
from launcher import start_worker
from steps import machines, start


def many_scans(folder, rows, rows_per_file):
    ok(tidewater("scans", "write", folder / "scans", "--rows", rows, "--rows-per-file", rows_per_file, timeout=300))
    return "--table", f"scans={folder / 'scans'}"


@open_bug
def the_leader_stays_within_its_cap_while_workers_join_beside_many_jobs(folder):
    """A leader of 64 MiB stays within that while elastic workers come and go beside 180 running jobs.

    Bug: 1923
    Class: PROMISE
    Promise: 3.1, B6
    Trigger: many jobs start on a small cluster, and elastic workers then join. The jobs are tiny, and at most 20 elastic workers
        are up at once. It takes a busy queue, and a fleet that grows or is replaced.
    Symptom: expected a peak of at most 64 MiB. The leader passes it after 300 joins, and takes 290 MiB after 2,000.
    Cause: each running job's scheduler keeps about 750 bytes for every worker that has ever joined, in `Workers` in
        crates/control/scheduler/src/workers.rs. `Queue::keep_those_with_memory` in crates/control/control/src/leader/jobs/queue.rs
        counts only the present workers, and only before a job starts.
    Fix: reuse the records of departed workers, and suspend running jobs when the schedulers outgrow their share of the cap.
    """
    duckdb.sql(f"COPY (SELECT i AS id, hash(i) AS h FROM range(300000) t(i)) TO '{folder}/t.parquet' (ROW_GROUP_SIZE 100000)")
    members = ",".join(f"127.0.0.1:{9000 + n}" for n in range(3))

    def worker(place, n, *flags):
        own = "--data", place / f"n{n}", "--runtime-dir", place, "--listen", f"127.0.0.1:{9000 + n}", "--failure-domain", f"machine{n}"
        words = *own, "--peers", members, "--open", "--memory", "64MiB", "--cores", 1, *flags
        return start_worker(options.binary, words, place / f"n{n}.log", prefix=["nice"] if flags else [])

    def end(processes):
        for process in processes:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def status():
        return json.loads(ok(tidewater("cluster", "status", "--json", "--cluster", members)).stdout)["workers"]

    def submit(n):
        sql = f"SELECT a.id % 10, count(*) FROM t a JOIN t b ON a.h % 1000003 < b.h % 1000033 WHERE a.id <> {n} GROUP BY 1"
        words = "--priority", ["low", "normal", "high"][n % 3], *(["--deadline", "5h"] if n % 2 else []), "--time-limit", "10m"
        ok(tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--save", f"result{n}", "--detach", *words, "--cluster", members))

    def peak_mib(name, jobs):
        with tmpfs(folder / name, "1g") as place, contextlib.ExitStack() as stack:
            stack.callback(end, [worker(place, n) for n in range(3)])
            wait(lambda: tidewater("cluster", "init", "--cluster", members).returncode == 0, "the founding")
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(submit, range(jobs)))
            for first in range(3, 603, 20):
                wanted = {f"127.0.0.1:{9000 + n}" for n in range(first, first + 20)}
                elastic = [worker(place, n, "--elastic") for n in range(first, first + 20)]
                try:
                    wait(lambda: wanted <= {it["address"] for it in status() if it["state"] == "up"}, "the elastic workers")  # noqa: B023
                finally:
                    end(elastic)
                for n in range(first, first + 20):
                    shutil.rmtree(place / f"n{n}")
            return max(it["peak_rss_bytes"] for it in status() if it["address"] in members.split(",")) / 2**20

    usual = peak_mib("few", 3)
    assert usual <= 64, usual
    peak = peak_mib("many", 180)
    expect(peak <= 64, f"expected a peak of at most 64 MiB, as beside 3 jobs ({usual:.0f} MiB), but the leader took {peak:.0f} MiB")


@open_bug
def a_printed_query_needs_no_passes_beside_a_spill_store(folder):
    """With a healthy spill store, a query whose shuffle exceeds the disks runs without passes, whether it is saved or printed.

    Bug: 2345
    Class: PROMISE
    Promise: 32.1
    Trigger: a small query, which has no --save or --output and reads at most 1 GiB, on workers with little or no free disk.
    Symptom: expected no passes, as with --save. The query threw its runs away and read its input three times, although its runs
        did overflow to the store and no disk was full. The answer is exact.
    Cause: `set_store_uses` in crates/control/control/src/leader/jobs/mod.rs hides the store from the scheduler of an unlogged job,
        so that it saves no run. `overflows_to_store` in crates/control/scheduler/src/passes.rs reads the same setting.
    Fix: keep "may save runs" apart from "runs overflow to the store".
    """
    duckdb.sql(f"COPY (SELECT hash(i) AS k, hash(i, 1) % 1000 AS v FROM range(24000000) t(i)) TO '{folder}/t.parquet'")
    sql = "SELECT count(*) AS n, max(w) AS w FROM (SELECT k, sum(v) AS w FROM t GROUP BY k)"
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(tmpfs(folder / "store", "1g"))
        for n in range(3):
            stack.enter_context(tmpfs(folder / f"n{n}", "48m"))
        start(cluster := stack.enter_context(machines(folder, 3, "--spill-store", store, memory="128MiB")))
        cluster.ready()

        def passes(*flags):
            ok(cluster.call("run", sql, "--table", f"t={folder}/t.parquet", "--report", folder / "report.json", *flags))
            return max(stage["passes"] for stage in json.loads((folder / "report.json").read_text())["stages"])

        assert passes("--save", "counts") <= 1
        count = passes("--format", "csv")
        expect(count <= 1, f"expected no passes, as when the result is saved, but the printed query took {count}")


if __name__ == "__main__":
    main()

"""The leader's memory while a fleet turns over."""

import contextlib
import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import duckdb
from fixtures.services import tmpfs
from harness import case, expect, main, ok, options, tidewater, wait
from launcher import start_worker


@case
def the_leader_stays_within_its_cap_while_workers_join_beside_many_jobs(folder):
    """A leader of 64 MiB stays within that while elastic workers come and go beside 180 running jobs.

    Bug: 1923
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


if __name__ == "__main__":
    main()

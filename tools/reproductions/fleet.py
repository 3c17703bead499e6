"""Cases on 400 workers. Each needs 12 GB and a machine to itself for minutes, so only `run.py --long` runs them."""

import json
import shutil

import duckdb
from harness import case, expect, local_cluster, main, ok, tidewater

SEMI_JOIN = "SELECT count(*) AS n FROM scans WHERE {0} IN (SELECT {0} FROM scans WHERE late)"


def scans_with_a_hub(folder, files):
    """Each file has a million rows, and takes 46 KiB. The hub has 30% of `depot`, and `even` has no hot key."""
    (path := folder / "scans").mkdir()
    duckdb.sql(f"""COPY (SELECT if(i % 1000 < 300, 0, i // 500)::INT AS depot, (i // 500)::INT AS even, i % 100 < 10 AS late
                         FROM range(1000000) t(i)) TO '{path}/0.parquet' (ROW_GROUP_SIZE 1000000)""")
    for n in range(1, files):
        shutil.copy(path / "0.parquet", path / f"{n}.parquet")
    return f"--table=scans={path}"


@case
def a_hot_key_of_a_join_keeps_every_worker_within_its_cap(folder):
    """The fragments of a join's hot range stay within the cap, however many workers the cluster has.

    Bug: 830
    """
    table = scans_with_a_hub(folder, files := 600)
    with local_cluster(folder, "--elastic", 395, workers=400) as cluster:

        def peak_mib(key):
            done = ok(tidewater("run", SEMI_JOIN.format(key), table, "--levels", 1, "--format", "csv", *cluster, timeout=600))
            assert done.stdout.split() == ["n", f"{files}000000"], done.stdout
            workers = json.loads(ok(tidewater("cluster", "status", "--json", *cluster)).stdout)["workers"]
            return max(worker["peak_rss_bytes"] for worker in workers) / 2**20

        usual = peak_mib("even")
        assert usual <= 64, usual
        # A hot range that starts late is not spread at all, and then takes little memory.
        for _ in range(4):
            peak = peak_mib("depot")
            expect(peak <= 64, f"expected a peak of at most 64 MiB, as without the hub ({usual:.0f} MiB), but a worker took {peak:.0f} MiB")


@case
def a_hot_key_of_a_join_is_spread_although_its_range_starts_late(folder):
    """No worker receives all the rows of a join's hot key, whenever the task of its range starts.

    Bug: 839
    """
    table = scans_with_a_hub(folder, files := 400)
    with local_cluster(folder, "--elastic", 395, workers=400) as cluster:

        def busiest_share(key):
            """The most that one worker has received, as a share of what the maps wrote."""
            words = SEMI_JOIN.format(key), table, "--format", "csv", "--report", folder / "report.json"
            done = ok(tidewater("run", *words, *cluster, timeout=600))
            assert done.stdout.split() == ["n", f"{files}000000"], done.stdout
            report = json.loads((folder / "report.json").read_text())
            written = sum(stage["run_bytes"] for stage in report["stages"] if stage["name"].startswith("map"))
            return max(worker["received_bytes"] for worker in report["workers"]) / written

        even = busiest_share("even")
        assert even < 0.2, even
        for _ in range(6):
            share = busiest_share("depot")
            expect(share < 0.2, f"expected no worker to get 20% of the rows, as without the hub ({even:.0%}), but one got {share:.0%}")


if __name__ == "__main__":
    main()

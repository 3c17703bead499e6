"""Jobs whose shuffles are far larger than the disks, beside a healthy spill store."""

import contextlib
import json
import os
import subprocess

import duckdb
from fixtures.services import tmpfs
from harness import case, expect, main, ok, options, tidewater
from loopback import Fleet
from steps import machines, start


def message(done):
    return (done.stderr.strip().splitlines() or [""])[-1][:250]


def subfolder(folder, name):
    (folder / name).mkdir()
    return folder / name


@case
def a_job_for_the_spill_store_is_not_refused_for_lack_of_disk(folder):
    """A job whose shuffle can go to the spill store is accepted, however small the disks are beside it.

    Bug: 2210
    """
    ok(tidewater("scans", "write", folder / "one", "--rows", 1_000_000, "--rows-per-file", 1_000_000))
    (source,) = (folder / "one").glob("*.parquet")
    sql = "SELECT depot, count(DISTINCT shipment_id) AS n, count(DISTINCT scanned_at) AS m FROM scans GROUP BY depot"
    with Fleet(options.binary, folder, ["--memory=128MiB", "--cores=1", "--network-rate=10MiB", f"--spill-store={subfolder(folder, 'store')}"], "36m") as fleet:
        fleet.wait_until_up()

        def submit(files):
            table = subfolder(folder, f"links{files}")
            for n in range(files):
                os.link(source, table / f"{n}.parquet")
            words = "run", sql, f"--table=scans={table}", "--save=totals", "--detach", "--time-limit=30s"
            done = subprocess.run(fleet.command(*words), stdin=subprocess.DEVNULL, capture_output=True, text=True)
            if done.returncode == 0:
                fleet.call("job", "cancel", done.stdout.strip())
            return done

        ok(submit(300))
        done = submit(3000)
        expect(done.returncode == 0, f"exit code {done.returncode}: {message(done)}")


@case
def a_printed_query_needs_no_passes_beside_a_spill_store(folder):
    """With a healthy spill store, a query whose shuffle exceeds the disks runs without passes, whether it is saved or printed.

    Bug: 2345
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

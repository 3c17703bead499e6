"""Open bugs of the spill store, and of sampling a large table."""

import os
import subprocess
import threading
from pathlib import Path

import duckdb
from fixtures.services import fetch, gateway
from harness import expect, local_cluster, main, ok, open_bug, options, tidewater
from loopback import Fleet


def stored(store):
    """The objects of all jobs."""
    return [Path(root, name) for root, _, names in os.walk(store) for name in names if not name.startswith("check-")]


DEPOTS = "SELECT depot, count(*), count(DISTINCT shipment_id), sum(weight_g), sum(charge), min(scanned_at) FROM scans GROUP BY depot"


def on_small_disks(folder, name, seconds, *flags):
    """Runs a rollup whose shuffle is a little larger than the disks. Returns its rows, or else its error."""
    if not (folder / "scans").exists():
        ok(tidewater("scans", "write", folder / "scans", "--rows=12000000", "--rows-per-file=500000"))
    with Fleet(options.binary, folder / name, ["--memory=128MiB", "--cores=1", *flags], "40m") as fleet:
        fleet.wait_until_up()
        words = ["run", DEPOTS, f"--table=scans={folder / 'scans'}", "--split-size=4MiB", "--format=csv", f"--time-limit={seconds}s"]
        done = subprocess.run(fleet.command(*words), stdin=subprocess.DEVNULL, capture_output=True, text=True)
        return sorted(done.stdout.splitlines()) if done.returncode == 0 else " ".join(done.stderr.splitlines()[-2:])[:500]


@open_bug
def a_job_goes_on_in_passes_if_the_store_keeps_losing_objects(folder):
    """A spill store that keeps losing objects costs only time.

    Bug: 2002
    Class: HANG
    Promise: 4.6, 32.11, 4.3
    Trigger: The store takes every write, and then loses the objects, as a folder does that another program keeps emptying. That is rare, but the promise names it.
    Symptom: The job takes 2 s without a store. Here it writes the same runs to the store again and again, redoes over 12,000 map tasks in four minutes, and fails at its time limit. The error names neither the store nor a lost run, and may say "none of its tasks had a slot".
    Cause: `SpillStore::request` in crates/data/spill-store/src/store.rs does not count an absent object against the store, and nothing counts a corrupt one. So `overflows_to_store` in crates/control/scheduler/src/passes.rs never lets passes begin. `describe_delay` in crates/control/scheduler/src/faults/mod.rs leaves out lost runs.
    Fix: Give the store up for a job once it has lost or changed the runs of the same tasks twice, and name lost runs when a job reaches its bound.
    """
    expected = on_small_disks(folder, "no-store", 100)
    assert isinstance(expected, list), expected
    (store := folder / "shared").mkdir()
    has_ended = threading.Event()

    def keep_emptying():
        while not has_ended.wait(0.1):
            for path in stored(store):
                path.unlink(missing_ok=True)

    threading.Thread(target=keep_emptying, daemon=True).start()
    try:
        got = on_small_disks(folder, "store", 100, f"--spill-store={store}")
    finally:
        has_ended.set()
    expect(got == expected, f"the job fits without the store, but gave: {str(got)[:500]}")


@open_bug
def the_gateway_plans_a_distinct_count_by_computed_strings_of_a_large_table(folder):
    """The size of a table does not decide whether its rollup fits the gateway's planning memory.

    Bug: 2006
    Class: REFUSAL
    Promise: 16.7, 33.10
    Trigger: A `count(DISTINCT)` grouped by string expressions of about 150 bytes in all, over Parquet with about 15 million rows for each core, through a gateway with its defaults. That is plain use.
    Symptom: It is refused with "the query needs more than 512 MiB of memory outside the workers", although the plan would not be compact. Release 0.3.1 plans it, and so does this one on a smaller table or without the DISTINCT.
    Cause: `sample_keys` in crates/query/planner/src/key_sample.rs evaluates the keys of three million rows and keeps them all. The sample's limit of 48 MiB counts only the columns as read, which are dictionary codes.
    Fix: Limit the bytes of the evaluated keys too, and keep only the keys that can get ranks.
    """
    def write(name, rows):
        duckdb.sql(f"""COPY (
            SELECT (hash(i // 4) >> 20)::BIGINT AS shipment, (hash(i + 3) % 1000)::INT AS grams,
                   'Distribution centre ' || (hash(i + 1) % 30) || ', Unit 14, Riverside Industrial Estate, Northampton' AS depot,
                   'Customer account ' || (hash(i + 2) % 90) || ' Holdings Limited' AS customer
            FROM range({rows}) r(i)) TO '{folder / name}.parquet'""")
        return f"--table={name}={folder / name}.parquet"

    tables = write("small", 1_000_000), write("large", 16_000_000)
    sql = "SELECT depot || ' / ' || customer AS account, upper(depot) AS place, sum(grams), count(DISTINCT shipment) FROM {} GROUP BY ALL"
    with local_cluster(folder, workers=1, memory="1GiB") as cluster, gateway(folder, *cluster, *tables) as connection:
        assert len(fetch(connection, sql.format("small"))) == 2700, "the control"
        got = fetch(connection, sql.format("large"))
    expect(isinstance(got, list) and len(got) == 2700, f"expected 2700 rows, and got: {str(got)[:300]}")


if __name__ == "__main__":
    main()

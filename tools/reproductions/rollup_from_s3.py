"""The nightly rollup, from a table of over 8,000 objects into a partitioned folder, while its client is killed and retried.

The store is the mock S3, or SeaweedFS if the variable WEED has the path of its program.
"""

import contextlib
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import duckdb
from fixtures.retrying import killed_at
from harness import case, expect, local_cluster, main, ok, options, tidewater, wait
from spill_store import bucket

OBJECTS, ROWS_PER_OBJECT, DAYS = 8100, 10, 9
COLUMNS = "route_id, depot, customer_id, scans, weight_g, charge, epoch_us(first_scan), epoch_us(last_scan), shipments, level"
TABLES = """
    CREATE TABLE scans (route_id INT, depot STRING, customer_id BIGINT, shipment_id BIGINT, weight_g INT, charge DECIMAL(12, 2), scanned_at TIMESTAMP)
    USING parquet PARTITIONED BY (day INT) LOCATION 's3a://lake/scans';
    CREATE TABLE totals (route_id INT, depot STRING, customer_id BIGINT, scans BIGINT, weight_g BIGINT, charge DECIMAL(22, 2), first_scan TIMESTAMP,
        last_scan TIMESTAMP, shipments BIGINT) PARTITIONED BY (level BIGINT) STORED AS PARQUET LOCATION '{}'"""
SPARK_ROLLUP = """
    INSERT OVERWRITE totals
    SELECT route_id, depot, customer_id, count(*), sum(weight_g), sum(charge), min(scanned_at), max(scanned_at), count(DISTINCT shipment_id), grouping_id()
    FROM scans WHERE day <= {} GROUP BY GROUPING SETS ((route_id), (depot), (customer_id))"""


def upload_scans(folder, store):
    ok(tidewater("scans", "write", folder / "flat", "--rows", OBJECTS * ROWS_PER_OBJECT, "--rows-per-file", ROWS_PER_OBJECT, timeout=600))
    files = sorted((folder / "flat").iterdir())
    for day in range(1, DAYS + 1):
        store.files.create_dir(f"lake/scans/day={day}")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: store.write(f"lake/scans/day={n % DAYS + 1}/{files[n].name}", files[n].read_bytes()), range(OBJECTS)))


def kill_during_its_job(cluster, words):
    def running():
        return {job["id"] for job in json.loads(ok(tidewater("job", "list", "--json", *cluster)).stdout) if job["job_state"] == "running"}

    with subprocess.Popen(list(map(str, [options.binary, "run", *words])), stderr=subprocess.DEVNULL) as client:
        wait(lambda: running() or client.poll() is not None, "the job", 600)
        client.kill()
    assert client.returncode == -9, "the client ended before it was killed"


@case
def the_rollup_is_exact_in_each_dialect_although_its_client_is_killed(folder):
    """The client dies during the job, while it stages the rows, and between its swaps. DuckDB gives the reference."""
    rollup = ok(tidewater("scans", "sql")).stdout.strip().rstrip(";")
    with bucket(folder) as store, contextlib.ExitStack() as stack:
        os.environ["AWS_ENDPOINT_URL"] = store.proxy.direct_url
        cluster = stack.enter_context(local_cluster(folder, memory="256MiB", env=dict(os.environ)))
        upload_scans(folder, store)
        duck = duckdb.connect()
        duck.execute(f"CREATE TABLE scans AS FROM '{folder}/flat/*.parquet'")
        wanted = duck.execute(f"SELECT {COLUMNS} FROM ({rollup}) ORDER BY ALL").fetchall()
        spark = "--dialect", "spark", *cluster
        ok(tidewater("run", TABLES.format(folder / "spark"), *spark, timeout=600))
        own = "--output", folder / "own", "--output-format=parquet", "--partition-by=level", "--replace-partitions", *cluster
        commands = {
            "own": [(rollup, f"--table=scans={scans}", *own, f"--request-id={scans}") for scans in ("s3://lake/scans/day=1", "s3://lake/scans")],
            "spark": [(SPARK_ROLLUP.format(days), *spark) for days in (1, DAYS)],
        }
        for name, (old, new) in commands.items():
            ok(tidewater("run", *old, timeout=600))
            kill_during_its_job(cluster, new)
            assert killed_at(folder, "fsync", 1, *new)
            assert killed_at(folder, "renameat2", 1, *new, path=folder / name / "level=5")
            assert (folder / name / ".tidewater-replacing").exists(), "the client was not killed between its swaps"
            ok(tidewater("run", *new, timeout=600))
            found = duck.execute(f"SELECT {COLUMNS} FROM read_parquet('{folder / name}/*/*.parquet', hive_partitioning = true) ORDER BY ALL").fetchall()
            expect(found == wanted, f"{name}: {len(found)} rows differ from DuckDB's {len(wanted)}")


if __name__ == "__main__":
    main()

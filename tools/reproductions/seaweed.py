"""The rollup from a real SeaweedFS, which `cargo xtask setup` installs."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
from fixtures.stores import Store, seaweed
from harness import case, expect, local_cluster, main, ok, options, tidewater

DAYS, FILES_PER_DAY, ROWS_PER_FILE = 12, 800, 20
COLUMNS = "route_id, depot, customer_id, scans, weight_g, charge, epoch_us(first_scan), epoch_us(last_scan), shipments, level"


def upload_scans(folder, files):
    rows = DAYS * FILES_PER_DAY * ROWS_PER_FILE
    ok(tidewater("scans", "write", folder / "scans", "--rows", rows, "--rows-per-file", ROWS_PER_FILE, timeout=600))
    paths, store = sorted((folder / "scans").glob("*.parquet")), Store(files, "lake")
    assert len(paths) == DAYS * FILES_PER_DAY, len(paths)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: store.write(f"lake/scans/day={1 + n % DAYS}/{paths[n].name}", paths[n].read_bytes()), range(len(paths))))


def kill_when(words, condition):
    """Kills the command as soon as the condition holds. Returns whether it was still running."""
    with subprocess.Popen(list(map(str, [options.binary, *words])), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL, process_group=0) as client:
        while client.poll() is None and not condition():
            time.sleep(0.002)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(client.pid, signal.SIGKILL)
        return client.wait() == -signal.SIGKILL


@case
def the_rollup_is_exact_in_each_dialect_although_its_client_is_killed(folder):
    """From 9,600 objects into a partitioned folder. The client is killed while its job runs, and again while it exports."""
    os.environ.update(WEED=str(options.project / "target/tools/seaweedfs/bin/weed"), AWS_EC2_METADATA_DISABLED="true")
    own = ok(tidewater("scans", "sql")).stdout
    sparks = own.replace("GROUPING(route_id, depot, customer_id)", "4 * grouping(route_id) + 2 * grouping(depot) + grouping(customer_id)")
    assert sparks != own
    with seaweed(folder, is_direct=True) as (_, files), local_cluster(folder, memory="256MiB") as cluster:
        upload_scans(folder, files)
        database = duckdb.connect(config={"threads": 2})
        expected = database.sql(f"WITH scans AS (FROM '{folder}/scans/*.parquet') SELECT {COLUMNS} FROM ({own}) ORDER BY ALL").fetchall()

        def export(name, sql):
            return [sql, "--output", folder / name / "totals", "--partition-by", "level", "--replace-partitions", "--output-format", "parquet",
                    "--request-id", name]

        overwrite = f"""
            CREATE TABLE IF NOT EXISTS totals (route_id INT, depot STRING, customer_id BIGINT, scans BIGINT, weight_g BIGINT, charge DECIMAL(38, 2),
                first_scan TIMESTAMP, last_scan TIMESTAMP, shipments BIGINT, level INT)
            USING parquet PARTITIONED BY (level) LOCATION '{folder}/overwrite/totals';
            INSERT OVERWRITE totals SELECT route_id, depot, customer_id, scans, weight_g, charge, first_scan, last_scan, shipments, level
            FROM ({sparks})"""
        nights = {"own": export("own", own), "spark": [*export("spark", sparks), "--dialect", "spark"], "overwrite": [overwrite, "--dialect", "spark"]}
        for name, statement in nights.items():
            (place := folder / name).mkdir()
            words = ["run", *statement, "--table", "scans=s3://lake/scans", "--time-limit", "10m", *cluster]

            def is_running():
                return '"running"' in tidewater("job", "list", "--json", *cluster).stdout

            def is_exporting(place=place):
                return any(name.endswith(".parquet") for _, _, names in os.walk(place) for name in names)

            def found(place=place):
                sql = f"SELECT {COLUMNS} FROM read_parquet('{place}/totals/level=*/*.parquet', hive_partitioning = true) ORDER BY ALL"
                return database.sql(sql).fetchall()

            for condition in is_running, is_exporting:
                assert kill_when(words, condition), f"{name}: the client had ended before {condition.__name__}"
            for attempt in "retry", "repeat":
                done = tidewater(*words, timeout=600)
                expect(done.returncode == 0, f"{name}: the {attempt} exited with {done.returncode}: {done.stderr[-400:]}")
                expect(found() == expected, f"{name}: after the {attempt}, {len(found())} rows differ from DuckDB's {len(expected)}")


if __name__ == "__main__":
    main()

"""Times changes to a table of scans in one engine, and prints a checksum after each, which every engine must share.

changes.py ENGINE 'SCANS/*.parquet' FOLDER

The scans need the columns scan_id, customer_id, weight_g and day. FOLDER must not exist. The engines `cluster`, `delta` and
`iceberg` are `tidewater` on the cluster TIDEWATER_CLUSTER, with that kind of table. `spark` changes a Delta table,
and `duckdb` a table in its own format.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

Engine = Callable[[str], str]

CHECKSUM = "SELECT count(*), sum(weight_g), sum(scan_id) FROM t"
UPSERT = "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"


def tidewater(options: argparse.Namespace) -> Engine:
    paths = {"delta": "t#format=delta", "iceberg": f"db.t{os.getpid()}#catalog={options.catalog}"}
    flags = ["--table", f"scans={options.scans}", "--table", "late=late", "--format", "csv"]
    flags += ["--table", f"t={paths[options.engine]}"] if options.engine in paths else []

    def run(sql: str) -> str:
        if options.engine == "cluster":
            sql = sql.replace("CREATE TABLE t PARTITIONED BY (day)", "CREATE OR REPLACE TABLE t")
        return command(sql, *flags).partition("\n")[2]

    return run


def command(*words: str) -> str:
    done = subprocess.run(["tidewater", "run", *words], capture_output=True, text=True, check=False)
    if done.returncode:
        raise SystemExit(done.stderr)
    return done.stdout.strip()


def duck(options: argparse.Namespace) -> Engine:
    import duckdb

    db = duckdb.connect("t.duckdb", config={"threads": len(os.sched_getaffinity(0))})
    db.execute(f"SET enable_progress_bar = false; CREATE VIEW scans AS FROM '{options.scans}'")
    db.execute("CREATE VIEW late AS FROM 'late/*.parquet'")

    def run(sql: str) -> str:
        if sql.startswith("INSERT OVERWRITE"):
            day, query = sql.split("(day = ")[1].split(") ", 1)
            sql = f"BEGIN; DELETE FROM t WHERE day = {day}; INSERT INTO t BY NAME SELECT *, {day} AS day FROM ({query}); COMMIT"
        sql = sql.replace("PARTITIONED BY (day)", "").replace("OPTIMIZE t", "CHECKPOINT")
        return ",".join(map(str, db.execute(sql.replace("* EXCEPT", "* EXCLUDE")).fetchone() or []))

    return run


def spark(options: argparse.Namespace) -> Engine:
    from pyspark.sql import SparkSession

    settings = {
        "spark.driver.extraClassPath": f"{Path(__file__).resolve().parents[1]}/target/tools/lake-jars/*",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.memory": "8g",
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.sql.sources.default": "delta",
        "spark.sql.shuffle.partitions": "16",
        "spark.databricks.delta.snapshotPartitions": "1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    session = SparkSession.builder.master("local[*]").config(map=settings).getOrCreate()
    session.read.parquet(options.scans).createTempView("scans")
    session.read.parquet("late").createTempView("late")
    return lambda sql: ",".join(str(value) for row in session.sql(sql).collect() for value in row)


def changes(call: Callable[..., str], scans: object, late_folder: object) -> dict[str, str]:
    """Writes the table `late`, and returns the statements in their order. `call` is `tidewater run`."""
    table = ["--table", f"scans={scans}"]
    facts = "SELECT max(scan_id), max_by(day, scan_id), arg_max(customer_id, scan_id) FROM scans"
    last, day, customer = call(facts, *table, "--format", "csv").split("\n")[1].split(",")
    # About 1 MB: 10,000 corrections of recent scans, and 10,000 new ones.
    recent = f"SELECT DISTINCT ON (scan_id) * FROM scans WHERE scan_id > {last} - 100000 AND scan_id % 5 = 0"
    late = f"SELECT scan_id + scan_id % 2 * {last} AS scan_id, * EXCEPT (scan_id) FROM ({recent})"
    call(late, *table, "--output", late_folder)
    return {
        "create": "CREATE TABLE t PARTITIONED BY (day) AS SELECT * FROM scans",
        "merge a late file": f"MERGE INTO t USING late ON t.scan_id = late.scan_id {UPSERT}",
        "erase a customer": f"DELETE FROM t WHERE customer_id = {customer}",
        "update a day": f"UPDATE t SET weight_g = weight_g + 1 WHERE day = DATE '{day}'",
        "overwrite a day": f"INSERT OVERWRITE t PARTITION (day = DATE '{day}') SELECT * EXCEPT (day) FROM scans WHERE day = DATE '{day}'",
        "insert the late file": "INSERT INTO t SELECT * FROM late",
        "optimize": "OPTIMIZE t",
        "update every file": "UPDATE t SET weight_g = 0 WHERE scan_id % 100 = 0",
    }


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("engine", choices=["cluster", "delta", "iceberg", "duckdb", "spark"])
    parser.add_argument("scans", type=os.path.abspath)
    parser.add_argument("folder")
    parser.add_argument("--catalog", help="the URL of a REST catalog with the namespace db")
    options = parser.parse_args()
    os.mkdir(options.folder)
    os.chdir(options.folder)
    statements = changes(command, options.scans, "late")
    run = {"duckdb": duck, "spark": spark}.get(options.engine, tidewater)(options)
    for name, sql in statements.items():
        started = time.monotonic()
        run(sql)
        print(f"{name:22}{time.monotonic() - started:7.2f} s  {run(CHECKSUM)}", flush=True)


if __name__ == "__main__":
    main()

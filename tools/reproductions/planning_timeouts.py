"""`--planning-timeout` bounds all that a client does before its first job."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from fixtures.changing import said
from fixtures.mounting import Mounts, hang
from harness import case, expect, local_cluster, main, ok, options, tidewater


@case
def a_statement_on_a_hung_mount_ends_at_its_planning_timeout(folder):
    """It exits with 3, as a SELECT does, or with 4 if its request id stays open.

    Bug: 2603
    """
    statements = ["SELECT * FROM lake.ns.t", "INSERT INTO lake.ns.t VALUES (2)", "DELETE FROM lake.ns.t", "EXPLAIN DELETE FROM lake.ns.t",
                  "CREATE TABLE lake.ns.u (n INT)", "DROP TABLE lake.ns.t", "VACUUM lake.ns.t", "VACUUM lake.ns.t DRY RUN", "DESCRIBE HISTORY lake.ns.t",
                  "SHOW TBLPROPERTIES lake.ns.t", "SHOW TABLES IN lake.ns", "CREATE SCHEMA lake.more", "SELECT * FROM information_schema.tables"]
    lake, spark = folder / "lake", ("--dialect", "spark")
    commands = [(sql,) for sql in statements] + [
        ("SELECT 1 AS n", "--output", lake / "out"), ("SELECT 1 AS n", "--report", lake / "report.json"),
        (f"CREATE TABLE plain (n INT) USING parquet LOCATION '{lake}/plain'", *spark),
        (f"INSERT OVERWRITE DIRECTORY '{lake}/plain' USING parquet SELECT 1 AS n", *spark),
        (statements[1], "--request-id", "insert"), ("SELECT 1 AS n", "--output", lake / "out", "--request-id", "export")]
    with local_cluster(folder, workers=1) as cluster, Mounts() as mounts, ThreadPoolExecutor(7) as pool:
        server = mounts.mount(folder / "real", lake)
        ok(tidewater("run", "CREATE TABLE lake.ns.t AS SELECT 1 AS n", f"--catalog=lake={lake}", *cluster))
        hang(server)
        outcomes = pool.map(lambda words: tidewater("run", *words, f"--catalog=lake={lake}", "--planning-timeout=3s", *cluster, timeout=40), commands)
        for words, done in zip(commands, outcomes, strict=True):
            expect(done.returncode == (4 if "--request-id" in words else 3), f"{words} gave {said(done)}")


@case
def the_planning_timeout_bounds_a_script_of_the_spark_dialect(folder):
    """`run` and the shell translate it in the planner's process.

    Bug: 2344
    """
    (script := folder / "long.sql").write_text("SELECT a" + "[1]" * 20_000 + ";")
    with local_cluster(folder, workers=1) as cluster:
        flags = "--dialect", "spark", "--planning-timeout", "1s", *cluster
        expect((done := tidewater("run", "-f", script, *flags, timeout=30)).returncode in (2, 3), f"`run` gave {said(done)}")
        with script.open() as text:
            done = subprocess.run(["timeout", "-s", "KILL", "30", options.binary, "shell", *flags], stdin=text, capture_output=True, text=True)
        expect(done.returncode in (2, 3), f"the shell gave {said(done)}")


if __name__ == "__main__":
    main()

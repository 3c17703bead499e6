"""The ways out that only a large result takes, compared with DuckDB: large_results.py BINARY SCRATCH."""

import subprocess
import sys
from pathlib import Path

import duckdb
import pyarrow as pa
from launcher import LocalCluster

ROWS, PARTITIONS = 1_200_000, 300
CHECKSUM = "count(*), sum(hash(id, day, part::BIGINT, amount, note))"


def main(binary: str, scratch: str) -> None:
    folder, database = Path(scratch), duckdb.connect(config={"threads": 2})
    # A third of the rows are in one partition, and the notes make the columns' pages end at different rows.
    database.execute(f"""
        CREATE TABLE t AS SELECT i AS id, i // 10000 AS day, if(i % 3 = 0, 0, hash(i) % {PARTITIONS})::BIGINT AS part,
            if(hash(i, 1) % 25 > 0, hash(i, 2) % 100000, NULL)::INT AS amount, repeat(md5(i::VARCHAR), 1 + i % 3) AS note
        FROM range({ROWS}) r(i);
        CREATE TABLE days AS SELECT i AS day FROM range(40, 43) r(i);
        COPY t TO '{folder}/t.parquet'; COPY days TO '{folder}/days.parquet'""")
    tables = [f"--table={name}={folder / name}.parquet" for name in ("t", "days")]
    with LocalCluster(binary, folder / "cluster", "--workers=2", "--cores=1", "--memory=256MiB", timeout_s=300) as cluster:
        cluster.call("run", "SELECT * FROM t", *tables, "--partition-by=part", "--output", folder / "out")
        assert len(list(folder.glob("out/*/*.parquet"))) < 1.2 * PARTITIONS, "each partition has about one file"
        found = database.sql(f"SELECT {CHECKSUM} FROM '{folder}/out/*/*.parquet'").fetchall()
        assert found == database.sql(f"SELECT {CHECKSUM} FROM t").fetchall()

        # DuckDB's statistics prune nothing, so the scan of the second tests the keys themselves.
        for sql in ["SELECT * FROM t WHERE id < 400000 ORDER BY id", "SELECT t.* FROM t JOIN days USING (day) ORDER BY id"]:
            command = list(map(str, cluster.command("run", sql, *tables, "--format=arrow")))
            rows = pa.ipc.open_stream(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout).read_all()
            expected = pa.table(database.sql(sql))
            assert rows.cast(expected.schema).equals(expected), sql


if __name__ == "__main__":
    main(*sys.argv[1:3])

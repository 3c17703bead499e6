"""Decompressors that run out of memory."""

import subprocess

import duckdb
import pyarrow.parquet as pq
from harness import case, expect, main, options
from loopback import Fleet


@case
def a_task_that_runs_out_of_memory_in_zstd_is_retried(folder):
    """A task that runs out of memory while it decompresses a page is retried, and its file is not called corrupt.

    Bug: 2007
    """
    table = duckdb.sql("""
        SELECT left(md5((hash(i, 1) % 1000)::TEXT), 15) k0, (hash(hash(i, 2) % 3000) % 100000000000000)::DECIMAL(18, 4) k1,
               repeat((hash(i, 3) % 2)::TEXT, 40) k2, (hash(i, 4) % 300 / 8)::FLOAT k3, hash(i, 5) % 2 = 0 k4, hash(i, 6) % 500 / 8 d0,
               (hash(hash(i, 7) % 500) % 1000000000)::INT d1, md5((hash(i, 8) % 20000)::TEXT) d2, DATE '2020-01-01' + (hash(i, 9) % 100)::INT m0,
               CASE WHEN hash(i, 10) % 5 < 2 THEN hash(hash(i, 11) % 23000) || '-1' END m1, (1700000000000000 + hash(i, 12) % 4)::BIGINT m2,
               (hash(hash(i, 13) % 6) % 100000000000000)::DECIMAL(18, 4) m3
        FROM range(270000) r(i)""").to_arrow_table()
    sql = """
        SELECT k1, k2, count(DISTINCT d2), count(DISTINCT k3), count(DISTINCT b2), sum(DISTINCT d1), count(DISTINCT m1),
               count(DISTINCT d0) FILTER (WHERE k4 IS NOT NULL), count(*), count(m0), count(m1), count(m2), count(m3), count(k0), count(k4), count(b2),
               sum(m3), min(m3), max(m3), max(m3) FILTER (WHERE k2 IS NULL), min(m0) FILTER (WHERE b0 IS NULL), any_value(m0) FILTER (WHERE b2 IS NULL),
               min(m1), min(m1) FILTER (WHERE m0 IS NOT NULL), min(k0), max(d2), sum(m2), min(m2), max(m2), min(m2) FILTER (WHERE b2 IS NULL),
               bool_or(b0), max(d1), sum(d1), sum(k1), max(k1)
        FROM (SELECT *, m3 IS NULL AS b0, k0 IS NULL AS b2 FROM (SELECT * FROM t UNION ALL SELECT * FROM t WHERE m0 IS NULL OR k0 IS NOT NULL))
        GROUP BY GROUPING SETS ((k2), (k1), (k1, k2))"""

    def first_error(fleet, codec, runs):
        (path := folder / codec).mkdir()
        coded = [name for name in table.column_names if name not in ("k0", "k2", "m1")]
        for first in range(0, table.num_rows, 54000):
            pq.write_table(table.slice(first, 54000), path / f"{first}.parquet", compression=codec, use_dictionary=coded)
        words = fleet.command("run", sql, f"--table=t={path}", "--format=csv", "--time-limit=1m")
        attempts = (subprocess.run(words, capture_output=True, text=True) for _ in range(runs))
        return next((done.stderr.strip()[-200:] for done in attempts if done.returncode), None)

    with Fleet(options.binary, folder / "cluster", ["--memory=48MiB", "--cores=1"]) as fleet:
        fleet.wait_until_up()
        assert (error := first_error(fleet, "snappy", 5)) is None, f"the control: {error}"
        error = first_error(fleet, "zstd", 40)
    expect(error is None, f"a query of intact files failed: {error}")


if __name__ == "__main__":
    main()

"""Windows and sorts that are divided among tasks, and must give the rows that one task would."""

import json

import duckdb
from harness import case, expect, local_cluster, main, ok, tidewater


def run(folder, cluster, sql):
    """Returns the rows, and the largest share of the shuffled bytes that one worker received."""
    done = ok(tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--report", folder / "report.json", "--format", "csv", *cluster, timeout=300))
    report = json.loads((folder / "report.json").read_text())
    return done.stdout.splitlines()[1:], max(it["received_bytes"] for it in report["workers"]) / report["stages"][0]["run_bytes"]


def reference(folder, sql):
    return [",".join(map(str, row)) for row in duckdb.sql(sql.replace("FROM t", f"FROM '{folder}/t.parquet'")).fetchall()]


@case
def a_window_whose_hot_partitions_the_sample_misses_has_its_values(folder):
    """Two keys, one of them NULL, have most rows, but none at the start of a row group. They are in the order of the window.

    Bug: 891
    """
    duckdb.sql(f"""COPY (SELECT i AS id, i // 3 AS time, nullif((hash(i) % 1000)::INT, 7) AS x,
                            CASE WHEN i % 1024000 < 100000 THEN 'k' || i WHEN i % 4 > 0 THEN 'hub' END AS key FROM range(4096000) r(i))
                   TO '{folder}/t.parquet' (ROW_GROUP_SIZE 1024000)""")
    with local_cluster(folder, workers=8) as cluster:
        for call in ["row_number() OVER (PARTITION BY key ORDER BY id DESC)", "rank() OVER (PARTITION BY key ORDER BY x NULLS FIRST)",
                     "sum(x) OVER (PARTITION BY key ORDER BY time)", "lag(x, 3) OVER (PARTITION BY key ORDER BY id)", "count(x) OVER (PARTITION BY key)",
                     "max(x) OVER (PARTITION BY key ORDER BY id ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING)"]:
            sql = f"SELECT count(n), sum(n % 1009 * (id % 997)) FROM (SELECT id, {call} AS n FROM t)"
            rows, share = run(folder, cluster, sql)
            expect(rows == reference(folder, sql), f"{call} gave {rows}")
            expect(share < 0.6, f"for {call}, one worker received {share:.0%} of the rows")


@case
def a_missed_partition_of_strings_is_divided_unless_its_carries_would_be_too_long(folder):
    """A few rows of 2 KB do not keep it in one task, and a few of 400 KB are not sent to every segment.

    Bug: 3362
    """
    sql = "SELECT sum(length(a) * (id % 997)) FROM (SELECT id, lag(s, 5) OVER (PARTITION BY k ORDER BY id) AS a FROM t)"
    with local_cluster(folder, workers=8) as cluster:
        for length, most in (2_000, 0.6), (400_000, 1.5):
            duckdb.sql(f"""COPY (SELECT i AS id, if(i % 1024000 < 100000, i, -1) AS k,
                                    if(i % 1024000 >= 1023995, repeat('z', {length}), 'a') || i AS s FROM range(4096000) r(i))
                           TO '{folder}/t.parquet' (ROW_GROUP_SIZE 1024000)""")
            rows, share = run(folder, cluster, sql)
            expect(rows == reference(folder, sql), f"rows of {length} bytes gave {rows}")
            expect(share < most, f"with rows of {length} bytes, one worker received {share:.0%} of the shuffle")


@case
def a_large_limit_is_not_counted_by_one_task(folder):
    """ORDER BY with a LIMIT of millions keeps the right rows in a subquery, after an aggregation and as the result."""
    duckdb.sql(f"COPY (SELECT i AS id, (hash(i) % 100000)::INT AS x FROM range(12000000) r(i)) TO '{folder}/t.parquet'")
    with local_cluster(folder, workers=8, memory="128MiB") as cluster:
        for rows, limit in [("t", "LIMIT 4000000"), ("t", "LIMIT 700000 OFFSET 11"), ("t", "OFFSET 11999000"),
                            ("(SELECT id, max(x) AS x FROM t GROUP BY id)", "LIMIT 4000000")]:
            sql = f"SELECT count(*), sum(id), sum(x) FROM (SELECT id, x FROM {rows} ORDER BY x DESC, id {limit})"
            found, share = run(folder, cluster, sql)
            expect(found == reference(folder, sql), f"{sql} gave {found}")
            expect(share < 0.7 or rows != "t", f"for {limit}, one worker received {share:.0%} of the rows")
        sql = "SELECT id FROM t ORDER BY x, id DESC LIMIT 2500000 OFFSET 3"
        expect(run(folder, cluster, sql)[0] == reference(folder, sql), "the result has other rows, or another order")


if __name__ == "__main__":
    main()

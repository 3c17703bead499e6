"""Windows that take small workers a minute."""

import duckdb
from harness import case, expect, local_cluster, main, tidewater


@case
def a_missed_partition_with_a_few_long_rows_fits_small_workers(folder):
    """Rows of 2 MB that no sample shows are not copied into the carries of every segment.

    Bug: 3362
    """
    duckdb.sql(f"""COPY (SELECT i AS id, if(i % 614400 < 87771, i, -1) AS k,
                            if(i % 614400 IN (307200, 614397, 614398, 614399), repeat('z', 2000000), 'a') || i AS s FROM range(2457600) r(i))
                   TO '{folder}/t.parquet' (ROW_GROUP_SIZE 614400)""")
    calls = " || ".join(f"{it} OVER w" for it in ["lag(s)", "lead(s)", "min(s)", "first_value(s)", "lag(s IGNORE NULLS)"])
    sql = f"SELECT sum(ascii(n)) FROM (SELECT {calls} AS n FROM t WINDOW w AS (PARTITION BY k ORDER BY id))"
    with local_cluster(folder, workers=5, memory="64MiB") as cluster:
        done = tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--format", "csv", *cluster, timeout=600)
    expect(done.stdout.splitlines()[1:] == ["204332208"], done.stdout + done.stderr[-300:])


if __name__ == "__main__":
    main()

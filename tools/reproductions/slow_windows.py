"""Windows that take small workers up to a minute."""

import json

import duckdb
from harness import case, expect, local_cluster, main, ok, tidewater


@case
def a_few_long_rows_of_a_missed_partition_are_not_sent_to_every_segment(folder):
    """Workers receive about as much as is shuffled, although `lag` and `lead` reach rows of 400 KB that no sample shows.

    Bug: 3362
    """
    duckdb.sql(f"""COPY (SELECT i AS id, if(i % 614400 < 87771, i, -1) AS k,
                            if(i % 614400 >= 614380, repeat('z', 400000), 'a') || i AS s FROM range(2457600) r(i))
                   TO '{folder}/t.parquet' (ROW_GROUP_SIZE 614400)""")
    sql = "SELECT sum(ascii(a) + ascii(b)) FROM (SELECT lag(s, 20) OVER w AS a, lead(s, 20) OVER w AS b FROM t WINDOW w AS (PARTITION BY k ORDER BY id))"
    with local_cluster(folder, workers=5, memory="64MiB") as cluster:
        ok(tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--report", folder / "report.json", *cluster, timeout=600))
    report = json.loads((folder / "report.json").read_text())
    received, shuffled = sum(it["received_bytes"] for it in report["workers"]), report["stages"][0]["run_bytes"]
    expect(received < 4 * shuffled, f"the workers received {received} bytes for a shuffle of {shuffled}")


if __name__ == "__main__":
    main()

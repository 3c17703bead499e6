"""Aggregations that reach each form of record, compared with DuckDB while tasks spill and workers die.

The sample reads the start of each row group. So the odd values are all near the ends of row groups.
"""

import subprocess
import sys
import tempfile
from pathlib import Path
from random import Random

from bursts import AlwaysKills
from operators import Fixture

ROWS = 240_000
GROUP_ROWS = 120_000
# `n` is skewed, and `odd` is 0 except in rows that the sample misses. Every sum of these floats is exact in DuckDB too.
TABLE = f"""
SELECT i, (hash(i // 2, 1) % 150000)::BIGINT AS id,
       if(i % {GROUP_ROWS} > 70000 AND i % 5 < 4, i % 3 - 7, hash(i, 2) % 90000)::INT AS heavy,
       if(i % 13 > 0, 'session ' || md5((i // 3)::VARCHAR)[:4 + i // 3 % 9], NULL) AS session,
       CASE odd WHEN 1 THEN NULL WHEN 2 THEN '' WHEN 3 THEN repeat('é' || n, 40) WHEN 4 THEN n || chr(0) || chr(0)
            ELSE md5(n::VARCHAR)[:6 + n % 11] || ['@example.com', '@mail.example.org'][1 + n % 2] END AS address,
       CASE odd WHEN 5 THEN NULL WHEN 6 THEN 'none ' || n % 9 ELSE md5(n::VARCHAR)::UUID::VARCHAR END AS uuid,
       if(odd = 7, 'new depot ' || i % 50, 'depot ' || hash(i, 3) % 200) AS depot,
       CASE odd WHEN 8 THEN NULL WHEN 9 THEN -9223372036854775807 WHEN 10 THEN 1000 + i % 9 ELSE i % 5 END::BIGINT AS service,
       TIMESTAMP '2027-01-01' + to_hours(i * 6 // {ROWS}) + to_seconds((odd = 11)::INT) AS hour,
       hash(i, 4) % 10 = 0 AS is_late,
       if(i % 7 > 0, if(odd = 12, 1::BIGINT << 62, hash(i, 5) % 5000), NULL)::BIGINT AS v,
       if(i % 9 > 0, if(odd = 13, 2.0 ** -16, (hash(i, 6) % 90000)::DOUBLE / 4), NULL)::DOUBLE AS price,
       if(i % 4 > 0, if(odd = 14, '-inf'::FLOAT, ((hash(i, 7) % 1000000)::INT - 300000) / 65536), NULL)::FLOAT AS celsius
FROM (SELECT i, floor(pow(300000, hash(i, 8) % 100000 / 100000))::BIGINT AS n,
             if(i % {GROUP_ROWS} > 110000, hash(i, 9) % 40, 0) AS odd FROM range({ROWS}) r(i)) ORDER BY i"""
MEASURES = """count(*) AS n, count(*) FILTER (WHERE is_late) AS late, sum(v)::VARCHAR AS v, min(v) AS low, max(v) AS high,
    (sum(v) FILTER (WHERE is_late))::VARCHAR AS late_v, sum(price) AS price, max(price) AS top, sum(celsius)::DOUBLE AS warmth,
    min(celsius) AS cold, max(celsius) AS hot, min(hour) AS first, max(hour) AS last"""
# Comparing every small group would take longer than computing them.
COMPARED = "count(*) > 3 OR min(i) % 8 = 0"
SINGLES = "GROUPING SETS ((address), (uuid), (depot, service), (address, hour))"
# The keys, what is counted, and the grouping.
QUERIES = [
    ("address, uuid, depot, service, hour", "count(DISTINCT id) AS a, count(DISTINCT heavy) AS b", SINGLES),
    ("depot, service, hour", "count(DISTINCT heavy) AS a, count(DISTINCT session) AS b", "CUBE (depot, service, hour)"),
    ("depot, hour, uuid", "count(DISTINCT address) AS a, sum(DISTINCT heavy)::BIGINT AS b", "ROLLUP (depot, hour, uuid)"),
    ("session, id", "count(price) AS a", "session, id"),
]
# What the plan of each query must say, so that a change of the planner cannot leave a form untested.
FORMS = [
    ["commonest values of depot", "uuid that follow its usual pattern", "address travel packed", "DISTINCT id is routed by value", "inputs travel with id"],
    ["commonest values of depot", "DISTINCT session is routed by value", "inputs travel with heavy"],
    ["uuid that follow its usual pattern", "DISTINCT address is routed by value", "inputs travel with address"],
    ["commonest values of session"],
]
WAYS = [
    ([], Random(0)),
    (["--task-memory=3MiB", "--split-size=1MiB"], AlwaysKills(0)),
    (["--compress=true", "--levels=2"], AlwaysKills(1)),
]


def main(binary: str, scratch: str) -> None:
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        fixture = Fixture(binary, Path(folder), 0)
        try:
            fixture.database.execute(f"CREATE OR REPLACE TABLE a AS {TABLE}")
            fixture.database.execute(f"COPY a TO '{folder}/a.parquet' (ROW_GROUP_SIZE {GROUP_ROWS})")
            for (keys, counted, grouping), forms in zip(QUERIES, FORMS, strict=True):
                sql = f"SELECT {keys}, {MEASURES}, {counted} FROM a GROUP BY {grouping} HAVING {COMPARED}"
                fixture.up()
                plan = subprocess.check_output(fixture.command("run", f"EXPLAIN {sql}", f"--table=a={folder}/a.parquet"), text=True)
                assert not (absent := [form for form in forms if form not in plan]), f"the plan lacks {absent}: {plan}"
                for flags, random in WAYS:
                    assert not (mismatch := fixture.mismatch(sql, flags, random)), f"{sql} {flags}: {mismatch}"
        finally:
            fixture.down()
        print(dict(fixture.tally))
        assert fixture.tally["spilled"], "no query spilled"
        assert fixture.tally["lost a worker"], "no query lost a worker"


if __name__ == "__main__":
    main(*sys.argv[1:3])

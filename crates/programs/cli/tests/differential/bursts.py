"""Random aggregations of rows that come in bursts, compared with DuckDB: bursts.py BINARY SCRATCH FIRST_SEED COUNT.

Only such rows are merged with their neighbours. A few larger queries then run while workers die.
"""

import sys
import tempfile
from pathlib import Path
from random import Random

import operators
import run
import tables

ROWS = 400_000
# Bursts start only after a part of the input, so that the sample and the tasks see different rows.
TABLE = f"""
SELECT i, (hash(burst) % 40000)::BIGINT AS id, 'depot ' || hash(i // 5, 1) % 300 AS depot, nullif(burst % 7, 3) AS service,
       i * 24 // {ROWS} AS hour, if(i % 11 > 0, (hash(i) % 2000)::BIGINT - 1000, NULL) AS v, (i % 4096) / 8 AS km,
       if(i % 50000 < 9, 9223372036854775807, i) AS huge
FROM (SELECT i, if(i < {ROWS} // 8, i, i // 12) AS burst FROM range({ROWS}) r(i)) ORDER BY i"""
MEASURES = "count(*) AS n, sum(v)::BIGINT AS v, min(v) AS low, max(i) AS last, sum(km) AS km, sum(huge)::VARCHAR AS huge"
GROUPINGS = ["CUBE (depot, service, hour)", "GROUPING SETS ((depot), (service), (hour), (depot, service))"]
COUNTED = ["", ", count(DISTINCT id) AS ids", ", count(DISTINCT id) AS ids, sum(DISTINCT service)::BIGINT AS services"]


class Fixture(run.Fixture):
    def random_columns(self, random):
        """Most columns repeat a value throughout a burst."""
        columns = super().random_columns(random)
        rows, mean = len(columns[0].values), random.choice([3, 12, 5000])
        firsts = [0] * rows
        for row in range(1, rows):
            firsts[row] = row if random.random() * mean < 1 else firsts[row - 1]
        return [
            tables.Column(it.name, it.type, f"{it.skew}, in bursts", [it.values[first] for first in firsts])
            if random.random() < 0.75
            else it
            for it in columns
        ]


class AlwaysKills(Random):
    """The fixture kills a worker if it draws under a quarter."""

    def random(self):
        return super().random() / 4


def check_under_losses(binary, scratch):
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        fixture = operators.Fixture(binary, Path(folder), 0)
        try:
            fixture.database.execute(f"CREATE OR REPLACE TABLE a AS {TABLE}")
            fixture.database.execute(f"COPY a TO '{folder}/a.parquet' (ROW_GROUP_SIZE 16384)")
            ways = [([], Random(0)), (["--task-memory=2MiB", "--split-size=256KiB"], AlwaysKills(0))]
            for grouping in GROUPINGS:
                for counted in COUNTED:
                    sql = f"SELECT depot, service, hour, {MEASURES}{counted} FROM a GROUP BY {grouping}"
                    # Compression makes the shuffle compact, unless there is a DISTINCT sum.
                    compact = [(["--compress=true", "--split-size=256KiB"], AlwaysKills(1))] * (counted == COUNTED[1])
                    for flags, random in ways + compact:
                        assert not (mismatch := fixture.mismatch(sql, flags, random)), f"{sql} {flags}: {mismatch}"
        finally:
            fixture.down()
        print(dict(fixture.tally))


if __name__ == "__main__":
    check_under_losses(*sys.argv[1:3])
    sys.exit(run.main(*sys.argv[1:], fixture=Fixture))

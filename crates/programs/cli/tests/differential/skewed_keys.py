"""Distinct counts by skewed keys of every type, compared with DuckDB.

Only a key with many values, of which a few are common, is replaced by its ranks.
"""

import sys
import tempfile
from pathlib import Path
from random import Random

from operators import Fixture

ROWS = 200_000
# Each is a function of a number `n`, of which a few values are common and most are rare.
KEYS = {
    "narrow": "(n * 7919 % 2000003 - 1000000)::INT",
    "wide": "(hash(n) >> 1)::BIGINT - (1::BIGINT << 62)",
    "price": "((n * 982451653 % 1000000007)::DECIMAL(12, 0) * 0.01)::DECIMAL(14, 2)",
    "ratio": "(n * 7919 % 2000003 - 1000000) / 8",
    "born": "DATE '1900-01-01' + (n * 7919 % 2000003)::INT",
    "seen": "TIMESTAMP '1960-01-01' + to_milliseconds(n * 982451653 % 1000000000039)",
    "code": "'C-' || lpad((n * 982451653 % 1000000000)::VARCHAR, 9, '0')",
    "odd_code": "if(n % 20 = 3, 'none ' || n, 'R-' || lpad((n * 7919 % 1000000)::VARCHAR, 6, '0'))",
    "digest": "md5(n::VARCHAR)",
}


def write_table(fixture):
    numbers = ", ".join(
        f"if(hash(i, '{key}') % 50 > 0, floor(pow(50000, hash(i // 2, '{key}') % 100000 / 100000))::BIGINT, NULL) AS {key}"
        for key in KEYS
    )
    keys = ", ".join(f"(SELECT {value} FROM (SELECT t.{key} AS n)) AS {key}" for key, value in KEYS.items())
    rows = f"SELECT i, (hash(i // 4) % 30000)::BIGINT AS id, i % 97 AS v, {keys} FROM (SELECT i, {numbers} FROM range({ROWS}) r(i)) t"
    fixture.database.execute(f"CREATE OR REPLACE TABLE a AS {rows} ORDER BY i")
    fixture.database.execute(f"COPY a TO '{fixture.folder}/a.parquet' (ROW_GROUP_SIZE 16384)")


def queries():
    names = list(KEYS)
    for a, b, c in (names[first::3] for first in range(3)):
        measures = f"count(*) AS n, count(DISTINCT id) AS ids, sum(v)::BIGINT AS v, min({c}) AS low, max({b}) AS high"
        yield f"SELECT {a}, {b}, {c}, {measures} FROM a GROUP BY GROUPING SETS (({a}), ({b}), ({c}))"
        measures = f"count(DISTINCT id) AS ids, count(DISTINCT {c}) AS own, sum(DISTINCT i)::BIGINT AS total"
        yield f"SELECT {c}, {a}, {measures} FROM a GROUP BY ROLLUP ({c}, {a}) HAVING count(*) > 2"


def main(binary, scratch):
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        fixture = Fixture(binary, Path(folder), 0)
        try:
            write_table(fixture)
            for sql in queries():
                # With this seed the fixture kills no worker.
                assert not (mismatch := fixture.mismatch(sql, [], Random(0))), f"{sql}: {mismatch}"
        finally:
            fixture.down()


if __name__ == "__main__":
    main(*sys.argv[1:3])

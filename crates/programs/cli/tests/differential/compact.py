"""Random compact shuffles of rows that the sample misses, compared with DuckDB: compact.py BINARY SCRATCH FIRST_SEED COUNT.

Tasks have little memory, and a worker is killed during every other query.
"""

import sys
import tempfile
from pathlib import Path
from random import Random

from bursts import AlwaysKills
from operators import Fixture

ROWS, GROUP_ROWS = 491_520, 122_880
# The sample reads only the start of each row group. Later rows have new keys, outliers, NULLs and a hot value.
NUMBERS = f"""
SELECT i, i % {GROUP_ROWS} > 70000 AND hash(i // 3, 0) % 3 = 0 AS is_odd, (hash(i // 3, 1) % 6)::INT + 1 AS way,
       (hash(hash(i // 2) % 60000) >> 1)::BIGINT AS h, floor(pow(50000, hash(i // 4, 2) % 100000 / 100000))::BIGINT AS n
FROM range({ROWS}) r(i)"""
# Each column has its usual value, and up to six odd ones.
VALUES = {
    "id": ("h", "-h, 7, 7, NULL, -9223372036854775808"),
    "serial": ("h % 60000 * 1000", "h % 60000, h, -1000, NULL, 0"),
    "uuid": ("md5(h::VARCHAR)::UUID::VARCHAR", "'none', 'none', '', NULL, upper(md5(h::VARCHAR))"),
    "word": ("substr(md5(h::VARCHAR), 1, 3 + h % 9)", "'none', NULL, repeat('x', h % 300)"),
    "amount": ("(h % 99991)::DECIMAL(38, 2)", "-(h % 99991), 1, NULL"),
}
KEYS = {
    "customer": ("n * 982451653 % 1000000007", "-n, i, NULL, 9223372036854775807"),
    "route": ("(n % 3000 * 7919)::INT", "(i % 9000)::INT, NULL"),
    "depot": ("'depot ' || n % 40", "'new ' || i % 500, NULL"),
    "service": ("(h % 3)::INT", "-1"),
}
MEASURED = {
    "weight": ("h % 30000", "-h, NULL, h"),
    "seen": ("TIMESTAMP '2027-01-01' + to_milliseconds(i)", "TIMESTAMP '1900-01-01' + to_microseconds(i), NULL"),
    "km": ("i % 4096 / 8", "-i / 1024, NULL"),
}
MEASURES = ["sum(weight)::VARCHAR", "min(seen)", "max(seen)", "sum(km)", "count(weight)", "max(depot)"]
FLAGS = {
    "--task-memory": ["2MiB", "2MiB", "4MiB"],
    "--split-size": ["512KiB", "4MiB"],
    "--levels": ["1", "2"],
    "--merge-on-reducers": ["true", "false"],
}


def write_table(fixture: Fixture) -> None:
    columns = ", ".join(
        f"if(is_odd, [{odd}, {usual}, {usual}, {usual}, {usual}, {usual}][way], {usual}) AS {name}"
        for name, (usual, odd) in (VALUES | KEYS | MEASURED).items()
    )
    fixture.database.execute(f"CREATE OR REPLACE TABLE a AS SELECT {columns} FROM ({NUMBERS}) ORDER BY i")
    fixture.database.execute(f"COPY a TO '{fixture.folder}/a.parquet' (ROW_GROUP_SIZE {GROUP_ROWS})")


def query(seed: int, random: Random) -> str:
    keys = random.sample(list(KEYS), random.randint(1, 3))
    sets = [f"({key})" for key in keys] + random.sample(["()", f"({keys[0]}, service)"], random.randint(0, 1))
    keys += ["service"] * ("service" in sets[-1] and "service" not in keys)
    counted = [list(VALUES)[seed % len(VALUES)], *random.sample(list(VALUES), random.randint(0, 1))]
    aggregates = ["count(*)", *(f"count(DISTINCT {it})" for it in counted), *random.sample(MEASURES, random.randint(0, 4))]
    outputs = ", ".join(keys + [f"{it} AS a{at}" for at, it in enumerate(aggregates)])
    return f"SELECT {outputs} FROM a GROUP BY GROUPING SETS ({', '.join(sets)})"


def main(binary: str, scratch: str, first: str, count: str) -> None:
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        fixture = Fixture(binary, Path(folder), 0)
        try:
            write_table(fixture)
            for seed in range(int(first), int(first) + int(count)):
                random = Random(f"case {seed}")
                sql = query(seed, random)
                flags = ["--compress=true", *(f"{it}={random.choice(of)}" for it, of in FLAGS.items() if random.random() < 0.6)]
                if "--levels=2" in flags and "--merge-on-reducers=true" in flags:
                    flags.remove("--levels=2")
                fixture.up()
                plan = fixture.attempt("run", f"EXPLAIN {sql}", f"--table=a={folder}/a.parquet", *flags)
                assert "The shuffle is compact" in plan.stdout, f"TIDEWATER_SEED={seed}: {sql} {flags}: {plan}"
                # With the seed zero, the fixture kills no worker.
                mismatch = fixture.mismatch(sql, flags, AlwaysKills(seed) if seed % 2 else Random(0))
                assert not mismatch, f"TIDEWATER_SEED={seed}: {sql} {flags}: {mismatch}"
        finally:
            fixture.down()
        print(dict(fixture.tally))


if __name__ == "__main__":
    main(*sys.argv[1:5])

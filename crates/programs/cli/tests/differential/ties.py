"""Windows break ties by all the columns of FROM, whichever are read: ties.py BINARY SCRATCH FIRST_SEED COUNT.

A statement stacks windows over a table that is full of ties, and selects a few columns. DuckDB gets the same statement
with the tie columns spelled out in each ORDER BY.
"""

import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

import duckdb

COLUMNS = ["a", "b", "c", "d", "e", "f"]
ROWS = 60


def window(random: Random, columns: list[str]) -> tuple[str, str]:
    """Returns a call for Tidewater and one for DuckDB."""
    value, partition, key = (random.choice(columns) for _ in range(3))
    spec = f"{random.choice(['', f'PARTITION BY {partition} '])}ORDER BY {key} {random.choice(['NULLS FIRST', 'DESC NULLS LAST'])}"
    if random.random() < 0.2:
        return (f"rank() OVER ({spec})",) * 2
    call = random.choice(["row_number()", "row_number()", "ntile(4)", f"lag({value})", f"lead({value}, 2)", f"sum({value})", f"first_value({value})"])
    frame = " ROWS BETWEEN 2 PRECEDING AND CURRENT ROW" if call.startswith(("sum", "first")) else ""
    ties = "".join(f", {column} NULLS FIRST" for column in columns)
    return f"{call} OVER ({spec}{frame})", f"{call} OVER ({spec}{ties}{frame})"


def statement(random: Random) -> tuple[str, str]:
    ours = theirs = "t"
    columns = COLUMNS
    for level in range(random.choice([1, 1, 2, 3])):
        kept = random.sample(columns, random.randint(1, len(columns)))
        items = [random.choice([name, name, f"coalesce({name}, {random.choice(columns)}) AS {name}"]) for name in kept]
        # Two windows may number equal rows differently, and only `t` has none.
        calls = [window(random, columns) for _ in range(random.choice([1, 2]) if level == 0 else 1)]
        names = [f"w{level}{number}" for number in range(len(calls))]
        selected = [", ".join(items + [f"{call[side]} AS {name}" for call, name in zip(calls, names, strict=True)]) for side in (0, 1)]
        test = random.choice(["", "", f" WHERE {names[0]} = 1", f" WHERE {random.choice(kept)} > 0"])
        ours, theirs = (f"(SELECT * FROM (SELECT {items} FROM {source} AS r) AS r{test})" for items, source in zip(selected, (ours, theirs), strict=True))
        columns = kept + names
    read = ", ".join(random.sample(columns, random.randint(1, min(3, len(columns)))))
    return f"SELECT {read} FROM {ours} AS r", f"SELECT {read} FROM {theirs} AS r"


def is_right(binary: str, table: Path, database: duckdb.DuckDBPyConnection, seed: int) -> bool:
    ours, theirs = statement(Random(f"ties {seed}"))
    expected = Counter(",".join("" if value is None else str(value) for value in row) for row in database.cursor().sql(theirs).fetchall())
    done = subprocess.run([binary, "run", ours, f"--table=t={table}", "--format=csv"], capture_output=True, text=True, check=False)
    found = Counter(done.stdout.splitlines()[1:])
    if done.returncode or found != expected:
        print(f"\nTIDEWATER_SEED={seed}: {ours}\n  {done.stderr[-400:]}\n  {found - expected}\n  {expected - found}", flush=True)
    return done.returncode == 0 and found == expected


def main(binary: str, scratch: str, first: str, count: str) -> bool:
    random, table = Random("ties"), Path(scratch) / "t.parquet"
    rows = sorted({f"({', '.join(random.choices(['NULL', '0', '1', '1'], k=len(COLUMNS)))})" for _ in range(ROWS)})
    random.shuffle(rows)
    database = duckdb.connect(config={"threads": 1})
    database.execute(f"CREATE TABLE t AS FROM (VALUES {', '.join(rows)}) v({', '.join(COLUMNS)}); COPY t TO '{table}'")
    with ThreadPoolExecutor(4) as pool:
        return not all(list(pool.map(partial(is_right, binary, table, database), range(int(first), int(first) + int(count)))))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

"""Compares filters over clustered tables in tiny row groups with DuckDB: pruning.py BINARY SCRATCH FIRST_SEED COUNT.

A filter's constants are the table's own values, so they fall on the very ends of row groups. Ten seeds in a row
share a table, which is sorted by a column and may be cut into Hive's folders.
"""

import json
import sys
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from launcher import LocalCluster
from pyarrow import types

import tables
from queries import Generator

SEEDS_PER_TABLE = 10
ROWS = 400
TIMEOUT_SECONDS = 180
FOLDER_TYPES = [pa.int64(), pa.date32(), pa.bool_()]


def random_table(random):
    kinds = [random.choice(random.choice(tables.FAMILIES)) for _ in range(3)] + [random.choice(FOLDER_TYPES)]
    columns = [tables.random_column(random, f"c{n}", kind, ROWS, 300) for n, kind in enumerate(kinds)]
    for column in columns[:3]:
        # The rows are sorted, with NULLs and NaNs either in their own row groups or among the rest.
        is_odd = [value is None or value != value for value in column.values]
        ordered = iter(sorted(value for value, odd in zip(column.values, is_odd) if not odd))
        odd_ones = [value for value, odd in zip(column.values, is_odd) if odd]
        among = [value if odd else next(ordered) for value, odd in zip(column.values, is_odd)]
        column.values = random.choice([among, [value for value, odd in zip(among, is_odd) if not odd] + odd_ones])
    draw = tables.source_of_values(random, kinds[3])
    labels = [draw() for _ in range(4)] + [None]
    columns[3].values = [labels[row * 5 // ROWS] for row in range(ROWS)]
    return columns


def write(random, columns, folder):
    table = tables.to_arrow(columns).append_column("row", pa.array(range(ROWS)))
    label, in_folders = columns[3], random.random() < 0.6
    as_integers, by_duckdb = random.random() < 0.5, random.random() < 0.25
    for start in range(0, ROWS, ROWS // 5):
        part, place, value = table.slice(start, ROWS // 5), folder, label.values[start]
        if in_folders:
            text = "__HIVE_DEFAULT_PARTITION__" if value is None else tables.text_of(label.type, value)
            part, place = part.drop_columns(label.name), folder / f"{label.name}={text}"
        place.mkdir(parents=True, exist_ok=True)
        if by_duckdb:
            for first in range(0, len(part), 16):
                duckdb.from_arrow(part.slice(first, 16)).write_parquet(str(place / f"{start + first}.parquet"))
        else:
            pq.write_table(part, place / f"{start}.parquet", row_group_size=random.choice([1, 3, 16]),
                           write_statistics=random.random() < 0.9, store_decimal_as_integer=as_integers)
    return table


class Filters(Generator):
    def condition(self, depth=2):
        """Returns a random condition. It may be negated, put its constant first, or cast its column."""
        random, column = self.random, self.random.choice(self.columns)
        kind, c, a = column.type, column.name, self.value_of(column)
        sign = random.choice(["<", "<=", ">", ">=", "=", "<>"])
        forms = [f"({a} {sign} {c})", f"({c} BETWEEN {a} AND {self.value_of(column)})", f"({c} NOT IN ({a}))"]
        if types.is_integer(kind):
            forms += [f"(CAST({c} AS {to}) {sign} CAST({a} AS {to}))" for to in ["DOUBLE", "VARCHAR"]]
        if types.is_timestamp(kind) and not kind.tz:
            forms += [f"(CAST({c} AS DATE) {sign} CAST({a} AS DATE))"]
        if types.is_date(kind):
            forms += [f"({c} {sign} CAST({a} AS TIMESTAMP) + INTERVAL '1 hour')", f"(year({c}) {sign} year({a}))"] * (a != "NULL")
        condition = random.choice(forms) if self.chance(0.4) else super().condition(depth)
        return f"(NOT {condition})" if self.chance(0.25) else condition


def run_cases(tidewater, folder, seeds, tally):
    random = Random(f"pruned table {seeds[0] // SEEDS_PER_TABLE}")
    columns, data, report = random_table(random), folder / "data", folder / "report.json"
    database = duckdb.connect(config={"threads": 1})
    database.execute("PRAGMA disable_optimizer")
    database.from_arrow(write(random, columns, data)).create("t")
    source = ["--table", f"t={data}"]
    if random.random() < 0.2:
        tidewater("table", "put", "t", data).check_returncode()
        source = []
    for seed in seeds:
        sql = f"SELECT DISTINCT row FROM t WHERE {Filters(Random(f'filter {seed}'), columns).condition()} ORDER BY 1"
        outcome = tidewater("run", sql, *source, "--format", "csv", "--report", report)
        found, wanted = outcome.stdout.split()[1:], [str(row) for row, in database.sql(sql).fetchall()]
        pruned = json.loads(report.read_text())["input"]["pruned"]
        tally["pruned files"] += pruned["files"] > 0
        tally["pruned row groups"] += pruned["row_groups"] > 0
        tally["passed" if outcome.returncode == 0 and found == wanted else "failed"] += 1
        if outcome.returncode != 0 or found != wanted:
            print(f"\nTIDEWATER_SEED={seed}: {len(found)} rows for {len(wanted)}. {outcome.stderr[-400:]}\n  {sql}\n  {', '.join(map(str, columns))}")

    for column in columns:
        first = random.randrange(ROWS)
        keys = f"SELECT {column.name} FROM t WHERE row BETWEEN {first} AND {first + random.choice([0, 5, 50])}"
        sql = f"SELECT DISTINCT row FROM t {random.choice(['', 'SEMI'])} JOIN ({keys}) k USING ({column.name}) ORDER BY 1"
        outcome = tidewater("run", sql, *source, "--format", "csv")
        wanted = [str(row) for row, in database.sql(sql).fetchall()]
        assert (outcome.returncode, outcome.stdout.split()[1:]) == (0, wanted), f"TIDEWATER_SEED={seeds[0]}: {sql} {column} {outcome.stderr}"


def main(binary, scratch, first, count):
    tally, seeds = Counter(), range(int(first), int(first) + int(count))
    with LocalCluster(binary, Path(scratch) / "cluster", "--workers=2", "--memory=64MiB", timeout_s=TIMEOUT_SECONDS) as cluster:
        for table in sorted({seed // SEEDS_PER_TABLE for seed in seeds}):
            with tempfile.TemporaryDirectory(dir=scratch) as folder:
                run_cases(cluster.attempt, Path(folder), [seed for seed in seeds if seed // SEEDS_PER_TABLE == table], tally)
    print(", ".join(f"{number} {what}" for what, number in tally.items()))
    # Answers that are right because nothing was pruned would prove nothing.
    is_telling = len(seeds) < 100 or (tally["pruned files"] > len(seeds) / 20 and tally["pruned row groups"] > len(seeds) / 4)
    return tally["passed"] != len(seeds) or not is_telling


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

"""Writes the inputs, which are the same on every machine, and with --answers the queries with DuckDB's answers."""

import argparse
import json
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import common  # noqa: F401 (It puts the scenarios on the path.)
import inputs

OUTLIER_TABLES = 6
RANDOM_QUERIES_PER_TABLE = 30
# The scans are linked several times, which makes a large input that is quick to write.
SCANS = 16_000_000
LINKS_PER_FILE = 8
# These are the columns of `inputs.outliers`.
INTEGERS = ["c0", "c1", "c2", "c3", "c4"]
NUMBERS = INTEGERS + ["c5", "c6"]
STRINGS = ["c7", "c8"]
COLUMNS = NUMBERS + STRINGS + ["c9"]


def random_query(draw):
    """Returns an aggregation over filters, unions, joins or another aggregation."""
    def integer():
        return f"{draw.choice(INTEGERS)} % {draw.choice([2, 7, 100, 5000])}"

    def condition():
        return draw.choice([f"{integer()} <> 1", f"{draw.choice(COLUMNS)} IS NOT NULL", f"{draw.choice(STRINGS)} NOT LIKE '%3'",
                            f"{draw.choice(NUMBERS)} >= {draw.choice([0, 5, 1000])}", f"({integer()} = 0 OR c9 > DATE '2020-06-01')"])

    def aggregate():
        column, number = draw.choice(COLUMNS), draw.choice(NUMBERS)
        call = draw.choice([f"count(DISTINCT {column})", f"count(DISTINCT {column})", f"count({column})", f"min({column})",
                            f"max({column})", f"sum({number})", f"sum(DISTINCT {number})", f"bool_or({condition()})"])
        return call + (f" FILTER (WHERE {condition()})" if draw.random() < 0.25 else "")

    names = ", ".join(COLUMNS)
    dimension = f"(SELECT {integer()} AS dk, count(*) AS dn FROM t WHERE {condition()} GROUP BY 1) d ON {integer()} = dk"
    source = draw.choice([
        "t", f"t WHERE {condition()}", f"(SELECT DISTINCT {names} FROM t)", f"t JOIN {dimension}", f"t LEFT JOIN {dimension}",
        f"(SELECT * FROM t WHERE {condition()} UNION ALL SELECT * FROM t WHERE {condition()})",
        f"t WHERE {integer()} IN (SELECT {integer()} FROM t WHERE {condition()} GROUP BY 1)",
    ])
    choices = [draw.choice(COLUMNS), integer(), f"substr({draw.choice(STRINGS)}, 1, 3)", "dn" if "JOIN" in source else "year(c9)"]
    keys = draw.sample(choices, draw.randint(1, 3))
    listed = ", ".join(f"k{at}" for at in range(len(keys)))
    sets = draw.choice([listed, f"ROLLUP ({listed})", f"CUBE ({listed})", f"GROUPING SETS ({listed})"])
    aggregates = [aggregate() for _ in range(draw.randint(1, 4))]
    if draw.random() < 0.15:
        aggregates.append(f"quantile_disc({draw.choice(NUMBERS)}, {draw.choice([0.25, 0.5, 1])})")
    rows = f"SELECT {names}, {', '.join(f'{key} AS k{at}' for at, key in enumerate(keys))} FROM {source}"
    named = ", ".join(f"{call} AS a{at}" for at, call in enumerate(aggregates))
    sql = f"SELECT {listed}, count(*) AS n, {named} FROM ({rows}) GROUP BY {sets}"
    return draw.choice([sql, sql, f"{sql} HAVING count(*) > 1",
                        f"SELECT n % 10 AS m, count(*) AS c, count(DISTINCT k0) AS d, max(a0) AS x FROM ({sql}) GROUP BY 1"])


def hostile_queries():
    """Yields queries on `inputs.hot_values` that may be refused or fail, each with an equivalent for DuckDB, if it has one."""
    def many(template, count):
        return ", ".join(template.format(at) for at in range(count))

    def same(sql):
        return sql, sql

    few = "FROM t WHERE n < 300"
    for width in [3_000, 100_000, 3_000_000, 2_000_000_000]:
        yield (f"SELECT s, count(DISTINCT repeat('x', {width}) || v), max(length(lpad(s, {width}, 'y'))) FROM t WHERE n < 30 GROUP BY s",
               f"SELECT s, count(DISTINCT v), {width} FROM t WHERE n < 30 GROUP BY s")
        yield f"SELECT count(*) FROM (SELECT repeat(CAST(k % 10 AS VARCHAR), {width}) || n, max(s) FROM t WHERE n < 30 GROUP BY 1)", \
            "SELECT count(DISTINCT (k % 10, n)) FROM t WHERE n < 30"
    for count in [60, 900, 3000]:
        yield same(f"SELECT k % 50 AS g, {many('sum(CAST(n AS DOUBLE) + {0}) AS a{0}', count)} {few} GROUP BY 1")
        yield (f"SELECT s, {many('count(DISTINCT n + {0}) AS a{0}', count // 6)} {few} GROUP BY s",
               f"SELECT s, {many('d AS a{0}', count // 6)} FROM (SELECT s, count(DISTINCT n) AS d {few} GROUP BY s)")
    for count in [6, 12, 16]:
        sql = f"SELECT count(*) AS c, count(DISTINCT v) AS d FROM t WHERE n < 30 GROUP BY CUBE ({many('mod(k + {0}, 2)', count)})"
        yield sql, sql if count == 6 else None
    yield same(f"SELECT s, count(*) FROM t WHERE n IN ({many('{0}1', 9000)}) GROUP BY s")
    yield same("SELECT a.s, count(*) FROM t a JOIN (SELECT n FROM t WHERE n < 40) b ON a.n = b.n GROUP BY 1")
    yield same("SELECT a.s, count(*) FROM t a JOIN (SELECT DISTINCT v FROM t) b ON a.v = b.v GROUP BY 1")
    yield same(f"SELECT a.s, count(DISTINCT b.v) FROM (SELECT * {few}) a, (SELECT v FROM t WHERE n < 10) b GROUP BY 1")
    yield same(f"SELECT {many('quantile_disc(n + {0}, 0.5) AS a{0}', 16)} {few}")
    yield f"SELECT n, {many('approx_count_distinct(v + {0}) AS a{0}', 4)} FROM t WHERE n < 5000 GROUP BY n", None
    yield f"SELECT count(*) {few} AND regexp_like(s, '(\\pL{{50}}){{' || k % 900 || '}}')", None
    yield f"SELECT max(length({'replace(' * 9}s{', chr(97), repeat(chr(97), 40))' * 9})) {few}", None
    yield f"SELECT sum({'(' * 5000}n{' + 1)' * 5000}) FROM t", "SELECT sum(n + 5000) FROM t"
    yield "SELECT sum(v * v * v * v) FROM t", "SELECT 'an overflow'"
    yield "SELECT k, sum(1 // (v - 42)) FROM t GROUP BY k", "SELECT 'a division by zero'"


def write_scans(program, folder, seed):
    subprocess.run([program, "scans", "write", folder, f"--rows={SCANS}", f"--seed={seed}"], check=True)
    for path in list(folder.glob("*.parquet")):
        for link in range(1, LINKS_PER_FILE):
            os.link(path, path.with_name(f"{link}-{path.name}"))
    sql = subprocess.run([program, "scans", "sql"], capture_output=True, text=True, check=True).stdout
    return sql.replace("FROM scans", "FROM t")


def write_inputs(program, folder, seed):
    """Yields each query's class, its input, its SQL, and the SQL that gives its answer in DuckDB."""
    draw = random.Random(seed)
    rollup = write_scans(program, folder / "scans", seed)
    yield "large", "scans", rollup, rollup
    queries = inputs.hot_values(folder / "hot", seed)[1]
    yield from (("hot values", "hot", sql, sql) for sql in queries)
    yield from (("pipelines", "hot", sql, sql) for sql in inputs.PIPELINES)
    yield from (("hostile", "hot", sql, reference) for sql, reference in hostile_queries())
    wide = "SELECT k, s, count(*), count(DISTINCT {}) FROM t GROUP BY GROUPING SETS ((k), (s))"
    yield "large", "hot", wide.format("repeat(CAST(v AS VARCHAR) || '-', 20)"), wide.format("v")
    for number in range(OUTLIER_TABLES):
        name = f"outliers-{number}"
        yield from (("outliers", name, sql, sql) for sql in inputs.outliers(folder / name, draw)[1])
        yield from (("random", name, sql, sql) for sql in [random_query(draw) for _ in range(RANDOM_QUERIES_PER_TABLE)])
    inputs.Input(folder / "ledger", {"k": inputs.number(seed, 900_000), "v": inputs.number(seed + 1, 1 << 62)}, 8, 250_000)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder")
    parser.add_argument("--program", required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--answers", type=Path, help="the file to write the queries and their answers to")
    options = parser.parse_args()
    options.folder.mkdir(parents=True)
    queries = list(write_inputs(options.program, options.folder, options.seed))
    # A job pins each file's modification time, so the machines' copies must agree on it.
    for path in options.folder.rglob("*.parquet"):
        os.utime(path, (0, 0))
    if options.answers:
        def describe(kind, table, sql, reference):
            answer = reference and inputs.fingerprint(f"WITH t AS (FROM '{options.folder / table}/*.parquet') {reference}")
            return {"kind": kind, "table": table, "sql": sql, "answer": answer}

        with ThreadPoolExecutor(4) as pool:
            options.answers.write_text(json.dumps(list(pool.map(describe, *zip(*queries)))))


if __name__ == "__main__":
    main()

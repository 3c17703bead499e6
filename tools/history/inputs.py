"""Inputs and queries that the planner's sample misjudges, with DuckDB's answers."""

import shutil
from collections.abc import Iterator
from pathlib import Path
from random import Random

import duckdb

# The sample reads only the first rows of some row groups.
UNSAMPLED = "i % {rows} > {rows} // 4"

# These are the columns of `outliers`.
INTEGERS = ["c0", "c1", "c2", "c3", "c4"]
NUMBERS = INTEGERS + ["c5", "c6"]
STRINGS = ["c7", "c8"]
COLUMNS = NUMBERS + STRINGS + ["c9"]

# These queries read the table of `hot_values`.
PIPELINES = [
    "SELECT c, count(*), count(DISTINCT s), sum(d) FROM "
    "(SELECT v, s, count(*) AS c, count(DISTINCT k) AS d FROM t GROUP BY v, s) GROUP BY ROLLUP (c)",
    "SELECT s, k, count(*), count(DISTINCT v) FROM "
    "(SELECT s, k, v FROM t UNION ALL SELECT 'x', n, v + 1 FROM t WHERE k < 2000) GROUP BY GROUPING SETS ((s), (k))",
    "SELECT d.m % 100 AS bucket, t.s, count(*), count(DISTINCT v) FROM t LEFT JOIN "
    "(SELECT k, max(v) AS m FROM t WHERE k % 3 > 0 GROUP BY k) d USING (k) GROUP BY CUBE (d.m % 100, t.s)",
    "SELECT k, count(*), count(DISTINCT v) FROM t WHERE n NOT IN (SELECT n FROM t WHERE k < 20) GROUP BY k",
    "SELECT k, count(*), sum(n) FROM (SELECT DISTINCT k, n, v FROM t) a "
    "WHERE EXISTS (SELECT 1 FROM t b WHERE b.k < 10 AND b.n = a.n AND b.k < a.k) GROUP BY k",
    "SELECT v, sum(c) AS total FROM (SELECT v, k, count(*) AS c FROM t GROUP BY v, k) "
    "GROUP BY v ORDER BY total DESC, v LIMIT 1000 OFFSET 300000",
    "SELECT s, count(DISTINCT (k, v)), count_if(v > n), bool_or(v = -7), arg_max(v, v), "
    "percentile_disc(0.9) WITHIN GROUP (ORDER BY v) FROM t GROUP BY ROLLUP (s)",
]


def connect() -> duckdb.DuckDBPyConnection:
    return duckdb.connect(config={"threads": 2})


def fingerprint(relation: str) -> object:
    """Hashes a relation, regardless of the order of its rows and the width of its integers."""
    texts = f"SELECT COLUMNS(*)::VARCHAR FROM ({relation})"
    return connect().sql(f"SELECT count(*), sum(hash(concat_ws('|', *COLUMNS(*))))::VARCHAR FROM "
                         f"(SELECT coalesce(COLUMNS(*), '<null>') FROM ({texts}))").fetchall()


def fingerprint_of_folder(folder: Path) -> object:
    return fingerprint(f"FROM '{folder}/*.parquet'")


class Input:
    def __init__(self, folder: Path, columns: dict[str, str], files: int, rows: int) -> None:
        self.folder = folder
        self.columns = columns
        self.answers: dict[str, object] = {}
        # DuckDB is given these in place of some queries. None means that the answer is not known.
        self.equivalents: dict[str, str | None] = {}
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        select = ", ".join(f"{value} AS {name}" for name, value in columns.items())
        select = select.replace("UNSAMPLED", UNSAMPLED.format(rows=rows)).replace("FILE", f"(i // {rows})")
        for file in range(files):
            query = f"SELECT {select} FROM range({file * rows}, {(file + 1) * rows}) t(i)"
            connect().execute(f"COPY ({query}) TO '{folder}/{file}.parquet' (ROW_GROUP_SIZE {rows})")

    def answer(self, sql: str) -> object:
        if sql not in self.answers and (equivalent := self.equivalents.get(sql, sql)):
            self.answers[sql] = fingerprint(f"WITH t AS (FROM '{self.folder}/*.parquet') {equivalent}")
        return self.answers.get(sql)


def number(salt: int, limit: int) -> str:
    return f"(hash(i, {salt}) % {limit})::BIGINT"


def uniform(folder: Path, seed: int, files: int, rows: int) -> tuple[Input, str]:
    columns = {"k": number(seed, 30_000), "v": number(seed + 1, 1 << 40), "i": "i"}
    return Input(folder, columns, files, rows), "SELECT k, count(*), sum(i), count(DISTINCT v) FROM t GROUP BY k"


def hot_values(folder: Path, seed: int) -> tuple[Input, list[str]]:
    """Two values have most of the rows, and the sample sees neither."""
    value = f"""CASE WHEN UNSAMPLED AND i % 5 > 1 THEN 42 WHEN UNSAMPLED AND i % 5 = 1 AND FILE > 7 THEN -7
                WHEN i % 97 > 0 THEN (hash(i // 3, {seed}) >> 30)::BIGINT END"""
    columns = {"k": number(seed, 5000), "s": "'name ' || i % 7", "n": number(seed + 1, 99991), "v": value}
    queries = [
        "SELECT s, k, count(*), sum(n), count(DISTINCT v), sum(DISTINCT v), count(DISTINCT n) FROM t GROUP BY ROLLUP (s, k)",
        "SELECT s, k, n, count(*), sum(n), max(k), count(DISTINCT v) FROM t GROUP BY GROUPING SETS ((s), (k), (n))",
        "SELECT s, n, count(*), min(s), count(DISTINCT 'id-' || CAST(v AS VARCHAR)) FROM t GROUP BY GROUPING SETS ((s), (n), ())",
        "SELECT count(DISTINCT v), sum(DISTINCT v), count(*), sum(n) FROM t",
        "SELECT k, count(DISTINCT v) FILTER (WHERE n % 2 = 0), count(DISTINCT v + k % 2), max(s) FROM t GROUP BY k",
        "SELECT n, count(DISTINCT v) AS d, sum(k) FROM t GROUP BY n HAVING count(*) > 55 ORDER BY d DESC, n LIMIT 5000",
        "SELECT v, count(*), count(DISTINCT k), count(DISTINCT s) FROM t GROUP BY v",
    ]
    return Input(folder, columns, 12, 500_000), queries


def large_runs(folder: Path, seed: int, width: int) -> tuple[Input, list[str]]:
    """The distinct values are strings of about `width` bytes, so few rows make runs that outgrow their memory."""
    columns = {"k": number(seed, 5000), "c": number(seed + 1, 100_000), "n": number(seed + 2, 99991),
               "v": f"(hash(i % 5000000, {seed}) >> 4)::BIGINT"}
    value = f"repeat(CAST(v AS VARCHAR) || '-', {max(1, width // 19)})"
    sql = f"SELECT k, c, count(*), sum(n), max(n), count(DISTINCT {value}) FROM t GROUP BY GROUPING SETS ((k), (c))"
    table = Input(folder, columns, 24, 300_000)
    table.equivalents[sql] = sql.replace(value, "v")
    return table, [sql]


def column_with_outliers(random: Random, kind: str) -> str:
    salt = random.randrange(1 << 30)
    base = random.choice([
        number(salt, random.choice([1, 2, 200, 70_000, 1 << 33])),
        f"i // {random.choice([1, 3, 1000])}",
        f"1700000000000 + i * 977 + {number(salt, 5000)}",
        f"-{number(salt, 300)} * 1000",
        f"CASE WHEN i % 10 < 7 THEN 5 ELSE {number(salt, 1 << 20)} END",
        "NULL::BIGINT",
    ])
    wide = f"((hash(i, {salt} + 1) >> {random.choice([1, 8, 31, 50])})::BIGINT * (1 - i % 2 * 2))"
    extremes = "[9223372036854775807, -9223372036854775808, 0, -1][1 + i % 4]::BIGINT"
    text = f"repeat('é', {number(salt + 2, random.choice([2, 9, 40, 150]))}) || i % 5"
    usual, outliers = {
        "BIGINT": (base, [wide, extremes, f"({base}) + 1", f"({base}) - 100000"]),
        "INTEGER": (f"({base}) % 2000000000", [f"{wide} % 2147483648", "-2147483648"]),
        "DECIMAL(30, 2)": (base, [f"{wide}::HUGEINT * 100000", "-0.01"]),
        "DOUBLE": (f"({base}) % 1000000 / 4", [f"{wide} % 100000000 / 64", "0.015625"]),
        "VARCHAR": (random.choice(["", "'k' || ", "'a long common prefix ' || "]) + f"({base})::VARCHAR", [text, "''", wide]),
        "DATE": (f"DATE '2020-01-01' + (({base}) % 900)::INTEGER", ["DATE '1600-01-01'", "DATE '9999-12-31'"]),
    }[kind]
    cases = ""
    for outlier in random.sample(outliers + ["NULL"], random.randint(1, 2)):
        rarity = random.choice([1, 2, 50, 5000, 200_000])
        where = random.choice(["UNSAMPLED", "UNSAMPLED", "UNSAMPLED AND FILE % 3 = 1"])
        cases += f" WHEN {where} AND {number(random.randrange(1 << 30), rarity)} = 0 THEN ({outlier})::{kind}"
    return f"CASE{cases} ELSE ({usual})::{kind} END"


def outliers(folder: Path, random: Random) -> tuple[Input, list[str]]:
    """Random columns whose NULLs, extremes and long strings are all outside the sample, and random queries on them."""
    types = ["BIGINT", "BIGINT", "BIGINT", "INTEGER", "INTEGER", "DECIMAL(30, 2)", "DOUBLE", "VARCHAR", "VARCHAR", "DATE"]
    kinds = {f"c{at}": kind for at, kind in enumerate(types)}
    columns = {name: column_with_outliers(random, kind) for name, kind in kinds.items()}
    queries = []
    for _ in range(6):
        keys = random.sample(list(kinds), random.randint(1, 3))
        distinct = random.choices(list(kinds), k=random.choice([0, 1, 1, 1, 2]))
        aggregates = ["count(*)"] + [f"count(DISTINCT {name})" for name in distinct]
        for name in random.sample(list(kinds), random.randint(0, 4)):
            functions = ["min", "max", "count"] + ([] if kinds[name] in ("VARCHAR", "DATE") else ["sum", "sum"])
            aggregates += [f"{function}({name})" for function in sorted(set(random.choices(functions, k=2)))]
        names = ", ".join(keys)
        sets = random.choice([names, f"ROLLUP ({names})"] + 2 * [f"GROUPING SETS ({', '.join(f'({key})' for key in keys)})"])
        named = ", ".join(f"{aggregate} AS a{at}" for at, aggregate in enumerate(aggregates))
        queries.append(f"SELECT {names}, {named} FROM t GROUP BY {sets}")
    return Input(folder, columns, 4, 250_000), queries


def random_query(draw: Random) -> str:
    """Returns an aggregation over filters, unions, joins or another aggregation."""
    def integer() -> str:
        return f"{draw.choice(INTEGERS)} % {draw.choice([2, 7, 100, 5000])}"

    def condition() -> str:
        return draw.choice([f"{integer()} <> 1", f"{draw.choice(COLUMNS)} IS NOT NULL", f"{draw.choice(STRINGS)} NOT LIKE '%3'",
                            f"{draw.choice(NUMBERS)} >= {draw.choice([0, 5, 1000])}", f"({integer()} = 0 OR c9 > DATE '2020-06-01')"])

    def aggregate() -> str:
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


def hostile_queries() -> Iterator[tuple[str, str | None]]:
    """Yields queries on `hot_values` that may be refused or fail, each with an equivalent for DuckDB, if it has one."""
    def many(template: str, count: int) -> str:
        return ", ".join(template.format(at) for at in range(count))

    def same(sql: str) -> tuple[str, str]:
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

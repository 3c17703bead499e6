"""Tests unnesting and the optimizer on random statements: plans.py BINARY SCRATCH FIRST_SEED COUNT.

A statement has joins of every kind, correlated subqueries in any clause, set operations, windows, limits and CTEs, over
tiny tables with many NULLs and ties. Its divisions fail unless they stay behind their guards. DuckDB unnests
subqueries too, and is not always right. So where it differs, the answer of SQLite, which runs them row by row, decides.

The fifth argument names one of the `VARIANTS`.
"""

import os
import re
import sqlite3
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import duckdb
from launcher import LocalCluster

TABLE_ROWS = {"t0": 0, "t1": 1, "t2": 5, "t3": 7, "t4": 12}
COLUMNS = "abc"
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]
TIMEOUT_SECONDS = 180
# The optimizer takes these tables for large ones if they have this many more rows, which a filter drops.
PADDED_TABLES, PADDING_ROWS = ["t3", "t4"], 2_000_000
# A statement for each rewrite that only large tables get, and what its plan then has.
REWRITES = {
    "SELECT a NOT IN (SELECT b FROM t4 AS r1) FROM t2": "the subquery has a NULL",
    "SELECT (SELECT count(*) FROM t4 AS r1 WHERE r1.a = t2.a) FROM t2 WHERE b = 1": "Semi join",
    "SELECT a FROM t2 ANTI JOIN t4 AS r1 USING (a)": "Semi join",
    "SELECT (SELECT count(*) FROM t4 AS r1 WHERE a = 1), (SELECT max(b) FROM t4 AS r1 WHERE a = 2) FROM t1": "Shared",
}
MIN_COMPARED_SHARE = 0.95


class Generator:
    """`own` lists the columns of the current FROM, and `outer` those of the enclosing queries."""

    TYPES = ["INTEGER", "INTEGER", "BIGINT"]
    VALUES = ["NULL", *"011223"]
    PLUS, MINUS, SUM = "+", "-", "sum"
    # The forms of a constant and of a count, in the columns' type.
    CONSTANT, COUNT = "{}", "{}"
    IS_PADDED = False

    def __init__(self, seed):
        self.random = Random(f"plan {seed}")
        self.spare_parts = self.random.randint(1, 4)
        self.aliases = 0
        self.tables = ["t0", "t1", *["t2", "t3", "t4"] * 5]

    def chance(self, share):
        return self.random.random() < share

    def pick(self, *choices):
        return self.random.choice(choices)

    def grows(self, share):
        """Whether to add a join or a subquery. Their number is bounded."""
        if self.spare_parts <= 0 or not self.chance(share):
            return False
        self.spare_parts -= 1
        return True

    def statement(self):
        prefix = ""
        if self.chance(0.2):
            prefix = f"WITH w AS ({self.query([])}) "
            self.tables += ["w"] * 20
            self.spare_parts += 1
        return prefix + self.query([])

    def column(self, own, outer):
        return self.random.choice(outer if outer and (not own or self.chance(0.2)) else own)

    def constant(self, number=None):
        return self.CONSTANT.format(self.random.randint(0, 3) if number is None else number)

    def guarded_remainder(self, column):
        return f"{column} <> 0 AND 7 % [{column}]"

    def value(self, own, outer):
        if self.grows(0.06):
            return self.scalar_subquery(own + outer)
        one, other, number = self.column(own, outer), self.column(own, outer), self.constant()
        if self.chance(0.07):
            return f"CASE WHEN {self.condition(own, outer)} THEN {self.value(own, outer)} ELSE {number} END"
        sums = f"{one} {self.PLUS} {number}", f"{one} {self.MINUS} {other}"
        return self.pick(*[one] * 7, *sums, f"coalesce({one}, {number})", f"({number} {self.PLUS} {self.constant(0)})")

    def scalar_subquery(self, outer):
        source, own = self.filtered_source(outer)
        if self.chance(0.6):
            having = f" HAVING count(*) {self.pick(*COMPARISONS)} 1" if self.chance(0.2) else ""
            return f"(SELECT {self.aggregate(own, outer)}{self.pick('', '', f' {self.PLUS} {self.pick(*outer)}')} FROM {source}{having})"
        return f"(SELECT {self.value(own, outer)} FROM {source} ORDER BY 1{self.direction()} LIMIT 1{self.pick('', ' OFFSET 1')})"

    def aggregate(self, own, outer):
        argument = self.pick(*own) + self.pick("", "", "", f" {self.PLUS} {self.column(own, outer)}")
        call = self.pick("count(*)", "count({})", "count(DISTINCT {})", self.SUM + "({})", "min({})", "max({})").format(argument)
        call += f" FILTER (WHERE {self.pick(*own)} > {self.constant(1)})" if self.chance(0.1) else ""
        return self.COUNT.format(call)

    def direction(self):
        return self.pick("", " DESC") + self.pick(" NULLS FIRST", " NULLS LAST")

    def link(self, one, other):
        """A condition on a column of each list."""
        left, right = self.random.sample([self.pick(*one), self.pick(*other)], 2)
        forms = [f"{left} = {right}"] * 6 + [f"{left} {self.pick(*COMPARISONS)} {right}", f"{left} {self.PLUS} {self.constant(1)} = {right}"]
        return self.pick(*forms, f"({left} IS NOT DISTINCT FROM {right})", f"({self.guarded_remainder(left)} = {right})")

    def condition(self, own, outer):
        if self.grows(0.3):
            negation, column = self.pick("", "NOT "), self.column(own, outer)
            if self.chance(0.4):
                return f"{negation}EXISTS ({self.query(own + outer, 1)})"
            test = self.pick(*[f"{negation}IN"] * 2, f"{self.pick(*COMPARISONS)} {self.pick('ANY', 'ALL')}")
            operand = self.guarded_remainder(column) if self.chance(0.15) else self.value(own, outer)
            return f"({operand} {test} ({self.query(own + outer, 1)}))"
        if self.chance(0.25):
            one, other, common = self.condition(own, outer), self.condition(own, outer), self.link(own, own + outer)
            shared = f"({common} AND {one} OR {other} AND {common})"
            return self.pick(f"{one} AND {other}", f"({one} OR {other})", f"NOT ({one} AND {other})", shared)
        value = self.value(own, outer)
        listed = ", ".join(map(self.constant, [0, 1, 3]))
        tests = ["IS NULL", "IS NOT NULL", f"IN ({listed})", f"{self.pick(*COMPARISONS[2:])} {self.constant()}"]
        return f"({value} {self.pick(*tests, tests[-1], f'{self.pick(*COMPARISONS[2:])} {self.column(own, outer)}')})"

    def relation(self, outer):
        self.aliases += 1
        alias = f"r{self.aliases}"
        rows = f"({self.query(outer)})" if self.grows(0.25) else self.pick(*self.tables)
        return f"{rows} AS {alias}", [f"{alias}.{column}" for column in COLUMNS]

    def filtered_source(self, outer):
        source, own = self.relation(outer)
        terms = []
        while self.grows(0.35):
            other, columns = self.relation(outer)
            on = [self.link(own, columns) for _ in range(self.pick(1, 1, 1, 2))]
            on += [self.condition(own + columns, outer)] if self.chance(0.4) else []
            self.random.shuffle(on)
            kind = self.pick("CROSS", "INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")
            source += f" {kind} JOIN {other}" + ("" if kind == "CROSS" else f" ON {' AND '.join(on)}")
            terms += on if kind == "CROSS" else []
            own = own + ([] if kind in ("SEMI", "ANTI") else columns)
        terms += [self.link(own, outer)] if outer and self.chance(0.7) else []
        terms += [self.condition(own, outer) for _ in range(self.pick(0, 1, 1, 2))]
        self.random.shuffle(terms)
        return source + (f" WHERE {' AND '.join(terms)}" if terms else ""), own

    def query(self, outer, width=3):
        sql = self.select(outer, width)
        if self.grows(0.12):
            sql += f" {self.pick('UNION ALL', 'UNION ALL', 'UNION', 'INTERSECT', 'EXCEPT')} {self.select(outer, width)}"
        if self.chance(0.12):
            order = ", ".join(f"{position + 1}{self.direction()}" for position in self.random.sample(range(width), width))
            sql += f" ORDER BY {order} LIMIT {self.pick(0, 1, 2, 2, 5)}{self.pick('', '', ' OFFSET 1')}"
        return sql

    def select(self, outer, width):
        source, own = self.filtered_source(outer)
        if self.chance(0.3):
            keys = self.random.sample(own, self.pick(0, 1, 1, 2))
            items = [self.pick(*keys) if keys and self.chance(0.4) else self.aggregate(own, outer) for _ in range(width)]
            source += self.pick(*[" GROUP BY {}"] * 4, " GROUP BY ROLLUP ({})").format(", ".join(keys)) if keys else ""
            if self.chance(0.3):
                source += f" HAVING {self.condition(keys, outer) if keys and self.chance(0.6) else 'count(*) <> 1'}"
        else:
            items = [self.window(own) if self.chance(0.06) else self.value(own, outer) for _ in range(width)]
        named = ", ".join(f"{item} AS {name}" for item, name in zip(items, COLUMNS, strict=False))
        return f"SELECT {'DISTINCT ' if self.chance(0.1) else ''}{named} FROM {source}"

    def window(self, own):
        call = self.pick("rank()", "dense_rank()", "count(*)", f"{self.SUM}({self.pick(*own)})")
        partition = self.pick("", f"PARTITION BY {self.pick(*own)} ")
        return self.COUNT.format(f"{call} OVER ({partition}ORDER BY {self.pick(*own)}{self.direction()})")

    @staticmethod
    def parse(text):
        return float(text)


class Floats(Generator):
    """The two zeros are equal, although their bits differ."""

    TYPES = ["DOUBLE", "FLOAT", "BIGINT"]
    VALUES = ["NULL", "0", "-1e0 * 0", *"11223"]


class Strings(Generator):
    TYPES = ["VARCHAR"] * 3
    VALUES = ["NULL", "'0'", "'1'", "'1'", "'2'", "'10'", "'11'"]
    PLUS, MINUS, SUM = "||", "||", "max"
    CONSTANT, COUNT = "'{}'", "CAST({} AS VARCHAR)"

    def guarded_remainder(self, column):
        return f"length({column}) <> 1 AND CAST(7 % [length({column}) - 1] AS VARCHAR)"

    @staticmethod
    def parse(text):
        return text


class Large(Generator):
    """Some rewrites are only for large tables. These statements often begin with a shape that invites one."""

    IS_PADDED = True

    def statement(self):
        if self.chance(0.4):
            return super().statement()
        outer = [f"r0.{column}" for column in COLUMNS]
        self.tables = PADDED_TABLES
        if self.chance(0.5):
            test = f"{self.value(outer, [])} {self.pick('IN', 'NOT IN', '<> ALL', '= ANY')} ({self.query([], 1)})"
            return f"SELECT *, CASE WHEN {test} THEN 1 WHEN NOT ({test}) THEN 0 END FROM t4 AS r0"
        few = f"{self.pick(*outer)} = {self.constant()}"
        return f"SELECT *, {self.scalar_subquery(outer)} FROM t2 AS r0 WHERE {few}"


class Joins(Large):
    """Anti joins of a small table, outer joins that a later join makes inner, and selective CTEs that are read twice."""

    def statement(self):
        r0, r1, r2 = ([f"r0{number}.{column}" for column in COLUMNS] for number in range(3))
        small, large, other = self.pick("t0", "t1", "t2", "t2", "t2"), self.pick(*PADDED_TABLES), self.pick("t2", *PADDED_TABLES)
        on = " AND ".join([self.link(r0, r1) for _ in range(self.pick(1, 1, 2))] + [self.condition(r0 + r1, [])] * self.chance(0.2))
        if self.chance(0.35):
            return f"SELECT {self.value(r0, [])}, r00.b FROM {small} AS r00 WHERE NOT EXISTS (SELECT 1 FROM {large} AS r01 WHERE {on})"
        items = ", ".join(f"{self.value(own, [])} AS {name}" for own, name in zip([r0, r1, r0 + r1], COLUMNS, strict=True))
        if self.chance(0.55):
            joined = f"{other} AS r00 {self.pick('LEFT', 'LEFT', 'RIGHT', 'FULL')} JOIN {large} AS r01 ON {on}"
            where = f" WHERE {self.condition(r0 + r1 + r2, [])}" * self.chance(0.5)
            return f"SELECT {items} FROM {joined} JOIN {small} AS r02 ON {self.link(self.pick(r0, r1, r1), r2)}{where}"
        filters = " AND ".join(f"({column} IS NULL) = ({self.pick('1 = 0', '1 = 0', '1 = 0', '1 = 0', '1 = 1')})" for column in self.random.sample(r0 + r1, 3))
        self.tables = ["w"]
        readers = f"{self.select([], 3)} UNION ALL {self.select([], 3)}"
        return f"WITH w AS (SELECT {items} FROM {other} AS r00, {large} AS r01 WHERE {filters} AND {on}) {readers}"


class Siblings(Generator):
    """Aggregations without keys over the same tables, which are large, but have only a few rows that pass any filter."""

    IS_PADDED = True

    def statement(self):
        own = [f"r{number}.{column}" for number in range(self.pick(1, 1, 2)) for column in COLUMNS]
        source = f"{self.pick(*PADDED_TABLES)} AS r0"
        if len(own) > len(COLUMNS):
            source += f" {self.pick('JOIN', 'JOIN', 'JOIN', 'LEFT JOIN')} {self.pick('t0', 't2', 't2', 't3')} AS r1 ON {self.link(own[:3], own[3:])}"
        self.spare_parts, self.aliases = self.pick(0, 0, 0, 1), 2
        common = [self.condition(own, [])] * self.chance(0.3)

        def sibling():
            terms = common + [self.condition(self.pick(own[:3], own[-3:], own), []) for _ in range(self.pick(0, 1, 1, 2))]
            return f"(SELECT {self.aggregate(own, [])} AS a FROM {source}{' WHERE ' * bool(terms)}{' AND '.join(terms)})"

        first, second, third = sibling(), sibling(), sibling()
        return self.pick(
            f"SELECT {first}, {second}, {third} FROM t1",
            f"SELECT x.a, z.a FROM t1, {first} AS x, {second} AS y, {third} AS z{self.pick('', ' WHERE y.a > 1', ' WHERE x.a > 1 AND z.a < 5')}",
            f"SELECT a, {first} FROM t2 WHERE b <= {second} OR c > {third}",
            f"SELECT a FROM {first} AS x WHERE a > 0 UNION ALL SELECT y.a FROM t2 LEFT JOIN {second} AS y ON y.a = t2.a",
        )


VARIANTS = {"integers": Generator, "floats": Floats, "strings": Strings, "large": Large, "joins": Joins, "siblings": Siblings}


def definitions(variant):
    """The SQL that makes the tables."""
    random = Random("tables")
    for table, rows in TABLE_ROWS.items():
        yield f"CREATE TABLE {table} ({', '.join(map(' '.join, zip(COLUMNS, variant.TYPES, strict=True)))})"
        for _ in range(rows):
            yield f"INSERT INTO {table} VALUES ({', '.join(random.choices(variant.VALUES, k=3))})"


def reference(engine, variant, sql):
    """Returns the rows, or `None` if the engine refuses the statement. A divisor is in brackets."""
    database = engine.connect(":memory:")
    try:
        for statement in [*definitions(variant), *["SET threads = 1", "PRAGMA disable_optimizer"] * (engine is duckdb)]:
            database.execute(statement)
        rows = database.execute(re.sub(r"\[(.*?)]", r"nullif(\1, 0)", sql)).fetchall()
        return Counter(tuple(None if value is None else variant.parse(str(value)) for value in row) for row in rows)
    except engine.Error:
        return None
    finally:
        database.close()


def run(tidewater, folder, variant, sql):
    plain = re.sub(r"[][]", "", sql)
    if variant.IS_PADDED:
        plain = re.sub(rf"\b({'|'.join(PADDED_TABLES)}) AS", r"(SELECT a, b, c FROM \1 WHERE padding <> 1) AS", plain)
    return tidewater("run", plain, "--format", "csv", *(f"--table={name}={folder / name}.parquet" for name in TABLE_ROWS))


def check(tidewater, folder, variant, seed):
    sql = variant(seed).statement()
    expected = [rows for engine in (sqlite3, duckdb) if (rows := reference(engine, variant, sql)) is not None]
    done = run(tidewater, folder, variant, sql)
    lines = done.stdout.splitlines()[1:]
    found = Counter(tuple(variant.parse(cell) if cell else None for cell in line.replace('""', "").split(",")) for line in lines)
    if done.returncode == 0 and (not expected or found == expected[0]):
        return "passed" if expected else "ran without a reference"
    print(f"\nTIDEWATER_SEED={seed}: {done.args[2]}\n  {done.stderr[-400:] if done.returncode else found}\n  {expected}", flush=True)
    return "failed"


def main(binary, scratch, first, count, name="integers"):
    folder, variant, seeds = Path(scratch), VARIANTS[name], range(int(first), int(first) + int(count))
    database = duckdb.connect()
    for statement in definitions(variant):
        database.execute(statement)
    for table in TABLE_ROWS:
        padded = f"(SELECT *, 0 AS padding FROM {table} UNION ALL SELECT 1, 1, 1, 1 FROM range({PADDING_ROWS}))"
        database.execute(f"COPY {padded if variant.IS_PADDED and table in PADDED_TABLES else table} TO '{folder / table}.parquet'")
    with LocalCluster(binary, folder / "cluster", "--workers=2", "--memory=256MiB", timeout_s=TIMEOUT_SECONDS) as cluster:
        for sql, sign in REWRITES.items() if variant.IS_PADDED else ():
            assert sign in run(cluster.attempt, folder, variant, f"EXPLAIN {sql}").stdout, f"the padding does not lead to a rewrite of {sql}"
        with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), 6)) as pool:
            tally = Counter(pool.map(lambda seed: check(cluster.attempt, folder, variant, seed), seeds))
    print(", ".join(f"{number} {what}" for what, number in tally.items()))
    return tally["failed"] > 0 or tally["passed"] < MIN_COMPARED_SHARE * len(seeds)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

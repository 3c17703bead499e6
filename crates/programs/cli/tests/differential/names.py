"""Names that collide, and ties: names.py BINARY SCRATCH FIRST_SEED COUNT.

Tables, schemas, views, aliases, columns, fields and macros' parameters all take their names from one small pool. A model of the
manual's rules resolves each name, and DuckDB gets the same condition with unique names. A SELECT must then find DuckDB's rows, and
a DELETE must leave exactly the others. Each case also reads a view that breaks a tie, once whole and once column by column.
"""

import csv
import itertools
import sys
from dataclasses import dataclass
from pathlib import Path
from random import Random

import duckdb
from launcher import LocalCluster

SEEDS_PER_CATALOG = 10
POOL = ["a", "b", "k"]
FIELDS = ["id", "k"]
TABLES = [("public", "a"), ("public", "b"), ("staging", "a"), ("staging", "k")]
# Each macro's parameters and body, and the same body over the texts of its arguments.
MACROS = {"plus": ("a, k", "a + k", "({0}) + ({1})"), "twice": ("id", "id * 2", "({0}) * 2")}


@dataclass
class Relation:
    qualifiers: list  # The prefixes that name it.
    unique: str
    columns: dict  # Whether each is a struct.


def resolve(parts, scopes):
    """Returns DuckDB's text for a name, or None if it is unknown, ambiguous or not a number."""
    for scope in reversed(scopes):
        for length in 2, 1, 0:
            prefix, rest = parts[:length], parts[length:]
            found = [it for it in scope if rest and rest[0] in it.columns and (not prefix or prefix in it.qualifiers)]
            # A column without fields does not hide an enclosing query's table.
            if not found or not prefix and len(rest) > 1 and not any(it.columns[rest[0]] for it in found):
                continue
            is_number = len(rest) == 2 and rest[1] in FIELDS if found[0].columns[rest[0]] else len(rest) == 1
            return ".".join([found[0].unique, *rest]) if len(found) == 1 and is_number else None
    return None


class Catalog:
    def __init__(self, random):
        def number():
            return random.choice(["0", "1", "2", "3", "CAST(NULL AS BIGINT)"])

        def value(is_struct):
            return f"{{'id': {number()}, 'k': {number()}}}" if is_struct else number()

        self.columns, self.rows, self.views = {}, {}, {}
        for table in TABLES:
            columns = self.columns[table] = {"id": False} | {name: random.random() < 0.5 for name in random.sample(POOL, 2)}
            rows = [", ".join([str(row), *map(value, list(columns.values())[1:])]) for row in range(6)]
            self.rows[table] = f"SELECT * FROM (VALUES ({'), ('.join(rows)})) v({', '.join(columns)})"
        # A view has fewer columns than its table, and its own names must not reach the statement that uses it.
        for view in ("public", "k"), ("staging", "b"):
            table = random.choice(TABLES[1:])
            kept = random.sample(list(self.columns[table]), 2)
            self.columns[view] = {name: self.columns[table][name] for name in kept}
            self.views[view] = f"SELECT {', '.join(kept)} FROM {{0}} WHERE id <> {random.randrange(6)}", table

    def definitions(self, separator):
        name = separator.join
        return [f"CREATE OR REPLACE TABLE {name(table)} AS {rows}" for table, rows in self.rows.items()] + \
            [f"CREATE OR REPLACE VIEW {name(view)} AS {text.format(name(table))}" for view, (text, table) in self.views.items()]


class Generator:
    """Each method gives a pair of texts: Tidewater's and DuckDB's."""

    def __init__(self, random, catalog):
        self.random, self.catalog, self.numbers = random, catalog, itertools.count()

    def relation(self, table, alias=None):
        schema, name = table
        qualifiers = [[alias]] if alias else [[name], [schema, name]]
        relation = Relation(qualifiers, f"r{next(self.numbers)}", self.catalog.columns[table])
        written = name if schema == "public" and self.random.random() < 0.6 else f"{schema}.{name}"
        if alias and self.random.random() < 0.3:
            written = f"(SELECT * FROM {written})"
        return relation, (f"{written} {alias or ''}", f"{schema}_{name} {relation.unique}")

    def name(self, scopes):
        for _ in range(100):
            relation = self.random.choice(self.random.choice([*scopes, scopes[-1]]))
            column, is_struct = self.random.choice(list(relation.columns.items()))
            parts = [*self.random.choice([[], [], *relation.qualifiers]), column, *[self.random.choice(FIELDS)] * is_struct]
            if unique := resolve(parts, scopes):
                return ".".join(self.random.choice([part, part, part.upper()]) for part in parts), unique
        return "1", "1"

    def number(self, scopes):
        if self.random.random() < 0.8:
            return self.name(scopes)
        macro, (parameters, _, inlined) = self.random.choice(list(MACROS.items()))
        ours, theirs = zip(*(self.name(scopes) for _ in parameters.split(",")), strict=True)
        return f"{macro}({', '.join(ours)})", f"({inlined.format(*theirs)})"

    def condition(self, scopes):
        def combine(template, *pairs):
            return tuple(template.format(*texts) for texts in zip(*pairs, strict=True))

        if len(scopes) > 2 or len(scopes) > 1 and self.random.random() < 0.7:
            return combine(f"{{}} {self.random.choice(['=', '=', '<', '<>'])} {{}}", self.number(scopes), self.number(scopes))
        scope, sources = [], []
        for table in self.random.sample(list(self.catalog.columns), self.random.choice([1, 1, 2])):
            relation, texts = self.relation(table, self.random.choice([None, None, *POOL]))
            if all(relation.qualifiers[0] != other.qualifiers[0] for other in scope):
                scope.append(relation), sources.append(texts)
        source, inner = tuple(map(", ".join, zip(*sources, strict=True))), [*scopes, scope]
        if self.random.random() < 0.5:
            return combine(self.random.choice(["", "NOT "]) + "EXISTS (SELECT 1 FROM {} WHERE {})", source, self.condition(inner))
        return combine("{} IN (SELECT {} FROM {} WHERE {})", self.number(scopes), self.number(inner), source, self.condition(inner))


def view_with_a_tie(random):
    """It keeps one row, and every row ties with another. Its columns are x, y and z."""
    rows = ", ".join(f"({', '.join(str(random.randrange(1, 4)) for _ in 'xyz')})" for _ in range(6))
    def value(name):
        return f"{random.choice([name, name, f'-{name}', f'6 // {name}', f'{name} % 2'])} AS {name}"

    def select():
        return f"SELECT {', '.join(map(value, 'xyz'))} FROM tied"

    source = random.choice([select(), f"{select()} UNION ALL {select()}", "SELECT max(6 // x) AS x, sum(-y) AS y, z FROM tied GROUP BY z",
                            f"{select()} JOIN (SELECT 1 AS one FROM tied) ON x >= one", f"{select()} WHERE x IN (SELECT max(x) FROM tied)",
                            "SELECT (SELECT max(z) FROM tied o WHERE o.x = tied.x) AS x, y, z FROM tied"])
    choice = random.choice(["LIMIT 1", "ORDER BY x > 9 LIMIT 1", "QUALIFY row_number() OVER (ORDER BY x > 9) = 1",
                            "QUALIFY lag(1) OVER (ORDER BY y > 9) IS NULL"])
    return f"CREATE OR REPLACE TABLE tied AS SELECT * FROM (VALUES {rows}) v(x, y, z); CREATE OR REPLACE VIEW chosen AS SELECT * FROM ({source}) {choice}"


def main(binary, scratch, first, count):
    failures, divided = 0, 0
    with LocalCluster(binary, Path(scratch) / "cluster", "--workers", 2, "--cores", 1, "--memory", "64MiB", timeout_s=180) as cluster:
        def run(*statements):
            done = cluster.attempt("run", "; ".join(statements), "--format", "csv")
            return sorted(csv.reader(done.stdout.splitlines()[1:])) if done.returncode == 0 else done.stderr[-600:]

        assert run("CREATE SCHEMA staging", *(f"CREATE MACRO {name}({parameters}) AS {body}" for name, (parameters, body, _) in MACROS.items())) == []
        for number, seeds in itertools.groupby(range(int(first), int(first) + int(count)), lambda seed: seed // SEEDS_PER_CATALOG):
            catalog, database = Catalog(Random(f"catalog {number}")), duckdb.connect(config={"threads": 1})
            database.execute("; ".join(catalog.definitions("_")))
            assert (outcome := run(*catalog.definitions("."))) == [], outcome
            for seed in seeds:
                random = Random(f"case {seed}")
                generator = Generator(random, catalog)
                target, (table, their_table) = generator.relation(TABLES[0])
                ours, theirs = generator.condition([[target]])
                chosen = sorted([str(row)] for row, in database.sql(f"SELECT id FROM {their_table} WHERE {theirs}").fetchall())
                divided += 0 < len(chosen) < 6
                view = view_with_a_tie(random)
                checks = {
                    f"SELECT id FROM {table} WHERE {ours}": chosen,
                    f"DELETE FROM {table} WHERE {ours}; SELECT id FROM a": [[str(row)] for row in range(6) if [str(row)] not in chosen],
                    catalog.definitions(".")[0]: [],
                    "SELECT (SELECT x FROM chosen), (SELECT y FROM chosen), (SELECT z FROM chosen)": run(view, "SELECT * FROM chosen"),
                }
                for sql, wanted in checks.items():
                    if (got := run(sql)) != wanted or isinstance(got, str):
                        failures += 1
                        print(f"\nTIDEWATER_SEED={seed}: {sql}\n  expected {wanted}, got {got}\n  DuckDB: {theirs}\n  {view}\n  {catalog.definitions('.')}")
    print(f"{count} cases, {failures} failures. The condition held for some rows and not for others in {divided}")
    return failures > 0 or divided < int(count) // 5


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

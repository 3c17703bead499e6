"""Tests random aggregations over joins, unions and other aggregations: relations.py BINARY SCRATCH FIRST_SEED COUNT.

Each case builds a relation from the table `t` and a dimension table `d`, and runs a query of `queries.py` over it.
"""

import sys
from dataclasses import dataclass, replace
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import types

import run
import tables
from queries import Generator

# A join repeats a row at most twice, and a relation has at most this many steps, which bounds its size.
MAX_STEPS = 3


class Fixture(run.Fixture):
    """Adds `d`, whose column `dN` has some of the values of `cN` in `t`."""

    LONGEST_VALUES = [4_096]

    def __init__(self, binary, folder, number):
        super().__init__(binary, folder, number)
        random = Random(f"dimension {number}")
        rows = random.choice([0, 1, 40, 40, 600, 600, 600])
        self.dimension = [dimension_column(random, column, rows) for column in self.columns]
        self.is_dimension_stored = random.random() < 0.4
        table = tables.to_arrow(self.dimension)
        pq.write_table(table, folder / "d.parquet", row_group_size=random.choice([100, 10_000]))
        self.database.from_arrow(table).create("d")

    def start(self):
        super().start()
        if self.is_dimension_stored:
            self.tidewater("table", "put", "d", self.folder / "d.parquet").check_returncode()

    def table_flags(self):
        return super().table_flags() + ([] if self.is_dimension_stored else ["--table", f"d={self.folder / 'd.parquet'}"])

    def random_query(self, random, _generator):
        relation = RelationGenerator(random, self.columns, self.dimension).relation()
        query = Generator(random, relation.columns).query()
        query.clauses = query.clauses.replace("FROM t", f"FROM ({relation.sql}) AS r", 1)
        return query

    def mismatch(self, query, flags, tally):
        if mismatch := super().mismatch(query, flags, tally):
            return mismatch
        plan = self.tidewater("run", f"EXPLAIN {query.sql()}", *self.table_flags()).stdout
        tally.update(f"had '{words}'" for words in ["Inner join", "Left join", "Semi join", "Anti join", "Union all"] if words in plan)
        return None


def dimension_column(random, column, rows):
    """Each value occurs at most twice. NULL fills the rest, so a column of many values may have none."""
    present = list({repr(value).replace("-0.0", "0.0"): value for value in column.values if value is not None}.values())
    present = random.sample(present, min(len(present), rows) * random.choice([1, 2, 2]) // 2)
    values = (present + present[: len(present) // 3] * random.randint(0, 1) + [None] * rows)[:rows]
    random.shuffle(values)
    return replace(column, name=column.name.replace("c", "d"), values=values)


@dataclass
class Relation:
    """Its columns are called c0, c1 and so on. The first of them have the types of `t`'s."""

    sql: str
    columns: list


class RelationGenerator:
    def __init__(self, random, columns, dimension):
        self.random, self.columns, self.dimension = random, columns, dimension

    def chance(self, share):
        return self.random.random() < share

    def condition(self, columns):
        return Generator(self.random, columns).condition(1)

    def relation(self):
        relation = Relation("SELECT * FROM t", self.columns)
        for _ in range(self.random.randint(1, MAX_STEPS)):
            steps = [self.join, self.join, self.subquery, self.aggregate, self.union]
            relation = self.random.choice(steps)(relation)
        return relation

    def key(self):
        """Chooses a column of the relation, and an expression of `d` that it can be compared with."""
        number = self.random.randrange(len(self.columns))
        kind = self.columns[number].type
        is_widened = types.is_integer(kind) and kind.bit_width < 64 and self.chance(0.3)
        return f"c{number}", f"CAST(d{number} AS BIGINT)" if is_widened else f"d{number}"

    def join_condition(self, relation):
        terms = [" = ".join(self.random.sample(self.key(), 2)) for _ in range(self.random.choice([1, 1, 1, 2]))]
        others = [self.condition(self.dimension), self.condition(relation.columns), " <= ".join(self.key())]
        others += [f"({others[0]} OR {others[1]})"]
        return " AND ".join(terms + [term for term in others if self.chance(0.15)])

    def dimension_table(self):
        forms = ["d"] * 3 + [f"(SELECT * FROM d WHERE {self.condition(self.dimension)}) AS d"]
        forms += ["(SELECT * FROM d WHERE d0 IS NULL UNION ALL SELECT * FROM d WHERE d0 IS NOT NULL) AS d"]
        forms += ["(SELECT * FROM d SEMI JOIN (SELECT d1 AS e FROM d) AS e ON d1 = e) AS d"]
        forms += ["(SELECT DISTINCT * FROM d) AS d"]
        return self.random.choice(forms)

    def join(self, relation):
        left, right, on = f"({relation.sql}) AS r", self.dimension_table(), self.join_condition(relation)
        added = [Generator(self.random, [column]).term() for column in self.random.sample(self.dimension, 2)]
        forms = [f"{left} JOIN {right} ON {on}", f"{left} LEFT JOIN {right} ON {on}", f"{right} RIGHT JOIN {left} ON {on}"] * 2
        forms += [f"{right} JOIN {left} ON {on}"]
        source = self.random.choice(forms)
        if self.chance(0.25):
            source, added = f"{left} {self.random.choice(['SEMI', 'ANTI'])} JOIN {right} ON {on}", []
        elif self.chance(0.25):
            source += f" WHERE {self.condition(self.random.choice([self.dimension, relation.columns]))}"
        # A computed value may have another type than its column, so only bare columns are added.
        added = [column for column in self.dimension if any(term.sql == column.name for term in added)]
        columns = relation.columns + [replace(column, name=f"c{len(relation.columns) + n}") for n, column in enumerate(added)]
        items = [f"{old.name} AS {new.name}" for old, new in zip(relation.columns + added, columns)]
        return Relation(f"SELECT {', '.join(items)} FROM {source}", columns)

    def subquery(self, relation):
        (column, key), negation = self.key(), self.random.choice(["", "NOT "])
        only = self.random.choice(["", f" WHERE {key} IS NOT NULL", f" WHERE {self.condition(self.dimension)}"])
        tests = [f"{column} {negation}IN (SELECT {self.random.choice(['', 'DISTINCT '])}{key} FROM d{only})"] * 2
        tests += [f"{negation}EXISTS (SELECT 1 FROM d WHERE {self.join_condition(relation)})"]
        test = self.random.choice(tests)
        if self.chance(0.3):
            added = tables.Column(f"c{len(relation.columns)}", pa.bool_(), "few", [True, False])
            sql = f"SELECT *, {test} AS {added.name} FROM ({relation.sql}) AS r"
            return Relation(sql, relation.columns + [added])
        if self.chance(0.3):
            test += f" {self.random.choice(['AND', 'OR'])} {self.condition(relation.columns)}"
        return Relation(f"SELECT * FROM ({relation.sql}) AS r WHERE {test}", relation.columns)

    def union(self, relation):
        def branch(table, columns):
            items = [column.name for column in columns] + ["NULL"] * (len(relation.columns) - len(columns))
            return f"SELECT {', '.join(items)} FROM {table}" + (f" WHERE {self.condition(columns)}" if self.chance(0.5) else "")

        others = [branch(*self.random.choice([("t", self.columns), ("d", self.dimension)])) for _ in range(self.random.randint(1, 2))]
        sql = " UNION ALL ".join([f"SELECT * FROM ({relation.sql}) AS r", *others])
        return Relation(sql, relation.columns)

    def aggregate(self, relation):
        names = [column.name for column in relation.columns]
        sql, columns = f"SELECT DISTINCT * FROM ({relation.sql}) AS r", relation.columns
        if self.chance(0.7):
            keys = self.random.sample(names, self.random.randint(1, 2))
            items = [name if name in keys else f"{self.random.choice(['min', 'max'])}(r.{name}) AS {name}" for name in names]
            count = self.random.choice(["count(*)", f"count(DISTINCT r.{self.random.choice(names)})"])
            columns = columns + [tables.Column(f"c{len(names)}", pa.int64(), "few", [0, 1, 2, 5])]
            group_by = self.random.choice(["{}", "{}", "ROLLUP ({})"]).format(", ".join(keys))
            having = " HAVING count(*) > 1" if self.chance(0.2) else ""
            sql = f"SELECT {', '.join(items)}, {count} AS c{len(names)} FROM ({relation.sql}) AS r GROUP BY {group_by}{having}"
        return Relation(sql, columns)


if __name__ == "__main__":
    sys.exit(run.main(*sys.argv[1:], fixture=Fixture))

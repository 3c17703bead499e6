"""Generates random queries that mean the same in Tidewater and DuckDB. No scalar in them can overflow."""

import math
from dataclasses import dataclass, field
from fractions import Fraction

import pyarrow as pa
from pyarrow import types

from tables import text_of


@dataclass(frozen=True)
class Term:
    sql: str
    type: pa.DataType


@dataclass(frozen=True)
class Output:
    sql: str
    # Where DuckDB rounds or may overflow on the way, it only lists the values, and `exact` is
    # the function, whether it is distinct, and the argument's type.
    listing: str | None = None
    exact: tuple | None = None

    def may_overflow(self):
        return self.exact is not None and self.exact[0] == "sum" and types.is_decimal(self.exact[2])


@dataclass
class Query:
    outputs: list
    is_distinct: bool = False
    # The query's clauses from FROM to ORDER BY.
    clauses: str = ""
    # The outputs whose order is determined by ORDER BY.
    settled: list = field(default_factory=list)
    limit: int | None = None
    offset: int = 0

    def select(self, items):
        items = ", ".join(f"{item} AS o{n}" for n, item in enumerate(items))
        return f"SELECT {'DISTINCT ' if self.is_distinct else ''}{items} {self.clauses}"

    def sql(self):
        limit = "" if self.limit is None else f" LIMIT {self.limit}"
        return self.select(output.sql for output in self.outputs) + limit + (f" OFFSET {self.offset}" if self.offset else "")

    def reference_sql(self):
        """The reference query omits LIMIT and OFFSET, since ties leave a choice of rows."""
        return self.select(output.listing or output.sql for output in self.outputs)


def is_number(kind):
    return types.is_integer(kind) or types.is_decimal(kind) or types.is_floating(kind)


def literal(kind, value):
    if value is None:
        return "NULL"
    if types.is_binary(kind):
        return "CAST('a' AS BLOB)"
    if types.is_string(kind):
        return "'" + value[:100].replace("'", "''") + "'"
    text = text_of(kind, value)
    if types.is_floating(kind):
        return f"CAST('{'NaN' if math.isnan(value) else text}' AS {'DOUBLE' if kind == pa.float64() else 'FLOAT'})"
    if types.is_decimal(kind):
        return f"CAST('{text}' AS DECIMAL({kind.precision}, {kind.scale}))"
    if types.is_timestamp(kind):
        return f"TIMESTAMPTZ '{text}+00:00'" if kind.tz else f"TIMESTAMP '{text}'"
    return f"DATE '{text}'" if types.is_date(kind) else f"TIME '{text}'" if types.is_time(kind) else f"({text})"


class Generator:
    def __init__(self, random, columns):
        self.random, self.columns = random, columns

    def chance(self, share):
        return self.random.random() < share

    def value_of(self, column):
        return literal(column.type, self.random.choice(column.values or [None]))

    def condition(self, depth=2):
        random, column = self.random, self.random.choice(self.columns)
        if depth and self.chance(0.3):
            return f"({self.condition(depth - 1)} {random.choice(['AND', 'OR', 'OR NOT'])} {self.condition(depth - 1)})"
        a, b = self.value_of(column), self.value_of(column)
        tests = [f"{random.choice(['<', '<=', '>', '>=', '=', '<>'])} {a}"] * 4
        tests += ["IS NULL", "IS NOT NULL", f"IN ({a}, {b})", f"NOT BETWEEN {a} AND {b}", f"IS DISTINCT FROM {a}"]
        if types.is_string(column.type):
            tests += ["LIKE '%a%'", "NOT LIKE '_b%'", "ILIKE 'x%'"]
        if is_number(column.type) and not (types.is_decimal(column.type) and column.type.precision > 30):
            tests += ["> 0.5", "<= 0"]
        return f"({column.name} {random.choice(tests)})"

    def term(self, columns=None):
        column = self.random.choice(columns or self.columns)
        c, kind = column.name, column.type
        if self.chance(0.65):
            return Term(c, kind)
        forms = [(f"CASE WHEN {self.condition(1)} THEN {c} END", kind), (f"nullif({c}, {self.value_of(column)})", kind)]
        forms += [(f"coalesce({c}, {self.value_of(column)})", kind)]
        if not columns:
            forms += [(self.condition(1), pa.bool_())]
        if types.is_integer(kind):
            forms += [(f"{c} % {self.random.choice([2, 10, 101])}", kind), (f"CAST({c} AS DOUBLE)", pa.float64())]
            forms += [(f"{c} // 7", kind), (f"CAST({c} AS BIGINT) * 3 - 1", kind)] if kind.bit_width < 64 else []
        if types.is_decimal(kind) and kind.precision <= 12:
            forms += [(sql, kind) for sql in [f"{c} * 1.25", f"{c} + 7", f"-{c}", f"abs({c})", f"round({c}, 1)"]]
        if types.is_floating(kind):
            forms += [(sql, kind) for sql in [f"-{c}", f"abs({c})", f"{c} * 0.5", f"{c} - {c}"]]
        if types.is_string(kind):
            forms += [(sql, kind) for sql in [f"upper({c})", f"substr({c}, 2, 2)", f"{c} || '!'", f"trim({c})"]]
            forms += [(f"length({c})", pa.int64())]
        if types.is_date(kind) or (types.is_timestamp(kind) and not kind.tz):
            forms += [(f"year({c})", pa.int64()), (f"EXTRACT(month FROM {c})", pa.int64()), (f"CAST({c} AS DATE)", pa.date32())]
        return Term(*self.random.choice(forms))

    def aggregate(self):
        numbers = [column for column in self.columns if is_number(column.type)]
        function = self.random.choice(["count", "count", "min", "max"] + (["sum", "sum", "avg"] if numbers else []))
        term = self.term(numbers if function in ("sum", "avg") else None)
        is_distinct = self.chance(0.55 if function == "count" else 0.2)
        only = f" FILTER (WHERE {self.condition(1)})" if self.chance(0.2) else ""
        if function == "count" and not is_distinct and self.chance(0.6):
            return Output(f"count(*){only}")
        sql = f"{function}({'DISTINCT ' if is_distinct else ''}{term.sql}){only}"
        is_wide = types.is_decimal(term.type) and term.type.precision > 30
        if function == "avg" or (function == "sum" and (is_wide or types.is_floating(term.type))):
            return Output(sql, f"list({term.sql}){only}", (function, is_distinct, term.type))
        return Output(sql)

    def group_by(self, keys):
        random, listed = self.random, ", ".join(keys)
        sets = [random.sample(keys, random.randint(0, len(keys))) for _ in range(random.randint(1, 3))]
        sets += [[key] for key in keys if not any(key in keys_of_set for keys_of_set in sets)]
        forms = [listed, listed, ", ".join(str(n + 1) for n in range(len(keys))), f"ROLLUP ({listed})"]
        forms += ["GROUPING SETS (" + ", ".join(f"({', '.join(keys_of_set)})" for keys_of_set in sets) + ")"] * 2
        if len(keys) <= 3:
            forms += [f"CUBE ({listed})"]
        if len(keys) > 1:
            forms += [f"{keys[0]}, ROLLUP ({', '.join(keys[1:])})"]
        return " GROUP BY " + random.choice(forms)

    def keys(self):
        """Chooses at most one key for each column, so that no key is a part of another."""
        columns = self.random.sample(self.columns, min(self.random.choice([0, 1, 1, 1, 2, 2, 3, 4]), len(self.columns)))
        return [type(self)(self.random, [column]).term().sql for column in columns]

    def order(self, query, identity):
        """`identity` is the outputs that tell any two different rows apart."""
        random = self.random
        sortable = [n for n, output in enumerate(query.outputs) if not output.exact]
        chosen = random.sample(sortable, min(len(sortable), random.randint(1, 2)))
        entries = [random.choice([f"o{n}", str(n + 1)]) for n in chosen]
        query.settled = chosen
        if self.chance(0.5):
            entries = ([] if query.is_distinct or self.chance(0.6) else ["count(c0)"]) + entries + [f"o{n}" for n in identity]
            query.settled = list(range(len(query.outputs)))
        if entries:
            directions = ["", " DESC", " ASC NULLS FIRST", " DESC NULLS FIRST", " DESC NULLS LAST"]
            query.clauses += " ORDER BY " + ", ".join(entry + random.choice(directions) for entry in entries)

    def query(self):
        random, keys = self.random, self.keys()
        query = Query([Output(key) for key in keys], is_distinct=bool(keys) and self.chance(0.1))
        query.clauses = "FROM t" + (f" WHERE {self.condition()}" if self.chance(0.3) else "")
        if keys and not query.is_distinct:
            query.clauses += self.group_by(keys)
            if "(" in query.clauses.split("GROUP BY")[1]:
                query.outputs.append(Output(f"GROUPING({', '.join(random.sample(keys, len(keys)))})"))
        identity = range(len(query.outputs))
        if not query.is_distinct:
            query.outputs += [self.aggregate() for _ in range(random.choice([0, 1, 1, 2, 3, 4, 8]) or int(not keys))]
            # A sum that overflows fails the job even if HAVING drops it, and then DuckDB would not show it.
            if self.chance(0.2) and not any(output.may_overflow() for output in query.outputs):
                column = random.choice(self.columns)
                tests = ["count(*) > 1", f"count(DISTINCT {column.name}) % 2 = 1", f"max({column.name}) >= {self.value_of(column)}"]
                query.clauses += f" HAVING {random.choice(tests)}"
        if self.chance(0.35):
            self.order(query, identity)
        if self.chance(0.6 if query.settled else 0.05):
            query.limit, query.offset = random.choice([None, 0, 1, 10, 10, 5_000]), random.choice([0, 0, 3, 2_000])
        return query


class DialectGenerator(Generator):
    """Adds the operators and functions that we define ourselves. A separate class lets old seeds keep their queries."""

    def term(self, columns=None):
        column = self.random.choice(columns or self.columns)
        c, kind, forms = column.name, column.type, []
        if types.is_integer(kind):
            forms += [(f"{c} / {self.random.choice([2, 7, -3])}", pa.float64()), (f"{c} // 3", kind), (f"trunc({c})", kind)]
        if types.is_decimal(kind) and kind.precision <= 12:
            forms += [(f"{c} / 3e0", pa.float64()), (f"{c} / 0.25e0", pa.float64())]
        if types.is_string(kind):
            forms += [(sql, kind) for sql in [f"substr({c}, -3)", f"substr({c}, -2, 1)", f"regexp_replace({c}, '\\w', '_', 'g')"]]
        return Term(*self.random.choice(forms)) if forms and self.chance(0.6) else super().term(columns)


class FunctionGenerator(Generator):
    """Also uses the aggregates that have several arguments, a derived input or an opaque state."""

    def aggregate(self):
        if self.chance(0.2):
            return super().aggregate()
        value, order = self.term().sql, self.term().sql
        condition = self.condition(1) if self.chance(0.2) else None
        only = f" FILTER (WHERE {condition})" if condition else ""
        if self.chance(0.25):
            sql = f"{self.random.choice(['bool_and', 'bool_or'])}({self.condition(1)}){only}"
            test = self.condition(1)
            counted = Output(f"count_if({test}){only}", f"count(CASE WHEN {test} THEN 1 END){only}")
            return self.random.choice([Output(sql), counted, Output(f"any_value({value}){only}", f"min({value}){only}")])
        if self.chance(0.25):
            both = f"CASE WHEN ({value}) IS NOT NULL AND ({order}) IS NOT NULL THEN ({value}, {order}) END"
            complete = Output(f"count(DISTINCT {value}, {order}){only}", f"count(DISTINCT {both}){only}")
            return self.random.choice([Output(f"count(DISTINCT ({value}, {order})){only}"), complete])
        numbers = [column for column in self.columns if types.is_integer(column.type) or types.is_floating(column.type)]
        if numbers and self.chance(0.35):
            function, term = self.random.choice(["var_samp", "var_pop"]), self.term(numbers)
            return Output(f"{function}({term.sql}){only}", f"list({term.sql}){only}", (function, False, term.type))
        if self.chance(0.3):
            # A sketch is exact while it is small.
            return Output(f"least(approx_count_distinct({value}){only}, 100)", f"least(count(DISTINCT {value}){only}, 100)")
        function, direction = self.random.choice([("arg_min", "ASC"), ("arg_max", "DESC")])
        # DuckDB's own function breaks ties arbitrarily.
        if self.chance(0.4):
            # Spark's min_by and max_by may choose a row whose value is NULL.
            nulls = "FIRST" if direction == "ASC" else "LAST"
            kept = f"FILTER (WHERE ({order}) IS NOT NULL AND {condition or 'true'})"
            first = f"(list({value} ORDER BY {order} {direction}, {value} {direction} NULLS {nulls}) {kept})[1]"
            return Output(f"{function[-3:]}_by({value}, {order}){only}", first)
        kept = f"({value}) IS NOT NULL AND ({order}) IS NOT NULL AND {condition or 'true'}"
        first = f"(list({value} ORDER BY {order} {direction}, {value} {direction}) FILTER (WHERE {kept}))[1]"
        return Output(f"{function}({value}, {order}){only}", first)


class PercentileGenerator(Generator):
    """Also uses exact percentiles."""

    def group_by(self, keys):
        # Percentiles are refused if a grouping set is listed twice.
        while "SETS" in (clause := super().group_by(keys)):
            pass
        return clause

    def aggregate(self):
        if self.chance(0.35):
            return super().aggregate()
        fraction = self.random.choice(["0", "0.07", "0.25", "0.5", "0.95", "0.999", "1"])
        condition = self.condition(1) if self.chance(0.2) else None
        only = f" FILTER (WHERE {condition})" if condition else ""
        is_descending = self.chance(0.2)
        within = lambda value: f"({fraction}) WITHIN GROUP (ORDER BY {value}{' DESC' * is_descending}){only}"
        numbers = [column for column in self.columns if types.is_integer(column.type) or types.is_floating(column.type)]
        if numbers and self.chance(0.5):
            term, share = self.term(numbers), 1 - Fraction(fraction) if is_descending else Fraction(fraction)
            sql = f"percentile_cont{within(term.sql)}" if is_descending else f"percentile({term.sql}, {fraction}){only}"
            return Output(sql, f"list({term.sql}){only}", (share, False, term.type))
        # DuckDB's own function does not order NaN, and rounds the fraction.
        value = self.term().sql
        kept = f"FILTER (WHERE ({value}) IS NOT NULL AND {condition or 'true'})"
        rank = f"greatest(ceil({fraction} * count(*) {kept}), 1)::BIGINT"
        return Output(f"percentile_disc{within(value)}", f"(list({value} ORDER BY {value}{' DESC' * is_descending}) {kept})[{rank}]")

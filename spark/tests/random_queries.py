"""Seeded random tables and queries, which cover the plug-in's whole allow-list.

Floats that are summed are small multiples of a power of two, so that Spark's sums are exact too.
"""

import math
import random
import re
from datetime import date, datetime, timezone
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq

INSTANTS = [datetime(2027, 1, 3, 23, 59, 59, 999999), datetime(1969, 12, 31, 23, 30), datetime(2024, 2, 29, 0, 7, 8, 9)]
OLD_INSTANTS = [datetime(1, 1, 1), datetime(1582, 10, 10, 12), datetime(9999, 12, 31, 23, 59, 59)]
NAN, INF = math.nan, math.inf

# For each kind of value: its columns, with their Arrow types and values. A column whose name starts with `x_` has
# extreme values, which make many expressions fail.
COLUMNS = {
    "int": {
        "tiny": (pa.int8(), [-3, -1, 1, 2, 5]),
        "small": (pa.int16(), [-11, 1, 7, 10]),
        "n": (pa.int32(), [*range(-20, 0), *range(1, 20)]),
        "big": (pa.int64(), [-1000, 3, 7, 99, 1000]),
        "x_tiny": (pa.int8(), [-128, 0, 127]),
        "x_n": (pa.int32(), [-(2**31), -1, 0, 2**31 - 1]),
        "x_big": (pa.int64(), [0, 2**53 + 1, 2**62, 2**63 - 1]),
    },
    "decimal": {
        "price": (pa.decimal128(7, 2), [Decimal(cents) / 100 for cents in [*range(-30, 0), 1, 5, 29, 99999]]),
        "charge": (pa.decimal128(12, 2), [Decimal(text) for text in ["-1.05", "0.01", "2.50", "1234567.89"]]),
        "rate": (pa.decimal128(20, 10), [Decimal(text) for text in ["0.3333333333", "-7.0000000005", "12345.5"]]),
        "x_wide": (pa.decimal128(38, 4), [Decimal(text) for text in ["0", "0.0005", "9" * 33 + ".9999"]]),
    },
    "float": {
        # The minimum of 0 and -0 depends on the order of the rows in Spark, so no column has both.
        "d": (pa.float64(), [-0.0, -0.0, 0.5, -2.25, 7.0, 1024.0]),
        "f": (pa.float32(), [0.0, 0.25, -1.5, 3.0]),
        "special": (pa.float64(), [NAN, -NAN, INF, -INF, -0.0, 1.0, 1.0, 2.0]),
    },
    "string": {
        "s": (pa.string(), ["", " ", "a", "A", "a ", " ab", "abc", "it's", "a\\b", "a%b", "a\nb", "\tb", "é", "😀b", "\uffff"]),
        "`odd \"name\"`": (pa.string(), ["x", "y", "a" * 300, "a\0"]),
        "city": (pa.string(), ["Oslo", "a/b=c", "007"]),
    },
    "binary": {"bytes": (pa.binary(), [b"", b"\0", b"a", b"\xff\xfe"])},
    "bool": {"flag": (pa.bool_(), [True, False])},
    "date": {
        "dt": (pa.date32(), [it.date() for it in INSTANTS] + [date(2027, 1, 4), date(2026, 7, 1)]),
        "day": (pa.date32(), [date(2027, 1, 1), date(2027, 1, 2)]),
        "x_dt": (pa.date32(), [it.date() for it in OLD_INSTANTS]),
    },
    "instant": {
        "ts": (pa.timestamp("us", "UTC"), [it.replace(tzinfo=timezone.utc) for it in INSTANTS]),
        "x_ts": (pa.timestamp("us", "UTC"), [it.replace(tzinfo=timezone.utc) for it in OLD_INSTANTS]),
    },
    "local": {"ntz": (pa.timestamp("us"), INSTANTS)},
}
PARTITION_COLUMNS = ["city", "day"]

CONSTANTS = {
    "int": ["1", "2", "7L", "-3", "10Y"],
    "decimal": ["0.29", "1.5", "-2.00", "1000.001"],
    "float": ["0.5D", "-2.0D", "4.0F", "-0.0D"],
    "string": ["'a'", "''", "'it\\'s'", "'a\\\\b'", "'Oslo'", "'é'", "'b'"],
    "bool": ["true"],
    "date": ["DATE'2027-01-03'", "DATE'2027-01-01'", "DATE'1582-10-10'"],
    "instant": ["TIMESTAMP'2027-01-03 23:59:59.999999'", "TIMESTAMP'1970-01-01 00:30:00+01:00'"],
    "local": ["TIMESTAMP_NTZ'2024-02-29 00:07:08.000009'"],
}

# `{kind}` is an expression of that kind, and `{kind!}` a constant. `{same}` is one kind throughout its template.
CONDITIONAL = ["coalesce({kind}, {kind})", "if({bool}, {kind}, {kind})", "CASE WHEN {bool} THEN {kind} END"]
TEMPLATES = {
    "int": [
        "{int} + {int}", "{int} - {int}", "{int} * {int}", "{int} % {int!}", "{int} % n", "- {int}", "abs({int})",
        "CAST({int} AS BIGINT)", "CAST({int} AS INT)", "CAST({bool} AS INT)", "length({string})", "octet_length({string})",
        "year({date})", "quarter({date})", "month({date})", "day({date})", "dayofweek({date})",
        "hour({instant})", "minute({instant})", "hour({local})", "minute({local})", "nullif({int}, 7)",
    ],
    "decimal": [
        "{decimal} + {decimal}", "{decimal} - {int}", "{decimal} * {decimal}", "{decimal} * {int}",
        "{decimal} / {decimal!}", "{decimal} / charge", "- charge", "abs(price)",
        "CAST({int} AS DECIMAL(24, 1))", "CAST({decimal} AS DECIMAL(30, 1))",
    ],
    "float": ["{float} + {float}", "{float} - {int}", "{float} * {float}", "f * f", "{float} / 4", "{int} / 2", "- {float}", "abs({float})"],
    # Floats that are rounded, and so are never summed.
    "rounded": ["CAST({decimal} AS DOUBLE)", "{float} / 3", "{int} * 0.1D", "f * 0.1F", "CAST(x_big AS DOUBLE)"],
    "string": [
        "substr({string}, 2, 1)", "substr({string}, 1, 0)", "substr({string}, 2)", "concat({string}, '-', {string})",
        "trim({string})", "CAST({int} AS STRING)",
    ],
    "bool": [
        "{same} = {same}", "{same} <> {same}", "{same} < {same}", "{same} <= {same}", "{same} > {same}",
        "{same} >= {same}", "{same} <=> {same}", "{same} IS NULL", "{same} IS NOT NULL", "{int} < {decimal}",
        "{rounded} > {float}", "special = CAST('NaN' AS DOUBLE)", "{bool} AND {bool}", "{bool} OR {bool}", "NOT {bool}",
        "{int} BETWEEN -3 AND 7", "{string} IN ({string!}, {string!}, NULL)", "{float} IN (0.0D, 0.5D)",
        "{date} NOT IN ({date!}, {date!})", "{int} IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, NULL)",
        "startswith({string}, {string})", "endswith({string}, {string})", "contains({string}, {string})",
        "{string} LIKE 'a%b'", "{string} LIKE '_b%'", "{string} LIKE '%a_%'",
    ],
    "date": [
        "CAST({instant} AS DATE)", "CAST({local} AS DATE)",
        *(f"trunc({{date}}, '{unit}')" for unit in ["year", "quarter", "MONTH", "week"]),
    ],
    "instant": [
        "CAST({date} AS TIMESTAMP)", "CAST({local} AS TIMESTAMP)",
        *(f"date_trunc('{unit}', {{instant}})" for unit in ["year", "quarter", "month", "week", "DAY", "hour", "minute", "second"]),
    ],
    "local": ["CAST({date} AS TIMESTAMP_NTZ)", "CAST({instant} AS TIMESTAMP_NTZ)"],
    "binary": [],
}  # fmt: skip
for _kind in COLUMNS:
    TEMPLATES[_kind] += [template.replace("{kind}", f"{{{_kind}}}") for template in CONDITIONAL]

# These must stay in Spark, because Tidewater lacks them or gives another value.
UNSUPPORTED = ["upper(s)", "d / f", "CAST(d AS STRING)", "try_add(x_n, n)", "s COLLATE UTF8_LCASE = 'a'", "substr(s, -1)"]


def write_table(folder, seed=1):
    """Writes 360 rows, each with an `id`, in files under the folders of the partition columns."""
    rng = random.Random(seed)
    columns = {name.strip("`"): column for kind in COLUMNS.values() for name, column in kind.items()}
    rows = 360
    table = {"id": pa.array(range(rows))}
    for name, (arrow_type, values) in columns.items():
        table[name] = pa.array([rng.choice([None, *values]) for _ in range(rows)], arrow_type)
    pq.write_to_dataset(pa.table(table), folder, partition_cols=PARTITION_COLUMNS, row_group_size=16)


class Generator:
    def __init__(self, seed, has_extremes=None):
        self.rng = random.Random(seed)
        self.has_extremes = self.chance(0.25) if has_extremes is None else has_extremes

    def chance(self, probability):
        return self.rng.random() < probability

    def column(self, kind):
        return self.rng.choice([name for name in COLUMNS[kind] if self.has_extremes or not name.startswith("x_")])

    def expression(self, kind, depth):
        if kind in COLUMNS and (depth <= 0 or self.chance(0.3)):
            return self.column(kind)
        return self.fill(self.rng.choice(TEMPLATES[kind]), depth)

    def fill(self, template, depth):
        same = self.rng.choice(list(COLUMNS))
        operands = 0

        def operand(match):
            nonlocal operands
            operands += 1
            kind = same if match[1] == "same" else match[1]
            if match[2] or (operands > 1 and kind in CONSTANTS and self.chance(0.3)):
                return self.rng.choice(CONSTANTS[kind])
            return self.expression(kind, depth - 1)

        return "(" + re.sub(r"\{(\w+)(!?)}", operand, template) + ")"

    def any_expression(self, depth):
        if self.chance(0.01):
            return self.rng.choice(UNSUPPORTED)
        return self.expression(self.rng.choice(list(TEMPLATES)), depth)

    def function(self):
        name = self.rng.choice(["count", "count", "sum", "sum", "avg", "avg", "min", "max", "other"])
        if name == "other":
            return self.rng.choice(["count(*)", "count(1)", "count_if({})", "bool_and({})", "bool_or({})"]).format(
                self.expression("bool", 1)
            )
        if name == "count":
            argument = self.any_expression(1)
            if self.chance(0.2):
                return f"count(DISTINCT {argument}, {self.any_expression(0)})"
        elif name in ("sum", "avg"):
            argument = self.summand(name)
        else:
            kind = self.rng.choice(list(COLUMNS))
            argument = self.column(kind) if kind == "float" else self.expression(kind, 2)
        call = f"{name}({'DISTINCT ' if self.chance(0.3) else ''}{argument})"
        return f"{call} FILTER (WHERE {self.expression('bool', 1)})" if self.chance(0.2) else call

    def summand(self, function):
        """Extreme values are summed only where Spark's result does not depend on the order of the rows."""
        if self.has_extremes and self.chance(0.4):
            return self.rng.choice(["x_n", "x_wide", "x_tiny"] + ["x_big"] * (function == "sum"))
        return Generator(self.rng.random(), has_extremes=False).expression(self.rng.choice(["int", "decimal", "float"]), 1)

    def grouping(self, keys):
        listed = ", ".join(keys)
        sets = ", ".join(f"({', '.join(self.rng.sample(keys, self.rng.randint(0, len(keys))))})" for _ in range(2))
        return self.rng.choice([f"ROLLUP({listed})", f"CUBE({listed})", f"GROUPING SETS (({listed}), {sets})"])

    def query(self):
        keys = [f"k{index}" for index in range(self.rng.randint(0, 3))]
        inner = ["*"] + [f"{self.any_expression(self.rng.randint(0, 2))} AS {key}" for key in keys]
        where = f" WHERE {self.expression('bool', 2)}" if self.chance(0.5) else ""
        selected = keys + [self.function() for _ in range(self.rng.randint(0 if keys else 1, 4))]
        group_by = f" GROUP BY {', '.join(keys)}" if keys else ""
        if keys and self.chance(0.4):
            selected += ["grouping_id()", "grouping(k0) AS rolled_up"]
            group_by = f" GROUP BY {self.grouping(keys)}"
            group_by += " HAVING rolled_up = 0 AND k0 IS NOT NULL" if self.chance(0.2) else ""
        elif self.chance(0.2):
            group_by += " HAVING count(*) > 3"
        return f"SELECT {', '.join(selected)} FROM (SELECT {', '.join(inner)} FROM t{where}){group_by}"

    def settings(self):
        return {
            "spark.sql.ansi.enabled": str(self.chance(0.8)),
            "spark.sql.session.timeZone": "UTC" if self.chance(0.9) else "Europe/Oslo",
            "spark.sql.adaptive.enabled": str(self.chance(0.7)),
        }

"""Queries that once made a worker exceed its cap, or ended it."""

from case import Case, listed, noise, repetitive

INT64_MIN = -(2**63)


def succeeds(name, table, sql, **options):
    return Case(name, table, sql, code=0, **{"is_compared": True, **options})


def numbers(rows):
    return f"SELECT i, md5(i::VARCHAR) AS s FROM range({rows}) t(i)"


def strings(rows, string):
    return f"SELECT i, i % 2 AS a, i % 3 AS b, i % 5 AS c, {string} AS s FROM range({rows}) t(i)"


def patterns(rows, pattern):
    return f"SELECT i, repeat(md5(i::VARCHAR), 3) AS s, {pattern} AS p FROM range({rows}) t(i)"


def filtered_counts(columns):
    counts = listed(columns, lambda at: f"count(*) FILTER (WHERE i%1000={at}) AS c{at}")
    return f"SELECT i, {counts} FROM t GROUP BY i"


def computed(columns):
    return f"SELECT i, {listed(columns, lambda at: f'count(*)+i*{at} AS c{at}')} FROM t GROUP BY i"


def nested_case(depth):
    value = "length(s)"
    for level in range(depth):
        value = f"CASE WHEN i % 499 <> {level} THEN {value} ELSE ascii(s) END"
    return value


def string_columns(columns):
    return f"SELECT i, {listed(columns, lambda at: f'md5((i + {at})::VARCHAR) AS s{at}')} FROM range(3000) t(i)"


CUBE = "SELECT a, b, c, min(s), max(s) FROM t GROUP BY CUBE (a, b, c)"
SORTED = "SELECT s, count(*) FROM t GROUP BY s ORDER BY s"

CASES = [
    succeeds("wide: 1,300 FILTER columns", numbers(20_000), filtered_counts(1300), is_compared=False),
    succeeds("wide: 1,300 FILTER columns, compared", numbers(1500), filtered_counts(1300)),
    succeeds("wide: 300 string keys", string_columns(300), "SELECT DISTINCT * FROM t"),
    succeeds(
        "wide: 300 string aggregates",
        string_columns(300),
        f"SELECT i, {listed(300, lambda at: f'max(s{at})')} FROM t GROUP BY i",
    ),
    Case("wide: 600 string keys", string_columns(600), "SELECT DISTINCT * FROM t", code=2, words="--memory"),
    succeeds(
        "wide: 300 computed strings",
        numbers(10_000),
        "SELECT i, " + listed(300, lambda at: f"max(s) || '{at}'") + " FROM t GROUP BY i",
        is_compared=False,
    ),
    succeeds(
        "wide: one string 300 times",
        strings(300, repetitive(2000, "i")),
        f"SELECT {listed(300, lambda at: f's AS s{at}')} FROM t GROUP BY s ORDER BY s",
    ),
    succeeds("wide: 3,000 computed columns", numbers(10_000), computed(3000), is_compared=False),
    succeeds("wide: 3,000 computed columns, sorted", numbers(600), computed(3000) + " ORDER BY i"),
    Case("wide: 8,000 computed columns", numbers(100), computed(8000), code=2, words="--memory"),
    succeeds("long: ORDER BY repetitive strings", strings(1200, repetitive(100 << 10, "i")), SORTED),
    succeeds("long: ORDER BY random strings", strings(400, noise(100 << 10, "i")), SORTED),
    succeeds("long: CUBE with min and max", strings(120, repetitive(700 << 10, "i")), CUBE),
    succeeds(
        "long: ORDER BY with many strings in a row",
        strings(24_000, repetitive(200, "i")),
        "SELECT i, " + listed(30, lambda at: f"max(s) || '{at}', sum(i) + {at}, {at}") + " FROM t GROUP BY i ORDER BY i",
        is_compared=False,
    ),
    succeeds("long: CUBE on three workers", strings(120, repetitive(700 << 10, "i")), CUBE, workers=3),
    succeeds(
        "expression: a regular expression for each row",
        patterns(100, r"'\pL{20}' || i"),
        "SELECT count(*) FROM t WHERE regexp_like(s, p) OR s ~ p",
        is_compared=False,
    ),
    succeeds(
        "expression: a few regular expressions in turn",
        patterns(5000, r"if(i % 7 = 0, NULL, '[a-f]\w' || i % 5)"),
        "SELECT i, max(regexp_replace(s, p, '-', '')) FROM t GROUP BY i",
    ),
    Case(
        "expression: a huge regular expression in the data",
        patterns(20, r"repeat('\pL', 20000 + i)"),
        "SELECT count(*) FROM t WHERE regexp_like(s, p)",
        code=1,
        words="too large for the memory cap",
    ),
    Case(
        "expression: a huge constant regular expression",
        numbers(20),
        r"SELECT count(*) FROM t WHERE regexp_like(s, repeat('\pL', 20000))",
        code=2,
        words="too large a regular expression",
    ),
    succeeds(
        "expression: a constant LIKE pattern of 900 KiB",
        numbers(5000),
        "SELECT count(*) FROM t WHERE s NOT LIKE repeat('a_', 460000)",
    ),
    succeeds(
        "expression: LIKE patterns of 900 KiB in the data",
        patterns(6, "repeat(['a%', 'a_', '%'][i % 3 + 1], 460000)"),
        "SELECT i, max(s LIKE p), max(s ILIKE p) FROM t GROUP BY i",
    ),
    succeeds(
        "expression: greatest of 3,000 operands",
        numbers(5000),
        f"SELECT sum(greatest({listed(3000, lambda at: f'i+{at}')})) FROM t",
        is_compared=False,
    ),
    succeeds(
        "expression: deeply nested CASE",
        strings(5000, noise(500, "i")),
        f"SELECT sum({nested_case(44)}) FROM t",
    ),
    Case(
        "expression: lpad with the least integer in one row",
        f"SELECT 'Oslo' AS city, if(i = 3333333, {INT64_MIN}, i % 9)::BIGINT AS width FROM range(5000000) t(i)",
        "SELECT max(lpad(city, width, 'x')) FROM t",
        code=0,
    ),
]

"""Queries that once made a worker exceed its cap, or crashed it."""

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


def pivot(columns):
    sums = listed(columns, lambda at: f"sum(CASE WHEN i % 3 = {at} THEN i ELSE 0 END) AS c{at}")
    return f"SELECT i, {sums} FROM t GROUP BY i"


def percentiles(count):
    calls = listed(count, lambda at: f"quantile_disc(i, {(at + 1) / count}) AS p{at}")
    return f"SELECT i % 100 AS k, {calls} FROM t GROUP BY k"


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
# This calls nearly every function, each of which brings its own code into memory.
CALLS = r"""
abs(x); acos(u); acosh(x+1); asin(u); asinh(x); atan(x); atan2(x, u); atanh(u); cbrt(x); ceil(p); cos(x); cosh(u)
cot(x+1); degrees(x); exp(u); factorial(n%9); floor(p); gcd(n, 6); isnan(x); lcm(n%99, 6); ln(x+1); log(2, x+1)
log10(x+1); log2(x+1); nanvl(x, 1); power(x, 2); radians(x); round(p, -1); signum(x); sin(x); sinh(u); sqrt(x)
tan(x); tanh(x); trunc(p, 1); regexp_count(s, 'a+'); regexp_instr(s, '[0-9]b'); regexp_like(s, '(?i)b1')
regexp_replace(s, '[1-3]+', 'x', 'g'); ascii(s); bit_length(s); btrim(s, '1'); chr(65+n%9); concat(s, n)
concat_ws('-', s, x); contains(s, '1'); ends_with(s, '1'); levenshtein(s, 'abc'); lower(s); ltrim(s)
octet_length(s); repeat(s, 2); replace(s, '1', '2'); rtrim(s); split_part(s, 'a', 1); starts_with(s, '1')
to_hex(n); upper(s); length(s); find_in_set(s, 'a,b'); left(s, 2); lpad(s, 12); reverse(s); right(s, 2)
rpad(s, 12); strpos(s, '1'); substr(s, -3); substr_index(s, 'a', 1); translate(s, 'a', 'b'); initcap(s)
overlay(s PLACING 'x' FROM 1); date_bin(INTERVAL 15 MINUTE, t); year(t); date_trunc('week', t)
make_date(2024, 1, 1+n%9); make_time(1, 2, n%9); t AT TIME ZONE 'Asia/Tokyo'; to_char(t, 'yyyy-MM')
to_date(CAST(CAST(t AS DATE) AS STRING), 'yyyy-MM-dd'); to_unixtime(t); from_unixtime(n); to_timestamp_millis(n)
encode(s, 'hex'); greatest(n, 5); least(p, 5); nullif(n, 3); coalesce(s, 'x'); s ILIKE '%A_1%'
n IN (1, 2, 3, 4, 5, 6); p/3; CAST(x AS DECIMAL(18, 2))
""".strip().replace("\n", "; ").split("; ")
OPERANDS = """SELECT i AS n, (i % 1000) * 1.5e0 AS x, (i % 97) / 100 AS u, ((i % 9999) / 100)::DECIMAL(9, 2) AS p, i || 'ab' AS s,
    TIMESTAMP '2024-01-01' + INTERVAL (i) SECOND AS t FROM range(150000) t(i)"""


def different_functions(count):
    calls = listed(count, lambda at: f"max({CALLS[at * len(CALLS) // count]}) AS c{at}")
    sql = f"SELECT n, count(DISTINCT s), {calls} FROM t GROUP BY n"
    return Case(f"text: {count} different functions", OPERANDS, sql, code=0, cap_mib=48, checks_allowance=True)


CASES = [
    *map(different_functions, [2, 10, 50, len(CALLS)]),
    succeeds("wide: 1,300 FILTER columns", numbers(20_000), filtered_counts(1300), is_compared=False),
    succeeds("wide: 1,300 FILTER columns, compared", numbers(1500), filtered_counts(1300)),
    succeeds("wide: 1,200 sums that are mostly zero", numbers(5000), pivot(1200), is_compared=False),
    succeeds("wide: 200 percentiles of small groups", numbers(20_000), percentiles(200)),
    succeeds("wide: 300 string keys", string_columns(300), "SELECT DISTINCT * FROM t"),
    succeeds(
        "wide: 300 string aggregates",
        string_columns(300),
        f"SELECT i, {listed(300, lambda at: f'max(s{at})')} FROM t GROUP BY i",
    ),
    succeeds(
        "wide: nearly as many string keys as are accepted",
        string_columns(200),
        "SELECT DISTINCT * FROM t",
        cap_mib=48,
        may_retry=True,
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
    succeeds("long: ORDER BY the largest keys", strings(12, repetitive(2600 << 10, "i")), SORTED),
    succeeds("long: top K of the largest keys", strings(12, repetitive(2600 << 10, "i")), SORTED + " LIMIT 5"),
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

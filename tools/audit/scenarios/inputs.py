"""Inputs and queries that the planner's sample misjudges, with DuckDB's answers."""

import shutil

import duckdb

# The sample reads only the first rows of some row groups.
UNSAMPLED = "i % {rows} > {rows} // 4"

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


def connect():
    return duckdb.connect(config={"threads": 2})


def fingerprint(relation):
    """Hashes a relation, regardless of the order of its rows and the width of its integers."""
    texts = f"SELECT COLUMNS(*)::VARCHAR FROM ({relation})"
    return connect().sql(f"SELECT count(*), sum(hash(concat_ws('|', *COLUMNS(*))))::VARCHAR FROM "
                         f"(SELECT coalesce(COLUMNS(*), '<null>') FROM ({texts}))").fetchall()


def fingerprint_of_folder(folder):
    return fingerprint(f"FROM '{folder}/*.parquet'")


class Input:
    def __init__(self, folder, columns, files, rows):
        self.folder = folder
        self.columns = columns
        self.answers = {}
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        select = ", ".join(f"{value} AS {name}" for name, value in columns.items())
        select = select.replace("UNSAMPLED", UNSAMPLED.format(rows=rows)).replace("FILE", f"(i // {rows})")
        for file in range(files):
            query = f"SELECT {select} FROM range({file * rows}, {(file + 1) * rows}) t(i)"
            connect().execute(f"COPY ({query}) TO '{folder}/{file}.parquet' (ROW_GROUP_SIZE {rows})")

    def answer(self, sql):
        if sql not in self.answers:
            self.answers[sql] = fingerprint(f"WITH t AS (FROM '{self.folder}/*.parquet') {sql}")
        return self.answers[sql]


def number(salt, limit):
    return f"(hash(i, {salt}) % {limit})::BIGINT"


def hot_values(folder, seed):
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


def large_runs(folder, seed, width):
    """The distinct values are strings of about `width` bytes, so few rows make runs that outgrow their memory."""
    columns = {"k": number(seed, 5000), "c": number(seed + 1, 100_000), "n": number(seed + 2, 99991),
               "v": f"(hash(i % 5000000, {seed}) >> 4)::BIGINT"}
    value = f"repeat(CAST(v AS VARCHAR) || '-', {width // 19})"
    sql = f"SELECT k, c, count(*), sum(n), max(n), count(DISTINCT {value}) FROM t GROUP BY GROUPING SETS ((k), (c))"
    table = Input(folder, columns, 24, 300_000)
    table.answers[sql] = table.answer(sql.replace(value, "v"))
    return table, [sql]


def column_with_outliers(random, kind):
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


def outliers(folder, random):
    """Random columns whose NULLs, extremes and long strings are all outside the sample, and random queries on them."""
    kinds = ["BIGINT", "BIGINT", "BIGINT", "INTEGER", "INTEGER", "DECIMAL(30, 2)", "DOUBLE", "VARCHAR", "VARCHAR", "DATE"]
    kinds = {f"c{at}": kind for at, kind in enumerate(kinds)}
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

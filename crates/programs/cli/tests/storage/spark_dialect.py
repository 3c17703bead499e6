"""Runs the same text in Spark and in the Spark dialect, over seeded random rows, and compares names, types and values."""

import datetime
import math
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
from lake_spark import spark

SEED = int(os.environ.get("TIDEWATER_SEED", 0))

# A line that starts with a space continues the one before. With ORDER BY at its end, the order of the rows is compared too.
QUERIES = r"""
SELECT k, s, n FROM t ORDER BY k, s DESC, n DESC NULLS FIRST, id LIMIT 30
SELECT k, count(*), count(s), count(DISTINCT s, n), count_if(b), sum(n), sum(price), avg(n), avg(price), mean(x), min(s),
  max(ts), bool_and(b), bool_or(b), every(b), any(b), some(b), sum(digits), min_by(s, id), max_by(n, id),
  sum(n) / count(*), sum(price) / sum(n + 100), avg(DISTINCT price), avg(price) FILTER (WHERE b) AS some FROM t GROUP BY k
SELECT k, variance(n), var_samp(x), var_pop(price), stddev(n), std(n), stddev_samp(x), stddev_pop(n), covar_samp(n, x),
  covar_pop(n, x), corr(n, x), median(n), percentile(price, 0.3) AS p, percentile_approx(n, 0.5) AS a,
  approx_percentile(price, array(0.1, 0.9)) AS l, percentile_cont(0.2) WITHIN GROUP (ORDER BY n) AS c,
  percentile_disc(0.2) WITHIN GROUP (ORDER BY n) AS d FROM t GROUP BY 1
SELECT k, sort_array(collect_list(s)) AS l, sort_array(collect_set(n)) AS u, sort_array(array_agg(s)) AS a, any_value(k) AS v,
  mode(k) AS m, first(k) AS f, last(k, true) AS z, first_value(k) AS g, last_value(k) AS h, collect_set(1) AS o,
  listagg(s, '|') WITHIN GROUP (ORDER BY id) AS j, string_agg(k) AS r FROM t GROUP BY k
SELECT id, row_number() OVER w AS a, rank() OVER v AS b, dense_rank() OVER v AS c, percent_rank() OVER v AS d,
  cume_dist() OVER v AS e, ntile(3) OVER w AS f, lag(s) OVER w AS g, lead(n, 2, 0) OVER w AS h, first_value(s) OVER w AS i,
  last_value(s, true) OVER w AS j, nth_value(n, 2) OVER w AS l, sum(n) OVER v AS m, avg(price) OVER w AS o,
  first(s) IGNORE NULLS OVER w AS p, count(*) OVER (PARTITION BY k ORDER BY n RANGE 3 PRECEDING) AS q FROM t
  WINDOW w AS (PARTITION BY k ORDER BY n, id), v AS (PARTITION BY k ORDER BY n DESC)
SELECT k, b, grouping(k), grouping_id() AS g, grouping__id AS h, count(*) FROM t GROUP BY b, k GROUPING SETS ((k, b), k, (b), ())
SELECT k, b, grouping_id(k, b), sum(n) FROM t GROUP BY k, b WITH ROLLUP HAVING sum(n) > 0 OR k IS NULL
SELECT coalesce(k, 'all') AS k, count(*) FROM t GROUP BY CUBE (k, b)
SELECT k, count(*) FROM t WHERE id < 0 GROUP BY ROLLUP (k)
SELECT count(*) FROM t WHERE id < 0 GROUP BY GROUPING SETS (())
SELECT 1 AS one, count(*) FROM t WHERE id < 0 GROUP BY ALL
SELECT concat(k, "-", s) AS label, n % 3, count(1) FROM t GROUP BY concat(k, "-", s), 2 ORDER BY label, 2
SELECT id, p, e, key, value FROM t LATERAL VIEW OUTER posexplode(split(s, ' ')) a AS p, e
  LATERAL VIEW explode(map('n', n, 'id', 1)) m AS key, value
SELECT id, explode(array(n, 1)) FROM t
SELECT id, explode_outer(split(s, 'a')) AS part FROM t
SELECT id, posexplode_outer(split(s, 'a')) FROM t
SELECT id, u, v FROM t LATERAL VIEW inline(array(struct(n AS u, s AS v))) i AS u, v LATERAL VIEW inline_outer(array(struct(1))) o AS w
SELECT /*+ BROADCAST(u), COALESCE(1) */ t.id, u.id AS other FROM t LEFT JOIN t u ON t.n <=> u.n AND t.id = u.digits + 1
SELECT id FROM t LEFT SEMI JOIN (SELECT n AS m FROM t WHERE b) u ON id = m MINUS SELECT n FROM t WHERE NOT b
SELECT id FROM t WHERE digits IN (SELECT n FROM t) AND EXISTS (SELECT 1 FROM t u WHERE u.k = t.k AND u.n > t.n)
SELECT n, 1 AS one FROM t UNION SELECT digits, 2.5 FROM t
SELECT * FROM (SELECT k, b, n FROM t) PIVOT (sum(n) AS total, count(n) AS known FOR k IN ('a', 'b' AS bee, 'none'))
SELECT * FROM (SELECT k, b, s FROM t) PIVOT (max(s) AS top, count(s) AS known FOR k IN ('a', 'none'))
SELECT * FROM VALUES (1, 'a'), (2, NULL) AS v(n, s) ORDER BY s
SELECT id, id * 2 AS twice, twice + 1 AS odd FROM range(2, 9, 3)
SELECT CAST(n AS STRING), CAST(n + 1 AS BIGINT), -n, (x), upper(s), n IS NULL, 'y', 1, NOT b, n <> 1, `k`, t.d, 1 AS 7up FROM t
SELECT id, n FROM t DISTRIBUTE BY k SORT BY n
SELECT date_trunc('MONTH', ts) AS m, to_date(ts) AS day, max(datediff(d, ts)) AS gap FROM t GROUP BY 1, 2
WITH `a b` AS (SELECT * EXCEPT (s) FROM t WHERE s LIKE '%\_%' OR s RLIKE '\\d') SELECT DISTINCT k, b FROM `a b`
SET first = 3; SET last=${first} + 4; SELECT '${first}' AS v, count(*) FROM t WHERE n BETWEEN ${first} AND ${hivevar:last} -- ${none}
SET TIME ZONE 'Asia/Kolkata'; SELECT string(ts) AS local, hour(ts), to_date(ts) AS day, make_timestamp(2024, 1, 2, 3, 4, 5) AS made FROM t
CREATE OR REPLACE TEMPORARY VIEW v (a, c) AS SELECT concat(k, s), avg(price) FROM t GROUP BY 1; SELECT * FROM v ORDER BY a
"""


def write_rows(path: str) -> None:
    random = Random(SEED)
    midnight = datetime.datetime(2024, 1, 30, tzinfo=datetime.UTC)
    columns = {
        "k": (pa.string(), lambda: random.choice("abc")),
        "s": (pa.string(), lambda: random.choice(["", "a b", "a_1", "Éa", "100%", "b\\c"])),
        "digits": (pa.string(), lambda: str(random.randrange(20))),
        "n": (pa.int32(), lambda: random.randint(-9, 20)),
        "price": (pa.decimal128(9, 2), lambda: Decimal(random.randint(-999, 99999)).scaleb(-2)),
        "x": (pa.float64(), lambda: random.uniform(-5, 5)),
        "b": (pa.bool_(), lambda: random.random() < 0.5),
        "d": (pa.date32(), lambda: midnight.date() + datetime.timedelta(random.randrange(60))),
        "ts": (pa.timestamp("us", "UTC"), lambda: midnight + datetime.timedelta(seconds=random.randrange(400_000))),
    }
    rows = {name: pa.array([None if random.random() < 0.15 else draw() for _ in range(90)], kind) for name, (kind, draw) in columns.items()}
    pq.write_table(pa.table({"id": pa.array(range(90), pa.int64()), **rows}), path)


def ours(script: str, *flags: str) -> pa.Table | str:
    """Returns the rows of the script's last statement, or its error."""
    command = [os.environ["BINARY"], "run", "--dialect=spark", "--format=arrow", *flags, "--", script]
    outcome = subprocess.run(command, capture_output=True, check=False)
    return outcome.stderr.decode() if outcome.returncode else pa.ipc.open_stream(outcome.stdout).read_all()


def sparks(script: str) -> pa.Table:
    rows = [spark.sql(statement) for statement in script.split("; ")][-1].toArrow()
    spark.conf.set("spark.sql.session.timeZone", "UTC")
    return rows


def comparable(value: object) -> object:
    """Tidewater's sums of floats are exact."""
    return float(f"{value:.9e}") + 0.0 if isinstance(value, float) and math.isfinite(value) else value


def type_name(kind: pa.DataType) -> str:
    if pa.types.is_timestamp(kind):
        return "timestamp" if kind.tz else "timestamp_ntz"
    if pa.types.is_map(kind):
        return f"map<{type_name(kind.key_type)}, {type_name(kind.item_type)}>"
    if pa.types.is_struct(kind):
        return f"struct<{[(field.name, type_name(field.type)) for field in kind]}>"
    return f"array<{type_name(kind.value_type)}>" if pa.types.is_list(kind) else str(kind)


def difference(found: pa.Table | str, wanted: pa.Table, is_ordered: bool = False) -> str | None:
    if isinstance(found, str):
        return found
    columns = [[(field.name, type_name(field.type)) for field in table.schema] for table in (found, wanted)]
    if columns[0] != columns[1]:
        return f"Tidewater has {[it for it in columns[0] if it not in columns[1]]}, and Spark {[it for it in columns[1] if it not in columns[0]]}"
    rows = [[repr(tuple(map(comparable, row))) for row in zip(*(it.to_pylist() for it in in_utc(table)), strict=True)] for table in (found, wanted)]
    mine, theirs = rows if is_ordered else map(sorted, rows)
    first = next((pair for pair in zip(mine, theirs, strict=False) if pair[0] != pair[1]), None)
    return None if mine == theirs else f"{len(mine)} rows for Spark's {len(theirs)}, such as {first}"


def in_utc(table: pa.Table) -> list[pa.ChunkedArray]:
    return [it.cast(pa.timestamp("us")) if pa.types.is_timestamp(it.type) else it for it in table.columns]


def check() -> None:
    path = os.path.abspath("t.parquet")
    write_rows(path)
    spark.read.parquet(path).createOrReplaceTempView("t")
    queries = QUERIES.strip().replace("\n ", "").splitlines()
    differences = []
    # With ANSI mode off, only the queries that mix strings with numbers have another meaning.
    for mode, chosen in [("true", queries), ("false", [it for it in queries if "digits" in it])]:
        spark.conf.set("spark.sql.ansi.enabled", mode)
        with ThreadPoolExecutor(2) as pool:
            answers = [pool.submit(ours, it, f"--table=t={path}", f"--var=spark.sql.ansi.enabled={mode}") for it in chosen]
            for query, answer in zip(chosen, answers, strict=True):
                if problem := difference(answer.result(), sparks(query), " ORDER BY " in query.rsplit(")", 1)[-1]):
                    differences.append(f"ANSI {mode}: {query[:150]}\n    {problem}")
    assert not differences, "\n".join(differences)

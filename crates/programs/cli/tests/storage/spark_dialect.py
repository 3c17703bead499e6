"""Runs the same text in Spark and in the Spark dialect, over seeded random rows, and compares names, types and values."""

import bz2
import datetime
import glob
import gzip
import math
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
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
SELECT b, upper(k) AS j, grouping_id() AS g, count(*) FROM t GROUP BY CUBE(2, 1)
SELECT k, b, count(*) FROM t GROUP BY CUBE(k, b) ORDER BY grouping_id() DESC, k, b LIMIT 5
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
SELECT -n AS n, id, (k, n) IN (('a', 1), ('b', 2)) AS listed, (k, s) < ('b', 'a') AS less FROM t ORDER BY n + 1, t.n, id
SELECT k, -sum(n) AS n FROM t GROUP BY k ORDER BY min(t.id) < 0, n + 1, k
SELECT id, if(n IN (SELECT n FROM t WHERE b), 1, 0) AS a, CASE WHEN NOT (b OR n IN (SELECT id FROM t)) THEN 1 END AS c FROM t
SELECT id, n FROM t DISTRIBUTE BY k SORT BY n
SELECT date_trunc('MONTH', ts) AS m, to_date(ts) AS day, max(datediff(d, ts)) AS gap FROM t GROUP BY 1, 2
WITH `a b` AS (SELECT * EXCEPT (s) FROM t WHERE s LIKE '%\_%' OR s RLIKE '\\d') SELECT DISTINCT k, b FROM `a b`
SELECT id, collect_list(upper(w)) AS l, first(w) AS f, last(w) AS z, listagg(w, '>') AS j
  FROM t LATERAL VIEW explode(split(reverse(s), ' ')) e AS w GROUP BY id
SELECT id, collect_list(e + other) AS l FROM (SELECT id, explode(array(n, 5, -id)) AS e FROM t) JOIN (SELECT 1 AS other) GROUP BY id
SELECT k, collect_list(s) AS l, first(id) AS f FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY n DESC, id) AS place FROM t)
  WHERE place <= 5 GROUP BY k
SELECT collect_list(e) AS l FROM VALUES (1), (1), (1) AS v(n) LATERAL VIEW explode(array(n + 1, n)) x AS e
SELECT k, min_by(id, b) + min_by(-id, b) + max_by(id, b) + max_by(-id, b) AS tied,
  any_value(id) + any_value(-id) AS any, max_by(s, id) FILTER (WHERE b) AS s, min_by(n, (k, -id)) AS n FROM t GROUP BY k
SELECT id, max_by(id, b) OVER w + max_by(-id, b) OVER w AS tied, any_value(id) OVER w + any_value(-id) OVER w AS any FROM t
  WINDOW w AS (PARTITION BY k)
SELECT string(min(z)) AS a, string(max(float(z))) AS b, string(first(z)) AS c, string(max_by(z, id)) AS d, string(median(z)) AS e,
  string(min(-z)) AS f FROM (SELECT id, -0e0 * (id + 1) AS z FROM t)
SELECT id, string(min(z) OVER w) AS a, string(max(float(z)) OVER (PARTITION BY k)) AS b, string(max(-z) OVER w) AS c
  FROM (SELECT id, k, -0e0 * (id + 1) AS z FROM t) WINDOW w AS (ORDER BY id ROWS 1 PRECEDING)
SELECT ID, t.Price, (SELECT max(N) FROM t) AS top FROM t
SELECT * FROM (SELECT K, `Digits` FROM t)
SELECT * FROM (SELECT b, n, id FROM t) PIVOT (sum(id) FOR n IN (7.5, 3))
SELECT id, n::string AS c, b IS NOT TRUE AS t, b IS UNKNOWN AS u, n IS DISTINCT FROM id AS d, s ILIKE 'A%' AS i, position('a' IN s) AS p,
  substring(s FROM 2 FOR 2) AS m, trim(LEADING 'a' FROM s) AS l, overlay(s PLACING '_' FROM 1) AS o, n & 3 | n << 2 AS bits FROM t
SELECT id FROM t SEMI JOIN range(9) r USING (id) INTERSECT SELECT id FROM t ANTI JOIN range(3) r USING (id) ORDER BY id LIMIT 3 OFFSET 1
SELECT get_json_object(c, '$.a') AS a, get_json_object(c, '$.a[0]') AS e, get_json_object(c, '$') AS w, json_object_keys(c) AS k,
  from_json(c, 'a STRING').a AS s, string(from_json(c, 'a DOUBLE').a) AS d FROM explode(array('{"a":[null]}', '{"a":1,"k":NaN}', 'null',
  '{"a":NaN}', '{"a":59.913868123456789012}', '{"a":[1e400,-0,1E2]}', '{"a":-0}', '{"a":null,"a":2}', '{"a":["😀é\\u001f"]}')) AS v(c)
SET first = 3; SET last=${first} + 4; SELECT '${first}' AS v, count(*) FROM t WHERE n BETWEEN ${first} AND ${hivevar:last} -- ${none}
SET TIME ZONE 'Asia/Kolkata'; SELECT string(ts) AS local, hour(ts), to_date(ts) AS day, make_timestamp(2024, 1, 2, 3, 4, 5) AS made FROM t
SELECT input_file_name() AS file, count(*) FROM t GROUP BY 1
CREATE OR REPLACE TEMPORARY VIEW w (a, c) AS SELECT concat(k, s), avg(price) FROM t GROUP BY 1; SELECT * FROM w ORDER BY a
CREATE OR REPLACE GLOBAL TEMP VIEW t AS SELECT id, n AS offset, k AS cluster FROM t WHERE b; SELECT t.id, offset, cluster FROM global_temp.t
"""

# Each statement runs in both engines, with a folder of its own as `${dir}`. Then the table or the directory that it wrote is compared.
WRITES = r"""
f: CREATE TABLE IF NOT EXISTS f (y INT COMMENT "it's", k STRING, s STRING, at TIMESTAMP, z STRUCT<n: BIGINT COMMENT 'x', l: ARRAY<DECIMAL(9,2)>>)
  USING parquet OPTIONS ('compression' = 'gzip') PARTITIONED BY (y, k) COMMENT 'rows' LOCATION '${dir}/f' TBLPROPERTIES (a.b = 1)
f: INSERT OVERWRITE TABLE f PARTITION (y, k) SELECT s, ts, struct(n, array(price)), id % 3, nullif(concat(k, '/%'), 'c/%') FROM t
f: WITH u AS (SELECT * FROM t WHERE b) INSERT OVERWRITE f PARTITION (k = 'a/%', y = '01') SELECT n, ts, NULL FROM u
f: INSERT OVERWRITE f PARTITION (y = 2, k = 'b/%') SELECT s, ts, NULL FROM t WHERE id < 0
f: INSERT OVERWRITE f PARTITION (y = 0, k) SELECT s, ts, NULL, '' FROM t WHERE id < 5
f: INSERT INTO f PARTITION (y = 7, k = 'new') (at, s) VALUES (DATE '2024-01-02', 'x')
f: SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE f PARTITION (y = 1, k) SELECT 'd', ts, NULL, 'b/%' FROM t
m: CREATE TABLE m USING parquet PARTITIONED BY (k) AS SELECT k, n, s FROM t
m: INSERT INTO TABLE m PARTITION (k = 'z') SELECT 1, 'one'
m: SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE m PARTITION (k) SELECT 2, 'two', 'a'
m: SET spark.sql.sources.partitionOverwriteMode=static; INSERT OVERWRITE m PARTITION (k) SELECT 3, 'three', 'b'
out: INSERT OVERWRITE DIRECTORY '${dir}/out' USING csv OPTIONS (header 'true', sep '\t', 'compression' 'gzip')
  SELECT s AS `a b`, x, price, b, d, ts, CAST(ts AS TIMESTAMP_NTZ) AS local, price / 1000000000 AS tiny FROM t ORDER BY id
out: INSERT OVERWRITE DIRECTORY '${dir}/out' USING csv SELECT col, col AS again
  FROM explode(array('a,b', 'q"q', '"', 'a\\', 'a\\,"', ' pad ', ' ', '', NULL, '#c', 'l\nf', 'c\rr', "'", 'é\t'))
out: INSERT OVERWRITE DIRECTORY '${dir}/out' USING csv OPTIONS (emptyValue '', nullValue 'NA') SELECT explode(array('', ' ', NULL, 'NA'))
out: INSERT OVERWRITE DIRECTORY '${dir}/out' USING csv OPTIONS (header true) SELECT k FROM t WHERE id < 0
out: INSERT OVERWRITE DIRECTORY '${dir}/out' USING text OPTIONS (compression 'bzip2') SELECT s FROM t ORDER BY id
v: CREATE TEMPORARY VIEW v (id INT, s STRING, x DOUBLE) USING csv OPTIONS (path 'in.csv', header 'true'); CREATE TABLE v_rows AS SELECT * FROM v
i: CREATE TEMPORARY VIEW i USING csv OPTIONS (path 'typed.csv', header true, inferSchema true); CREATE TABLE i_rows AS SELECT * FROM i
c: CREATE TEMPORARY VIEW c USING csv OPTIONS (path 'typed.csv'); CREATE TABLE c_rows AS SELECT * FROM c
p: CREATE TEMPORARY VIEW p USING parquet OPTIONS (path 'months'); CREATE TABLE p_rows AS SELECT * FROM p
g: CREATE TEMPORARY VIEW g AS SELECT * FROM parquet.`months/month=01`; CREATE TABLE g_rows AS SELECT * FROM g
b: CREATE TEMPORARY VIEW b (n INT, s STRING) USING csv OPTIONS (path 'blank.csv', header true, nullValue 'NA'); CREATE TABLE b_rows AS SELECT * FROM b
j: CREATE TEMPORARY VIEW j (id INT, z STRUCT<l: ARRAY<STRING>>, none DATE) USING json OPTIONS (path 'in.json'); CREATE TABLE j_rows AS SELECT * FROM j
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
    path = os.path.abspath("t #1é.parquet")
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
    differences += differences_of_writes(path)
    assert not differences, "\n".join(differences)


def text_in(folder: str) -> str:
    files = sorted(glob.glob(f"{folder}/part-*"))
    readers = {".gz": gzip.decompress, ".bz2": bz2.decompress}
    return b"".join(readers.get(Path(it).suffix, bytes)(Path(it).read_bytes()) for it in files).decode()


def differences_of_writes(path: str) -> list[str]:
    Path("in.csv").write_text('other,names,here\n1,"a,\\"b",1e3\n2,,\n3,"",-0.5\n4,NULL,7\n5, pad ,1\n')
    Path("typed.csv").write_text("n,1.28,long,day,b,s,none\n007,1.50,1,2024-01-31,TRUE,1,\n-2,3,3000000000,,false,1st,\n")
    Path("in.json").write_text('{"id": 1, "z": {"l": ["a", null]}, "extra": 2}\n{"z": null, "ID": 2}\n')
    Path("blank.csv").write_text('\n \nn,s\n1,\n\n  \n,\n2,""\nNA,NA\n\n')
    for month, flag, rate, day in [("01", "true", "1.5", "2027-01"), ("10", "false", "2", "2027-02")]:
        (partition := Path(f"months/month={month}/flag={flag}/rate={rate}/day={day}")).mkdir(parents=True)
        for file in partition / "a.parquet", partition / "b.parquet._COPYING_", "months/beside.parquet":
            pq.write_table(pa.table({"kg": [int(month)]}), file)
    spark.conf.set("spark.sql.ansi.enabled", "true")
    spark.conf.set("dir", os.path.abspath("theirs"))
    differences = []
    for line in WRITES.strip().replace("\n ", "").splitlines():
        name, script = line.split(": ", 1)
        query = "SELECT 1" if name == "out" else f"SELECT * FROM {name}" + "_rows" * (" VIEW " in script)
        found, wanted = ours(f"{script}; {query}", f"--table=t={path}", "--var=dir=ours"), sparks(f"{script}; {query}")
        problem = difference(found, wanted)
        if name == "out" and not problem and text_in("ours/out") != text_in("theirs/out"):
            problem = f"Tidewater wrote {text_in('ours/out')[:400]!r},\n    and Spark {text_in('theirs/out')[:400]!r}"
        differences += [f"{script[:150]}\n    {problem}"] if problem else []
    # Spark reads Tidewater's folder as its own.
    schema = spark.table("f").schema
    if problem := difference(spark.read.schema(schema).parquet("ours/f").toArrow(), spark.table("f").toArrow()):
        differences.append(f"Spark's reading of the folder: {problem}")
    return differences

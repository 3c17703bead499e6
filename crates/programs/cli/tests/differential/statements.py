"""Compares whole statements with DuckDB: windows, joins, set operations and subqueries, above and below aggregations.

It runs in a scratch folder, beside a cluster. `scans` is a cluster table, and the other tables are files.
"""

import math
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import duckdb
import harness
import pyarrow.parquet as pq

TABLES = {
    "scans": """SELECT i AS id, ['HUB', 'HUB', 'OSL', 'BGO', 'TRD', NULL, 'SVG'][1 + i % 7] AS Depot, (i * 7 % 23)::INT AS route,
        DATE '2027-01-01' + (i % 5)::INT AS day, CASE WHEN i % 11 > 0 THEN i * 37 % 101 END AS weight,
        (i * 13 % 997 / 8)::DECIMAL(9, 2) AS charge, (i % 40) / 4 AS km FROM range(20000) t(i)""",
    "depots": """FROM (VALUES ('HUB', 'south', 900), ('OSL', 'south', 700), ('BGO', 'west', 300), ('TOS', 'north', 70),
        (NULL, 'nowhere', 0)) t(depot, region, staff)""",
    "routes": "SELECT i AS route, 'r' || (i % 4) AS line, i * 1.5 AS toll FROM range(20) t(i)",
    # It is large enough for the client to use several threads.
    "parcels": "SELECT i AS id, (hash(i) >> 1)::BIGINT AS code, (hash(-i) % 5000)::INT AS owner FROM range(600000) t(i)",
}
TOTALS = "(SELECT depot, route, count(*) AS n, sum(weight) AS w, sum(charge) AS c FROM scans GROUP BY ALL)"
DAILY = "(SELECT day, sum(charge) AS c, count(*) AS n FROM scans GROUP BY day)"

# Blank lines separate the statements. The order of the rows is compared if the statement ends with ORDER BY.
STATEMENTS = f"""
SELECT 1 + 1 AS two, 'a' AS a, NULL IS NULL AS yes

SELECT * FROM scans WHERE id < 5

SELECT * FROM public.depots ORDER BY staff DESC LIMIT 3 OFFSET 1

SELECT depot, id * 2 AS twice, twice + 1 AS odd FROM scans WHERE weight = 100 ORDER BY charge DESC, id LIMIT 7

SELECT * EXCLUDE (staff), staff * 2 AS staff FROM depots

SELECT count(*) AS n

SELECT day, count(*) FROM (SELECT d.day, route FROM scans JOIN {DAILY} d ON scans.day = d.day GROUP BY 1, 2) GROUP BY day

SELECT day, sum(m) OVER (ORDER BY day)
FROM (SELECT d.day, route, count(*) AS m FROM {DAILY} d JOIN scans ON scans.day = d.day GROUP BY 1, 2)

WITH t AS {TOTALS} SELECT * FROM t WHERE w > (SELECT max(w) FROM t WHERE depot = 'OSL')

WITH t AS {TOTALS}, d AS {DAILY}
SELECT c FROM t WHERE c < (SELECT max(c) FROM d WHERE n > 1) UNION ALL SELECT c FROM d WHERE c > (SELECT max(c) FROM t WHERE n > 1)

SELECT depot, median(weight), quantile_cont(km, 0.95), quantile_disc(charge, 0.25), median(DISTINCT weight), stddev(km),
count(DISTINCT route), percentile_cont(0.9) WITHIN GROUP (ORDER BY id DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY day),
median(day - DATE '2027-01-01'), GROUPING(depot) FROM scans GROUP BY GROUPING SETS (depot, ())

SELECT median(id), count(*) FROM scans WHERE id < 0

WITH t AS (SELECT id, [(km - 1) * -1] AS x FROM scans WHERE id < 9) SELECT id, (SELECT count(*) FROM t b WHERE b.x < a.x) FROM t a

SELECT min(id), median(km) FROM scans GROUP BY [route % 3, weight % 2], {{'depot': depot}}

SELECT depot, s.w FROM (SELECT depot, quantile_disc({{'w': weight}}, 0.5) AS s FROM scans WHERE weight > 0 GROUP BY 1)

SELECT region, quantile_cont(n, 0.3) AS typical FROM {TOTALS} JOIN depots USING (depot) GROUP BY 1 HAVING median(w) > 0 ORDER BY 2, 1 LIMIT 1

SELECT depot, count(*) FROM scans WHERE id > (SELECT quantile_cont(id, 0.99) FROM scans) GROUP BY 1

SELECT depot, route, median(w) OVER (PARTITION BY depot), quantile_cont(w, 0.25) OVER (PARTITION BY route) FROM {TOTALS}

SELECT depot, stddev(weight), stddev_pop(charge), variance(km), var_pop(id + 1000000), covar_samp(weight, km + weight),
covar_pop(charge, charge - weight), corr(id, id * weight), corr(km, -km) FILTER (WHERE route > 3) FROM scans GROUP BY ROLLUP (depot)

SELECT stddev(weight), stddev_pop(weight), corr(id, weight), bool_or(id > 0), any_value(depot) FROM scans WHERE id < 0

SELECT depot, route, stddev(n) OVER w, var_pop(c) OVER w, corr(w, w + c) OVER w, count_if(n > 124) OVER w, bool_and(n > 124) OVER w
FROM {TOTALS} WINDOW w AS (PARTITION BY depot)

SELECT day, count(DISTINCT (depot, weight, route)), count(DISTINCT (depot, 1)), count_if(id % 2 = 0), bool_and(weight > 0) FROM scans GROUP BY 1

SELECT a, sum(b) FROM (VALUES (1, 2.5), (1, 3), (2, NULL)) v(a, b) GROUP BY ROLLUP (a)

SELECT depot, sum(weight) AS w, rank() OVER (ORDER BY sum(weight) DESC) AS place FROM scans GROUP BY depot

SELECT depot, sum(weight) / sum(sum(weight)) OVER () AS share FROM scans GROUP BY 1

SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY depot ORDER BY c DESC, route) AS k FROM {TOTALS}) WHERE k <= 2

SELECT depot, route, sum(charge) AS c FROM scans GROUP BY 1, 2
QUALIFY dense_rank() OVER (PARTITION BY depot ORDER BY sum(charge)) = 1

SELECT day, sum(c) OVER w AS running, avg(n) OVER (ORDER BY day ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS moving,
c - lag(c) OVER w AS change, lead(n, 2, 0) OVER w AS later, first_value(c) OVER w AS first, ntile(2) OVER w AS half,
percent_rank() OVER w AS share, max(c) OVER (ORDER BY day RANGE BETWEEN INTERVAL '1 day' PRECEDING AND CURRENT ROW) AS peak
FROM {DAILY} WINDOW w AS (ORDER BY day) ORDER BY day

SELECT route, sum(w) OVER (PARTITION BY depot ORDER BY route ROWS 2 PRECEDING) AS w, count(*) OVER () AS n,
count(w) FILTER (WHERE n > 150) OVER (PARTITION BY depot) AS busy FROM {TOTALS}

SELECT depot, GROUPING(depot) AS level, rank() OVER (PARTITION BY GROUPING(depot) ORDER BY sum(charge)) AS place
FROM scans GROUP BY ROLLUP (depot)

SELECT DISTINCT ON (depot) depot, route, c FROM {TOTALS} ORDER BY depot, c DESC, route

SELECT DISTINCT ON (depot) id, depot FROM scans ORDER BY depot, id DESC

SELECT DISTINCT count(*) FROM scans GROUP BY route

SELECT max(n), avg(n), sum(c), count(DISTINCT depot), sum(w) / sum(n) FROM {TOTALS}

SELECT depot, k, sum(n), GROUPING(depot, k) FROM (SELECT *, ntile(3) OVER (ORDER BY depot, route) AS k FROM {TOTALS})
GROUP BY CUBE (depot, k)

SELECT * FROM (SELECT depot, count(*) AS n FROM scans GROUP BY 1 ORDER BY n DESC, depot LIMIT 3) WHERE depot <> 'HUB'

SELECT d.region, t.* FROM {TOTALS} t JOIN depots d ON t.depot = d.depot AND t.route < 3

SELECT * FROM (SELECT depot, count(*) AS n FROM scans GROUP BY 1) FULL JOIN depots USING (depot)

SELECT depot, d.depot, n FROM (SELECT depot, count(*) AS n FROM scans GROUP BY 1) t RIGHT JOIN depots d USING (depot)

SELECT * FROM routes NATURAL JOIN {TOTALS} WHERE toll > 25

SELECT a.day, a.c - b.c FROM {DAILY} a LEFT JOIN {DAILY} b ON a.day = b.day + 1

WITH t AS {TOTALS} SELECT line, t.n FROM t, routes r WHERE t.route = r.route AND depot = 'OSL'

SELECT a.region, b.region FROM depots a CROSS JOIN depots b WHERE a.staff < b.staff

SELECT * FROM depots SEMI JOIN {TOTALS} t ON t.depot = depots.depot

SELECT * FROM depots ANTI JOIN {TOTALS} t USING (depot)

SELECT region, line, count(*), sum(charge) FROM scans JOIN depots USING (depot) LEFT JOIN routes USING (route) GROUP BY ALL

SELECT depot, NULL AS day, count(*) FROM scans GROUP BY 1 UNION ALL SELECT NULL, day, count(*) FROM scans GROUP BY 2

SELECT depot FROM depots UNION SELECT DISTINCT depot FROM scans ORDER BY depot DESC

SELECT depot FROM depots INTERSECT SELECT DISTINCT depot FROM scans

SELECT DISTINCT route FROM scans EXCEPT SELECT route FROM routes

(SELECT sum(weight) AS x FROM scans) UNION ALL (SELECT max(charge) FROM scans) ORDER BY 1

SELECT k, count(*) FROM (SELECT depot AS k FROM scans UNION ALL SELECT region FROM depots) GROUP BY k

SELECT depot, count(*) FROM scans WHERE day = (SELECT max(day) FROM scans) GROUP BY depot

SELECT depot, sum(weight) / (SELECT sum(weight) FROM scans) FROM scans GROUP BY depot
HAVING count(*) > (SELECT avg(n) FROM (SELECT count(*) AS n FROM scans WHERE id > (SELECT min(staff) FROM depots) GROUP BY depot))

SELECT (SELECT depot FROM depots WHERE staff > 1000) AS nothing

SELECT * FROM depots WHERE depot IN (SELECT depot FROM scans GROUP BY 1 HAVING count(*) > 3000)

SELECT * FROM depots WHERE depot NOT IN (SELECT DISTINCT depot FROM scans)

SELECT * FROM depots WHERE NOT (depot IN (SELECT DISTINCT depot FROM scans WHERE depot IS NOT NULL))

SELECT * FROM depots WHERE staff = 0 OR depot IN (SELECT DISTINCT depot FROM scans)

SELECT * FROM depots d WHERE NOT EXISTS (SELECT 1 FROM {TOTALS} t WHERE t.depot = d.depot AND n > staff / 3)

SELECT depot, (SELECT max(n) FROM {TOTALS} t WHERE t.depot = d.depot) AS most,
(SELECT count(*) FROM {TOTALS} t WHERE t.depot = d.depot) AS routes FROM depots d

SELECT * FROM routes WHERE toll > ALL (SELECT staff / 40 FROM depots)

SELECT count(*), sum(km) FROM scans WHERE route IN (SELECT route FROM routes WHERE line = 'r1')

SELECT line, region, count(*) FROM depots d, routes r, scans s WHERE s.route = r.route AND s.depot = d.depot AND toll > 3
GROUP BY ALL

SELECT line, count(*) FROM scans JOIN routes ON km BETWEEN toll AND toll + 2 GROUP BY line

SELECT a.region, b.region, count(*) FROM scans s JOIN depots a ON s.depot = a.depot LEFT JOIN depots b ON weight = b.staff
GROUP BY 1, 2

SELECT count(*) FROM scans s WHERE route IN (SELECT route FROM routes WHERE toll > s.km)

SELECT count(*) FROM scans s WHERE weight NOT IN (SELECT route FROM routes WHERE toll > s.km)

SELECT count(*) FILTER (WHERE depot NOT IN (SELECT depot FROM depots WHERE staff > 1000)),
count(*) FILTER (WHERE 5 IN (SELECT route FROM routes)) FROM scans

SELECT region, count(id) FROM depots LEFT JOIN scans USING (depot) GROUP BY region

SELECT day, count(*) FROM scans WHERE route IN (SELECT route FROM scans GROUP BY 1 ORDER BY sum(charge) DESC, 1 LIMIT 3)
AND day < (SELECT max(day) FROM scans) GROUP BY day

SELECT depot, count(*) FROM scans JOIN (SELECT depot, avg(weight) AS mean FROM scans GROUP BY 1) USING (depot)
WHERE weight > mean GROUP BY depot

SELECT route, sum(n) FROM (SELECT route, count(*) AS n FROM scans GROUP BY 1 UNION ALL SELECT DISTINCT route, 0.5 FROM routes)
GROUP BY route

SELECT count(*) FROM (SELECT DISTINCT a // 2 AS a FROM (SELECT DISTINCT a // 2 AS a FROM (SELECT DISTINCT a // 2 AS a FROM
(SELECT DISTINCT a // 2 AS a FROM (SELECT DISTINCT a // 2 AS a FROM (SELECT DISTINCT id AS a FROM scans))))))

WITH s AS (SELECT 1000 // weight AS q FROM scans WHERE weight <> 0) SELECT q FROM s WHERE q > 900

WITH depots AS (SELECT region FROM depots) SELECT * FROM depots

SELECT x, y, count(*) FROM (SELECT route % 2 AS x, route % 2 AS y FROM scans) GROUP BY GROUPING SETS (x, y)

SELECT count_if((route, depot) IN ((1, 'HUB'), (2, 'OSL'), (3, 'BGO'))), count_if((route, id % 2) NOT IN ((1, 0), (2, 1))) FROM scans

SELECT * FROM parcels QUALIFY row_number() OVER (PARTITION BY owner ORDER BY code DESC) <= 2 ORDER BY id

SELECT owner % 7, count(*), max(gap) FROM (SELECT owner, id - lag(id) OVER (PARTITION BY owner ORDER BY id) AS gap FROM parcels) GROUP BY 1

SELECT count(*), count(a.id), sum(b.owner) FROM parcels a FULL JOIN parcels b ON a.id = b.id + 1000

SELECT * FROM parcels WHERE owner > 10 ORDER BY code LIMIT 9

SELECT DISTINCT ON (owner) owner, id FROM parcels ORDER BY owner, code

SELECT id FROM parcels WHERE id % 1000 = 0 LIMIT 5 OFFSET 500

SELECT count(*) FROM parcels a WHERE code % 1000 NOT IN (SELECT nullif(id, 7) FROM parcels b WHERE b.owner = a.owner AND id < 900)
""".strip().split("\n\n")

REFUSED = {
    "SELECT depot FROM scans JOIN depots ON true": "could mean any of the columns scans.Depot, depots.depot",
    "SELECT depot FROM depots EXCEPT ALL SELECT depot FROM depots": "EXCEPT ALL",
    "WITH RECURSIVE t AS (SELECT 1) SELECT * FROM t": "RECURSIVE",
    "SELECT (SELECT depot FROM depots)": "more than one row",
    "SELECT 1 / (rank() OVER (ORDER BY staff) - 1) FROM depots": "Divide by zero",
}


def run(sql):
    """Returns the result, or else the error message."""
    with tempfile.TemporaryDirectory(dir=".") as folder:
        files = [f"--table={name}={name}.parquet" for name in TABLES if name != "scans"]
        command = [harness.BINARY, "run", sql, *files, "--output", folder]
        done = subprocess.run(command, capture_output=True, text=True, timeout=harness.HANG_TIMEOUT_S)
        return pq.read_table(folder) if done.returncode == 0 else done.stderr


def rows(table, is_ordered):
    number = lambda value: float(value) if isinstance(value, (int, Decimal)) else value
    found = list(zip(*([number(value) for value in column.to_pylist()] for column in table.columns)))
    return found if is_ordered else sorted(found, key=lambda row: [(value is None, value or 0) if not isinstance(value, str) else (2, value) for value in row])


def is_same(ours, theirs):
    return math.isclose(ours, theirs, rel_tol=1e-12) if isinstance(ours, float) and isinstance(theirs, float) else ours == theirs


def check_three_outputs(database):
    """The recipe in docs/guide/output.md, for one output for each grouping set."""
    per = "CASE 0 WHEN GROUPING(depot) THEN 'depot' WHEN GROUPING(route) THEN 'route' ELSE 'weight' END"
    sql = f"SELECT {per} AS per, depot, route, weight, count(*) AS n FROM scans GROUP BY GROUPING SETS (depot, route, weight)"
    harness.tidewater("run", sql, "--output", "totals", "--partition-by", "per")
    for key in ["depot", "route", "weight"]:
        ours = database.sql(f"SELECT {key}, n FROM 'totals/per={key}/*.parquet' ORDER BY 1").fetchall()
        assert ours == database.sql(f"SELECT {key}, count(*) FROM scans GROUP BY 1 ORDER BY 1").fetchall(), key


def main():
    database = duckdb.connect()
    database.execute("CREATE SCHEMA public; USE public")
    for name, sql in TABLES.items():
        database.execute(f"CREATE TABLE {name} AS {sql}; COPY {name} TO '{name}.parquet'")
    harness.tidewater("table", "put", "scans", "scans.parquet")
    check_three_outputs(database)
    with ThreadPoolExecutor(2) as pool:
        outcomes = dict(zip([*STATEMENTS, *REFUSED], pool.map(run, [*STATEMENTS, *REFUSED])))

    mismatches = []
    for sql in STATEMENTS:
        is_ordered = "ORDER BY" in sql.rpartition(")")[2]
        theirs = rows(database.sql(sql).to_arrow_table(), is_ordered)
        ours = outcomes[sql] if isinstance(outcomes[sql], str) else rows(outcomes[sql], is_ordered)
        if len(ours) != len(theirs) or not all(len(a) == len(b) and all(map(is_same, a, b)) for a, b in zip(ours, theirs)):
            mismatches.append(f"{sql}\n  Tidewater: {ours!s:.600}\n  DuckDB: {theirs!s:.600}")
    for sql, words in REFUSED.items():
        if words not in str(outcomes[sql]):
            mismatches.append(f"{sql} must fail with '{words}'\n  Tidewater: {outcomes[sql]}")
    print("\n".join(mismatches + [f"{len(outcomes)} statements, {len(mismatches)} mismatches"]))
    return bool(mismatches)


sys.exit(main())

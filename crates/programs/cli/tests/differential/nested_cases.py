"""Expressions and statements over the table `t` of `nested.py`, grouped by the engine that must agree on them."""

SPARK_EXPRESSIONS = r"""
a; w; m; p; stops; grid; p.city; P.Geo.Lat; t.p.geo; stops.city; m['a']; m[s]; p['city']; get(stops, 0).tags; array(n, 2)[0]
array(n, 2, NULL); array(1.5, n); array(s, 'x'); array(a, a); size(array()); struct(n, s AS label, 1); named_struct('a', a, 'b', p)
size(a); size(m); cardinality(w); array_size(grid); try_element_at(a, 2); try_element_at(a, -1); get(a, n); get(w, -1)
element_at(m, 'b'); element_at(array(n, 7), 2); try_element_at(stops, 1); slice(a, 2, 2); slice(w, -2, 5); slice(a, 1, abs(n))
array_contains(a, n); array_contains(w, 'a'); array_contains(a, 1.0); array_contains(f, 0e0); array_contains(grid, a)
array_position(a, n); array_remove(a, n); array_append(a, n); array_prepend(w, s); array_compact(a); array_distinct(a)
array_distinct(grid); array_min(a); array_max(w); array_max(f); array_min(f); array_min(grid); array_sort(a); array_sort(grid)
sort_array(a); sort_array(w, false); sort_array(f); sort_array(stops); flatten(grid); reverse(a); a || b
array_union(a, b); array_intersect(a, b); array_except(a, b); arrays_overlap(a, b); array_repeat(s, CAST(n AS INT)); array_repeat(a, 2)
array_join(w, '-'); array_join(w, s, '?'); concat_ws('|', w, s, w); sequence(1, n); sequence(n, 20, 7); sequence(9, n, -2)
sequence(d, d + 3); sequence(d, DATE '2024-06-30', INTERVAL 1 MONTH); sequence(ts, ts + INTERVAL 1 DAY, INTERVAL 7 HOUR)
transform(a, x -> x * n + 1); transform(w, (x, i) -> x || i); transform(grid, r -> transform(r, x -> x + size(r) + n))
transform(stops, x -> x.city); transform(a, n -> n + 1); transform(grid, x -> filter(x, x -> x > 1)); transform(a, x -> 'k')
filter(a, x -> x > 0 AND x <> n); filter(w, (x, i) -> i % 2 = 0); exists(a, x -> x > n); NOT exists(a, x -> x = 1); forall(a, x -> x < 3)
map('x', n, 'y', 2); map_from_arrays(array(1, 2), array(s, 'b')); map_from_entries(map_entries(m)); map_keys(m); map_values(m)
map_concat(m, map('z', n)); map_contains_key(m, 'a'); map_filter(m, (k, v) -> v > 1); transform_values(m, (k, v) -> k || v)
transform_keys(m, (k, v) -> k || '!'); split(s, ''); split(s || ',b,,', ','); split('a1b22c', '[0-9]+', n); split(s, 'x*')
regexp_extract_all(doc, '([a-z])"', 1); regexp_extract_all(doc, '[0-9]+', 0)
a = b; a < b; a IS DISTINCT FROM b; p = p; f = transform(f, x -> -x); a IN (array(1), b); a IS NULL; greatest(a, b); least(a, b)
coalesce(a, b, array()); CASE WHEN n > 0 THEN a ELSE array(0.5) END; if(n > 1, p, NULL); nullif(a, b)
CAST(a AS STRING); CAST(m AS STRING); CAST(stops AS STRING); CAST(a AS ARRAY<STRING>); TRY_CAST(w AS ARRAY<INT>)
CAST(m AS MAP<STRING, DOUBLE>); CAST(struct(n, s) AS STRUCT<x: DOUBLE, y: STRING>); CAST(NULL AS ARRAY<MAP<STRING, ARRAY<INT>>>)
to_json(p); to_json(stops); to_json(m); to_json(struct(d, ts, f, s, n > 1 AS big)); get_json_object(doc, '$.a'); get_json_object(doc, '$')
get_json_object(doc, '$.b[1].c'); get_json_object(doc, '$.b'); get_json_object(doc, '$[0]'); json_array_length(doc); json_object_keys(doc)
from_json(doc, 'a BIGINT, b STRING'); from_json(doc, 'MAP<STRING, STRING>'); from_json(to_json(grid), 'ARRAY<ARRAY<DOUBLE>>')
from_json(to_json(stops), 'ARRAY<STRUCT<city: STRING, tags: ARRAY<STRING>>>'); from_json(to_json(struct(d, ts)), 'd DATE, ts TIMESTAMP')
hash(n); hash(s, d, ts, 1, 2.50); hash(a, p, f); hash(CAST(n * 1000 AS DECIMAL(30, 2)), n > 0)
bitmap_bucket_number(n * 32768); bitmap_bit_position(n * 16384); bitmap_count(CAST(s AS BINARY)); assert_true(id >= 0) IS NULL
trunc(d, 'MM'); trunc(ts, 'year'); trunc(d, 'week'); trunc('2024-05-05', 'quarter')
"""

DUCKDB_EXPRESSIONS = r"""
concat(a, b); contains(a, n)
[n, 2]; {'a': n, 'b': [s]}; MAP {'k': n}; a[-1]; len(a); list_value(n); list_contains(a, 1); list_sort(a); list_max(a)
string_split(s || '.b', '.'); generate_series(n, 3); range(n); range(5, n, -2); row(n, 1) = row(n, 1)
list_filter(stops, lambda x: x.city > s); list_transform(a, lambda x: x + n)
json_valid(doc); to_json(m) ->> 'a'; to_json(w) -> 0; to_json(m) ->> 'a' = '1'; json_extract(to_json(grid), '$[0]')
json_extract_string(to_json(w), '$[1]'); to_json(grid) -> 1 ->> 0; ts AT TIME ZONE zone; timezone(zone, CAST(d AS TIMESTAMP WITHOUT TIME ZONE))
(CAST(if(n > 0, '2024-11-03', '2024-03-10') AS TIMESTAMP WITHOUT TIME ZONE) + id * INTERVAL 1 MINUTE) AT TIME ZONE zone
timezone(zone, CAST('2024-11-03 01:30:00' AS TIMESTAMP WITHOUT TIME ZONE)); timezone(zone, CAST('2024-03-10 02:30:00' AS TIMESTAMP WITHOUT TIME ZONE))
"""

SPARK_STATEMENTS = """
SELECT * FROM t
SELECT p.* FROM t
SELECT x.p.city, q.geo.lat FROM (SELECT p, p AS q FROM t) x
SELECT a, count(*), min(b), max(stops), count(DISTINCT w) FROM t GROUP BY a
SELECT f, p, count(*) FROM t GROUP BY ROLLUP (f, p)
SELECT DISTINCT grid FROM t
SELECT a FROM t UNION SELECT b FROM t EXCEPT SELECT array(n) FROM t
SELECT l.id, r.id, l.m, r.stops FROM t l LEFT JOIN t r ON l.a = r.b AND l.id < r.id AND r.id < 50
SELECT l.id, r.id FROM t l JOIN t r ON l.f = r.f WHERE l.id < 20
SELECT id, lag(stops) OVER (PARTITION BY n ORDER BY id), count(*) OVER (PARTITION BY f), max(a) OVER (PARTITION BY s) FROM t
SELECT id, rank() OVER (ORDER BY stops NULLS FIRST), first(a, true) OVER (ORDER BY id), lead(a, 1, array()) OVER (ORDER BY id) FROM t
SELECT id, m FROM t ORDER BY grid DESC NULLS LAST, id LIMIT 40
SELECT a, count(*) FROM t GROUP BY a ORDER BY a NULLS LAST LIMIT 20
SELECT id FROM t WHERE a IN (SELECT b FROM t WHERE n = 1) AND array_contains((SELECT max(a) FROM t), n)
SELECT id, explode(a) FROM t
SELECT id, explode_outer(stops) AS stop FROM t
SELECT id, posexplode(w) FROM t
SELECT id, explode(m) AS (k, v) FROM t
SELECT id, inline(stops) AS (city, tags) FROM t
SELECT n, explode(array(min(id), max(id))) FROM t GROUP BY n
SELECT id, i, x, y FROM t LATERAL VIEW OUTER posexplode(grid) g AS i, x LATERAL VIEW explode(x) h AS y WHERE n > 0 AND y <> 1
SELECT k, sum(v) FROM t LATERAL VIEW explode(m) e AS k, v GROUP BY k
SELECT stop.city, count(*) FROM t, LATERAL explode(stops) AS u(stop) GROUP BY stop.city
SELECT id, (SELECT sum(x) FROM explode(a) AS u(x)) FROM t
SELECT * FROM explode(array(1, 2))
SELECT s, d, bitmap_construct_agg(bitmap_bit_position(id * n * 37)) FROM t GROUP BY ROLLUP (s, d)
SELECT s, bitmap_or_agg(b), bitmap_or_agg(CAST(s AS BINARY)) FROM (SELECT s, bitmap_construct_agg(id * 99) b FROM t GROUP BY s, n) GROUP BY s
SELECT n, sort_array(collect_list(s)), sort_array(collect_set(a)), sort_array(collect_list(id) FILTER (WHERE id < 9)) FROM t GROUP BY n
SELECT n, listagg(s, '>') WITHIN GROUP (ORDER BY id DESC) FROM t GROUP BY n
SELECT s, percentile_approx(id, 0.5), approx_percentile(id, array(0.1, 0.9), 10000) FROM t GROUP BY s
SELECT s, max_by(id, (n, id)), min_by(m, struct(d, id)) FROM t GROUP BY s
SELECT * FROM (SELECT n, s, id FROM t) PIVOT (sum(id) AS total, max(id) AS last FOR s IN ('a', 'b' AS other))
"""

DUCKDB_STATEMENTS = """
SELECT id, unnest(a) + 1 FROM t
SELECT id, x, i FROM t, UNNEST(w) WITH ORDINALITY AS u(x, i)
SELECT id, u.x FROM t LEFT JOIN UNNEST(t.a) AS u(x) ON true
SELECT l.id, x, r.s FROM t l CROSS JOIN UNNEST(l.a) AS u(x) JOIN t r ON r.id = x
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM UNNEST(a) u(x) WHERE x = n)
SELECT * FROM generate_series(1, 10, 3)
SELECT i % 3, count(*), sum(i) FROM range(100000) r(i) GROUP BY 1
SELECT i, count(id) FROM generate_series(-3, 5) g(i) LEFT JOIN t ON n = i GROUP BY i
SELECT i, count(id) FROM t RIGHT JOIN generate_series(-3, 5) g(i) ON n = i GROUP BY i
SELECT id, i FROM t, generate_series(1, n) g(i)
SELECT * FROM generate_series(DATE '2024-01-15', DATE '2025-01-15', INTERVAL 1 MONTH)
SELECT * FROM range(TIMESTAMP '2024-01-03 00:00:00', TIMESTAMP '2024-01-01 00:00:00', INTERVAL '-90 minutes')
SELECT n, string_agg(s, '>' ORDER BY d, id), array_agg(a ORDER BY id DESC), list(DISTINCT s ORDER BY s DESC), count(*) FROM t GROUP BY n
SELECT n, s, array_agg(p ORDER BY d NULLS FIRST, id) FILTER (WHERE id % 2 = 0), median(id), count(DISTINCT d) FROM t GROUP BY CUBE (n, s)
SELECT string_agg(DISTINCT s ORDER BY s), group_concat(n ORDER BY id), array_agg(id) FILTER (WHERE id < 0) FROM t
SELECT array_agg(id), string_agg(s), first(id), mode(n) FROM t WHERE id < 0
SELECT n, first(s ORDER BY id), last(m ORDER BY id), first(id ORDER BY d DESC, id) FILTER (WHERE s = 'a') FROM t GROUP BY n
SELECT n, list(s), first(id) FROM (SELECT * FROM t ORDER BY id DESC) GROUP BY n
SELECT s, mode(least(id, 9)), mode(s) FILTER (WHERE n = 1), count(*) FROM t WHERE s IS NOT NULL GROUP BY s
SELECT s, mode(least(id, 9)), count(*) FROM t GROUP BY ROLLUP (s)
SELECT * FROM (SELECT n, s, d FROM t) PIVOT (count(*) FOR n IN (0, 1, 2))
"""

POSITIONS = "WITH p AS (SELECT size, i % 7 AS part, i * i % 32749 AS n FROM (VALUES (1), (70), (1025), (2045), (2046), (40000)) v(size), range(40000) g(i) WHERE i < size)"
# Ours, and what it means in DuckDB.
EQUIVALENTS = [
    (
        f"""{POSITIONS} SELECT size, sum(bitmap_count(sparse))::BIGINT, bitmap_count(bitmap_or_agg(sparse)), sparse_bitmap_or_count(if(part < 3, sparse, dense))
        FROM (SELECT size, part, sparse_bitmap_agg(n) AS sparse, bitmap_construct_agg(n) AS dense FROM p GROUP BY size, ROLLUP (part)) GROUP BY size""",
        f"{POSITIONS} SELECT size, count(DISTINCT n) + count(DISTINCT (part, n)), count(DISTINCT n), count(DISTINCT n) FROM p GROUP BY size",
    ),
    (
        "SELECT s, sparse_bitmap_or_count(b) FROM (SELECT s, sparse_bitmap_agg(id * 99) b FROM t GROUP BY ROLLUP (s, n)) GROUP BY s",
        "SELECT s, if(s IS NULL, 300, count(*)) FROM t GROUP BY s",
    ),
    (
        "SELECT d, mode(n) FROM t WHERE n IS NOT NULL GROUP BY d",
        "SELECT d, first(n ORDER BY c DESC, n) FROM (SELECT d, n, count(*) c FROM t WHERE n IS NOT NULL GROUP BY ALL) GROUP BY d",
    ),
    (
        "SELECT n, list(s), list(id), first(d) FROM t GROUP BY n",
        "SELECT n, list(s ORDER BY s, id), list(id ORDER BY s, id), first(d ORDER BY s, id) FROM t GROUP BY n",
    ),
]

# A select list, its exit code, and some words of its message.
FAILURES = [
    ("a[1]", 2, "counts from 0 in Spark"),
    ("list_filter(a, (x, i) -> i > 1)", 2, "count from 0"),
    ("p.town", 2, "no field"),
    ("filter(a, x -> x > (SELECT 1))", 2, "inside a lambda"),
    ("upper(a)", 2, "cannot stand for a string"),
    ("a + 1", 2, "cannot take an array"),
    ("CAST(a AS INT)", 2, "cannot be cast"),
    ("coalesce(struct(n, id), struct(id, n))", 2, "no common type"),
    ("explode(m)", 2, "AS (key, value)"),
    ("explode(a), explode(b)", 2, "two generators"),
    ("get_json_object(doc, '$.b[*]')", 2, "wildcard"),
    ("assert_true(id < 9, 'too many')", 1, "too many"),
    ("bitmap_construct_agg(n)", 1, "has no position -1"),
    ("bitmap_count(n)", 2, "bitmap_count"),
    ("element_at(a, 9)", 1, "has no element 9"),
    ("map(n, 1, n, 2)", 1, "key"),
    ("doc ->> 'a'", 1, "is not JSON"),
    ("sequence(1, id * 10000000000)", 1, "too large for the memory cap"),
    ("array_repeat(repeat(s, 10000), 10000)", 1, "too large for the memory cap"),
    ("(SELECT size(list(i)) FROM range(5000000) r(i))", 1, "too large for the memory cap"),
]

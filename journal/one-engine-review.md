# An independent check of the one engine's answers

The [relational planner](one-relational-plan.md), the cutting of stages, the join, sort and window operators, the DISTINCT kernel and decimal arithmetic
were all replaced at once. Someone who wrote none of them looked for wrong answers, and for statements that 0.2.1 ran and that now failed.

## The method

DuckDB was the first reference. A statement of the first three rows below that failed or differed was also run on 0.2.1. That set aside the 2,894 that
both releases refuse and the 521 that both answer alike, and left 40 to read. Tables were made in DuckDB and exported as Parquet.

| What ran | Statements | Found |
|---|---|---|
| DuckDB's tests of joins, windows, subqueries, set operations, CTEs, orders, limits, filters and grouping, and the top folder of DataFusion's tests | about 9,200 | Fault 5 |
| Written by hand after reading the planner: guards, shadowed CTEs, rare types, hundreds of branches | about 120 | Faults 3 and 4 |
| Random subqueries, three deep, that refer to every enclosing query from within joins, windows, limits and set operations | about 2,400 | Fault 2, three times |
| Random trees of joins, windows, unions, limits and shared CTEs on 2M skewed rows, with 3 or 5 workers of 64 MiB. A quarter had a forced second level or reduce-side merge | 414 | Nothing |
| The night's steps but `path`, on 3M realistic rows and 5 workers of 64 MiB | 14 | Nothing. In `join_agg`, `count_if` of only NULLs is 0, as in Spark and 0.2.1, and NULL in DuckDB |
| Strings of 1 MB, many hot long strings, build sides behind filters that a sample cannot judge, CUBEs of eight keys with DISTINCT, `sum(DISTINCT)` of doubles, decimals of 18 nines and hot keys, all on 64 MiB | about 85 | Nothing |
| The order of large results, and self-joins of partitioned folders, CSV and saved tables | 16 | Nothing |
| The fuzzers of statements and of aggregations under faults, with new seeds | 391, and 76 with 28 faults | Nothing |

The other engines' tests were left out where they use lists, `LATERAL`, recursion, external files or tables of over 200,000 rows. A loop ran only once.

## The faults

1. **A subquery took an outer -0 for 0,** so `(SELECT max(1 / o.f + id) FROM u)` had the wrong sign. Its domain is a grouping, and groups merge the two.
   Each outer float now brings a Boolean that says whether it is -0. Grouping by bits would have needed a second kind of key in the aggregation and the join.
2. **"The plan is malformed"** for a union of several stages that was saved, and of which no column was read, as in `WITH c AS (... UNION ALL ... GROUP BY ...) SELECT count(*) FROM c a, c b`.
   The column that a Parquet file needs was added before an exchange that did not have it.
3. **A chain of `UNION`s removed duplicates after every branch,** at two stages each, so 150 branches exceeded the limit of stages. It is now one aggregation.
4. **`SELECT s::INT FROM t LIMIT 1` failed for a bad second row.** A column that can fail is now computed above a limit that does not read it.
5. **`DISTINCT ON` ignored the `ORDER BY` of its subquery,** in 0.2.1 too. That is a common way to take each key's latest row.

## Differences that stay

- Ties, and limits or windows without an order, keep other rows than DuckDB does. These were most of the 40.
- `lead(v, 0, -7) IGNORE NULLS` is NULL for a NULL, as DataFusion's tests expect. 0.2.1 gave the default.
- `LIMIT 1.25` and `INTERVAL '.5 minute'` are now refused. DuckDB, the reference for intervals, refuses the second too.
- Case 463 of the statement fuzzer's seed 1 fails here and in 0.2.1, because its subquery does have two rows. DuckDB returns no rows.
- Of the answers in the relational tests that are as in 0.2.1, 185 are those that the test files record, where the installed DuckDB differs or fails.
  The rest come from collations, writes inside CTEs and tables that the export did not reproduce, from Spark's casts, or from flattened structs.

## Not fixed

- Fifty subqueries such as `(SELECT count(*) FROM u WHERE u.k < t.k + 1)` in one select list need over 255 stages, and ran in 0.2.1. Twenty run. 140 subqueries without outer columns exceed that limit too.
  Each domain is taken from the result of all earlier subqueries. Taking it from below their joins should save stages.
- `SELECT e.id FROM e JOIN t ON e.id = t.s::INT` fails for a bad string even if `e` is empty. 0.2.1 and DuckDB return no rows.
- As in 0.2.1, `SELECT id, 10 // v FROM t ORDER BY id LIMIT 3` fails for a later row, since the result's columns break ties. A column that can fail on the
  right side of a left join is computed for rows without a match. A chain of twenty `FULL JOIN ... USING` is refused for its nested `coalesce`.

## Wrong guesses

The faults were expected where memory is short and values are large, and none was there. All five are in planning, and show on seven rows.
The comparison with DuckDB passed fault 1, because DuckDB has it too. It was found by reading the code, and working out the answer by hand.

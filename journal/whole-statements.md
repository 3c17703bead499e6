# Letting DataFusion plan the whole statement

**The problem.** A query was one aggregation of one table, put together by our own code ([sql-planning.md](sql-planning.md)).
Tried on ordinary questions about the nycflights13 data, it answered 14 of 36: it had no windows, joins, unions or
subqueries. Queries that only picked rows had a second execution path, which only the gateway could reach.

DataFusion has all of those operators. But its planner applies PostgreSQL's rules for names and types while it builds a
plan, and we had just replaced those by Spark's ([spark-semantics.md](spark-semantics.md)).

## Who plans what

Only the last option was built. The others were judged from DataFusion's source.

| Option | Outcome |
|---|---|
| Extend our own planner to joins, windows and subqueries | Rejected. It is most of a SQL planner, with correlation and set operations |
| Use DataFusion's plan as it is, and correct the types afterwards | Rejected. Planning itself fails on `'1' + 2` or `upper(7)`. It also identifies expressions by a text without casts, so `sum(a)` and `sum(CAST(a AS DOUBLE))` clash |
| Wrap every operator as a function that computes Spark's type | Rejected. Spark's types depend on folded constants and on nominal types, and DataFusion passes a function neither |
| **Resolve names first, hide each scalar operation behind an untyped function, and type the plan afterwards** | Chosen |

DataFusion then does the relational work: it separates aggregates and windows from the select list, matches expressions
with GROUP BY, and builds joins and subqueries. The scalar rules did not change, and the random tests against Spark and
DuckDB passed as they were. In the client, each expression is one function that the workers' evaluator computes.

**It did not shrink the code.** We had hoped to delete name resolution. But DataFusion cannot match names in any case, repeat a name in
a select list, use an alias later in its own SELECT, or take a position inside ROLLUP. So a binder remains, and it is larger
than before, because it now knows about joins and enclosing queries.

## Wrong guesses

- We assumed that rewriting a plan's expressions leaves its schemas alone. For a projection, DataFusion derives the types
  again, and then refused our own `negative(x)`. The untyped plan has a traversal of its own for that reason.
- We turned off the logical rule that pushes filters down, since it lets an outer filter see rows that an inner one
  drops. `SELECT q FROM (SELECT 1000 // w AS q FROM t WHERE w <> 0) WHERE q > 900` still divided by zero, because a physical
  rule does the same. Both are off. The price is that a WHERE above a join in the client is applied after that join.
- The exact spelling of a name used to win over other cases. Across a join, `depot` then silently chose `depots.depot` over
  `scans.Depot`. It now wins only within one table.

## Scalar subqueries

`WHERE day = (SELECT max(day) FROM scans)` would have made the client read the whole table, since the workers cannot run a
subquery. So an uncorrelated scalar subquery runs first, and the rest is planned again with its value.

## Aggregates in the client

An aggregate above a window, or as a window function, is computed by DataFusion. Its sums of decimals wrap, so they are
taken in 256 bits and then cast. Its sums of floats are rounded at each step, unlike the workers'. Adapting our own
states to DataFusion's accumulators would close that gap, and was not tried.

## Threads in the client

The client's part ran on one thread, to keep a table's rows in order. ClickBench's queries 24 to 27 pick the first ten rows of a
table by some order, and so ran wholly on that thread. These are seconds on 100 million generated rows and eight cores of a busy machine.
The first column is from a build with overflow checks and less inlining, so it somewhat overstates the gain.

| Query | One reader | Eight readers | DuckDB |
|---|---|---|---|
| 24 | 19.9 | 3.4 | 0.14 |
| 25 | 2.3 | 0.46 | 0.07 |
| 26 | 3.1 | 0.46 | 0.25 |
| 27 | 3.2 | 0.48 | 0.06 |

DataFusion now gets a thread for each 2 MiB of input and each 256 MiB of memory, so small results and a gateway's default limit still
get one. A table is read in partitions only below a sort, a join, an aggregation or an ordered window, where its order cannot show.

These options were judged from DataFusion's source, and not built:

| Option | Why not |
|---|---|
| Prune row groups by the top K's current threshold | It would close most of the gap in 24, 25 and 27, whose table is sorted by the key. It needs the filter pushdown that is off here, as explained above |
| Run a top K of rows on the workers, as a grouping by every column | It shuffles every row that passes the filter |
| DataFusion's `WindowTopN` rule, for `row_number() <= k` | It needs a plain comparison, where ours are opaque functions. It also keeps a heap for every partition in memory, where a sort can spill |

The same benchmark showed that every split of a Parquet file decodes the whole footer. For one file of 6 GB, `count(*)` spent most of
0.75 s on that. Decoding each column chunk from a slice of the buffer brought it to 0.28 s. The cost is still quadratic in a file's size.

The benchmark's generator was wrong at first. DuckDB's `hash(i, salt)` gave related low bits for different salts, so two columns of 100
values made 2,500 groups. `EXPLAIN` showed it.

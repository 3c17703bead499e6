# Ordering joins

**The problem.** Joins ran in the order in which they were written, and a key inside an OR or beside a subquery was missed. At scale 5, 9 of TPC-H's 22 queries gave
an answer, and 62 of TPC-DS's 99. Sixteen timed out in a cross product.

**The choice.** Only the tables' numbers of rows are known. So a filter keeps a fixed share, and a key has as many values as the smallest table among those that it is equal to.
That keeps TPC-H 5 from joining customers to suppliers on their nation. The pair with the smallest result is joined next. An exhaustive search was not built,
because it would only be exact about these guesses. The planner chooses build sides and broadcasts later, from samples.

**The result,** by `bench/tpc.py`, with six workers of 256 MiB and one core against DuckDB 1.5.5 with six threads. Each is one run, on eight free cores of a busy machine.
The passes were written together, and were not timed one by one.

| | Right | Geometric mean of the time over DuckDB's | Worst |
|---|---|---|---|
| TPC-H, scale 5 | 22 of 22 | 2.5 | 4.9, for query 2 |
| TPC-H, scale 1 | 22 of 22 | 4.4 | 8, for query 11 |
| TPC-DS, scale 1 | 99 of 99 | 5.3 | 12, for query 37 |

The target of 1.5 is missed. No query took less than 0.18 s, where DuckDB often needs 0.04, so at scale 1 the fixed cost of a statement decides. The front end takes at most 82 ms of it.
The only cross products left are those that the queries ask for.

[Later work](faster-joins.md) delays the joins that only look rows up, and aggregates only the groups that a join needs.

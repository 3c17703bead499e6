# A check of the shortcuts, changes and names

**The problem.** One day added shortcuts for short queries, MERGE, nested values, views and macros, each by another author. A reviewer who wrote none of it had half an hour.

**Method.** I read the changes and wrote statements at the edges of their conditions. They ran through one long-lived gateway on three workers of 256 MiB,
and in DuckDB. The largest table had 400,000 rows, with NULLs, NaN, unsigned numbers, decimals and four kinds of timestamp. Rows were compared without their order.

| What | Statements | Result |
|---|---|---|
| Extremes, LIMIT bounds, pruning by keys, simpler aggregates, percentiles, `dense_rank` | 178 | 174 equal. In 2, the rows that I looked at differ only in a double's rounding. 2 cast fractions to INT, which truncates here, as in Spark |
| Random chains of inner and outer joins, over aggregates too | 450 | All equal |
| A file written four times, and read before and after its sample may be kept | 24 | All equal |
| 52 changes, each on a cluster's table and on a partitioned Delta table | 104 | 88 equal, 8 refused, 2 truncate, 6 show fault 1 |
| Nested values, UNNEST, ordered aggregates, PIVOT, views and macros | 93, and 29 by hand | Faults 2 to 4, and the refusals below. 6 had no reference, by my mistake |
| A read-only user | 33 | Every write was refused |

**Faults.**

1. `UPDATE t SET n = unnest([1, 2]) WHERE id < 9000` committed, and turned 222 rows into 444. A change's values become a select list, which another author taught to take generators. It is now refused, in MERGE too.
2. With `one()` defined as `1`, `ORDER BY one()` and `GROUP BY one()` meant the first column. There, such a number now gets a plus sign.
3. A lambda in a macro captured its caller's column: `f(a, v) AS transform(a, x -> v)`, called as `f([1, 2], x)`, gave `[1, 2]`. A lambda is now refused there. One that read its own variable already was, so renaming the variables is left for later.
4. A macro could be named `unnest` or `explode`.

**Wrong guess.** I expected the faults in the shortcuts. All four were where two features meet through text or syntax.

**Still refused, though DuckDB runs them.** `schema.table.column` outside `public`; `JOIN UNNEST(a) ... ON` a condition, with a misleading message; `s.*` of a view's struct;
`s.x` after `GROUP BY s` or `USING (s)`; a field of a macro's parameter; `WITH ... DELETE`; `SET n = DEFAULT`.

**Not checked.** Iceberg, deletion vectors, zones other than UTC, bitmaps, temporary tables and the shell. I did not confirm in the plans that each shortcut was taken, and the tables may be too small for hot build keys and a divided `dense_rank`. Only one statement was compared with 0.2.1.

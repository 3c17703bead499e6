# Bugs found by the differential test

A seed is that of `tests/differential` as it was when the bug was found.

| Seed | What happened | Cause | Guarded by |
|---|---|---|---|
| 12 | **A wrong answer**: `max` of a wide decimal gave 0 for a group of NULLs | Decimals of over 18 digits are compared as byte strings, and the conversion dropped their NULLs | `numbers.slt` |
| 28, 134 | "One group is too large" for groups of a few hundred bytes, with several grouping sets | Emptied tables kept their memory, so another set's table overflowed on every pass, and every pass was cut alike. Idle tables now give way, a pass starts with new tables, and each pass takes half as much at a time | Seed 134, which every run includes |
| 74 | `coalesce(binary, NULL)` was refused | DataFusion finds no common type for the two | `crates/sql/tests/dialect.rs` |
| 536 | ORDER BY with LIMIT refused rows that the same query without LIMIT took | Each group task's own top-k sorter has a tenth of its memory. Rows too large for it now pass it by | `aggregates.slt` |
| 1323, 3369 | **A worker of 48 MiB held 48.1 MiB** | The code of expressions stayed resident: see [sql-planning.md](sql-planning.md) | `the_code_of_many_expressions_stays_within_the_cap` |
| by hand | **`repeat('a', n)` took a worker of 64 MiB to 80.5 MiB** | A batch's strings are made before their size is known. See [growing-expressions.md](growing-expressions.md) | `strings_that_grow_stay_within_the_cap` |

Seed 285 failed rightly: it had values of 20 kB in seven string columns, in a task of 2 MiB. The test
now gives long values the memory that they need.

**Reviewed.** The refusal was right, since 140 kB is over the 128 KiB that a record may take there. But the change also
stopped trying long values in small tasks, where a wrong answer or a needless refusal would have gone unseen. Those cases
now run a second time in 2 MiB. They must be exact, or be refused with the cause named, and a refusal counts only if the
longest values of the columns that the query names add up to more than a record. Of seeds 200 to 599, one was refused.

# Bugs found by the differential test

A seed is that of `tests/differential` as it was when the bug was found.

| Seed | What happened | Cause | Guarded by |
|---|---|---|---|
| 12 | **A wrong answer**: `max` of a wide decimal gave 0 for a group of NULLs | Decimals of over 18 digits are compared as byte strings, and the conversion dropped their NULLs | `numbers.slt` |
| 28, 134 | "One group is too large" for groups of a few hundred bytes, with several grouping sets | Emptied tables kept their memory, so another set's table overflowed on every pass, and every pass was cut alike. Idle tables now give way, a pass starts with new tables, and each pass takes half as much at a time | Seed 134, which every run includes |
| 74 | `coalesce(binary, NULL)` was refused | DataFusion finds no common type for the two | `crates/query/sql/tests/dialect.rs` |
| 536 | ORDER BY with LIMIT refused rows that the same query without LIMIT took | Each group task's own top-k sorter has a tenth of its memory. Rows too large for it now pass it by | `aggregates.slt` |
| 1323, 3369 | **A worker of 48 MiB held 48.1 MiB** | The code of expressions stayed resident: see [sql-planning.md](../sql-planning.md) | `the_code_of_many_expressions_stays_within_the_cap` |
| by hand | **`repeat('a', n)` took a worker of 64 MiB to 80.5 MiB** | A batch's strings are made before their size is known. See [growing-expressions.md](../growing-expressions.md) | `strings_that_grow_stay_within_the_cap` |
| by reading | **Sums over columns that are zero at first took a worker of 64 MiB to 103 MiB** | A table's capacity was granted while its groups were narrow. Emptied and widened, it filled to that capacity again. It now starts afresh | `groups_that_widen_late_stay_within_the_cap` |
| by reading | **16 sums of doubles of every size took one to 70 MiB** | The map sized its steps for a lane to an aggregate, and such a sum takes 45. It now counts the limbs that the values touch | `sums_of_doubles_of_every_size_stay_within_the_cap` |
| by hand | **A CUBE of 12 keys over 300 rows had not ended after 80 s** | A set's table takes 16 KiB, and its array for small keys up to 128 KiB, so the tables drove each other out. Dividing the overflow by key left every set in every part. It is now divided by set first, and the array waits until enough records have come. Under 6 s | `the_largest_cube_ends_within_the_cap` |

Seed 285 failed rightly: it had values of 20 kB in seven string columns, in a task of 2 MiB. The test
now gives long values the memory that they need.

**Reviewed.** The refusal was right, since 140 kB is over the 128 KiB that a record may take there. But the change also
stopped trying long values in small tasks, where a wrong answer or a needless refusal would have gone unseen. Those cases
now run a second time in 2 MiB. They must be exact, or be refused with the cause named, and a refusal counts only if the
longest values of the columns that the query names add up to more than a record. Of seeds 200 to 599, one was refused.

**Reviewed again.** That sum also counted a column where WHERE or GROUP BY named it, which adds nothing to a record, so a
key always counted twice. Both are now left out. Seeds 9000 to 9599 pass, with two right refusals.

## Other changed tests, reviewed

| Change | Verdict |
|---|---|
| `integer_sums_never_wrap` dropped NULL values under DISTINCT | Right that the counter never sees them, but it lost the group that has only NULLs. They are back, and pass the counter by as they do at the map |
| `refusals_say_why` lost `repeat('a', i)` and `lpad(depot, 1000000)` | As strict. Both forms are now answered, and checked by value. Five that cannot fit must still fail, and real workers' peaks are read |

## Tried, and sound

The rollup of 4 million rows agreed with DuckDB when one shipment made 70% of the rows and none of the sample, and when
a task had 2 MiB, on one worker and on five with two levels. Reading `pages.rs` and `ring.rs` found no fault.

## A CUBE of 12 keys with hot distinct values

Over 10,000 rows, on one worker of 64 MiB, it had not ended after 400 s. The guess was that the combiner looks through all
8,192 streams whenever a table needs room. It did, but that was only a quarter of the profile. There were two causes more.

- **Sheaves of two rows.** Their number came from the count of records, nearly all of which were the hot values' pairs.
  Each sheaf then visited 4,096 tables. Small sheaves are now counted together.
- **Every bucket held every set,** so each span of the group stage made 4,096 tables, overflowed, and took the worker to
  63.4 MiB. With 128 sets or more, each now has only a stretch of the hash space, and a bucket meets about a hundred.

It now makes its 36.5 million rows in 33 s on a busy machine, within 53.3 MiB. Guarded, at a tenth of the size, by
`the_largest_cube_counts_distinct_values_of_which_some_are_hot`.

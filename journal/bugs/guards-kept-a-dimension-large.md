# A guarded condition no longer shrank a dimension

Bug 163, caused by [the fix of bug 133](guards-across-joins.md).

**How it showed.** `JOIN dim d ON f.k = d.k AND d.k * 2 < 100` was refused because all of `dim` did not fit in memory. Release 0.2.0 loaded 50 rows of it.

**Cause.** The multiplication can overflow, so the condition waited for the key that was written before it.

**Fix.** It still waits, but `fails(c) OR c` is applied early. The new function `fails` finds the rows for which a condition fails by halving the batch. Those
rows stay, and fail the job only if they reach the condition in its place. Pruning looks through the copy. A cluster that is not finalized may have workers
without the function, so the client replaces it by false, and the condition can fail early as in 0.2.0.

**Test.** `crates/query/sql/tests/guards.rs`, and `guards` in `crates/programs/cli/tests/slt`.

**Cost.** Such a condition is evaluated twice before the join and once after it, and many times in a batch with rows that fail. A dimension holds the columns that it reads.

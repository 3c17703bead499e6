# A guarded equality was no longer a join's key

Bug 164, caused by [the fix of bug 133](guards-across-joins.md).

**How it showed.** `ON f.region = d.region AND CAST(f.code AS BIGINT) = d.id`, with three regions, 1.2 million rows and a dimension of 100,000, had not ended
after 25 s. Release 0.2.0 took 0.3 s.

**Cause.** The cast can fail, so the second equality was tested after the join, for every pair of rows of a region.

**Fix.** It is a key again. On the workers, a side is NULL where it [fails](guards-kept-a-dimension-large.md). An earlier mark join pairs only those rows,
and computes the side again for a pair that passes the guards, so the job fails exactly if it needs such a row. The client first runs its plan with the keys
and discards the rows. If such a key fails, it runs the plan that tests them after the join, and otherwise the first again. At first any failure on a
value chose the slow plan, so a statement could take hours to report it (bug 205). Both also protect
[a join's only key](guards-of-a-sole-key.md) from a condition on both sides.

**Test.** `crates/query/sql/tests/guards.rs`, and `guards` in `crates/programs/cli/tests/slt`.

**Cost.** Only for such a key: the workers scan the dimension once more for each side that can fail. For the larger side, they hold its earlier keys and the
guards' columns a second time, which counts towards the limit on dimensions. The client's part takes twice as long, and is quadratic if a key does fail.

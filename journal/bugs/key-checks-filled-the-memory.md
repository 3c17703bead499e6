# The check of a join's key left no room for its dimension

Bug 200, caused by [the fix of bug 164](guards-made-a-join-quadratic.md).

**How it showed.** `ON a.id = b.id AND a.day * 2 = b.day * 2` was refused as too large for a dimension of 220,000 rows at 64 MiB. Release 0.2.0 answered it.

**Cause.** The second key can overflow, so its check held the dimension's first key a second time. A cluster that is not finalized loaded that copy too,
although it cannot use it.

**Fix.** A job that is refused with its checks is planned again without them, and so is every job for a cluster that is not finalized. Its keys can then
fail for a row that has no match, as in 0.2.0. That is part of [bug 162](guards-of-a-sole-key.md).

**Test.** `a_dimension_that_fits_only_once_can_have_a_second_key_that_may_overflow` in `crates/programs/cli/tests/commands/pipelines.rs`, and
`crates/query/sql/tests/guards.rs`.

**Cost.** Such a job is planned twice.

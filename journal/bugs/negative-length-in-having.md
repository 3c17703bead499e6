# HAVING took `left` with a negative length for a prefix

Bug 418, found by trying to break the fix of [bug 416](rounded-key-in-having.md), which let it through again. 0.2.0 answers it too.

**How it showed.** `SELECT left(s, '-1') AS s … GROUP BY ROLLUP (1) HAVING left(s, '-1') = 'ab'` gave a row for `abc`. Spark and DuckDB give none.

**Cause.** Any literal passed for a length with which a second call changes nothing. `-1` is no literal, but `'-1'` is, and each call takes one more character away.

**Fix.** Only a number without a sign passes. Otherwise the condition is refused, as in [bug 406](hidden-alias-in-having.md).

**Test.** `grouping_sets` in `crates/programs/cli/tests/slt`.

**Cost.** A harmless string, as in `left(s, '2')`, is refused there too.

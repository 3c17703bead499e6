# A field of a struct in GROUP BY was refused

Bug 1210, found by an independent model tester, in [the check of short queries](../sql-check-short-queries.md).

**How it showed.** `SELECT s.x FROM t GROUP BY s`, and so `s.*`, said that `s.x` must be in GROUP BY.

**Cause.** A table lists each field as a column of its own, so that a scan reads only that one.

**Fix.** Outside aggregates, such a field is taken from the nearest key that contains it.

**Test.** `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** None.

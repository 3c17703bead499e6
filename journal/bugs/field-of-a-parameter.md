# A macro could not read a field of its parameter

Bug 1213, found by an independent model tester, in [the check of short queries](../sql-check-short-queries.md).

**How it showed.** `CREATE MACRO city(a) AS a.city` said that `a.city` is not a parameter.

**Cause.** Only a whole name could be a parameter, and a field after a subscript counted as a name.

**Fix.** The first part of a name is the parameter, and a field is never one.

**Test.** `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** None.

# `dbt.datediff` counted an hour too many from a local time to an instant

Bug 2760, found by an independent model tester of lake tables and dbt.

**How it showed.** In the Spark dialect, 01:59 local time and the instant one minute later were 61 minutes apart if the clocks changed between them.

**Cause.** The fix of bug 2258 finds the change of the clocks by adding the local difference to the start. A local start has no such change.

**Fix.** Both arguments get their common type first.

**Test.** `dbts_datediff_takes_a_local_time_beside_an_instant_for_an_instant` in `tools/reproductions/dbt_writes.py`.

**Cost.** The macro's SQL is twice as long.

# In the Spark dialect, `dbt.datediff` counted local time

Bug 2258, found by an independent model tester of the connectors.

**How it showed.** Two instants that were 60 minutes apart gave 120 in spring, and 0 in autumn.

**Cause.** Spark's `timestampdiff` compares local times.

**Fix.** For hours and less, the macro adds the change of the clocks, which it finds with `timestampadd`.

**What was rejected.** The difference of `unix_micros` is right only for instants, and a macro does not know its arguments' types. A first version still gave 23 hours between two dates.

**Test.** `dbts_datediff_counts_the_time_that_has_passed` in `tools/reproductions/dbt_writes.py`.

**Cost.** A longer expression.

# A script's alert outlasted its successful second run

Bug 871, found by an independent model tester of release 0.3.0.

**How it showed.** A failed step that filled a temporary table, or spelled its table in another case, paged until someone dismissed it.

**Cause.** Alerts were keyed by the exact name, and a temporary table has a new one in each run.

**Fix.** A temporary table is no destination. From format 13 on, a write ends its table's alerts in any case.

**Test.** `a_script_that_succeeds_at_its_second_try_leaves_no_alert` in `tools/reproductions/monitoring.py`.

**Cost.** None.

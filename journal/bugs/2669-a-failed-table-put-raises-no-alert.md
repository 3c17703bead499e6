# A failed `table put` raised no alert

Bug 2669, found by an independent model tester of the operator's tools.

**How it showed.** A load met a bad row and exited with 1, and the page said "All is well".

**Cause.** The command told the cluster of no statement.

**Fix.** It is a statement without a job, with a lease, so a killed one raises an alert too.

**Test.** `only_a_change_of_rows_ends_the_alert_of_a_failed_write` in `tools/reproductions/records.py`.

**Cost.** One log entry for each `table put`.

# The alert of a failed write ended although no row had changed

Bug 3064, found by an independent model tester of the operator's tools.

**How it showed.** An INSERT failed. Then a DELETE exited with 4 for late input, and its retry deleted nothing. Or an export of no rows succeeded. Both ended the alert.

**Cause.** The alert of the unconfirmed request replaced that of the failed one, and an unconfirmed alert ends with any success of its own request. An export counted as idle only if it had found its receipt.

**Fix.** An unconfirmed write replaces only its own request's alert. An export of no rows to a Delta table, or with `--replace-partitions`, reports that it has left its output as it was.

**Test.** `neither_a_late_idle_change_nor_an_empty_export_ends_the_alert_of_a_failed_write` in `tools/reproductions/records.py`.

**Cost.** A destination can have two alerts for longer.

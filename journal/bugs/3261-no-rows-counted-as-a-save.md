# An INSERT of no rows counted as the table's last save

Bug 3261, found by an independent model tester of the operator's tools.

**How it showed.** It refreshed `table_saved_timestamp_seconds`, so an empty feed raised no alert.

**Cause.** The gateway skipped only statements that had counted their affected rows as zero, which an INSERT does not count.

**Fix.** The catalog knew already that such a job changes no row, and from format 15 on records that count. The client does so for a tiny insert.

**Test.** `a_write_of_no_rows_is_not_the_tables_last_save` in `tools/reproductions/monitoring.py`.

**Cost.** None.

# `partitions(t)` and a scan of `t` saw different inserts

Bug 609, found by an independent model tester of recorded histories.

**How it showed.** A saved query counted more rows than its `partitions(t)` had.

**Cause.** The leader listed the table's files when it accepted the job.

**Fix.** The leader lists them only for a statement with one table, and no view, macro or `partitions`. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** Other statements send their lists of files, so their log entries are larger.

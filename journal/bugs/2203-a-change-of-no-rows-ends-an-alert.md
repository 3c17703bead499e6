# COMMENT ON and VACUUM ended the alert of a failed write

Bugs 2203 and 2208, found by an independent model tester of the operator's tools.

**How it showed.** The page said "All is well" while the night's rows were still missing.

**Cause.** An alteration of a cluster table reached the catalog as a replacement, and any statement that succeeded on a lake table counted as a write.

**Fix.** An alteration says that it affects no rows. On a lake table, only a change of rows or a RESTORE counts, and not VACUUM, OPTIMIZE, ALTER or DROP.

**Test.** `only_a_change_of_rows_ends_the_alert_of_a_failed_write` in `tools/reproductions/records.py`.

**Cost.** Altering even a tiny cluster table now takes a job.

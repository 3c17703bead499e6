# Of two overlapping first runs, one erased the other's rows

Bug 2260, found by an independent model tester of the connectors.

**How it showed.** Two runs of a new appending model both exited with 0, and the table had the rows of the later one.

**Cause.** dbt lists its tables once, at its start, and a first run was `CREATE OR REPLACE`.

**Fix.** It is a plain `CREATE TABLE`. The later run fails, and its retry appends. That also guards against a wrong listing, as in [2250](2250-refused-listing-hides-a-table.md).

**What was rejected.** The model cannot simply append, because its SQL was compiled while `is_incremental()` was false.

**Test.** `a_first_run_replaces_no_table_that_dbt_has_not_listed` in `tools/reproductions/dbt_writes.py`.

**Cost.** The later run must be retried.

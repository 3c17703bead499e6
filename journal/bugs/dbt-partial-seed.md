# A failed seed left part of its rows

Bug 853, found by an independent model tester of the clients and connectors.

**How it showed.** A bad cell in row 700 left 500 of 1,000 rows.

**Cause.** dbt's own seed materialization empties the table and inserts batches, and counts on a transaction.

**Fix.** The adapter's own loads a temporary table, and publishes it with one `CREATE OR REPLACE`. See [the design](../dbt-publication.md).

**Test.** `a_dbt_seed_that_fails_leaves_no_part_of_its_rows` and `a_dbt_seed_is_stored_exactly_or_not_at_all` in `tools/reproductions/connectors.py`.

**Cost.** The rows are written twice.

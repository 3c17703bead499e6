# A JDBC batch of CREATE OR REPLACE ran once

Bug 1271, found by an independent model tester of the clients and connectors.

**How it showed.** Three replacements that each add 1 added 1.

**Cause.** The driver sends a batch without parameters as one execution. The gateway refused that only for inserts and changes.

**Fix.** `CheckedQuery::is_cumulative` decides both the refusal and the description, after binding, so it sees through views.

**Test.** `a_jdbc_batch_that_replaces_a_table_from_itself_is_refused` in `tools/reproductions/connectors.py`.

**Cost.** None. An empty batch of other DDL still runs once, since the driver sends exactly what it sends for a plain statement.

# A failed dbt model lost its table

Bug 852, found by an independent model tester of the clients and connectors.

**How it showed.** An incremental model that became a view, with a mistake in its SQL, lost all its history.

**Cause.** The adapter dropped a relation of the other kind before it built the new one.

**Fix.** It builds on the side, exchanges the names, checks that the new relation can be read, and only then drops the old one. See [the design](../dbt-publication.md), which says what a kill can still leave.

**Test.** `a_dbt_model_that_fails_keeps_its_old_table` and `a_dbt_model_changes_between_a_table_and_a_view` in `tools/reproductions/connectors.py`.

**Cost.** Four more statements when a model changes its kind.

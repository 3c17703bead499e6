# An edited seed was rounded to its old type

Bug 860, found by an independent model tester of the clients and connectors.

**How it showed.** After 1.5 was edited to 1.25, `dbt seed` stored one decimal place.

**Cause.** A reload kept the table, whose scale came from the first file.

**Fix.** Every load replaces the table, with types from the present file.

**Test.** `a_dbt_seed_that_is_edited_keeps_its_digits` in `tools/reproductions/connectors.py`.

**Cost.** An edit can change a column's type, unless `column_types` fixes it.

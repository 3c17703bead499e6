# dbt found no columns in a source with a quoted identifier

Bug 1364, found by an independent model tester of the clients. The fix that gave a missing table no columns caused it.

**How it showed.** A model that added up all columns of the source `"Order Lines"` succeeded with 0.

**Cause.** `get_columns_in_relation` took a table for missing unless `information_schema.tables` had the identifier's very text.

**Fix.** It is missing only if DESCRIBE also says so.

**Test.** `dbt_finds_the_columns_of_whatever_a_model_can_read` in `tools/reproductions/connectors.py`.

**Cost.** One more statement for a table that is not listed.

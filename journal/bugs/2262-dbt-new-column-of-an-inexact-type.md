# A new column did not get the model's type

Bug 2262, found by an independent model tester of the connectors.

**How it showed.** A column of nanoseconds was added with microseconds, and a field with a space was a syntax error.

**Cause.** The adapter cast to the text of DESCRIBE, which has no unit and no quotes.

**Fix.** A new column comes from the model's own query, without a cast. Other casts name an Arrow type exactly.

**Test.** `dbt_adds_a_column_of_any_type_that_a_first_run_takes` in `tools/reproductions/dbt_columns.py`.

**Cost.** None.

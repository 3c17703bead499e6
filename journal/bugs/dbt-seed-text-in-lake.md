# A seed lost the zeros of its text in a lake table

Bug 1031, found by an independent model tester of the clients.

**How it showed.** 02134 became 2134 in a `STRING` column.

**Cause.** dbt had inferred a number, which the adapter printed anew.

**Fix.** The adapter also reads the file as text, and uses that for text columns.

**Test.** `a_seed_keeps_its_text_in_a_string_column_of_a_lake_table` in `tools/reproductions/connectors.py`.

**Cost.** A seed is read twice.

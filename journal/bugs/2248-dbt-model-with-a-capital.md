# A model with a capital could run only once in a folder

Bug 2248, found by an independent model tester of the connectors.

**How it showed.** The second run of `Orders` failed with "the select list is empty".

**Cause.** The adapter compared the name with a listing in lower case, and took the table for one without columns.

**Fix.** One lookup compares all names in any case. An increment takes its table's columns from a query of it, which fails if there is none.

**Test.** `dbt_keeps_earlier_rows_however_its_names_are_spelled` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.

# Flight SQL's catalog listed a struct's fields as columns

Bug 4165, found by an independent model tester of [the fix of 4034](4034-keys-became-columns.md). 0.4.0 has it.

**How it showed.** For a table of files with a struct `s`, GetTables gave `s.a` as a column, where `SELECT *` and DESCRIBE did not.

**Cause.** It passed on the schema that scans use, which lists fields. The web page and DESCRIBE already left those out.

**Fix.** So does GetTables. It costs nothing.

**Test.** `flight_lists_no_field_as_a_column` in `tools/reproductions/mixed_shapes.py`.

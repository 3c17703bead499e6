# An INSERT stored NULL for an Iceberg column with a default

Bug 746, found by an independent model tester of lake tables.

**How it showed.** A column that was left out got NULL, where Spark stores 7.

**Cause.** Only Delta looked at defaults.

**Fix.** As in Delta, an insert into such a table must give every column.

**Test.** `an_insert_honors_an_iceberg_columns_write_default` in `tools/reproductions/lakes.py`.

**Cost.** Those statements are refused.

# A NULL struct passed the NOT NULL of its field

Bug 751, found by an independent model tester of lake tables.

**How it showed.** Spark could no longer rewrite the file that had the row.

**Cause.** Arrow allows a NULL under a NULL parent, and Delta's Spark does not.

**Fix.** In a Delta table's layout, a struct with a required field is required itself.

**Test.** `a_null_struct_does_not_pass_not_null_of_its_delta_field` in `tools/reproductions/lakes.py`.

**Cost.** Like Spark, Tidewater cannot rewrite a file that already has such a row, unless the statement removes it.

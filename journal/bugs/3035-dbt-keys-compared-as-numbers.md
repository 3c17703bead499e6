# A merge overwrote the key '007' with the number 7

Bug 3035, found by an independent model tester of the connectors.

**How it showed.** A model's key had been text, and now was an integer. dbt exited with 0, and the row of '007' was gone. A snapshot saw no change from '01' to 1.

**Cause.** MERGE casts what it stores, but its ON compares in a common type. So do the joins of a snapshot.

**Fix.** A merge's keys, and all columns of a snapshot, get the table's types first.

The first attempt cast every column. That would have stored a CSV file's `1.10` as `1.1`, since only a bare column is stored as it is written. For the same reason no cast gives the text of such a key, so a compared
column of text takes only whole numbers, dates and text, and refuses the rest.

**Test.** `dbt_compares_new_rows_in_the_tables_types` in `tools/reproductions/dbt_columns.py`.

**Cost.** A fraction, a time or a boolean for a column of text that is compared, or in a run that changes the columns, needs a cast in the model.

**The rest of it (3100).** The rewrite for a change of columns casts every column, and was left as it was. A tester of the fix showed that it overwrote the key '1.1' with the row of `1.10`. It now refuses the same casts, and the same test shows that.

# A renamed Iceberg column got a dropped column's values

Bug 739, found by an independent model tester of lake tables.

**How it showed.** After `kg` was dropped and `kg_new` renamed to `kg`, an imported file gave the old values.

**Cause.** The first name of the mapping that the file had was taken, and their order is arbitrary.

**Fix.** The file's last such column is taken, as in Spark and PyIceberg.

**Test.** `a_renamed_iceberg_column_does_not_get_a_dropped_ones_values` in `tools/reproductions/lakes.py`.

**Cost.** None.

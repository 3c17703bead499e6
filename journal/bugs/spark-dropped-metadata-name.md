# The plug-in read a dropped column in place of Iceberg's metadata column

Bug 460, found by comparing the plug-in with Spark alone.

**How it showed.** An Iceberg table had a column named `_pos` or `_spec_id`, which was then dropped. `sum(_pos)` added up the dropped column's values, where
Spark adds the rows' positions.

**Cause.** The plug-in took a column for a stored one if any of the table's schemas had its name, and the old files still had that field.

**Fix.** A column with the name of one of Iceberg's metadata columns is left to Spark.

**Test.** `test_a_metadata_column_is_not_read_from_a_dropped_column_of_its_name` in `spark/tests/test_table_formats.py`.

**Cost.** None.

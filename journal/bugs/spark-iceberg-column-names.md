# The plug-in read an Iceberg column as NULL if its name had a space, a hyphen or a leading digit

Bug 18 of the audit of `bdc434ae`.

**How it showed.** Sums of such a column were NULL, its groups became one, and a filter on it dropped every row.

**Cause.** Iceberg stores `depot name` as `depot_x20name`, and finds it by its field id. The plug-in looked for the table's name, and a
column that a file lacks is NULL.

**Fix.** A scan of a column whose name a writer may escape stays in Spark. So does one whose name could be the escaped form of another
column that the table has had.

**Test.** `test_iceberg_columns_whose_names_are_escaped_in_the_files_stay_in_spark` in `spark/tests/test_table_formats.py`.

**Cost.** Those aggregations run in Spark.

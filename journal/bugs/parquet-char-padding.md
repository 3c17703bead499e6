# A `CHAR(n)` in Spark's Parquet files was not padded

Bug 428, found while checking the fixes for 0.2.1.

**How it showed.** Spark reads a Delta table with a `CHAR(3)`, and writes it to a plain folder. There `code = 'a'` finds rows in Spark, and found none in Tidewater. The data files of such a table also gave two groups for one value.

**Cause.** Spark records the type in the footer, under `org.apache.spark.sql.parquet.row.metadata`, and obeys it when it reads the folder. Tidewater never read that record.

**Fix.** The record of the first file is read, as in Spark, and its columns are padded as for [bug 427](delta-char-padding.md). A column that `types` names is not, and neither is one that an explicit list declares.

**Test.** `crates/programs/cli/tests/storage/spark.py` compares such a folder with Spark's answer.

**Cost.** The first footer is read twice if Spark has written it and it has a string. `table put` rewrites such files. Otherwise as for bug 427.

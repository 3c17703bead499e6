# A table counted the files of a subfolder

Bug 2135. It was found by an independent model tester of the Spark dialect.

**How it showed.** A plain folder's table had the rows of a subfolder that is no partition, which Spark skips.

**Cause.** Tidewater reads a folder at any depth.

**Fix.** With `rules=spark`, a table has its own files or those of its partitions. A layout that Spark reads in several ways is refused. See
[Spark's rules](../sparks-rules.md).

**Test.** `a_table_has_only_the_files_that_spark_reads` in `tools/reproductions/spark_answers.py`.

**Cost.** One more pass over the listing, in memory.

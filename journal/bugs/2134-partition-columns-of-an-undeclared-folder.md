# A folder had other partition columns than in Spark

Bug 2134. It was found by an independent model tester of the Spark dialect.

**How it showed.** A Parquet folder that was read without declared columns had other partition columns and types than Spark infers.

**Cause.** The dialect handed the path to Tidewater's own discovery.

**Fix.** Such a path has the option `rules=spark`. A value that Spark might type by a rule of Java's is refused. See [Spark's
rules](../sparks-rules.md).

**Test.** `a_folder_without_declared_columns_has_sparks_partition_columns` in `tools/reproductions/spark_answers.py`.

**Cost.** None.

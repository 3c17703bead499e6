# The plug-in's values differed from Spark's where a given schema contradicted a file

Bug 92 of the audit of `bdc434ae`.

**How it showed.** Spark reads the DECIMAL 1.00 as the INT 100, and a large unsigned INT as a negative DOUBLE. It converts old timestamps
from its legacy calendar by the schema's type. The plug-in gave other values for each.

**Cause.** Tidewater converts any value that it can convert exactly, and knows the calendar by the file's type.

**Fix.** Before the job, Spark's tasks read each file's footer, and the aggregation falls back unless every column has its own type or a
listed widening. A strict mode in the workers would save that pass, but needs a new field in the plan, which a cluster of 0.2.0 could not
honour.

The first list of allowed widenings lacked those from an integer to a decimal, which Delta makes. Such a table fell back, or failed with the
fallback off. `test_integers_that_delta_has_widened_to_decimals_need_no_fallback` in `spark/tests/test_table_formats.py` covers them.

It also had two widenings whose result depends on Spark's settings. An unsigned INT under a decimal is refused by the vectorized reader, and
may be negative in the other. A DATE under a TIMESTAMP_NTZ is rebased in the `LEGACY` mode. Both are now left to Spark.

**Test.** `test_a_file_that_contradicts_the_schema_is_read_as_spark_reads_it` and `test_a_widening_that_depends_on_a_setting_is_left_to_spark` in `spark/tests/test_answers.py`.

**Cost.** A job on Parquet or Delta is preceded by a Spark job that reads every footer. For 100 local files that was lost in the noise of a
query of about a second. It grows with the number of files for each of Spark's cores, and was not measured for many files or in S3. A file
that Spark refuses, such as a BIGINT that the schema calls INT, now fails with the plug-in too.

# The name of NULL's folder was taken for a value

Bug 3033, found by an independent model tester.

**How it showed.** `INSERT OVERWRITE t PARTITION (p = '__HIVE_DEFAULT_PARTITION__')` kept the old rows of the NULL partition, and added a partition of that text. Spark replaces the NULL partition.

**Cause.** Only NULL and the empty string stood for that partition.

**Fix.** That text does too, in a PARTITION clause and in a row, wherever the empty string did. Our first version also replaced the NULL partition of a cluster table. The comparison with Spark showed that it keeps those rows if the
table is `USING delta`, so the overwrite is refused for all but plain folders. A lake table stores a row's text as it is, where Spark's Delta makes it NULL.

**Test.** `the_name_of_nulls_folder_means_null` in `tools/reproductions/spark_answers.py`.

**Cost.** One more comparison for each row of a STRING partition column.

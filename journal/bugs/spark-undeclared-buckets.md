# The plug-in read files beyond a table's declared buckets

Bug 463, found by comparing the plug-in with Spark alone.

**How it showed.** A table was declared with two buckets over files that were written in four. Where Spark scanned by bucket, it read half of the files, and the
plug-in read all.

**Cause.** A scan by bucket reads only the declared buckets, and Spark decides late whether to scan by bucket.

**Fix.** If Spark could scan by bucket and a file's name has none of the declared buckets, the aggregation is left to Spark.

**Test.** `test_files_beyond_the_declared_buckets_are_left_to_spark` in `spark/tests/test_answers.py`.

**Cost.** Over such a table the answer is now Spark's, which may leave out rows.

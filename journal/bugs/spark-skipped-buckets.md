# The plug-in read buckets that Spark skips

Bug 332, found by comparing the plug-in with Spark alone.

**How it showed.** A table was declared as bucketed by one column, over files that were bucketed by another. With a filter on that column, the plug-in
counted rows that Spark does not.

**Cause.** Spark skips the other buckets' files after it has listed them, and the plug-in took the whole listing.

**Fix.** The plug-in skips the same files.

**Test.** `test_the_buckets_that_spark_skips_are_not_read` in `spark/tests/test_answers.py`.

**Cost.** None. Over such a table the answer is now Spark's, which leaves out rows that pass the filter.

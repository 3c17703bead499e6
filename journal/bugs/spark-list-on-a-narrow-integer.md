# The plug-in kept rows that Spark skips under NOT IN in a file with narrower integers

Bug 470, found by comparing the plug-in with Spark alone.

**How it showed.** A file had 5 as INT, and its table called the column BIGINT. With `n NOT IN (1, 4294967301)`, Spark 4.1 counted no row, and the plug-in
one.

**Cause.** Spark 4.1 checks only that the first value of a list fits the file's type, and wraps the others before it skips row groups.

**Fix.** The check of the footers looks for such a value under `NOT IN`, and the aggregation then falls back to Spark.

**Test.** `test_a_list_that_overflows_the_integers_of_a_file_is_left_to_spark` in `spark/tests/test_answers.py`, on Spark 4.1.

**Cost.** The answer is now Spark's, which on 4.1 can lack rows that pass the filter. The aggregation falls back on 4.3 too, which has no such fault.

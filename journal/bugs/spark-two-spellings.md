# The plug-in read a column as NULL if the query spelled it in two ways

Bug 274, found by comparing the plug-in with Spark alone.

**How it showed.** On a Parquet or Delta table, `SELECT sum(n) FROM t WHERE N > 1` gave NULL.

**Cause.** Each reference to a column in Spark's plan has the name as the query spells it. The plug-in listed `n` and `N` as two columns of
the job's table. Tidewater gave the file's column to one of them, and NULL to the other.

**Fix.** A reference is resolved to the scan's column by its id, so only the scan's spelling reaches the job.

**Test.** `test_a_column_that_is_spelled_in_two_ways_is_one_column` in `spark/tests/test_answers.py`.

**Cost.** None.

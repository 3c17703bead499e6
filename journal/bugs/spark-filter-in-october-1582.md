# The plug-in kept rows that Spark skips under a filter in October 1582

Bug 469, found by comparing the plug-in with Spark alone.

**How it showed.** A Parquet or Delta file had the date 1582-10-10. With `d >= DATE'1582-10-07'`, Spark counted no row, and the plug-in one. So it was with
a TIMESTAMP.

**Cause.** Before it skips row groups, Spark passes a constant through the Julian calendar, which moves the days from 5 to 14 October 1582 to the 15th.

**Fix.** An aggregation is left to Spark if a constant of its filter does not come back from that calendar unchanged.

**Test.** `test_a_filter_that_spark_moves_to_the_end_of_the_julian_calendar_is_left_to_spark` in `spark/tests/test_answers.py`.

**Cost.** The answer is now Spark's, which can lack rows that pass the filter. With `spark.sql.parquet.filterPushdown` off, the job is pushed down and has
them.

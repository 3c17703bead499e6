# The plug-in kept rows that Spark skips if its executors are in another time zone

Bug 474, found by trying to break the fix of [bug 469](spark-filter-in-october-1582.md).

**How it showed.** The driver's JVM was in UTC, and the executor's in Los Angeles. A Parquet file had the date 2020-01-02. With `d = DATE'2020-01-02'`,
Spark counted no row, and the plug-in one.

**Cause.** The driver turns the constant into midnight in its own zone. The executor turns that into a day in its zone, and skips row groups by that day.
The fix of bug 469 made both conversions on the driver.

**Fix.** The tasks that check the footers convert the constant back, and the aggregation falls back to Spark if it has changed.

**Test.** `test_a_date_that_changes_on_its_way_to_an_executor_is_left_to_spark` in `spark/tests/test_time_zones.py`.

**Cost.** With executors west of the driver, an aggregation of Parquet or Delta files that is filtered by a stored date falls back. The answer is then
Spark's, which can lack rows that pass the filter. Give all JVMs one time zone, or turn `spark.sql.parquet.filterPushdown` off.

# Spark's legacy mode moved the early dates that Tidewater had rewritten

Bug 748, found by an independent model tester of earlier leads.

**How it showed.** After a DELETE of another row, Spark read 0001-01-01 as 0001-01-03, and its next UPDATE stored that.

**Cause.** Spark applies its session's rebase mode to each file that does not name a Spark version.

**Fix.** A file with a date or a timestamp has `org.apache.spark.version` = 3.1.0 in its footer. No other key tells Spark that the calendar is Gregorian.

**Test.** `a_delete_keeps_the_early_dates_that_spark_reads_in_its_legacy_mode` in `tools/reproductions/lakes.py`.

**Cost.** 35 bytes in such a file, which names an engine that did not write it.

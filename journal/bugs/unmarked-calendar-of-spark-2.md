# Early dates that Spark 2 wrote were read in the wrong calendar

Found while checking the fixes for 0.2.1.

**How it showed.** The date 0001-01-01 in a file from Spark 2.4.5 or earlier was read as 0000-12-30.

**Cause.** The legacy calendar was recognized by the version in the footer, which Spark writes only from 2.4.6 on.

**Fix.** A file that has Spark's schema in its footer and no version is in an unknown calendar, and the values on which the calendars disagree are
refused. They are not rebased, because Spark itself leaves the choice to a setting, and the plug-in must give Spark's values.

**Test.** `early_days_are_refused_if_spark_has_not_stated_its_version` in `crates/data/parquet/src/reader/calendar.rs`.

**Cost.** Such files must be rewritten before those values can be read. Their footers are read twice when a filter prunes a row group of a query that
reads dates or timestamps.

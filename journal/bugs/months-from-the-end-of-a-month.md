# `timestampdiff` counted a month more than Spark near the end of a month

Bug 318, found by comparing statements with Spark and DuckDB.

**How it showed.** `timestampdiff(MONTH, '2023-03-31 10:00:00', '2023-05-01 09:00:00')` gave 1, where Spark gives 0. Quarters and years could differ in the same way.

**Cause.** Spark first drops an incomplete last day, which can move the end into a month that lacks the start's day.

**Fix.** That day is dropped here too.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** None. A worker of 0.2.0 still gives the old value.

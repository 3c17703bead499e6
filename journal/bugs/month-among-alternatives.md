# A month beside a day in a CASE was 30 days

Bug 208, found while checking the fixes for 0.2.1.

**How it showed.** 27 March plus `CASE n WHEN 1 THEN INTERVAL 1 MONTH ELSE INTERVAL 1 DAY END` was 26 April. DuckDB gives 27 April, and Spark refuses the mixture.

**Cause.** If one alternative had a fixed length, all became durations, in which a month is 30 days.

**Fix.** If one alternative may have months, all become intervals. Comparisons still take a month for 30 days.
`greatest` and `least` gave that length too, and now give the interval that has it.
At first a difference of instants beside a month had its hours carried to days, so `a + least(b - a, INTERVAL 1 MONTH)` was an hour off across a change of
the clocks (bug 209). It now stays elapsed time, also in a sum with an interval.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** Such a value cannot be returned or multiplied, like any other interval that may have months. Nor can a field be extracted from it, and a duration
of over 292 years beside a month overflows.

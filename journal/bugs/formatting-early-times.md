# `yy` and offsets of early times were not Spark's

Bug 390, found by comparing random patterns with Spark.

**How it showed.** `yy` of the year -24 was `76`, where Spark gives `24`. Tokyo's offset in 1850 was `+09:19`, where Spark gives `+09:18`.

**Cause.** `chrono` takes the year's remainder, and rounds an offset's seconds. Java drops the sign, and the seconds.

**Fix.** Such rows get a pattern of their own, as for [bug 362](plus-before-a-year.md).

**Test.** `dates.slt`.

**Cost.** If the pattern has such a field or is not a constant, that field is formatted once more for each row.

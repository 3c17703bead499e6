# A zone or an offset in a parsed text could be misread

Bug 280. 0.2.0 has it too.

**How it showed.** All of these are calls with a pattern.

- In Tokyo, `to_timestamp('2027-07-01 12:00 UTC', '%Y-%m-%d %H:%M %Z')` was noon in Tokyo. Among several patterns, one with an offset made the others read UTC.
- In any zone, the name in a text was ignored if its clocks skip or repeat that time, and an offset was ignored if the pattern had no time of day.
- Outside UTC, `to_date` of a time with an offset gave the date in UTC, where Spark gives the session's.

**Cause.** DataFusion returns a time without a zone, and the planner decides from the patterns whether that is UTC or local. It overlooked `%Z` and `%::z`.
Where DataFusion cannot apply a zone, it drops it. For `%Z` it also uses the tables of [bug 276](summer-time-after-2099.md).

**Fix.** These calls go to a kernel of Tidewater's own, which finds a zone's offset as a cast does. The first fix refused some of them, and missed others: see [bug 281](zones-in-computed-patterns.md).

**Test.** The cases about zones in patterns in `dates.slt`.

**Cost.** These calls fail on a worker of 0.2.0, which lacks the kernel.

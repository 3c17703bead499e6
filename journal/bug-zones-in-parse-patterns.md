# A zone or an offset in a parsed text could be misread

Bug 280. 0.2.0 has it too.

**How it showed.** All of these are calls with a pattern.

- In Tokyo, `to_timestamp('2027-07-01 12:00 UTC', '%Y-%m-%d %H:%M %Z')` was noon in Tokyo. Among several patterns, one with an offset made the others read UTC.
- In any zone, the name in a text was ignored if its clocks skip or repeat that time, and an offset was ignored if the pattern had no time of day.
- Outside UTC, `to_date` of a time with an offset gave the date in UTC, where Spark gives the session's.

**Cause.** DataFusion returns a time without a zone, and the planner decides from the patterns whether that is UTC or local. It overlooked `%Z` and `%::z`.
Where DataFusion cannot apply a zone, it drops it. For `%Z` it also uses the tables of [bug 276](bug-summer-time-after-2099.md).

**Fix.** A kernel replaces a zone's name by its offset, as a cast finds it. `to_date` goes through the instant. The cases that have no one rule are refused.

**Test.** The cases about zones in patterns in `dates.slt`.

**Cost.** These are refused: a timestamp's pattern with a zone or an offset but no time of day, `%Z` among several patterns, and outside UTC, patterns of which only some have
an offset. `%Z` fails on a worker of 0.2.0, which lacks the kernel, and for a time before the zone had an offset of whole minutes. Outside UTC, `to_date` of a time with an offset ends in 2262, as `to_timestamp` does.

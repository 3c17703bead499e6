# `strptime` read other texts than DuckDB does

Bug 396, found by comparing random patterns with DuckDB. 0.2.0 has it too.

**How it showed.** `strptime` read `Jul` for `%B`, the second 60, and spaces before any number, where DuckDB fails. With [the fix of bug 368](pattern-without-a-day.md), it did so for patterns and years that had
failed before. It refused a short fraction, an offset of only hours, spaces around the text, a week without its day, and a day of the week that differs from the date's.

**Cause.** It shared `chrono`'s parser with `to_timestamp`.

**Fix.** `strptime` marks [its pattern as it was written](lenient-patterns.md), and workers read a text for a marked pattern by DuckDB's rules. To a worker of 0.2.0, that pattern is an alternative that never fits.

**Test.** `dates.slt`. Of 3,000 random calls, only [some with numbered weeks](weeks-in-strptime.md) differed from DuckDB.

**Cost.** A query that relied on the leniency fails, and names the text. `to_timestamp` with the same pattern still reads it.

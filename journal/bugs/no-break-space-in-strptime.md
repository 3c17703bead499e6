# `strptime` refused a no-break space

Bug 398, found by comparing everyday patterns with DuckDB. It came with [the fix of bug 396](strptime-unlike-duckdb.md), and no release has it.

**How it showed.** A pattern with a space outside ASCII, such as the narrow one that browsers write before `PM`, fitted no text that had this space.

**Cause.** `chrono` takes any of Unicode's spaces in a pattern for a space, and we then wanted one of ASCII's in the text.

**Fix.** Such a space fits itself, as in DuckDB.

**Test.** `dates.slt`.

**Cost.** None.

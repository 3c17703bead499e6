# Rows that returned to a Delta table had other times

Bug 1090, found by an independent model tester of the fixes to exports.

**How it showed.** After a copy to a temporary table and back, a Spark in Chicago read them six hours off.

**Cause.** A partition time without an offset is read as UTC, and the copy did not record that this was a guess.

**Fix.** A saved column that passes such times on is marked. A statement that scans a marked column logs its times as the target's files spell them, or its removed files.

**What failed.** Keeping the spelling of every equal partition would bring back bug 1089. Refusing to read the column until its zone is stated would refuse every table that an older Spark has written in UTC.

**Test.** `rows_that_return_from_another_table_keep_times_without_an_offset` in `tools/reproductions/lakes.py`.

**Cost.** The mark does not follow files, an expression, or an INSERT into a table that lacks it. Such values are instants in UTC, as they would be for a Spark session in UTC.

# Rows that returned to a Delta table had other times

Bug 1090, found by an independent model tester of the fixes to exports.

**How it showed.** After a copy to a temporary table and back, a Spark in Chicago read them six hours off.

**Cause.** A partition time without an offset is read as UTC, and the copy did not record that this was a guess.

**It is open.** A Spark session in UTC would move the times in the same way.

**What failed.** A saved column that passed such times on was marked, and a statement that scanned it logged its times without an offset. An independent
model tester showed that true instants in such a column then lost their offsets (bug 1138), and that a cast or an INSERT still dropped the mark. A mark on a
column cannot speak for each row, so it was taken out. Keeping the spelling of every equal partition would bring back bug 1089.

**Fix to try.** Refuse the column until an option states its writer's zone. That also refuses every table that an older Spark has written in UTC, which 0.3.0 reads.

**Test.** `rows_that_return_from_another_table_keep_times_without_an_offset` in `tools/reproductions/lakes.py`, which is expected to fail.

# Rows that returned to a Delta table had other times

Bug 1090, found by an independent model tester of the fixes to exports.

**How it showed.** After a copy to a temporary table and back, a Spark in Chicago read them six hours off.

**Cause.** A partition time without an offset is read as UTC, and the copy did not record that this was a guess.

**Fix.** The column is refused in every zone until the option `writer_zone` states the writer's. The client then converts the values to instants as it lists the files,
and every write logs instants, except for [rewritten files](rewritten-local-time-not-replaced.md). That replaces the code by which a commit kept the old spelling (bugs 735, 939 and 1089).
An export has no options, so it may not replace a partition within 18 hours of such a value, in UTC either.

**What failed.** A saved column that passed such times on was marked, and a statement that scanned it logged its times without an offset. An independent
model tester showed that true instants in such a column then lost their offsets (bug 1138), and that a cast or an INSERT still dropped the mark. A mark on a
column cannot speak for each row, so it was taken out. Keeping the spelling of every equal partition would bring back bug 1089.

**Rejected.** Refusing only the statements that write. A detached query does not know that `job wait` will export it, and rows can return through any client.

**Test.** `times_without_an_offset_need_their_writers_zone` and `rows_that_return_from_another_table_keep_times_without_an_offset` in `tools/reproductions/lakes.py`.

**Cost.** A table that an older Spark has written in UTC, which 0.3.0 reads, needs `writer_zone=UTC`, and one rewrite before `--replace-partitions`.

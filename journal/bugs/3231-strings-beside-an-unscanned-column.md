# Strings lost their zeros beside a column that is not scanned

Bug 3231, found by an independent model tester of the fix of [bug 3101](3101-strings-beside-a-folders-numbers.md).

**How it showed.** A union with `partitions(t)`, or with `LIMIT 0` beside another read of `t`, made `1234` of `01234`.

**Cause.** The rows of `partitions` were constants to the trace, and only a table without any scan was checked when it was planned.

**Fix.** The trace sees them as a scan, whose uses count for the table. Every column that no scan reads is checked.

**Test.** `no_string_takes_the_type_that_a_folders_name_was_guessed_to_have` in `tools/reproductions/storing.py`.

**Cost.** None.

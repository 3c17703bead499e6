# A rewrite moved the times of Delta partitions that have no offset

Bug 735, found by an independent model tester of lake tables.

**How it showed.** After OPTIMIZE, a Spark in Chicago read times six hours earlier.

**Cause.** The writer's local time was read as UTC, and logged with a Z.

**Fix.** A new file gets the spelling of the removed files of its partition. If those have the same time both with and without an offset, the commit is refused. INSERT OVERWRITE logs instants, as an export does.

**Rejected.** Refusing every such rewrite, which would have shut out all tables of that kind from before Delta 3.3.

**Test.** `optimize_keeps_the_times_of_partitions_without_an_offset` in `tools/reproductions/lakes.py`.

**Cost.** Rows that a MERGE adds to such a partition while rewriting it get its local time too.

**Later.** Since [bug 1090](times-returned-from-a-saved-table.md), no session takes such a time for UTC, and the user states its zone.

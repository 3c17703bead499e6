# A query into its own table moved partition times that have no offset

Bug 939, found by an independent model tester of lake tables.

**How it showed.** After `INSERT OVERWRITE t SELECT * FROM t`, a Spark in Chicago read other times.

**Cause.** The fix of bug 735 kept the spelling only for DELETE, UPDATE, MERGE and OPTIMIZE.

**Fix.** Any write that has scanned its table gives a new file the spelling that the table has for that time.

**What failed.** The first attempt asked whether the commit depends on the table. Every overwrite does, so an explicit instant lost its offset.

**Test.** `a_query_that_writes_to_its_own_input_keeps_times_without_an_offset` in `tools/reproductions/lakes.py`.

**Cost.** To give such times an offset, copy the rows to a new table.

**Later.** Since [bug 1090](times-returned-from-a-saved-table.md), no session takes such a time for UTC, and the user states its zone.

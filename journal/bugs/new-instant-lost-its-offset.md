# A new instant lost its offset, and a time that a MERGE copied gained one

Bug 1089, found by an independent model tester of the fixes to exports.

**How it showed.** A Spark in Chicago read them six hours off. The fix of 939 caused the first.

**Cause.** Any scan by an INSERT counted as a copy of the times, and none by a MERGE.

**Fix.** The spelling is kept if the statement scans that very column.

**Test.** `new_and_copied_times_keep_their_instants_beside_local_times` in `tools/reproductions/lakes.py`.

**Cost.** `--output` in UTC still counts any read of its table. A copy through another table is bug 1090.

**Later.** Since [bug 1090](times-returned-from-a-saved-table.md), no session takes such a time for UTC, and the user states its zone.

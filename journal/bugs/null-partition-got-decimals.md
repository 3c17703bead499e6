# A NULL partition got decimals

Bug 1135, found by an independent model tester of the fixes to commits. No release had it.

**How it showed.** Its folder was `p=__HIVE_DEFAULT_PARTITION__.00`, so the column became text.

**Cause.** The fix of 1124 padded every new folder.

**Fix.** Only numbers are padded.

**Test.** `a_null_partition_stays_null_beside_decimals` in `tools/reproductions/replacing.py`.

**Cost.** None.

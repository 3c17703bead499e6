# A filter on strings still missed rows of some converted Delta tables

Bug 273, found while checking the fixes for 0.2.1.

**How it showed.** After the fix of [bug 266](long-strings-in-delta-bounds.md), `WHERE word > 'x'` still missed a long string in a file named like Spark's, if `deltalake` 0.22 had converted it, or
commit 0 had been cleaned up.

**Cause.** Only a commit 0 with the operation `CONVERT` counted as a conversion. Older releases call it `CREATE TABLE`, and a checkpoint has no operations.

**Fix.** A table counts as converted unless commit 0 rules that out. That includes a clone, which has its source's statistics. In such a table, strings prune only the files that are
dated over a day after its `createdTime`, since a converted file is older than its table. This assumes that no file was dated over a day ahead when it was converted.

**Test.** `long_strings_are_found_whatever_the_log_says_of_a_conversion` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Once commit 0 has been cleaned up, strings do not prune the files of any table's first day. A worker reads their footers, and prunes row groups. A retry may be refused
[as for bug 264](long-strings-in-iceberg-bounds.md).

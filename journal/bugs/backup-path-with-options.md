# A restored table gained a column if its path had options

Bug 1154, found by a model fixer who tried variants of [bug 946](backup-below-a-dated-folder.md).

**How it showed.** `table put` of `day=2027-01-09/tables/t#types=n:BIGINT`, or of a path with `..`, added `day`.

**Cause.** The test for a backup compared the files' folder with the whole text of the argument.

**Fix.** It compares the path without its options, from its last `..` on.

**Test.** The case of this number in `tools/reproductions/restoring.py`.

**Cost.** None.

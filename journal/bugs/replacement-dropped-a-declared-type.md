# Replacing a partition made a folder's `CHAR(n)` plain text

Bug 1320, found while trying variants of bug 1102.

**How it showed.** `c = 'a'` found the row after the first night's export, and none after the same query had replaced another partition.

**Cause.** Each stored column was replaced by the folder's, which was read without its declared type. Readers heed that only if every file has it.

**Fix.** A column keeps the result's declared type, and is converted to a `CHAR(n)` that all of the folder's files declare. A declared TIMESTAMP is still dropped, since one file's would change how the others are read.

**Test.** `a_stored_char_stays_one_when_a_partition_is_replaced` in `tools/reproductions/replacing.py`.

**Cost.** Text that is too long for the column fails the export.

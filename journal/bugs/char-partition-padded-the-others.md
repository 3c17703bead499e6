# One export's `CHAR(n)` padded the partitions of others

Bug 1136, found by an independent model tester of the fixes to commits. No release had it.

**How it showed.** `'x'` was read as `'x  '`.

**Cause.** The fix of 1102 took one file's declaration for the whole folder.

**Fix.** All files must declare it, as for any other column.

**Test.** `one_char_partition_does_not_pad_the_strings_of_others` in `tools/reproductions/replacing.py`.

**Cost.** In a folder that mixes both kinds, the column is plain text, unless [some value has padding](char-partitions-beside-text.md).

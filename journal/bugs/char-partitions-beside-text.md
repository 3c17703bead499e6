# A filter missed the `CHAR(n)` partitions of a folder that also had text

Bug 1102, found by an independent model tester of SQL values. This is what the fix of [bug 1136](char-partition-padded-the-others.md) left of it.

**How it showed.** After a string had replaced one partition, `c = 'b'` no longer found the folder `c=b  `.

**Cause.** The column was a `CHAR` only if every file declared it, and the new files did not.

**Fix.** If a folder has padded names, `--replace-partitions` converts text to its `CHAR(n)`, as for a Delta table. A reader that still finds both kinds
takes the column for a `CHAR` if all names have one length, and for text if none is padded. Otherwise it asks for `types`.

**Rejected.** Trimming the names. 0.3.0 wrote padded names without a declaration, so the next night's export would have split each value into two groups.
Refusing the export of text would have left no way to write it, since a cast to `CHAR(n)` gives a string.

**Test.** `a_char_partition_is_found_beside_one_of_text` and `padded_partitions_beside_shorter_text_are_refused` in `tools/reproductions/replacing.py`.

**Cost.** Text in such a folder is padded, and fails the export if it is too long. An export of a `CHAR` into a folder of shorter text succeeds, and only its readers are refused.

# Padded text makes a folder of `CHAR(n)` partitions need `types`

Bug 1334, found by an independent model tester of the last fixes.

**How it showed.** Text with trailing spaces was exported to a folder whose `CHAR(3)` partitions had no padding. The export succeeded, and reads of the folder were then refused.

**Cause.** The fix of bug 1331 compares declared types, and the padding of text is in its values.

**Fix.** The replacement compares the staged partitions' values with the folder's, and is refused before it changes anything. `conform` could not, since it sees only types.
Trimming the text was rejected, because it changes a value without a word.

**Test.** `padded_text_leaves_a_folder_of_chars_readable` in `tools/reproductions/replacing.py`.

**Cost.** None.

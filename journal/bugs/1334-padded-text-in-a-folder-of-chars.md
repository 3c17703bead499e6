# Padded text makes a folder of `CHAR(n)` partitions need `types`

Bug 1334, found by an independent model tester of the last fixes.

**How it showed.** Text with trailing spaces was exported to a folder whose `CHAR(3)` partitions had no padding. The export succeeded, and reads of the folder were then refused.

**Cause.** The fix of bug 1331 compares declared types, and the padding of text is in its values.

**Fix.** None was tried: this is open. It was found just before the release.

**Test.** `padded_text_leaves_a_folder_of_chars_readable` in `tools/reproductions/replacing.py`. It is expected to fail.

**Cost.** None.

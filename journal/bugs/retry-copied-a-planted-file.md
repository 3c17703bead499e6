# The retry of a rewrite copied whatever stood in the staging folder

Bug 491, which came from the fix of [bug 342](retry-of-a-half-done-rewrite.md). No release has it.

**How it showed.** Another user set the set-user-id bit of a staged file, and root's retry published a copy that had the bit and belonged to root. The folder's owner
may also write the list, and so choose the contents. A pipe in a file's place blocked the retry while it held the folder's lock, and a link made it copy any file before it checked it.

**Cause.** The copy followed links, and took over the whole mode.

**Fix.** The source must be a plain file. The copy is a new, private file until its checksum has matched, and then gets only the source's rights to read and write.

**Test.** The case of bug 491 in `tools/reproductions/output.py`.

**Cost.** The bytes pass through the client, so a file system cannot share them between the two files.

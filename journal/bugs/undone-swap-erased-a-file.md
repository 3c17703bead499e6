# Undoing a swap erased a file that another program had added

Bug 375.

**How it showed.** The swap of a second partition failed with an I/O error, and another program had just added a file to the first. The client swapped the first back,
deleted the new partition with that file, and exited with 1.

**Cause.** The undo assumed that a new partition still had only the staged files.

**Fix.** The client compares the partition's names before the undo and after it. If they have changed, that partition stays new, and the exit code is 4.

**Test.** The case of bug 375 in `tools/reproductions/output.py`.

**Cost.** One more listing of each staged partition. A file that is added between the first comparison and the undo is still lost if the client is then killed, or cannot swap again.
So are a hidden file, a change of a staged file, and a file that is added after the second comparison through a folder that was open. That is part of [bug 245](late-writer-of-a-plain-folder.md).

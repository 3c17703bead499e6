# A rewrite brought back a folder that had been removed or moved

Bug 518, which the fix of [bug 498](rewrite-of-an-emptied-folder.md) left.

**How it showed.** A query read a plain folder and replaced its partitions. Another program deleted the whole folder meanwhile, or moved it to an archive.
The export wrote it again and exited with 0, so deleted rows came back, and archived ones were in both places.

**Cause.** The check before the rename ran only for a folder that could be listed.

**Fix.** It runs for a missing one too.

**Test.** The case of bug 518 in `tools/reproductions/output.py`.

**Cost.** One more `stat`.

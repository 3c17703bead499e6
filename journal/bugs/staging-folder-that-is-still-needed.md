# A killed rewrite's folder stays while it has the only copy of some rows

Bug 377, which comes from the fixes of [bug 341](late-file-of-a-killed-rewrite.md) and [bug 342](retry-of-a-half-done-rewrite.md). It is open.

**How it shows.** A query replaces partitions of a plain folder that it reads, and is killed during its swaps. Promise 2.7 says that a later client removes its hidden folder.
None does while that has a file of another program, or the partitions that a request with an id has yet to swap in, even if the output
[is missing](staged-files-of-a-moved-folder.md). If nobody writes to that output again, it stays for ever.

**Cause.** Removing it would lose those rows.

**Why it is not fixed.** An export to another output would have to publish them first. It would then change a folder that its user did not name, perhaps by another user's record,
which could be forged, and it could still not decide about a file whose rows may be in the partition already. Disk space is the lesser loss.

**Test.** `any_later_export_removes_the_folder_of_a_half_done_rewrite` in `tools/reproductions/output.py`, which is expected to fail.

**Cost.** None, as nothing has changed.

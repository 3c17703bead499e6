# A retry that could not finish a half-done rewrite invited a new request id

Bug 373, which the first fix of [bug 342](retry-of-a-half-done-rewrite.md) left.

**How it showed.** The retry exited with 1 or 2, which say that nothing was published, and its last line advised a new request id. That would have applied the query twice to some partitions.
If every swapped partition had been replaced since, it gave no warning at all. If another program had compacted them, the next export even discarded the pending receipt,
and the retry then applied the query twice and exited with 0.

**Cause.** Only a finished output counted as published, and only a swapped file that was still in the folder showed that a rewrite had begun.

**Fix.** A command that fails beside a pending receipt of its id, with a swap made, ends with the warning. Its exit code is 4, or 2 for a bad argument or a different request.
It is 4 too if the folder cannot be used, and has a receipt of that id.
A swap also shows in the receipt's list of finished ones, and in a file that has left the staging folder. If that folder has been deleted by hand too, nothing shows it, which is part of bug 342.

**Tests.** The cases of bug 373 in `tools/reproductions/output.py`.

**Cost.** Such a retry exits with 4 every time, so a loop on 4 needs a limit.

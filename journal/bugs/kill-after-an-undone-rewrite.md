# A folder whose swaps had been undone passed for half rewritten

Bug 497, which the fix of [bug 373](failed-retry-of-a-half-done-rewrite.md) caused.

**How it showed.** A rewrite undid its swaps after an I/O error, and was killed while it deleted its staged files. The folder was as before, but the retry said that it was half rewritten.

**Cause.** A file that is missing from the staged output counts as swapped. The clean-up of other clients' folders renames that output first, but a client's own did not.

**Fix.** It does now.

**Test.** The case of bug 497 in `tools/reproductions/output.py`.

**Cost.** One rename after a failure.

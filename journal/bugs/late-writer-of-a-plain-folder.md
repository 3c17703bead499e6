# A rewrite of a plain folder can undo what another program does just before the swap

Bug 245, which the fix of [bug 243](file-added-during-the-swaps.md) left. It is open.

**How it shows.** A query reads a plain folder and replaces its partitions. Between the last check of a partition and its swap, another program
overwrites or deletes one of its files. The result has that file's old rows, and the exit code is 0.
A file that is added or renamed then was [bug 341](late-file-of-a-killed-rewrite.md). The [undo of a swap](undone-swap-erased-a-file.md) has a gap of the same kind, in any export.

**Cause.** Other programs take no lock, and a file system cannot swap a folder on condition that it is unchanged.

**Why it is not fixed.** A changed file cannot be kept beside the result, which has its old rows. Swapping back would show readers a result that is then withdrawn,
would open the same gap for the new folder, and would still miss a write through a file that was opened earlier. So there is no exact fix.
A Delta table has no such gap.

**Test.** The cases of bug 245 in `tools/reproductions/output.py`, which are expected to fail.

**Cost.** None, as nothing has changed.

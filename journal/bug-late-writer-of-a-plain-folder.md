# A rewrite of a plain folder can undo what another program does just before the swap

Bug 245, which the fix of [bug 243](bug-file-added-during-the-swaps.md) left. It is open.

**How it shows.** A query reads a plain folder and replaces its partitions. Between the last check of a partition and its swap, another program

- overwrites, renames or deletes one of its files. The result has that file's old rows, and the exit code is 0.
- adds a file, and the client is killed after the swap, before it has moved that file. The file stays in the staging folder, which a later export removes.

**Cause.** Other programs take no lock, and a file system cannot swap a folder on condition that it is unchanged.

**Why it is not fixed.** A changed file cannot be kept beside the result, which has its old rows. Swapping back would show readers a result that is then withdrawn,
would open the same gap for the new folder, and would still miss a write through a file that was opened earlier. So the first kind has no exact fix.
The second has one, which has not been tried: the record of the swaps would name the staging folder and the files that were checked, and the next client would move the others back.
That changes what an output stores. A Delta table has neither gap.

**Tests.** `a_rewrite_keeps_a_file_that_is_overwritten_just_before_its_swap` and `a_killed_rewrite_keeps_a_file_that_is_added_just_before_its_swap` in
`tools/reproductions/output.py`, which are expected to fail.

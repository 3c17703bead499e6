# The rest of a half-done rewrite could erase a newer file

Bug 369, in the fixes of [bug 291](job-wait-erased-commits.md) and [bug 342](retry-of-a-half-done-rewrite.md).

**How it showed.** A query that replaced partitions of its own folder was killed between its swaps. Another program added a file to a partition that was left,
and then a backup made a hard link to a file that had been swapped in. The retry replaced that partition, so the added file was lost, and exited with 0.

**Cause.** The partitions that are left must be unchanged since a swapped file was written. That moment was taken from the file's change time, which a link, `chmod` or `touch` advances.

**Fix.** It is the earliest of the file's times of creation, modification and change. A copy of the file under its own name has three new times, and still hid the change.
So the times of the pending receipt count too, which is written before the first swap. That still left [bug 371](retry-after-a-folder-was-moved-in.md), whose fix has replaced this one.

**Test.** `the_retry_of_a_half_done_rewrite_keeps_what_was_added_before_a_backup` and `the_retry_of_a_half_done_rewrite_keeps_what_was_added_before_a_copy` in `tools/reproductions/output.py`.

**Cost.** None that remains.

# A rehearsal's logs vouched for a later recovery

Bug 804, found by an independent model tester of the operator's tools.

**How it showed.** `recover` from one folder of three, into a used output folder, exited with 0 and an old table.

**Cause.** Every intact log in the output counted as its member's present one.

**Fix.** The output records when each log was written and collected. A log counts only if it was collected after the last write to
any log.

**Test.** `the_logs_of_a_rehearsal_do_not_vouch_for_a_later_recovery` in `tools/reproductions/old_disks.py`.

**Cost.** A skewed clock can cause a needless exit 1. If no surviving log was written after the rehearsal, the runs still look
like parts of one recovery.

**Rejected.** Comparing commit indexes needs no clock, but would also reject the present log of a member that was only behind.

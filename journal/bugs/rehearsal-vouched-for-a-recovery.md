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

## A survivor that has not run since (bug 1008)

Found by an independent model tester of the fixes for old disks.

**How it showed.** As above, if the survivor was down from before the rehearsal, so that no collected log had a later write.

**Fix.** A recovery that succeeds is finished. The next collection in its output retires all the earlier ones, with no use of a clock.
That left [bug 1151](abandoned-recovery-vouched.md), whose fix has replaced this one.

**Test.** The cases of this number in `tools/reproductions/vouching.py`. They also copy the output, and merge outputs of several machines.

**Cost.** A run that adds one more folder after a success exits with 1 unless that folder is enough by itself.

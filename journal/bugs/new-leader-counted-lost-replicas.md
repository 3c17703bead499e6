# A new leader counted replicas that a restored disk had lost

Bug 799, found by an independent model tester of the open leads.

**How it showed.** A save with two replicas was confirmed with files on one disk, after a restore and a change of leader.

**Cause.** The new leader adopted the writer's first list of holders, and asked only whether they were alive.

**Fix.** The check of bug 798 covers jobs too. The scheduler drops a holder that lacks a file, and runs the task again if too few
are left.

**Test.** `a_new_leader_does_not_save_a_result_on_a_holder_that_has_lost_its_files` in
`crates/control/control/tests/scenarios/tables.rs`, and the case in `tools/reproductions/old_disks.py`.

**Cost.** That of bug 798.

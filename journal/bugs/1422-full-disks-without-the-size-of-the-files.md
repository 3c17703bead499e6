# A job that filled the disks did not always give its files' size

Bug 1422, found by a run of CI on a busy machine.

**How it showed.** `a_save_whose_replicas_cannot_fit_is_refused_before_it_runs` failed once in seven runs. A task had used up its retries on full disks, and the message did not say that the result had filled them.

**Cause.** That result takes 138 MiB in two replicas and 207 in three, and the disks have 192. Whether the projection of bug 846 gives up on it depends on the order of the tasks. Only that path gave the sizes.

**Fix.** A job that fails by its retries after a disk was full also gives the size of its files, and the room that it had. It still fails late, which is the open remainder of bug 846.

**Test.** `a_job_whose_retries_end_on_full_disks_gives_the_size_of_its_files` in `crates/control/scheduler/tests/faults/losses.rs`. The case above is unchanged, but it only asks for the cause in the message, and so no longer tells an early failure from a late one. `a_result_that_cannot_fit_fails_before_it_has_filled_the_disks` does.

**Cost.** None.

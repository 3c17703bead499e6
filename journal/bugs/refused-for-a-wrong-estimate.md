# A wrong estimate of disk space refused a job that fits

Bug 113 of the audit of `bdc434ae`.

**How it showed.** A query for the first of 40 days in a file was refused with exit code 3 on every try, and the same query for the second day ran.

**Cause.** The sample was the start of the file, so the planner expected every row to pass the filter. The leader refused by that estimate, which is
an upper bound for groups too.

**Fix.** The planner also gives a lower bound: half of the rows that an unfiltered map sends uncombined. If the leader refuses the estimate, the
client halves it until it is accepted or has reached that bound. The job then still queues behind others. More jobs can now fill the disks, so runs,
sorts and staged input leave the log's reserve free, as the results of queries do.

**Test.** `a_job_that_fits_the_disks_is_not_refused_for_a_wrong_estimate` in `tools/reproductions/engine.py`, and
`only_temporary_files_must_leave_the_reserve_free` in `crates/base/sys/src/file.rs`.

**Cost.** A job that does not fit may now fail when the disks are full, with exit code 1, where it was refused with 3. Each write of a run checks the
free space. It needs a client of 0.2.1, and works with any leader.

# No pass started if no whole run fitted a disk

Bug 844, found by an independent model tester of shuffles and memory.

**How it showed.** A distinct count of three gzipped files failed on disks on which the same rows in 30 files ran in passes.

**Cause.** Passes were sized only from accepted runs, and none was ever accepted.

**Fix.** Once one task has met full disks on half of the workers, or on four, the pass that it writes or reads is halved.

**Test.** `a_job_runs_in_passes_although_no_whole_run_fits_a_disk` in `tools/reproductions/limits.py`.

**Cost.** Disks that something else has filled for a moment can cost a job its runs and an extra pass.

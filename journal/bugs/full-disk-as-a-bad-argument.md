# A full disk was reported as a bad argument

Bug 915, found by an independent model tester of recorded histories.

**How it showed.** An export or a lake change exited with 2 if its disk had no room for a file, or said that the file system cannot exchange folders.

**Cause.** The check of an output folder turned every error of its probes into `Invalid`.

**Fix.** ENOSPC and EDQUOT are `Refused`, which exits with 3, or with 1 after the statement's job.

**Test.** `a_full_disk_is_not_a_bad_argument` in `tools/reproductions/outcomes.py`.

**Cost.** None.

# `recover` took a full disk for a bad argument

Bug 1303, found by an independent model tester of the operator's tools.

**How it showed.** It exited with 2 if the disk had no inodes left for the first folders of its output.

**Cause.** Every error while the output was opened counted as a bad argument.

**Fix.** It uses `Failure::unusable_path`, as `--output` does.

**Test.** `recover_does_not_take_a_full_disk_for_a_bad_argument` in `tools/reproductions/restoring.py`.

**Cost.** None.

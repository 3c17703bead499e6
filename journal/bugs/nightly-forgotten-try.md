# `nightly.sh` failed for good for a day that the cluster had forgotten

Bug 875, found by an independent model tester of release 0.3.0.

**How it showed.** After 9,216 further request ids, each run for that day exited with 2.

**Cause.** `job show` knew nothing of the first try, so the script used its id, which the filter of past writes refused.

**Fix.** After that refusal the script dismisses its alert, and starts again behind that try.

**Test.** `the_nightly_script_takes_late_scans_for_a_day_that_the_cluster_has_forgotten` in `tools/reproductions/monitoring.py`.

**Cost.** The script recognizes the refusal by its words.

**Also considered.** `job show` could consult the filter, but its false positives would then report jobs that never ran.

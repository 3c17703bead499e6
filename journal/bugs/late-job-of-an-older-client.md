# A late job from a client of 0.3.0 replaced newer rows

Bug 934, found by an independent model tester of recorded histories.

**How it showed.** During an upgrade, `job wait` put old rows over a correction.

**Cause.** A job without an order was taken to follow every writer that had left no label.

**Fix.** It is ordered by the time of its submission, which the cluster has.

**Test.** `a_late_job_of_the_last_release_spares_newer_rows` in `tools/reproductions/late_results.py`.

**Cost.** None.

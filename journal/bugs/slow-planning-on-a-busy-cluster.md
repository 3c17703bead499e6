# A job was refused if thousands of others had ended while it was planned

Bug 1180, suspected by an independent model tester from reading the code.

**How it showed.** While a statement's sample waited for S3, others replaced views 4,240 times. The statement then exited with 1: "thousands of jobs have ended since … was first sent". It had never been sent.

**Cause.** A submission names a version of the catalog from before its first try, so that the cluster can tell whether it may have forgotten the job. The client took that version before planning, and renewed it only while it waited for a full queue.

**Fix.** The client renews a version that is 5 s old before any try, unless an earlier try is in doubt.

**Test.** `slow_planning_on_a_busy_cluster_is_no_reason_to_refuse_a_job` in `tools/reproductions/limits.py`.

**Cost.** One more request after planning of over 5 s.

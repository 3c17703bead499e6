# A large cluster gave up on S3 sooner than a small one

Bug 843, found by an independent model tester of large clusters and network faults.

**How it showed.** With S3 down for 150 s, a job on 3 workers ended well, and one on 30 failed after 105 to 137 s.

**Cause.** Speculative attempts of one task all used up its count of retries.

**Fix.** An outage is limited by the time since the task first failed, five minutes, and its failures never use up the count.

**Test.** `a_job_with_idle_workers_outlasts_an_outage_of_s3` in `tools/reproductions/limits.py`.

**Cost.** A job whose store is gone for good fails after about six minutes on any cluster.

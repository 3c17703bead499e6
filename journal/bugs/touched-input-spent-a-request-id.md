# A `chmod` of the input failed a request for good

Bug 797, found by an independent model tester of the known issues.

**How it showed.** The job failed, and so did each retry with its request id.

**Cause.** A new change time fails a job, and a request id keeps that outcome.

**Fix.** In part. If the job reads at most 1 GiB in 10,000 local files, the client hashes them, and a worker accepts a touched file that has the same bytes.

A larger job still fails, as does any before `cluster finalize`. Since [bug 789](cp-p-with-another-mode.md) it also does after a new mode or link.

**Test.** `a_chmod_that_changes_nothing_does_not_spend_a_request_id` in `tools/reproductions/files.py`. The next case there is expected to fail.

**Cost.** The client reads up to 1 GiB before such a job. A stamp has 8 more bytes, from format 13 on.

**What was rejected.** Restarting under an id that is derived from the first. The catalog forgets a failed id sooner than a save, so a late retry would run again.

We also looked at passing the id to a successor, as after a lost race, and did not build it. That is safe only under a claim, and a statement of one job has none. An attempt that
cannot restart would report a failure, its caller would use a new id, and a paused attempt could then apply the write again.
What is left to try is a claim for every statement whose input has no digests.
That changes how single jobs commit, and was not attempted for 0.3.1: a mistake there could apply a write twice, whereas this failure changes nothing.

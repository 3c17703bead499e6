# A `chmod` of the input failed a request for good

Bug 797, found by an independent model tester of the known issues.

**How it showed.** The job failed, and so did each retry with its request id.

**Cause.** A new change time fails a job, and a request id keeps that outcome.

**Fix.** If the job reads at most 1 GiB in 10,000 local files, the client hashes them, and a worker accepts a touched file that has the same bytes.

A larger job passes its request id to a successor, from format 14 on: see [one outcome for each request id](../one-outcome.md#a-touched-input). A detached one still fails, since no client is there to list the files again.

**Test.** `a_chmod_that_changes_nothing_does_not_spend_a_request_id` and the next case in `tools/reproductions/files.py`.

**Cost.** The client reads up to 1 GiB before such a job. A stamp has 8 more bytes, from format 13 on.

**What was rejected.** Restarting under an id that is derived from the first. The catalog forgets a failed id sooner than a save, so a late retry would run again.

Release 0.3.1 could not pass the id on safely: an attempt that could not restart reported a failure without closing the id, and a paused attempt could then apply the write again.

**Why a large detached job still fails.** `stat` gives the same answers after `chmod` and after `cp -p` of other bytes, and the plan has pruned by the old ones. So the job must either compare a digest from before the change, for
which the client would read terabytes first, or be planned again, which takes a client. The touch may come before any worker has read the file, so their digests are too late. The case is marked as a racy bug in the same file.

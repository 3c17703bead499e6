# The retry of a half-done rewrite was refused

Bug 342, which the fix of [bug 116](retry-of-a-finished-write.md) left. It is fixed unless something has changed between the kill and the retry.

**How it showed.** A query with a request id read a folder and replaced its partitions, and its client was killed between two swaps. The retry exited with 2,
as a different request or, on a cluster, as one that reads other files. The folder stayed half rewritten, and the new id that the message advised would have applied the query twice to some partitions.

**Cause.** The swaps change the request's input, and the digest that leaves the output out was accepted only on a finished receipt.

**Fix.** Before its swaps, a client with a request id lists its files and their checksums in `result-1` in its staging folder, and names that list in its pending receipt.
A retry that finds its digest on a pending receipt, and one of the swaps made, locks the folder, copies the files that are left into a staging folder of its own, verifies them, and publishes them like any others.
The partitions must be in [the state that the killed client checked](retry-after-a-folder-was-moved-in.md). The killed client's files are only read, so the retry may be killed too.
The list counts only if it belongs to the same user or to the folder's owner, since others could forge one.

If those files cannot be used, the retry follows the accepted job as [`job wait` does](job-wait-erased-commits.md).
If the cluster does not know the job either, the refusal says that the folder may be half rewritten, and how to tell which partitions are left.

**What is open.** The retry fails, and the folder stays half rewritten, in these cases:

- Another program has replaced the files of a swapped partition, so the retry cannot tell it from one that is left. If that goes for all of them, the staging folder has been deleted by hand,
  and another export has come between, nothing shows that the rewrite began, and the retry runs as a new request.
- A partition that is left has changed, or [has gone](rewrite-of-a-removed-partition.md). A new file may hold rows that the query has read, as after a compaction, so it can be neither kept nor dropped.
  Running the query again for that partition is wrong if it moves rows between partitions or aggregates across them, since it would read its own output.
- The client was killed while it undid its swaps after an I/O error, which counts as such a change.
- Another input has changed, so that the retry is a different request. `job wait` still finishes the swaps while a cluster has the result.
- No cluster has the result, and the staged files were deleted or damaged, are another user's, or were written by a worker of 0.2.0, which records no checksums.

A command without a request id cannot be told from a new one, so repeating it applies the query twice to some partitions.

**Tests.** The cases of bug 342 in `tools/reproductions/output.py`, of which one is expected to fail.

**Cost.** A new file in the staging folder, a new entry in the pending receipt, and three syncs. The retry makes one more call to the leader, needs room for a copy of the files
that are left, and holds the folder's lock while it copies them. No export removes the staging folder until the rewrite has been finished, or its pending receipt deleted ([bug 377](staging-folder-that-is-still-needed.md)).

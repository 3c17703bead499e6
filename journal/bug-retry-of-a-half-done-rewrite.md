# The retry of a half-done rewrite was refused

Bug 342, which the fix of [bug 116](bug-retry-of-a-finished-write.md) left. It is fixed on a cluster that still has the job's result, and open otherwise.

**How it showed.** A query with a request id read a folder and replaced its partitions, and its client was killed between two swaps. The retry exited with 2,
as a different request or, on a cluster, as one that reads other files. The folder stayed half rewritten, and the new id that the message advised would have applied the query twice to some partitions.

**Cause.** The swaps change the request's input, and the digest that leaves the output out was accepted only on a finished receipt.

**Fix.** A retry that finds that digest on a pending receipt, and one of its swaps made, follows the accepted job as [`job wait` does](bug-job-wait-erased-commits.md).
If the cluster does not know the job, the refusal says that the folder may be half rewritten, and how to tell which partitions are left.

**What is open.** Without `--cluster`, or if the statement ends in the client, the result ends with the client. A cluster also keeps it only for a while. Two fixes were considered, and neither was built:

- Running the query again for the other partitions is wrong if it moves rows between partitions or aggregates across them, since it would read its own output.
- The killed client's staging folder has the missing partitions. But the receipt does not name it, its checksums were in the client's memory, and other exports remove it after a minute.

If a partition that is left has changed since, the retry fails, and its last line gives the usual advice of a new request id. The warning above that line is the one to follow.

A leader that cannot give the job's fingerprint, as during an upgrade, may still refuse the retry because its files differ. `job wait --request-id` is the way to finish it then.

**Tests.** The four cases of bug 342 in `tools/reproductions/output.py`, of which one is expected to fail.

**Cost.** One more call to the leader, for such a retry only.

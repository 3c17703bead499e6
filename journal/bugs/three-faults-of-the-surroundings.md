# A one-sided reset, a disk without a size, and a member that replaced itself

The cases are in `tools/reproductions/surroundings.py`. All three fail on 0.3.1.

**1504.** A client waited 15 s on a connection that only the leader had seen reset. The suggested fix was to send an overdue request again.
That puts it in doubt, and on a slow link it would restart or double a large request that was making progress. The client's end now sends TCP
keepalive probes after 3 s, which draw the reset from the leader's kernel. A connection that is only slow is left alone.

**1562.** A file system of 0 blocks was taken for a full one. An `Option` would have had to reach the planner, the scheduler, admission and a stored format.
It is now given 256 TiB in the one function that asks the kernel, and its writes fail when it is really full.

**1554.** A member that joined in the last minute counted as a replacement even while it was down. Only live ones count now.
One part remains: a worker that joins by itself just after `cluster init` counts as the replacement of a founder that dies within that minute.
Ignoring joins before the first job was considered, but an idle cluster's real replacement would then wait five minutes, against the promise.
Ignoring those of the first minute has the same fault: `every_member_can_be_replaced_twice_over` starts a replacement 5 s before a founder's loss, and the cluster sees exactly the same events.

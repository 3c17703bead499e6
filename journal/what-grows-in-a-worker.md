# What grows with workers, jobs and clients

## The problem

Promise 6.3 exempts a client that sends many very large jobs at once, and the brief has no such exemption.

## The search

We listed the collections in the structs of `rpc`, `shuffle`, `run`, `executor`, `worker` and the control plane, looked for the limit of each that clients or jobs can fill, and measured the schedulers under a counting allocator.

| What | It grows with | Its limit |
|---|---|---|
| Connections, queued messages, waiting requests, leases, waiters for the queue, departed workers | Clients and workers | A fixed number of each |
| Plans and finished tasks | Jobs | They are taken from the tasks' budgets |
| Schedulers | Jobs times workers | The queue's estimate, which was [up to 1,300 times too low](bugs/small-jobs-on-a-large-cluster.md) |
| The files that a job has written | Tasks | [There was none](bugs/too-many-result-files.md) |
| Lists of spilled blocks | Spilled bytes | [There was none](bugs/lists-of-spilled-blocks.md) |

On 40 workers of 64 MiB, with TLS and each in a cgroup of its cap, every answer was exact and the kernel killed nothing. These are single runs on a busy machine.

| Load | The largest sampled peak of a worker with its executors |
|---|---|
| The rollup of 6 million rows | 34 MiB |
| A semi join of 40 million rows on the hub | 35 MiB |
| A queue that is full of tiny jobs | 33 MiB |
| A queue that is full of rollups | 46 MiB, on the leader |

On 400 such workers, all of them members and all on one machine of 32 cores, one run gave these peaks. The kernel killed nothing, and no worker died.

| Load | Peak | Outcome |
|---|---|---|
| The rollup | 33 MiB | Exact |
| The join on the hub | 36 MiB | Exact. The busiest worker got 9.4% of the rows |
| 262 tiny jobs | 33 MiB | Exact, but they did not fill the queue |
| 19 rollups and 21 small jobs | 56 MiB | The small jobs were exact. 19 more submissions failed, the first for lack of a majority, at a load average of over 500 |

So a full queue is still untested at that size, and the loss of the leader was not traced.

## Why the exemption stays

None of these has been seen to break the cap, but no budget covers them.

- The schedulers may take a third and an eighth of the cap, and the oldest job of each kind starts even if it does not fit. Below 64 workers the leader also runs tasks, whose budgets leave nothing for that.
  Taking it from those tasks would make one worker smaller than the others whenever the queue is long, and a task that does not fit there fails its job.
- The estimate is that of a job without faults. In the model, [losses add 4 MiB to a night on 800 workers, and passes 7](leader-memory-on-800.md).
- A running job keeps about 500 bytes for every worker that joins, including elastic ones that have left again.

Removing it needs schedulers that measure their memory, and a leader that stops its own tasks when they take much.

# The workers write the output, and the client only commits

**The problem.** Every byte of `--output` went through the client: one machine's link for the result of 800. Output had no
partitions, so a rerun of one day needed a script that renamed folders. And a result was read one file at a time, which for
1,600 small files took twice as long as the job.

| Option | Why not |
|---|---|
| The job's last stage writes to the output, as in Spark | It saves a pass, but `job wait --output`, `table get` and a retry with another `--output` all export a result that exists already. They would need a second writer |
| The export is a second job | It would get the scheduler's retries and speculation. But one request id must give one job, and each task would store and replicate a tiny result that only lists its files |
| The worker's own process copies its replica | The S3 client and a part of an upload take 13 MiB, for which a worker of 64 MiB has no budget. Partitioning needs far more |
| **The client sends tasks to the workers, which run them in a slot's executor** | Chosen. The leader and the log are not involved, and the executor already has a memory limit. The client runs the same task itself if the workers cannot |

The price is that the leader does not know that the slot is busy, so an attempt can wait behind one export task. A slow worker
is not raced either. It delays its task until the leader declares it dead, or the connection times out.

**Late attempts.** A worker that is paused in the middle of a `PUT` may resume after the output is complete, or after its folder
was removed and given to another job. Names that depend only on the rows make the first case harmless, but not the second. So
a worker never makes anything visible. In a folder it writes under a random name, and in S3 it leaves a multipart upload open.
That costs three requests for each object instead of one, and a retry no longer skips what a killed client had uploaded.

**Permission.** A separate `--allow-output` would have left every existing cluster writing through its client. A worker writes
under `--allow-path` instead, but only into a staging area that the client has created with its own rights. Finding that area
also proves that the two see the same storage.

**Partitions.** One open writer for each partition needs memory for each, so a task sorts by partition and has one file open.
A task never starts a second file when its writer's footer grows, because that point depends on the worker's memory, and two
attempts must agree on which rows a name has.

**Replacing partitions.** Exchanging the whole table's folder would replace all days at once. It would need a hard link to every
file that is kept, and two reruns of different days would conflict. So each partition is exchanged by itself, and a change of
several at once is left to Delta. The staging folder is next to the table and not in it, for readers whose globs match hidden folders.

**Measured** on 200 workers of 64 MiB on one busy machine, over loopback and in tmpfs, against 120d17b. There were three runs of each.

| | Before | After |
|---|---|---|
| `table get` of 239 MiB in about 100 files | 0.15 to 0.17 s, of which the client computed for 0.28 to 0.31 s | 0.04 to 0.09 s, and 0.02 s |
| `table get` of 1,600 files of 6 KB | 0.21 to 0.53 s | 0.12 to 0.15 s |
| Printing those 1,600 files as JSON | 1.51 to 1.84 s | 0.97 to 1.14 s |

Loopback has almost no latency, so this understates the gain from fetching 64 small files at once. It was not measured on separate machines.

**Under faults.** A soak of three minutes with `--exports`, encryption, S3 and cgroups had 15 episodes. It compared 420 answers with the
reference and found no violation, and the largest worker peaked at 50.8 MiB.

## The exact rules

The manual of 0.4.0 leaves out these details.

On a file system, the client verifies the staged files' checksums before it publishes them. It writes an output in tmpfs itself if the workers'
cgroups allow less than twice their `--memory`. Workers of another release only copy files, and there is no direct output until an upgrade is
finalized. If neighbouring rows fall in many partitions, the job sorts them by partition first.

Text is not padded for a `CHAR(n)` partition column whose names have no padding. Such a column refuses a `CHAR` of another length, and text with other
padding. When an emptied output is refilled after its results have left the cluster, a tiny query is computed again with its first `now()`, and a
request that no cluster remembers runs with the present time.

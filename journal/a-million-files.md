# A million input files

**The problem.** A job's [packed list of files](long-lists.md) was part of its plan, and a plan may take 2 MiB on a worker of 64 MiB. 40 TB is
about 320,000 files. A million names as Spark writes them, each with its own UUID, pack to 40.9 MiB.

| Option | |
|---|---|
| Raise the limit with the workers' memory | Small workers still could not, and 41 MiB to each of 800 workers is 32 GiB through the leader's link |
| Put only folders and a digest in the plan, and let each task list its own | Every task would list in S3, one huge folder cannot be divided, and lake tables and explicit lists have no folder to list |
| Write the list beside the input | The input may be read-only, and nothing would delete it after a crash |
| **Store it on the cluster, as an unnamed table of one file** | Chosen |

None of the first three was built. The fourth needed almost nothing new, because a job already pins the tables that it reads, and
the cluster already repairs them, tells tasks when their replicas move, and deletes them once they are released. The catalog only had to
accept a table with no name. The file has an index by split, so a task makes two small reads, and the leader holds nothing for each file.

Lists of up to 1 MiB stay in the plan, so the main job's path is unchanged. A large cluster would probably gain from a lower limit,
since the plan goes to every worker, but that has not been measured.

**Measured** on a million hard links to one file of ten rows, in 1,000 folders in memory, with four workers of 64 MiB on a shared machine:

| Input | Load average on 32 cores | Before the job | The job | The planner's peak | A worker's peak |
|---|---|---|---|---|---|
| The folder | 30 to 90 | 17 s | 10.5 s | | 20 MiB |
| The folder | About 110 | 20 s | 26 s | 698 MiB | 24 MiB |
| A Delta table of the same files, in 100 commits | About 110 | 17 s | 32 s | 640 MiB | 24 MiB |

All three sums were exact. The planner's time goes mostly to copying and allocating paths. Its memory is over a gateway's default limit of
512 MiB, so a gateway that serves such a table needs `--planning-memory`. A million objects in S3 were not tried. Their listing is a
thousand requests, one after another.

**What is weaker.** A plan survives as long as a majority does. A stored list has at most four replicas, and the job fails if all are lost before one is repaired.

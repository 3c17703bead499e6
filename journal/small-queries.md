# The fixed cost of a small query

## The problem

A query of 200,000 rows took 0.12 s through Flight SQL, and four cores answered 24 a second. Little of that was the query:

- Each statement started a planner process, which sampled 131,072 rows on 16 threads. That was about 70% of the client's processor time.
- Accepting the job, ending it, releasing its result and recording the statement were each a log entry, with an fsync on every member.
- The result was synced, and copied to two more workers.

## The options

Only the last was built. The others were reasoned about.

| Option | Result |
|---|---|
| Run small queries in the gateway | A second engine without a memory cap, which does not grow with the cluster or help other clients |
| Send the rows in the task's report | Rows would pass through the leader's control thread and its small budget for frames |
| **The same job and scheduler, kept only in the leader's memory. Its result is one unsynced file** | One path for jobs, with a difference in durability |

The leader need not confirm its term for such a job. The plan lists files that came from a confirmed read, and files never change, so a deposed leader or a `DROP` gives
the right rows or none.

The client fetches the whole result, of at most 8 MiB, before it passes on a row. Streaming from the only copy would turn the loss of a worker into a failed query. As it
is, any fault makes the client run the statement again as an ordinary job.

The gateway also keeps its planners running, they keep samples by the identity of the files, and a table under 32 MiB is sampled at 1/32.

## Measurements

`bench/sharing.py --cases idle --cores 4`, with six workers. Other work loaded the machine's other cores. The changes were timed only together, and with that day's other
work on footers and sampling.

| | 0.2.1 | Now |
|---|---|---|
| One client's median, workers of 256 MiB | 0.120 s | 0.046 s |
| 32 clients | 24 a second | 90 |
| One client's median, workers of 2 GiB | 0.085 s | 0.036 s |
| 32 clients | 27 a second | 112 |
| `tidewater run --cluster`, the median of 21 on eight cores | 0.118 s | 0.069 s |
| The same with `--output`, which is still logged | 0.124 s | 0.079 s |

That is four times the rate. **The target of ten times was missed.**

## Where the rest goes

Of the servers' processor time, about a quarter is in tasks, a fifth in planners, a sixth in the workers' control threads, and a tenth in the gateway. No single part is large:

- A worker under 2 GiB unmaps its code at each new stage, and faults it in again. It could keep the code while the memory for runs is free.
- ADBC prepares each statement before it runs it, so the statement is bound twice.
- Learning and copying key dictionaries is a fifth of the planner's time, and gains a small table little.
- The web page's poller fetches every job's report, and the crash note reads the kernel's counters for every task.

## Naming a lost job

The audit once found a task that "crashed: exit status: 0" in a job that no client had named. We suspected the executor, wrongly. The job was a hostile query's, which exits on purpose.
Its leader was killed after the first crash, and the client started again under a new id without printing the old one. A user could not have traced that line of the log either,
so the client now names the job that it has lost. The audit is unchanged.

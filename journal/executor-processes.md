# Running tasks in child processes

**The problem.** Tasks ran on threads of the worker, and their memory was estimated. One row with `-9223372036854775808`
as the width of `lpad` panicked a task, the task was retried elsewhere, and four of five workers died. Several legal queries
took a 64 MiB worker to between 75 and 1,141 MiB. A cancelled `levenshtein` on long strings kept its slot for minutes.
Each earlier fix had improved one estimate, and the list did not get shorter.

## Options

| Option | Panic | Abort, stack overflow | Allocation | Endless loop | Built |
|---|---|---|---|---|---|
| Unwinding, and a counting allocator | Yes | No | Only Rust's, and it cannot fail an allocation without aborting | No | No |
| A process for expressions only | Yes | Yes | Not the Parquet writer's footer, nor the sorter's heap | Yes | No |
| One child for all slots | Yes | Yes | One limit for all tasks, so the innocent die too | Kills the innocent too | No |
| A child for each slot, with its own connections | Yes | Yes | Yes | Yes | No |
| **A child for each slot; the worker does the networking** | Yes | Yes | Yes | Yes | Yes |

The first four were only reasoned about. A child with its own connections is Spark's design. Here it would multiply the
connections by the slots, load the TLS code twice, put the cluster's keys in the process that runs user input, and read
local runs through a socket, which is one more copy.

In the chosen design the worker receives each transfer directly into memory that it shares with the child, so a remote
transfer is copied no more often than before. The child reads input and writes spills with direct I/O from its own huge
pages. A spill that stays in memory is copied to the worker through a small shared buffer. That is a new copy, but reading
it back locally now takes one copy where it took two. Keeping such spills in shared memory would avoid the copy, but shared
memory gets no huge pages under the kernel's default settings.

## Which limit

`RLIMIT_RSS` does nothing on Linux, and cgroups need privileges that a worker often lacks. Polling the resident size is too
late, because a task can touch a gigabyte between two samples. `RLIMIT_DATA` is enforced by the kernel when memory is mapped,
and it covers C libraries and heap fragmentation. Its price is that untouched pages count, so three places that mapped far more
than they used had to change: the staging buffer of a spill, the sorter's rows, and the slack for aligning huge pages.

On the rollup, a 64 MiB worker's child now maps at most 36.5 MiB and has 34.5 MiB resident, under a limit of 42.2 MiB. The
worker and the child together peak at 47.4 MiB, where the single process peaked at 48.9. On 33 one-core VMs the rollup took
26.5 and 26.3 s with child processes, and 26.2 and 26.4 s without.

A hard limit turns a bad estimate from a few megabytes over the cap into a failed job. So a task that runs out of memory is
first run again in a new process with half of its buffers. Only then is it reported as crashed, and the job fails once it has
crashed on two workers.

## Loops and cancellation

Cancelling is always `SIGKILL`. A cooperative path would be faster by the few milliseconds that a new process takes, but it
would be a second mechanism, and the one that matters would seldom be exercised.

A task reports progress after each batch. One that uses 30 s of processor time without doing so fails its job. Wall time was
rejected for this, because a paused machine or a hung disk would then fail an innocent job. A task that sleeps for ever is left
to the scheduler's deadlines, since it cannot be told apart from a hung disk.

## A wrong guess

The child first lowered its own stack limit. Rust computes the main thread's guard page before `main` starts, so an overflow
was then reported as a bare `SIGSEGV`. The worker now sets the limit, and the child inherits it.

## Stalled readers

The shuffle's serving code was rewritten at the same time, and a suspicion about it proved true. A reader that stopped reading
kept one of the worker's five buffers for 15 s, so five such readers starved all others. Now a buffer is released after 100 ms
without progress, and its unsent bytes are read again when the socket has room.

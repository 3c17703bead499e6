# Starting an executor cheaply, with less resident code

**The problem.** Recovery kills executors, and a job starts new ones. On 48 workers that each had 0.12 of a core, a start took about a
second, and a trial that skipped one step of it removed half of what a loss cost. That step was [cutting the program into small
mappings](large-folios.md), which guards the memory cap, so it could not simply go. It also did its job badly: a worker of 64 MiB and its
executor still had up to 17 MiB of code resident, most of which never ran.

## The options

A small program mapped 160 MiB of our binary, which had been written 8 MiB at a time so that it was cached in large folios. It then read
1,000 random pages. Each figure is from one run, on Linux 7.3.

| Option | Setting up | The faults | Resident |
|---|---|---|---|
| Nothing | | 0.4 ms | 161 MiB |
| `MADV_NOHUGEPAGE` | 0.02 ms | 1.4 ms | 161 MiB |
| Mappings of 32 KiB, as before | 13.7 ms | 2.4 ms | 30 MiB |
| Register with `userfaultfd` | 0.1 ms | 0.4 ms | 162 MiB |
| **Register, and `MADV_NOHUGEPAGE`** | 0.16 ms | 2.1 ms | 5.4 MiB |

The kernel maps one page at a time into a range that is registered for write protection, because it may have to track each page. We never
protect a page, so there is no handler. The asynchronous mode of Linux 6.7 accepts any file, and `UFFD_USER_MODE_ONLY` needs no privileges: the
result was the same for the user `nobody`, with `vm.unprivileged_userfaultfd` at 0.

We only reasoned about three others. Forking from a prepared process copies the 5,500 mappings. Cancelling a task without killing it needs
every operator and thread to unwind cleanly. A spare executor moves the cost and does not remove it. None of them makes less code resident.

**A wrong guess.** Registering alone seemed to do nothing. A folio of 2 MiB is mapped as one huge page, by another path, and only the two calls
together stop both.

## Results

| One worker of 64 MiB, after a tiny query, four runs | Before | After |
|---|---|---|
| The executor's processor time, with its two tasks | 35 to 45 ms | 7 to 9 ms |
| Its mappings | 5,577 | 40 |
| Its resident code | 7.9 MiB | 3.6 MiB |
| The worker's resident code | 11.0 MiB | 6.0 MiB |

On the 48 slow workers, with a direct exchange and this change alone, a clean night fell from 16.9 s to 14.9. With a worker lost at 80% it fell from
18.4 s to 16.1. The highest peak fell from 43.8 MiB to 39.0. Each figure is from one run, and every answer was exact.

The memory that this frees is what a small worker for a while [lent to its task](lending-idle-memory.md).

**The old way remains** for older kernels, and for seccomp profiles that deny `userfaultfd`, as the default ones of containers do. Such a
worker starts executors as slowly as before.

## The executor that was replaced after each S3 task

A worker replaces an executor that has more than a sixth of its limit still allocated after a task. The S3 client's memory counted towards
that, although each task's budget already sets 8 MiB aside for it. A job on six small workers thus opened 918 connections where 90 were
enough. The executor now reports what only its current job has a budget for. That much is allowed before a task of the same job, and not before
another job's, which may have planned to use it.

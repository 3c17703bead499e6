# The map's waits for the disk

**The problem.** With cold input and each worker in a cgroup of 64 MiB, the map took 3 s on 1 s of processor time for each core.
Timers in a temporary build divided the 22 s of its tasks. Of those, 7.5 s were computing, 1.8 s waiting for a task's first bytes,
5.3 s waiting for later ones, and 3 s writing spills. The rest was waiting for a core. All runs here are of 96 million rows on
eight workers, given priority on eight cores of an overloaded machine whose disk others used too.

A small program showed what the disk could do, in MB/s:

| Requests | In flight | Two runs |
|---|---|---|
| 256 KiB | 8 | 2,057, 2,610 |
| 256 KiB | 32 | 3,003, 2,874 |
| 1 MiB | 8 | 2,858, 2,264 |
| 256 KiB, beside three writers | 8 | 2,445, 1,786 |

The map moves 4.1 GB, so this disk needs about 2 s for it however well the waits are hidden. Each scan had one reading thread,
so eight workers had at most eight reads in flight, and usually fewer.

| Reads in flight for each scan | The map's seconds, alternately |
|---|---|
| 1 | 3.16, 3.55, 3.41 |
| **4** | 2.96, 2.77, 2.97 |
| 8 | 3.07, 2.63, 3.56 |

Threads start on demand. They were chosen over `io_uring`, by reasoning, because they also serve table files, whose reads
verify checksums and may go to another machine.

**Small files** wait twice each, for the footer and then for the columns. A scan now reads the next file's footer while it decodes
the current one. For 200 cold files on one worker, the job took 0.32, 0.35, 0.34, 0.41 and 0.36 s before, and 0.30, 0.32, 0.35, 0.35
and 0.30 s after. That is a small gain on a fast disk.

**Not built.** Lanes already read across row groups. Reading across tasks would need the worker to hold its next task early, and
could save only the wait for the first bytes. That was 8% of the map with splits of 14 MiB, and shrinks as splits grow with the
input. Writing spills in the background would need a second buffer, and so halve the size of a spill.

**The whole job,** with the new row format as well, took 6.0, 6.5 and 7.5 s against 6.3, 8.2 and 7.9 s for `120d17b`, with exact
answers. That misses the target of 0.8 in two runs of three. The map still waited for the disk for over half of its time, and
the disk's own speed varied threefold from one minute to the next, so this needs measuring again on a quiet machine. One thing
left to try is to request both of a lane's blocks when it opens, and not the second only once the first has come.

# The size of a query's own cluster

**The problem.** With no options, `tidewater run` started at most eight workers of 64 MiB, on any machine.

Seconds for the whole command on eight cores of a busy machine with 125 GB, alternately:

| Workers | The rollup, 96 million rows | 1,200 small files | Millions of string groups |
|---|---|---|---|
| 8 of 64 MiB, the old default | 6.8, 6.3, 7.3 | 1.42, 0.77, 0.75 | 4.4, 4.9 |
| 8 of 2 GiB | 4.0, 3.2, 3.8 | 0.71, 0.80, 0.78 | 2.8, 3.8 |
| 4 of 4 GiB | 4.2, 3.5, 4.1 | 0.73, 0.63, 0.69 | 3.2, 3.1 |
| 1 of 1 GiB | 5.9, 5.6, 5.9 | 0.45, 0.46, 0.42 | 3.2, 3.7 |
| 1 of 4 GiB | 3.6, 3.2, 3.1 | 0.37, 0.48, 0.43 | 2.1, 2.5 |
| 1 of 16 GiB | 2.9, 2.6, 2.6 | 0.40, 0.42, 0.46 | 2.4, 2.3 |
| **1 with most of the free memory** | 3.7, 3.9, 3.5 | 0.44, 0.42, 0.50 | 2.3, 2.7 |

One worker starts sooner, and sends nothing over sockets to others. The new default seemed a third slower than 16 GiB on the rollup,
but it had always run first, after the small workers. Alternated with 16 GiB alone, it took 2.8, 2.6, 2.7 and 3.1 s against 3.8, 2.6,
2.7 and 2.7 s. Whichever runs first pays for memory that the virtual machine has not used lately.

The worker gets three quarters of the memory that the host and every enclosing cgroup leave, where page cache counts as free. In
cgroups of 256 and 512 MiB it got 154 and 379 MiB, the answer was exact, and the kernel killed nothing.

If `--workers` or `--memory` is given, the other keeps its fixed default, so that `EXPLAIN` for an imagined cluster does not depend
on what happens to be free. `cluster up` keeps its defaults too, since a standing cluster needs several workers for its copies.

It was measured again [later](moving-rows.md), on the rollup of 96 million rows and eight cores. In five alternated rounds, the default took 2.5 to
3.3 s, with a median of 2.8. One worker of 16 GiB took 2.6 to 3.1 s, with a median of 2.7, and one of 4 GiB took 2.5 to 3.9 s, with a median of 3.0.
In three earlier rounds, eight workers of 2 GiB took 3.1 to 3.3 s, and eight of 64 MiB took 3.9 to 5.0 s. So the default is level with the best
setting, within the noise.

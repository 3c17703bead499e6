# What the fixes of 0.2.1 cost the rollup

Each bug's entry has the cost of its own fix. This one has their sum on the main job.

`c5401879` and `bdc434ae` ran the rollup in turn, three times each, on 8 cores of an otherwise idle AMD EPYC VM. The input was 384 million rows, 20.6 times the memory of
the 8 workers of 64 MiB. Each run began with a cold cache, had its workers in cgroups, and saved its result. It was then repeated, and lost a worker at 60% of the clean run's time.
Every such result was exact, and no worker exceeded its cap.

The plug-in ran the same query on the same cores with `bench/spark_plugin.py`, Spark 4.3 and the default memory for its worker. All twelve of its results had the same digest.

| | `bdc434ae` | `c5401879` | Ratio of the medians |
|---|---|---|---|
| Clean, seconds | 12.05, 12.58, 12.66 | 11.63, 12.72, 13.65 | 1.01 |
| With a worker lost | 14.82, 15.08, 15.49 | 15.77, 16.93, 17.02 | 1.12 |
| The plug-in, first query | 16.6, 17.2, 18.6 | 18.2, 18.3, 18.8 | 1.06 |
| The plug-in, second query | 12.9, 13.0, 13.3 | 12.8, 15.0, 15.2 | 1.15 |
| Shuffled with a worker lost, GB | 6.82 to 6.97 | 6.78 to 6.83 | 0.99 |
| Peak memory of a worker, MiB | 54.1 to 54.2 | 50.8 to 51.3 | 0.94 |

A clean run costs no more than the runs differ from each other. A run with a loss was slower each time, and which fix causes that was not traced. The peaks are by the measure of 0.2.0,
which [leaves out some code](bugs/unshared-code-exceeded-the-cap.md). An earlier comparison, of `3826d5c9` on half as many rows in a warm cache, gave medians of 5.92 s against 5.71.

`74682760`, which has about 100 more fixes, was compared in the same way, but with the project's benchmark at 8 workers, and with the leader as the worker that is lost. All twelve results were exact.
These peaks count all the code. The plug-in was not timed again.

| | `bdc434ae` | `74682760` | Ratio of the medians |
|---|---|---|---|
| Clean, seconds | 11.30, 11.47, 11.56 | 11.71, 11.93, 12.06 | 1.04 |
| With the leader lost | 13.88, 14.00, 14.00 | 13.94, 14.17, 14.81 | 1.01 |
| Peak memory of a worker, MiB | 56.8 to 58.0 | 50.3 to 52.1 | 0.89 |

This time every clean run was slower than those of 0.2.0, by about 4%. Which fix causes that was not traced.

`f4aef54e`, the last change to the code of 0.2.1, was compared with the same benchmark on a development machine, which is slower and less steady. The input was 20.4 times the memory of 8 workers.
The first repeat lost the leader, and the others a follower. All twelve results were exact, and so were twelve more on 15 workers. The plug-in, which now checks more footers, was not timed again.

| | `bdc434ae` | `f4aef54e` | Ratio of the medians |
|---|---|---|---|
| Clean, seconds | 12.69, 13.59, 13.69 | 13.70, 14.06, 14.84 | 1.03 |
| With a worker lost | 15.07, 16.51, 16.74 | 16.12, 17.06, 18.11 | 1.03 |
| Peak memory of a worker, MiB | 56.2 to 58.6 | 49.7 to 51.8 | 0.86 |

Separate machines have not been timed again. These costs show only in part, or not at all:

- [An export to a file system is read back](bugs/exported-pages-without-checksums.md) by the client, which matters for a large result.
- [The plug-in shuffles each result](bugs/spark-overwrite.md), and [reads every footer first](bugs/spark-contradicting-schema.md).
- [Exact sums in the client](bugs/rounded-sums-in-the-client.md) are many times slower over millions of groups.

## The fixes since 0.3.0

`22aa0ee8` and `56b0f5d7` ran the same rollup in turn, three times each, on 8 cores of an idle AMD EPYC VM: 384 million rows, 20.6 times the memory of 8 workers of 64 MiB,
in cgroups and with a cold cache. The six results after a lost worker were compared with the reference, and were exact. No worker exceeded its cap.

| | `56b0f5d7` | `22aa0ee8` | Ratio of the medians |
|---|---|---|---|
| Clean, seconds | 11.30, 11.27, 12.74 | 10.90, 11.95, 12.53 | 1.06 |
| With a worker lost | 12.40, 13.41, 15.03 | 12.93, 13.75, 15.82 | 1.03 |
| Peak memory of a worker, MiB | 44.7 to 44.8 | 45.0 to 45.3 | 1.01 |

Both medians lie within the range of 0.3.0. With a loss the newer build was slower in each pair, but it always ran second, on a machine that was slowing down.

`43c780ad`, which has all of 0.3.1's changes to jobs, was compared in the same way on another such VM. All six results were exact.

| | `56b0f5d7` | `43c780ad` | Ratio of the medians |
|---|---|---|---|
| Clean, seconds | 11.63, 13.03, 13.32 | 13.13, 12.65, 12.39 | 0.97 |
| With a worker lost | 16.17, 17.15, 17.05 | 17.86, 20.33, 16.65 | 1.05 |
| Peak memory of a worker, MiB | 44.7 to 45.0 | 45.2 to 45.5 | 1.02 |

The ranges of the times overlap. The run of 20.33 s was slow before its worker was lost. Still, both comparisons put a run with a loss 3 to 5% behind, and the cause was not traced.

# What the fixes of 0.2.1 cost the rollup

Each bug's entry has the cost of its own fix. This one has their sum on the main job.

`3826d5c9` and `bdc434ae` ran the rollup in turn, three times each after one run to warm up, on an otherwise idle machine. The input was
192 million rows (5.1 GiB), on 8 workers of 64 MiB and 8 cores. Each run saved its result and exported it to a folder, and every answer was exact.

| | `bdc434ae` | `3826d5c9` |
|---|---|---|
| Seconds | 4.82, 5.71, 6.39 | 5.09, 5.92, 6.29 |
| Peak memory of a worker, MiB | 48.7 to 48.9 | 49.2 to 50.3 |

The medians differ by 4%, which is less than the runs of either commit differ from each other. A night with losses, a larger cluster and the Spark plug-in have
not been timed again. These costs do not show in this run:

- [An export to a file system is read back](bug-exported-pages-without-checksums.md) by the client, which matters for a large result.
- [The plug-in shuffles each result](bug-spark-overwrite.md), and [reads every footer first](bug-spark-contradicting-schema.md).
- [Exact sums in the client](bug-rounded-sums-in-the-client.md) are many times slower over millions of groups.

# The baseline

**`1f456c8`, tagged `baseline`,** is the first commit on which the rollup was seen to run from start to finish at full
size: 384 million rows, 11.0 GB, on 8 workers of 64 MiB. It was exact and peaked at 51.2 MiB. Its parent `7a74232`,
which added the last missing part, had passed at 16 million rows.

| Where | How | Seconds | Floor |
|---|---|---|---|
| The first run, on a machine with a load average of 130 | warm, no cgroups | 61.7 | not taken |
| A quiet machine, 8 of 32 AMD EPYC cores, three runs | cold, in cgroups, saved | 42.2, 26.2, 25.3 | 3.6 |

The 42.2 s was the first run on that machine, and lost its time in the map. It was the first to write to that part of
a thinly provisioned disk, which may be why. Later versions are timed in alternation with this commit: see
[the earlier benchmarks](earlier-benchmarks.md), and [version 0.2.0](release-benchmark.md#by-an-independent-script), which took 11.1 to 13.5 s against 23.4 to 25.7 s.

Recovery was built with the engine and not after it, so the first commit that was seen to survive a bad night comes
soon after: **`682b2cc`**, on 15 workers and 16 million rows, where a clean night took 2.0–2.4 s and one that lost a
worker 4.9–5.4 s. [sessions.md](sessions.md) has those runs.

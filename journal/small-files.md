# Many small files

**The problem.** An audit found that a query over 1,200 small Hive partitions took 1.3 times DuckDB's time. On 1,200 files of
20,000 rows from `bench/wide.py` we measured about 0.9 times, so that ratio was not reproduced, but the costs were plain.

The workers' profile was flat, so the first guess, a slow part of decoding, was wrong. A timeline of the client showed that it
planned for 180 ms before a job of 190 ms.

| Cost | Change |
|---|---|
| Listing, 35 ms: five failed lookups in each folder, for the marks of table formats | Look only for names that the folder's listing has |
| Comparing schemas, 90 ms: 64 KiB copied from each file, and the same schema decoded 1,200 times | Read 16 KiB if it is cached, and remember the last schema. Workers gain from both too |
| A reading thread for every scan, although cached input never uses it | Start it on demand |
| Fresh buffers for each file, which made over half of the page faults | [Spare pages](spare-pages.md) |

Eight workers of 64 MiB on eight cores, alternately, with the input in memory. The answers equalled DuckDB's.

| | Seconds, from the command's start to the saved table |
|---|---|
| `120d17b` | 0.49, 0.38, 0.40, 0.37, 0.42, 0.41 |
| With these changes | 0.29, 0.29, 0.25, 0.24, 0.28, 0.27 |
| DuckDB, without its start | 0.43, 0.43, 0.45, 0.45, 0.43, 0.49 |

Not reading every footer in the client would save more. It was not built, because files that disagree are refused before the job.

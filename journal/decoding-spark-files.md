# Decoding Spark's files

**The problem.** The reader was tuned on Snappy and integers. On [Spark's wide files](wide-workloads.md), profiles showed these.

| Cost | Share of a workload's samples | Change |
|---|---|---|
| A new zstd context for each page. It runs `cpuid`, which a VM traps | Up to 3.9% | One context for each thread |
| Streaming a zstd page into a stash, and from there through the window | Most of the 7% in `memmove` | One call, into a window as large as the page, if the budget has room |
| Plain strings read one at a time through the stream | 3.4% | A loop over the window, which copies 64 bytes and keeps what it needs |
| INT96 in 128-bit arithmetic, with a branch for each value | 7.6% | 64 bits, and one check for the batch |
| Arrow's check of dictionary keys | 2.2% | One vector maximum |
| Unpacking indices with a variable width | 3.6% | A loop for each usual width |
| Waking the reading thread for small cached reads, and unmapping buffers in the client | About half of the client's time on 1,000 files | Read them in place, and reuse the buffers |
| Splits smaller than a row group: 150 of 200 tasks were empty | Within the noise | A split is at least three quarters of a row group |

The changes were timed together, on a busy machine. A thousand small partitions went from 3.3 to 2.3 CPU seconds in the workers, and
from 0.85 to 0.26 in the client. The rollup with UUID ids went from 33 to 29.

**Left.** The client still reads every footer before the job, so that files that disagree are refused at once.
See [small files](small-files.md) for what came later.

# One hop at any cluster size: the reduce-side merge

**The problem.** Beyond about 100 workers both forms of the exchange were slow. On 400 workers a grid took 44 to 54 s
because it sends every row twice, and a direct exchange took 85 s in 1.7 million transfers, against 29.5 s on 52 workers.

## What made the direct exchange slow

- A worker kept at most 256 connections. Readers visit their sources in turn, so with 400 sources every connection was
  evicted just before it was needed again. The pool now holds 1,280.
- The leader listed every run for every task. A worker's attempts now get consecutive ids, so a source is one span of
  ids, and the list is built once for each batch.
- What remains is inherent. Each reduce task asks every source, and each request reads a few kilobytes from each of
  the source's spills. From the runs below, a request with its disk reads costs about 2 ms of a one-core VM.

## The design

Each worker owns one part of the hash space. While the map is still running, it fetches its part from the other workers in a
few waves, and sorts it into a run on its own disk. Its reduce tasks then read only that disk. Hadoop's reducers do the same
in their copy phase. In Tidewater's terms it is a merge level with a single row, so coverage, lineage and a change of leader
needed nothing new, and the sender keeps its copy for recovery.

- **No second sort.** The merge sorts rows into sub-buckets that fit the processor's cache, and the reduce task only gathers
  their blocks. The run's index lists whole buckets, so it stays small.
- **One request for each source.** A merge offers each source a buffer of an estimated size, and the coverage comes with the
  data. A source that has more answers with its size, and is asked again.
- **Source sets.** A wave from all sources would be one task of several seconds. A batch instead takes runs from one set of
  sources, which makes tasks of about 45 MB with no more requests. Each worker picks the set that has the fewest readers.

## Measurements

33 one-core VMs, 1.58 billion rows, 64 MiB workers, on the same machines. These runs compared designs, and their answers were
not checked against the reference. The checked runs are in [the benchmarks](earlier-benchmarks.md).

| Workers | Exchange | Seconds | Sent | Requests for data |
|---|---|---|---|---|
| 33 | Direct, `7b3dd77` | 26.2, 26.4 | 31.6 GiB | |
| 33 | Direct | 26.5, 26.3, 26.3, 26.4 | 31.6 GiB | |
| 33 | Reduce-side merge, with work stealing as in a grid | 32.0, 29.3, 30.8 | 34.3 to 35.5 GiB | |
| 33 | Reduce-side merge, with no stealing | 31.2, 30.1 | 31.9 GiB | |
| 198, six on each VM | Direct | 44.4 | 34.2 GiB | 193,000 |
| 198 | Two levels | 40.4 | 59.5 GiB | 72,000 |
| 198 | Reduce-side merge, with stealing | 31.6, 36.7 | 40 GiB | 96,000 |

With six workers on each VM, a pair of workers exchanges as little as it would among 1,200 workers of the usual size.

The direct exchange wins on small clusters, and the reduce-side merge on large ones. The planner chooses for each exchange by
itself, and `--merge-on-reducers` overrules it.

On four-core VMs with four workers each and checked answers, 52 workers took 23.3 to 26.0 s directly and 28.6 s with the merge. With the merge,
400 workers took 34.7 and 33.4 s. That is 1.34 times the worst direct run on 52, which misses the target of 1.25. About half of the difference
is the merge's extra pass, and the rest comes with size: a worker makes 1,750 requests, where it made 900.

The model first rated the direct exchange as nearly equal on 400 workers. It left out that many sources force few ranges, four for each
worker, and that a stage ends about one task later than an even split would. That term was added afterwards, and is checked by a unit test
against these runs, but has not been run on 400 workers.

## Wrong guesses

- **That it would cost nothing where the direct exchange already sorts each range again on disk.** It cost 14% on 33 workers.
  A profile showed 1.8 s more in the tasks, which handle blocks of about 190 rows. The rest is probably the fixed shares: a
  direct exchange lets a fast machine take a third more than the median, and here the slowest machine keeps a full part.
- **That idle workers could even this out by taking a slow owner's tasks.** On these VMs, sending a row costs its owner about
  as much as reducing it, so stealing moved 10 to 25% more bytes and saved no time. It is now kept for an owner that is more than
  a wave of merges behind, or that has over half of its reduce tasks left when another has finished. It was
  later removed, when [parts became unequal](unequal-parts.md).
- **That the order of a task's sources could be left to the worker.** A fault test with 20 unreachable workers then took 350 s in
  place of under 60, because its readers all met the same silent source first. The leader names each task's first source again.
- **That a merge's block always fits the reducer's buffer.** All copies of a DISTINCT value land in one block, so strings of a megabyte
  failed the job. A bucket that is larger than the buffer is now unpacked and sorted again.

## Considered and not built

- **Merging on the sender's disk,** as Riffle does, needs a third write of every row, and cannot start during the map.
- **Landing blocks unopened,** as Magnet does, leaves a reducer with a few very large ranges, which it must still sort on its disk.
  That is also a third write, and such tasks are too long to redo quickly.
- **A second hop that forwards blocks unopened** would still send every byte twice, and on these VMs the bytes are 60% of the time.

# Keeping the link busy during the map

**The problem.** When the link is about as slow as the cores, a job took 1.6 times as long as its busiest resource, because the link
was idle during the map. A [reduce-side merge](reduce-side-merge.md) does not cure that: its merges take task slots from the map, and its
final reduce leaves the link idle instead.

## The design

The plan assigns each worker consecutive ranges of a direct exchange. Background streams in the worker's process poll its peers for
sealed runs, and copy those ranges of them, unopened, to memory or disk. A transfer then reads what is cached, and asks the holder for the rest.

- **The assignment is in the plan,** and not in the leader's orders. There is no new control message, and a new leader gives each range
  to the same worker. The price is that a worker does not learn when one of its ranges has been stolen.
- **The earliest range goes first, and the streams go on during the reduce.** The alternative was to copy all of a worker's ranges from
  some runs, during the map only. That writes less, but a task reads only 4 MiB ahead, so the link would still wait whenever the task
  computes. It was not built.
- **The cache lies below the fetcher.** It gives exactly the bytes that the holder would have sent, so the fetcher, the checksums and the
  check of coverage are unchanged. Only a prefix of a holder's runs can be served that way, which is the order in which they arrive.
- **A block that fails its checksum** may have been damaged in the cache. The worker discards that holder's part of the cache and runs
  the attempt again, before it reports a lost run.
- **A prefetched range is stolen only from a worker that is behind, slow or absent.** With ordinary stealing, the last ranges were fetched
  again over a full link while their owners had them on disk.

## Measurements

The rollup on 192 million rows, with 8 local workers of 64 MiB, their folders in memory, and `--network-rate 30MB`. The runs alternated on a
shared machine of 32 cores with a load of 50 to 110. The first prefetched answer was checked against the reference.

| | Seconds | Against the link's own time |
|---|---|---|
| No limit on the link | 7.5, 10.4, 11.5 | |
| Without prefetching | 20.0, 24.5, 20.9 | 1.41 to 1.72 |
| As the planner chooses, with both exchanges prefetched | 16.7, 17.6, 16.5 | 1.16 to 1.24 |

The link's own time is 14.2 s: the busiest worker's 390 MiB of shuffle data and 16 MiB of result replicas, at that rate. The link was thus
somewhat slower than the cores. The load made an exact match impossible to hold. Peak memory rose from 47 to 50 MiB.

Earlier runs were worse, when the load reached 190 and starved some workers' tasks. At 40 MB/s, where the cores were often the limit, one pair
showed no gain: 20.7 s against 20.3, with several ranges stolen and fetched twice.

With the folders on a disk and 64 million rows, the job took 5.5 and 5.3 s with prefetching, and 7.5 and 6.6 s without, against 4.7 s for the link.

## When the planner uses it

Workers report their link's and disk's speeds. The planner takes the medians, models each stage as the busiest of cores, link and disk,
and prefetches if that saves 15%, there are at most 16 workers, and there is disk to spare. The same model now costs every topology, so a disk that does few operations a
second is spared a direct exchange's small reads.

The speeds come from probes of a few tenths of a second, made while a worker is idle. Real traffic was rejected as the source: it shows
only how fast tasks consume data, so a one-core VM would appear to have a slow link, and the first job would have no figures at all.

A probe that meets other programs' I/O reads too low, and stands until the next one. On a busy shared disk it once gave 2,160 reads a second.

One such reading changed the plan of a local cluster, so disk probes are now ignored when all workers share a host.

## On separate machines, it lost

The first rule was to prefetch at any size, for a saving of 5%. On four-core VMs with four workers each, the probes gave about 110 MB/s for each worker:

| Workers | Without prefetching | With it |
|---|---|---|
| 52 | 26.0, 23.3, 24.0 s | 32.3 s |
| 52, encrypted | 25.9 s | 38.7 s, which the planner chose |
| 400 | 34.7, 33.4 s, with a reduce-side merge | 175 s, which the planner chose. Two healthy workers were dropped |

The model had predicted a saving of 1.3 s on 52 workers. The map instead grew from 6 s to 14, and the reduce was hardly shorter. The likely
reason is that these VMs' links are limited by processor time, so there was nothing idle to overlap. The run on 400 workers was not profiled.

Hence the present limits. Prefetching has shown a gain only on one machine with `--network-rate`. The planner's choice of it for a few large
workers on separate machines rests on the model alone, as does its choice for slow disks.

## Wrong guesses

- **That three streams would fill the link.** With polls that took the same streams, they used 64% of it during the map. There are now eight
  streams, of which polls may take two.
- **That `--network-rate` behaved like a link.** Each small message waited behind a 10 ms slice of every transfer, several times for each
  request. Small messages are now paid for without waiting. These two changes were made together, so their effects were not measured apart.

## Removed

Prefetching lost every comparison on separate machines: 32 s against 24, 31 against 24, 39 against 26 and 175 against 34. The speed probes that
switched it on gave 57 MiB/s for a link that carried over 200, so that one job got two plans, of 175 s and 35 s. Both were deleted, and an operator
now [states the limits](cost-model.md). The code was added in `4052cca` and `06ae59f`, and `120d17b` has its last form.

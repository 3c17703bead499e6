# What is left in a clean night

**The question.** A clean night of the rollup was meant to take 0.7 of its time in 0.2.1. Where does the time go now, and could any change reach that?

**The answer.** The realistic scans are at about 0.75, and the regular ones at 0.85 to 1. The target is **missed**, and we know of no single change that would gain over 8%.

## Times

The builds took turns on 8 cores of a fresh virtual machine, whose AMD EPYC had no AVX-512. Its host was busy during the first rounds. Every answer was exact.
The new build has no [loan](lending-idle-memory.md#why-it-was-removed).

| Case | 0.2.1, seconds | Now | Ratio of medians | Ratio in the last, quiet round |
|---|---|---|---|---|
| 384 million rows, cold, 8 workers of 64 MiB in cgroups | 17.7, 16.5, 13.2 | 20.1, 13.8, 13.0 | 0.84 | 0.99 |
| The same rows, cached, one worker of 16 GiB | 14.2, 8.8, 7.9 | 8.2, 7.4, 7.5 | 0.85 | 0.95 |
| 144 million realistic rows, 8 workers of 64 MiB | 11.4, 8.3, 7.5 | 7.9, 5.5, 6.4 | 0.77 | 0.86 |
| Those on one worker of 16 GiB | 7.3, 6.5, 4.5 | 5.1, 3.6, 4.7 | 0.71 | 1.05 |

DuckDB took 20.0 s for the realistic rows, in one run while the host was busy. For 48 million on another machine it took 4.5 s, against our 2.4 on small workers.

## The time line of the last round

| Part | Small workers | Its limit | One large worker | Its limit |
|---|---|---|---|---|
| Client, planning and commit | 0.26 s | Serial | 0.15 s | Serial |
| Map | 5.76 s | About 5 s: the disk moves 18.2 GB | 3.37 s | The cores, which are 93% busy over the whole job |
| Distinct | 6.16 s | The cores. Serving and fetching runs takes about 40 ns a row beside the counting | 3.52 s | The cores |
| Group, with saving | 0.85 s | Not examined | 0.46 s | Not examined |

The small workers use 74 core-seconds, which is 9.2 s on 8 cores. That is the target already, with no wait for the disk at all. The profile is flat: Snappy has 7%, the
second scatter 6%, duplicates 5% and copies 5%.

## The leads

None was built.

| Lead | Evidence | Most that it could gain |
|---|---|---|
| Reading local files ahead across tasks | The map is within 15% of its disk's limit | 5% on small workers |
| Adding common keys' measures at the map | An earlier prototype saved 1.9 of the 47 bytes that the map moves for a row | 4% on small workers |
| Splits of whole spills | A split takes two spills, which are on average three quarters full. Splits cannot span files | A quarter of the distinct stage's reads |
| Sending rows with a NULL or hot id as rows that count nothing | Filtering out that tenth of the realistic rows left 7.6 s of user time, and filtering out another tenth left 10.1 | About 8% on the realistic scans, since a hot id still needs its pairs |
| Fewer, larger distinct tasks on one worker | Half as many partials, by arithmetic | 3% on a large worker |

The fourth is the best. Such a row needs a made-up value that spreads evenly, and is the same in every attempt. A neighbour's id depends on where batches end, and a hash of
the row is hot if rows repeat. The counter, the checkpoints of waves and the path for oversize partitions would all have to honour its flag.

**A wrong guess.** On the development machine, clearing new pages took a quarter of a large worker's time. That was the host backing memory which the guest had
given back. On the fresh machine only the first run paid for it.

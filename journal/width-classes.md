# Width classes, ranks, and compressing partials

The format that this describes was later replaced: see [row-format.md](row-format.md).

**The problem.** On one-core machines the network and the disk are paid for in processor time: about 16 of the 26 s that
48 million rows take. A byte on the wire is therefore worth about 15 ns, and a bit about 2 ns. After
[the first compression](compression.md) a row of the rollup took 19.84 bytes, and its share of the partials 2.44 more.

Three things were wasted:

- Skewed lanes (weight, depot, and every count and sum of a partial) took the width of their largest value.
- A common word's code was an 11-bit hash, whether it was the commonest word or the thousandth.
- A block held rows of one layout. A rising lane outgrows its layout several times in each task, and each time that
  started another short block in every bucket. The layout's spare bits were sent too.

**The design.** A compressed block no longer refers to a layout. Each lane is read out of the bucket's extents, whatever
their layouts, and is counted from its minimum in the block. Two bits a row then choose one of four widths. For a key with a
dictionary, the first three widths hold ranks. The widths, and the lane to sort by, are chosen once for each spill, from the
histogram of its first block, because that takes several microseconds.

| Bits in a row (by arithmetic, from the widths chosen) | Before | After | Entropy, about |
|---|---|---|---|
| Shipment, sorted | 46 | 46 | 44.5 |
| Customer | 29 | 25 | 20 |
| Route | 20 | 16.5 | 12.5 |
| Time | 21 | 19 | 19 |
| Weight | 15 | 11.3 | 10.8 |
| Charge | 13 | 13 | 12.3 |
| Depot | 11 | 8.5 | 8.3 |

| Measured: 192 million rows, 8 workers of 64 MiB | Before | After |
|---|---|---|
| Bytes a row in the map's runs | 19.84 | 17.52 |
| Of those, the seven eighths that leave the worker | 17.4 | 15.3 |
| The same runs with a reduce-side merge, whose eight buckets imply fewer bits | 19.80 | 17.81 |
| Bytes of partials for each input row | 2.44 | 1.66 |

Partials used to shrink by 7%, and were left alone. They now shrink by a third, so the second exchange is compressed
whenever the first is.

**The target of 15 bytes sent is missed by a third of a byte.** What remains is mostly keys that are too rare for a sample of
128,000 rows to show twice. By estimate, a sample and dictionaries four times as large would save the three bits that are
missing, but the leader could not afford to send them to 800 workers. For the same reason, clusters of over 340 workers get
smaller dictionaries: about 3,500 words for each of three keys at 800.

## What it costs

Compressing and expanding now take about 14 ns a row more than they did, by the sum of their functions in a profile.
[Fewer lookups](duplicate-rows.md) and cheaper short blocks save about as much, so **together the three changes save 2.8 bytes
a row and no measurable processor time.** On a machine that ran nothing else, with 96 million rows and 4 workers of 64 MiB,
alternately:

| | Before (`9ebad6d`) | After |
|---|---|---|
| Direct exchange: user time of tasks, ns a row | 177, 188, 178 | 174, 185, 167 |
| Its seconds | 5.60, 5.96, 5.70 | 5.34, 5.71, 5.26 |
| Its bytes a row, in both exchanges | 19.65 + 2.32 | 17.59 + 1.55 |
| Reduce-side merge, under the profiler: user time of tasks, ns a row | 228, 219, 211 | 218, 232, 225 |
| Its seconds | 7.97, 7.88, 7.56 | 7.81, 8.47, 8.26 |
| Its bytes a row, in both exchanges | 19.94 + 2.40 | 17.83 + 1.53 |

These workers shared a machine, so bytes were cheap for them. Dictionaries of 2,048 words for each key, in place of 8,192, gave
18.22 bytes in the last case. The gain on separate machines has not been measured here.

Against `7b3dd77`, both running at once on a loaded machine with 192 million rows and 8 workers each, a row took 303, 307 and
287 ns of user and system time against 311, 320 and 294. That is 0.97, so **the target of 0.75 is missed.**

A reduce-side merge costs about 45 ns a row more than a direct exchange, as it did before. Parsing layouts and sizing spills
were only about 3 ns of that. The rest is spread over copying and checksumming 26 bytes a row twice more, scattering to thousands of
sub-buckets, and sheaves that are twice as large.

## What lost

| Option | Result |
|---|---|
| One loop that looks a word up, classifies it and writes its bits | Built. 10 ns a value, as its long dependency chain kept the dictionary's loads from overlapping. As four short loops, two of them vectorized, it takes about 7 |
| One scalar bit writer for fixed widths too | Built. 5.9 ns a row with its gather, against about 1 without one for four interleaved streams. Their last words are now cut short, so they need no padding |
| Reading a lane in row order, and then gathering it in sorted order | Built. About 20 ns a row, against 14 for storing each value at its sorted position as it is read |
| Starting each class where the one before ends | By arithmetic, 0.03 bits a lane |
| Mixed-radix packing of ranges that are not powers of two | By arithmetic, 0.7 bits for the charge, which is about what the division would cost |

The times are from profiles on a heavily loaded machine.

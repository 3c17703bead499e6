# Buckets that leave the group stage room, and bounded estimates

## The problem

On the shape `flat`, the group stage spilled 14 bytes a row although its groups were estimated well, and took half of the job.
A bucket was planned to fill 85% of the table's memory. But a group takes 76 bytes where the sample said 64, and the tables of
three sets each grow by doubling. The first guess was that the reducer joined too many buckets into a span. It joined none.

On the shape `cube`, 24 hours were estimated as 3,418, and 240,000 groups as 9.1 million. In input that is in time order, an hour
occurs in one place of the sample, as each value of a sorted unique key does.

## Options for the buckets

Processor seconds for 16 million rows of `flat` on four workers of 64 MiB, two runs each, alternately on a busy machine.

| Option | Seconds | Bytes a row in runs | Spilled in the last stage |
|---|---|---|---|
| Fill 85%, as before | 12.4, 13.0 | 52.1 | 13.9 |
| **Twice the buckets** | 8.0, 9.6 | 52.4 | 1.2 |
| Six times the buckets | 9.4, 9.7 | 53.5 | 2.3 |

So a bucket is now planned to fill 40%, unless that makes blocks or reads too small. It never costs a second pass.

Buckets sized for the processor's cache were built too, and dropped. On two workers of 1,800 MiB, tables of any size took 9.9 s,
those of 4 MB 9.9 s, and those of 1 MB 8.9 s with 1.3 more bytes a row. Two queries by strings showed nothing beyond the noise.

## The bounds

A key of integers, dates or times has at most as many values as its range has steps, with a quarter added for what the sample
misses. The step is the greatest common divisor of the differences, so a truncated timestamp is bounded too. A set has at most the
product of its keys' values. Clustered strings are still extrapolated linearly.

The first version trusted the range alone, and an existing test caught it. The sample reads only the starts of row groups, so a row number
that restarts in each file seemed to have 10,000 values where it had 3 million, and one worker did all the reducing. The range is now
widened by how far the key moves within the median batch, times the input's rows over the sample's. An hour does not move.

The bound is still too low if the sample sees no movement in a key that does move, as in a few huge row groups. That costs spills.
With the bounds, a CUBE of those keys is estimated to have 31 hours and 308,000 groups. No gain in time was measured for them alone.

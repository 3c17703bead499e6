# What a run looks like

The format that this describes was later replaced: see [row-format.md](row-format.md).

**The problem.** Every row is written once, read once and sent once for each level, so its size sets the time: on one
machine the disk is the limit of the map, and on separate ones the network is expected to be. And a 64 MiB worker has a
25 MiB buffer, which it must cut into some 700 buckets, each of which a reducer can hold.

## How the options were timed

The figures here, in [routing-distinct.md](routing-distinct.md) and in [disk-io.md](disk-io.md) come from one sitting:
the rollup on 384 million new rows, 8 workers of 64 MiB on 8 cores, cold, in cgroups, saved, every answer exact. The
cold floor was 3.1–3.6 s. Commit `5b20dbf` has every alternative behind one switch, and the next removes it. Rounds of
the alternatives alternated with rounds of the default, `cadbefb`, which took **13.9, 13.8, 15.8, 16.1, 14.9 and 15.4 s**
and sent 8.9 GB.

## Bytes

| Records as | Sent | Seconds |
|---|---|---|
| **Each lane in the bits that it needs** | 8.9 GB | 13.8–16.1 |
| Each lane in 32 or 64 bits | 13.3 GB | 24.4, 21.9, 21.5 |
| Packed, but strings as themselves, with no dictionary in the plan | 11.2 GB | 20.9, 21.5, 23.5 |

A row of the rollup packs into 24.2 bytes: 63 bits of shipment, 40 of customer, 30 of route, about 20 of time, 15 of
weight, 13 of charge and 11 of depot. Time is stored once for both its minimum and its maximum, and in milliseconds,
because the packer notices a common divisor.

**General compression adds nothing.** On 32 KiB pieces of a real run, LZ4 left 98.4% of the bytes and zstd 100%. So neither
was built in.

**The aim of 16 bytes is missed,** and nothing cheap reaches it. By arithmetic, not measurement: leaving out the bits of
the shipment that its bucket implies would save one byte, and dictionaries of the common routes and customers about
three, for two more lookups a row and rows of varying length. That is 20. The rest is information. Both were built
later, for runs that meet a disk or a network: see [compression.md](compression.md).

## Rows, not columns

Columns compress better when they are long, but a block here is about 1,400 rows, and sorting them into buckets would
take a scattered store for each lane. A packed row takes one, and the same bytes then go to disk and wire untouched.
Packing and unpacking are still done a lane at a time. [Built and timed](three-alternatives.md), columns
were no smaller, and a tenth slower.

## Buckets, not a full sort

A reducer needs only that equal values meet in something that fits its cache. So records are sorted by the top of their
hash at the map, and again into *sheaves* of 4,000 at the reducer. The two scatters take 5% of the profile. A
full sort [took 30% longer](three-alternatives.md).

| | Seconds |
|---|---|
| **Fine buckets at the map, read in blocks of 34 KB, finished in memory** | 13.8–16.1 |
| Coarse buckets, read in large blocks, sorted again on the reducer's disk | 21.2, 21.2, 24.0 |

The guess was that small reads would lose, since a throwaway program took 42 s with them. They win once they are issued
together. The second way stays, as the planner's choice where blocks would fall under 16 KiB, and as what a reducer does
by itself when a bucket turns out too large.

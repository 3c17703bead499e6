# Writing partials by their form

## The problem

A writer had one adaptive layout for each record kind. With two DISTINCT columns, most partials only count a value, and their minima and
maxima are the identities. Those widened every partial's fields to 64 bits: the shape `wide` wrote 81 bytes a row from its distinct stage.
In the shape `flat`, 89% of the partials stand for one row, and wrote its time twice.

## Options

| Option | Verdict |
|---|---|
| A record kind for counts, and one for single rows | Not built. Both need a new format, and new code in every reader |
| Write the maximum as its distance from the minimum | Not built. It needs a new format too, and a flag and a filler for empty extremes |
| Divide each batch by form, and keep a layout and a chain of blocks for each | Chosen. The codec already stores constants and repeated vectors for nothing, and every block has its own layout. So 0.3.1 reads these runs |

Each form costs a block in every bucket, so only writers that compress do this.

## Numbers

Four workers of 64 MiB, 16 million rows, alternately on a busy machine, with only this change between the builds. Processor seconds are the
median and range of three runs, or of two for `wide`.

| Shape | Before | After | Bytes a row from the distinct stage | In all |
|---|---|---|---|---|
| `wide` | 27.1 (26.6 to 27.5) | 19.9 (16.6 to 23.1) | 81.1 to 25.1 | 140.1 to 84.1 |
| `flat` | 10.2 (9.5 to 10.2) | 8.7 (8.6 to 8.9) | 29.0 to 22.9 | 52.2 to 46.0 |
| `plain` | 3.6 (3.6 to 4.1) | 3.8 (3.4 to 3.8) | 2.8 to 2.7 | 22.0 to 21.9 |

The map's 59 bytes a row in `wide` are untouched. Its rows still carry a float as limbs and again for each extreme.

## All the changes for the shapes together

These add [merged neighbours](merging-neighbours.md), [derived sets](coarser-sets-from-finer.md) and [finer buckets](room-for-the-group-stage.md),
and precede the compact shuffle. Both builds had their hashing and `take` only lightly optimised. Times on 64 MiB are medians of three
runs beside one of DuckDB, and those on 1,800 MiB are single runs. Misses are in bold.

| Shape | Share of DuckDB's time on 64 MiB | Bytes a row on 64 MiB | On 1,800 MiB | Seconds on 1,800 MiB | Target |
|---|---|---|---|---|---|
| `flat` | 0.60 to 0.38 | 51.9 to **46.1** | 50.2 to **44.1** | 15.2 to 14.8 | 0.4, 43 bytes |
| `together` | 0.72 to 0.45 | 10.3 to 6.1 | 9.9 to 6.0 | 5.6 to 3.1 | 0.5, 6.5 bytes |
| `wide` | Not measured | 140 to **84** | 91.2 to **72.8** | 23.1 to 21.8 | 0.4, 58 bytes |
| `cube` | Not measured | 41 to **40** | 26.1 to **26.5** | 16.8 to **15.9** | 0.6 of before, 25 bytes |

`plain` seemed 9% slower in those three runs. In nine more it took 4.04 s before and 4.05 s after. `strings` was not worked on.

Nor were the four workloads that DuckDB wins. With a warm cache, few groups, the pivot, the time filter and the top strings took 0.97, 1.03, 0.81 and 0.86
of its processor time before any change. So their loss is probably in elapsed time or cold reads, which a busy machine cannot measure.

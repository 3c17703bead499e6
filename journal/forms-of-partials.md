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

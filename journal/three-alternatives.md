# Sorted runs, columns and pushing, built and timed

**The problem.** Three choices at the heart of the data path rested on reasoning alone: runs in buckets and not in
full order, rows and not columns, and pulling and not pushing. Commit `f3c86ac` builds the other side of each, behind
`TIDEWATER_TRY`. It is in the history, and its code is not in the tree.

| Switch | What it does |
|---|---|
| `full-sort` | A spill sorts each bucket's rows by the rest of their hash. The reducer then skips its second scatter: it keeps the blocks as they came, and takes each sheaf as one stretch of every block |
| `columns` | The map scatters each lane into short columns for each bucket, and a spill packs each column into the bits that it needs in that block. The reducer's sheaves are still rows |
| `push` | The map sends each 4 MiB to the ranges' owners, in the background. An owner merges what arrives into one run while the map goes on, and reduces from its own disk. It keeps no second copy, so it cannot survive a loss |

8 workers of 64 MiB on 8 cores of a quiet AMD EPYC, cold, in cgroups, saved, in turn, every answer exact. The cold floor
was 3.1–3.4 s. Runs were not compressed for the wire.

| The rollup, 384 million rows | Seconds | CPU seconds | Map ends, median | Distinct takes, median | Bytes sent a row |
|---|---|---|---|---|---|
| **Buckets, rows, pull** | 13.5, 13.3, 14.0 | 79, 78, 81 | 5.7 | 6.7 | 21.1 |
| Full sort | 17.5, 18.1, 16.6 | 119, 119, 107 | 6.4 | 10.4 | 21.1 |
| Columns | 15.3, 14.7, 14.7 | 103, 96, 95 | 6.5 | 7.2 | 21.2 |
| Push | 13.8, 13.5, 15.0 | 90, 85, 97 | 7.0 | 5.9 | 21.4 |

| One shipment in a fifth of 96 million rows | Seconds | CPU seconds | Map ends, median | Distinct takes, median | Bytes sent a row |
|---|---|---|---|---|---|
| **Buckets, rows, pull** | 4.4, 4.2, 4.1 | 28, 27, 27 | 1.9 | 1.9 | 21.2 |
| Full sort | 5.5, 5.0, 5.1 | 37, 34, 35 | 2.2 | 2.5 | 21.2 |
| Columns | 5.1, 4.8, 5.3 | 35, 33, 36 | 2.6 | 2.1 | 21.0 |
| Push | 5.0, 4.6, 4.6 | 33, 31, 31 | 2.5 | 1.6 | 21.4 |

All three stay as they were, but two of the reasons given for them were wrong.

- **The sort was expected to lose at the map,** by costing more than the whole map does. It added 0.7 s there. It lost
  at the reducer, where it was meant to win: a bucket comes as hundreds of blocks, so each gives a sheaf about ten rows,
  and gathering so few at a time costs more than scattering them all again.
- **Columns were no smaller.** A width for each block gains nothing when rows reach a block by hash: each block has the
  whole spread of every lane. The stores for each lane, and packing twice, cost a fifth more processor time.
- **Push is nearly a tie,** and was expected to be faster but unsafe. Its larger, local reads take 0.8 s off the distinct
  stage, and its map takes 1.3 s longer. So it has no lead from which to pay for the second write that recovery would
  need.

**Not measured.** All this is on one machine, where the network is a copy. On separate machines push could hide some of
the wire behind the map's waits for the disk, if the wire were not paid for in processor time. The variants were
written once and not tuned, where the present design has been tuned for long.

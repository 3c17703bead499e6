# Month-to-date distinct counts

**Problem.** Adding a day to 29 should cost at most a fifth of the month's rollup, exactly, for any ids, and with no stale state. **The cost is not met.**

**Decision.** A day's state is a sparse bitmap for each group and bucket, in a folder that is named after the version of the day's files. `partitions(t)` gives those versions
from the same listing that the statement's scans use, so a state cannot be labelled with one version and made from another. Other ids are numbered in a dictionary that only grows.

The scans are the realistic ones, on 8 workers of 64 MiB. Their 48 million rows, with sequential ids and repeated under 8 ranges of ids, make the 384 million.
The bitmaps count by 2,000 depots, and so does the query that they are compared with.

| Option | Rows | The whole month | Adding a day |
|---|---|---|---|
| Sparse bitmaps, all merged (kept) | 384 million | 4.0 to 4.5 s | 4.6 to 5.0 s: the day 0.5, the merge 3.7 |
| The same, for strings through the dictionary (kept) | 48 million | 0.9 s | 2.1 s |
| Sparse bitmaps, merging only the day's buckets with and without it | 384 million | 4.2 to 4.5 s | 7.5 to 8.4 s |
| Spark's bitmaps, in that way | 384 million | 4.2 s | 10.2 s |
| Each day's distinct rows, joined with the new day's ids, for three grouping sets | 48 million | 3.2 s | 4.5 s, or 2.4 s on workers of 2 GiB |

**Wrong guesses.**

- Spark's bitmaps looked small enough. A day has 173,000 of them, so the month has 20 GB before compression. Sparse ones take 295 MB.
- A day seemed to touch only a few buckets. Selecting them saved nothing, probably because late and repeated scans reach far back.
- The merge takes 5 µs for each bitmap, far more than its bytes explain. It has not been profiled. The table reserves 4 KiB of growth for each row, which is the first suspect.

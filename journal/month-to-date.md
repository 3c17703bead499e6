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
- The merge took 5 µs for each bitmap, and we blamed the 4 KiB of growth that the table reserves for each row. That is still there, and the change below made the merge four times as fast.

## Lists of positions

A sparse bitmap was a list of 64-bit words with their indexes, in 10 bytes each. But with 2,000 groups nearly every word has one bit. Merging searched the unsorted list for each word, and beyond 64 words a state took 4 KiB.
Nothing marked the form either, so `bitmap_count` counted the bits of the indexes too.

It is now a tag and the sorted positions, in 2 bytes each, or else Spark's bitmap if that is shorter. Every function takes both. A state stays a list up to 1,024 positions, and two lists merge in one pass.

These are three runs each, on 48 million generated rows with sequential ids, 2,000 depots and 546,000 bitmaps. The new build was less optimized than the old, and had debug assertions. All counts agree.

| | States on disk | Making a day's | Merging 30 | `count(DISTINCT)` of the month |
|---|---|---|---|---|
| Words | 160 MiB | 0.27 to 0.33 s | 1.7 to 2.0 s | 0.65 to 0.75 s |
| Positions | 69 MiB | 0.25 to 0.37 s | 0.39 to 0.45 s | |

So adding a day still costs about as much as that count. The states hold 40 million pairs of a depot and an id for 48 million rows, and a merge of all of them cannot be five times as cheap as a scan.
A fifth needs a running total, of which a night merges only the buckets that its day touches.

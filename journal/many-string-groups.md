# Ten million string groups

**The problem.** The top 1,000 of 10 million email addresses took 16 to 18 CPU seconds for 50 million rows, against DuckDB's 11 to 17.
The table's probe, `memcmp` and `memmove` were 28% of the samples.

| Step, alternately on a busy machine | CPU seconds before | After |
|---|---|---|
| Copy and compare in four overlapping blocks, and prefetch the string of a likely match | 16.6, 16.5 | 15.9, 16.3 |
| Pass the map's combiner by when no single key is hot | 14.6, 14.7 | 12.5, 10.9 |

**The wrong guess** was that mispredicted lengths and cache misses in the reducer were the cost. The first step gained about 3%.
The real cost was work that need not be done: every row went into the map's small table and out again, to remove 2% of the bytes.

That table exists to catch a key that would overload its reducer. It was passed by only when all repeats together were below that
share, and a long tail of slightly common keys kept it in use. Now it is also passed by when it removes under a tenth of the records
and its largest group is below the share. It is tried again every 262,144 records, as before.

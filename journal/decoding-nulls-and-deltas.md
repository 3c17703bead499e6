# Decoding scattered NULLs, short runs and deltas

**The problem.** Decoding was a quarter of the processor time of TPC-DS, whose columns have about 4% NULLs and repeat a value some ten times. Both make runs short,
and the decoder paid a call and a mispredicted branch for each. Separately, a third of the time of fetching a result went to `DELTA_BINARY_PACKED`, which was decoded one value at a time.

| Change | Before, it | Now |
|---|---|---|
| Slots for NULLs | Copied each run with `memmove` | Permutes 8 or 4 values at a time with AVX2, by a table of the patterns of NULLs |
| Definition levels | Appended each run to a builder | Starts with all rows present, and clears bits |
| Short runs of dictionary indices | Went through the decoder's state for each | Stay in one loop |
| A dictionary of up to 256 KiB | Was prefetched | Is not, since it is in the cache |
| Deltas | Took two calls for each value | Are unpacked in groups of eight |

An earlier trial copied 64 values for each run and let the next copy overwrite the excess. The permutation does less work and has no branch, so that was not kept.

**Measured** with `perf` on TPC-DS 9 at scale 5, from DuckDB's files, on a busy machine: the tasks took 2.72 processor seconds before and 2.39 after, of which `memmove` fell from 0.33 to 0.13.
The first four changes were not timed apart. On queries that spend less in decoding, the gain was within that machine's noise of about 10%. Snappy is now the largest part.

**Not done:** checking a decimal's precision once for a dictionary and not for each value, which is 4% of that query.

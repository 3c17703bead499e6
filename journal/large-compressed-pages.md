# Large pages of LZ4, zstd and Brotli in 64 MiB

**The problem.** A worker of 64 MiB has 10.3 MiB for reading input. It refused DuckDB's LZ4 pages once a page and its compressed
form did not fit in that together. It refused zstd level 9, whose window is 4 MiB, when other columns' dictionaries had been loaded
first, because only a quarter of the memory was kept free of things that can spill.

**LZ4.** The library decodes only whole blocks, and DuckDB writes a column chunk as one. A match reaches back at most 64 KiB, so a
page that does not fit is now decoded through a window of 256 KiB by about 100 lines of our own, which are tested against the library.
Smaller pages still go to the library.

**zstd and Brotli.** Only the page states its window, and by then the memory may be taken. The first three options were only
reasoned about.

| Option | Outcome |
|---|---|
| Keep 4.4 MiB free whenever a large chunk is zstd | Rejected. Spark's zstd files have large chunks and small pages, and would lose 1.8 MiB for dictionaries for nothing |
| Move other columns' pages to disk on demand | Rejected. It frees at most a quarter, and batches already share the dictionaries |
| Decompress into a mapped file | Rejected. Matches fault the whole window back in, which counts against the cap |
| **Start the row group again with more headroom** | Chosen. Files that fit pay nothing |

The headroom goes from a quarter to a half, and then to all but the batch, so a slice starts again at most twice. Rows that were
already returned are decoded again and dropped.

With one worker of 64 MiB and six columns from DuckDB (700,000 rows in one row group, or 200,000 for Brotli):

| Codec | Before | After: peak memory |
|---|---|---|
| LZ4 | Refused | 23.3 MiB |
| Brotli | Refused | 20.7 MiB |
| zstd level 17, with a window of 8 MiB | Refused | 22.1 MiB |

**Left.** zstd's levels 20 to 22 use windows of 32 to 128 MiB on large pages, and need a larger worker. They are refused by name.

# Streaming Parquet pages

**Problem.** A worker of 64 MiB can give its scan about 11 MiB, and a row group larger than the whole
cap must work. The first plan was to read page by page with the `parquet` crate. But a page is not
small: DuckDB writes a column chunk as one page, up to about 100 MB. In the nightly files that is 1 MB
a column. With `ROW_GROUP_SIZE 10000000` it wrote a page of 94 MB and a dictionary of 11 MB. The crate
holds each column's page whole, and takes its sizes from the file before anything can refuse them.

**Options.**

1. The crate's reader, refusing pages that do not fit. That refuses ordinary DuckDB files.
2. Inflate a page as a stream and cut it into small pages for the crate. To cut a page one has to
   decode its NULLs, walk its strings and split its runs of indices, which is most of a decoder.
   Not built.
3. Decode from the stream. The crate keeps the schemas and the writing, and the tests read back what
   it wrote in every codec and encoding.

Both readers ran in one test program, three times each in turn, on all columns with batches of 4,096.
The machine was badly overloaded, so these are CPU times of the decoding thread. The crate's include
its reads from the page cache; ours leave out the reading thread, about a fifth of a profile.

| File | Crate: ns a row | peak MiB | Streaming: ns a row | peak MiB |
|---|---|---|---|---|
| Nightly scans, 4 million rows | 43–58 | 16 | 26–34 | 11 |
| Two columns of 32-character strings and three of numbers, DuckDB's defaults | 207–273 | 24 | 117–131 | 12 |
| The same as one row group | 151–222 | 201 | 125–132 | 13 |

**Chosen: 3,** for the last row. It costs about 2,000 lines that a library would have saved. It also
keeps `panic = "abort"`, since no library decodes bytes that may be corrupt, but for the schema and
the codecs. `cargo run --release --example scan -- PATH` measures it.

- Snappy's usual compressors never refer back past a 64 KiB block, so a page flows through one such
  window. No library offers that, so this codec is ours too. A page that does refer further is read
  again and inflated whole. Snappy is half of the decoding time on the nightly files, even with a
  loop that does not branch between literals and copies. It holds the reader's one `unsafe` block.
- zstd and Brotli need megabytes of window each, too much for every column at once. Their pages are
  inflated one at a time into a *stash*, which is memory while there is some, and then a file.
- The footer is a stream too. The test's has 250,000 column chunks in over 20 MB.

**Wrong guesses.**

- That a dictionary on disk could be read with a system call a value. The one-group file then took
  379–549 ns a row. Large dictionaries are mostly read in order, so keeping the 512 bytes after each
  read gave the figure above. That was wrong too: [many are read at random](cliffs.md).
- That giving stashes a fixed two fifths of the memory left enough for the rest. See [bugs/early-input.md](bugs/early-input.md).

**Left.** Large LZ4 pages and zstd windows were refused at first, and [are now read](large-compressed-pages.md).
Each column needs up to 88 KiB, so a worker of 64 MiB reads about a hundred
at once. More are refused by name. One row group is never shared between tasks.

**Spark's files** were first checked by hand: those from PySpark 4.3 (Snappy, zstd, LZ4 and version 2 pages,
with INT96 timestamps, beside nested columns) gave DuckDB's rows. Spark is now in the tests, and its INT96
is read as an instant: see [pruning.md](pruning.md#sparks-timestamps).

# CSV dialects, compression and JSON lines

**The problem.** Only comma-separated, uncompressed CSV with a header could be read, and a header such as `depot,2026,2027` was
refused as a row of data. [Refusing](refusing-input.md) had been right while nothing could be stated, but it left a user no way on.

**Where options go.** Flags such as `--delimiter` do not say which table they mean, and would have to be repeated in `run`, `table put`,
`serve` and every client library. So options are a suffix of the path, `a.csv#header=false`. Everything that passes a path passes
them, and the fingerprint of a request covers them with no change. `?` was not possible, because it is a wildcard.

**Headers.** Always assuming a header silently loses the first row of a file that has none. Always refusing numeric names was the
complaint. Now a line that looks like data is still refused, with the option to give, unless it is pandas' `,0,1` or ascending years
above values that are not years. Any consecutive integers were considered as a third form, but `a,1,2` is as likely to be data.

**Compression** is detected by its magic number, since no UTF-8 text starts with either. A compressed file is one task. Its zstd window
is reserved from the frame's header, so a file that needs too much is refused before anything is allocated. At first the 8 MiB window of level 19 did not fit a
worker of 64 MiB, because the scan's full read-ahead was reserved before it. A compressed file now reads only 512 KiB ahead.
That is enough for a simple query, whose scan has 10.3 MiB, but not for one whose scan has 8.7.

**JSON.** `arrow-json` was not tried. It is given a schema and converts numbers by Arrow's rules, which round, and which
[had to be guarded for CSV](lossless-csv-types.md). So `serde_json` only splits a line into raw values, and these go through the CSV
parsers. One set of rules and messages serves both formats. Split points need no pass over the file, because a line feed is never
inside a value. In one run on a loaded machine, a scan cost about 1,060 ns as JSON, against 420 as CSV and 21 as Parquet.

**A column that starts with NULLs** used to be searched to the end of the files if the query used it, and the query was planned again.
Now that the schema is independent of the query, up to 64 MiB are searched when the table is opened. If the column is still empty and a
query uses it, the rest is searched, and the query is refused with the option to give if numbers turn up. Reading them as text would
make `max` of 99 and 142 be 99.

# A BINARY partition column that `deltalake` wrote was read as the text of its escapes

Found while checking the fixes for 0.2.1.

**How it showed.** The value `ab` was read as the twelve bytes `\u0061\u0062`, so a filter on the column found no rows.

**Cause.** The protocol says that such a value is escaped. Spark leaves that to JSON, while `deltalake` escapes each byte once more.

**Fix.** A query that uses a column with such a value is refused. Decoding it would be a guess, because those twelve bytes are a valid value too, and
even `deltalake`'s own reader for pyarrow returns them.

**Test.** `a_delta_partition_of_escaped_bytes_is_refused` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Those queries are refused. The table's other columns can be read.

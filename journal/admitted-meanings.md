# Results that the manual admitted might be wrong

A review of the manual listed passages that admit a wrong result or a loss under default settings. These are the ones about input, values and a local cluster.

## Changed

| Passage | Now |
|---|---|
| `table put` read times without an offset in UTC, whatever the session's zone | It follows `TIDEWATER_TIME_ZONE`, as a query does. The test is `table_put_reads_local_times_in_the_zone_of_the_session` |
| `UNION`, `CASE` and `coalesce` of wide decimals dropped places | [They fail](bugs/1917-wide-decimals-were-rounded.md) |
| An overflowing join key matches no row | That is the exact answer beside a key that fits. Beside another that overflows it was not, and [is fixed](bugs/join-keys-that-both-overflow.md) |

## Kept, because it is what the format or SQL means

| Passage | Why |
|---|---|
| `1.200` has a decimal point | That is SQL's literal, JSON's number and what a cast reads. It is doubted as soon as the file gives a reason: semicolons, dotted dates, another column, or `950` beside it. Doubting it always would refuse every file with three decimal places |
| Strings in a JSON array, and a column of mixed kinds, are text | JSON says that they are strings. If they look like numbers or dates, ordering them is refused, and so is computing with a mixture of arrays or objects |
| `concat(x, '!')` prints `1.50` as `1.5` | The column is a DOUBLE, and `concat` casts its arguments, as in Spark and DuckDB. The statement asks for the number's text. [Storing does not, and now keeps the field](storing-values.md) |
| A repeated JSON key has its last value | RFC 8259 leaves it open. ECMAScript's `JSON.parse`, from which the format comes, defines it so, and Python and PostgreSQL's `jsonb` agree. This is a convention and no proof, but refusing would break files that the manual promises to read |
| A column that only unsampled files have | A statement that names it fails as for any unknown column. One whose result would gain it fails in the scan, and a subquery's name that would mean it is searched for. `DESCRIBE` shows only the sample. [So is one that an alias would hide](bugs/alias-hid-an-unsampled-column.md) |
| Spark would count a sparse bitmap wrongly | The value is BINARY, made by a function that Spark lacks and that the statement chose by name. Spark's `bitmap_count` counts the bits of any bytes, so no encoding makes it fail. The functions with Spark's names write Spark's form |
| A local cluster's tables do not survive the loss of its disk | All its workers are given one folder, so no program can keep a copy elsewhere. `cluster up` says so |

## Still open

**False statistics of a listed writer (bug 166).** Take two files that differ only in one value inside a page, and whose statistics are the same. A reader that skips the page
sees the same bytes in both, and so gives one of them a wrong answer. Only reading every page avoids that, which is `statistics=ignore`, and as a default that would end pruning.
The part that had a fix [has it](bugs/166-column-taken-for-null.md).

**A copy that is replaced within the clocks' difference (bug 165).** The suggestion was that each task reports its file's stamp, and that the attempts are compared. It was
reasoned about and not built. Copies on different machines have different inodes and change times by nature, so only stamps from one machine can be compared. If a worker first opens its copy after
the replacement, its stamp is that of a copy which was made just before the listing, and which must be accepted. Only the bytes tell the two apart, so a complete fix reads every copy whole before the job.
The case of one process that reads both versions [is closed](file-stamps.md#a-client-whose-clock-is-ahead), without a report.

**A plain partition that another engine lists during its replacement (bug 706),** and **a late file in a store that lists no uploads (bug 140),** have proofs in
[their](bugs/other-reader-misses-a-swapped-partition.md) [entries](bugs/slow-export-to-a-removed-folder.md).

Bugs 166, 706 and 140 have expected failures in `tools/reproductions/unfixable.py`, and bug 165 in `file_stamp.rs`.

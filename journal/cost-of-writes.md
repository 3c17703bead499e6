# What the one publisher and the request records cost small writes

**The problem.** A tester's small `INSERT OVERWRITE … PARTITION` took three times as long as in 0.4.0, and some MERGEs 1.4 times. No statement may be over 5% slower.

We ran 55 statements of 3,000 rows on both releases in turns, each on its own cluster of three, and counted the client's system calls. The machine's load was 50 to 190, so times moved by a third between
runs, and only the counts and the large differences mean much. These are medians in milliseconds, each pair from one run.

| Statement | 0.4.0, and before | 0.4.0, and after the changes below and without the sleep | Cause |
|---|---|---|---|
| `INSERT OVERWRITE` of one named partition | 58, 334 | 46, 45 | A sleep of 250 ms before the old files were deleted |
| The same from `range`; a whole table; a directory | 90, 330; 134, 437; not run | 41, 47; 65, 77; 37, 46 | The same. The rest is below |
| A dynamic overwrite of 10 partitions among 300 | 549, 753 | 412, 132 | The sleep, which 0.4.0 had here too |
| `--replace-partitions` of one among 300 | 450, 458 | 385, 363 | Both releases read a footer of each partition four times. Now it is three |
| `--output`, from a job | 89, 118 | 66, 68 | Five syncs in place of three |
| `CREATE TABLE AS` in Iceberg | 311, 353 | 180, 126 | Each call to the catalog read the system's 146 certificates again |
| INSERT into Iceberg with a request id, after 130 commits | 195, 234 | 195, 188 | The same, with three more calls |
| The same with 100,000 more files in its metadata folder | 214, 371 | 245, 329 | Two listings of that folder, of which one is left |

Queries, inserts, saves and changes to cluster and Delta tables make the same syncs and about the same calls as in 0.4.0. **We could not reproduce the slower MERGE.** Its medians were 0.7 to 1.2 of the old ones, in either dialect. In a lake table it has one more entry in the log, which orders its commit against a cancellation.

## The sleep was removed, and put back

It keeps an old folder for a reader that has just opened it. Tidewater lists such a folder again, and DuckDB and pyarrow [miss it even if it is kept for ever](bugs/other-reader-misses-a-swapped-partition.md). So we removed it for statements.
But it makes Polars fail where it would silently miss a partition, and a fix is kept although it costs speed. **So each statement that replaces files of a plain folder takes 250 ms more than the table's third column says.**
For a named partition, a whole table or a directory, that is 250 ms more than in 0.4.0, and misses the aim of 5% for any such statement of under 5 s. A dynamic overwrite waited in 0.4.0 too.

Deleting from another process would cost no time, but the next step of a pipeline could then find the old files with a glob. A script could wait only once, at its end, which was not built.

## What was removed

**Two syncs of a ticket,** unless there is a request id. A ticket that a power cut loses only refuses a later delivery.

**Receipts did pile up.** Each overwrite of a partitioned table added one, and created all earlier ones again in its new folder. Such a receipt only tells readers that the folder was exchanged, and no request id can repeat its statement, so the next overwrite now drops it.
A dynamic overwrite still leaves one each, as `--replace-partitions` does. Those are not copied until the whole folder is overwritten.

**The second listing of Iceberg's metadata folder,** since a table's predecessors do not change. A table that remembers 1,000 requests of its own is not listed at all. Also gone are a second probe for exchanges, and a sync after copying no receipts.

## What stays

- A new request id lists an Iceberg table's metadata folder once, for [bug 1901](bugs/1901-retry-after-an-iceberg-drop.md). In S3 that is a request for each 1,000 files.
- An overwrite lists the old folder three more times, to refuse one that is no table, and notes its files in case the statement reads it. That is some milliseconds for a small table, and 2,140 listings in place of 318 for 300 partitions, where the syncs hide it.
- An export with a request id has its two more syncs.

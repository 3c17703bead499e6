# The full notes of releases 0.2.1 and 0.2.0

This was the changelog at 0.2.1. For each fixed bug it says when the bug struck, and how to tell.

## 0.2.1

This release only fixes bugs. **Some of them lost data or gave wrong answers in 0.2.0,** and upgrading repairs nothing that was already written.
The README lists the bugs that are still open.

If you use 0.2.0, do this, in order:

1. **Until the workers and the clients are upgraded,** do not compact a table while inserts run (bug 1), do not let a Spark job with the plug-in overwrite
   its own input (2), and do not retry a `--replace-partitions` after a later one (5). Also do not rewrite a Delta table or a folder from itself while others write to it,
   with `run` (284, 285) or `job wait` (291). Each can lose data.
2. **[Upgrade](#before-you-upgrade-from-020)** the workers and every client, and run `tidewater cluster finalize`.
3. **[Check what you have stored](#what-020-may-have-stored-wrongly).**
4. **[Run the affected queries again](#which-answers-of-020-may-have-been-wrong),** and rebuild what you made from their answers.
   The time zone database is now 2026f and not 2025b, so [some zones' local times change](summer-time-after-2099.md) (276).
5. **Replace secrets that may have leaked,** through errors about an Iceberg catalog (94, 290) or about S3 (95), or through links to a worker's keys (96).
   Check the rights of private outputs (99).

The numbers are those of [the list of fixes](#fixed), which says for each bug exactly when it struck.

### Before you upgrade from 0.2.0

1. **It is a rolling upgrade, to format version 11.** Some fixes take effect only after `tidewater cluster finalize`, and that page lists them.
   Upgrade the clients too, because many of the fixes are in them. [The changes to the log and the messages](../format-version-11.md) are listed,
   and so are the records that have no version, such as an export's receipts and the lists in a rewrite's staging folder.
2. **Some statements and inputs are now refused,** where 0.2.0 ignored a part of them or guessed. Each refusal names the feature or the file.
   A text must now fit its date pattern as in Spark, or for `strptime` as in DuckDB (393, 396).
3. **A statement that replaces a table which it reads fails if that table has changed meanwhile.** Run it again. The same goes for partitions of a Delta table or a folder,
   and `job wait` is stricter.
4. **Tables leave 16 to 176 MiB of each disk free,** and founding a cluster with `tidewater node` takes 5 s.
5. **The Spark plug-in shuffles each result once,** and leaves more plans to Spark.
6. **Some things are slower,** above all large exports to a file system, and sums over millions of groups in the client. [The rollup is about as fast](../cost-of-the-fixes.md).
7. **Check your scripts.** A failure after publishing has exit code 4, and not 1 or 2 (27, 45). A full queue makes a command wait, and not exit with 3 (112).
   `tidewater node` now obeys a `cluster-id` that it finds in its settings or its environment (35). A failure also has exit code 4 if another attempt at its request has published
   or is running (235). `EXPLAIN (ANALYZE)` now runs its statement (296). A retry that cannot finish a half-done rewrite exits with 4 every time, so limit
   loops on that code (373). The drain of a worker that is down waits until it returns or is removed (249).
8. **Check what reads your outputs.** New partitions by a timestamp with a zone end in `Z`, for which Spark infers STRING (139). `_SUCCESS` in S3 is now a
   multipart upload, so a notification for it must match `s3:ObjectCreated:*` (54, 140). `to_pandas()` gives nullable integers in place of floats (86).
   `table put` stores the fields of a struct as columns (289). A `CHAR(n)` of Spark's is padded, so it names other partitions (427, 428).

### What 0.2.0 may have stored wrongly

Where rows are missing and there is no other sign, compare the table with its source.

| If you | Look for | Bugs |
|---|---|---|
| Replaced a cluster table with a query of itself, as in a compaction | Missing rows that were inserted meanwhile. Durations that `DESCRIBE` shows as BIGINT | 1, 12 |
| Replaced partitions of a Delta table or a folder from a query, a script or a job that had read it | Missing rows or files that others wrote meanwhile. Partitions that are back after others removed them. After a kill, partitions that were rewritten twice or not at all | 243, 244, 284, 285, 291 to 293, 341, 342, 369, 371 to 374, 490, 498 |
| Inserted into cluster tables | Strings that lost zeros or digits, times that lost their offset, and rounded decimal parameters. One row for a batch of several in Flight SQL | 22, 58, 156, 450, 452 |
| Ran `DROP TEMPORARY TABLE`, piped a script into a reader such as `head`, ended one in `SET TIME ZONE`, wrote `EXPLAIN (ANALYZE)`, or gave `EXPLAIN ANALYZE` an `--output` | Tables and outputs that do not exist | 8, 60, 295, 296, [no output](explain-analyze-without-output.md) |
| Repeated a write after Ctrl-C, an error or a refusal | Rows that are there twice | 27, 38, 45, 54, 116, 235, 440, 441, [exit code 4](unsafe-advice-to-repeat.md), [Python](python-script-after-a-write.md) |
| Used one request id for different requests or inputs | Writes that were skipped, and old answers | 9, 44, 159, 238, 294 |
| Used `--replace-partitions` | Old rows back after a retry. Two folders for one value, such as `month=01` and `month=1`. Missing files, if the folder belongs to a table format, a swap was undone, or a folder was mounted in a partition | 5, 6, 20, 236, 240, 375, 515 |
| Wrote to Delta tables | Missing files or commits, columns of NULLs, strings that are too long, false digits in decimals, partitions of years after 9999, and rows that `table get` appended. Outside UTC, shifted times and doubled partitions | 7, 46, 55, 158, 160, 286, 288, [lengths](delta-string-lengths.md), [`table get`](table-get-appended.md) |
| Exported to S3 | Parquet files that differ from the list in `_SUCCESS` | 47, 54, 140 |
| Exported anywhere | Another number of rows than `job show` reports, or another statement's rows. Timestamp partitions, which are in UTC and do not say so. A missing folder `output` behind a link named `.tidewater-staged-…` | 26, 48, 50, 53, 139, 492, 496 |
| Overwrote a folder from Spark with the plug-in | An empty or missing folder | 2 |
| Copied JSON lines or very many files with `table put` or `SELECT *` | Missing columns | [Wildcards](wildcard-omitted-unsampled-columns.md) |
| Saved tables while `TMPDIR` had a folder such as `job=7`, or inserted into one that `table put` made from structs | An extra column. Files from `table get` that cannot be read together | 287, 289 |
| Restored a worker from a backup, or replaced the founders | Tables at an older version, and different ids in `cluster status` at different addresses | 3, 35, 36 |
| Moved, drained or removed workers, or had disk errors | Too few replicas in `table list` after the upgrade, and tables that cannot be read. Keep the data folders of those workers until you have looked | 4, 39 to 41, 138, 220, 222 to 224, 232, 233, 239, 248, 249, 363, 380, 381 |
| Ran `table get` on a table that `table put` made from Parquet, after an insert | Files whose types differ, which other readers reject or round | 426, 432 |
| Ran `recover` | A missing last insert | 42 |
| Copied `examples/nightly.sh`, its Airflow DAG or `examples/pipeline` | Outdated totals, and missing days. Take the new copies | 51, 52, 448, 449, 453, 454 |

### Which answers of 0.2.0 may have been wrong

To tell, run the statement again with 0.2.1 on the workers and in the client, and compare. Use a new request id or none, because a retry gets the old job.
If the statement is now refused, its old answer may have been wrong too. Start with the bugs in bold, which ordinary use could meet.

| If a query had | Bugs |
|---|---|
| A window function, or an aggregation that `EXPLAIN` shows in the client | **13** (`min`), **23**, **24**, **25**, 59, 204, 367, 400, **[sums of floats](rounded-sums-in-the-client.md)** |
| A subquery, a CTE or a set operation | **14** (ORDER BY under an outer LIMIT), 57, 62, 63, 65, 259 |
| A constant, a function or a test as a key of grouping sets, an alias in HAVING that is also a column, or a column or an alias named like `current_date` | 256, 260, 263, 313, 403 to 410, 417 to 419 |
| A filter that casts a float to DECIMAL, or compares a UUID with text | **15**, **69** |
| A `--` comment, in text whose lines end with a carriage return alone | 445 |
| A form such as `INTERVAL 30 MINS`, `1_000`, a month beside a day in a CASE, `-INTERVAL`, `INTERVAL 1.5 DAY`, a string as an interval, `-1::string`, or a comma before a JOIN | 64, 208, 254, 257, 258, 329, 357, [commas](comma-before-an-outer-join.md) |
| `ORDER BY (2)` or `-1`, a name that two results or two CTEs share, `WITH ORDINALITY`, types in an alias, `GROUP BY ALL` of constants, or an `END` too many | 255, 316, 324 to 326, 356 |
| `width_bucket`, `trunc` of a float, `split_part`, `substring_index`, `overlay`, a quoted `position`, `left`, `lpad` or `rpad` of binary, `regexp_count`, or a quantifier such as `a*+` | 315, 317, 320, 322, 323, 353, 355, 359 |
| A difference in weeks or months, `next_day`, the epoch of years, `unix_timestamp` with a pattern before 1970, or the pattern `%x`, `%c`, `%y` or `y` | 318, 319, 321, 354, 358, 360 to 362, 366 |
| `date_format` with `yy` of a negative year, with an offset that has seconds, or with the hour of a date. `to_date` or `date_format` of a day or its end that the clocks skip | 390, 391, 394 |
| A column of intervals that is sorted, grouped, or given to `min` or `max` | 312, 392 |
| Parsing with a pattern that has a fraction but no seconds, or PM but no hour. `to_unixtime` and `to_timestamp_seconds` to `to_timestamp_micros` with a pattern, before 1970. A text that fits its pattern only loosely, four quotes in a pattern, or `strptime` with a week or `%j` | 368, 393, 395 to 397 |
| A time zone other than UTC, a zone or an offset in a parsed text, or `AT TIME ZONE` | 56, 83, 156, 191, 276, 280, 281, [24 hours](hours-of-an-interval.md), `unix_timestamp` of [a local time](seconds-of-a-local-time.md) or [an instant](instants-converted-again.md), [`TIMESTAMPTZ(n)`](precision-of-an-instant.md) |
| An Iceberg table | **17** (names of partition columns), 67, 68, 70 to 73, 77, 80, 264, 265, 272, 300, 301, 423, [manifest lists](truncated-iceberg-manifest-list.md) |
| A Delta table | 46, 66, 68, 76, 82, 83, 155, 266, 267, 269, 273, 427, 434, [BINARY partitions](escaped-bytes-of-a-delta-partition.md) |
| Files whose columns differ, Hive-style folders, or a list of files | **19** (partition columns), 74, 75, 78, 270, 302, 303, 420, 424, 430, [wildcards](wildcard-omitted-unsampled-columns.md), [dots in names](column-with-a-dot-hid-a-field.md), [lists](file-listed-by-two-paths.md) |
| CSV, JSON lines, or Parquet from Spark | 79, 167, 422, 425, 428, 429, [JSON](late-json-strings-and-deep-keys.md), [early dates](unmarked-calendar-of-spark-2.md) |
| Input in S3, a glob of hidden folders or with `[^`, or input that was being written | **21** (unfinished exports), 43, 49, 61, 81, 82, 165, 268, 421 |
| The Spark plug-in | **16** (UNPIVOT and sliding windows), **18** (names of Iceberg columns), **274** (a column spelled in two cases), 84, 85, 88, 90 to 92, 190, 275, 330 to 334, 460 to 472, 474, [stale listings](spark-incomplete-result.md), S3 endpoints [of a bucket](spark-bucket-endpoints.md) or [in a variable](spark-endpoint-variable.md) |
| Parameters in Flight SQL | **22** (decimals), 89, 93, 156, 446, 447, 450, 452 |
| Python | **86** (integers above 2^53), 87, 277, 442 to 444 |
| Workers of two builds, damaged input, or a network that corrupts packets | 37, 166, [messages](messages-without-checksums.md) |

### Fixed

The bugs up to 137 are numbered worst first. Those with a higher number or with none were found later, and some of them are as bad.
Each number links to the bug's cause, and to what its fix costs.

| Bug | What was wrong, and how to tell |
|---|---|
| [1](replacing-a-table-erased-inserts.md) | A statement or `--save` that replaced a table which it read, such as a compaction, erased rows that were inserted while it ran, with exit code 0: check tables that were compacted during inserts. It now fails and saves nothing, and a client of 0.2.1 refuses to run it under a leader of 0.2.0. |
| [2](spark-overwrite.md) | With the Spark plug-in, a job that overwrote the folder it aggregated deleted its input and failed (or, with `ignoreMissingFiles`, succeeded with no rows), and a failing aggregation lost the old output: check in-place overwrites for empty folders. Spark now shuffles each result once. |
| [3](old-disk-among-replaced-workers.md) | A worker restored from a backup, or with a damaged log, could vote away confirmed saves if the other workers' disks had been replaced since; the sign is a table back at an older version, and a worker that cannot rejoin. |
| [4](replicas-in-one-failure-domain.md) | If a worker was restarted in another's failure domain, files that both held were never moved apart and `table list` counted both replicas; after the upgrade it shows the true number, and repair moves them. |
| [5](late-retry-replaces-newer-partitions.md) | A retry of `--replace-partitions` on a plain folder put its old rows back over partitions that a later request had replaced; check partitions of requests that were retried late. Exports now leave a hidden `.tidewater-written-by-…` folder. |
| [240](late-retry-into-a-deleted-delta-table.md) | After `rm -r table/*` on a file system, a late retry of an earlier request replaced or added to the rows of the Delta table that had been made there since; check such tables. A commit with a request id now leaves a hidden `.tidewater-written-by-…` folder. |
| [236](late-retry-into-a-deleted-delta-log-in-s3.md) | In S3, the same happened after only `_delta_log` had been deleted; check such tables. A commit with a request id now leaves an object in `.tidewater-written-by-jobs/`, if the client may list and write there. |
| [6](replacing-partitions-of-a-table-format.md) | `--replace-partitions` on a Hudi table, the output of Structured Streaming or a folder inside a Delta table deleted files that the table still lists; its own readers then fail on missing files. |
| [7](delta-files-deleted-after-commit.md) | If a store answered a Delta commit with 404 after storing it, the command exited with 1 and deleted the commit's files; readers of such a table fail on missing files under `tidewater-ID/`. |
| [8](closed-pipe.md) | A script or `EXPLAIN ANALYZE --save` whose output went to a reader that exited early, such as `head`, exited with 0 without running its later statements or its save; check that those tables exist. |
| [9](reused-request-id-skips-a-write.md) | A different request that reused a request id could exit with 0 without writing to its Delta table or S3 folder: without `--cluster`, when two overlapped, or through `job wait` on another cluster; check the outputs of reused ids. |
| [10](insert-into-a-column-of-nulls.md) | An INSERT into a table that was stored from a Parquet file with an untyped all-NULL column made it unreadable ("the files' schemas disagree"); no rows were lost, and such tables can be read again, with that column as an INT. |
| [11](table-too-long-to-open.md) | Inserts could give a table so many files that no command could open it; a save beyond about 130,000 files is now refused, and `tidewater recover` exports a table that is already too long. |
| [12](saved-durations.md) | A difference of dates or timestamps that was saved through the client, compacted, or read back from `--output` became a BIGINT of microseconds; DESCRIBE shows BIGINT for the tables affected, which keep that type. |
| [13](min-in-the-client.md) | `min` and `any_value` gave the first value and not the least over any window, and wherever EXPLAIN shows the aggregation in the client; run such statements again. |
| [14](order-of-a-subquery.md) | A LIMIT outside a subquery or CTE ignored the ORDER BY inside it, so top lists of that form had the wrong rows; run them again. |
| [15](pruning-through-a-cast-to-decimal.md) | A filter that cast a FLOAT or DOUBLE column to DECIMAL could leave out matching rows of Parquet files, lake tables and cluster tables: run such queries again. |
| [16](spark-unpivot.md) | With the Spark plug-in, an aggregation or DISTINCT over UNPIVOT, a sliding window or grouping sets could give counts that were too small or repeated keys: rerun such jobs. |
| [17](iceberg-partition-names.md) | In an Iceberg table with a partition field whose name has anything but letters, digits and `_`, or starts with a digit, or is a field of a struct, an identity partition column read as NULL and equality deletes reached other partitions: run queries on such tables again. |
| [18](spark-iceberg-column-names.md) | With the Spark plug-in, an Iceberg column whose name has a space, a hyphen, another symbol or a leading digit was read as NULL in aggregations: rerun those that use one. |
| [19](partition-column-in-some-files.md) | If some files under Hive-style folders also held the partition column, it read as NULL in the other files: look for an unexpected NULL group, and run such queries again. |
| [20](partition-spelled-differently.md) | `--replace-partitions` added a second folder beside one that spells the same value differently (`month=01` and `month=1`), so that partition counts twice; look for such pairs and delete the older. |
| [21](unfinished-export-read.md) | A query over a partitioned export in S3 that had no `_SUCCESS` yet, or over a glob into any such export, read only the files that were there; rerun queries that may have overlapped an export. |
| [22](decimal-parameter.md) | A decimal parameter in Flight SQL rounded the column or the other rows that it met to its own scale, so filters matched wrong rows and an INSERT of several rows could store 1.75 as 2.00: check rows that were inserted with decimal parameters. |
| [23](moving-aggregates-of-floats.md) | Over a moving window frame, sums of floats, averages, variances and correlations could be NaN or wrong after a NaN, an infinity, a very large value or repeated values had left the frame; run such statements again. |
| [24](offsets-of-range-frames.md) | In a RANGE frame ordered by a date or a timestamp, a bare number such as `7 PRECEDING` counted months, and beside a decimal it was rounded; run such statements again. A RANGE frame whose bound overflowed a BIGINT took in the rows with a NULL key, and `RANGE INTERVAL 7 DAY PRECEDING` without quotes failed. |
| [25](ignored-parts-of-calls.md) | The second argument of `first_value` and `last_value`, an ORDER BY inside an aggregate, and OVER, FILTER or DISTINCT on a function that cannot take them were ignored; a statement that is now refused for one of these may have given a wrong answer. In the client, `count_if(DISTINCT c)` was at most 1. |
| [26](result-gains-inserted-rows.md) | `job wait`, a retry or `--output` could deliver rows that were inserted into the job's saved table afterwards; such output has more rows than `job show` reports. |
| [27, 45](exit-code-after-publishing.md) | After Ctrl-C, or a failure to print or to write the report, a command could exit with 1 or 2 although it had published; an INSERT or a Delta append that was repeated after such an exit is in the table twice. |
| [28](restarting-worker-stalls-jobs.md) | One worker that kept restarting could stall a job until it failed with "did not end within its bound"; jobs now exclude such a worker until it has stayed up for a minute. |
| [29](readers-fail-at-the-connection-limit.md) | Many concurrent clients of a healthy cluster could fail with "no replica of file ... could be read: it closed the connection"; no data was lost. |
| [30](saves-fill-the-disks.md) | Saves could fill the disks until every command, even `table drop`, exited with 4; tables and results now leave 16 to 176 MiB of each disk free for the log. |
| [31](table-named-many-times.md) | A query that named one cluster table hundreds of times took every worker over its cap before it was refused, and again at each restart. So did a small malformed request that pinned one table thousands of times. |
| [32](plan-with-many-parts.md) | A malformed plan from a holder of client.pem could take one leader after another over its cap; it is now refused before it enters the log. |
| [33](old-job-failed-at-a-new-leader.md) | A job older than an hour could fail in a rolling upgrade or a restart of all workers, saying that it had waited for free disk. |
| [34](leader-behind-a-bad-link.md) | A leader behind a lossy or saturated link declared healthy workers dead until jobs failed ("declared dead" and "heard from again" alternate in its log); it now hands over its leadership. |
| [35](second-cluster.md) | Founders that all got empty disks founded a second cluster beside the live one (`cluster status` shows different ids at different addresses), and a replaced worker waited for ever if every founder had been retired; founding with `tidewater node` now takes 5 s, and `node` honours `--cluster-id`. A drained worker's folder now only joins a cluster, and must be emptied to found one. |
| [36](copy-of-a-sole-member-led-alone.md) | A worker restored from a backup of when the cluster had one worker led alone, answered with old tables and confirmed saves that the cluster never got; it now waits for its `--peers` and listens for 5 s, or quarantines its log if a member reaches it later. |
| [37](builds-of-one-release-mixed.md) | Two builds with one version number could share a job and list a key twice; builds are now told apart by a hash of their sources, which `--version` prints. |
| [38](retry-of-an-incremental-rollup-refused.md) | The retry of a job that replaced one of several inputs was refused with advice to use a new request id, which applied it twice: check running totals that were rerun that way. It gets its job after `cluster finalize`. |
| [39](unreadable-replica-still-counts.md) | A replica that the file system reported as corrupt or forbidden still counted in `table list`, so a table may have had fewer replicas than shown; the scrub now finds and replaces it. |
| [40](replicas-with-different-bad-pages.md) | A file whose replicas each had a bad page in a different place could not be read and was never repaired; it now is both. |
| [41](repair-starved.md) | One table that could not be repaired kept newer tables from being repaired, which `table list` showed as too few replicas for good. |
| [42](recover-omits-an-insert.md) | `recover` could leave out the last INSERT without a warning, if nobody had waited for it; run it again on the same folders and look in `unconfirmed/`. |
| [43](empty-table-in-two-jobs.md) | A statement of several jobs could see a table as both empty and filled, if its first rows were inserted while the statement ran. |
| [44](request-id-ignored-inserts.md) | A request id that was reused after an insert into its input returned the earlier answer, or skipped its `--output`; it is refused, for a statement that has a job only after `cluster finalize`. |
| [46](delta-settings-in-another-case.md) | Delta settings whose values are not in lower case (`True`, `Name`) were ignored, so a write could damage such a table, and a read with column mapping gave NULLs; check `SHOW TBLPROPERTIES`. |
| [47](export-deletes-export-below-it.md) | An unfinished export to S3 that went on or was retried deleted the files of another export below its folder; that one then has a `_SUCCESS` that lists missing files. |
| [48](save-exports-other-rows.md) | `--save` with `--output` or `--format`, for a statement that ends in the client, delivered another client's rows if that replaced the table or inserted into it in between. |
| [49](paused-reader-misses-a-partition.md) | A query that listed a folder on a busy machine while `--replace-partitions` swapped one of its partitions could leave that partition out; other engines that stall for over 250 ms in such a listing still can. |
| [50](clean-up-on-another-machine.md) | On NFS or FUSE, an export that stalled for over a minute could be published with files missing, and exit code 0, if a client on another machine exported beside it. |
| [51](nightly-export-not-synced.md) | `examples/nightly.sh` could lose its export, or keep the outdated one, in a power cut just after it had succeeded: update your copy. |
| [52](pipeline-empty-day.md) | `examples/pipeline` kept the old totals of a day whose scans had all been deleted: update your copy, and rerun such days. |
| [53](exported-pages-without-checksums.md) | Exported Parquet had no page checksums, so damage in the output storage gave wrong rows silently; pages now have them, and the client reads an export to a file system back before it publishes it. |
| [54](slow-attempt-doubles-rows.md) | If a request with `--output s3://…` was retried while its first attempt still ran, without `--cluster` or with a statement that ends in the client, the folder could have every row twice; it then has files that `_SUCCESS` does not list. |
| [55](store-without-conditional-writes.md) | On an S3-compatible store that ignores `If-None-Match`, overlapping Delta commits overwrote each other with exit code 0; such a store is now refused. |
| [56](days-added-to-an-instant.md) | Outside UTC, adding a multiplied interval of days or a difference of dates to a timestamp was an hour off across a change of the clocks, and a RANGE frame of days could include too many rows on such nights. |
| [57](conditions-on-correlated-aggregates.md) | A correlated subquery that aggregates without GROUP BY, and has a HAVING or follows ANY or ALL, could be wrong for outer rows without a match; run such statements again. |
| [58](casts-of-an-insert.md) | INSERT ... VALUES with strings and numbers in one column lost zeros or digits, and INSERT dropped the UTC offset of a string that went into a TIMESTAMP column; compare such rows with their source. |
| [59](percentiles-in-the-client.md) | A median or percentile over a window, or elsewhere in the client, was right to only about six digits, and one of timestamps or durations gave a number. |
| [60](drop-temporary-table.md) | `DROP TEMPORARY TABLE t` dropped the saved table `t`; it is now refused. |
| [61](spellings-of-a-table.md) | A statement that spelled a table's name in two different cases could read two versions of it, if the table changed at that moment. |
| [62](ties-under-the-limit-of-a-cte.md) | Where rows tied under the LIMIT of an aggregating CTE or subquery, which of them were kept depended on the columns that the outer query used. |
| [63](types-on-the-workers-and-in-the-client.md) | A decimal divided by a subquery's constant column, an expression over a column of bare NULLs, and a quotient of a sum of Booleans could have another type or fewer digits, depending on where they ran. |
| [64](misread-text.md) | `INTERVAL 30 MINS` (any unknown unit) counted seconds, `1_000` was 1, `'a' 'b'` was `'a'`, `/*! ... */` was run, FLOAT(53) was a FLOAT and TIMESTAMP WITHOUT TIME ZONE applied offsets; search your statements for these forms. `0x10` and `INTERVAL '1 day 2'` were misread too, and a ROLLUP of two aliases of one expression repeated rows. |
| [65](outer-columns-and-set-operations.md) | A name in a subquery's WHERE meant the subquery's alias rather than the outer query's column, and INTERSECT or EXCEPT of unlike types could return duplicates in the left side's type. |
| [66](truncated-delta-log.md) | A version of a Delta table whose log had neither commit 0 nor a checkpoint was read without its oldest rows, and is now refused. |
| [67](iceberg-folder-with-two-histories.md) | An Iceberg table named by its folder could be read at a dropped table or an old version after it was created again or registered in another catalog; such a folder is now refused. |
| [68](folder-of-both-table-formats.md) | A folder with both a Delta log and Iceberg metadata was always read as Delta, which missed every commit after a migration to Iceberg; unless it is a UniForm table it now needs `#format=`. |
| [69](uuid-compared-with-text.md) | A UUID column of Parquet or Iceberg that was compared, joined or united with a UUID in quotes or with a text column never matched; the query now fails and says what to write. |
| [70](equality-deletes-after-widening.md) | In an Iceberg table whose partition column had been widened (INT to BIGINT, FLOAT to DOUBLE), later equality deletes did not reach older files, so deleted rows were counted. |
| [71](equality-deletes-in-imported-files.md) | Iceberg equality deletes whose key included a partition column did not reach imported files (`add_files`, `migrate`), so deleted rows were counted; a key whose initial default value a file may need is now refused. |
| [72](schema-of-an-iceberg-branch.md) | `#snapshot=BRANCH` read an Iceberg branch with the schema of its last commit, so after a column was renamed, or dropped and added again, a name could give another column's values. |
| [73](large-iceberg-table-in-s3.md) | A folder or glob inside an Iceberg table in S3 with about 1,000 manifests or more was read as plain Parquet, deleted rows included, and is now refused. |
| [74](unrelated-parquet-file.md) | In a table of more files than `schema_files`, a Parquet file with no column in common with the others was counted as rows of NULLs, and is now refused. |
| [75](one-pair-of-spellings.md) | If one file had two column names or JSON keys that differed only in case, other columns read as NULL in the files that spelled them in another case. |
| [76](delta-physical-names-in-any-case.md) | In a Delta table with column mapping by name, a column read as NULL in files that spelled its name in another case. |
| [77](imported-partition-of-floats.md) | A FLOAT, DOUBLE or BINARY partition column read as NULL in files that had been imported into an Iceberg table. |
| [78](field-of-a-conflicting-struct.md) | If a column was a struct in one Parquet file and something else in another, its fields read as NULL there; the query now fails and names the file. |
| [79](csv-escape-before-other-characters.md) | With the CSV option `escape=\`, a backslash in a quoted field was dropped even if no quote or backslash followed it, as in `C:\temp`. |
| [80](truncated-iceberg-manifest.md) | An Iceberg manifest that was truncated after one of its blocks was read without its later files, and is now refused. |
| [81](s3-key-with-brackets.md) | A location in S3 whose key had `[`, `?` or `*` was taken as a glob even if it existed, and so could read other objects. |
| [82](s3-listing-that-ends-early.md) | If S3 or a proxy answered a page of a listing with another document, or truncated it without a token, the remaining files or Delta commits were left out without an error. |
| [83](delta-partition-time-without-offset.md) | With `--time-zone`, a Delta TIMESTAMP partition value that has no offset was taken as UTC and so could be shifted by hours; a query that uses such a column outside UTC is now refused. |
| [84](spark-delta-subquery.md) | With the Spark plug-in, an aggregating subquery could read another version of a Delta table than its query, if a commit fell within the query's planning. Such subqueries now run in Spark. A query that read a Delta table twice and wrote to an Iceberg table could also mix two versions. Its aggregations now run in Spark. |
| [85](spark-partitioning.md) | With the Spark plug-in, a `repartition` by some of the keys or a `coalesce(1)` below an aggregation was dropped, so code that works per partition could see a key in several. Such aggregations now run in Spark. |
| [86](pandas-integers.md) | `to_pandas()` turned an integer column that had a NULL into `float64`, which rounded values above 2^53. It is now `Int64` or another nullable integer type. |
| [87](python-lost-exit-code.md) | In a Python process that ignores SIGCHLD or reaps its own children, a failed query returned partial or no rows, and a failed write looked like a success. `run --events` now ends with a `succeeded` event. |
| [88](spark-fallback-snapshot.md) | When the Spark plug-in fell back to Spark (the driver logs a warning), the aggregation could read a newer Iceberg snapshot than the rest of its query. |
| [89](nanosecond-parameter.md) | Flight SQL cut timestamp and time parameters to microseconds, so filters on nanosecond columns could miss a row or read it again. Timestamps now keep their digits, and such a TIME is refused. |
| [90](spark-input-files.md) | With the Spark plug-in, `inputFiles()` of an aggregated DataFrame was empty. |
| [91](spark-equal-keys.md) | With the Spark plug-in, a CUBE, ROLLUP or GROUPING SETS with two keys such as `s` and `concat(s)` gave detail rows in place of subtotals. |
| [92](spark-contradicting-schema.md) | With the Spark plug-in, a column whose type in a Parquet file contradicts the given schema (DECIMAL as INT, unsigned INT as DOUBLE, legacy timestamps with or without a zone) had other values than in Spark. The footers are now checked first, and Spark runs such an aggregation. |
| [93](parameters-ended-the-gateway.md) | One statement or parameter from a holder of the token could end the gateway; its log then ends with a panic. An instant in a zone whose offset has seconds, as most had before 1900, was bound a few seconds off. |
| [94](catalog-secrets-in-errors.md) | An error about an Iceberg REST catalog could quote its reply, with keys for S3 or an access token, and the password in its URL. Search old logs and reports for `context: {`. |
| [95](session-token-in-errors.md) | An error about a Delta table in S3 could quote the session token, and one about an `s3a://` location its keys. Search old logs and reports for `<Error>`. |
| [96](keys-behind-links.md) | A job could read a worker's key if the file in the credentials folder was a link to an allowed path, or had a hard link there. If yours was, replace the keys. It could also read the token file of a pod's role in S3, if that was under an allowed path. |
| [97](requests-inflated-the-gateway.md) | A small compressed parameter, a long statement or pattern, or many waiting requests could take the gateway to gigabytes of memory. |
| [98](metadata-outside-allowed-paths.md) | A gateway with `--allow-path` followed links to Delta logs, Iceberg metadata and folders outside those paths, and showed their columns, partition values or file names. A list of files or a SQLite catalog must now be under them too. |
| [99](rows-open-to-other-users.md) | Other users of the client's machine could read the rows of a `CREATE TABLE` or `INSERT` in the temporary folder, and an output folder or a replaced partition lost its mode, group and ACLs. Check the rights of private outputs. |
| [100](new-details-voided-restart-markers.md) | A change of one worker's release or memory voided restart markers, so a majority could stop without a reboot, or a worker take 9 s to rejoin; part of the fix needs `cluster finalize`. |
| [103](full-catalog.md) | The save that filled the catalog succeeded, and every query was then refused with exit code 3; that save is now refused, and queries go on. |
| [102](allowed-paths-were-resolved-at-start.md) | A worker did not start while a mount under `--allow-path` hung, and refused every file under an allowed link whose target was mounted after it had started. |
| [101](request-id-on-a-hung-mount.md) | With `--request-id`, a query whose input mount hung never ended, and planning that timed out was done twice. |
| [104](python-closed-standard-input.md) | A query from Python hung in a process whose standard input was closed. |
| [107](many-broken-links.md) | With many broken links between live workers, a job found one every 16 s and could fail at its time bound; after `cluster finalize` they are found together. |
| [108](slow-fsyncs-leave-no-leader.md) | A majority whose fsyncs took 4 s or more could not elect a leader; it now can while they take less than 8 s. |
| [106](hung-disk-ignored-sigterm.md) | A worker whose data disk hung ignored every SIGTERM, and only SIGKILL ended it. |
| [105](hung-worker-holds-up-an-export.md) | One worker whose mount or disk hung held up each export for 300 s; its parts are now started elsewhere after 20 s. |
| [109](start-with-many-replicas-exceeded-the-cap.md) | A small worker with tens of thousands of table files could exceed its memory cap; they now take memory from its tasks. |
| [117](results-dropped-early.md) | A result with a request id was dropped after 15 s once 256 newer ones were waiting, so the retry of a failed export exited with 1; it is now kept for its 10 min. |
| [110](many-finished-tasks.md) | A job with a `--split-size` that was small for its input could take a worker over its cap or out of descriptors, and tens of terabytes on workers of 64 MiB were refused for having too many tasks. |
| [112](full-queue.md) | A job was refused with exit code 3 and "the queue is full" from about 40 rollups on; a client of 0.2.1 waits for room. |
| [113](refused-for-a-wrong-estimate.md) | A job that fitted the disks could be refused with "this needs about", because the sample was unlike the rest of its input. |
| [114](worker-with-more-cores.md) | A worker with more cores than the others, and so less memory for each task, could fail a job with exit code 2; it is now excluded from that job. |
| [111](unshared-code-exceeded-the-cap.md) | A small worker could exceed its cap by up to 3.4 MiB of the program's own pages, which its reported memory left out; the figures in `cluster status` and in reports are now about 6 MiB higher. The smallest workers, and queries with many different functions, also keep [less code resident](no-margin-for-code.md). |
| [221](flood-beside-a-wide-query.md) | Hundreds of connections and a stalled request, beside a query near the limits, took a small worker up to 5 MiB over its cap. Under a cap of 2 GiB, less code is now resident, and a task's process takes about 25 ms longer to start. |
| [234](wide-queries-after-a-burst.md) | After dozens of jobs at once, each worker kept up to 8 MiB of their plans, so a very wide query could take a worker of 64 MiB about 4 MiB over its cap. |
| [246](full-catalog-beside-a-wide-query.md) | A nearly full catalog, beside a query near the limits, took a worker of 64 MiB about 3 MiB over its cap. Under a cap of 2 GiB, tasks now have smaller buffers while the catalog is large. |
| [115](instants-of-a-dimension.md) | Outside UTC, a join on the workers failed with an internal error if it used a dimension's TIMESTAMPTZ column other than as a key. |
| [235](paused-client-of-a-finished-request.md) | A command with a request id that failed before its final job, as after a long pause, exited with 1 although another attempt had published the request or was running it; a change that was then run again under a new id was applied twice. It now exits with 4. |
| [116](retry-of-a-finished-write.md) | The retry of a finished write to a new folder, or to a table that the query reads, exited with 2; a change that was then run again under a new request id was applied twice. |
| [242](hidden-files-refused-a-retry.md) | A retry was refused if its input folder had been emptied of all but hidden files, such as the `.crc` files that Spark writes. |
| [118](job-fails-beside-large-plans.md) | A job with a very long line or value could fail with "too large for the memory cap" only because other jobs with large plans were open; it now waits for them. |
| [119, 157](lost-intermediate-result.md) | A statement of several jobs, such as a percentile, failed if the holders of an earlier job's result were lost; it now starts again, unless its last job had been submitted under a request id, and from seven workers on such a result has four replicas. |
| [120](reader-fails-when-replicas-move.md) | A slow reader failed with "no replica could be read" if the table's files moved to other workers meanwhile, as in a drain; no data was lost. |
| [121](valid-iceberg-tables-refused.md) | Iceberg tables that had dropped a partition field in format version 1, were upgraded from version 1 to 3, or had a partition column with a letter outside ASCII were refused as invalid, and are now read. |
| [122](broken-connections-to-a-delta-log.md) | One listing of a Delta log in S3 that was cut short failed the query, and a download that kept breaking crashed the planner with "there is no reactor running"; no answer was wrong. |
| [123](sort-on-several-threads.md) | A large sort in the client could be refused with exit code 3 if `--planning-memory` was enough for several threads. |
| [124](client-in-a-container.md) | In a container of under 8 GiB, a large join, window or sort in the client could be killed by the kernel, with the message "the planner crashed". |
| [125](python-result-descriptors.md) | Each result that a Python script kept held a file descriptor, so keeping about a thousand ended in `OSError`. |
| [126](statements-that-datafusion-rejected.md) | Some sorted unions, correlated aggregates and correlated NOT IN were refused with an internal message of DataFusion's. |
| [127](concurrent-create-if-not-exists.md) | `CREATE TABLE IF NOT EXISTS` and `DROP TABLE IF EXISTS` failed if another client did the same at that moment. |
| [128](wide-pivot-of-zeros.md) | A query with about 900 or more aggregates that were mostly zero or NULL failed with "crashed 2 times" on small workers. |
| [129](many-percentiles.md) | A query with hundreds of percentiles of small groups ran out of memory. |
| [130](order-by-long-keys.md) | ORDER BY failed with "a row of over ... is too large" on keys of megabytes that were within the documented limit. |
| [131](dictionaries-made-a-plan-too-large.md) | Nested aggregations by many columns of long, repeated strings could be refused because their plan was too large. |
| [132](flight-large-rows.md) | A Flight SQL query whose large rows came together could fail in the client with "received message larger than max". |
| [133](guards-across-joins.md) | A division by zero or a failed cast could fail a statement although an AND, an OR, a CASE or a FILTER kept the row from it, if a join, a subquery or a window took part. |
| [161](subqueries-without-a-join.md) | Some subqueries were refused, such as a correlated one with LIMIT or a set operation, a correlated scalar one without an aggregate, and one in an outer join's ON. |
| [163](guards-kept-a-dimension-large.md) | The fix of 133 kept a condition that can fail from pruning files or filtering a dimension, which could then be refused as too large; no release had this. |
| [164](guards-made-a-join-quadratic.md) | The fix of 133 kept a later equality that can fail from being a join's key, so the join could take hours; no release had this. |
| [200](key-checks-filled-the-memory.md) | The fix of 164 loaded a dimension twice for such a key, so a join that fits could be refused as too large; no release had this. |
| [204](lag-by-null.md) | `lag` and `lead` by an offset that is NULL, as from a subquery without rows, gave the current row's value. |
| [208](month-among-alternatives.md) | An interval of months counted 30 days for each if another alternative of its `CASE` or `coalesce` had a fixed length, and in `greatest` and `least`. |
| [230](days-beside-elapsed-time.md) | Outside UTC, days that were chosen beside a difference of instants or summed with one, as in `t + least(INTERVAL 2 DAYS, b - a)`, could be an hour off across a change of the clocks; alternatives are now exact, and adding such a sum or column to an instant fails for a row whose whole days cross such a change. |
| [New](days-summed-with-months.md) | Outside UTC, `t + (n * INTERVAL 1 DAY + INTERVAL 1 MONTH)` was an hour off across a change of the clocks, and so was a difference of dates in such a sum. 24 computed hours that are added to months are now a day of the calendar too. |
| [162](guards-of-a-sole-key.md) | A join's only key, a string that IN or EXISTS casts, a time in nanoseconds or `date_trunc` could fail for a row that an earlier condition drops; some rarer cases remain. |
| [250](null-guarded-nothing.md) | In WHERE, ON or HAVING, a division or a cast could fail for a row for which an earlier condition of its AND was NULL. |
| [252](select-list-before-where.md) | In the client, a division or a cast in the select list could fail for a row that WHERE, HAVING or a join drops, as in `SELECT ok, x / y FROM g WHERE ok = 1`. |
| [134](recover-after-a-healed-log.md) | `recover` exited with 1 although nothing was missing, if a folder still had a damaged log in `quarantine/` from which its worker had long recovered. |
| [135](silence-forgotten-with-the-leader.md) | A dead worker could be shown as alive for almost 7 s if the leader died just before declaring it; fixed after `cluster finalize`. |
| [136](all-workers-moved.md) | A cluster waited for ever if most of its workers were started at new addresses; it now comes back if their `--peers` name some of the new ones. |
| [141](silence-forgotten-with-the-leader.md) | A silent worker was shown as joining, and not as down, while each leader lasted less than a second; fixed after `cluster finalize`. |
| [142](full-catalog.md) | Dropped tables kept a full catalog full for up to 15 s; a save now waits for their purge. |
| [144](leader-behind-a-bad-link.md) | A leader behind a saturated link declared dozens of healthy workers dead before it was replaced; it now gives way first. |
| [145](unreadable-log.md) | A worker that met an I/O error in its log stopped with no advice; it still stops and leaves the log alone, and now says what to do. |
| [146](disk-lost-as-two-become-three.md) | A third worker was shown as up, and as ready, before the cluster could survive a power cut that took one disk. |
| [147](many-broken-links.md) | After many workers were excluded, a few could be left with all the merges of one row of a shuffle's grid while the others were idle. |
| [138](unfetched-replicas-were-counted.md) | `table list`, repair and drains counted replicas that a worker restored from a backup had yet to fetch, so a table could have fewer replicas than were shown until that worker had caught up. |
| [222](drain-during-a-read-error.md) | A drain of a file's last holder ended although it could not read the file just then, which left the table unreadable; the file is still in that worker's data folder. |
| [223](drain-during-a-read-error.md) | A drain ended although its worker could not read a file just then, if the file's other holders had lost their replicas. The last intact replica left with the worker. |
| [224](remove-took-the-last-intact-replica.md) | `cluster remove` accepted a down worker that had the last intact replica of a file, if the other holders had lost theirs. It now needs another holder that is up and has its replica, or the table must be dropped first. |
| [220](passing-error-lost-a-table.md) | After a passing read error on the only live replica of a file, the file was never copied, and a drain of its holder left the table unreadable; the file is still in that worker's data folder. |
| [New](recover-took-old-inserts-for-strays.md) | `recover` reported the files of old inserts as unlisted, and could exit with 1 and say that the logs were behind, although those files were in the recovered table. |
| [New](too-many-tables-to-list.md) | With about 90,000 tables, `table list` and every statement that changes a table failed; a save under a new name is now refused before that. |
| [New](messages-without-checksums.md) | Without TLS, a message that the network corrupted and that passed TCP's checksum was believed, which could drop rows from a result; suspect this only on machines whose network reports checksum errors. |
| [169](file-size-limit.md) | A worker or a client under `ulimit -f` died of SIGXFSZ, with no message, when a file reached the limit. |
| [170](process-limit.md) | A running worker that reached its limit on processes or threads panicked. |
| [171](fetch-buffers-outlived-the-fetch.md) | An ORDER BY with hundreds of string columns could take a small worker up to 4 MiB over its cap. |
| [159](empty-table-hides-a-reused-request-id.md) | If one of a query's tables was an empty Delta or Iceberg table, a request id that was reused after its other input had changed gave the old answer, or wrote nothing, with exit code 0. |
| [160](delta-partition-of-an-unknown-zone-doubled.md) | Outside UTC, `--replace-partitions` on a Delta table whose TIMESTAMP partitions have no offset could keep the old partition beside the new one, or remove another hour; this is now refused. |
| [174](read-skipped-a-living-holder.md) | A client's read of a table failed if the only holders of a file that it could reach were shown as down, as during their partition from the leader. |
| [231](leader-cut-off-from-the-holders.md) | A job failed if the leader alone could not reach any holder of a file that it read; tasks now ask holders that are shown as down as a last resort. |
| [232](surplus-replica-was-the-last-intact.md) | A worker that returned after its replicas had been replaced deleted them, even if all the listed replicas of a file had damage that had not been found yet; reads of such a table fail. A worker now reads a file from its holders before it deletes a surplus replica, so that space is freed later. |
| [233](move-trusted-an-old-replica.md) | A drain could delete the last intact replica of a file if its target still had an old replica, and that one and all others had the same unnoticed bad page. |
| [239](failed-fetch-was-reported.md) | A drain could do the same if its target could not open that old replica, as when it had run out of file descriptors. |
| [248](corrupt-unlisted-replicas.md) | Jobs could not read a file whose holders were all down or had lost it, if former holders had replicas with different bad pages. Such a file is now rebuilt and repaired. |
| [249](drained-folder-keeps-replicas.md) | A drained worker could leave with surplus replicas, even a file's last intact one. After `cluster finalize`, a drain waits until they have been read from their holders, and so can take longer. The drain of a worker that is down waits until it returns, or until `cluster remove`. |
| [380](drain-that-moves-nothing.md) | A drain that had nothing to move, as from three workers to two, could end although the other replicas of a file had the same unnoticed bad page. The table cannot be read until the drained folder joins again. After `cluster finalize`, such a drain first reads each file from the holders that stay. |
| [381](deletion-after-leaving.md) | A drained worker could delete a replica that had not been moved, just before it exited. That could be a file's last intact one. |
| [481](drain-during-a-fetch.md) | A drain that had nothing to move could end while the other holders were still replacing replicas that they had found damaged. The table cannot be read until the drained folder joins again. |
| [384](drain-to-one-worker.md) | A job that was running when a drain left only one worker waited 60 s for a second replica of its result, and then failed. |
| [385](save-while-a-second-worker-joins.md) | A save that began on a cluster of one worker could keep one replica, with a warning, although a second worker had been admitted. It now waits for that worker. |
| [386](query-left-with-one-failure-domain.md) | A running query waited 60 s and failed if several workers were left, all in one failure domain. So did a save if one of the last two was then drained. |
| [173](gateway-kept-freed-memory.md) | A busy gateway kept freed memory, and held about 170 MiB for two queries where the documents allow 130. |
| [158](delta-local-times-as-utc.md) | Outside UTC, a timestamp without a zone that was written to an existing Delta table's TIMESTAMP column was taken to be in UTC; check such tables. Outside UTC, a job's text now starts with `SET TIME ZONE`. |
| [241](job-of-an-old-client-taken-for-utc.md) | `job wait --output` still did that for a job from a client of 0.2.0, and now refuses. In UTC too, a job's text starts with `SET TIME ZONE` if its result has a timestamp. |
| [139](partition-time-without-offset.md) | An exported partition named a timestamp in UTC with no offset, so Spark, DuckDB and Tidewater read another instant outside UTC; the names of new folders end in `Z`, which Spark infers as STRING, and older folders must be read in UTC or written anew. |
| [New](upload-fails-when-holders-die.md) | An upload ended with "has ended unpublished" if two holders of one file died before its commit; the client now starts it again. |
| [347](leader-applied-a-record-last.md) | A worker that restarted with less memory could fail a running job, and not be excluded from it, if the leader's disk was slow. |
| [363](job-kept-a-failure-domain.md) | If a worker restarted in another failure domain, a job that was already running could save both replicas of a file in one domain, until repair moved them. |
| [New](upgraded-leader-declares-itself-dead.md) | Just after an upgrade or a change of its memory cap, a cluster of one worker could refuse a query with "every worker is down or draining". |
| [New](boolean-aggregates-over-moving-frames.md) | `bool_and` and `bool_or` over a moving window frame failed with an internal message; no answer was wrong. |
| [New](running-jobs-add-up.md) | Several jobs with very many tasks could together take the leader over its cap; such jobs now wait in the queue for each other. |
| [New](moved-worker-could-not-recover.md) | After a reboot of all workers, a cluster of three elected no leader if one worker had a new address. |
| [New](truncated-iceberg-manifest-list.md) | An Iceberg manifest list that was truncated after one of its blocks was read without its later manifests, and is now refused. |
| [New](references-of-iceberg-version-1.md) | `#snapshot=NAME` did not find the tags and branches of an Iceberg table of format version 1. |
| [New](escaped-bytes-of-a-delta-partition.md) | A BINARY partition column of a Delta table that `deltalake` wrote was read as text like `\u0061`, so filters on it found nothing; a query that uses it is now refused. |
| [264](long-strings-in-iceberg-bounds.md) | A filter on a string column could miss rows of an Iceberg table that PyIceberg wrote, if a file had several row groups and the column a value of over 4 KiB. |
| [265](bounds-of-imported-iceberg-files.md) | A filter could miss all rows of a file that was imported into an Iceberg table (`add_files`, `migrate`), if its timestamps were in milliseconds or nanoseconds, or its decimals had another scale than the table's. |
| [266](long-strings-in-delta-bounds.md) | A filter on a string column could miss rows of a Delta table that `deltalake` converted from Parquet, if a file had several row groups and the column a value of over 4 KiB. |
| [267](bounds-of-older-delta-writers.md) | In a table that an older release of Delta for Spark wrote, a filter could miss a file's first or last timestamp if that was before 1973, or its greatest string if that had an emoji as its 32nd character. |
| [268](globs-that-read-too-much.md) | In S3, a glob that ends in a slash, such as `t/*/`, read the files beside the folders too. A location with a hidden part, such as `t/_*/*`, also read hidden folders at other depths, such as `_temporary`. |
| [269](empty-delta-commit.md) | A Delta table whose log had an empty commit file, as a power cut or an interrupted copy can leave, was read without that commit's changes, and is now refused. |
| [270](folder-and-column-in-another-case.md) | If a Hive-style folder and a file's column had one name but for the case of a letter outside ASCII, they were two columns, and the folder's spelling gave the folder's value in place of the file's. |
| [271](ambiguous-name-in-a-delta-table.md) | A Delta table with both a column `a.b` and a struct `a` with a field `b` failed every query. Only those that use that name are now refused. |
| [272](nulls-in-an-imported-partition.md) | If PyIceberg's `add_files` imported a file whose identity partition column had NULLs beside one value, the NULLs were read as that value. |
| [273](unrecognized-delta-conversions.md) | Bug 266 also applied if an older `deltalake` had converted the table, or its first commit had been cleaned up. Without that commit, strings no longer prune the files of a table's first day. |
| [300](imported-file-with-an-iceberg-name.md) | Bug 264 also applied to a file that PyIceberg's `add_files` took from a table that Spark had written. |
| [301](values-outside-an-imported-partition.md) | If PyIceberg's `add_files` imported a file whose identity partition column had NaN or a string of over 4 KiB beside one other value, they were read as that value. |
| [302](folder-with-a-short-date.md) | A Hive-style folder such as `k=2027-01-1` was typed as DATE, and so grouped with `k=2027-01-01`. Such a column is now text, as documented, unless `types` says DATE. |
| [303](stated-type-hid-other-conflicts.md) | With any `types` option, a Parquet file outside the schema's sample could have instants in a column of local times, or the reverse, and was read as if in UTC. That is now a conflict, as without the option. |
| [420](folder-left-by-two-dots.md) | A Hive-style folder that a path left again through `..`, such as the working folder of `../t`, gave its value to files that were not in it. |
| [421](caret-in-a-glob.md) | A glob such as `[^a]*` read the files that it was meant to leave out, and is now refused: write `[!a]*`. |
| [422](csv-converted-from-tsv.md) | A CSV file named like `a.tsv.csv` was split at tabs, so each line was one field. |
| [423](names-in-a-catalog-url.md) | With an Iceberg REST catalog, a name with `?`, `#`, `%` or `+` could read another table. |
| [424](folder-with-a-date-and-a-space.md) | As bug 302, for a date or a timestamp that was followed by a space. |
| [425](stated-decimal-with-a-huge-exponent.md) | A field such as `1e-99999999999` was read as zero in a column that `types` made a DECIMAL. |
| [426](table-get-with-mixed-types.md) | After an INSERT into a table that was uploaded with the null type, FLOAT16, INT96 or binary of a fixed size, the files of `table get` had different types, so other readers failed or rounded values. They are now rewritten. |
| [427](delta-char-padding.md) | A Delta `CHAR(n)` was read as it is stored, so one value could form two groups, and a filter or a join could miss rows. It is now padded as in Spark. |
| [428](parquet-char-padding.md) | As bug 427, for plain Parquet files whose footer has Spark's record of a `CHAR(n)`. |
| [434](char-beside-an-alias.md) | A `CHAR(n)` could equal the alias of a shorter constant, as in `SELECT 'a' AS z, code = z`, where in Spark it does not. In WHERE, that comparison is now refused. |
| [429](repeated-json-key.md) | If a JSON line repeated a key, nested fields of the earlier copy were kept, and so was its value if the key was in another case than the column. |
| [430](hidden-file-with-an-equals-sign.md) | A file whose name starts with `_` was read with its folder if the name had an `=`. It is now skipped, as documented. |
| [431](partition-with-a-remote-year.md) | A query failed on a Delta partition whose date or timestamp was after the year 9999 or before the year 0. |
| [432](table-get-with-json.md) | As bug 426, for a column that is marked as JSON. |
| [165](file-replaced-with-the-same-time.md) | A job could mix two versions of a local file that was replaced by one of the same size and modification time; it now fails if the first or last 32 KiB differ, for up to 1,024 files of a table. |
| [166](false-parquet-statistics.md) | One flipped bit in a Parquet footer could make a filter miss rows; a bound is now compared with its second copy, if the writer stored one. |
| [New](unmarked-calendar-of-spark-2.md) | In Parquet files from Spark 2.4.5 or earlier, dates before 1582-10-15 and timestamps before 1900 were shifted, so that 0001-01-01 read as 0000-12-30; such values now fail the job. |
| [New](wildcard-omitted-unsampled-columns.md) | `SELECT *`, `DISTINCT *`, NATURAL JOIN and `table put` left out a column that only files beyond `schema_files`, or JSON rows after the sample, have; they now fail and name it. Check copies that were made of such tables. |
| [New](column-with-a-dot-hid-a-field.md) | If a Parquet, JSON or Delta table had both a struct `a` with a field `b` and a column named `"a.b"`, a query of the field got the column's values; it is now refused. |
| [New](late-json-strings-and-deep-keys.md) | In JSON lines, a string such as `"1000"` after the sampled rows was read as a number, and a key more than nine levels deep that `types` named was NULL. |
| [167](first-row-taken-for-a-header.md) | A CSV file with no header lost its first row if that row had a stray value such as `N/A` or `007`, or only text that recurs; the sign is columns that are named after values. |
| [New](file-listed-by-two-paths.md) | An `@list.json` that named one file by two paths, such as `a.parquet` and `./a.parquet` or through a link, counted its rows twice; such a list is now refused. |
| [140](slow-export-to-a-removed-folder.md) | If an S3 folder was removed and written by another job while an export to it still ran, that export could exit with 0 without its rows, or delete the other's files; check folders that were removed to make room for a rerun. A query now refuses a file of another export that a folder's `_SUCCESS` does not list; if you moved it there on purpose, remove `_STARTED`. |
| [New](export-hidden-by-umask.md) | An export by workers that ran as another user with umask 077 succeeded, and its files could not be read. |
| [New](delta-string-lengths.md) | Strings that were too long were written to a Delta table's `VARCHAR(n)` and `CHAR(n)` columns, and a `CHAR` was not padded; check `max(length(column))`, and `CHAR` partitions for duplicates. |
| [155](delta-path-with-an-escape.md) | A Delta table whose path had an escape such as `%20` could be created, and then neither read nor written, or was read through the log of the table at the decoded path. |
| [284](delta-rewrite-erased-appends.md) | A query that read a Delta table and replaced its partitions, such as a compaction, erased what other writers had committed to them meanwhile, with exit code 0: check tables that were rewritten during appends. It now fails and writes nothing. |
| [285](folder-rewrite-erased-new-files.md) | A query that read a folder and replaced its partitions deleted the files that had been added to them meanwhile, with exit code 0: check folders that were rewritten during other writes. It now fails and writes nothing. |
| [286](delta-decimal-from-a-double.md) | A FLOAT or a DOUBLE that was written to a DECIMAL column of a Delta table could gain false digits from about the 16th on, as in `10000000.00000000013287555072`; check columns of a large scale. |
| [287](column-from-the-temporary-folder.md) | If the path of `TMPDIR` had a folder such as `job=7`, a table that was saved from the client's part of a statement gained a column of that name. |
| [288](delta-partition-of-a-remote-year.md) | A date or a timestamp after the year 9999 or before 0 in a partition column was committed to a Delta table, and queries of that column then failed; it is now refused. |
| [289](exported-table-of-structs.md) | After an insert into a table that `table put` had made from structs, `table get` and `recover` gave files that could not be read together; compact such tables. `table put` now always stores the fields as columns. |
| [290](password-in-a-refused-change.md) | The refusal of a statement that would change a `--table` showed any password in its catalog's URL, to a gateway's users too: replace such passwords. |
| [243](file-added-during-the-swaps.md) | As bug 285, for a file that was added in the moment of the swaps. It is now kept. |
| [341](late-file-of-a-killed-rewrite.md) | As bug 243, if the client was killed just after the swap. The next export that replaces partitions there now moves the file back. |
| [291](job-wait-erased-commits.md) | As bugs 284 and 285, for `job wait --output --replace-partitions` into a place that the job had read. It now fails unless that place has exactly the files that the job found. |
| [342](retry-of-a-half-done-rewrite.md) | The retry of a query that replaced partitions of its own folder, and was killed between its swaps, was refused as a different request; a new request id then applied it twice to some partitions. It now replaces the rest from the killed client's staged files or the job's result, unless those partitions have changed. |
| [369](retry-after-a-link-to-a-swapped-file.md) | That retry, or `job wait`, could erase a file that had been added since the kill, if a file that was swapped in had then been linked to, touched or given other rights. It now fails. |
| [371](retry-after-a-folder-was-moved-in.md) | It could also erase partitions that had been moved in with the folder above them. It now fails. |
| [372](swap-of-an-equal-result.md) | The retry of a killed rewrite could skip partitions and exit with 0, if the result was equal to an earlier one. |
| [373](failed-retry-of-a-half-done-rewrite.md) | A retry that cannot finish the swaps of a killed client now exits with 4, and no longer advises a new request id. If another program had compacted the swapped partitions, it could apply the query twice to them. |
| [374](late-file-after-a-move.md) | A file that a killed rewrite had yet to move back was deleted if the folders had been copied, or its partition renamed. Exports now fail and name it. |
| [375](undone-swap-erased-a-file.md) | If a swap of `--replace-partitions` failed, undoing the earlier ones deleted a file that another program had just added to their partitions. |
| [490](rewrite-of-a-removed-partition.md), [498](rewrite-of-an-emptied-folder.md), [518](rewrite-of-a-removed-folder.md) | A query that replaced partitions of its own folder, or its retry, wrote a partition again that had been deleted or renamed since it was read. It now fails. |
| [492](clean-up-followed-a-link.md) | An export followed a link beside it that was named like a staging folder, and could delete a folder `output` there. |
| [496](clean-up-raced-by-a-link.md) | So it did if the link took the place of a staging folder during the clean-up. A link to the staging folder of a killed rewrite could cost a file that another program had added to that rewrite's output. |
| [515](mount-point-in-a-partition.md), [520](mount-just-before-a-swap.md) | `--replace-partitions` deleted the files of a folder that was mounted on a hidden folder in a partition. It now refuses that partition. |
| [294](reused-id-with-other-declared-types.md) | A request id that was reused after only the columns or types in an `@list.json` had changed gave the old answer, with exit code 0; it is now refused. |
| [238](reused-id-after-a-schema-change.md) | As bug 294, after a column of a Delta or Iceberg table had been replaced or had changed its type, and no data file had changed. |
| [295](script-that-ends-in-set.md) | A script that ended in `SET TIME ZONE` exited with 0 and wrote no `--output` or `--save`; check that those exist. It now exits with 2. |
| [296](explain-options-in-parentheses.md) | `EXPLAIN (ANALYZE)` only showed the plan. It now runs the statement, including any change that it makes, and other options in parentheses are refused. |
| [292](delta-rewrite-of-a-replaced-table.md) | As bug 284, if the Delta table had been deleted and created again meanwhile. |
| [293](folder-rewrite-after-a-move.md) | As bug 285, if another folder had been moved to the place of the output, or of an outer partition. |
| [244](script-erased-commits.md) | As bugs 284, 285 and 291, if an earlier statement of a script had read the output, as into a table of the cluster. |
| [New](table-get-appended.md) | `table get` into a folder that was a Delta table appended all rows to it, and is now refused; look for duplicate rows in such tables. |
| [New](unsafe-advice-to-repeat.md) | After exit code 4, the message said that repeating a Delta commit was safe even without `--request-id`; look for rows that such a repeat appended twice. |
| [New](explain-analyze-without-output.md) | `EXPLAIN ANALYZE` with `--output` exited with 0 and wrote nothing if the statement ended in the client; check that those outputs exist. |
| [New](spark-incomplete-result.md) | With the Spark plug-in, a query succeeded with rows missing if Spark's listing of the result lacked files, as a stale listing of `stagingDir` may: the rows are now checked against the job's count. |
| [New](spark-bucket-endpoints.md) | The Spark plug-in ignored a bucket's own S3 endpoint, and read the bucket of that name at the general endpoint: rerun such jobs if both stores have objects of the same names and sizes. They now run in Spark. |
| [New](spark-io-encryption.md) | With `spark.io.encryption.enabled`, the Spark plug-in still wrote unencrypted spills and results to scratch disks. Such an application's aggregations now run in Spark. |
| [New](rounded-sums-in-the-client.md) | Where EXPLAIN shows an aggregation or a window in the client, sums of floats, averages and variances were rounded at each step and could be far off when values cancel, and `avg(DISTINCT x)` merged integers above 2^53; they are now exact, and slower. |
| [New](hours-of-an-interval.md) | Outside UTC, adding an interval of 24 hours or more, written in hours, minutes or seconds, differed from Spark by an hour across a change of the clocks; every 24 hours are now a calendar day, and `timestampadd(HOUR, ...)` still adds elapsed time. |
| [New](seconds-of-a-local-time.md) | Outside UTC, `unix_timestamp` and `unix_seconds` to `unix_micros` of a timestamp without a zone differed from Spark by the zone's offset; cast to TIMESTAMP first to get the old value. |
| [New](instants-converted-again.md) | Outside UTC, `unix_timestamp(t, pattern)` and `to_timestamp(t, pattern)` of an instant were off by the zone's offset; run such statements again. |
| [New](comma-before-an-outer-join.md) | `FROM a, b RIGHT JOIN c` (or FULL) gave the SQL standard's rows and not Spark's; it is now refused, so write CROSS JOIN or parentheses. |
| [New](workers-that-keep-losing-runs.md) | A job could fail with "failed 24 times" and "is lost", or exclude healthy workers, while other workers kept losing their runs. |
| [149](shared-slots-and-the-time-bound.md) | Long jobs that shared the cluster could fail with "did not end within its bound", although each would have ended alone. |
| [150](intermittent-broken-links.md) | Links that broke briefly, one after another, could exclude all but one worker from a job, which then failed at its time bound. |
| [New](causes-at-the-time-bound.md) | A job that failed at its time bound named no cause, and one that had been queued for an hour behind other jobs blamed free disk. |
| [New](small-job-behind-long-tasks.md) | With more long jobs than slots, a small job waited for whole tasks of theirs at each of its stages. |
| [153](requests-without-a-token.md) | Anyone who could reach the gateway could take it to about 380 MiB, with requests that had no token. |
| [154](neighbours-runs-were-readable.md) | If the allowed paths included them, a job could read the shuffle data of another worker on the same machine, and unnamed files through `/proc`. |
| [New](python-script-after-a-write.md) | In Python, the error of a script that failed after it had changed a table could be `retryable`. Check for repeated rows if you retried such scripts. |
| [New](spark-unreachable-staging.md) | With the Spark plug-in, a `stagingDir` that was invalid or had no connector failed the query, with no fallback. |
| [New](precision-of-an-instant.md) | In UTC, `TIMESTAMPTZ(n)` and a Flight SQL parameter with a zone and nanoseconds had no zone, so `AT TIME ZONE` shifted them the wrong way. |
| [156](local-time-parameter.md) | Outside UTC, a Flight SQL timestamp parameter without a zone became an instant, so a time that the clocks skip was stored and compared as an hour later. It is now a TIMESTAMP_NTZ: write `CAST(? AS TIMESTAMP)` to get the old value from `epoch`, `unix_timestamp` or `AT TIME ZONE`, or to cast it to a number. |
| [190](spark-moment-of-listing.md) | With the Spark plug-in, an aggregation of a catalog's Parquet table missed rows that were inserted between its planning, as by `explain()`, and its first action. |
| [191](origin-of-date-bin.md) | Outside UTC, `date_bin` with an instant read its other time in UTC if that was a string, a DATE or a TIMESTAMP_NTZ, so the bins were shifted by the zone's offset. It also counted months from an origin in UTC, so they could start days early. |
| [251](bins-of-local-times.md) | In a zone with summer time, `date_bin` of a DATE or a TIMESTAMP_NTZ with a `TIMESTAMP` origin shifted its bins by an hour for part of the year, so a date could fall in the bin before its own. |
| [253](not-exists-before-a-test.md) | In `NOT EXISTS (…) IS NULL`, and before other tests such as IN or IS DISTINCT FROM, NOT applied to EXISTS alone and not to the whole test. |
| [254](negated-interval.md) | A minus sign before an interval of several fields, as in `-INTERVAL '1 day 2 hours'`, negated only the first. `-INTERVAL -1 DAY` stayed negative. |
| [255](position-in-parentheses.md) | A position in parentheses, as in `ORDER BY (2)` or `GROUP BY (1)`, was taken for a constant. In `ORDER BY (x)`, a column won over a result of that name. |
| [256](constant-key-of-grouping-sets.md) | If a key of `ROLLUP`, `CUBE` or `GROUPING SETS` was a constant, expressions over its alias, as in HAVING, never saw its NULL. Beside a key of `1`, `count(*) OVER ()` missed rows. |
| [257](string-interval-without-a-unit.md) | A string with a number and no unit counted months when it was cast to an interval or compared with a difference of timestamps, as in `b - a > '5'`. It now fails. |
| [258](names-across-a-comma.md) | In `FROM a, b JOIN c`, a name in ON could mean the enclosing query's column in place of that of `a`, and `USING` and `NATURAL` differed from Spark if `a` had the column. These are now refused, as is a natural join on an ambiguous name. |
| [259](types-of-a-chain-of-unions.md) | Below an aggregation, three or more branches of `UNION ALL` with different types could be converted otherwise than in the client and in Spark. |
| [260](column-named-like-a-function.md) | A column named `current_date`, `current_time` or `current_timestamp` gave the clock's value unless it was quoted or qualified, and one named `user` was refused. |
| [261](two-tests-of-subqueries.md) | Two aggregates, keys or windows that differed only in a subquery after IN or EXISTS were refused with an internal message. |
| [262](sorted-union-of-repeated-keys.md) | Some sorts and windows over `UNION ALL` were refused with an internal message. |
| [263](definition-matched-a-key.md) | Under grouping sets, a function such as `dayname(t)` or `try_divide(a, b)` read a key such as `CAST(t AS DATE)` or `nullif(b, 0)` in place of its argument. |
| [315](edge-of-a-bucket.md) | `width_bucket(0.3, 0, 1, 10)` gave 3, where Spark gives 4. Other values on an edge also fell in the bucket before their own, and an infinite value gave NULL. |
| [316](name-of-two-results.md) | `SELECT *, -a AS a … ORDER BY a` sorted by the column, where DuckDB sorts by the alias and Spark refuses. Any name that several results shared meant the first, and is now refused. |
| [317](overlapping-delimiters.md) | `split_part('a:::b', '::', -1)` gave `'b'`, where Spark and DuckDB give `':b'`. `substring_index('a:::b', '::', 2)` gave the whole text, where Spark gives `'a:'`. |
| [318](months-from-the-end-of-a-month.md) | `timestampdiff(MONTH, '2023-03-31 10:00:00', '2023-05-01 09:00:00')` gave 1, where Spark gives 0. Quarters and years could differ in the same way. |
| [319](weeks-between-dates.md) | `date_diff('week', a, b)` gave 1 from a Saturday to the next Monday. It is documented as DuckDB's, which gives 0. |
| [320](negative-length-of-overlay.md) | `overlay('hello' PLACING 'X' FROM 2 FOR -1)` gave `'hXhello'`, where Spark and DuckDB give `'hXllo'`. |
| [321](whole-dates-of-strftime.md) | `strftime(t, '%x')` gave `01/07/24`, where DuckDB gives `2024-01-07`. `%c` differed too, and so did both in `strptime`. |
| [322](possessive-quantifier.md) | `regexp_like('aa', 'a*+a')` was true, where Spark gives false and DuckDB fails. A possessive quantifier is now refused. |
| [323](quoted-function.md) | `"position"('l', 'hello')` gave 0, and not 3. |
| [324](ignored-parts-of-a-table.md) | `WITH ORDINALITY`, the types in an alias such as `v(a INT)`, and the first of two CTEs with one name were ignored. They are now refused. |
| [325](group-by-all-of-constants.md) | `SELECT 'x' FROM t WHERE false GROUP BY ALL` gave a row, where Spark and DuckDB give none. |
| [326](stray-end.md) | After one `END` too many, as in `WHERE CASE … END END AND b > 5 GROUP BY k`, the rest of the statement was ignored. It is now a syntax error. |
| [329](minus-before-a-cast.md) | `-1::string` gave the number -1.0, where Spark gives `'-1'`, and `-128::tinyint` failed. |
| [353](trunc-overflowed.md) | `trunc(1e300, 20)` gave infinity and `trunc(1.5e0, 400)` gave NaN. DuckDB gives the value itself. |
| [354](unknown-day-of-the-week.md) | `next_day(d, 'Tues')` gave NULL. It now fails, as in Spark. |
| [355](empty-match-after-a-match.md) | `regexp_count('baa', 'a*')` gave 2, where Spark gives 3. |
| [356](negative-position.md) | `ORDER BY -1` and `GROUP BY -1` took -1 for a constant. They are now refused, as in Spark and DuckDB. |
| [357](fraction-of-an-interval.md) | `INTERVAL '1.5' MONTH` was a month and 15 days. Spark refuses it, and DuckDB drops the fraction. It is now refused for every unit larger than SECOND. |
| [358](epoch-of-a-year.md) | `epoch(INTERVAL 1 YEAR)` counted 360 days, where DuckDB counts 365.25. |
| [359](binary-cut-as-text.md) | `left`, `lpad`, `rpad` and `overlay` counted the characters of binary and padded it with spaces, where Spark counts bytes and pads with zeros. They now refuse it, as DuckDB does. |
| [360](padded-year.md) | `date_format(DATE '0024-01-01', 'y')` gave `0024`, where Spark gives `24`. |
| [361](year-69.md) | `strptime` with `%y` read 69 as 2069, where DuckDB reads 1969. |
| [308](group-by-all-and-a-subquery.md) | `GROUP BY ALL` was refused if an item read its columns only inside a subquery. |
| [309](subquery-key-written-twice.md) | An expression with a subquery was refused if it was written both in GROUP BY and in the select list, HAVING or ORDER BY. |
| [310](default-of-lag.md) | A column as the default of `lag` or `lead` was refused with an internal message. |
| [311](window-over-ranks-of-one-row.md) | Some windows over the ranks of a single row were refused with an internal message. |
| [313](constant-key-inside-an-expression.md) | Under `ROLLUP ('x')` and the like, `'x'` inside an expression, as in `HAVING 'x' IS NULL`, was never NULL. It is now refused: group by an alias, and write that in the expression. |
| [400](default-retyped-the-value.md) | The default of `lag` or `lead` could change the other rows: `lag(f, 1, 0)` gave a FLOAT of 0.1 as 0.10000000149011612, and a date as the default of strings made dates of them. |
| [401](default-that-fails.md) | A default or an offset of a window function that overflowed, or otherwise failed, was refused with an internal message. |
| [402](default-of-extracted-seconds.md) | `lag(extract(second FROM t), 1, 0.5)` is now refused, because the fix of bug 367 would round its default, which 0.2.0 and Spark do not. Cast the value to DOUBLE. |
| [403](alias-of-a-part-of-a-key.md) | `SELECT upper(s) AS s … GROUP BY 1 HAVING s = 'A'` was refused, as was such an alias inside an expression of ORDER BY. |
| [404](constant-key-by-its-alias.md) | Under `SELECT 'x' AS l … GROUP BY ROLLUP (l)`, `'x'` inside an expression was never NULL. It is now refused: write the alias in the expression. |
| [405](negated-key.md) | Under `GROUP BY x IN (…)`, `NOT x IN (SELECT …)` and `x NOT IN (…)` were refused. If `x` was a key of grouping sets too, they were not NULL in the sets without the test. |
| [406](hidden-alias-in-having.md) | Under `SELECT x + 1 AS x … GROUP BY ROLLUP (x + 1)`, `HAVING x + 1 > 11 AND count(*) > 0` read the column. It is now refused: rename the alias, or qualify the column. |
| [407](alias-named-by-the-clock.md) | `SELECT d AS current_date … ORDER BY current_date` sorted by today's date, and so left the order to the columns. |
| [408](spellings-of-a-negated-key.md) | Under grouping sets with the keys `x` and `x BETWEEN 1 AND 2`, `x NOT BETWEEN 1 AND 2` was not NULL in the sets without the test. The same held for `NOT x IN (…)` beside a key of `x NOT IN (…)`. |
| [409](key-in-another-spelling.md) | Under grouping sets with the keys `x` and `coalesce(x, 0)`, `ifnull(x, 0)` was not NULL in the sets without the second. Nor did `CASE x WHEN 1` read a key that has `x = 1`. |
| [410](unwritten-constant-key.md) | Under `ROLLUP (true)`, `x IS TRUE` did not read the key, and under `ROLLUP ('x')`, `ORDER BY 'x'` did, unlike Spark. These and the NOT IN of a constant key are now refused: use an alias. |
| [417](larger-key-in-having.md) | Under `SELECT abs(n) AS n … GROUP BY CUBE (abs(n), abs(n) > 3)`, `HAVING abs(n) > 3` read the second key, where Spark and DuckDB read the alias. It is now refused: rename the alias, or qualify the column. |
| [419](alias-inside-a-key.md) | Under `SELECT n AS a … GROUP BY CUBE (n, n + 1)`, `a + 1` read the second key, and so was NULL in the wrong totals. It is now refused: use an alias of that key, or compute the keys in a subquery. |
| [349](refused-retry-blamed-its-input.md) | A retry of a statement that is now refused said that its input could no longer be read. |
| [New](spark-endpoint-variable.md) | With the Spark plug-in and `AWS_ENDPOINT_URL_S3` in the environment, input was read from that store, and not from the one of `spark.hadoop.fs.s3a.endpoint`. Check applications in which the two differ. |
| [274](spark-two-spellings.md) | With the Spark plug-in, a column of a Parquet or Delta table that a query spelled in two cases, as in `SELECT sum(n) FROM t WHERE N > 1`, could be NULL under one of the spellings. |
| [276](summer-time-after-2099.md) | A zone's clocks stopped changing after 2099, so later local times could be an hour off. The zones' rules are now those of release 2026f and not 2025b, which matters from 2026 on in Vancouver, for example. |
| [279](formatting-late-instants.md) | `date_format`, `to_char` and `strftime` failed on an instant outside the years 1677 to 2262, such as `9999-12-31`. |
| [280](zones-in-parse-patterns.md) | Parsing with a pattern could ignore the text's zone or offset: with `%Z`, with several patterns, or with no time of day. Outside UTC, `to_date` of a time with an offset gave the date in UTC. |
| [281](zones-in-computed-patterns.md) | Parsing could ignore the text's offset if the pattern came from a column, as did `to_date` if the pattern had no minutes. |
| [365](formatting-an-offset.md) | `date_format` failed to print an offset for a date, or for a TIMESTAMP in UTC. |
| [366](fraction-before-1970.md) | `unix_timestamp('1969-12-31 23:59:59.500', 'yyyy-MM-dd HH:mm:ss.SSS')` gave -1, where Spark gives 0. |
| [367](type-of-a-default.md) | `lag(n, 1, 0.5)` of integers gave 0.5, where Spark casts the default to the type of `n` and gives 0. |
| [396](strptime-unlike-duckdb.md) | `strptime` read texts that DuckDB rejects, such as `Jul` for `%B`, and refused some that it reads, such as a short fraction for `%f`. |
| [397](weeks-in-strptime.md) | `strptime` failed for a numbered week whose day lies outside the year. It also heeded fields that DuckDB ignores, such as `%a` beside `%U`, or `%j` beside `%d`. Such a text now fails unless both readings agree. |
| [399](pm-beside-a-24-hour-field.md) | `strptime` refused `01:02 PM` for `'%H:%M %p'`, which DuckDB reads as 13:02. |
| [510](words-in-strptime.md) | `strptime` refused the word `epoch`, which DuckDB reads whatever the pattern. |
| [395](four-quotes.md) | Four quotes in a row in a date pattern stood for two, where in Spark they stand for one. |
| [394](date-of-a-skipped-time.md) | `to_date` with a pattern kept the date of a time that the session's clocks skip at the end of a day, where Spark gives the next. |
| [393](lenient-patterns.md) | Spark's date patterns read texts that Spark rejects, such as `2027-7-1` for `yyyy-MM-dd`, or `+02` for `XXX`. **These now fail:** write `yyyy-M-d`, or strftime's `%Y-%m-%d`, which stays lenient. |
| [391](hour-of-a-date.md) | `date_format` of a date gave the hour 0 even if the session's clocks skipped that midnight, and printed a day that they skipped altogether. |
| [390](formatting-early-times.md) | `date_format` differed from Spark for `yy` of a negative year, and rounded an offset that has seconds, as most have before 1900. |
| [362](plus-before-a-year.md) | The date pattern `y` put a plus before a year after 9999. |
| [392](intervals-ordered-by-fields.md) | In a column of intervals that may have months, the client took a month for more than 40 days, and a day for more than 30 hours. It now orders them by length, and refuses `min` and `max` of them. |
| [312](constant-interval-in-the-client.md) | The client refused to return a constant interval of days or hours. In UTC, it took a day for more than 30 hours when it sorted or aggregated such constants. |
| [368](pattern-without-a-day.md) | Parsing failed with a pattern that lacks the day, the month or the year, for a timestamp outside the years 1678 to 2261, and for `unix_timestamp` of a DATE. It gave midnight for a fraction without seconds, or PM without an hour. `to_timestamp_seconds` and the like rounded a parsed time up before 1970. |
| [275](spark-forgotten-iceberg-schemas.md) | With the Spark plug-in, an Iceberg column could be NULL, or have the values of a dropped column of its name, after `expire_snapshots` had removed the table's latest schemas or its name mapping was unset. |
| [277](python-script-with-an-output.md) | In Python, a script with `save` or `output` returned the drawn table of an earlier query as a `plan`, in place of no rows. What it wrote was right. |
| [278](python-errors-before-the-start.md) | In Python, a failure to start the command, as for lack of temporary space, raised `OSError` or `ValueError`, and not a `tw.Error`. |
| [440](write-ticket.md) | Through Flight SQL, a write that was sent as a query could commit and then fail with advice to run it again. If nothing fetched its empty result, it counted towards `--max-queries` for 60 s. |
| [441](gateway-forgotten-write.md) | A gateway that lost sight of a write's job until the cluster had forgotten it answered `ABORTED`, although the write could have committed. |
| [442](python-plan-of-a-script.md) | In Python, a script could return an earlier `EXPLAIN`'s plan, and `EXPLAIN ANALYZE` left out its plan. |
| [443](python-destination-switched-off.md) | In Python, `save=False` or `output=False` returned a drawn table as a `plan`, in place of the rows. |
| [444](python-argument-types.md) | In Python, an option in `bytes` or a table's name with `=` was misread, and arguments of other wrong types did not raise a `tw.Error`. |
| [445](comment-and-carriage-return.md) | In SQL whose lines end with a carriage return alone, a `--` comment hid all the lines after it. Such a comment is now refused. |
| [446](mixed-placeholders.md) | In Flight SQL, a `?` after a repeated or a skipped `$1` took the wrong value. |
| [447](extension-type-parameter.md) | In Flight SQL, a parameter of an extension type such as `arrow.bool8` was taken for the integer that stores it. It is now refused. |
| [448](dag-time-zone.md) | If Airflow's time zone was over an hour ahead of UTC, the example DAG rolled up the day before yesterday. In central Europe, it skipped a day when summer time ended. If this applied, the new DAG passes over one day: run `nightly.sh` for it. |
| [449](dag-overlapping-runs.md) | The example DAG could run `nightly.sh` twice at once for one day. |
| [450](parameters-cut-short.md) | In Flight SQL, a row of parameters that came after the eighth message was dropped, and the statement succeeded. It is now refused. No driver is known to send that. |
| [452](empty-rows-of-parameters.md) | In Flight SQL, an Arrow batch of parameters with several rows and no columns ran its statement once, and succeeded. It is now refused. |
| [453](dag-timeout-leaves-a-child.md) | When the example DAG's task timed out, its `tidewater run` went on beside the retry. |
| [454](dag-data-intervals.md) | With Airflow's `create_cron_data_intervals`, the example DAG rolled up the day before yesterday. If this applied, check that no day is missing after the change. |
| [330](spark-crc-files.md) | With the Spark plug-in, a damaged local file whose pages have no checksums was aggregated, although Spark detects the damage by its `.crc` file. |
| [331](spark-fallback-analyzed-twice.md) | With the Spark plug-in and `spark.sql.readSideCharPadding` off, a fallback to Spark could match `c LIKE 'a'` to the padded value of a CHAR column. |
| [332](spark-skipped-buckets.md) | With the Spark plug-in, a filter on the column by which a table is bucketed gave more rows than in Spark, if the files were not bucketed as the table declares. |
| [333](spark-nested-constant-keys.md) | With the Spark plug-in, a constant array or struct among the keys of grouping sets kept a -0 that Spark makes 0. |
| [334](spark-page-headers.md) | With the Spark plug-in, a damaged page header in a local Parquet, Delta or Iceberg file could give a wrong answer, although Spark detects the damage by the `.crc` file. |
| [460](spark-dropped-metadata-name.md) | With the Spark plug-in, an Iceberg metadata column such as `_pos` had the values of a dropped column of that name. |
| [461](spark-damaged-row-count.md) | With the Spark plug-in, `count(*)` believed a damaged footer of a local file, although Spark detects the damage by the `.crc` file. |
| [462](spark-metadata-only.md) | With the Spark plug-in and `spark.sql.optimizer.metadataOnly` on, an aggregation of partition columns left out the empty partitions that Spark includes. |
| [463](spark-undeclared-buckets.md) | With the Spark plug-in, an aggregation had rows that Spark leaves out, if a table had files of more buckets than it declares. |
| [464](spark-distinct-by-bucket.md) | With the Spark plug-in, `count(DISTINCT)` of the column by which a table is bucketed differed from Spark's, if the files were not bucketed as the table declares. Such aggregations of any bucketed table now run in Spark. |
| [465](spark-filter-in-milliseconds.md) | With the Spark plug-in, `<` or `<>` between a timestamp stored in milliseconds and a finer constant kept rows that Spark skips. Such aggregations now fall back to Spark. |
| [466](spark-fixed-bytes-as-string.md) | With the Spark plug-in, an aggregation read a Parquet column of fixed-length bytes as STRING, which Spark refuses. |
| [467](spark-filter-on-a-narrow-decimal.md) | With the Spark plug-in, a filter whose constant had more digits than a file's DECIMAL kept rows that Spark skips. Such aggregations now fall back to Spark. |
| [468](spark-settings-after-planning.md) | With the Spark plug-in, an aggregation ignored a rebase mode or `spark.sql.caseSensitive` that was set between its planning, as by `explain()`, and its first action. |
| [469](spark-filter-in-october-1582.md) | With the Spark plug-in, a filter by a time from 5 to 14 October 1582 kept rows that Spark skips. Such aggregations now run in Spark. |
| [470](spark-list-on-a-narrow-integer.md) | With the plug-in on Spark 4.1, `NOT IN` with a value beyond a file's INT kept rows that Spark skips. Such aggregations now fall back to Spark. |
| [471](spark-row-index-column.md) | With the Spark plug-in, a Delta column named `_tmp_metadata_row_index` had its stored values, where Spark gives the rows' positions. Such aggregations now run in Spark. |
| [472](spark-two-distincts-by-bucket.md) | With the Spark plug-in and `spark.sql.requireAllClusterKeysForDistribution` on, two DISTINCT aggregates of a bucket column differed from Spark's, if the files were not bucketed as the table declares. |
| [474](spark-filter-across-time-zones.md) | With the Spark plug-in and executors in another time zone than the driver, a filter by a date kept rows that Spark skips. Such aggregations now fall back to Spark. |

## 0.2.0 (2027-01-01)

This release adds joins, lake tables, a Spark plug-in, a Python package and rolling upgrades, and makes the shuffle cheaper.

### Before you upgrade from 0.1.0

1. **You need a new cluster.** Workers and clients of 0.1.0 cannot talk to this release, and its data folders are refused.
   Move the tables with 0.1.0's `table get` and this release's `table put`. Credentials stay valid.
   Later releases will be rolling upgrades from this one.
2. **Some answers and result types change.** Arithmetic, casts and comparisons now give what Spark 4.1 gives in ANSI mode.
   For example, decimals divide to a decimal and no longer to a DOUBLE, and a FLOAT combined with another type of number gives a DOUBLE.
3. **A crashed worker no longer restarts itself.** Run workers under a supervisor. `cluster up` and the files in `deploy/` restart them.
   Take the new systemd unit or Kubernetes manifest, which also keep the worker's restart marker.
4. **The planner no longer measures disks and links.** If yours differ much from the defaults, state them with `--disk-bandwidth`,
   `--disk-iops` and `--link-bandwidth` on `tidewater node`.
5. **`tidewater run` without a cluster now takes the whole machine:** one worker with all the cores and three quarters of the free memory.
   Give `--workers` or `--memory` to get small workers as before.
6. **There are two new ways to write.** The gateway's users can change the cluster's tables, unless it runs with `--read-only`. And workers
   write a large `--output` themselves if it is under their `--allow-path`, so those files belong to the workers' user.
7. **Check your scripts for these names.** The old flags, with their variables and settings, still work. The old JSON fields are gone.

| Where | 0.1.0 | 0.2.0 |
|---|---|---|
| Flags | `--patience`, `--label`, `--copies` | `--leader-timeout`, `--failure-domain`, `--replicas` |
| | `--prefetch` | Removed, and now an error |
| A job's report | `redone.backup_attempts` | `redone.speculative_attempts` |
| | `coverage.grouping_sets` | Removed. Compare `coverage.routed_rows` with `coverage.grouped_rows` |
| `cluster status --json` | `copies_share_a_machine` | `replicas_share_a_machine` |
| | A worker's `label` and `speeds.disk_reads_per_s` | `failure_domain` and `speeds.disk_operations_per_s` |
| A worker's first log line | `label` | `failure_domain` |

### Added

- **SQL on the workers:** joins to dimension tables, `IN` and `EXISTS` with subqueries, `UNION ALL`, and aggregations of aggregations.
- **SQL in the client:** window functions, other joins and set operations, and queries that do not aggregate.
- **Statements:** `CREATE TABLE`, `INSERT INTO` and `DROP TABLE`, and scripts of several statements.
- **Functions:** exact percentiles, variance, correlation, `max_by`, `approx_count_distinct` and other aggregates, about 60 scalar functions, and `--time-zone`.
- **Input:** Delta Lake and Iceberg tables. Files may have changing schemas and struct fields, and may be JSON lines, compressed CSV or other
  dialects of CSV. A job can read a million of them.
- **Output:** `--partition-by`, `--replace-partitions` and Delta tables. The workers write a large output themselves. `--format arrow` and `--events` are for programs.
- **A Spark plug-in** that runs an unchanged job's aggregations on Tidewater, and **a Python package.** `cargo xtask dist` builds both.
- **Rolling upgrades,** which can be rolled back until `tidewater cluster finalize`. `cluster status` shows each worker's release.
- **Sizing:** `EXPLAIN` estimates time, network traffic and disk space, even for a cluster that does not exist yet.
- **Monitoring:** the status, the reports, the page and the metrics name excluded workers, and a job's page shows its plan.
- A position-independent build (`--features pie`), which the container image uses, and a clear message on a processor that lacks AVX2.

### Faster

The benchmarks have the measurements.

- Each row is encoded once for the shuffle, and takes less processor time. Where the network or the disk is stated to be slow, blocks are sorted to save bytes.
- A large worker merges its spills in memory, so it writes each row to disk at most once in each exchange.
- A task that turns out too large, such as one with a hot value that the sample missed, is split during the job.
- A reduce-side merge gives slower workers smaller parts.
- A lost leader is replaced about a second sooner while jobs run, and finished result files are kept.
- Snappy, small files, decimal arithmetic, sums of floats and `ORDER BY … LIMIT` all cost less.
- A large `ORDER BY` sorts faster, and is no longer limited to 64 tasks.
- A worker that is new, or that returns after repair, is given its share of the replicas.

### Fixed

These could give a wrong result:

- A flipped bit in input that was staged from S3, or in a spilled Parquet dictionary, could change a sum. Every temporary file now has checksums.
- A CSV column of numerals such as `0E-15` was silently read as text. It now gets an exact numeric type, or is refused.
- Dates before 1582 in files that Spark wrote in its legacy calendar were up to ten days off.
- `recover` could export an outdated version of a table as if it were current. A save is now confirmed only once two machines have its commit.
- A command could exit with code 2 or 3 because its retry was refused, although its delayed first try then ran and published. The code is now 4.

These could stop or delay a job:

- Restarting one worker's process stopped a cluster that had only a bare majority up.
- One worker that lacked an input mount, or had less memory than the others, failed the job. It is now excluded from the job.
- Overload got healthy workers dropped, and a stream of small jobs could starve a large one.
- An accepted job could fail for lack of memory because the plans of many other jobs had taken it. The submission that would take it is now refused.
- A job kept retrying for minutes when most disks were full, or when many live workers had lost runs.
- A job failed although most workers were healthy, if earlier exclusions left no room to exclude a failing one.
- A job could hang until its time bound if it lost a replica of its result just before its commit.
- A drain could finish just as a job committed, and leave a file of its result with one replica until repair.
- `table put` could be refused just after a worker had restarted. It now waits for that worker.
- A file's last intact replica could not be read if the catalog no longer listed it. Repair now lists it again.
- `recover` stopped at an unreadable log, and now uses the other folders.

These could exceed a memory limit:

- A worker could exceed its cap in a query with dozens of different functions, after its binary was installed in one write, or as the leader of hundreds of clients that asked for long lists.
- Planning had no limit on its memory, and could exhaust a gateway's. `--planning-memory` now limits it.

### Known problems

- A machine that is lost near the end of a job can cost more time than it did in 0.1.0, and six of the benchmark's smaller workloads have a longer median time. See the benchmarks.
- Workers behind a saturated link are declared dead again and again, in place of being found slow.
- During an upgrade, a restarted worker often takes about 9 s to rejoin.
- `recover` exits with 1 while a surviving folder still has an old `quarantine/`, even if it has recovered everything.
- On workers of 64 MiB, a crowd of about 90 open jobs can get further jobs refused.

## 0.1.0

The first version, which ends at commit `120d17b`.

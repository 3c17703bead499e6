# The check of release 0.3.0

The checker had written none of the code, but then fixed findings 1 to 4. Workers of mostly 64 MiB were processes on one machine of 32 cores, with a load of 130 to 680, so times were not judged.
Every seed was new. The runs used seven builds, from `01bba26e` to `5bda54ac`, and **no one build got the whole check.** It was [repeated after the last fixes](#the-repeat-after-the-last-fixes).

## Findings

| | What happened | Cause | State |
|---|---|---|---|
| 1 | **Wrong answer, in 0.2.1 too.** A `GROUP BY` returned 37,112 groups for 5,639. It regrouped an aggregation of a join, by a key from the join's grouped side | DataFusion inferred that this key determined the other columns, and added them as keys | Fixed. The binder now always writes grouping sets, from which it infers nothing. A query that selected such a column without grouping by it is now refused |
| 2 | The planner overflowed its stack on `WITH t AS (… GROUP BY …) SELECT * FROM t WHERE m > (SELECT max(m) FROM t WHERE …)` | The readers' filters were pushed into the shared CTE, which then needed its own result | Fixed |
| 3 | A percentile grouped by an array or a struct panicked | It decodes rows from sort keys, in which nested columns were packed | Fixed |
| 4 | **Wrong answer.** A correlated subquery found nothing for an outer array or struct that held -0 or a negative NaN | Grouping made those canonical, and the join back compared bits | Fixed |
| 5 | A MERGE beside two other changing clients lost 20 times and failed, although changes were said to take turns | Quicker changes committed during its earlier jobs | Fixed by its owner. The same seed no longer shows it |
| 6 | A MERGE that spanned a change of leader exited with 3, and did not start again | The version that it read had been purged | Fixed by its owner |
| 7 | A change whose submission got no answer, and whose table changed meanwhile, exits with 4 and does not start again. Seen twice | | Open. The code is true, and repeating the command settled it |
| 8 | `INSERT INTO t SELECT * FROM file` is refused if 0.2 made `t` from a file with a struct | 0.2 flattened it | The changelog now has the step |
| 9 | A table that 0.2 saved as `information_schema.tables` is hidden from SQL by the new view | | Open. `table get` and `recover` export it |

Findings 1 to 3 came from chaining two to four random joins, windows, subqueries and aggregations as CTEs. The first two showed within 39 statements.
The five older fuzzers and 100 hand-written statements found none of them. Finding 4 came from giving every operator every type as its key.

## Promises under faults

Most clusters had five members and two or three elastic workers. The faults were kills, pauses, SIGTERM, restarts of all members, replaced members, the loss of all elastic workers with and without notice,
and partitions: of one worker, of a minority, one-way, and of single links. Most were aimed at the leader. Clients could still reach a leader that was cut off, and some asked only it.
Proxies made S3 and the Iceberg catalog refuse requests, cut or lose answers, and apply writes after reporting a failure.

| Promises | Load | Faults | Result |
|---|---|---|---|
| 2.2, 2.6, 2.11, 5.1, 5.3 | Four writers on each of a cluster table, a Delta table in S3 and an Iceberg table in a REST catalog, with a model of the rows. Clients were killed, paused and doubled. Seeds 41102 (three runs) and 41108 | 75, and 1,514 of HTTP | 1,316 confirmed changes, 168 late retries and 367 reads. No row was lost or doubled. `recover`, `deltalake` and PyIceberg agreed. Findings 5 to 7. Three changes failed because S3 did not answer, and changed nothing |
| 1.8, 1.11, 2.6, 6.5 | ADBC clients of two gateways. Seeds 41101 and 41110 | 32, and 17 stopped gateways | 1,404 calls, with 251 confirmed changes. None of 482 reads was stale, and 19 slow downloads were whole. All 446 forbidden calls of a read-only token were refused |
| 1.9, 2.7, 4.23, 5.1 | Joins, windows and nested data from S3 to plain and Delta outputs in S3. Seeds 41103 and 41109 | 38, 124 of HTTP, and 13 killed clients | 51 of 51 exact. None was partial, or changed later |
| 1.1, 1.9 | Random chains over up to 900,000 rows. Seed 41107 | 26 | 58 of 58 exact |
| 1.1, through Spark | The plug-in without fallback, beside executors and on a standing cluster. Seeds 41104, 41105 and 41111 | 39 | 164 of 164 pushed down and exact |
| 4.18, 4.24 | Equal jobs of three priorities, started lowest first, beside small queries | 2 lost leaders | 12 of 12 exact, and ended highest first. All 27 small queries succeeded |
| 2.11 | Four clients race with one statement, also through a view | None | 48 of 48 serial |
| 3.1 | Memory was sampled about every 300 ms | | The peak in these runs was 42 MiB |

The first run of seed 41102 had eight reads that outlasted 240 s, a change that could read no replica, and two workers that stayed down for a minute after a partition.
Its proxy searched `/proc` for the caller of each connection, and held the bytes meanwhile. With callers told apart by their addresses, the same seed and build showed none of this, so the proxy is the likely cause.

## Answers

| Source | Compared | Differences |
|---|---|---|
| The fuzzers of statements, the engine, lake tables and the plug-in | 1,539, 58, 116 and 108 | None |
| The fuzzer of pruning | 1,168 | 176 more were the documented refusal of an Iceberg folder. The fuzzer's catalog had to be moved into the warehouse and named `catalog.db` |
| Random chains, after findings 1 to 3 were fixed | 1,563 | None |
| Random changes to cluster and Delta tables | 224 | None |
| A night's and analysts' SQL, by hand | 112 | A percentile differed in its last bit. Seven were refused or met a stated limit, and two could not be compared |
| 21 uses of 18 types | 378 | Finding 4. 36 more vanished without NULLs inside values, which sort as in Spark. Delta refused three types |
| One table, as pandas, Polars, pyarrow, DuckDB and Python save it | 31 | None. Five were refused with a reason |
| Rollups over skewed codes and ids with rare misspellings | 92 | None |
| Delta checkpoints, read by Spark and Tidewater after the earlier log was removed | 3 tables | None, and old request ids were still known |

The rollups were written after [a benchmark had found a wrong key](bugs/rank-in-place-of-a-code.md) that everything above had missed. At first they missed it too, in 16 queries. With more skewed codes, 5 of 20 were wrong on the old build.

## The upgrade

- Ten clusters of one, two, three and five workers were written by 0.2.0, by 0.2.1 or by both, and then stopped or killed. They had 43 columns of all types, appended tables, open jobs and drains.
  Three had plain, partitioned and Delta outputs, on disk and in S3. In 1,999 commands and comparisons, no row was lost and no repeated request ran again. Open jobs failed as documented. Findings 8 and 9.
- Eight local clusters, with and without keys, opened whole.
- The examples of 0.2.1's documents ran, with `cluster init` added. `recover` from one folder of three now exits with 1, as the changelog says. No flag is gone.
  All 446 expressions from 0.2.1's SQL page and scalar tests gave the same names, types and values.

## Not covered

Power cuts, full or old disks, flipped bits, and encryption under faults. Amazon's own S3, Iceberg data in S3, JDBC, dbt, the plug-in on Spark 4.1, and a read-only token's cancelling on the web page.
0.2.1's examples for systemd, Kubernetes, Airflow, `spark-submit`, Iceberg and explicit lists. The upgraded logs were not examined to see which held a snapshot.

## The repeat after the last fixes

Another checker, who wrote and fixed none of the code, used new seeds on two release candidates. Their `--version` gives the sources `12ba6078935812f7` and `272ddb9268594959`.
The second has the fixes of findings 10 and 11. Runs took one to five minutes each, on four cores of a machine whose load was over 100. Each history had 100,000 scans.

| Check | First candidate | Second candidate |
|---|---|---|
| The history checker, three runs on each. Seeds 51901, 51902 and 51906, then 51912, 51913 (with TLS) and 51918 | 3,827 calls, 1,175 answers compared, 1,056 confirmed writes, 28 faults | 7,065 calls, 2,278 answers, 1,893 writes, 93 faults |
| Changes to cluster, Delta and Iceberg tables, with most faults aimed at the leader. Seeds 51903 and 51905, then 51911 | 212 changes, 129 reads, 18 faults and 154 of HTTP | 348 changes, 90 reads, 15 faults and 473 of HTTP |
| Changes to a cluster table, during rolling restarts beside a member just killed. Seeds 51909, then 51916 | 112 changes, 113 reads, 5 kills, 20 restarts | 176 changes, 229 reads, 4 kills, 16 restarts |
| ADBC clients of two gateways. Seeds 51908, then 51914 | 644 calls, 259 reads, 12 faults | 1,139 calls, 546 reads, 9 faults |
| Random SQL, against DuckDB. Seeds 51904, then 51910 and 51915 | 313 chains | 486 chains, 200 changes, and 120 queries that repeat a unique key |
| Rollups over skewed codes. Seeds 51907, then 51919 | 60 | 32 |
| The cases of unsafe defaults and of input | 24 and 34 | 24 and 34 |
| Four racing inserts that read their table through views, macros, CTEs and paths | **12 of 33 wrong** | 33 |
| Racing increments that read their Delta table by its path | **13 of 80 lost** | 80 |
| Failed or undelivered statements, in `job list`, `job show`, the metrics and the page's API | 21 | 21 |

Only the two cells in bold had a wrong answer, a lost write or a false success. The histories had the short night, removal, both elastic episodes, `stale-voter`, `lagging-cut` and power cuts on both candidates,
`rebalancing` on the first, and `storm` and `rolling` on the second. Together they checked 1.1 to 1.4, 1.7 to 1.11, 2.1 to 2.9, 2.11, 3.1, 4.1 to 4.4, 4.7, 4.20 to 4.23, 5.1 to 5.4, 6.1, 6.2 and 6.5.
Workers of 64 MiB peaked at 42.

Inserts of 1.8 million rows filled an output disk of 24 MiB, under a Delta table with partitions and one without. Each exited with 1, changed nothing and freed the space. With more space, the same request id committed once.

| | What happened | Cause | State |
|---|---|---|---|
| 10 | **Lost writes.** Racing INSERT, INSERT OVERWRITE and UPDATE missed each other's rows if they read their Delta table by another spelling of its path | Paths were compared as text, with their options | Fixed by `a539a405`. It also holds for relative paths, links and S3, and keeps `#version=0` and similar names apart |
| 11 | **Wrong answer.** So did inserts that read their cluster table through a view | The syntax was judged before views were expanded | A review had found it, and `51dda711` fixed it |
| 12 | One UPDATE of a Delta table exited with 1 when S3's answer for its own `_SUCCESS` was cut short | Not examined | Open. Nothing changed |
| 13 | A local disk that fills during a Delta commit gives exit code 4, although nothing was committed | Not examined | Open. The code is true |
| 14 | `WITH … INSERT INTO` is refused as "not supported … as a query" | | Open. `INSERT INTO … WITH` works |

Finding 7 showed once more, through a gateway of the first candidate. Three of the 36 rolling restarts took 9 s to become ready, each just after a replacement had been started. The others took at most 1.1 s.
A statement whose reader closes the pipe exits with 0 by design, and is shown as succeeded.

Finding 10 came from reading the fix of 11, and asking what else could name the same table. No run under faults found it, because their writers all spell a table in one way.

This repeat left out upgrades, Spark, separate machines, and an Iceberg table that is read by its metadata file or by another address of its catalog.

One change came after this check. The test of the fix for other spellings of a path showed that such a statement's retry was refused as a different request. The request's digest now leaves out every spelling of the target. Only the project's tests cover that.

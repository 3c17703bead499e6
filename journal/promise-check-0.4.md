# The check of what 0.4.0 adds

A model tester who wrote none of the code had 70 minutes on six cores of an overloaded machine. It ran an optimised build of `8cc0fbb6`, unchanged, as separate
processes. It found ten bugs. **None was in the shuffle, the spill store, VACUUM or grants, and only one needed a fault.**

## What was promised, and how it was checked

| Promise | Check | Count | Broken |
|---|---|---|---|
| One order explains every read and write (2.6, 2.7, 2.11). One outcome for an id (5.1, 5.3). Jobs end (4.1, 4.3, 4.20) within the cap (3.1), and `recover` has every save (2.2) | The earlier testers' recorder, with ALTER, TRUNCATE, VACUUM and a compact rollup added. Five workers of 64 MiB are killed, paused, cut off and restarted. Four of the six runs had only SIGTERM | 20,490 calls, 173 faults | **1** |
| Exact (1.1, 1.2, 1.4) | Grouping sets against DuckDB. Keys of 13 types, with extreme values, NUL bytes, NaN and NULLs that come alone or in stretches which a sample can miss. 47 were compact unforced, under 27 faults | 611 answers, 314 compact | 0 |
| A spill store costs only time (4.6) | 242 of those, with a folder or S3. Objects are deleted, cut, swapped, zeroed and flipped. The store is killed for up to 45 s, or paused | 675 damaged objects | 0 |
| The optimizer's new rules (1.9) | Sibling aggregations, anti joins, a join's bounds and shared CTEs against DuckDB. A window's ties against 0.3.1 | 1,343 | 0 |
| Grants | Each kind of statement on 26 spellings of tables that were not granted, in both dialects, and Flight's own calls | 3,602 | 0 |
| ALTER, REPLACE, RESTORE and time travel | Random statements on Delta and Iceberg against a model with versions. PyIceberg and `deltalake` read too | 1,363 statements | 0 |
| VACUUM keeps what a version needs | It is killed and paused beside writers and paused RESTOREs, with a retention of 3 s, on Delta, Delta in S3 and Iceberg. Then 24 tables with odd paths, aged by 30 days | 2,302 runs, 254 killed | 0 |
| False statistics lose no rows (1.1) | A Delta log's bounds and counts are false, cut or missing. Four Iceberg tables have false or missing ones | 1,410 answers, 141 changes | 0 |
| Statements on tables (2.11, 5.1) | Cases by hand, and overwrites by 24 kinds of key in each kind of table | About 500 | **4** |
| The Spark dialect has Spark's meaning | Cases by hand against Spark 4.1, most with ANSI mode on and off | 1,259 | **5 kinds** |
| The earlier fuzzers, with new seeds | Plans, names, text, nested Parquet, changes, lakes, and joins and changes under faults | 10 runs | 0 |

The recorder's checker caught 321 of 325 planted errors. It missed a lost row, and three updates whose exit code was changed to 3. No errors were planted for the new checkers.

## Finds

| Class | Find | In 0.3.1 |
|---|---|---|
| Loss | A request that had succeeded ran again on an Iceberg table that was dropped and made again, and deleted the new rows. The cluster still knew its outcome, but only the table is asked | Yes |
| Loss | `TRUNCATE t PARTITION (region = region)` deleted every row | |
| Wrong | A dynamic overwrite of a Delta table's `CHAR(n)` partition kept the old rows, since the key was padded only when it was written | |
| Wrong | `COMMENT ON` a cluster table, in a session outside UTC, changed a TIMESTAMP column's type, and so what `AT TIME ZONE` gave | |
| Wrong | Spark puts a USING or NATURAL join's keys first in `a.*`, and after a semi join. The dialect did not, so an insert swapped columns | |
| Wrong | In the dialect, ADD COLUMNS put a column after a cluster table's partition columns, so an insert swapped values | |
| Wrong | With ANSI mode off, an insert into a plain folder stored NULL for a value that did not fit, and ignored a VARCHAR's length | |
| Wrong | In the dialect, a view's `*` followed its table's later columns | |
| Promise | One attempt at `CREATE TABLE` exited with 2, since the table existed. That was dropped, and a paused twin then created it. Code 2 [leaves the id open](one-outcome.md), which 5.3 did not allow. The record check found this one | No |
| Promise | The dialect reads CSV and JSON values that Spark takes for NULL, such as a key in another case, and the guide did not say so | |

The scripts of the seven finds from TRUNCATE to the view were run again on the fixer's unfinished build. All passed or were refused, except for the VARCHAR's length.
The changelog and the known issues say what became of each. **The record check was not repeated here after the fixes.**

## The worker that "exited by itself"

[The last check](promise-check-lakes-and-dialect.md) saw that twice after the recorder's own SIGTERM. It is a race in the recorder, whose watcher walks a copy of the list of workers.
In 88 SIGTERMs it did not recur. With the watcher slowed by 0.4 s for each worker it came in 5 of 11, always with code 0, and 0.4 to 1.5 s after the signal.
The fault now marks the worker, demands that it was alive until then, and demands exit code 0, which the old one did not. A reader who had not written that accepted it.

## Wrong guesses and mistakes

- **That the newest kernels were the likeliest place.** They had the most machine time, and gave nothing. Short statements by hand gave nine of the ten finds.
- The first model of ALTER on a cluster table took it for OPTIMIZE, and flagged an insert that failed beside it. It is a replacement, as the manual says. The same reader accepted that change.
- Nested Parquet seemed to be misread, but DuckDB had written other bytes than it was given. The text fuzzer's `1.328` for 1,328 is the documented reading.
- The first two runs on grants renamed the user's own table early, so that later cases proved nothing. Only the third is counted.

## Leads

- Three clients without `--cluster` hung after SIGSTOP and SIGCONT to their process group. A child had stopped in a group of its own before it ran its program. A script for that alone did not repeat it in 544 runs.
- The dialect's overwrite of a whole partitioned folder swaps it without the readers' check of receipts. In 196 overwrites, 297 paused readers were right and 1,078 failed, but none mixed versions.
- One join on keys with many equal values passed the fuzzer's limit of 40 s. It was not compared with 0.3.1.
- One job on disks of 60 MiB, with a spill store in S3 and under faults, failed for a full disk in its last stage. The manual says that this stage needs a disk, and no run without the store was made.
- In the dialect, `PIVOT … FOR i IN (7.5)` does not match 7 as Spark does, and an empty match splits no emoji in two.
- The gateway logs several lines of the Delta library for each table that it opens.
- Not tried: a rolling upgrade, changes of members, power cuts that discard data, dbt, and VACUUM beside Spark.

## The repeat after the last fixes

Another tester, who wrote none of the code, ran the build of `a5608063`. There was no new loss or wrong answer, but **the record check reported promise 5.3 as broken on both seeds.**
Each had one case of the known fault that exit code 2 leaves a request id open. One needed no pause, since two attempts raced a `CREATE SCHEMA`.

| Seed | Calls | Faults of the cluster | Faults of clients |
|---|---|---|---|
| 5201 | 4,462 | 22 | 312 |
| 5202 | 5,741 | 20 | 330 |

Seven of the ten earlier finds now pass or are refused. `VARCHAR` lengths in folders, Spark's reading of malformed text and the open request id remain.

**One new find.** If another engine restores an expired Delta version during a VACUUM that is then killed, reads fail until the next VACUUM, which brings every row back. That happened in six of six runs, with the restore forced by `ignore_missing_files`.

All 34 valid Iceberg retries were accepted, and 13 kills and 9 pauses of VACUUM lost nothing. On cluster tables of 80 to 120 small files, 609 queries and 134 changes agreed with DuckDB, and all 526 concurrent inserts were kept.
Worker faults on those tables, these fixes in S3, real Spark and the time zones of views were not tried.

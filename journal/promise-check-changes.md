# A check of changes to tables, kept runs, waves, passes and direct output

The checker wrote none of this code. Workers were processes on one overloaded machine, so only answers were judged, and not times. Every seed was new.
Nearly all runs used one release build, from before the day's last fixes. A build of 40 minutes later got only seed 9104 and finding 1.

## The promises, and what was recorded

| Promise | Method | Result |
|---|---|---|
| 2.11, 5.1, 5.3: a change is one commit, in a serial order, at most once | Four writers for each cluster or Delta table, with a model of its rows, a shared counter, and a maximum that shows write skew. Clients were killed, paused, doubled and repeated. One run also renamed and dropped tables. Seeds 9101 to 9104 | 1,286 confirmed statements. No row was lost or doubled. Finding 2 |
| 1.11, 2.6: a small query sees one fresh version | Each read scans its table three times, and must match a state that is no older than any confirmed or read before. Some were sent only to a paused leader | 1,098 reads, all consistent |
| 2.2, 2.8, 4.21: saved rows survive | Those runs had 30 faults: kills, pauses, SIGTERM, old and empty disks, replaced members and restarts of all. Then `recover` ran without one folder, and `deltalake` listed the Delta tables' files | All exact |
| 2.11, for races | Four clients run one statement at once: ten statements, three kinds of table, twice each | 58 of 60 were serial. Finding 1 |
| 1.1 to 1.4, 3.1: waves and kept runs | The rollup of 40 million rows on three workers of 256 MiB, compared with DuckDB. Runs were flipped, cut, zeroed or swapped during restarts. Seed 9401 | 16 of 16 exact, 14 with checkpoints. Peak 198 MiB |
| 1.1, 3.1, 4.6: passes and full disks | Rollups, a join, a window and two aggregations on five workers of 64 MiB, each on a small tmpfs that was sometimes filled. Seeds 9201 to 9204 | 8 of 13 exact. Five failed and published nothing: finding 3. Peak 49 MiB |
| 2.7: direct output | Workers were lost, or paused until after publication, and clients were killed. Seed 9301 | 21 of 21 exact, and unchanged when the worker woke |
| 2.7: staged files | 30 cases of overlapping retries, damaged or missing staged files, cancellation, a full disk and a removed output | Each was exact, or published nothing and exited with 1. Finding 4 |

## Findings

None had been fixed when this was written.

1. **An insert that reads its own cluster table is not serial.** Four concurrent `INSERT INTO t SELECT … WHERE k NOT IN (SELECT k FROM t)` all succeed, and leave each row
   three or four times. A Delta table gets it once. Promise 2.11 makes no such exception, although sql.md says that concurrent inserts all succeed.
2. **An overlapping retry of a change can exit with 2 after its request has published,** against 5.3. It happened six times, when one of two identical commands was paused.
   The message says that the job "read an earlier version of the table". The likely cause is that `before_swaps` allows only for a retry that read a newer version than the accepted try.
3. **Passes can fail on disks that are large enough without faults.** With 90 MiB each and 24 million rows, the rollup takes three or four passes. Three of four runs with faults failed after two minutes
   with "the disk is full", one with the default plan. The fourth took 27 passes. Two more failures were on disks of 48 MiB, where the result's replicas alone take 70% of the usable space.
4. **A full output disk fails a direct output's job,** so its request id keeps failing after space is freed. Also, output.md says that a retry fills an emptied folder again, but for a direct output it exits with 1.

These were seen and not explained:

- A table of 5.7 MB still had several old versions on disk a minute after the last client, 102 MB with replicas and logs. Killed clients may hold them for ten minutes. That was not waited for.
- Two MERGEs gave up with "changed by another statement" beside only two other changing clients, although changes are said to take turns.
- One killed client's hidden staging folder outlasted its successful retry. It was outside the output.

The first try at damaging staged files looked for names that end in `.parquet`, and found none. Those cases are not counted.

## Not covered

Network partitions, so a deposed leader was only ever a paused one. Power cuts, S3, Iceberg, the gateway, Spark, Python, elastic workers and priorities.
Views, macros, schemas and temporary tables. Small queries whose results outgrow their limit. The project's history checker was not run.
Memory was sampled every 100 ms, and the logs were not examined to see how many kept runs were reused.

## What was done about the findings

- The overlapping retry is now recognized, whichever of the two planned first.
- An INSERT that reads its own table is now [a swap that removes no file](changing-tables.md#in-the-clusters-catalog). At first promise 2.11 had exempted it.
- Passes that fail after faults, and the request id that a full output disk spends, were open at first. The second [has been fixed](direct-output.md#giving-back-what-one-copy-had-cost).

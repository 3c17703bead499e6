# The check of format 14

A model tester who wrote none of the code had 25 minutes, most of them on three cores of a busy machine. Every check ran unchanged programs as separate
processes. It found two ways in which a published export was called failed, and no wrong answer or lost write.

## What was promised, and how it was checked

| Promise | Check | Build | Count | Broken |
|---|---|---|---|---|
| One order explains every read and write (2.6, 2.7, 2.11, 5.1, 5.3). Jobs end (4.1, 4.3) within the cap (3.1) | The earlier testers' recorder and checker. Five workers of 64 MiB are killed, paused, cut off and restarted, and clients killed, paused and interrupted. Cluster tables, Delta on disk and in S3, and partitions | `293ddf9f`, `06657648` | 4,042 calls, 34 faults | 0 |
| The same through a rolling upgrade (1.10) | From a finalized 0.3.1, with the new clients: three workers up, one back, the rest up, and `cluster finalize`, with faults between the steps | `293ddf9f`, `6615e8bf` | 3,769 calls, 38 faults | 0 |
| One outcome for each request id (5.1, 5.3, 5.4) | A new checker. Up to three attempts at each of 12 kinds of write race with `job cancel`, `job wait`, signals and bad keys. Whatever any command said is compared with the rows. One run stayed at format 13 | `6615e8bf`, `06657648` | 890 ids, 5,490 calls, 39 worker faults | 0 |
| The same | Four scripts for leads from reading the catalog | The same | | **2** |
| Exact (1.1, 1.2, 1.4) | Random rollups, cubes and grouping sets with DISTINCT, against DuckDB. 1.2 to 3 million rows with skewed and drifting keys, NULLs, strings, bursts and outliers. Workers of 64, 128 and 700 MiB. Four of five runs lost workers, and two had a spill store in a folder | The same | 505 answers, 271 of them compact | 0 |
| Wide decimals and pruning (1.1) | 21 forms of comparison between ten types, against Python's decimals. Row groups of 1 to 8 rows, with and without a page index | The same | 1,113 answers | 0 |
| S3's refusals and outages (5.3, 4.17) | A proxy throttles, refuses, resets, truncates and loses replies, for a tenth of the requests or for all during 3 s | `06657648` | 28 exports, 1,931 faults | 0 |
| Old folders | Saves, an insert and exports by 0.2.1, 0.3.0 and 0.3.1 are read, retried and cancelled, before and after `cluster finalize` | `06657648` | 15 ids | 0 |

The recorder's checker caught 299 of 301 planted errors. It missed two updates whose exit code was changed to 3. No errors were planted for the new checkers.

## Finds

**1. An export that spans `cluster finalize` published after its id was closed** (5.3). Pause a client while it writes its files, finalize, and cancel.
`job cancel` said cancelled and `job wait` exited with 1. The client then committed 3 million rows, so a new id would have doubled them. It happened 3 times in 3, and
in neither of 2 runs that finalized first. The client asked only once, before its job, whether it had to pass a claim. `9124f51c` fixes it. With the fixer's own
build from just before that commit, `job wait` exited with 4 in both of 2 runs.

**2. A late retry exited with 1 for an export that had been published** (5.1, 5.3). After ten minutes the result has expired. If the output's reader had moved the folder,
the retry exited with 1 and closed the id, in 2 runs of 2. One of them also ran 990 other statements, which evicted the statement's record. There a retry to another
`--output` did the same, and `job wait` exited with 1 for both ids, while the second id's own command still exited with 0. Before the expiry, all exit with 0.
The catalog forgot an export once it had succeeded, and left the proof to the output. By reading, `9124f51c` covers this too. The script takes 11 minutes, and **was not run on the fix.**

**A small one.** `EXPLAIN` without `--cluster` plans for format 13, so it never shows a compact shuffle, even with `--compress true`.

## Wrong guesses and mistakes

- **Random races found nothing, and reading found both.** Each needs an event that the races lacked: a change of format between two steps of one client, or ten minutes of waiting.
- An evicted record, then a retry that fails or is killed, and then `job cancel`: the id stayed succeeded, in both scripts.
- A client that is paused before its job ends is refused after `cluster finalize`, since it looks at the id again before it exports.
- The first rule for exit code 2 was too strict, and flagged 7 ids. All were attempts with bad keys, after which a corrected command published. The manual allows that, so the rule now leaves them out.
- The first build was older than the compact shuffle. Only a count of the plans that said "compact" showed that, so those aggregations are not counted above.

## Not checked

- The record check was not repeated on `9124f51c`, which changes the catalog and every export.
- An unforced compact shuffle needs two million rows for each slot. These tables were smaller, so `--compress true` chose it.
- The run table and the removal of waves were tested only through the jobs above, and never with disks small enough for passes.
- Clients of 0.3.1 beside new workers, Iceberg, damaged footers, a spill store in S3 or one that overflows, and outages of S3 of over 20 s.
- A lead in the fix: `cluster finalize` protects only the exports whose statements still have a record. An older one of format 13 may still be closed as in find 2.
- A worker's `ExpiredToken` or `AccessDenied` on the input, with fixed keys, fails the last job and so closes the id. That keeps the promises, but costs the job.

## After the fixes

The fixer ran these on a lightly optimised build of `9124f51c`, with the tester's scripts unchanged. Both retries of find 2 now exit with 4, and `job wait` with 0.
The record check, with seed 9051, held for 2,148 calls and 6 faults.

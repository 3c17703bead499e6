# Checks of the promises

[The history checker](../tools/history/README.md) records what clients send and get back while workers fail, and checks the record against
the promises of 0.2.0 (`git show ab45ad54:docs/promises-0.2.0.md`). Each check is made by someone who did not write the code. Bugs have the numbers of the audit of `bdc434ae`.

## 2027-01-02: `bdc434ae`, release 0.2.0

Every worker had 64 MiB and one core. The machine had 32 cores, and builds kept its load as high as 189. It never stalled, and the load explains
no violation below. **Every violation belongs to a known bug.**

### The audit's checker, on new seeds

| Seed | Workers | TLS | Seconds | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270101 | 5 | No | 588 | 7,582 | 2,917 | 2,980 | 118 | 58.9 | B4, 1.8, 2.2, 4.1, 4.2, 5.3, 9.1, 10.2 |
| 270102 | 15 | Yes | 418 | 3,443 | 1,373 | 1,204 | 91 | 51.8 | B4, 1.8, 2.2, 4.1, 4.2 |
| 270103 | 3 | Yes | 386 | 2,421 | 920 | 952 | 47 | 50.7 | B2, B4, 4.2, 7.1, 7.2 |

The second and third were given `--seconds 330` and `--seconds 300`, so neither met every episode.

| What was broken | Seeds | Bug |
|---|---|---|
| A compaction erased two confirmed inserts | 270103 | 1 |
| Ctrl-C gave exit code 1 after an insert or an export had been published, 3 times | 270101 | 27 |
| 71 reads failed because workers closed their connections | 270101, 270102 | 29 |
| 96 jobs were refused for a full queue | 270101, 270102 | 112 |
| `recover` exited with 1 beside an old quarantine, 5 times | 270101, 270102 | 134 |
| A bare majority stopped after a reboot | All | 137 |

### The requests and faults that were added

The checker then gained the requests and faults behind more of the known bugs. No check, limit or timing was loosened. Seed 270104 ran the five new episodes
on 5 workers, with 1,760 calls, 650 compared answers, 565 confirmed writes and 26 faults.

| Addition | What it found in `bdc434ae` | Bug |
|---|---|---|
| Compactions that add rows of their own | Confirmed inserts were erased | 1 |
| `ancient-disk` | The old disk elected a worker that was behind. Three tables went back to older versions, and confirmed inserts and request ids were lost | 3 |
| `moved-domain` | Both replicas stayed in one domain, and its loss made the table unreadable | 4 |
| Late retries of `--replace-partitions` | Old partitions came back | 5 |
| A closed pipe | 7 scripts exited with 0 and inserted nothing | 8 |
| A reused request id in a Delta table | 9 appends exited with 0 and wrote nothing | 9 |
| `min() OVER`, and ORDER BY under an outer LIMIT | All 12 answers were wrong | 13, 14 |
| `job wait` and retries after an insert | The job's result had the inserted rows | 26 |
| Ctrl-C near the commit | Exit code 1 after an insert | 27 |
| `crash-loop` | A job of 15 s had not ended after 75 s. This was seed 270106: the first version, with a quarter of the input, missed the bug | 28 |
| `readers` | 19 reads of a healthy cluster failed | 29 |
| `founders` | The replaced founder made a second cluster | 35 |
| Retries of an incremental rollup | 26 were refused with exit code 2, although their jobs had succeeded | 38 |
| A request id that is reused after an insert into its input | 27 got the old answer | 44 |
| A full disk as standard output | 5 inserts exited with 1, and were published | 45 |

`--plant` found all 21 planted errors in that history, six of which are new.

### Trials on unfinished builds of 0.2.1

These show that the additions pass once their bugs are fixed. Each build had only some of the fixes, so they do not replace a check of the release.

| Seed | Workers | Run | What held |
|---|---|---|---|
| 270105 | 5 | `--old` with `bdc434ae`, then `ancient-disk` | The upgrade, the rollback and `finalize` to format version 11. All 176 retries across them, from both releases' clients. Bugs 1, 3, 38 and 44 did not show |
| 270107 | 3, TLS | The same, then `rolling` | The same upgrade and retries. Bugs 5, 8, 9, 27 and 45 did not show either |
| 270108 | 5 | `crash-loop`, `readers` | Both. The jobs took 13 and 15 s, against 14 s without the worker |
| 270109 | 7 | `founders`, `moved-domain` | Both. Bug 26 did not show |
| 270110 | 3 | `founders`, `ancient-disk` | Both |

Each violation in them belongs to a known bug whose fix that build lacked.

### Promises that the list lacks

The list is frozen, so they are recorded here. Each was made at `bdc434ae`, and counts as much as those in the list. The checker covers those marked *.

| Promise | Source | Bugs that break it |
|---|---|---|
| * Exit code 0 means that every statement ran and every write was published. The list has only the meaning of 1, 2 and 3 | using.md | 8, 9 |
| * An export, `job wait` or a retry delivers the job's own rows | output.md | 26, 48 |
| * A scheduler may retry freely: the retry of a finished request succeeds. The list says only that it does not publish twice | using.md, output.md | 38, 116 |
| * The part of a statement that runs in the client is right: windows, subqueries, set operations, ORDER BY and LIMIT. B1 and 1.1 speak only of jobs | sql.md | 13, 14, 23, 24, 57, 59, 62 |
| * Compaction keeps a table's rows | sql.md | 1 |
| * The founders make one cluster, and a worker's command line changes only if every founder is retired | using.md | 35, 36 |
| * A data folder may be restored, or moved to another machine | deploying.md | 3, 4, 136 |
| Each aggregate and function has its documented value and type, and the listed forms are refused. `approx_count_distinct` is the same on every run | sql.md | 25, 64 |
| Instants are read, printed and divided into days in the session's time zone | sql.md | 56, 83, 115 |
| An insert matches columns by position and casts each value, and a saved table stays readable with its types | sql.md | 10, 11, 12, 58 |
| Sorts and aggregations in the client spill, within half of `--planning-memory` | sql.md | 123 |
| CSV follows RFC 4180, types are inferred as listed, and `@list.json` reads exactly its files | input.md | 79 |
| Hive-style folders give their values and types as listed, and Spark's legacy calendar is rebased | storage.md | 19 |
| Tidewater refuses an incomplete S3 folder of its own, and refuses `--replace-partitions` where folders cannot be swapped | output.md | 21 |
| A Delta write deletes no replaced file | output.md, recovery.md | 6, 7 |
| `recover` puts a newer, unconfirmed version in `unconfirmed/`, and its runs on separate machines accumulate in any order | recovery.md | 42 |
| An unchanged Spark job behaves as it did, cancelling it cancels the Tidewater job, and its results are deleted. 10.6 covers only values | spark.md | 2, 85, 90 |
| Flight SQL takes parameters, returns a result of any size, and deletes it once it is read or abandoned | clients.md | 22, 89, 132 |
| Python returns the whole result as Arrow, pandas or Polars | python.md | 86, 87 |
| After `finalize` the old release refuses to start, and workers may be upgraded in any order, several of one domain at once | upgrading.md | |
| JSON fields are never renamed or removed, and only results go to standard output | formats.md, clients.md | |
| A flag overrides its variable, which overrides the file, and an unknown setting gives exit code 2 | deploying.md | |
| A failure domain with half of the workers causes a warning, and a deadline never stops a job | recovery.md, clients.md | |
| The same query, input and cluster get the same plan, and `EXPLAIN` starts no workers | sizing.md | |
| The page and `/healthz` work without a leader, and no request to them reaches the cluster | monitoring.md | |
| Answers are the same without `io_uring`, and an older processor is refused with the reason | deploying.md, README.md | |

## 2027-01-02: `ee17876d`, with the fixes for 0.2.1

Every worker had 64 MiB and one core. Other work kept the machine's load as high as 445, but it never stalled, and the load explains no violation below.
Each seed ran once. **No data was lost, no answer was wrong, nothing hung, and no worker exceeded its cap.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270201 | 5 | No | Every episode once | 6,454 | 1,959 | 2,368 | 126 | 57.5 | B4, 4.1, 4.2 |
| 270202 | 15 | Yes | `--seconds 480` | 3,581 | 1,322 | 1,251 | 106 | 51.2 | B4, 2.2, 4.2 |
| 270203 | 3 | Yes | `--seconds 480` | 3,045 | 1,033 | 984 | 55 | 53.1 | B4, 4.1, 4.2 |
| 270204 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,157 | 1,003 | 1,181 | 49 | 52.3 | None |
| 270205 | 5 | No | The audit's checker, unchanged | 3,539 | 1,324 | 1,299 | 108 | 57.3 | B4, 4.1, 4.2 |

Seeds 270202 and 270203 did not meet every episode. `--plant` found all 21 planted errors in the history of 270201.

| What was broken | Seeds | Bug |
|---|---|---|
| 283 jobs were refused for a full queue | 270201, 270203, 270205 | 112 |
| `recover` exited with 1 beside an old quarantine, 3 times. Every table was whole | 270202 | 134, which was fixed only in part |
| A bare majority stopped after a reboot | All but 270204 | 137 |

**What remained of bug 134.** If the damage is near the start of a log, no usable state is left, and the worker joins again under a new id. `recover`
trusts a current log only if it has the identity of each quarantined one and a later epoch, so it never trusts this one. To see it, flip a bit in byte 60 of one of
three workers' `log/log`, let that worker rejoin, save a table while a second is down, and run `recover` without the second. It exits with 1, and with 0 once `quarantine/` is moved away.

**A new bug, which no check covers: `table list` counts replicas that a restored worker has yet to fetch.** A holder fetches its missing replicas by itself,
and tells the leader only if that fails. In seed 270201 `table list` showed three replicas of everything after `ancient-disk`, while the restored worker still lacked over a hundred.
Two other workers were then paused, and two reads failed with "it holds no replica". The checker excused them, because a third worker was stopped meanwhile.
To see it, back up one of three workers, make 400 inserts, and restore the backup: `table list` shows three replicas of 401 files at once, when that worker has one of them. `bdc434ae` does the same.

## 2027-01-02: `64a25c8c`, variants of the last fixes

**A variant lost data.** The variants used one worker. The history checker ran afterwards, and the next section has its results.

**What remains of bug 5.** Export a day with `--replace-partitions --request-id wrong`, empty the folder with `rm -r out/*`, and export the corrected day
without `--replace-partitions`. A retry of `wrong` then replaces the corrected rows and exits with 0, although docs/guide/output.md says that it fails.
A plain export removes the emptied folder's receipts, and leaves no marker in their place. `bdc434ae` loses the rows too.

| Fix | Variants | Result |
|---|---|---|
| `b842544b` | 10 sequences of exports | The 2 with a plain export lost its rows. After the folder is emptied, the retry of an older request also replaces the rerun of a newer one, as the fix intends. The other 7 held |
| `c606dbd6` | 40 queries on text, lists, maps, NULLs and structs | All held |
| `96b7c972` | 4 aggregates over 600,000 groups, with 128 MiB | All held |
| `efde589c` | 90 correlated subqueries | 36 agreed with DuckDB, 54 were refused with exit code 2, and none was wrong |
| `17b3b98c` | 11 inserts | 8 stored the right values, and 2 are syntax errors, as in `bdc434ae`. One failed on the cast of a value that its LIMIT drops, which `bdc434ae` accepted |

The fixes of three more bugs were tried on three workers.

| Bug | Variants | Result |
|---|---|---|
| 1 | The cluster restarts during a job that replaces a table which it reads, after a replacement, an insert or no change | The first two jobs failed and kept the change, and the third succeeded |
| 134 | A flipped bit in byte 60 or 10 of a log, and then `recover` from three sets of folders | All 6 exited with 0. Each majority gave every row, and a lone folder that was behind gave a warning |
| 138 | A worker returns from a backup that lacks 200 inserts | `table list` showed two replicas after 0.2 s, and three once the files were fetched. Its first answer, as the worker started, still showed three |

**`8d3dfd2d` fixes the plain export, unless that export dies as it publishes.** The first reproduction and 15 other sequences held. But the export removes the emptied
folder's receipts before it renames its own folder into place. If it is killed at that rename, or the rename fails, no record is left. Its rerun then brings no marker,
and a retry of `wrong` replaces the corrected rows and exits with 0. Both were shown with `strace -f -e inject=rename,renameat,renameat2:error=EIO:when=2`,
with and without `:signal=KILL`, on an export of one file.

## 2027-01-02: `64a25c8c`, the merged fixes for 0.2.1

Every worker had 64 MiB and one core. The machine's load was as high as 130, but it never stalled. Each seed ran once.
**In these runs no data was lost, no answer was wrong, nothing hung, and no worker exceeded its cap.** They lack `8d3dfd2d`.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270301 | 5 | No | `--old` with `bdc434ae`, then `storm` | 4,836 | 1,615 | 1,861 | 51 | 52.1 | None |
| 270302 | 5 | No | Every episode once | 9,235 | 3,217 | 3,211 | 99 | 58.6 | B4, 4.1, 4.2 |
| 270303 | 3 | Yes | `--seconds 480` | 6,457 | 2,262 | 2,247 | 61 | 52.0 | B4, 1.8, 4.1, 4.2 |

Seed 270303 did not meet every episode. `--plant` found all 21 planted errors in the history of 270302.

| What was broken | Seeds | Bug |
|---|---|---|
| 173 jobs were refused for a full queue, 2 of them through the gateway. One exited with 4, because the leader was killed during its first attempt | 270302, 270303 | 112 |
| A bare majority stopped after a reboot | 270302, 270303 | 137 |

## 2027-01-02: `a68e3367`

A check was begun, and its counts were lost. It found bug 141, and that dropped tables kept the catalog full for 15 s after a change of leader, which is now bug 142.

## 2027-01-02: `19ba9ed9`, with the fixes of the later bugs

Every worker had 64 MiB and one core. The machine's load was as high as 359, and it stalled for 1 s in all. Each seed ran once.
**No data was lost, no answer was wrong, nothing hung, and no worker exceeded its cap,** although one reached 63.9 MiB in `full-queue`.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270501 | 5 | No | Every episode once, but for the four new ones | 14,236 | 3,639 | 5,523 | 131 | 63.5 | B4, 4.2, 4.11, 10.4 |
| 270502 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,443 | 1,121 | 1,320 | 48 | 58.0 | None |
| 270504 | 3 | No | `--seconds 480` | 3,571 | 1,168 | 1,029 | 28 | 61.1 | B4, 4.2 |
| 270505 | 3 | Yes | `--seconds 480` | 2,268 | 735 | 786 | 6 | 63.9 | None |
| 270507 | 5 | No | The new episodes, and `full-catalog` | 969 | 321 | 287 | 8 | 54.5 | None |
| 270508 | 15 | No | `--seconds 100`, for lack of time | 1,116 | 473 | 382 | 35 | 58.9 | None |
| 270509 | 15 | Yes | `--seconds 480` | 6,517 | 2,304 | 2,236 | 87 | 59.4 | 4.1, 4.20 |
| 270510 | 3 | Yes | `full-queue` twice | 258 | 151 | 69 | 3 | 62.0 | None |
| 270519 | 5 | No | `hung-output`, `moving-replicas` and `full-catalog`, as corrected below | 1,185 | 436 | 370 | 5 | 55.9 | 4.1 |

The timed runs did not meet every episode, and `upgrade` was skipped because the stand-in release was not built. Only 270509 and 270519 judged the last save of `full-catalog`.
`--plant` found all 26 planted errors in the history of 270501. [The distributed audit](audit-runs.md) ran on the same commit, and found the last three rows below.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 270501, 270504 | 137 |
| A save was refused after the tables that filled the catalog had been dropped | 270509, 270519 | 142 |
| The gateway held 157 MiB before any hostile request. It levels off, and 0.2.0 does the same | 270501 | 173 |
| A worker with a hung disk ended only when the disk returned, 16 s after SIGTERM. It had logged the end of its shutdown after 3 s, so the kernel probably held it in a request to the stopped FUSE server. That is not proved | 270509 | Perhaps 106 |
| A leader of this commit refused 305 jobs for a full queue, some beside only four others. Clients of 0.2.0 do not wait, and their refused jobs keep even an empty queue full. **The fix of bug 112 caused that** | 270514 | 143 |
| A leader behind a link of 8 Mbit/s declared 41 workers dead | 270515 | 144 |
| Seven calls exceeded the audit's limit of 150 s, within the bound of 4.3 | 270514, 270516 | None yet |

### Whether the later episodes can find their bugs

Seeds 270506, 270517 and 270518 ran them on `bdc434ae`. They found bugs 93 to 95, 97, 99 to 103, 105, 106, 112, 114, 116, 117, 119, 120, 127 and 136, and the rest of bug 5.

- `bare-resize`, `repeated-export`, `moving-replicas` and `first-loaders` are new, for bugs 100, 116, 120 and 127.
- `hung-output` missed bug 105, because the client wrote its small exports by itself. It now also makes a large one. The first `moving-replicas` missed bug 120, because its rows compressed too well.
  Of the runs above, only 270519 had these corrections.
- `full-catalog` waited out a new leader's leases, which hid bug 142. It no longer does.
- `unequal-cores` finds bug 114 with the default `--rows`, and not with 200,000.
- Bugs 96, 98, 107 to 110, 113 and 118, and those of single statements or formats, have no episode.

## 2027-01-02: `d3d661b3`, with the fixes of bugs 142 to 144 and others

Every worker had 64 MiB and one core. Five runs shared the machine with other work, so its load was as high as 341, and it stalled for 2 s in all. Each seed ran once.
**No data was lost, no answer was wrong, nothing hung, and no worker exceeded its cap.** The longest call took 64 s.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270701 | 5 | No | A third of the episodes, once each | 2,611 | 844 | 916 | 34 | 61.8 | B4, 4.2 |
| 270702 | 5 | No | The second third | 3,559 | 1,169 | 1,279 | 45 | 57.4 | None |
| 270703 | 5 | No | The last third | 3,126 | 989 | 955 | 37 | 57.7 | None |
| 270704 | 15 | Yes | `--seconds 480` | 5,355 | 1,985 | 1,825 | 94 | 58.5 | B4, 4.2 |
| 270705 | 5 | No | `--old` with `bdc434ae`, then `storm` | 2,576 | 794 | 939 | 60 | 55.6 | 4.1 |
| 270706 | 3 | No | `--seconds 300` | 2,453 | 805 | 912 | 20 | 55.5 | B4, 4.2 |

The episodes were divided among three seeds for lack of time. Together those met every one but `upgrade`, whose stand-in release was not built. The timed runs did not meet every episode.
`--plant` found all 26 planted errors in the history of 270701.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 270701, 270704, 270706 | 137 |
| A read failed although one holder was alive and reachable, because a leader had just declared it dead. 0.2.0 does the same | 270705 | [174](bugs/read-skipped-a-living-holder.md), which is new |

The save that ends `full-catalog` succeeded (bug 142), and no job was refused for a full queue (143). Promise 4.4 held in all 736 checks. A leader gave way four times (144),
each time while it was itself cut off or deaf. No episode has slow disks (108), passing read errors (220), or a queue that is filled by clients that give up (143).

## 2027-01-02: `07b4a88c`, with the fixes of bugs 174, 209 and 222 to 224

Every worker had 64 MiB and one core. The machine's load was as high as 81, and it never stalled.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270705 | 5 | No | `--old` with `bdc434ae`, then `storm`. It first showed bug 174 | 3,493 | 1,303 | 1,258 | 62 | 54.8 | None |

| Fuzzer, for 100 s | Seed | Right | Differences |
|---|---|---|---|
| Statements | 270811 | 1,572 | One, a scalar subquery of several rows. Spark also fails on that query, with a small table that gives it two |
| Engine | 270812 | 64 | None |
| Delta and Iceberg | 270814 | 131 | None |

No episode exports to S3. So 64 exports to a stand-in for it were killed at a random moment and repeated, on 5 workers without TLS, during 6 drains, 4 removals and 4 kills.
Every repetition succeeded with the right count and sum, and no read accepted a partial folder.

**Variants of the last fixes found a wrong answer, which 0.2.0 gives too.**

| Fix | Variants | Result |
|---|---|---|
| `a5576952` (209) | 235 alternatives and sums of intervals | 8 were an hour off, where days meet a difference of instants before any month does. In Oslo, with `a` at noon on 27 March 2027 and `b` 49 hours later, `a + least(INTERVAL 2 DAYS, b - a)` is 13:00. Spark and DuckDB give noon |
| `f9cdddf5` | 75,687 monthly and quarterly bins in 7 zones, against Python's `zoneinfo` | All held |
| `5b1f4dc1` (224) | The other holder's replica is corrupt or gone, and that holder is up, restarted or down | The removal is refused unless that holder is down too. It is then accepted, and the table is lost if the removed worker's disk is erased. Ordinary removals succeed |
| `5a3f5ba3` (174) | Holders that are shown as down are also paused, or have flipped bits | Reads were exact, and failed in 2 s if all holders were away. One failed when each of the two had a different bad page, until the partition healed |

## 2027-01-02: `c5401879`

Every worker had 64 MiB and one core. The machine's load was as high as 337, and it stalled for at most 1 s in a run. Each seed ran once.
**No data was lost, no answer was wrong, and nothing hung.** No worker of a release build exceeded its cap.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270901 | 5 | No | A third of the episodes, once each | 2,895 | 861 | 972 | 36 | 55.8 | B4, 4.2 |
| 270902 | 5 | No | The second third | 3,194 | 1,136 | 1,079 | 41 | 62.3 | None |
| 270903 | 5 | No | The last third | 2,871 | 942 | 949 | 33 | 60.1 | None |
| 270904 | 15 | Yes | `--seconds 360` | 3,481 | 1,170 | 1,109 | 34 | 54.3 | B4, 4.2 |
| 270905 | 3 | Yes | `--seconds 300` | 744 | 305 | 245 | 42 | 62.0 | None |
| 270906 | 5 | No | `--old` with `bdc434ae`, then `storm` | 2,430 | 838 | 877 | 44 | 56.5 | None |
| 270907 | 5 | No | `upgrade` twice, with the stand-in of `next-release --quick` | 707 | 257 | 258 | 28 | 64.2 | B3, 3.1 |
| 270908 | 15 | Yes | `storm`, `chaos`, `lasting` and `rolling`, which 270904 did not meet | 2,888 | 964 | 1,065 | 68 | 54.5 | 1.8, 4.1 |
| 270909 | 3 | Yes | Seven episodes that 270905 did not meet | 2,812 | 1,059 | 969 | 28 | 54.8 | None |

The first three seeds and 270907 together met every episode. The longest call, a wide query in `full-queue` on three workers, took 186 s, within the bound of 4.3.
`--plant` found all 26 planted errors in the history of 270902.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 270901, 270904 | 137 |
| Six jobs failed while the leader alone was cut off from six workers, among them all holders of some files. 0.2.0 fails in the same case | 270908 | [231](bugs/leader-cut-off-from-the-holders.md), which is new, and has since been fixed |
| A worker held 64.2 MiB while it ran the stand-in, which was not optimised. In one rollup, that build's workers and executors mapped 36 to 41 MiB of files, and the release's 10 to 23, counting shared pages twice. An optimised stand-in stayed within the cap in the next check | 270907 | Probably none |

**The audit's own reproductions ran unchanged on this commit, each once.** Of their 145 cases, for 134 bugs, 144 held and none failed to be set up. The other showed bug 137.
Bugs 11, 33 and 107 have only tests in Rust. The audit's patches were not applied, but the project's five tests of the same names passed.
The audit's cases also hold for bugs of which a part is open, such as 35, 36, 106 and 108, so the known issues stand.

## 2027-01-02: `591c2f53`, with the fixes of bug 231 and others

Every worker had 64 MiB and one core. Up to three runs shared the machine with other work, so its load was as high as 234, and it stalled for at most 1 s in a run. Each seed ran once.
**No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap.** No new bug was found. The longest call took 104 s.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 270908 | 15 | Yes | `storm`, `chaos`, `lasting` and `rolling`. It first showed bug 231 | 2,461 | 859 | 866 | 67 | 51.5 | None |
| 270907 | 5 | No | `upgrade` twice, with the optimised stand-in | 703 | 257 | 260 | 25 | 54.0 | None |
| 271101 | 5 | No | A third of the episodes, once each | 4,337 | 1,341 | 1,537 | 40 | 54.6 | B4, 4.2 |
| 271102 | 5 | No | The second third | 4,122 | 1,342 | 1,566 | 65 | 61.9 | None |
| 271103 | 5 | No | The last third, with `upgrade` | 4,517 | 1,528 | 1,555 | 38 | 58.9 | None |
| 271104 | 3 | Yes | `--seconds 300` | 2,514 | 843 | 930 | 69 | 53.3 | None |
| 271105 | 15 | No | `--seconds 300` | 2,692 | 977 | 895 | 80 | 53.0 | 4.20 |
| 271106 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,283 | 1,174 | 1,175 | 50 | 55.8 | None |
| 271107 | 5 | No | `upgrade` twice, because 270907 made no rollback this time | 756 | 285 | 284 | 18 | 52.9 | None |

Seeds 271101 to 271103 together met every episode, and the timed runs did not. `--plant` found all 26 planted errors in the history of 271102.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 271101 | 137 |
| A worker with a hung disk ended only when the disk returned, 16 s after SIGTERM. It had logged the end of its shutdown after 1 s. Its threads were not recorded, but [the episode's steps can leave one in the kernel](bugs/hung-disk-ignored-sigterm.md) | 271105 | Almost certainly 106 |

**Seed 270908 met the fault of bug 231 again, and no job failed for it.** The same leader was cut off from the same six workers for 60 s, and declared them dead. All holders of a file of `ledger` were among them.
One attempt on the leader itself could not read that file, and its job succeeded 0.4 s later.

**The optimised stand-in stayed within the cap** in 270907, 271103 and 271107, so the 64.2 MiB of the last check are put down to its unoptimised build.

**The audit's own reproductions ran unchanged, each once.** Of their 145 cases, for 134 bugs, 144 held and none failed to be set up. The other showed bug 137. The Rust tests in the audit's patches were not run.

| Fuzzer, for 100 s | Seed | Right | Differences |
|---|---|---|---|
| Statements | 271111 | 1,113 | None. Another 29 were refused |
| Engine | 271112 | 50 | None |
| Pruning | 271113 | 440 | None |
| Delta and Iceberg | 271114 | 46 | None |
| Spark plug-in | 271115 | 96 | None. Half were pushed down |

## 2027-01-02: `7269a8c7`

Every worker had 64 MiB and one core. Up to three runs shared the machine with other work, so its load was as high as 123, and it never stalled. Each seed ran once.
In these runs no data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. The longest call took 100 s. **A separate case, of a drain, lost data: see below.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 271201 | 5 | No | A third of the episodes, once each | 4,996 | 1,738 | 1,684 | 35 | 54.4 | B4, 4.2 |
| 271202 | 5 | No | The second third | 3,242 | 1,205 | 1,123 | 70 | 59.1 | None |
| 271203 | 5 | No | The last third | 6,396 | 2,208 | 2,192 | 31 | 59.0 | None |
| 271204 | 3 | Yes | `--seconds 300` | 2,935 | 947 | 1,035 | 17 | 51.4 | None |
| 271205 | 15 | Yes | `--seconds 300` | 2,470 | 981 | 732 | 53 | 56.1 | B4, 4.2 |
| 271206 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,675 | 1,261 | 1,319 | 43 | 54.4 | None |

The first three seeds together met every episode but `upgrade`, whose stand-in release was not built. The timed runs did not meet every episode.
`--plant` found all 26 planted errors in the history of 271202.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 271201, 271205 | 137 |
| A drain's target counted a stale, corrupt replica that it already had as received. With the same page corrupt on the other holders too, the drained worker deleted the last intact replica. It happened with two replicas and with three, and 0.2.0 does the same | None: a separate case | [233](bugs/move-trusted-an-old-replica.md), which is new, and has since been fixed |

**The audit's own reproductions ran unchanged.** Of their 145 cases, for 134 bugs, 144 held. The other showed bug 137. Nine of Spark could not be set up at first, because the jar
had not been built yet, and were run again once it was. The Rust tests in the audit's patches were not run.

| Fuzzer | Seed | Right | Differences |
|---|---|---|---|
| Statements | 271211 | 867 | None. Another 18 were refused, and 4 skipped |
| Engine | 271212 | 56 | None |
| Pruning | 271213 | 630 | None. Another 58 were invalid |
| Delta and Iceberg | 271214 | 77 | None |
| Spark plug-in | 271215 | 82 | None. 39 were pushed down, and another was invalid |

| Other cases | Result |
|---|---|
| 8 drains of one to three of six workers. During five, the drained workers, another one or all were killed and restarted | All ended with enough replicas. Every table was exact with one more worker down, and after the drained folders joined again |
| A drain of the only intact replica, and one whose target has a stale, corrupt replica while another holder's is intact | Both held |
| A drained folder in another cluster | It joined, brought no tables and took replicas. While it was listed among the founders, no cluster was founded and its log said why: [such a folder never founds one](../docs/operations/deploying.md) |
| 1,440 random sums of intervals, in three zones | All matched a model of [the documented rules](../docs/reference/sql.md). 0.2.0 differs from it in 59 |
| 8 sums with months, added to a date and to an instant in 7 spellings | All spellings gave the same time. For a date and `2 * INTERVAL 1 DAY + INTERVAL 1 MONTH`, two give a date, and the others its midnight as a timestamp |

## 2027-01-02: `c2d4b80e`, with the fix of bug 233

Every worker had 64 MiB and one core. Up to three runs shared the machine with other work, so its load was as high as 267, and it stalled for at most 2 s in a run. Each seed ran once.
No data was lost, no answer was wrong, and no call hung. The longest call took 103 s. **Two bugs are new: a worker exceeded its cap, and a client exited with 1 for a request that had published.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 271301 | 5 | No | A third of the episodes, once each | 5,704 | 1,916 | 1,913 | 38 | 55.6 | B4, 4.2 |
| 271302 | 5 | No | The second third | 3,521 | 1,290 | 1,258 | 75 | 64.3 | B3, 3.1, 4.20 |
| 271303 | 5 | No | The last third | 3,831 | 1,340 | 1,244 | 30 | 55.9 | None |
| 271304 | 3 | Yes | `--seconds 300` | 1,605 | 609 | 547 | 10 | 54.4 | 5.1, 5.3 |
| 271305 | 15 | Yes | `--seconds 300` | 2,114 | 669 | 637 | 44 | 50.9 | None |
| 271306 | 5 | No | `--old` with `bdc434ae`, then `storm` | 2,570 | 787 | 951 | 50 | 56.6 | None |

The first three seeds together met every episode but `upgrade`, whose stand-in release was not built. The timed runs did not meet every episode.
`--plant` found all 26 planted errors in the history of 271303.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 271301 | 137 |
| A worker with a hung disk ended only when the disk returned, 16 s after SIGTERM. It had logged the end of its shutdown after 2 s. Its threads were not recorded | 271302 | Almost certainly 106 |
| In `full-queue`, the leader held 64.3 MiB when two wide queries began just after the rollups and inserts had ended. Only two requests were open, so this is not the flood of bug 221 | 271302 | [234](bugs/wide-queries-after-a-burst.md), which is new |
| Two clients sent the same request id for a statement of two jobs. One published it. The other was paused for 18 s, lost its lease, could not read a file, and exited with 1. The request published only once | 271304 | [235](bugs/paused-client-of-a-finished-request.md), which is new |

**The excess of memory needs no fault.** In a separate case, 52 rollups ran at once, and then two queries of 900 sums. On five workers the largest peaks of three runs were 61.9, 66.2 and 67.8 MiB,
and on three workers one run reached 68.4. Every excess included the leader, and once another worker too. Without the rollups the peak was 56.4, and after a mix of 60 smaller and larger jobs it was 63.9 and 64.0.
The cause was not found, but at the peak the workers themselves held 12 to 16 MiB of heap beside their executors. On five workers, `c5401879` reached 64.9 MiB in one run.
0.2.0 reached 61.0, 63.9 and 64.1, with 3 to 8 MiB of heap, but some of its calls failed.

**The exit code can be shown at will.** A client is paused during the first job of such a statement, another finishes the same request, and the first resumes 22 s later.
It exited with 1 at the first try on this commit, on `c5401879` and on 0.2.0. On this commit a further retry exits with 0.

**The cases that first showed bug 233 now hold,** with two replicas and with three. So do the tests of bugs 232 and 233, and the drain of the only intact replica.

**The audit's own reproductions ran unchanged, each once.** Of their 145 cases, for 134 bugs, 144 held and none failed to be set up. The other showed bug 137. The Rust tests in the audit's patches were not run.

| Fuzzer, for 60 s | Seed | Right | Differences |
|---|---|---|---|
| Statements | 271311 | 541 | One, which is no bug. Another 17 were refused, and 8 skipped |
| Engine | 271312 | 30 | None |
| Pruning | 271313 | 336 | None. Another 35 were invalid |
| Delta and Iceberg | 271314 | 77 | None |
| Spark plug-in | 271315 | 26 | None. 14 were pushed down |

In that difference, case 247, a scalar subquery has two rows, and Tidewater fails for that reason. DuckDB returns no rows, but fails in the same way with its optimiser off.

## 2027-01-02: `f5bdc738`

Every worker had 64 MiB and one core. Up to three runs shared the machine with other work, so its load was as high as 199, and it never stalled. Each seed ran once.
In these runs no data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. The longest call took 53 s. **A separate case, of a drain, lost data.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 271401 | 5 | No | A third of the episodes, once each | 4,215 | 1,351 | 1,397 | 35 | 56.6 | B4, 4.2 |
| 271402 | 5 | No | The second third | 2,541 | 997 | 848 | 51 | 61.0 | None |
| 271403 | 5 | No | The last third | 3,013 | 1,085 | 941 | 33 | 59.1 | None |
| 271404 | 3 | Yes | `--seconds 240` | 2,665 | 963 | 946 | 45 | 63.2 | None |
| 271405 | 15 | Yes | `--seconds 240` | 3,381 | 1,132 | 1,110 | 42 | 53.0 | None |
| 271406 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,392 | 1,113 | 1,277 | 44 | 55.7 | None |

The first three seeds together met every episode but `upgrade`. The timed runs did not meet every episode.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 271401 | 137 |
| Both holders of a file were down when a stale replica with a bad page returned. It was listed without a read in place of an intact holder, whose drain then ended. The table could not be read until the drained folder was started again | None: a separate case | New in `5d87ad4d` |

That happened in 4 of 6 runs in which the other holder returned with the same bad page, and in 2 of 4 in which it stayed down. In the first form, it happened in none of 6 runs just before `5d87ad4d`,
none of 4 on `c5401879`, and none of 6 on 0.2.0.

| Other cases | Result |
|---|---|
| The holders are dead, and two unlisted replicas have different bad pages | In 3 runs they mended each other, and a job succeeded |
| The same, but the holders are up and have lost the file | In 3 runs both replicas were kept, and reads were exact. In a fourth, `table get` was exact, a job failed after 22 s, and the table could be saved anew |
| The case that first showed bug 233 | It held in 3 runs with two replicas, and in one with three |

**The run of the audit's own reproductions ended early.** 101 of their 145 cases held, and the other 44 have no verdict.

`5d87ad4d` [was then undone](bugs/move-trusted-an-old-replica.md).

## 2027-01-02: `b56715db`, with `5d87ad4d` undone

Every worker had 64 MiB and one core. Up to three runs shared the machine with other work, so its load was as high as 113, and it never stalled. Each seed ran once.
No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. The longest call took 42 s. **No bug is new.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 271501 | 5 | No | A third of the episodes, once each | 5,395 | 1,789 | 1,851 | 36 | 54.9 | B4, 4.2 |
| 271502 | 5 | No | The second third | 4,116 | 1,496 | 1,474 | 90 | 59.9 | None |
| 271503 | 5 | No | The last third | 3,212 | 1,087 | 1,068 | 32 | 56.4 | None |
| 271504 | 3 | Yes | `--seconds 180` | 2,609 | 949 | 794 | 37 | 57.7 | None |
| 271505 | 15 | Yes | `--seconds 180` | 845 | 298 | 275 | 69 | 49.4 | None |
| 271506 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,542 | 1,239 | 1,343 | 52 | 53.3 | None |

The first three seeds together met every episode but `upgrade`, whose stand-in release was not built. The timed runs did not meet every episode.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 271501 | 137 |

| Other cases | Result |
|---|---|
| The drain that lost data on `f5bdc738` | It held in 4 of 4 runs in each of its two forms. The drain never ended while the intact holder was down |
| The holders are up and have lost the file, and two unlisted replicas have different bad pages | In one run both replicas were kept, and a read was exact. As on `f5bdc738`, neither was listed again, and a job had not ended when the case stopped waiting after 10 s |
| The case that first showed bug 233 | It held in one run with two replicas |

**The audit's own reproductions ran unchanged, each once.** Of their 145 cases, for 134 bugs, 144 held and none failed to be set up. The other showed bug 137. The Rust tests in the audit's patches were not run.
Neither were the fuzzers, `--plant`, or the cases of bugs 234 and 235, which are still open.

## 2027-01-02: `9273dcb0`, with an encrypted worker's code in pieces of 32 KiB

That commit changes only workers with TLS and a cap under 2 GiB, so only the runs with TLS were repeated. Every worker had 64 MiB and one core. Both runs shared the machine with other work,
so its load was as high as 60, and it never stalled. Each seed ran once. No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. The longest call took 39 s. **No bug is new.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 271601 | 3 | Yes | `--seconds 180` | 3,840 | 1,446 | 1,318 | 18 | 48.9 | None |
| 271602 | 15 | Yes | `--seconds 180` | 1,759 | 724 | 584 | 83 | 44.7 | None |

The runs met 12 different episodes. **None of them was a flood**, so these peaks do not show what the commit saves.

The builds before and after the commit took turns in the cases below, under a load of 30 to 66. A start lasts until every worker answers `/readyz` with 200, and a restart follows a SIGKILL of all.
The figures are medians in seconds, with ranges. Every answer was exact.

| Encrypted workers | Case | Runs of each | Before | After |
|---|---|---|---|---|
| 1 | First start, without the wait of 5 s before founding | 9 | 0.032 (0.028 to 0.036) | 0.041 (0.037 to 0.047) |
| 1 | First query | 9 | 0.147 (0.116 to 0.176) | 0.185 (0.160 to 0.209) |
| 1 | Restart | 9 | 0.019 (0.015 to 0.024) | 0.032 (0.024 to 0.037) |
| 1 | Restart, while another process holds the lock for splitting | 5 | 0.120 (0.120 to 0.126) | 0.233 (0.226 to 0.236) |
| 1 | First query, while that lock is held | 5 | 0.222 (0.212 to 0.249) | 0.364 (0.351 to 0.377) |
| 64 | First start, with that wait | 6 | 6.27 (6.16 to 6.31) | 6.55 (6.33 to 6.94) |
| 64 | Restart | 6 | 1.06 (0.93 to 1.27) | 1.52 (1.45 to 2.34) |
| 64 | Restart, while that lock is held | 2 | 1.07 (0.88 to 1.27) | 1.93 (1.77 to 2.08) |
| 64 | The rollup of 6.4 million scans, as the first job after a restart | 3 | 0.78 (0.69 to 0.80) | 0.98 (0.95 to 1.03) |

Six times, a worker was paused in the new split while it held the lock. Each time, another started in 0.29 s, answered exactly, and restarted. The first three paused workers were not ready
0.5 s after they were continued, and were not asked again. The other three were awaited, and were ready after 0.8 s. The one whose log was read had held an election.

Not run: the test of a flooded leader, the audit's reproductions, the fuzzers, `--plant`, an upgrade, and workers without TLS.

## 2027-01-02: `0a7438a6`

Every worker had 64 MiB and one core. Two runs at a time shared the machine with other work, so its load was as high as 214, and it stalled for 1 s in all. Each seed ran once.
No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. The longest call, a wide query in `full-queue`, took 101 s. **No bug is new.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 271701 | 5 | No | A third of the episodes, once each | 4,573 | 1,523 | 1,525 | 43 | 54.4 | B4, 4.2 |
| 271702 | 5 | No | The second third | 4,893 | 1,817 | 1,720 | 45 | 61.1 | None |
| 271703 | 5 | No | The last third | 3,681 | 1,265 | 1,246 | 33 | 58.1 | None |
| 271704 | 3 | Yes | `--seconds 180` | 1,673 | 633 | 599 | 47 | 48.2 | None |
| 271705 | 15 | Yes | `--seconds 180` | 539 | 216 | 174 | 5 | 55.3 | B4, 4.2 |
| 271706 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,320 | 1,073 | 1,198 | 53 | 55.6 | None |

The first three seeds together met every episode but `upgrade`, whose stand-in release was not built. The timed runs met few episodes, and **the one with 15 workers met no storm**.
`--plant` found all 26 errors in the history of 271703.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 271701, 271705 | 137 |

A separate script covered what the checker does not, on 5 workers without TLS, for about 4 minutes each. Concurrent clients queried, inserted, saved and read, and their rows were compared with DuckDB's.
At the end every worker was killed and restarted, and the tables were read with one down. Every confirmed insert was there once, no failed write was seen, no worker ended by itself, and the peak was 49.0 MiB.

| Seed | Case | Calls | Answers compared | Faults | Result |
|---|---|---|---|---|---|
| 271707 | One to five ext4 disks were filled for about 10 s, and workers restarted on full disks | 694 | 363 | 13 | Every call succeeded |
| 271710 | The same, for 35 to 50 s | 698 | 482 | 5 | Six jobs failed within 30 s and named the full disk, while three or five disks were full. Writes succeeded once there was space |
| 271708 | Input, folders and a Delta table in `s3s-fs`. Workers were killed, paused, cut off and emptied, and the store was paused or cut off from some | 672 | 433 | 14 | 22 clients were killed, and their requests repeated. Every other call succeeded. Each folder with `_SUCCESS` was exact, and each of 40 appends was there once |
| 271709 | The Python package, with those faults of workers and with outages of the majority | 806 | 330 | 12 | The only errors were 25 of `OutcomeUnknownError`, all retryable. Ten were inserts, which took effect once when they were repeated |

Not run: the audit's reproductions, the fuzzers, Spark, and slow disks.

## 2027-01-02: `74682760`

Every worker had 64 MiB and one core. Two runs at a time shared the machine with other work, so its load was as high as 126, and it never stalled. Each seed ran once.
No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. **No bug of the engine is new.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Reported as broken |
|---|---|---|---|---|---|---|---|---|---|
| 271801 | 5 | No | A third of the episodes, once each | 4,813 | 1,488 | 1,689 | 44 | 52.2 | B4, 4.2 |
| 271802 | 5 | No | The second third, with `full-queue` | 4,240 | 1,517 | 1,489 | 62 | 57.0 | None |
| 271803 | 5 | No | The last third | 5,729 | 2,055 | 1,944 | 28 | 56.8 | None |
| 271804 | 15 | Yes | `--seconds 180`: `storm` twice, `moving-replicas` three times | 2,415 | 933 | 793 | 75 | 46.9 | 11.6 |
| 271805 | 5 | No | `--old` with `bdc434ae`, then `storm` | 3,943 | 1,413 | 1,459 | 54 | 57.2 | None |
| 271806 | 3 | Yes | `--seconds 180`, which met no storm | 1,880 | 687 | 635 | 18 | 49.0 | None |
| 271808 | 3 | Yes | `bare-resize` three times | 1,300 | 467 | 479 | 13 | 47.6 | None |
| 271809 | 3 | Yes | The same | 1,003 | 333 | 391 | 13 | 46.5 | None |

The first three seeds together met every episode but `upgrade`, whose stand-in release was not built. `--plant` found all 26 errors in the history of 271803.

| What was reported | Seed | Cause |
|---|---|---|
| A bare majority stopped after a reboot | 271801 | Bug 137 |
| A worker ended by itself, with 0 | 271804 | **A fault of the checker, which is not fixed.** The worker had been told to drain. The checker killed it 1 to 1.6 s after its removal, before it had acted on that, and restarted it on the same folder. It then finished its drain and left. Killing a draining worker and restarting it after its removal gives the same exit in 0.2.0. Why the news took so long was not found: in six idle drains it took at most 0.12 s |

After `bare-resize` in 271806, jobs were slow for about 65 s, and the longest call took 74 s. All were within their bounds. Another cluster on the machine was about ten times slower than usual then, so load is the likely cause, but that is not proved.
Seeds 271808 and 271809 were added for this, under a load of up to 29, and their longest call took 21 s.

The checker never rewrites an output from itself, so a separate script did, with seed 271807, for 90 s on 5 workers. Clients added 1 to every row of a plain folder and of a Delta table, with `--replace-partitions` from `run`
and from `job wait`, beside 71 appends and 13 kills or pauses of workers. 119 clients were killed, and their requests repeated. Of 296 rewrites, 203 succeeded and were applied once to every partition.
The other 93 exited with 1 or 2 because their input had changed, and were applied to none. Every append was there once.

Not run: the audit's reproductions, the fuzzers, S3, Python, Spark, and full or slow disks.

## 2027-01-02: `cab29b02`

Every worker had 64 MiB and one core. Up to three runs shared the machine with other work, so its load was as high as 228, and it stalled for 1 s in all. Each of these seeds ran once.
No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. **No bug is new.**

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 272001 | 5 | No | A third of the episodes, once each, on `74682760` | 3,860 | 1,277 | 1,261 | 30 | 52.2 | B4, 4.2 |
| 272002 | 5 | No | The second third, on `74682760` | 3,957 | 1,431 | 1,379 | 79 | 53.3 | None |
| 272003 | 5 | No | The last third | 2,763 | 869 | 904 | 31 | 54.4 | None |
| 272004 | 3 | Yes | Nine episodes, with `storm` and `chaos` | 3,217 | 950 | 1,202 | 42 | 47.8 | None |
| 272005 | 15 | Yes | Five, with `storm` and `chaos` | 2,384 | 878 | 842 | 40 | 47.2 | None |
| 272006 | 5 | Yes | `--old` with `bdc434ae`, then `storm` | 3,222 | 1,141 | 1,125 | 40 | 53.8 | None |
| 272007 | 15 | No | Five, with `storm` and `slow-links` | 2,671 | 1,004 | 929 | 47 | 50.6 | None |
| 272008 | 3 | No | Six, with `storm` and `chaos` | 2,530 | 896 | 910 | 52 | 50.7 | None |
| 272013 | 5 | Yes | The first third | 3,487 | 1,164 | 1,152 | 36 | 49.1 | B4, 4.2 |
| 272014 | 5 | Yes | The second third | 3,283 | 1,205 | 1,159 | 64 | 50.1 | None |

`74682760` differs only by one fix in the client. Seeds 272003, 272013 and 272014 together met every episode but `upgrade`, whose stand-in release was not built. `--plant` found all 33 errors in the history of 272003.

| What was broken | Seeds | Bug |
|---|---|---|
| A bare majority stopped after a reboot | 272001, 272013 | 137 |

The longest call, a query of a table of over 100 small files beside `crowd`, took 170 s under a load of up to 144. A wide query in `full-queue` took 158 s. Both are within the bound of 4.3, but over the 150 s that the project's own audit allows a call.

The separate scripts of the last two checks ran again, on 5 workers without TLS.

| Seed | Case | Calls | Answers compared | Faults | Result |
|---|---|---|---|---|---|
| 272009 | Input, folders and a Delta table in `s3s-fs` | 389 | 274 | 10 | 14 clients were killed. Every other call succeeded |
| 272010 | The Python package | 498 | 204 | 9 | 25 calls raised `OutcomeUnknownError` while the majority was down. One read raised `FaultError` while all three holders of a file were down |
| 272011 | Full ext4 disks | 534 | 279 | 9 | Every call succeeded |
| 272012 | A plain folder and a Delta table, rewritten from themselves | 1,025 | | 15 | Of 441 rewrites, 288 succeeded and were applied once. The others were refused because their input had changed, and were not applied. Each of 115 appends was there once |

**The checker's false report of 11.6 is [fixed](replaced-tests.md),** and the seeds from 272005 on ran with that fix. Seed 272021 tested it with real workers, after a mistake in the added episodes had ended 272020.

| Forced case | The old check | The new check |
|---|---|---|
| A draining worker is paused, killed after its removal, and restarted. Three times | Reported each | Accepted each |
| A worker is drained without the checker's knowledge | Reported | Reported |
| A worker gets SIGTERM without the checker's knowledge | Reported | Reported |
| A draining worker aborts | Reported only what followed its restart | Also reported the abort |

**The slowdown of 65 s in 271806 is explained by a lack of processor time, and needs no `bare-resize`.** Tasks run at a lower priority than heartbeats, so on a busy machine jobs crawl while the cluster looks well.

| Evidence | Finding |
|---|---|
| The logs of 271806 | The load rose from 22 to 121. No attempt failed, no worker was excluded or marked slow, and the leader stayed. Jobs kept ending, and all sped up within one second, with no event in the cluster |
| The log of a CI run on that machine, with a higher share of the processors | By its durations, the simulator's seeds started within seconds of the slowdown. The log has no times there, so this is an estimate |
| Seed 272022: no fault, but 12 busy loops for 60 s on the four cores of the run | The same picture. From 1 to 14 calls ended in 10 s in place of over 100, the longest took 68 s, and `cluster status` took at most 0.4 s. It ended with the loops |
| Seed 271806 again, with the same episodes up to `bare-resize`, and four other runs of that episode | The cluster was calm after 5 to 18 s |

The processor time of the first run was not recorded, so the cause is inferred from these, and was not measured there.

Not run: the audit's reproductions, the fuzzers, Spark, and slow disks.

## 2027-01-02: `aac84811`

Every worker had 64 MiB and one core. Three runs at a time shared the machine with other work, so its load was as high as 226, and it stalled for 1 s in all. Each seed ran once.
No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. **[Bug 480](bugs/drain-under-steady-load.md) is new,** and was reported before the check had ended.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 274001 | 5 | Yes | `--old` with `bdc434ae`, then `storm` and `bare-resize` | 3,138 | 1,038 | 1,173 | 48 | 55.0 | None |
| 274002 | 5 | No | Two storms, `chaos`, `moving-replicas`, `bare-resize`, `founders`, `moved-domain` | 2,485 | 814 | 930 | 53 | 50.7 | None |
| 274003 | 15 | Yes | `storm`, `chaos`, `moving-replicas`, `between-jobs` | 1,548 | 595 | 509 | 36 | 46.9 | None |
| 274004 | 3 | Yes | `storm`, `bare-resize`, `founders`, `chaos`, `rolling` | 3,255 | 1,143 | 1,207 | 43 | 48.4 | None |
| 274005 | 3 | No | `bare-resize`, `storm`, `chaos` | 2,485 | 902 | 901 | 27 | 50.8 | None |
| 274006 | 15 | No | `storm`, `moved-domain` | 986 | 357 | 350 | 26 | 46.2 | None |

From 274002 on, drains had 15 times their usual weight among the random faults, and removals and empty disks 5 times. The checker drains no worker of a cluster of three or fewer, so a separate script did.

| Seed | Case | Calls | Result |
|---|---|---|---|
| 274021 | A plain folder and a Delta table, rewritten from themselves, with 18 kills or pauses of workers | 1,053 | Of 465 rewrites, 295 succeeded and were applied once. The others exited with 1 or 2, and were not applied. Each of 116 appends was there once |
| 274022 | 8 drains and 7 joins between one and four workers, with 6 pauses or restarts | 2,079 | Every call succeeded, and 1,527 answers were right. One drain of one of two workers took about 2 min: bug 480 |

| Fuzzer, for 70 s | Seed | Right | Differences |
|---|---|---|---|
| `statements.py` | 274011 | 835 | 2, both a scalar subquery that Tidewater found to have several rows |
| `pruning.py` | 274012 | 240 | 0 |
| `engine.py`, with 15 faults | 274013 | 48 | 0 |
| `lake.py` | 274014 | 79 | 0 |
| `plugin.py` | 274015 | 62 | 0 |

Tidewater is right in both differences. Each subquery has two rows for some row of the outer table, and DuckDB gives the same error once the subquery is selected and not compared with 0.

Of the audit's 145 cases, 144 held, and the other showed bug 137. Bugs 11, 33 and 107 have only Rust tests in the audit, which were not run, nor were those of bug 28.
Not run: the other episodes, `--plant`, S3, Python, and full or slow disks.

## 2027-01-02: `c4a41519`

The check was repeated on the last fixes, with the same weights of the faults. Every worker had 64 MiB and one core. Four runs at a time shared the machine with other work, so its load was as high as 251, but it did not stall. Each seed ran once.
No data was lost, no answer was wrong, no call hung, no worker exceeded its cap, and no new bug was found.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|
| 275001 | 5 | Yes | `--old` with `bdc434ae`, then `storm` and `chaos` | 3,149 | 1,041 | 1,105 | 52 | 55.4 | None |
| 275002 | 5 | No | Two storms, `chaos`, `moving-replicas`, `bare-resize`, `founders`, `moved-domain` | 2,963 | 1,001 | 1,072 | 58 | 51.7 | None |
| 275003 | 15 | Yes | `storm`, `chaos`, `moving-replicas`, `between-jobs` | 1,845 | 698 | 654 | 32 | 48.1 | None |
| 275004 | 3 | No | `storm`, `chaos`, `bare-resize`, `founders`, `rolling` | 2,233 | 831 | 733 | 50 | 49.4 | None |
| 275005 | 3 | Yes | `storm`, `chaos` | 1,015 | 389 | 349 | 25 | 46.8 | None |
| 275006 | 15 | No | `storm`, `moved-domain` | 706 | 279 | 237 | 22 | 45.3 | None |

| Seed | Case | Calls | Result |
|---|---|---|---|
| 275021 | A plain folder and a Delta table, rewritten from themselves, with 23 kills or pauses of workers | 1,462 | Of 630 rewrites, 398 succeeded and were applied once. The others exited with 1 or 2 because their input had changed, and were not applied. Each of 163 appends was there once |
| 275022 | 37 drains and 35 joins between one and four workers, with 29 pauses or restarts | 2,351 | All calls but one succeeded, and 1,695 answers were right. 20 drains were of one of two workers. Every drain ended within about 12 s, so [bug 480](bugs/drain-under-steady-load.md) did not show |

**The script of 275022 reports every failed call, and reported that one.** It breaks no promise. A second worker had just joined a cluster of one, and the first was killed 0.3 s after the copying of its files began.
A read then failed with 1 and named a file whose only holder was down, as [the promises](../docs/reference/promises.md) say it does. One of two workers is not a minority. The next read, under a second later, was right.

Of the audit's 145 cases, 144 held. The other showed bug 137, which is open and breaks B4 and 4.2. The Spark cases used this binary with the jars of `aac84811`, so they did not cover [the plug-in's last fix](bugs/spark-filter-across-time-zones.md).
Not run: the audit's Rust tests (bugs 11, 28, 33 and 107), the fuzzers, the other episodes, `--plant`, and the separate scripts for S3, Python, and full or slow disks.

## 2027-01-02: `f4aef54e`

The check was repeated after the fix of [bug 481](bugs/drain-during-a-fetch.md). Drains had 15 times their usual weight among the random faults, and damaged replicas 10 times. Every worker had 64 MiB and one core. Each seed ran once.
No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap.

| Seed | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Drains | Faults that damaged replicas | Peak MiB | Broken promises |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 276001 | 3 | No | `storm`, `chaos`, `bare-resize` | 1,694 | 613 | 587 | 36 | 0 | 10 | 47.8 | None |
| 276002 | 5 | Yes | `storm`, `chaos`, `moving-replicas` | 2,088 | 760 | 733 | 29 | 5 | 1 | 48.5 | None |
| 276003 | 15 | No | `storm`, `chaos`, `moving-replicas` | 2,725 | 984 | 1,006 | 37 | 7 | 2 | 48.3 | None |

One failure of 276003 was excused, because three workers were away. The checker drains no worker of a cluster of three or fewer, so these runs hardly reach that fix. Its entry describes the random runs that do.
Not run: the audit's cases, the fuzzers, the other episodes, `--old`, `--plant`, and the separate scripts.

## 2027-01-08: the safe defaults of 0.3.0

Someone who wrote none of these changes checked them. No data was lost, no answer was wrong, no call hung, and no worker exceeded its cap. One `recover` succeeded with a stale table, as described below.

### What changed in the promises since `ab45ad54`

| Promise | Change | Verdict |
|---|---|---|
| 1.1 | A file is judged by its change time. Copies on several machines must be equal, and the clocks must agree | Stronger for one file system. For copies, the list of assumptions still says that clocks need not agree |
| 2.1, 2.3, 2.4, 2.7, 4.18, 5.1, 5.4, 6.1 | Kernels as failure domains, no founding unasked, no half-replaced folder, shares, late retries, outcomes, and other local users | Stronger |
| 2.2 | `recover` fails if the missing folders could have a later save | Stronger, but it claimed too much, and was corrected |
| 4.3 | A job may fail at its bound while every disk destroys runs | Weaker on paper: what is left of bug 383 became a stated limit. Its test is still expected to fail |
| 4.21 | Joins and drains need three workers before and after, and a drain may be refused | Narrower, on purpose |
| Assumptions | A store implements `ListMultipartUploads`, if a folder is removed and written again under a running client | A new assumption |

### The histories

The builds were lightly optimized, with debug assertions. Workers had 64 MiB and one core. Other work kept the machine's load between 40 and 200, and at 1,700 during the first run. Each seed ran once.

| Seed | Commit | Workers | TLS | Run | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Reported |
|---|---|---|---|---|---|---|---|---|---|---|
| 310801 | `98fae07b` | 5 | Yes | `--old` with 0.2.1, `storm` | 524 | 195 | 169 | 35 | 48.1 | Nothing |
| 310802 | `40e20012` | 5 | No | `storm`, `chaos`, and ten scripts of membership and exports | 3,102 | 1,010 | 926 | 68 | 56.3 | 5 refusals |
| 310803 | `40e20012` | 7 | Yes | `storm`, `lasting`, `rolling`, `outage`, `bare-restart`, and six scripts | 4,066 | 1,255 | 1,223 | 66 | 54.4 | 9 refusals |
| 310804 | `8ddfcb79` | 5 | No | `crowd`, `full-queue`, `slow-links`, `unequal-cores`, the hung mounts | 2,289 | 776 | 670 | 23 | 61.3 | Nothing |
| 310805 | `8ddfcb79` | 5 | Yes | `--old`, `storm`, `chaos`, `founders` | 2,338 | 705 | 818 | 51 | 51.0 | 5 refusals |
| 310806 | `8ddfcb79` | 5 | Yes | `--old`, `storm`, `founders` | 714 | 282 | 211 | 28 | 48.3 | Nothing |
| 310807 | `8ddfcb79` | 3 | No | `storm`, `chaos`, `bare-resize` | 333 | 131 | 108 | 43 | 49.3 | Nothing |
| 310808 | `79f80ee9` | 5 | Yes | `--old`, `storm`, `founders` | 1,697 | 577 | 574 | 25 | 53.3 | Nothing |
| 310809 | `79f80ee9` | 5 | No | `crash-loop` | 97 | 36 | 38 | 14 | 47.9 | Nothing |

The checker counted the 19 refusals as breaches of 1.8 and 4.1. Each was of a prepared INSERT without parameters that ran as an update, which the gateway now refuses on purpose, and none inserted a row.
From 310806 on, the client runs that statement as a query, and it must succeed.

The check of 5.4 is new. Before the upgrade of 310805, release 0.2.1 showed 22 killed exports as succeeded with an empty folder. The new code showed none in any run. `--plant` found all 34 errors in the history of 310806.

After the storm of 310805, jobs ran about ten times as slowly for 70 s with every worker up. The cluster of 310804 was as slow in that minute, so the machine's load is the likely cause, but that was not shown.

Not run: `upgrade` to the next release, `bare-reboot`, the fuzzers, S3, Spark, Python, and full or slow disks.

### An operator's mistakes, with real workers

| Trial | Result |
|---|---|
| 12 rounds of four `cluster init` at once with random lists, while one is killed and a worker is restarted, paused or emptied | One cluster each time |
| 10 first `cluster up` killed within 0.3 s, and repeated with more workers | One cluster each time |
| Three of five workers emptied, the other two off, and `cluster init` with one address | **A second cluster, which confirmed a save.** The client went on without the silent peers. It now does so only if the user lists at least three workers, who outnumber those peers. That case remains |
| The same with the two members on, or with every address listed | Nothing was founded |
| `cluster up` without `workers/`, two of its three folders, `cluster.json` or the key | Nothing was founded, and the table was there once the folders were back |
| A third worker for a cluster of two, and five drains at once in a cluster of five | The worker was refused, and so were three of the drains |
| A drain with all three replicas corrupt, and a holder killed during it | The folder was left empty, and the answer was right |
| Clusters that 0.2.0 and 0.2.1 grew from one, then a backup of the first worker, beside the others or alone with `--peers` | They opened, and the backup never led |
| A cluster of one from 0.2.1, whose `--peers` has another name for itself | **It waited until it was started without that flag.** 0.2.1 opened it. The upgrade steps now say so |
| A drain of one of two workers that 0.2.1 left open | It did not end, and saves still worked. The upgrade steps now say so |
| `recover` from one worker of three, whose other two shared a machine, admitted a fourth and saved while it was off | **Code 0 with the old table.** That folder cannot be told from one that 2.2 promises to recover. It takes the loss of two machines. Six other choices of folders were judged rightly |
| All workers on one kernel, while one is down under a former domain's name, as after an upgrade or a reboot | **A query fails after 60 s,** because its result waits for a second domain. It succeeds once that worker is back. This [has since been fixed](kernel-failure-domains.md) |
| Another user lists, drops or founds, on new and upgraded local clusters | All refused, and no file could be read |

## 2027-01-08: removed members, copies of runs, joins and elastic workers

The check began on `d5064e0d`, and was repeated on `3df74543`, which has its fixes. All of it ran on eight cores of a busy machine, with the data folders in memory.

### Holders that stopped together lost a confirmed save

Promise 4.20 says that a worker which gets SIGTERM waits until each of its files has a holder that stays. On real workers, three of seven got SIGTERM and never returned, and tables could no longer be read.
Four rounds with the leader first, under a stream of inserts, had passed. Reading the code suggested the order that failed.

| Gap | Seen | Fix |
|---|---|---|
| A new leader counted a holder that had left under the old one as staying, and released the other two | On real workers, in the second round with the leader last | Only a holder that has reported to this leader counts |
| SIGTERM did not wake repair. In an idle cluster all three waited out their 25 s, and nothing was copied | On real workers, at the first try | The leader wakes repair while a file is about to vanish. They now exit in about 1 s |
| A holder that had crashed counted as staying until it was declared dead | In a scenario test | One that has been silent for 1 s does not count. A crash within that second is still missed |
| Beside a job, the copy was throttled to a tenth, because its target saw three live sources | In a scenario test | The leader names those files to the target |

The inserts hid the second gap, because each job that ends wakes repair. So test an idle cluster too. Each gap has a test in `stops.rs` that fails without the fixes, and 21 rounds on real workers then lost nothing.

Two other fixes for the throttle were considered, and not built. Releasing all holders but one would make the fetch urgent, but would give up the replicas that cover a corrupt page. Hurrying every move from a live holder would also hurry rebalancing.

**Not fixed.** Of five members with a table of four replicas, two that died were not removed, because nobody could take their replicas. That loses nothing, but they count against the majority until a worker joins. deploying.md now says so.

### The histories

The episode `removed-and-back` is new. Every run ends with `power-cut`.

| Seed | Commit | Workers | Episodes besides `removed-and-back` | Calls | Answers compared | Writes confirmed | Faults | Peak MiB | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 30801 | `d5064e0d` | 5 | None | 5,255 | 1,638 | 1,752 | 22 | 45.1 | 2.1, seven times. See below |
| 30801 | `d5064e0d` | 5 | None | 4,745 | 1,525 | 1,568 | 18 | 43.7 | Nothing |
| 30811 | `d5064e0d` | 7 | `storm`, `chaos`, `rolling`, both elastic ones | 7,119 | 2,023 | 2,406 | 94 | 44.5 | Nothing |
| 30816 | `3df74543` | 5, with TLS | The same, `outage`, `moving-replicas` | 5,325 | 1,705 | 1,676 | 72 | 44.5 | Nothing |
| 30820 | `3df74543` | 3 | `storm`, `rolling` | 5,681 | 1,791 | 1,775 | 73 | 42.7 | Nothing |

In the first run, the recorder looked for an insert's replicas only in the founders' folders, and not in those of the new episode's replacements. It now looks in both, and the seed was run again.
`--plant` found all 34 errors in the history of 30816.

### Other trials

| Trial | Result |
|---|---|
| Seven members replaced several times over during inserts, beside one elastic worker that knew only the founders | Every confirmed insert was there once, and that worker stayed up |
| Eight members shrunk to four, a power cut, and all four removed workers back at once | Nothing was lost. `recover` was complete with and without the removed workers' folders |
| A dead member has the only intact replicas | It stayed, and the tables were whole once it returned |
| Removed workers have the only intact replicas | The tables were whole 20 s after they rejoined |
| A worker returns at about the moment of its removal, five times | Nothing was lost |
| 254 jobs of 21 queries, with skewed FULL, anti and mark joins, hot window partitions, sampled sorts and rollups. In 188, workers or the leader were killed, paused or stopped, or executors killed. Some lost all elastic workers, or had bits flipped in runs that were about to move | All equalled DuckDB's answer, and none hung. The logs and reports show splits at run time, and 92 redirects that readers followed |
| `cluster up` with 12 elastic workers, all killed with the leader, four times. Then two members removed, `cluster down` and `cluster up` | Exact, and every worker came back |
| 56 jobs on three workers of 64 MiB, with output and mostly input in S3, beside large plans that recalled the loan at least 26 times | Exact. The sampled peak was 60.5 MiB on `d5064e0d`, and 52.6 MiB in ten jobs with the smaller loan of `3df74543` |

Not run: full, slow or hung disks, the loss of unsynced data, cgroups, upgrades, Spark, Python, faults of S3, the wait of five minutes, removals among shared failure domains, jobs of over 36 million rows, and more than 17 workers.

## 2027-01-09: the fixes of 0.3.1

Two independent model testers recorded clients under kills, pauses, cuts, restarts, and old and empty disks, with a checker that shares no code with the project's.

| Seeds | Commit | Rolling upgrades from 0.3.0 | Calls | Faults of the cluster | Faults of clients |
|---|---|---|---|---|---|
| 9901 to 9905 | `62872ef7` | 3 | 27,827 | 316, with the steps of upgrades | 2,578 |
| 11001 to 11003 | `43c780ad` | 1 | 9,326 | 72 | 736 |

Neither record has lost data, a wrong row or a double write. The checker flagged 24 retries. Nineteen are the documented refusal of a query that replaces its own table, four came from clients of 0.3.0, and one
exited with 4 and then succeeded. It found 319 of 324 planted errors, and a mistake in the recorder left 94 reads of the first group unchecked.

Beside the records, the first tester found [bug 1420](bugs/1420-an-export-mixes-two-builds.md), and the second [bug 1425](bugs/1425-a-refused-replacement-and-its-twin.md). Three leads were not traced. Ctrl-C of a twin that was just starting gave 1 while the other published. Five queries of a client of 0.3.0 on newer workers
or tables gave an answer that neither release gives alone, which has [since been traced](release-0.4.md#answers-that-neither-release-gives) as far as it can be. After brief TCP resets, some calls with a leader timeout of 12 s exited with 4 on a healthy cluster.

A third tester opened 215 tables of 0.3.0 and 117 of 0.2.1, with 61 types, on `62872ef7`. Their names, types and values were the same after the upgrade and `cluster finalize`, and no retry of an old request wrote again.

# Long runs of the audit

These are the results of running [the audit](audit.md) for minutes at a time, newest first.
[Its README](../tools/audit/README.md#what-the-audit-leaves-out) says what it leaves out.

## The distributed audit on one machine, and the cause of its late calls

`one_machine.py` ran `19ba9ed9` as 14 machines of four workers of 64 MiB, with TLS. Other work kept the load of the 32 cores
near 200, so a worker had a fraction of a core. For lack of disk, the two large queries were cut to 8 million of their 128 million scans, and to a fifth of their string's length.
The limit of 150 s was not changed. **Every answer was exact and no write was lost.**

| Seed | Round | Faults | Calls | Answers compared | Peak MiB | Longest call | Violations |
|---|---|---|---|---|---|---|---|
| 270511 | `calm`, with the whole large queries | 0 | 730 | 390 | 63.1 | 20 s | None |
| 270513 | `storm` | 260 | 3,323 | 1,960 | 61.1 | 75 s | None |
| 270513 | The same storm on 0.2.0 | 266 | 4,048 | 2,289 | 66.0 | 94 s | Two workers exceeded their cap |
| 270514 | `upgrade` from 0.2.0, finalized | 153 | 3,894 | 1,728 | 62.1 | 249 s | 305 jobs were refused for a full queue (bugs 112 and 143). One call was late |
| 270515 | `slow-links` | 5 | 2,681 | 1,261 | 61.0 | 94 s | A leader at 8 Mbit/s declared 41 workers dead in 15 s (bug 144). Two more slowed leaders were replaced within 5 s |
| 270516 | `storm` on five workers, with a crowd of 50 | 60 | 1,965 | 1,749 | 58.0 | 222 s | Six calls were late. They began before the storm, and ended within 16 s of its last fault |

Seed 270512, a storm with 32 million scans, was stopped after 140 s of faults because it took too much disk. Three calls had by then run for 140 to 148 s.

**Calls are late in a storm without bug 28.** Of the calls of over 50 s in storm 270513, each met 22 to 43 losses of 18 to 31 different workers, and no worker was lost more than
three times. To separate the causes, one query of nine stages ran on 56 workers with `--network-rate 400KB` and `--merge-on-reducers`, while one worker was restarted every 1.5 s:

| The worker that restarts | 0.2.0 | `19ba9ed9` |
|---|---|---|
| None | 25 s | 28 s |
| Always the same, for up to 90 s (bug 28) | 94 s | 28 s |
| Each worker once, for 85 s | 90 s | 91 s |
| Each in turn, without end | Not run | 293 s, after 191 restarts and 44 exclusions |

A run has one copy, and each task of a shuffle reads from every worker. So a late loss costs tasks in every earlier stage, one stage after another, and the next loss comes before they have
ended. The job stays at 98% until the faults pause, or until enough workers have been lost twice and are excluded. That fits the 21 late calls below, which all ended within 40 s of their
last fault, but their records were not kept. It is within the bound of 4.3, and **still breaks the audit's limit**. On 24 or 32 workers, a job of under 7 s ended despite such restarts.
This is [bug 152](bugs/workers-that-restart-in-turn.md), which has a test on virtual time.

## The code of 0.2.0, on 28 separate machines

We repeated [the first distributed audit](#on-14-separate-machines-before-the-release-of-020) on `7fb11ce8`, with new inputs, queries and seeds. Two sets of 14 machines
ran side by side for 19 minutes. Each had a cluster of 56 workers of 64 MiB, one of five workers of 256 MiB, and two more machines for the clients.

| Set | Round and seed | Build | Faults | Also |
|---|---|---|---|---|
| First | `storm` 21 and 22 | With overflow checks | 1,064 | 32 power cuts and 46 partitions are among them |
| First | `calm` 23 and 24 | With overflow checks | 1 | A power cut under saves, `recover`, and a restart |
| Second | `rollback` 31 | With overflow checks | 184 | Every worker was upgraded and then rolled back |
| Second | `slow` 32 and `hung` 33 | With overflow checks | 14 | A crowd in each, of 150 clients on the large cluster and 50 on the small one |
| Second | `storm` 34 | Release | 186 | A third crowd |
| Second | `upgrade` 35 | Release | 131 | The upgrade was finalized |
| Second | `calm` 36, on new clusters | Release | 1 | A power cut under saves, and `recover` |

**All 22,442 answers were exact,** and no write was lost, of which the ledger and Delta tables alone had 7,519 confirmed. The peaks were 60.3 and 220.5 MiB. Of the 41,568 calls, 235 came
through Spark. To test the checker, we planted eight errors in a copy of the records, and it reported all eight.

**Late calls were followed to their end this time.** Twenty-one took over 150 s, and all of them succeeded. The longest took 431 s, and none ended more than 40 s after the last fault that it met.
For this run the checker only counted such calls. A review found that looser than before, so they are violations again, and these 21 are open findings.

The checker's reports, and what we found by reading the records, led to changes in the documents only:

- **A full queue.** No accepted job failed in a crowd, which the first audit had seen. But in one of the three crowds of 150, eleven ordinary jobs were refused at about 90 open jobs
  and 1.4 MiB of plans. A query with 900 sums was refused beside only ten jobs. Once, that refusal followed an unanswered try, and the client rightly exited with 4.
- **Restarts during an upgrade often took about 9 s,** and rarely took that long in a storm with one release. By our reading of the code, each worker's release is part of the membership,
  so an upgrade voids the restart markers, and a restarted worker then waits 8 s for any silent member. The audit does not wait for `/readyz`, so 15 of 56 workers were once away together, and two reads failed for lack of a replica. Five more calls
  failed in that way during a partition or a power cut of every machine.
- **Twelve silent workers were still not shown as down after 5.0 to 6.8 s,** where 4.4 says 5 s. Each spanned a change of leader, near a partition or a power cut. We did not trace them.
- **A leader behind a link of 30 Mbit/s** kept the leadership for all 30 s, and had up to 13 workers marked as down. Three calls of `cluster status` gave up after their 5 s.
  Leaders with a slow processor, a slow disk or a hung disk were all replaced.
- **`recover` exited with 1 in all ten tries after the storms,** in which logs had been damaged and had healed. It exited with 0 in all ten on new clusters. The tables that we read were whole in all twenty.

On one machine, the same commit ran every query of the catalog but the two large ones. None differed from DuckDB, and twelve hostile ones failed or were refused with a cause. With workers beside
Spark's executors, 30 queries were exact through 21 more faults. Of 100 concurrent Delta appends, none was lost on a disk or behind a proxy that makes conditional writes atomic.

## A million simulated clusters

Seeds 3,000,000 to 4,000,018 of [the simulator](../tools/sim) ran at `00864f46`, in five minutes on 188 cores. They had 9.4 million successful jobs, 2.3 million elections and
440,000 power losses in 49 million virtual seconds. **One failed:** a drain left a result with one replica. That is fixed, and the million was not run again. About 110,000 further seeds passed after the fix.

Over a million other seeds ran on the commits just before, and [their findings](bugs/early-simulator.md) are fixed too, with one exception. Seed 1048200, at an earlier commit, broke links of
344 of 1,000 workers for good. Each broken link is found by a timeout, and near the end of a job they are found one at a time. The jobs kept advancing, but the run exceeded the simulator's bound
of 300 s. Seed 2430350, with 193 workers and lasting broken links, still exceeds it, and was not traced. The promised bound is over 15 minutes.

## On 14 separate machines, before the release of 0.2.0

The audit's episodes give a few faults a minute, so a thousand would have taken hours. In the distributed audit, each
machine follows a seeded schedule, and faults overlap. One cluster of 56 workers of 64 MiB and one of five workers of 256 MiB shared the machines for 25 minutes. They ran
`305de452` for a rolling upgrade, `609f8eb4` for one storm, and `4164ffbe` for the rest, with overflow checks on.

There were 1,122 faults, with 33 power cuts, 46 partitions and 239 bit flips among them. **All 14,122 answers were exact,** and the peaks were 61.9 and 222.7 MiB. It found these problems:

- With 150 clients at once, one ordinary job failed because its task could have only 22.9 MiB.
- Workers behind a saturated link of 8 or 30 Mbit/s were declared dead again and again. Among five workers, a leader behind such a link was not replaced within 30 s.
  All four leaders with a slow processor were marked slow within 3 s, and replaced.
- `recover` exited with 1 because of an old `quarantine/`, although every table was whole.
- On one machine, a bit that was flipped in a staged export was published unnoticed.

Two confirmed Delta commits were lost, and we first suspected the commit protocol. But `s3s-fs` tests `If-None-Match` first and renames the object later. Of 100 concurrent appends,
it lost five. Behind a proxy that ran conditional writes one at a time it lost none, and neither did a disk. The audit also gave up on 25 calls after 150 or 240 s
of continuous faults, which is well within the promised bound, and did not follow those jobs to their end.

## With the new row format, joins and output by the workers

Two soaks and ten scenarios ran `2abbe412` for 11 minutes, with overflow checks on. They shared eight cores of a busy machine, four
at a time. **All 8,670 answers were exact, no saved data was lost, and no worker exceeded its cap.** There was one violation, described below.

| Soak | 941 | 942 |
|---|---|---|
| Workers of 64 MiB | 5, with TLS, a gateway and S3 | 7, in cgroups |
| Flags besides `--strings-and-doubles --rows 500000 --writers 2` | `--pipelines --exports` | `--aggregates --merge-on-reducers --hostile --slow-workers` |
| Episodes, and faults | 46, 84 | 37, 433, of which 324 killed executors |
| Calls by clients | 5,902 | 7,641 |
| Jobs that succeeded | 331 | 127 |
| Answers compared with the reference | 3,408 | 4,227 |
| Peak of a worker with its executors, MiB | 54.6 | 55.0 |
| Longest call, seconds | 38 | 50 |
| **Violations** | **1** | **0** |

| Scenario | Seed | What it checks | Faults | Successful `run` commands | Answers |
|---|---|---|---|---|---|
| `commits` | 943 | 905 inserts, `CREATE TABLE AS`, Delta commits and replaced partitions. 73 of the faults killed a client | 88 | 1,487 | 289 |
| `restarts` | 944 | Restarts in a bare majority, and old disks | 57 | 65 | 203 |
| `recover` | 945 | 80 recoveries, each without one machine | Not counted | 93 | 240 |
| `unsuitable` | 946 | Workers that may not read the input, or have less memory | 36 | 18 | 18 |
| `rebalancing` | 947 | A second fault while replicas move | 16 | 83 | 157 |
| `evictions` | 948 | Damaged runs on workers of 256 MiB, whose peak was 195.3 | 15 | 21 | 21 |
| `pipelines` | 949 | Joins, unions and percentiles on hot values. Two flipped bits reached a temporary file | 24 | 20 | 20 |
| `splits` | 950 | Losses after a task has been split | 29 | 25 | 25 |
| `outliers` | 951 | Values outside the planner's sample | 10 | 60 | 60 |
| `overload` | 952 | 40 workers with links of 300 KB/s. None was lost, excluded or called slow | 0 | 2 | 2 |

**The violation was fixed afterwards,** by treating such a death as a kill from outside. The audit has not been repeated since. When all five workers' process groups got SIGTERM, one executor died of it, and that was reported as a
crash of its task. An executor ignores the signal only once it has started, so this one was probably just starting. The task would be retried, but
the same race on two workers would fail its job. The job in question was later cancelled.

**Before that commit,** five soaks (seeds 901 to 905) and all of the scenarios ran on the commits from `cec48053` on. They found no wrong
answer, and three bugs, which are fixed and are the last three in [bugs/early-audit.md](bugs/early-audit.md). These results led to no change in the code:

- `rebalancing` failed with seed 923. A worker that came back after repair got 14 replicas, where the mean was 26. Every file had
  its three. The leader planned only those 14 moves, apparently because no other file suited the worker's copysets.
  [Sizing](../docs/operations/sizing.md) had promised the mean, and now states that limit.
- In seed 904, percentiles of 6 million rows outgrew the disks of 2 GiB. One request was refused twice and one failed, each with the right cause.
- Of 2,200 random queries with new seeds, one differed from DuckDB (seed 7700512). DuckDB puts a time 9 ns before 1970 on the first of
  January, so Tidewater was right. Three percentiles with keys of 64 KiB failed in tasks of 2 MiB, and asked for more memory.
- Each of these was tried once with a script that was not kept, and every answer was exact: a list of 64,000 files under losses and restarts,
  a dimension with corrupt replicas, and three jobs and an upload at once on the 40 slow links.

## With prefetching, redirects and slow workers

Five soaks ran on one shared machine of 32 cores, with overflow checks on. Seeds 404 and 405 ran `4417d37`. The others ran
`bc5f0bd` with the changes of `4beddb9` and `e063d5a`, which is the same engine. All had `--prefetch` and `--strings-and-doubles`.

| Seed | 401 | 402 | 403 | 404 | 405 |
|---|---|---|---|---|---|
| Workers of 64 MiB | 5, in cgroups | 7 | 5, in cgroups | 7, in cgroups | 5, with TLS, a gateway and S3 |
| `--hostile` and `--merge-on-reducers` | Yes | No | No | Yes | No |
| Millions of rows in a job | 2 | 2 | 6 | 2 | 1 |
| Episodes of faults | 16 | 20 | 7 | 22 | 17 |
| Calls by clients | 3,023 | 3,280 | 2,041 | 3,889 | 3,058 |
| Jobs that succeeded | 138 | 227 | 48 | 273 | 394 |
| Answers compared with the reference, all exact | 1,573 | 1,605 | 844 | 1,774 | 1,561 |
| Transfers that read prefetched data | 2,537 | 4,895 | 2,245 | 7,086 | 6,169 |
| Redirects that a task followed | 0 | 2 | 0 | 2 | 0 |
| Links or processors slowed | 0 | 18 | 7 | 18 | 0 |
| Times that a worker was called slow | 0 | 13 | 5 | 13 | 0 |
| Peak of a worker with its executors, MiB | 58.9 | 49.3 | 53.2 | 58.0 | 43.6 |
| Longest call, seconds | 32 | 24 | 134 | 29 | 24 |
| **Violations** | **0** | **0** | **0** | **0** | **0** |

The soaks' tasks are too short to meet many redirects. So 49 more jobs ran by hand on five workers with links of 10 MB/s, and in
each a worker was killed after the map. They had string keys, distinct strings and sums of doubles, on 9 million rows. Tasks
followed 21 redirects, and every answer equalled DuckDB's. This version has not been audited on separate machines.

After a change to the planner, two more soaks of five minutes ran `a3f7a59` with `--hostile`, `--prefetch`, `--strings-and-doubles` and
`--slow-workers`: seed 406 on five workers in cgroups with `--merge-on-reducers`, and seed 407 on seven. In 43 episodes and 8,581 calls,
714 jobs succeeded, all 3,937 answers were exact, the highest peak was 58.6 MiB and there was **no violation**, but neither cluster was
large enough to reach the planner's new limit of 16 workers for prefetching.

After fixes to the reduce-side merge and to the planner's use of disk speeds, two soaks of four minutes ran `3f454c2` with `--hostile`,
`--strings-and-doubles` and `--slow-workers`: seed 408 on five workers in cgroups with `--merge-on-reducers`, and seed 409 on seven with
`--prefetch`. In 36 episodes and 7,458 calls, 617 jobs succeeded, all 3,396 answers were exact, the highest peak was 59.0 MiB and there
was **no violation**.

## With tasks in child processes

Five soaks ran on one machine of 32 cores, at a load average of up to 140, with overflow checks on. Seeds 301 to 303 ran
`c0c020a` with the changes of `742eef9` and `86738e7`, and seeds 304 and 305 ran `ddf8a7b`. The 20 tests of the audit passed on
`ddf8a7b`, with no fault left out.

| Seed | 301 | 302 | 303 | 304 | 305 |
|---|---|---|---|---|---|
| Workers of 64 MiB | 5, in cgroups | 7, with TLS, a gateway and S3 | 7 | 5, in cgroups | 9, with TLS |
| Reduce-side merge forced | Yes | No | Yes | No | Yes |
| Minutes, and episodes of faults | 4, 21 | 4, 20 | 4, 15 | 3, 5 | 3, 13 |
| Calls by clients | 4,023 | 2,565 | 3,249 | 2,120 | 1,191 |
| Rollups that succeeded | 200 | 248 | 102 | 47 | 55 |
| Answers compared with the reference, all exact | 1,892 | 1,269 | 1,586 | 1,035 | 589 |
| Queries that crashed their tasks and failed | 143 | 0 | 99 | 31 | 0 |
| Endless queries that were cancelled | 55 | 0 | 35 | 13 | 0 |
| Executors killed | 199 | 0 | 203 | 185 | 0 |
| Peak of a worker with its executors, MiB | 57.5 | 39.8 | 57.9 | 57.3 | 36.8 |
| Longest call, seconds | 10 | 26 | 18 | 61 | 22 |
| **Violations** | **0** | **0** | **0** | **0** | **0** |

The peaks are samples, so only the runs in cgroups would show a peak shorter than 20 ms. This version has not been audited on
separate machines.

## Before that

Both audits are of `74383c9`. The clusters were encrypted, and clients came by the command line and by Flight SQL. Jobs
read a table, shared files or S3, wrote to tables, folders or S3, and had compressed runs and plain ones by turns.

| | On 21 separate machines | On one machine |
|---|---|---|
| Workers, of 64 MiB and one core | 21, on a VM each | 5 (in cgroups), 7, 9 and 21, with a namespace and a file system each |
| Time | 10 minutes | 4 soaks of 7 or 8 minutes, side by side on 32 cores |
| Calls by clients | 1,818 | 21,398 |
| Of those, queries by Flight SQL, and exports to S3 | 93, 90 | 678, 655 |
| Jobs that succeeded, not counting Flight SQL's | 309 | 2,510 |
| Jobs cancelled, or failed for a cause that the faults explain | 15 | 216 |
| Answers compared with the reference | 639, all exact | 10,737, all exact |
| Episodes of faults | 16 | 125 |
| Workers killed, paused, sent SIGTERM, powered off | 10, 13, 32, 43 | 20, 67, 97, 53 |
| Workers partitioned, cut off one way, from one peer, from everyone | 10, 20, 0, 0 | 8, 12, 10, 10 |
| Disks full, old, empty | 2, 2, 1 | 59, 11, 12 |
| Disks slow, hung, with flipped bits, with a corrupt log | None | 14, 9, 12, 9 |
| Workers joined, drained, removed | 0, 1, 0 | 10, 17, 5 |
| Highest `VmHWM` | 54.2 MiB | 42.9 MiB |
| Longest call | 25 s | 44 s |
| **Violations** | **None** | **None by the system.** One was reported, for a partition that the audit had failed to make |

**On the separate machines,** the audit's own jobs had a million rows each, since its clients shared one core. So another
client kept the workers busy throughout, with 99 rollups of 40 million rows. All succeeded, and 97 were read back, exact;
the other two reads met the loss of all three holders. All 21 machines lost power twice, each time within 2 s of a
confirmed save, and the second time one came back with an old disk. Afterwards, three rollups of 300 million rows ran at
once, through one more power cut of one machine, and were exact. `VmHWM` was read from `/proc` ten times a second. Faults
there were held for set times, of 10 to 29 s.

**On one machine,** the seeds were 103 and 201 to 203, and the 19 tests of the audit passed beside them, with no fault left
out. The one report, from seed 202, is [explained in the journal](audit.md#where-the-audit-itself-was-wrong). With
the audit corrected, that seed broke no promise in 32 episodes, but ran out of time just before the one at fault. An episode
of that kind was then played alone, and passed. Neither is in the table.

**Before that commit,** the same workload found three bugs: a late retry that was told of zero rows and copies, a slow
scrub of a damaged disk, and a gateway that gave up releasing a result. They are fixed, and are in
[bugs/early-audit.md](bugs/early-audit.md) with the four that earlier audits found.

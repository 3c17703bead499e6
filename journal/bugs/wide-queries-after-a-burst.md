# Wide queries after a burst of jobs took a small worker over its cap

Bug 234. It was found by [the history checker](../promise-checks.md) with seed 271302.

**How it showed.** 52 rollups were submitted at once to workers of 64 MiB, and two queries of 900 sums followed. With no fault, the leader and its executor took 65 to 68 MiB in six of six runs on
three workers, and two of three runs on five workers exceeded the cap too. Without the rollups the peak was 56 MiB. The calls succeeded. That breaks promise 3.1.

**Cause.** A worker holds the log's latest snapshot in memory, and the entries since. A snapshot that was taken during the burst had 3.9 MiB of plans. The next one was due only
after as many bytes of new entries, so the leader also kept 2.3 MiB of those. Plans take memory from the tasks only while their jobs are open, so no budget covered these 6 MiB
afterwards. 0.2.0 has the same rule, but most of its 52 rollups failed, so its snapshot stayed small. Fragmentation was about 1 MiB.

Without those 6 MiB the leader still took 62 to 65 MiB, because 22 MiB of code were resident beside a task near its limit. That is the cause of [bug 221](flood-beside-a-wide-query.md).

**Fix.** The control plane tells consensus by how much the open plans have shrunk since the latest snapshot. Those bytes count as entries do towards the next snapshot, and no longer
raise its threshold. So the log shrinks as the jobs end. Plans of up to 205 KiB in all are left out, because the worker's own budget always has room for them. With both fixes the case took
55.4 to 61.1 MiB in 24 runs on a busy machine, and an idle worker keeps 7 MiB after the burst, where it kept 12.

This does not explain [the one high peak of a flooded leader](no-margin-for-code.md#an-encrypted-leader-in-a-flood). That test runs one job at a time, so its snapshots are small.

**Test.** `the_log_does_not_keep_the_plans_of_jobs_that_have_ended` in `crates/control/control/tests/scenarios/lists.rs`, and
`wide_queries_after_a_burst_of_rollups_leave_the_workers_within_their_cap` in `tools/reproductions/history_cases.py`.

A first version counted the smallest plans too. That moved the snapshots in the simulator, and seed 96 of `many_lasting_broken_links_are_found_together` then took 314 s against a limit of 300 s,
where it takes 208 s. Of 400 seeds, two were slow with that version, and none is without it. Why those two were slow was not traced. The version that was kept leaves the messages of all 400 as they were.

**Cost.** A few more snapshots while a long queue empties. Each frees at least as many bytes as remained of the last one. No format changes.
With 160 rollups from 40 clients, each worker rewrote its log 8 times, and not 5, and wrote 8.4 MiB for that, and not 5.7.

**Other bursts.** Someone other than the author ran each of these once on three workers, followed by two wide queries. Every call succeeded.

| Burst | Cap, MiB | Peak, MiB |
|---|---|---|
| 52 rollups, with the leader paused for 8 s, or a follower for 10 s | 64 | 53.2, 53.4 |
| 150 inserts | 64 | 50.0 |
| 24 queries of 300 sums | 64 | 55.0 |
| 52 rollups, without TLS and with it | 48 | 40.3, 41.0 |
| 52 rollups with TLS | 64 | 50.1 |
| 30 rollups beside a full catalog, before the fix of [bug 246](full-catalog-beside-a-wide-query.md) | 64 | **64.4** |

The episode `full-queue` alone, with seed 271302 and five workers, took 52.9 MiB and broke no promise.

# Leads about members, storage and the simulator

Each of these was seen once, or suspected from reading. A model fixer tried them.

| Lead | Trial | Verdict |
|---|---|---|
| `table put` from `backups/day=…/tables/t` adds a column | Seven spellings of the path | The plain ones were fixed with bug 946. Options or `..` still added it: [bug 1154](bugs/backup-path-with-options.md), fixed |
| `table put` refuses a struct with a duration after an INSERT | A struct and an array of durations, two INSERTs, and both `table get` and `recover` | Not reproduced. Every value came back |
| A table named `_delta_log` | `recover`, then `table put` | Real, and it hid every other table: [bug 1153](bugs/recovered-table-named-like-a-marker.md), fixed |
| A paused client says "no majority" | Stopped while it awaited a reply | Real: [bug 1155](bugs/paused-client-found-no-majority.md), fixed |
| One "run is lost", and one INSERT's "it holds no replica" | See below | Not reproduced, and so not explained |

For the last, five workers ran for 200 s, and one was killed every 8 to 13 s. There were 2,157 INSERTs and 1,061 queries, which read a table while it was being replaced, updated and compacted.
Some clients were stopped for 18 or 33 s. Neither message appeared, every answer was right, and the table had exactly the confirmed INSERTs. Only stopped clients failed, 18 times, and each was told to run again.
The trial had no shuffle in passes. Two fixed bugs gave these messages: [replicas that a restored worker had yet to fetch](bugs/unfetched-replicas-were-counted.md), and
[workers that keep losing runs](bugs/workers-that-keep-losing-runs.md). The original logs are gone, so nothing shows that they were the cause.

## Seeds that passed because their draws changed

One stream of random numbers decides the workload and the network, so any new message gives a seed other jobs. The old draws were therefore sought in further seeds, with the same limits.

| Test | Further seeds | Over the limit | What they show |
|---|---|---|---|
| `many_lasting_broken_links_are_found_together`, once failed by 10 and 56 | 0 to 499 | One | Seed 230 took 269 s of 300, with the old pattern: [bug 1156](bugs/inner-merge-row-stayed-short.md), fixed. Seed 338 took 390 s |
| `copies_of_runs_keep_every_promise`, once failed by 670 | 1,000 to 6,999 | Four | Seeds 4167, 5623, 5895 and 6223 drew graphs of stages for three to seven workers, some of them lost |

The five seeds over the limit are [bug 1157](bugs/jobs-outlast-the-simulators-limits.md).

Seed 1962 also failed, by a fault of the simulated client. The leader gave up an upload just after one holder's disk was rolled back and another lost a replica. A real client then starts again, and the simulated one now does.

## `a_skipped_fsync_is_caught`

The planted bug skipped every fsync from the first start. So the power cut left whatever part of the founding the kernel had happened to write, and the test needs a cluster that answers afterwards.
A founder's log beside empty folders [does not come back](bugs/power-cut-during-init.md). That fits the one failure, which was not reproduced. The fsyncs are now skipped only after the set-up.

## A new lead

`a_worker_that_is_pinned_to_a_cluster_neither_founds_nor_serves_another` failed once on a busy machine: the worker with the wrong `--cluster-id` had not exited after 180 s. Its log was not kept.
The same steps then ran 3,076 times without a failure. The cause is unknown.

## Tests that changed

| Test | Change | Verdict |
|---|---|---|
| The models of consensus and control | `--replace-lost-disk` is off. Six tests and the older random ones turn it on, and a new random one gives it only after the faults | Stricter. It showed bug 1152 |
| The simulator | 1,500 new seeds run without the option until a worker has waited for 30 s, and with unmounted volumes. A planted bug shows that they notice an empty folder that vouches. The older seeds keep the option | Stricter |
| The simulator's drains | A lost file excuses an open drain only if a table lists it. A worker that was drained while it was down may keep no listed file | Stricter |
| The simulator's uploads | One that was given up starts again, twice at most, if faults left a file under two replicas | It passes in one more case, in which the refusal is required |
| `a_skipped_fsync_is_caught` | As above, with the same assertion | As strict |

Such a worker waits only if its folder is empty. Three ways to that or to a hang were examined:

| Guess | Finding |
|---|---|
| `cluster init` returns before the log is written | No. It needs the leader's reply, and a worker leads only after an entry of its term is durable |
| The worker hangs as it exits | Not in 828 repeats of the test's steps, at a load average of about 100 |
| Another test had drawn the same addresses | Possible: they were one of 65,024 random choices. The worker then waits for the port, `cluster init` finds the other test's cluster and exits with 0, and the folder stays empty |

The last gives the same symptom when it is staged, but nothing proves that it happened. Tests now reserve their addresses, and a failing test prints what its running processes have said.

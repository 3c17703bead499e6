# Bugs that the audit found

The tests are in `crates/programs/cli/tests/promises`, unless another place is given.

| Found by | What happened | Cause | Test |
|---|---|---|---|
| A soak that paused all five workers | A client with 20 s of patience was still waiting after 28 s. A reader in the same place ended with exit code 1, "no copy could be read", where 4 is promised | Transfers had only their own 15 s deadlines, and the client's patience began after those. A transfer now gives up when the renewal of its lease finds no majority, and holds its own fault back until a renewal has told which it was | `a_reader_that_loses_the_majority_half_way_says_so` |
| Flipped bits in every copy on one worker | Two copies that nobody read were still corrupt after 120 s | The scrub was held back twice: to 4 MiB/s, and by a rest of ten passes. A worker with 150 GB would have been read once in 4.5 days. It now rests for as long as a pass takes, which makes that 20 hours | `bits_flip_in_runs_and_tables` |
| A soak on a saturated disk | Damage was found within 27 s, but replacing 18 small copies took 130 s | While jobs run, repair rested nine times as long as its last fetch had taken. A small fetch on a busy disk is nearly all waiting, so repair was slowest on the machines under most strain. The rest is now also bounded by the file's size | `small_files_are_not_repaired_at_a_crawl_on_a_busy_disk`, in `crates/control/control` |
| A soak that drained the leader while two workers were dead | 7.7 s after they fell silent, and 4.7 s after they were declared dead, both were shown as joining | A new leader began with nobody dead, told every worker so, and declared the same deaths again a second later. It now holds to the last leader's word until the worker speaks | `a_new_leader_does_not_raise_the_dead`, in `crates/control/control` |
| A soak in which killed clients came back 80 to 110 s later | A retry of a job that had succeeded said "turned 0 rows into 0 rows" and "Saved as audit_0, in 0 copies", and its JSON agreed. The data was sound | Only the last 256 reports are kept, and an older job's was made up of zeros. The output's figures are now kept with the outcome, and the report says that the rest is `forgotten` | `a_job_whose_report_is_forgotten_still_says_what_it_saved`, in `crates/control/control` |
| Flipped bits in every copy on a worker that was keeping many exports | Eight copies were still corrupt after 120 s | A pass of the scrub had just found dozens of bad copies, and then rested for 50 s as if nothing were wrong. Copies that are newer than a pass wait for the next, which the stated bound of two passes had overlooked. A disk that shows damage is now read four times as fast, with no rest, until a pass finds none | `damage_that_a_reader_meets_ends_the_scrubs_rest`, in `crates/data/storage` |
| A soak that killed all seven workers during a download by Flight SQL | The result's three copies were still there 120 s after the end | The gateway tried to release a result, or to cancel an abandoned job, only for its patience. After a longer outage the result stayed 10 minutes, and the job would run to its end for nobody. It now gives up the query's place, and goes on trying | `a_job_that_is_abandoned_without_a_majority_is_cancelled_once_there_is_one`, in `tests/flight` |
| The scenario `commits`, which restarted all five workers during exports | The client waited until the cluster was back, and then exited with code 1, "no replica could be read". Nothing was lost, and `job wait` could finish the export | The client held its error back until a majority had answered, but did not try the file again. It now makes up to three attempts, each after a majority has answered | `an_export_continues_after_every_worker_has_restarted` |
| A soak with TLS, a gateway and S3 | Two tasks of healthy jobs crashed with "failed to allocate an alternative stack". Both jobs were exact, but the same crash on two workers fails a job | A new thread maps its stacks itself, so at the executor's limit the retained pages did not give way, and the panic counted as a crash. They are now released first, and such a panic counts as running out of memory | `spare_pages_give_way_to_any_allocation_that_needs_their_room`, in `crates/query/executor` |
| A soak that lost the majority during the first of a percentile's two jobs | After exit code 4, `--report` named the first job, and `job show` later said that it had succeeded, although no table had been saved | The report of the earlier job was written whole. It now keeps the id of the final job, as the message does | `a_statement_that_stops_in_an_earlier_job_reports_the_id_of_its_final_job`, in `tests/commands` |
| The simulator, with a delayed submission | A first try got no answer, its retry was refused, and the client exited with code 3, "nothing ran". The first try then arrived, ran and published | The client took any refusal as final. It now exits with code 4 if an earlier try of the change was sent and not answered, or timed out at the leader. Asking for the job would settle nothing, because the first try can arrive after any answer. Only a log entry that bars the try could, and that needs a new format | `a_refused_retry_leaves_the_outcome_unknown_while_the_first_try_can_still_arrive`, in `tests/commands` |
| 150 clients at once on workers of 64 MiB | An ordinary job failed because a task "needs more than the 22.9 MiB". On two workers, a join to 210,000 rows fails in the same way once 32 plans of 125 kB follow it | Open plans take their memory from every task, and the queue accepted 4 MiB of them whatever the open jobs needed. Retrying later cannot work, because the jobs that hold the memory may be queued behind this one, or be short of it too. The planner now states how much of other plans each job tolerates, with half of its spare memory as a margin, and a submission that exceeds any job's limit is refused. In that example 4 of the 32 are accepted, and the join succeeds | `a_crowd_of_jobs_does_not_take_the_memory_that_an_accepted_job_needs`, in `tests/commands` |
| Random queries | `GROUP BY CUBE ((k + 1) % 2, s)` is a syntax error | The parser library takes the parenthesis for the start of a list. A fix would have to rewrite the tokens before parsing, so `docs/reference/sql.md` gives the way round it instead | `grouping_sets.slt`, in `tests/slt` |

## Not fixed: heartbeats on a saturated link

With one machine's link cut to 8 Mbit/s, two of its four workers stayed dead for over 30 s, the others were declared dead four and six times, and none was marked slow.
At 30 Mbit/s, the leader of 56 workers declared 36 deaths in 9 s before it was marked slow and replaced. The leader of five was elected again after 5 s, and
was marked slow only 28 s after its first false verdict.

The cause is read from the logs and the code, because no packets were recorded. Heartbeats wait in the same queue as dozens of transfers, and 3 s without one,
or without an acknowledgement, is a death. A control connection is also closed after 3 s without progress. A death ends the session, which discards the worker's
symptoms and its trial, while a link needs two trials that themselves saturate it. The worker returns as healthy, and is given work again.
[The earlier measurements](../overload.md) with `--network-rate` showed no deaths even at 150 KB/s, where the queue was in the workers and not in the network.

| Option | Against |
|---|---|
| A longer death timeout | Every real death costs that much more, and some queue is always longer |
| Mark control packets with a priority | It helps only where the bottleneck honours the mark |
| Count repeated deaths of one process as slowness | A partition or a slow leader would get healthy workers marked, and the slow worker's data still fills its link |
| Lower a worker's data rate while the round trip of its heartbeats grows, and keep the detector's state across sessions | This is the likely fix. But it is congestion control on every transfer, and must first be measured on shaped links |

For now, promises 4.4 and 4.15 state the limit.

**A worker that returned was filled to only half of the mean.** An earlier audit saw 14 replicas against 26, and a scripted case gave 17 against 36. Only replicas that fitted
the worker's copysets could move. Others now move too, but only up to 60% of the mean, because each adds a copyset. Test:
`a_worker_that_returns_is_filled_even_if_no_file_suits_its_copysets`.

**An upload was refused just after a restart.** A durability test failed once on a loaded machine, when the only worker of a second failure domain was apparently still syncing.
The client is now told to retry. The first regression test passed without the fix, because the sync takes only milliseconds, so
`an_upload_is_not_refused_while_a_restarted_worker_syncs` pauses the worker in the middle of it.

# Tests that were replaced or changed

## For 0.2.1

Someone other than its author read each of these changes, and every other difference in the tests of `bdc434ae`, and in the reproductions and the checkers since `a68e3367`.
No limit was raised, no seed was dropped, and no case of the audit had its steps or its assertions changed, but for the moment at which the disk of bug 106 hangs. Changes that only follow a new signature are left out.

| Test | Change, and its reason | Verdict |
|---|---|---|
| `a_crowd_of_jobs_does_not_take_the_memory_that_an_accepted_job_needs` | Clients now wait for a full queue (bug 112), so the test makes room before it waits for them. It no longer accepts a refusal | Stricter |
| The time to declare a death, in both audits | The extra 2 s are gone (bug 135) | Stricter |
| Percentiles, in the audit | They are no longer excused when replicas are lost (bug 119) | Stricter |
| A worker's memory, in the audits, the hostile queries and `tools/history` | It includes the code that a worker and its executor do not share (bug 111). `tools/history` compares each process with its own cap | Stricter |
| What a task is allowed, in the hostile queries | If the executor's limit falls while the pages are counted, they are added to the new limit. The monitor used to add [one job's limit to the next job's code](bugs/no-margin-for-code.md). Any other sample has the same value as before, and so has the memory that was really used | As strict while the limit stays the same. Of a sample in which it falls it asks for less, and the old one was wrong: the higher limit then counts only with the code of the process that has most |
| `the_smallest_workers_executor_maps_its_code_in_pieces_of_32_kib` | It is now `a_small_worker_and_its_executor_map_their_code_in_pieces_of_32_kib` (bug 221). The executor at 48 MiB has the same query, the same percentile and the same expected size, and is still read again only if it is gone or shows no code. The test adds the worker itself, and both at 64 MiB | Stricter |
| The simulator's `--peers` | They are no longer rewritten when founders retire (bug 35) | Stricter |
| The simulator's refused uploads | Only the present leader's links excuse one. If an earlier leader gave it up, the client must start again, as the real one does. `79bc0654` widened the excuse for seed 501622, and only its seed was kept | Stricter |
| The simulator's time limit | It scales with longer tasks and inputs, and is 120 min if faults never end. Older scenarios keep their 300 s | As strict |
| The simulator's failed jobs | A job may fail because the table that it replaces has changed (bug 1). A further check confirms that it had | As strict |
| `damage_gives_an_error_that_names_the_file_and_never_a_panic` | It clears the file's digest (bug 165), which would keep the damage from the decoder | As strict |
| The fuzzer of the wire | It speaks version 10, because a checksum would stop its mutations. So it does not cover the framing of version 11 | As strict |
| `a_slow_sender_loses_its_memory_to_a_waiting_one` | For a while it sent a checksum with its header. It is now as it was | Unchanged |
| `a_statement_starts_again_if_its_final_job_fails_for_a_lost_result` | Other jobs keep the final job queued until its input is lost. It used to win the core after 3 s. It also requires the client's note | Stricter |
| Inserts with an offset, in `tables.slt` | A declared column now accepts them (bug 58), which has its own check. The refusals moved to an undeclared one | As strict |
| `an_upload_of_a_removed_folder_cannot_be_completed_in_the_next_one` | Its S3 server cannot list uploads. Two reproductions of bug 140 hold the same two requests | As strict |
| The expected failures of bugs 1 and 107 | They became ordinary tests, with the same seeds and limits | Stricter |
| `hung-output`, `moving-replicas` and `full-catalog`, in `tools/history` | The first two have more data, because 0.2.0 passed them, and `moving-replicas` needs five workers. The third lost a sleep that hid bug 142 | Stricter |
| `a_gateway_stays_near_its_documented_size_after_many_queries` | It also checks the size after a fixed number of reads, because a busy machine ran too few to show bug 173 | Stricter |
| `a_worker_exits_after_sigterm_although_its_disk_hangs_within_a_request` | Once it has its outcome, it lets the stopped FUSE server go on. Otherwise the cleanup could wait for ever | As strict: its steps and its assertion are the same |
| `a_worker_whose_disk_hangs_exits_after_sigterm` | It could stop the FUSE server within a request, which is [the open part of bug 106](bugs/hung-disk-ignored-sigterm.md) and has the case above. If the kernel counts an unanswered request at the stop, the server now goes on, and is stopped again. A process that wrote and synced in a loop could not be killed after 98 of 150 stops before, and after none of 150 now. Workload, waits and assertion are unchanged, and it still fails on 0.2.0 | As strict |
| `a_delta_partition_time_from_a_writer_in_utc_is_read_in_any_time_zone` | It now expects a refusal. [No answer is right for every writer](bugs/delta-partition-time-without-offset.md) (bug 83) | It asks for less, and the old one was wrong |
| `a_first_row_that_is_unlike_the_others_is_not_taken_for_a_header` | It lost `Oslo,red` above `Bergen,blue` and `Oslo,green` for a while, and has that input again, with more (bug 167) | Stricter |
| `a_header_that_has_something_of_a_row_is_still_a_header` | `key,value` above `name,x` and `key,y` now has 101 rows. With two, it has the same form as the `Oslo,red` above, so no reader can pass both, and a refusal is safer than a lost row. The other test now checks that refusal | It asks for less, and the old one was wrong. The short file, which 0.2.0 read, needs `header=true` |
| `damage_to_an_eviction_file_costs_a_recomputation`, and the other two faults in `eviction.rs` | They chose their victim in advance. On a busy machine it could get so few tasks that it never evicted, or only after its first file had been read, so the job rightly redid nothing. The victim is now the first to evict, and for damage that may be the leader. Workload, damage and assertions are unchanged | As strict |
| `rows_are_written_at_most_once_and_the_files_go_with_the_job` | It estimated the runs as 1.5 times the shuffled bytes, which holds only if all three workers do equal shares. It now adds up the stages' `run_bytes`, which are the same 429 MB then. Its limits are unchanged | As strict |
| `a_job_that_waits_for_room_is_overtaken_only_by_small_plans` and `the_files_of_a_cluster_table_count_towards_a_waiting_plan` | Their waiter asks twice, 1 s apart, as a real client does. The leader cannot tell one that has asked once from one that has [given up](bugs/full-queue.md) (bug 143). A second reader found the plans, the limits and every expected refusal unchanged | As strict from the second try on. They ask for less before it, when a job can now be overtaken |
| The reproduction of bug 222 | It left a file with one holder by a removal that is now refused (bug 224), and drains that holder instead. It still fails without the fix of 222 | As strict |
| A removal in the soak of `tidewater-audit` | It had to succeed. It must now be refused if no holder of a file is up (bug 224), so the soak accepts that one refusal if at least three faults can take holders out, which needs seven workers. The worker then returns as the member that it was. At first any second fault excused it, so a program that refused every removal passed beside one kill. It now fails. On seven workers, two of six chosen episodes met the refusal, and recovered with no violation | As strict with up to two such faults. With more it asks for less, and the old one was wrong |
| The S3 server of `tools/reproductions/output.py` | An object from a multipart upload has a suffix in its ETag, as in S3 (bug 140) | As strict |
| The sampler of the audit's memory | It skips a worker that has not yet started its program, and so [shows the audit's own pages](bugs/audit-measured-itself.md) | As strict |
| `test_workers_survive_the_loss_of_processes_and_end_with_spark` | It knows a worker by a pidfd, because [its process id can be reused](bugs/reused-process-id-in-a-test.md). A worker now counts as ended only once all its threads have | As strict |
| `workers_with_a_narrower_allow_path_are_done_without` and `workers_without_the_input_mount_or_with_a_stale_view_of_it_are_done_without` | Speculative attempts could [finish their short job before an unfit worker had started a task](bugs/test-expected-an-exclusion-too-soon.md) (bug 364). That job is unchanged, but may miss one unfit worker for each speculative attempt. A second job, which does not end, must always exclude exactly those workers, with the same checks | The old one was wrong: with the unfit workers' fsyncs delayed by 2.5 s it fails on a right answer, and a wait is no reason to exclude. It asks less of a short job that speculates, but every old check is always made of the second job, so it is as strict. The second reader added the bound by the number of attempts, and that `cluster status` names the job, so that the first job's exclusion cannot pass for the second's |
| Promise 11.6 in `tools/history` | A drain counts as done once the member is removed, so the checker could kill the worker before it had heard of that. Restarted on its folder, it left as it had been told to, and [was reported](promise-checks.md) to have ended by itself. That one exit is now accepted: once, with 0, from the member whose drain the checker completed and whose process it then killed, and with the departure as the last line of its log. The exit code of a draining process, which was ignored, must now be 0 or that kill. Faults, timing and limits are unchanged. With real workers, it accepted three forced cases of the race, which the old check reported, and it reported a drain and a SIGTERM that the checker had not asked for, and an abort during a drain. `--plant` has seven new errors for it | As strict: the old check failed a worker that did as it was told, and every other exit is still reported |
| `1 IN (SELECT …)` under `ROLLUP (one)`, in `grouping_sets.slt` | It was expected to be true in the total, and is now [refused](bugs/constant-key-by-its-alias.md) (bug 404). The second reader ran it: Spark gives false there, and DuckDB NULL. The other four columns keep their expected values, and the refusal must have its exit code and its message. The second reader added the same test with `one` in every set, where it is still true | The old one was wrong, and the new ones are as strict |
| `HAVING dayname(seen) = 'Fri'` under `ROLLUP (CAST(seen AS DATE))`, in `clauses.slt` | It was expected to read the column and give 2027-01-02, and is now [refused](bugs/hidden-alias-in-having.md) (bug 406). The second reader ran it: Spark reads the alias and gives no row, and neither does DuckDB give that row. The refusal must have its exit code and its message. The same expression in ORDER BY must still read the column and give 2027-01-02, as it does in Spark | The old one was wrong, and the new ones are as strict |
| `a_request_whose_job_has_failed_has_an_outcome_if_another_cluster_wrote_its_output` | Its last retry must exit with 4 and not with 1, as promise 5.3 says (bug 370) | The old one was wrong: it required code 1 beside a published output. As strict: one exact code, and the same message |
| `job_wait_finishes_the_swaps_of_its_own_input_unless_the_rest_has_changed` | The receipt that it builds has the checked state, as a real one now does (bug 371). Its refusal must exit with 4 and not with 1 (bug 373). The totals are the same | The old one was wrong: it required code 1 with one partition replaced, and no client writes its receipt now. As strict: the refusal's new text names the same cause |
| `the_retry_of_a_half_done_rewrite_without_a_cluster_says_what_is_left` | It deletes the staging folder, from which the retry would now succeed (bug 342). Its assertions were the same | The old one required a failure that is now a success, so the deletion is right. But it had become weaker, since a new note also says "half rewritten". The second reader made it require the refusal's own text and code 4 |
| `a_surplus_replica_of_a_lost_file_holds_up_a_drain_only_while_it_may_be_of_use` | One of its three endings required that the worker's death ends the drain, although it may have the file's last replica. That was [bug 249](bugs/drained-folder-keeps-replicas.md). It now requires that the worker is still a member 60 s after its death, that `cluster remove` is accepted, and that the worker has then left within the same 60 s. A second reader found the setup, the limits and the other two endings unchanged, and saw the new ending fail without the fix | The old one was wrong. It asks for less in that a death alone no longer ends the drain, and is stricter about the replica |

## For 0.3.0: consensus, control, the scheduler and the simulator

Someone other than their authors read these changes since `ab45ad54`. Changes that only follow a new signature or add `cluster init` are left out.

| Test | Change | Verdict |
|---|---|---|
| Drains of one of two or three workers, in `repair.rs` and the reproductions | They have four workers or five, since the old drains are refused. Those in `repair.rs` also require an empty folder | Stricter. With the verification before a deletion switched off, 10 tests of `repair.rs` failed |
| Tests that required a drain to end with a replica left behind, and `a_drain_does_not_wait_for_a_file_whose_every_copy_is_corrupt` | They require it to wait | The old ones were wrong. Stricter about data |
| Two tests of a drained worker's last intact replica | A fourth replica may stay for 10 s after the drain, and must then be gone | As strict about data |
| `a_worker_that_has_left_deletes_nothing_before_it_exits` | It became `a_drain_never_deletes_the_last_intact_replica_while_messages_are_lost`, with the same losses and delays | Stricter about data, and it fails without the verification. But it no longer reaches the rule that a removed worker deletes nothing: without that rule, all 63 tests of repair and membership pass |
| The expected failures of bugs 249 and 382 | They must pass | Stricter |
| The expected failures of a second cluster and of two workers becoming three | Tests that nothing is founded or admitted | Stricter |
| The expected failure of a sole member's copy with every other member off | It became a test that a stored cluster of one opens | The case remains for backups of 0.2, and [no test shows it as a fault](three-members.md) |
| Growth from one or two workers, shrinking to one, and random faults on two | They use temporary clusters, with the same seeds and limits. The cases that saved a table meanwhile are gone | As strict for what is still allowed. No random test now has a standing cluster of two |
| `founders_that_were_all_retired_and_emptied_rejoin_the_cluster` | They must found nothing for 20 s, and join once a member is their peer | As strict about a second cluster. Rejoining unaided was withdrawn |
| Tests of old clients and unfinalized logs | Deleted, or run on a current cluster with an explicit condition | As strict for what remains |
| Stale folders, in `durability/recovery.rs` | Code 1 in place of a warning. Three logs of five now count as complete | Stricter, and three of five meet every majority |
| `a_malformed_plan_is_refused` | A plan with no exchange is now valid, so it has 255 in its place | As strict |
| The simulator accepts a save that is refused at submission | Only with the message of a lost race, and only if a rival change was sent before. The end of the run checks again that the rival was not rejected | As strict: a job that failed for this reason had the same rule |
| The simulator's drains | A drained machine must have no file. A drain may stay open after the faults if its worker holds a file with no intact replica | Stricter about leaks. The allowance follows the new rule, but does not check that a table still has that file |
| `reduce_side_merges_on_hundreds_of_workers_keep_every_promise` | If no job succeeds and one lacked its input, up to three more seeds may show a success. Without that, one seed fails: one permanent loss takes the input of all three jobs | Every promise is still checked on the old seeds, and any violation fails at once. **The guard against an empty test is weaker,** since it searches for a seed. A fixed size of the loss would be better |
| The same test, replaced again | It searches nothing. Each old seed must keep every promise, and show a success and merges unless a job lacked its input. Each also runs with at most one damaged disk, and must then show both | Not yet checked by a second reader. A success after the loss of hundreds of disks is required only if no job lacked its input |
| `--old`, in `tools/history` | All workers are killed with jobs open, in place of a rolling upgrade and a rollback | The old steps were withdrawn. The checks are the same, but for that of `finalize` |

## The folder of a worker that is drained while it is down

The simulator's new check that a drained machine keeps no file failed at seed 41205 of `split_tasks_keep_every_promise`. The worker was cut off and declared dead, and the cluster had no table,
so its drain ended, as the manual says that it does. It kept a file that no table had. Making such a drain wait passed the seed, but failed the older test of that documented behaviour. So the new check was wrong.
It now spares a machine that the leader holds dead when it leaves. Seeds, faults and limits are the same. A second reader found that the first version took any
worker's word for that. The condition that no table is left is checked only by the control scenarios. That reader also accepted the new `reduce_side_merges_on_hundreds…` test, as slightly weaker in its uncapped half.

## One engine, copies of runs and elastic workers

A model that wrote none of these changes read every difference in the existing tests and checkers since `c2309001`. It judged them by reading, and did not run them.
Changes that only follow a new signature, or only add a case or an assertion, are left out.

| Test | Change, and its reason | Verdict |
|---|---|---|
| A refused join, in the simulator | It was unreachable. The machine is now marked as gone, because one scenario exceeds the limit on elastic workers | It was weaker, since a wrong refusal passed in every other scenario. **Restored:** it fails unless the worker is elastic and the scenario has over 2,048 of those |
| `a_failure_in_the_client_raises_an_alert_until_its_output_is_written` | The client no longer computes windows, so an export fails instead | As strict about alerts. But it was the only test that `job wait --output` refuses a job that is only a step of its statement. That check is **restored** in `commands/pipelines.rs` |
| The simulator's check that everyone hears of a death | It spares workers that are not members, if elastic workers have faults | As strict in every old scenario |
| `a_job_ends_while_the_workers_restart_in_turn`, `a_long_job_ends_while_links_time_out_faster_than_exclusions_end` | They were expected to fail, and must now pass with the same faults and limits | Stricter. In the first, a copy takes 1 ms whatever its size |
| `a_worker_that_a_long_job_needs_goes_when_its_grace_is_over` | Runs now move. The same job must let the worker go in half of its grace, and redo nothing. A new test with long tasks reaches the end of the grace | Stricter for the old job. The new test counts lost workers, and does not limit the tasks that are redone |
| `ranges_that_are_lost_late_are_redone_by_many_workers` | Its copies fail, so that there is something to redo | As strict about splitting. It no longer describes a default night |
| The leader's memory, in `scheduler/tests/scale.rs` | Copies are made too, under the same limits | Stricter |
| The audit's check for leftover files | The results of unnamed jobs are no longer excused | Stricter |
| The leftovers in `tools/history`, and its list of workers | An episode may name its own promises, and elastic workers are left out of the list | As strict in every old episode |
| `between-jobs`, the case of bug 119 in `known.py`, that of bug 157 in `output.py`, and two tests of a statement's earlier job | A percentile or a window is one job, so `LIMIT (SELECT …)` makes the earlier one | As strict: the faults and the assertions are the same |
| The two cases of bug 157 in `known.py` | They kill the holders of a materialized edge, in place of an earlier job's result | Stricter: the loss of four of nine must now be survived |
| `a_statement_starts_again_if_its_final_job_fails_for_a_lost_result` | Deleted. No job reads an earlier job's result any more | Accepted. The two rows above cover both losses that remain |
| `a_join_does_not_lengthen_the_time_bound` | It was expected to fail (bug 151). Its successor requires a longer limit, which `EXPLAIN` shows and an option sets | The opposite assertion. **Promise 4.3 was loosened** to what the code did, [on purpose](bugs/joins-and-the-time-bound.md) |
| `a_join_that_does_not_fit_is_refused`, `a_dimension_fits_within_the_cap_or_is_refused_with_its_size` | The same joins must now give the right rows within the cap | Stricter |
| `a_change_that_the_client_would_commit_on_every_retry_is_refused`, `test_dynamic_allocation_needs_a_standing_cluster` | The refusals were withdrawn. A repeated insert must take effect once, and the query must be right | As strict. Only `INSERT` is repeated, and not a tiny `--save` or `CREATE OR REPLACE` |
| `in_input_that_is_staged_from_s3` | It has 20 columns, because one column no longer reaches the disk | As strict: it still requires that a bit was flipped |
| `a_small_worker_and_its_executor_map_their_code_in_pieces_of_32_kib` | It runs with `userfaultfd` denied, and another test covers the new way | As strict |
| A scan that matches nothing, in `flight/lifetimes.py` | It is a job, so the client cancels it instead of closing its cursor | Stricter: the job must be seen to be cancelled |
| Two rewrites in `storage/publishing.rs`, one message in `flight/planning.py`, and `a_bad_argument_stays_refused_if_the_output_was_written_before` | The workers get keys for S3, and only a tiny statement runs in the client | As strict |
| `sql/tests/guards.rs` | Its checks moved to `plans.rs`, but for that of a dropped key check, which no longer exists | As strict |
| Two unit tests of the client's engine, and one of staged segments | Deleted with their code. Downloads have a property test of their own | Accepted |

Some tests did not change, but show less than they did. `a_crowd_of_jobs_does_not_take_the_memory_that_an_accepted_job_needs` and the episode `unequal-cores` relied on a join that failed without
its memory, and such a join now spills. The removal of dead members also shifts the simulator's random numbers, so a seed that was kept for one bug may no longer reach it.

## After the merge of copies, elastic workers and the one engine

| Test | Why it was wrong | What replaces it |
|---|---|---|
| The simulator's bound of 300 s, for `graphs_of_stages_keep_every_promise` and `elastic_workers_come_and_go_and_break_no_promise` | It was set for chains of at most 7 stages on a whole fleet. Seeds 240300 and 240900 draw graphs of up to 44 stages, and seed 220 runs jobs sized for 64 workers on what is left when nothing replaces them. All three finish tasks steadily up to the bound, and in the first two the usable slots are busy over 90% of the time. On 300 of the heaviest seeds, commit `c2309001` had a median of 73 s, a 90th percentile of 145 s and one such failure, seed 241630, outside the test's range. The merged code had 78 s, 134 s and these two | The same bound, extended by 3 s for each stage beyond 7 and each unreplaced worker. The extensions stop at the first 3 s in which no task finishes. No other scenario earns any |
| `compacting_a_table_keeps_a_confirmed_insert` | It paused the client while rows passed through its temporary folder, and they no longer do | The compaction has a slow filter, and the test requires its job to run before and after the INSERT. The checks of the rows are the same |

Seed 945 reached the same bound for another reason, and that was fixed in the scheduler. A slow owner lost every merge to a speculative attempt, one every 3.4 s, while the others idled. An attempt counted as
stalled only if it took 5 s more than three times the winner's time, so the owner was never excluded. The margin is now 1 s, as for a straggler. Three stalls in a row are still needed.

A second reader judged both replacements from the code and the old traces, and ran nothing. The old bound was wrong for the three seeds: each had outlived its faults, and was working steadily on its last job.
The new bound still catches a hang, at most 6 s later, and an endless livelock, because the extensions are finite. **But it is weaker than the table says.** Every scenario with graphs or elastic faults earns extensions,
including `copies_of_runs_keep_every_promise` and the large fleets, whose bound was not shown to be wrong. There is no cap, so 1,000 unreplaced workers earn 50 min. Any attempt that a member seals counts as progress,
even a redone one, so a long crawl that ends in time passes. Only the two named tests should earn extensions, and at most 100, which doubles the bound.

The old compaction test was wrong, since it waited for a file that is no longer written. Its replacement is as strict for bug 1: the INSERT ends while the compaction's job runs, so a plain replacement would erase the row,
and a missed overlap fails the test. It does not cover an INSERT between the opening of the table and the acceptance of the job.

That fix is applied: there are at most 100 extensions, and only in those two tests. Seed 945 still fails without the change to the scheduler.

The history's recorder now also counts the replicas in the folders of replacement members. A second reader agrees: each such folder is another machine, and the rule of two is unchanged.

## After passes, small queries and changes to tables

A second reader judged every test that changed between `7183a4f0` and `823a4f0f` from the code, and ran none of them.

**These are weaker.**

| Test | What changed | What restores it |
|---|---|---|
| The simulator's scenarios with `has_small_runs`, such as `copies_of_runs_keep_every_promise` and `jobs_succeed_while_one_worker_after_another_restarts` | Each disk reports 640,000 MiB free in place of 10,000. The model was wrong, since it stored more than it reported, and these tests need the room to go on making copies. But no scenario replaced the ones that had reached passes. Only the scheduler's own model now aims faults at passes, with no steady losses | Run the same seeds with 10,000 MiB as well, and require that passes occur. If a job then does not end under steady losses, the fault is in the scheduler, which makes no copies during passes |
| Flight's `check_recovery` | It required that no planner is left, which is wrong now that the gateway keeps one. It now accepts one with up to 50 ticks, at any single moment. That still catches a spinning planner. It misses one that survives a panic or a failed allocation, and is stuck or holds its memory | Require that the survivor has at most 48 MiB of private memory and gains no ticks, and that there is still only one planner after the next query |
| `executors_that_are_killed_from_outside_cost_only_a_retry` | Unchanged, but its query is now unlogged: the same query reported one copy. So no executor dies in a job that replicates its result, and a lost job would run again unnoticed | Run it with `--deadline 1h` too |

The same holds for any other test that only prints a small result. Where such a query shows that a cluster has recovered, it no longer shows that a job can be committed or a result
replicated. `--deadline 1h` restores that. The audit's jobs from the command line all have `--save` or `--output`, and a statement with an earlier job is always logged, so the tests of those are as before.

Two checks of the encoded sorter were weaker too: `every_merge_pass_reports_progress` asked for a quarter of the reports, and `spills.len() < 40` was deleted.
[That change was reverted](one-sorter.md#why-it-was-reverted), so both are as before, and `a_flipped_bit_is_an_error` is back.

One new test is lenient from the start. `faults_during_passes_never_change_the_answer_of_a_graph` lets 2% of its jobs reach their time limit, [as its entry says](passes.md#what-is-left).

**These are as strict, or stricter.**

| Test | Why |
|---|---|
| `a_failure_outlasts_late_renewals_other_deliveries_and_its_own_record` | Its 2,000 other statements got a deadline, or they would no longer reach the log. It still asserts that the record was evicted |
| `a_job_ends_while_the_whole_fleet_restarts_sooner_than_it_would_end` | It lost its `should_panic`, and has the same faults and limit |
| The tests of `nightly.sh` | They read the statement's `state` in place of `job_state`, which asks more |
| `a_large_request_takes_back_the_memory_that_a_task_borrowed_and_the_task_starts_again`, and the loan's unit test | Deleted with [the loan](lending-idle-memory.md#why-it-was-removed), which was never released. The test of promise 3.5 is unchanged |
| `a_job_ends_with_its_client_or_its_gateway` | `--max-long-queries 0` keeps the single permit on which it relies |
| The models of the simulator and the scheduler | They now report stalls, as a real reader does. The new workloads are off in the old scenarios |
| The random window functions | They leave out only new aggregates, of bitmaps and bytes |
| `a_malformed_plan_is_refused`, and refusals of nested columns, `DELETE`, `mode`, temporary tables, outer aggregates and defaults of `lag` | The limit was raised, or the feature exists now |

**After that reading,** `executors_that_are_killed_from_outside…` also runs with a deadline, and `check_recovery` looks at the planners again after its next query. It still has no limit on an idle planner's memory.
The simulator's seeds with small runs were not also run with the old disks, where seed 211 missed its deadline in nested passes. They [have those disks again](passes-through-faults.md).

## Direct output without a request id

A statement with a request id [no longer has a direct output](direct-output.md#giving-back-what-one-copy-had-cost). So `retries_publish_what_a_job_staged_although_its_client_and_a_worker_were_lost` and
`retries_complete_the_uploads_that_a_job_made` dropped theirs, and their concurrent retries are now `job wait --output`. Their faults and assertions are the same. The first one's retries also got `--replace-partitions`.
Without that or a request id, an output has no receipt, and the slower clients exit with 1 because the folder is not empty.

## The last day of 0.3.0

A second reader judged the tests that changed between `01bba26e` and `e39ad5f8` from the code, and ran none of them. Of `tools/audit/distributed`, it read only [the account of the merge](fewer-test-systems.md).

**These are weaker.**

| Test | What changed | What restores it |
|---|---|---|
| `history short` | It passed if its recorder crashed after the set-up | **Restored:** only a lack of time is excused. That still includes workers that do not start, a first write that fails and a call that hangs, so it catches no hang |
| The folded scenarios' defaults | All had 5 workers, so `overload` lost 35, and `unsuitable` had one unfit worker in place of two | **Restored:** an episode that runs alone has its old size, and repeats for 480 s where it had 300. The inputs and the limit of a call are the same. Those sizes were not run again |
| `rebalancing` | A query and a read ran throughout. Now there is one read for each move, and no job | A job on the moving table |
| `recover`, `commits` and the recovery after any folded scenario | `lagging-cut` has one layout of machines in place of seven, `deltalake` reads nothing, and workers have 180 s to return in place of 120 | The suites `durability` and `storage` have such layouts and that reader, without these faults |
| The distributed audit | Nothing injects faults on separate machines any more | Its agent, from `01bba26e` |
| An elastic worker's `.draft` | The old check was wrong for a killed worker. But the exemption also covers one that was never disturbed, so a leak of drafts would pass | Exempt only the drafts of tasks that were running at the end |
| `a_job_reads_from_holders_that_only_the_leader_cannot_reach` | Unchanged. But a file is now copied once two holders are suspected, before the three deaths that the test awaits, and the target can reach them. So it probably passes without the fix of bug 231 | Cut the holders off from everyone until they are dead. Meanwhile `a_task_reads_from_the_holders_that_are_marked_dead_and_from_no_other_such_worker` guards the fix |
| `retries_publish_what_a_job_staged_although_its_client_and_a_worker_were_lost` | Its faults and assertions are the same, but `--replace-partitions` publishes in another way. No test now races retries of a staged output into a plain new folder | A second round without the option, in which exactly one client succeeds |
| `owners_that_slow_down_after_the_map_lose_their_parts` | It is new, and was at once loosened from no part moved on a clean night to one. Its limit for the slowed night was tightened | A rule that spares every healthy owner |

**These are as strict, or stricter.**

| Test | Why |
|---|---|
| The moved reproductions | The syntax trees of 214 cases are identical. The others differ in a launcher or a lambda, and no mark was relaxed. The 34 that became `.slt` records are all listed, but were not compared |
| `crowding` | The old one was wrong: at the default cap it repeated its value zero times, so all values were equal. It now repeats it once, with the same three clients, faults and pauses |
| A partition's read, in `tools/history` | It is repeated only if the folder was exchanged meanwhile. A folder that is changed in place, or published in part, is still seen |
| `Own(3)` | No limit or step changed. The cases meet less accidental load, which none of them required |
| `retries_complete_the_uploads_that_a_job_made` | The same refusals, race and assertions, through `job wait` |
| `spark_query_that_fails_elsewhere_cancels_its_job` (bug 473) | Stricter: it must pass, and Spark may not scan. Ten times the input favours a prompt cancellation, but the bug would still run the job to its end. It relies on a cube of 300 million rows outlasting one failing task |
| The two tests of `min` and `max` from statistics | The feature was withdrawn. The successor requires the same values, and no pruning |
| The simulator's disks | They report 10,000 MiB again, with the same seeds and limits. Nothing requires that passes occur |
| `a_total_after_the_sample_needs_an_option_too` | A bare `Total` in the middle is now refused, and the test requires that |

The test of Spark's dynamic allocation now pauses its query until a second worker has started, [because it had a race](parallel-tests.md#four-tests-that-failed-by-chance). It injects no fault, and had no second reader.

## After 0.3.0

An independent model reviewer judged the tests of `56b0f5d7` that had changed by `ce1a50b3`. It read the code, and ran none of them. It left out the unit tests beside the source.

**These are weaker.**

| Test | What changed | What restores it |
|---|---|---|
| The two cases on 400 workers (bugs 830 and 839) | They overloaded the machine, so tests of their causes replaced them. Those check a table of sizes and a decision to split. Neither measures a worker's memory or its share of the rows | The cases from before `c1787f41`, run alone |
| The two `every_…` comparisons, and the lake tests with Spark | A script has 900 s in place of 180, after three failures. One command's limit was wrong for hundreds of them, and the answers are checked as before. The shared helpers still give each command 180 s. But the tests of changes with Spark got the longer limit too | **Restored** for those and for the imported bounds. Four scripts keep 900 s: the two `every_…` and the two `…_tables_from_spark…`. Which three of them failed was not recorded |
| The simulator, and the models of consensus and control | Workers start as with `--replace-lost-disk`. That keeps the old demands, but no random fault meets the new default. `an_empty_disk_does_not_vouch_for_an_old_one` does | **Restored:** new seeds of the simulator and of the consensus model run without the option |
| `many_clients_that_open_a_long_table_at_once…` | A table's files must now exist, so it lists one file 12,000 times. The reply is as long, but the leader knows of only one file | Store 12,000 files |

**These follow from a fix, or are as strict.**

| Test | Why |
|---|---|
| The sole members of 0.2, in `restarts.rs` and `golden.rs` | They need `--trust-disk` once. A new test requires that a copy does not lead without it (bug 36) |
| A killed client, in `monitoring/outcomes.py`, `storage/direct.rs` and the history's open jobs | Its outcome is now unknown, and `job wait` must exit with 4 |
| `a_table_name_means_exactly_one_table`, `two_spellings_in_one_file…`, `the_name_of_an_instant…` | What was ambiguous must now be refused, with its message |
| `a_bad_argument_stays_refused…` | The refusal is checked without a cluster. On one, the retry must print the rows and leave the files |
| `split_part` in `input/doubts.rs`, and `concat` of arrays | The first must give the file's text, and `right` takes over its refusal. The second now follows DuckDB |
| `a_result_that_ends_in_the_client…` | It reads the Delta table through its log, and requires a single commit |
| `interrupted_commits` | Its old cases set snapshot isolation, and two new ones cover the serializable default |
| The lost leader in `deploy/pipeline.rs` | Two jobs now precede the merge, so the sixth is the one that was fourth |
| The waits in `monitoring/team.py`, and for the crowd of jobs | They wait for what they used to assume |
| `the_page_warns_of_a_job_that_makes_no_progress` | It is new, and its deadline went from 45 s to 90. It injects no fault, and requires the same warning |

**Of the tests that were weak in 0.3.0:**

- **Restored:** the verdicts of `history short`, its late deletes, its prepared INSERT and the drafts of living elastic workers. Exact doubles and required faults in `operators.py`. The optimizer's fuzzer,
  the list of untested functions, capture groups in huge patterns, and the control plane's fuzzing seeds. Both routes of small queries, and tiny queries as jobs. The cases of bugs 140 and 231,
  an idle planner's memory, and slow passes, for which only seed 775 is excused. Retries that race into a new folder, and a copy of a sole member beside a connected majority.
  The simulator's lost queries, drains and passes. No healthy laggard, the task of Spark's new worker, the crowd's join, and the history's old loads and limit.
- **Partly restored:** the deleted cases of replacements have [a list of successors](tests-of-rewrites.md), which leaves one gap. The simulator's watchdog counts only first completions, but still gives extensions.
  A skipped reproduction fails only a run with `--no-skips`.
- **Not restored:** the pool's places and reserved cores, `opt-level = 0` for the SQL crate, and the simulator's merges.

## Tests about jobs that were restored

[A second reader](#the-last-fixes-after-030) has judged these.

| Test | What it now requires |
|---|---|
| `a_crowd_of_jobs_does_not_take_the_memory_that_an_accepted_job_needs` | Its join is a broadcast, and does not spill. The dimension has 160,000 rows, since 210,000 are no longer broadcast. It fails if the catalog ignores `room_for_plans` |
| `owners_that_slow_down_after_the_map_lose_their_parts` | No healthy owner loses its part. [The rule changed](owners-that-fall-behind.md) |
| The simulator's small queries | A query or its result is lost only during a fault, or if it began within 5 s of one |
| The simulator's watchdog | Only a task's first completion earns more time. The two tests that have extensions keep them |
| `copies_of_runs_keep_every_promise` | Passes occur |
| `a_percentile_survives_the_loss_of_a_minority_between_its_two_jobs` | The same. Its client runs for 20 ms between listings, so a slow listing no longer stops it too late |

Two were left alone. `reduce_side_merges_on_hundreds…` excuses each failed job only by its own lost input, and its second run must succeed. `a_job_finishes_beside_one_worker_that_keeps_restarting` takes its limit from
one control run, but any other limit would be looser, and its links set the job's time more than the processors do.

## Tests about clients and recovery that were restored

[A second reader](#the-last-fixes-after-030) has judged these. Each passes, but none was run against a build with its bug.

| Test | What it now requires | What still differs |
|---|---|---|
| `cargo xtask ci --no-skips` | A host that can run the fault tests, the reproductions and the checker | Only a release's run has the option. `.ci/run` still passes after a skip |
| A copy of a sole member | Both set-ups: beside a connected majority with 100 ms, and beside a divided one | The copy needs `--trust-disk` |
| Spark's dynamic allocation | The job shuffles between workers, so a new one has run a task | The job is held back until that worker has joined |
| `spark_query_that_fails_elsewhere_cancels_its_job` | The client is paused until the plug-in closes its input, so the cube need not outlast the failing task | |
| `compacting_a_table_keeps_a_confirmed_insert` | If the compaction ends before the INSERT, a slower one follows, up to 16 times as slow. The row must survive every round | |
| `rebalancing` | A query and a read of the moving table run throughout | |
| The history's reads of Delta exports | `deltalake` lists the files for half of them | It may try 20 times, like the other reader |
| The recovery after any episode | Workers are up within 120 s | |
| `a_confirmed_save_is_recovered_without_any_one_machine_although_the_logs_lag` | The old scenario `recover`, in all seven layouts. It is a reproduction, because the checker needs three machines | |

The scripts that went back to 180 s took up to 66 s in one full run, and 130 s in another.

## The last fixes after 0.3.0

An independent model reviewer judged the tests of `976bcfdd` that had changed by `2570e368`, and the control plane's fuzzer since `56b0f5d7`. It read the code, and ran none of them.
No test was deleted, no seed was changed, and no limit on the system was raised.

**These ask less than they did.**

| Test | What changed | Verdict |
|---|---|---|
| `text_replaces_the_partition_of_a_char` | The fix of bug 1136 took `WHERE c IN ('a', 'b', 'c')` out of this new case | Weaker. In a folder that mixes `CHAR` and text, `c = 'b'` misses a padded partition again, as in bug 1102. The old query should be a case of an open bug |
| The simulator's uploads | After seed 1962 failed, an upload that was given up may also start again if faults left a file under two replicas | The old client was wrong. The real one starts again too, both try three times, and the last refusal is judged as before |
| `max(fee)` in `input/doubts.rs`, and `max(l)` of bug 1106 | Both required an answer, and now require a refusal. The open case of 1106 reads a struct instead | They follow [the new types](one-type-for-a-column.md). But 0.3.0 ran `max(l)`, so that query of 1106 was given up, and not fixed |
| `day` beside `strptime`, in `input/doubts.rs` | It is printed as a date, and was the file's text | A deliberate change from 0.3.0, which the changelog lists |

**These were weaker, and were restored after this reading.**

| Test | What had changed |
|---|---|
| `an_old_disk_does_not_recover_among_empty_disks`, and three other set-ups with empty disks | The model stopped passing `--replace-lost-disk`. Empty workers then never answered, so no answer could mislead the old disk |
| The rehearsal of bug 1008 | As it was marked fixed, its running cluster became a stopped one. Both now have a case |
| The printed array of bug 1100 | A query that also names a field replaced the first trigger. Both now run, and neither may be refused |

**These are as strict, or stricter.**

| Test | Why |
|---|---|
| The crowd's join | Its workload shrank, but the old one was no broadcast and could not show the bug. It now asserts a broadcast that spills under 1 MiB. Only its author saw it fail without the fix |
| The percentile's two jobs | Only the wait in its set-up grew, from 60 s to 300, since the client is now mostly stopped |
| `compacting_a_table_keeps_a_confirmed_insert` | Only a missed overlap is repeated. A lost row fails any round |
| The other restored tests of the two sections above, and the simulator's drains | They add checks, narrow excuses or shorten limits. For laggards the scheduler changed, and the test's limit did not |
| `a_skipped_fsync_is_caught` | The old one depended on how much of the founding the kernel had written. The saves still skip every fsync, and the checker must see the loss |
| The cases of bugs 1111 to 1113 | Their table has 9 million rows in place of 6, and they find the last job by its state. The assertions are the same. Two now run in CI, and the third tries seven more moments, still only by hand |
| Former open bugs, and refusals that became answers | They keep their checks, or require exact values. Bug 1103 passes because no length is declared before `cluster finalize` |
| Retries into a new folder, and the refill of a tiny export | Every retry must succeed. The refill also covers Delta and `now()` |
| `an_equality_that_can_fail_is_a_key` | It still requires an exact plan. The failure is now raised above the check's limit |
| The case of bug 1090 | Its fix was undone, so it is an open bug as before, with five statements in place of one |
| The golden files of format 13 | That format is unreleased, and they were recorded anew. Those of earlier formats are unchanged |
| `tools/fuzz/src/control.rs` | It keeps its three conversations and its limits, and adds three. Workers now report a published table's files, without which the leader refuses it. They report every such file, so the fuzzer does not try one that was never stored |

`a_backup_keeps_the_types_that_older_files_do_not_declare` now has new workers, since a cluster that is not finalized declares no `CHAR` (bug 1103). Its clients and assertions are the same. An independent model tester ran both versions without the fix, and they failed the same four checks.

## Times without an offset, and a last row `All`

| Test | Change |
|---|---|
| The cases of bugs 735, 939, 1089 and 1090 | They state `writer_zone`, and expect the same times from Spark. A new case requires the refusals without it |
| `a_delta_partition_time_with_no_offset_needs_its_writers_zone`, `a_delta_partition_time_that_two_writers_could_mean_is_refused` and `outside_utc_a_delta_partition_whose_zone_is_unknown_is_neither_replaced_nor_doubled` | They expected a session in UTC to guess the zone, which was bug 1090. They now expect the same answers once it is stated |
| `a_last_row_named_all_or_total_is_data_unless_it_adds_up` | One file's last row was the mean of the others (bug 1322). That file must now be refused, and one in which `All` recurs takes its place |

An independent model tester of the fixes to input was the second reader of these tests, at `81b7b20a`. It ran the last one before and after the change, and only read the others.

| Test | Verdict |
|---|---|
| The case of bug 939 | Weaker. Its INSERT OVERWRITE gave every file an offset, so the two exports after it met no local time. Each step now has its own table and checks every row. `--replace-partitions` must be refused there (bug 1090), and change nothing |
| The case of bug 1089 | The same assertions, but its name and docstring had become false. It is now `new_and_copied_times_keep_their_instants_beside_local_times` |
| The other tests of times | As strict or stricter, given `writer_zone` |
| The last row `All` | It follows an intended refusal, and is otherwise as strict |

After that reading, `times_without_an_offset_need_their_writers_zone` changed. It expected a DELETE to add an offset, which was bug 1329. It now expects the same row with `writer_zone`,
a refusal without it, and the old answer after an INSERT OVERWRITE. This change and the restored case of 939 have had no second reader.

## Recoveries that pass `--stopped-since`

`folders_on_separate_machines_add_up_in_any_order` and `the_newest_log_wins_and_a_stale_one_alone_is_not_passed_off_as_current` in `durability/recovery.rs`,
and the cases of bugs 1008 (two), 1009 and 1151 in `vouching.py`, now pass that option, without which the logs of earlier runs do not count.
The same tester was their second reader, and did not run them. They have the same assertions or more, but success needs the option.

## `job wait` after an export whose outcome is unknown

`the_majority_is_lost_and_returns` failed once. An export had lost the majority and exited with 4, and its job then succeeded. `job wait` exited with 4, since nobody had delivered the result.
The audit's checker allowed that code only without a majority, because it dates from when `job wait` exited with 0 there, which was a bug. So the checker was wrong.

It now allows 4 from `job wait` only with a report, and after an export that itself exited with 4, which a fault must still explain. It also reports a 0 for an export that wrote nothing, which it accepted before.
The workload, the seeds and the limits are the same. `job_wait_misreports_an_outcome` tests both rules. An independent model tester read the change, and found that it also excused a wait
without a report. It approved it with that condition added.

## Two exporting workers

`workers_that_die_or_resume_late_during_an_export_change_nothing` failed once in eight runs, before its faults. It assumed that two workers had an executor as soon as one had staged a file.
It now waits for the second, and fails if the export ends first. The faults and the checks are the same. Nobody else has read this change.

## The last changes to the shell's and Delta's cases

An independent model tester read these. `times_without_an_offset_need_their_writers_zone` keeps every refusal and adds two checks. The case of bug 939 is stricter, with a table for each step.
Those of bugs 851 and 1028 wait for output in place of sleeping, and are as strict. That of 851 failed on 0.3.0 in three runs of three.

## JDBC's counts, and the paths of workers with certificates

[A second reader](#the-first-fixes-after-031) has judged these. `jdbc_is_told_how_many_rows_an_insert_added` now takes the true count, or a refusal that leaves the table empty. The writes of `Jdbc.java` and of the case of bug 1271 add
`tidewater-ignore-counts=true`, and keep every check. Fixtures that start a local cluster with certificates now pass `--allow-path /`, which was their default.

## `recover` and rolled-back volumes

[A second reader](#the-first-fixes-after-031) has judged these. Every test of `recover`, and the history checker's power cut, now pass `--not-rolled-back`, which changes only exit code 4 into 0. So each check of exit code 0 or 1 is as before.
The case of bug 1158 passes no flag. It now requires exit code 4 with two folders, and 0 and the new table with all three.

## JDBC's times

[A second reader](#the-first-fixes-after-031) has judged this. The case of the guide's advice reads `TIMESTAMP_NTZ`, so it adds `tidewater-allow-times=true`. Its checks are the same.

## The removal of waves

`counting_in_waves_is_exact` is now `a_hot_value_that_the_sample_misses_is_counted_exactly`, with the same data and query under the default plan. It no longer expects checkpoints.
`exec/tests/jobs.rs` lost its two ways with waves, and `input/passes.rs` its one. Their queries still run in the other ways.

Six tests of the scheduler went with the code that they tested: `faults_during_waves_never_change_the_answer`, `waves_give_way_to_passes_under_faults`,
`each_run_is_read_once_and_little_is_left_for_the_last_wave`, `waves_end_when_the_checkpoints_have_filled_the_memory`,
`a_loss_costs_only_its_own_checkpoints_and_a_new_leader_none` and `there_is_no_wave_while_the_producers_need_the_cores`. So did `every_vector_comes_back`, of the checkpoints' packing.
`a_stored_plan_with_waves_runs_as_a_direct_exchange` is new. [A second reader](#the-first-fixes-after-031) has judged this.

## The safe defaults of outputs

These follow [four new refusals](safe-output-defaults.md). [A second reader](#the-first-fixes-after-031) has judged them.

| Test | Change |
|---|---|
| Every test and history that creates a plain folder with `--replace-partitions` | Adds `--output-format parquet`, and keeps its checks |
| Fixtures with `s3s-fs`, the audit, and two cases whose store lists no uploads | Set `TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS`, which gives the earlier behaviour |
| In `publishing.rs`: a commit that was stored, a setting in another case, and the two users of `increment_in_s3` | Their table is partitioned by its one day. The faults and checks are the same |
| `the_requests_of_a_deleted_delta_table_can_be_run_again_in_their_order` | Loses the mode that replaced a table without partitions. `a_delta_table_without_partitions_is_replaced_only_by_insert_overwrite` tests its refusal |
| `an_export_converts_nested_timestamps_in_the_sessions_zone` | Appends, and expects the row twice |
| `outside_utc_a_delta_partition_whose_zone_is_unknown_is_neither_replaced_nor_doubled` | The next day is refused too, and is written after the conversion. The final rows are the same |
| The cases of bugs 939, 1089 and 1090 (`hours_after`) | State `partition_times=utc`. The append of 939 must be refused and change nothing |
| The case of bug 1332 | States `partition_times=local`, and adds a MERGE in another zone. A new case tests the refusals |
| The case of bug 706 | Expects the refusal, and then stalls `deltalake` in the listing of the advised table. An error no longer passes |
| The case of bug 140 | Expects the refusal for 501 and for an empty listing, and runs its earlier race in a store that lists |

## No work in formats older than 13

[A second reader](#the-first-fixes-after-031) has judged these. This release no longer talks to 0.3.0.

| Test | Change |
|---|---|
| `mixed_builds.py`, and the cases of `passed_values.py` on old workers | The old release is 0.3.1, with the same checks. `old_formats.py` shows that 0.3.0 gets no work and joins no mix |
| The cases of bugs 934, 1082, 1217, 1276 and 805 | 0.3.0 still writes the state, but through workers of its own or of 0.3.1. The checks are the same |
| The handshakes that `security.py` and `engine.py` write by hand | They name version 13. The requests and the checks are the same |
| `a_verification_fails_unless_every_holder_has_every_page` | Each worker verifies only its own replica. The test keeps the absent and the damaged one, and adds a wrong size |
| The case of bug 934, again | A cluster of format 13 cannot close an id, so its refusal exits with 4. The case now upgrades and finalizes before it delivers, and still requires 1 |
| The case of bug 1161 | The upgrade that is rolled back goes to 0.3.1. This release then opens the folders, as before |
| `what_release_0_3_0_stored_opens_whole` | The open job must fail, where it was cancelled. All three releases' folders must also be in format 13 at once, and be finalized |
| `an_older_catalog_keeps_every_table_whatever_its_name` | The names are made by workers of format 12, and migrated in place of finalized |

## Wide decimals, and confirmed statistics

[A second reader](#the-first-fixes-after-031) has judged these.

- `expressions_give_what_spark_gives` demands the exact answer where Spark rounds a comparison. Expressions that are built on such a row
  demand nothing for it, since Spark has no right answer to give. `whole > 1.5` and `whole IN (1, 2.5)` are checked in the same way.
- `the_usual_filters_prune_the_row_groups_of_the_usual_writers` reads DuckDB's file with `statistics=trust`, and adds a file with a page index.
- `statistics_that_are_in_doubt_prune_nothing` makes its old checks with `statistics=trust`, and also demands the true count by default, for the believable lie too.
- `prunable_row_groups` in `parquet_writers.rs` uses `statistics=trust`, since its tests are about which footers count, and their pages have no statistics.

## One outcome for each request id

[A second reader](#the-first-fixes-after-031) has judged these. Failed writes that leave their id open now expect exit code 4 in place of 1, in `request_ids.rs`, `direct.rs`, `publishing.rs` and `output.py`. The case of bug 1425 moved from `timed.py` to `twins.py`.
Two tests of `job wait` exported a refused result to another output. They now require a refusal and an unchanged output, and one repeats the export with a request that has not failed.
`a_client_whose_earlier_job_fails_does_not_deny…` expected exit code 4. Its client now starts again, finds the other attempt's result, and must exit with 0 and add no row.
- The cases of bugs 1248, 1321 and 1326 demand the same message for a doubtful total, now with exit code 2 in place of 1.

## A detached job's wrong option

[A second reader](#the-later-changes-after-031) has judged this. In `monitoring/outcomes.py`, a `job wait` with a wrong `--partition-by` is followed by one that succeeds. So the first now expects exit code 4 and the state `unknown`, in place of 1 and `failed`.

## The first fixes after 0.3.1

An independent model reader judged every test, checker, fixture and simulator that changed between `b08e8957` and `9b4ef544`. It ran only those that it restored.

**These were weaker, and are restored.**

| Test | What was lost | What restores it |
|---|---|---|
| The three cases of `mixed_builds.py` (bugs 1420 and 1421) | They could no longer fail. They saw an old worker by its wrong times, and 0.3.1 converts those rightly | The old workers are traced, and may create no file in the output. On a build without the two fixes, all three pass their earlier check and fail this one |
| `a_client_whose_earlier_job_fails_does_not_deny…` | The unrelated request that ran meanwhile, and its exit code after Ctrl-C | Both are back |
| `a_retry_that_replaces_its_shell_is_no_twin` | Its first attempt became the same UPDATE with a short time limit. If that succeeded, the case passed without a retry | The first attempt must exit with 4 |
| The case of bug 1082 | Its cluster was in the newest format, and now stayed in 13. So no id of 0.3.0 met the claims of format 14 | It retries both before and after `cluster finalize` |

**These test less, because the product promises less.**

- The case of bug 706 no longer stalls a reader of a plain folder, and that of 140 no longer kills a client in a store that lists no uploads. Both were expected to fail.
  Both faults remain for a user who chooses that output, and 706 for every existing plain folder. The manual says so, and no test shows them now.
- The cases of `passed_values.py` on old workers cannot fail for their own bugs, which were those of 0.3.0's workers. They now test working beside 0.3.1.
  `old_formats.py` guards the refusal that replaces their fixes, and `mixed_builds.py` guards the fix of bug 980.
- A failed write with a request id often exits with 4, which claims less than 1. The tests still require the same messages and rows.

**The others are as strict, or stricter.** No seed or limit changed, and a fault changed only where the old one now closes a request id.

| Tests | Why |
|---|---|
| JDBC, and `--allow-path` | The options give the earlier behaviour, and new cases test the defaults. The case of bug 869 accepts a refusal only with an empty table |
| `recover` | Every call that judges an exit code of 0 or 1 passes the flag, so none passes merely through the new code 4 |
| Waves | Their subject is gone. `passes.rs`, `copies.rs` and `splitting.rs` keep the same kinds of faults |
| The safe defaults of outputs | Each remaining `--replace-partitions` without a format meets an existing output, or expects its refusal. The mode and the append that were dropped are refused, and that is tested |
| Verification, in `replicas.rs` and both simulators | It follows the product, in which each holder now answers for itself |
| The other tests of old formats | The old release still writes the state. The golden files still check the layouts of 12 |
| Wide decimals and statistics | Only rows that Spark rounds have another reference. Statistics are checked both by default and with `trust` |
| `twins.py` | The sleeps served a rule of clocks that is gone. A closed id now also refuses later attempts, and the case of bug 1425 requires exact codes and rows |

## A job that fails in either of two ways

[A second reader](#the-later-changes-after-031) has judged this. `a_client_whose_earlier_job_fails_does_not_deny…` deletes the input of a running job, which then meets a missing file or a changed one. Both gave exit code 4 in 0.3.1.
A changed file now starts the statement again. Requiring that in every run was wrong, and failed in most. Each way now has its own exact code and message, and the check of the rows follows both.

## The audit's rule for an open request id

[A second reader](#the-later-changes-after-031) has judged this. A write that cannot read its input, because all three holders of a file are lost, used to exit with 1 or 3. It now exits with 4 and says that its id stays open,
and `just_under_half_are_lost_with_the_leader` failed on that. The audit now asks of that exit exactly the faults that it asked of 1 and 3. Any other exit code 4 still needs a lost majority.

## The later changes after 0.3.1

The same independent model reader judged the existing tests that changed between `9b4ef544` and `d7ca2979` from the code, and ran none in its final form.

| Test | Verdict |
|---|---|
| The audit's rule for an open request id | As strict. It asks for the outages that exit codes 1 and 3 needed, excuses no cancellation, and excuses lost copies for a shared input only if the job had succeeded. No planted history tests the new rule |
| A detached job's wrong option | As strict. The old expectation, a success after exit code 1, is now forbidden. Other cases of that file still require `failed` after a failed export |
| A job that fails in either of two ways | Right, but weaker than in 0.3.1. The version that required exit code 0 failed in three runs of six. Each way has an exact code and message, but a race picks the way, so one run may miss either. A fault that forces each would restore it |
| The run table's invariants | Weaker than when they were added, after 0.3.1. A job of over 256 tasks and workers is checked only at every n-th change, so a brief inconsistency can pass. Dead spare holders are looked for only once losses are settled |
| `lose_saved_runs` in `spill_store.py` | The old wait was wrong, since it counted a later stage's manifests as this one's. The loss comes later, and the limits are the same |
| The scheduler's simulated cluster | A new leader is also offered passes, as in the product. The test of bug 833 must now pass, with the same faults |
| The case of bug 1343 | The same check, which must now pass |
| The others | They follow new signatures, or add ways and checks. No seed or limit changed |

## A late retry of a published export

An independent model reader found this as strict. `a_late_retry_does_not_change_a_delta_table_that_is_made_while_it_runs` required exit code 1 of a retry whose request had been published. Code 1 now means that nothing of the request was
ever published, so the case requires 4. Its steps, its check of the rows and its check of the message are unchanged. That message also advises repeating the command, which cannot help there.

## A catalog that answers commits with 503

[A second reader](#the-changes-with-catalogs-and-the-spark-dialect) has judged this. The table of faults in `changes_cases.py` required exit code 4 after three 503s, which is bug 1564. It now requires one commit after four 503s and
four 429s. Exit code 4, with the same checks of jobs and rows, is required after 503s that outlast the 45 s of retries.

`a_rest_catalog_is_retried_while_it_is_unavailable` required exit code 1 after a 403, which is bug 1560. It now requires 2. So does `check_rest_catalog`, after a wrong secret.

## With bound requests and write modes

| Test | Change | Why |
|---|---|---|
| The unit test in `client/src/output/owner.rs` | It no longer asserts that release 0.2.0 recognises new records | A record now says how its request wrote (1513), which no older release can compare |
| The cases of bugs 797 and 1302 | They must now pass, and that of 797 also checks retries | The bugs are fixed |
| The mock of `s3`'s test of listings | It filters first pages too | Ranges now overlap by a page |

`changes.slt` required `ADD COLUMN` on a table in the cluster to be refused. It works now, so the file checks its result, and the refusal of `RENAME COLUMN`.

## With packed single rows

| Test | Change | Why |
|---|---|---|
| The two unit tests of `aggregate/src/sum/residuals.rs`, and the two of `forms.rs` | Replaced by `packed_rows_and_partials_give_the_same_groups_to_the_bit`, which compares results. It asserts neither that an amount's residual is zero nor that empty extremes are constants | The extra vector of residuals and the form with shared extremes are gone |

## The changes with catalogs and the Spark dialect

An independent model reader judged the existing tests that changed between `930e1f16` and `d1cf8cf8`, which include those of the last three sections. It built and ran nothing, not even its restorations.

**These were weaker, and are restored.**

| Test | What was lost | What restores it |
|---|---|---|
| The simulator's limit on attempts | It bounded only the sum of ordinary and extra slots, so ordinary attempts could exceed theirs | Each kind has its own limit |
| The scheduler's model | Its readers timed out after 6 s in place of 5, although the real timeout had not changed | 5 s again |
| The property tests of `aggregate/tests/distinct.rs` | Every dictionary learned to compress strings, which many plans do not | Half of them do |
| The four unit tests of residuals and forms | They were deleted, although the prediction and the constant extremes remain | They are back, without the form that is gone |

**These test less, because the product promises less.**

- `owner.rs` no longer requires that 0.2.0 recognises a new record. The changelog says that even 0.3.1 does not. A retry with changed input, whose original request the leader cannot tell, is now checked only against a record with the old digests.
- The comparison with Spark excuses two more refusals: JSON of a decimal with over six places, and `xxhash64` of one with over 18 digits. Only the new dialect's forms reach them.

**The others are as strict, or stricter.** No seed changed.

| Tests | Why |
|---|---|
| `the_fourth_congested_leader_in_a_row_does_not_give_way` (144) | Only its name changed. It still requires that live workers are declared dead, which remains a known issue, but its name no longer says so |
| The cases of bugs 797, 846, 1088 and 1302 | The same faults and checks, which must pass, and more of them. That of 797 now also exports. What remains of 1302 has a new expected failure |
| The mock of S3's listings | It changes only pages that are out of order, and hides the keys that a real store would |
| The scheduler's model, otherwise | Extra slots pay for their memory and share the processor. It follows the product's ticks and reports of refusals. The limit on passes fell from 16 to 15 |
| The order of seeds | Each seed still runs once |
| A catalog's 503, 403 and 401 | Each still has one exact exit code. The unknown outcome keeps its checks of jobs and rows |
| Refusals of `VACUUM`, `CREATE OR REPLACE`, `ADD COLUMN` and `PARTITION (city)` | Those statements now work and are tested, and another refusal takes each place |
| The limits of downloads, and one join order | Exact values, for a new rule and a new plan |
| The property tests of codecs, counters and selections, the fuzzer, and the test of labels | They add forms and cases. Those of codecs and counters now share their cases between the old and the new forms |
| Golden files | Only those of format 14 changed, which is unreleased |
| The others | They follow new names and signatures, or moved |

## Saving runs after a notice and two losses

`notice_and_losses_make_a_job_save_its_runs` waited for a worker to leave, killed two others, and then required as many manifests as the map has tasks. That is wrong
if the worker leaves late, because [only runs that are still to be read are saved](spill-store.md#a-test-that-required-unneeded-runs). It failed in 2 of 16 runs under load.

| Before | Now |
|---|---|
| The job had merges, which make a map run unneeded | It has none. The input, the workers, the links, the three signals and the limit of 60 s are the same |
| The two losses came after the worker had left | They come once it has saved a run of the map. It must still leave |
| After the notice, there had to be more manifests than finished ranges | One of that worker's own map runs must have a manifest |
| After the losses, the manifests of all stages were counted | Only the map's count |

The old steps remain as `a_job_with_merges_outlasts_notice_and_losses`, which requires the departure and an exact answer. What a job with merges saves is checked
in virtual time, for every moment of the losses, by `after_a_notice_and_two_losses_at_any_moment_further_losses_cost_no_run`. That and the new case both fail if a job needs three losses to write through.

**An independent model reader found the old test wrong, and its replacements as strict.** In the record of a failed run, the two losses came with 13 of 14 ranges done, and the job
redid nothing, so saving more would have been a fault. The new count cannot be met by another stage's manifests, or by the leaving worker's alone. One thing has moved from real
workers to the model: what a job with merges saves.

## All changes from 0.3.1 to 0.4.0

That reader also read every changed or deleted line since `b08e8957` in the reproductions, `tools/history`, `tools/audit`, `tools/sim` and the simulations of control and the scheduler,
and the fault tests of the command. No seed, limit, wait or workload was loosened, beyond what the sections above record. These had not been read before:

| Tests | Change | Verdict |
|---|---|---|
| `replacing.py` | Plain folders are created with `--output-format parquet`. The case of bug 1334 must pass, and checks more | As strict. The case of bug 706 now stalls a reader of a Delta table, so no test shows that bug in a plain folder |
| `connectors.py` | Two URLs have the options that give the earlier behaviour, and the defaults have cases of their own. The case of bug 869 accepts a refusal, with an empty table | As strict |
| `sampled_types.py` | A doubtful total must have the same message, and exit code 2 in place of any failure. Two expected failures must pass | Stricter |
| Control's `scenarios/cluster.rs` | A worker verifies only its own replica, so no stalled link can fail a verification. Clusters can be founded in any old format | It follows the product. Its waits are the same |
| The scheduler's `faults/cluster.rs` | What served only waves is gone. A new leader is offered passes, and the invariants are asserted before each round of actions | Stricter |
| `storage/spark_dialect.rs`, and the tests of attempts under a restarted leader | They only add cases | Stricter |

Still weaker than in 0.3.1: a race decides which of two ways [one test](#a-job-that-fails-in-either-of-two-ways) checks. Its old assertion cannot return, since one way now succeeds.

## Late owners

Clean nights now [repeat some merges on purpose](late-owners.md), so three tests of the timing model asserted what is no longer meant. An independent model reader found four of their first replacements weaker,
and that the new fault test did not show a fault to overlap a relief. Their author then tightened them as below. A second one checked this version, and found only that repeated fragments were no longer bounded, which [they are again](#all-changes-from-040-to-041).

| Test | Now | What stays weaker, as a cost of the design |
|---|---|---|
| `a_bad_night_with_a_reduce_side_merge_keeps_its_limits` | The model counts the attempts itself. A clean night repeats under 20, as before, apart from at most 2.5% of a reduce-side merge's merges | It repeats 738 of 36,800 merges |
| `slow_owners_of_a_reduce_side_merge_get_smaller_parts` | `sizing_parts_alone_saves_time_and_sends_no_row_twice` asserts the old 7% and no row sent twice, on 30 workers, where nobody is relieved | On 800 workers sizing must save only 5%, since relief helps equal parts too, and up to 5% of the rows may be sent twice |
| `owners_that_slow_down_after_the_map_lose_their_parts` | The four weak workers themselves must be relieved, and the limit is 1.2 times a clean night in place of 1.3. Of equal machines no owner is relieved, and no row is sent twice | Where machines differ twofold, up to 10 of 200 healthy owners may lose their parts, in place of none. Nine do |
| `faults_while_late_owners_are_relieved_never_change_the_answer` | Each seed also has a fault just after its first relief. At least half of the seeds must have been relieving then | |

## Full disks and refused keys

| Test | Now |
|---|---|
| `a_worker_with_a_bad_disk_is_excluded` | It is `a_worker_is_excluded_if_its_disk_hangs_and_only_spared_if_that_is_full`, with the same times. A full disk [excludes nobody](waiting-for-the-absent.md#blame), and may fail at most ten attempts |
| `a_store_that_refuses_a_minority_gets_nobody_excluded` | It required [bug 1928](bugs/1928-a-refused-worker-was-not-excluded.md). Two tests now require the exclusion, and none for a refusal that is brief or that all share |

## Two trials for a disk

The detector's unit tests in `leader/slow/tests.rs` give a disk one more window, since [it now takes two trials](bugs/1927-equal-disks-and-links-were-called-slow.md). Their rates are in units of 10 kB/s, where they were
bytes per second, because very slow links now take more trials. The simulator's bound of 4 s is unchanged.

## The ledger of disk space

[An absent holder now stays listed](ledger-of-disk-space.md), so tests that made an unlisted replica by letting repair replace its holder needed another way. An independent model reader found them as strict as before.

| Test | Now |
|---|---|
| `repair_waits_for_the_job_that_a_death_interrupted_but_not_for_ever` | It asserted [bug 3003](bugs/3003-repair-waits-for-any-open-job.md). Its successor asserts that repair begins after 10 to 15 s, and is at least four times slower beside a job |
| Three tests of a surplus replica in `scenarios/tables.rs` | The assertions are the same. Each runs with a replica that was put on a worker which is not listed, and again with the former steps, which leave that worker listed |
| The two cases of an old replica on a drain's target, in `drains.py` | The target's old replica is copied into its folder. The rest is the same |

## The history checker's refused retries

Its short run failed in CI, as did two other runs, because a retry was refused with "has changed since this request began". In all three histories another request had replaced
one of the same partitions since the first attempt, which is the refusal of promise 2.7. The checker was older than that rule, and called it a failure without a cause.

It now accepts that message only from a request that has another attempt, and an overlapping rival for one of its partitions. The request's other attempts may then fail too, but with exit code 1 only if none has published.
The rows are checked as before. Six planted errors show the limits.

An independent model checked the first version, which excused three cases too many: a retry after the request's confirmation, exit code 1 although the request's rows were read, and a rival
that was killed long before. Those are violations again, and each has its planted error.

It also accepts a staging folder that holds only the empty folder `revoked`, which the manual says stays for a week. The run that failed for two such folders did not keep their contents, but a later one
left just that. The workload, the faults and the seed are unchanged.

## Catalogs that are filled with schemas

Schemas [are compressed](bugs/2342-wide-tables-filled-the-catalog.md), so zeros and repeated names no longer fill a catalog. The fillers in `engine.py`, `tables.py`, `fixtures/joining.py`, `tools/history/limits.py` and the control plane's scenarios
use hashes, in amounts that take the same room. An independent model reader noted that the flood beside a full catalog never checked that it was full, and now it does.

That reader also compared every case that stopped being an expected failure with its earlier form. It found two limits of time that had grown to 120 s (bugs 2344 and 2603), and one command that the case of bug 2459 had dropped.

## A store that never returns

`a_job_ends_in_passes_if_the_store_never_returns` required passes on disks that barely hold the shuffle. The job now sometimes fits without them, in a run of CI and in one of three more, and was exact each time.
The case keeps that assertion on members' disks of 55 MiB, in place of 90, which cannot hold it. `a_job_that_barely_fits_ends_if_the_store_never_returns` keeps the old disks. Both also require that a worker gave the store up.

## An empty log after a refused retry

`a_commit_whose_table_is_moved_just_after_it_is_not_called_unmade` required that the retry leaves no `_delta_log`. [A first write now makes that folder before its data](bugs/3201-an-uncommitted-first-write-was-read.md), so a refused one leaves it empty.
The case now allows that one empty folder after the retry and nothing else, where it used to allow any data files. An independent model reader checked it, and also found the two cases of a store that never returns as strict as the one that they replace.

## All changes from 0.4.0 to 0.4.1

An independent model reader compared the tests of `32eae42c` with those of `e1ae0fae`, without running any. It left out the sections above on the disk trials, the exclusions,
the surplus replicas and the folder `revoked`. Another model, which had written none of the changes, restored what it found and ran the result. That showed no bug in the product.

**These were weaker, and are restored.**

| Test | What was lost | What restores it |
|---|---|---|
| `finished_ranges_outlast_every_elastic_worker` | No saved range might be redone, but any number of the others | The old bound as well: those that were done but not saved, and 18 more. In three runs none was redone |
| `a_late_refill_keeps_the_time_of_its_request` (bug 1115) | It was deleted, and no other case retries an emptied export after ten minutes | It is back, unchanged |
| `a_late_refill_does_not_block_a_later_request` (bug 1116) | It was deleted. Its successor has no wait, and no correction that is pending during the old retry | It is back, with the two changes below |
| `a_replacement_that_is_interrupted_at_any_step_is_read_whole_or_not_at_all` | A run without a fault met its check that some fault came before the swaps | Some query must find the old days again |
| `every_request_id_has_one_outcome` | At each step, faults fell from 10% to 5% and bad data from 20% to 10%. Cancels fell from 50% of the requests to 35% | `…although_most_attempts_fail` runs the same seeds and checks at the old rates. The lower rates stay too, since they publish 917 requests and the old ones 636 |
| The same | It no longer took the steps of format 14, which a client takes until `cluster finalize` | `…before_an_upgrade_is_finalized` takes them on a cluster of that format, with the old seeds, rates and checks. It adds a retry after each outcome |
| `check_limits` of the timing model | Its allowance of 920 repeated merges, of which 738 are used, let about 200 repeated fragments pass | Only the merges that were repeated are excused. The other repeats are 8 with a reduce-side merge and 6 with a grid, against the old limit of 20 |

Both injected bugs of 0.4.0 must be caught in all three workloads of requests. The two new ones also passed seeds 170,000 to 172,000, once.

Two steps of the case of bug 1116 are outdated by [a deliberate change](late-deliveries.md). The old request cannot refill its output, so it must exit with 4. And the correction can no longer be detached:
it then has seen nothing of the output, and may not add a partition that the folder has had. With `--detach` the delivery exited with 1 in three runs of three, and also without the wait and the old retry.
The manual and the changelog say so. The correction now names its output, and its client is killed before it publishes. Its delivery must still succeed, and the case now checks the rows too.

**These were outdated by deliberate changes.** The reader found their replacements as strict.

| Tests | Change, and its reason |
|---|---|
| Late results after a rewrite, a delete, a restore, a move or a rollback, in `late_results.py` | A detached job replaces no partition, so they kill a client to get a result that is not delivered. The assertions are the same, and the controls still deliver |
| `a_late_job_of_the_last_release_spares_newer_rows` | By the same rule, its control can no longer replace old rows |
| The refills of bugs 935, 1110 and 1500 | A request publishes once. `no_order_of_old_requests_refills_an_emptied_output` requires exit code 4 and unchanged rows. `a_late_delivery_does_not_refill_a_partition_that_has_come_and_gone` has an older request that never published |
| `a_late_result_reaches_a_table_whose_surroundings_have_changed` | The step that it lost is now refused, which two cases in `late_deliveries.py` require |
| Three cases of refills in `output.py` | A refill needs a new request id. Their last assertions are the same |
| `a_slow_clean_up…` and `an_attempt_that_began_before…` in `output.py` | A query now finishes an interrupted replacement, so they look at its marker. Another case still asserts the refusal |
| All four of `old_formats.py` | The format is one later. They add writes to lake tables, retries and exit code 2 |
| The cases on an old cluster in `passed_values.py` | 0.3.1 is refused, which `old_formats.py` requires in both directions. On 0.4.0, `a_long_json_number_equals_itself_on_old_workers` cannot show bug 1909, so those refusals are that bug's test |
| JDBC's instants in `connectors.py` | They are refused by default, which is asserted in two zones. The shift with `allow-times` no longer has an expected failure |

**These are as strict, or stricter.**

| Tests | Change |
|---|---|
| `a_job_that_writes_through_maps_nothing_twice` | It waits for the leader's log, in place of manifests and 1 s |
| Both cases of damaged objects | Reads are held back, so that the job cannot use the objects before the damage |
| `short_outages_of_the_store_only_pause_the_job` | It still has two outages of 10 s, and both must now be met |
| The cases of dbt | They run in both dialects. `a_killed_dbt_run_leaves_a_model_under_its_name` got a certain trigger |

### Emptied disks during a promotion

Since [bug 2418](bugs/2418-the-simulator-emptied-half-of-the-voters.md), the simulator's `EmptyDisk` spares victims while they would be half of either set of voters. The model that restored the tests above judged that change, which it had not written.

**The old fault was wrong, and the new one goes to the limit of what can be survived.** A set that has lost half of its disks has no majority, so consensus must stop, and the simulator always meant to exclude that. The new rule
spares only as many victims as it must, never skips the fault, and draws no random number, so any other simulation is unchanged. It spared nobody in the 2,246 such faults of about 8,000 simulations, of which 445 had several victims.

It does leave out one case that the words of promise 4.1 include: a minority of all members that is half of those from before a join. That gap is in the known issues, and `a_minority_may_be_lost_while_a_worker_joins` is its expected failure.

## Markers in the place of JSON arrays

`ordinary_prices_and_gaps_are_not_refused` expected `""` and `"N/A"` beside arrays and objects to be NULL without an option, which is [bug 4033](bugs/4033-a-string-beside-arrays-was-null.md).
It now expects the same counts for each marker under `null=`, and the sum without it. `mixed_shapes.py` checks that the strings are otherwise kept.

An independent model tester read it, and found it acceptable but narrower: the old file had two markers, which no option now reads as NULL together. The case now asserts that refusal too.
The same tester read the restored case of bug 1116 in `timed.py`, and found it as strict.

## Passes that multiply, under a shorter limit

`consecutive_shuffles_in_passes_end_or_are_refused_within_minutes` failed in two of three full runs, the second time on cores of its own. Its job is projected at 1,029 to 1,382 s when it is refused, and its default limit is 986 s.
So on a quick machine it may rightly go on, and the case was wrong. It now gives the job a limit of 200 s, still waits 180 s, and also checks that the refusal is the projection's.

An independent model reader found that judgement sound, but **the replacement less strict:** it no longer checks a refusal under the default limit, and a projection that is five times too low would pass.
A test of the scheduler covers the late refusal. The case that the reader asked for, a clearly oversized job under the default limit, is not written.

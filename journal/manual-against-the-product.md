# The manual against the product

**Problem.** The manual of 0.4.0 had been cut to a word count. An independent model then compared it with that of 0.3.1, with itself and with `--help`. It listed 62 contradictions (C and GC),
66 promises that had become weaker or vanished (N and GN), and 26 admitted wrong results, losses or leaks (W). Its numbers are kept here.

**Method.** Each item was checked against today's pages, code and program. A guarantee about data, privacy or failure went back only with a test. Where none was found, one was added to
`tools/reproductions/guarantees.py`, and those are marked (new). Existing tests were found by name and not all run again for this. Restoring the old pages whole was rejected, since many of their sentences are no longer true.

**Result.** Every guarantee that got a new test held. Two items were faults of the product: [bug 3900](bugs/3900-python-called-a-closed-request-retryable.md), which is fixed, and
[bug 3901](bugs/3901-a-clean-up-deletes-the-receipts.md), which is open.

**Wrong guesses.** A spill store's folder looked open to other users, since its code sets no mode, but a worker's umask is 077. And bug 3900 was first written into the manual as a rule, until the attribute's own
docstring showed that the program was wrong.

## Contradictions

| Items | Subject | What was done |
|---|---|---|
| C2, C3, GC1, GC2 | Exit codes in `--help` | Rewritten. `recover --help` has its own |
| GC10, GC11, GC12 | Which options a retry may change, S3 outputs that "appear complete", and "atomic" partitions | The help and the table of outputs are corrected |
| C15 to C19, C21, C25, GC27, GC28 | The help of `--users-file`, `--allow-catalog`, `--compress`, `--write-through`, `serve --allow-path`, `--priority`, `--grace`, `--max-queries` and `--replicas` | Corrected, with the pages where they were the wrong side. Five replicas are refused with exit code 2 |
| C1, GC4 | An id that is open after exit code 2 or 3 | The advice to repeat a write after 3 was wrong, since its id is closed. Code 2 for an unknown column [is an open bug](bugs/1919-exit-code-2-leaves-the-id-open.md), and 5.3 is unchanged |
| GC3, GC5 to GC8, GC33 | Failures without a cluster, a late cancel, "nothing ran", what can never be exported, another cluster, and two nightly scripts at once | `scripts.md` and `output.md` are corrected |
| GC31 | `retryable` | The product is fixed |
| C4, C28 | `SECURITY.md` left out very large jobs and the spill store | It has the limits of 6.3 and of a bucket. A store's folder is private (new) |
| C5, GC13 | What Tidewater deletes | 2.4 was right already. The table has VACUUM, the Spark dialect's overwrites and the spill store |
| C10, C12, C13, C14, C24 | `slow` and excluded, a store's objects, two replicas when space is short, `statistics=trust`, and the two waits of an hour | The clauses use the product's terms. 1.1 and 2.1 now state what the guide and the changelog did. The hour that fails a job is before its start, and the other after it |
| C11 | A job that fails for disk after its start | That is a result which does not fit, and the "clear failure" of 4.6. `sizing.md` says so again |
| C20, C22, C23, C26 | `--replace-lost-disk`, probes without a token, who may cancel, and a new pod as a reboot | The pages are corrected |
| GC16 to GC19, GC21, GC22, GC24, GC26, GC29, GC30 | Rules that hold for only one kind of table or dialect, a dropped table's name, a join's key, headers, the default worker, and Python's names | Each now says where it applies |
| C6, C7, C8, GC9, GC14, GC15, GC20, GC25 | Mixed releases, late retries, VACUUM beside a restore, and -0 | Gone with the fixes since 0.4.0. The changelog's lines on 0.3.1 are history |
| C9 | The README's promises have exceptions | It says so, and now links both lists |
| C27, GC23, GC32 | Saturated links, values that are not needed, and a killed dbt run | Bugs that the known issues list, or listed. The promises are unchanged |
| GC34 | Two comments in `examples/analyst.py` | Left, since that file gets no pass over its comments. Its answers are right |

## Guarantees that are back

| Items | Guarantee | Test |
|---|---|---|
| N23 | Dead within 5 s, without "usually" | `a_death_is_declared_within_five_seconds_across_a_change_of_leader` |
| N24 | A stopping or slow worker gives up leadership | `a_leader_hands_over_to_one_that_stays`, `a_slow_leader_is_named_and_replaced_and_is_taken_back_when_it_recovers` |
| N25 | Clients name a rebooted worker, and an empty one ends no wait | `an_empty_worker_ends_the_wait_for_a_rebooted_one_only_if_its_disk_is_stated_lost` (new) |
| N25 | A marker's folder that others can write counts as a reboot | `a_folder_that_others_control_is_not_used` |
| N26 | A large small query runs again, and a small plan may overtake | `a_small_query_whose_result_is_large_runs_again_with_replicas`, `a_job_waits_until_its_tasks_fit_in_the_leader_and_a_small_one_overtakes_it` |
| N27 | `recover` names the missing workers, and its script can be repeated | `a_recovery_names_the_missing_workers_and_its_definitions_can_be_repeated` (new) |
| N27 | Files are exported without a log, and a lone worker changes nothing | `a_lone_workers_tables_outlast_its_log`, `a_lone_worker_with_a_damaged_log_refuses_to_start_and_changes_nothing` |
| N29 | A repeat ends no other request's alert, and none is forgotten | `a_retry_that_writes_nothing_leaves_the_alert_of_a_later_failure`, `alerts_beyond_the_limit_are_not_forgotten` |
| N11, N30 | No root is needed, and spills are private | `a_worker_needs_no_root_and_keeps_its_spilled_rows_private` (new) |
| N30 | The same answers without `io_uring`, and the log says so | `workers_that_are_denied_io_uring_finish_a_job_that_spills_and_log_it_once` |
| N31 | Oversize messages close the connection | `an_oversize_frame_is_refused_by_its_length` |
| N32 | An elastic worker stays with its cluster | `an_elastic_worker_stays_with_its_first_cluster` (new) |
| N32 | Drains add up, and a job that no longer fits says why | `a_second_drain_is_refused_if_the_others_lack_the_disk_for_both`, `a_job_fails_rather_than_fill_the_last_workers_memory_with_finished_tasks` |
| N33 | A result that cannot fit fails early | `a_result_that_cannot_fit_fails_before_it_has_filled_the_disks` |
| N34 | The README links every exception | None is needed |
| GN1, GN26 | A change is safe under any name, inserts that read their table take turns, and `public.t` is never temporary | `a_merge_that_reads_its_iceberg_table_by_another_address_loses_no_update`, `concurrent_inserts_that_read_their_table_take_turns`, `a_name_in_public_never_means_a_temporary_table` |
| GN3 | `job cancel` stops every attempt, and `job wait` knows the outcome | `job_cancel_stops_a_change_between_its_jobs`, `job_wait_finds_a_lake_change_by_its_request_id` |
| GN4 | A lake table comes with its rows, and a change prunes | `a_lake_table_is_created_only_together_with_its_rows` (new), `only_the_affected_files_are_rewritten_on_a_disk_and_in_s3` |
| GN5 | A cluster deletes its replaced files | `a_cluster_deletes_the_files_that_a_change_has_replaced` (new) |
| GN6 | One snapshot, whatever is committed meanwhile | `a_statement_reads_one_snapshot_whatever_is_committed_meanwhile` (new) |
| GN9, GN13, GN18 | A retry delivers as now asked, `job wait` accepts its own folder, and a killed export to S3 can be finished | `a_request_id_writes_removed_rows_again_only_to_another_output`, `job_wait_does_not_deny_an_export_that_another_client_has_made_meanwhile`, `a_client_that_was_killed_is_finished_by_its_retry_and_by_nobody_else` |
| GN10, GN11 | A deadline ignores `--time-zone`, and when `nightly.sh` starts a job | Read in `deadline.rs` and in the script |
| GN12 | A late worker changes no output, and staged files are verified | `workers_that_die_or_resume_late_during_an_export_change_nothing`, `a_bit_that_flips_in_a_staged_export_is_noticed` |
| GN20, GN21 | A subquery's name is searched for, and a late ambiguous value fails | `a_column_of_an_unsampled_parquet_file_is_not_the_outer_tables`, `a_doubtful_value_after_the_sample_fails_as_it_does_in_it` |
| GN22 | The same bytes count as unchanged | `a_chmod_that_changes_nothing_does_not_spend_a_request_id` |
| GN24 | A value gives any number of rows | `a_value_may_be_unnested_into_more_rows_than_fit_in_memory` (new) |
| GN25 | Ties and `LIMIT` do not depend on the files' order or the columns read | `scopes.slt`, `windows_break_ties_by_all_columns_whichever_are_read` |
| GN27 | Lost workers only delay a download | `the_answer_is_exact_when_workers_die_during_the_job_and_the_download` |
| GN29 | The plug-in's keys, its fallback, and Spark's encrypted spills | `test_no_keys_are_sent_over_an_open_rpc`, `test_an_unavailable_cluster_falls_back_unless_told_to_fail`, `test_an_application_that_encrypts_its_temporary_files_stays_in_spark` |
| GN30 | dbt gives a killed model's name back | `dbt_restores_the_backup_of_a_killed_run` |
| GN31 | A local cluster survives a worker and refuses its copy, and Ctrl-C drops waiting statements | `a_local_cluster_survives_a_lost_worker_after_chmod`, `commands_for_a_copy_of_a_local_cluster_do_not_reach_the_original`, `the_shell_keeps_a_long_paste_and_drops_pending_lines_at_ctrl_c` |

## What did not go back

| Items | Why |
|---|---|
| N1, N4, N5, N6, N12, GN7, GN8, GN14, GN16, GN17, GN19, GN23, GN28, and the refusals of GN9 and GN30 | The old promise allowed a loss or a wrong answer, and a refusal or a safer default replaced it. The changelog has the steps |
| N2, N3, N13 | Deliberate changes of scheduling and of the time limit. A higher priority now preempts at once again, and 4.18 says so |
| N10, N28, GN32 | Limits that were always there. [Two](limits-of-the-design.md) [have](bugs/other-reader-misses-a-swapped-partition.md) proofs |
| N7 | "The old release can still use its folder" is the guarantee, and the messages carry the rest of the table |
| N8, N15 to N18, N20, N21, GN2, GN15 | Fixed since, or narrowed to what the known issues list |
| N9, N14, N19, N22 | Bugs that the known issues list, or listed, and not omissions. No promise was changed for them here |
| The rest of N24, N26, N27, N31, N33, GN11, GN13, GN21, GN30 and GN31 | Details such as the table of shares, tmpfs, Ctrl-Z and the exact rules of inference. They guard no data, or the journal has them |

## Admitted wrong results, losses and leaks

| Items | Verdict |
|---|---|
| W1 | [Fixed](bugs/1900-a-late-delivery-undoes-a-rollback.md), but for a partition that another program added and deleted, which the README lists |
| W3, W17, W18, W21, W22, W26 | [Fixed, or explained](admitted-meanings.md) |
| W7 | Exit code 2 is [mostly fixed](bugs/1919-exit-code-2-leaves-the-id-open.md). Two clusters share nothing in which to close an id, and [a Delta table still commits it once](one-outcome.md#limits) |
| W8 | [Fixed](bugs/1901-retry-after-an-iceberg-drop.md), but for another engine's purge, which the README lists |
| W9 | [Delta's own default isolation](changing-tables.md) |
| W10, W11 | Fixed: [restores](bugs/1902-restore-beside-vacuum.md), [tags](bugs/1903-tag-lost-at-expiry.md) and [slow writes](bugs/1904-vacuum-beside-a-slow-write.md). After a kill, other engines get an error until Tidewater next reads the table |
| W12 to W16 | [Fixed, or explained](lake-limits.md) |
| W19 | [Times are refused](jdbc-times-and-counts.md), and [so are writes without auto-commit](gateway-writes-and-waiting.md). `UNAVAILABLE` truthfully says that the outcome is unknown, and a repeat is a second statement |
| W20 | Fixed: [fields](bugs/1911-fields-that-spark-cannot-read.md), [lengths](bugs/1912-a-plain-folder-ignored-varchar-lengths.md) and [-0](bugs/1913-aggregates-lost-the-sign-of-zero.md). ANSI mode is Spark 4.1's default, and Spark too reads an empty partition value as NULL |
| W23 | [Refused](bugs/dbt-relation-left-behind.md) |
| W25 | [Fixed](bugs/2454-erased-shipments-in-the-pipeline.md) |

These had no entry before. The verdicts are reasoned, except that of bug 3901.

| Item | Verdict |
|---|---|
| W2: a day that now has no rows keeps its old ones | That is the option's meaning, and that of Spark's dynamic overwrite. A result without rows does not say which day it was for. `INSERT OVERWRITE … PARTITION (day = …)` says so, and empties it |
| W4: a retry exits with 0 although its partitions were deleted | The request did publish, and writing again would undo the deletion |
| W4: a clean-up of empty folders removes the receipts | Safe with a cluster. Without one it is [bug 3901](bugs/3901-a-clean-up-deletes-the-receipts.md), which is open |
| W5: a new `run` without a request id appends twice | Two appends were asked for. Nothing but an id tells a retry from a second statement |
| W5: a writer without conditional writes | It overwrites a commit after Tidewater has ended, as it would any other writer's. [A store that ignores the condition is refused](bugs/store-without-conditional-writes.md) |
| W6: Spark and DuckDB read an unfinished export in S3 | S3 cannot make two keys appear at once, and Spark's own outputs are the same. Tidewater refuses such a folder, and a Delta table has no such moment |
| W24: a killed driver leaves its staged results | It takes `stagingDir`, which is not a default. The rows stay as private as they were during the job. Another driver cannot know that their owner is dead, so deleting them could fail a running query |

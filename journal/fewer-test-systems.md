# Fewer test systems

## The problem

Beside the simulator and the audit in Rust, three programs in Python recorded and checked histories: `tools/history`, `tools/audit/scenarios` (1,258 lines) and
`tools/audit/distributed` (1,587). Each had its own launcher, recorder and checker. CI ran none, and none sent UPDATE, DELETE, MERGE, a priority or a user's token.
They had begun to rot: at the default cap, `crowding` repeated a string zero times, so its query no longer matched its reference answer.

The 271 reproductions were listed by bug number, in scripts named after the audit that had found them. Each of the 72 cases of SQL and input took a process,
a namespace and root, and each case of SQL a cluster.

## Launchers

In Python, `tools/launcher/launcher.py` has a local cluster, machines in network namespaces, and one function that starts a worker. The checker, the reproductions,
the differential and hostile drivers, the tests of Python and Spark, and most of `bench/` use it. `bench/night.py` detaches a worker that outlives the script, and
`bench/sharing.py` pins every command to its cores, so both keep their own line. So do tests of `cluster up` itself.

In Rust, `tidewater_audit::launcher::node` makes the command of every worker that is meant to run. `Machines` and the audit's `Testbed` both remain on top of it. Merging them
was only reasoned about: the testbed puts disks on loop devices and workers in process groups, which would have changed the conditions of the durability tests.

## One checker

The other two became episodes of `tools/history`, so their faults now also meet its clients and its checks. Their inputs and limits are kept. An episode makes
four rounds where a scenario ran for 300 s, but `--episodes NAME` repeats it for 480 s, on its old number of workers.

| Was | Is |
|---|---|
| `splits` (6 workers), `evictions` and `crowding` (3), `outliers` (4), `pipelines` (5), `overload` (40), `unsuitable` (7) | Episodes of those names, in `aimed.py` |
| `restarts`, `recover`, `rebalancing` (7) | `stale-voter`, `lagging-cut` and `rebalancing`, in `durability.py`. The worker that joins is now a drained one |
| `recover` where one machine has half of the workers | Only the `durability` suite in Rust, which had those layouts already. The checker needs three machines |
| `supervisor` | `supervisor`, in `services.py` |
| `commits` | The standing clients, with the episodes `storm`, `power-cut` and `full-disk`. Delta tables are read by replaying the log, and no longer also by `deltalake` |
| The distributed audit's faults | `storm`, `slow-links`, `hung-disk` and `upgrade` had most. The rest are `odd-faults`, `full-disk`, `deleted-folder` and `clock-jumps`, in `damage.py` |
| Its random and hostile queries, mistakes, Delta tables in S3 and Spark client | `outliers`, `hostile-queries`, `mistakes`, `s3` and `spark` |

**What is lost** is the agent that injected a fault a second on separate machines, and its rollup of 128 million rows. `tidewater-audit clients` still checks such a cluster, but its
faults must come from outside. A clock now jumps for one process, and not for its kernel.

### Checking UPDATE, DELETE and MERGE

Tags cannot follow a row that is changed in place. An earlier script gave each writer rows of its own, which shows a lost update only through a shared counter. Here three clients
change the same twelve rows with statements that neither commute nor can be repeated, and the checker searches for an order that explains every read. A client repeats a
request until it knows the outcome, so about three are open at a time, and the search is small.

Two behaviours are documented, and would look like violations. A change may overlook a concurrent insert, so no change matches an inserted row. A DELETE that matches nothing
may record no request id, so its concurrent twin may take effect after it has returned.

## The short run in CI

| Option | Verdict |
|---|---|
| Run a few episodes as they are | Rejected. Many checks are time bounds, or calls that must succeed, and a busy machine fails them |
| Extend each bound by the measured stalls | Rejected, by reasoning. A thread of the recorder can be on time while a worker is starved |
| Check a stored history | It would test only the checker |
| **Mark each check as timed or not, and count only the others** | Chosen |

The checks that count use only what clients were told, and the order in which calls began and ended. A slow machine widens those intervals, which allows more orders and never fewer.
If the recorder runs out of time, its history may lack a write whose rows were seen, so the run proves nothing and passes. At first a crash after the set-up passed too, which could hide a broken recorder.
Any exception now fails it.

| Run | Result |
|---|---|
| On four quiet cores | 65 s, 706 calls, 201 answers compared, 213 writes confirmed |
| Ten in a row on 24 cores, at a load of 180 to 300 | All passed with a verdict, in 94 to 174 s. In one a MERGE exited with 4, which a timed check would have counted |
| 25 errors planted in its history (`--plant`) | All found. With the timed checks, all 40 were found |
| A client that drops the request id of UPDATE and MERGE | Found: no order explains a read |
| A client that confirms a tenth of its inserts without sending them | Found |
| A client whose join loses some rows | Missed at first, because no client happened to send that join. Every run now ends by reading each table through a job, which found it |

### Wrong guesses, and what the runs showed

- The checker demanded that an elastic worker have no file at all under `files/`. One that is killed while a task writes its result leaves a draft there. Drafts are now
  exempt, and any replica still fails the check.
- A MERGE took 165 s while about 25 quicker changes overtook it. In 4 short runs of 23, a MERGE exited with 4 after a change of leader, although its retry had only met a conflict.
- 900 sums over 18,000 rows took 467 s beside the other clients, which is over the limit of `hostile-queries`. Alone they take 81 s of processor time, and 72 s with 0.2.1.

## The reproductions

A case's mark (`@case`, `@open_bug` or `@racy_bug`) replaces `cases.txt`, which `git show 01bba26e:tools/reproductions/cases.txt` still gives. `known.py`, `history_cases.py` and
`saved.py` were split by subject. A comparison of syntax trees showed that their cases are unchanged, but for lambdas that became functions. Those that watch a clock now get three cores
of their own in CI.

34 cases of SQL became seven `.slt` files, which take 19 s together on a loaded machine. The records were written by tracing each case while its old assertions held. Where a case allowed
either the answer or a refusal, the record demands today's. 32 of them fail on 0.2.0. The other two are of bugs that came later, and fail on 0.2.1.

The 36 cases of input joined the `input` suite. They stay in Python, because most write their input with pyiceberg, deltalake or pyarrow. Two were of open bugs. Of the others, 33 fail on 0.2.0.
The last, `a_job_with_a_request_id_survives_a_new_mode_or_link_of_its_input`, guards against too strict a fix, so it passes there.

| New home | Old script | Cases, with their bugs |
|---|---|---|
| `input/cases/delta.py` | `input.py` | `a_delta_log_that_lacks_its_first_commits_is_refused` (66), `delta_column_mapping_finds_a_column_in_any_case` (76), `a_delta_partition_time_that_two_writers_could_mean_is_refused` (83), `a_delta_timestamp_partition_without_an_offset_follows_the_time_zone` (83), `a_char_of_a_delta_table_is_one_group_with_and_without_padding` (427), `a_renamed_char_field_of_a_delta_table_is_read` (433), `the_alias_of_a_constant_is_not_padded_beside_a_char` (434) |
| `input/cases/files.py` | `input.py` | `a_filter_on_a_double_cast_to_decimal_keeps_its_rows` (15), `a_folder_gives_its_value_to_a_file_that_lacks_the_column` (19), `names_match_in_any_case_whatever_other_columns_there_are` (75), `a_declared_field_conflicts_with_a_file_where_it_is_no_struct` (78), `a_field_of_a_struct_conflicts_with_a_file_where_it_is_no_struct` (78), `the_csv_escape_removes_no_other_backslash` (79), `a_file_that_is_replaced_with_the_same_size_and_time_fails_the_job` (165), `a_file_that_is_replaced_with_the_same_size_time_and_ends_fails_the_job` (165), `a_job_with_a_request_id_survives_a_new_mode_or_link_of_its_input` (165), `a_statement_starts_again_after_chmod_of_its_input` (165), `a_damaged_bound_in_a_parquet_footer_loses_no_rows` (166), `a_flipped_bit_in_a_bound_of_numbers_loses_no_rows` (166), `a_csv_file_of_text_with_no_header_keeps_its_first_row` (167) |
| `input/cases/iceberg.py` | `input.py` | `an_iceberg_partition_column_is_read_whatever_its_name` (17), `an_iceberg_folder_with_two_histories_is_not_read_at_the_old_one` (67), `a_table_that_moved_from_delta_to_iceberg_is_not_read_as_delta` (68), `a_uuid_column_equals_its_text` (69), `equality_deletes_apply_after_a_partition_column_is_widened` (70), `equality_deletes_apply_to_a_key_that_is_not_in_the_data_file` (71), `an_iceberg_branch_is_read_with_the_tables_schema` (72), `an_imported_iceberg_partition_of_doubles_has_its_values` (77), `an_iceberg_manifest_that_is_cut_short_is_refused` (80), `valid_iceberg_tables_of_every_version_are_read` (121) |
| `input/cases/s3.py` | `input.py` | `an_unfinished_export_in_s3_is_refused_if_it_is_partitioned` (21), `the_data_folder_of_a_large_iceberg_table_in_s3_is_refused` (73), `a_parquet_file_of_another_table_is_refused_among_many_files` (74), `a_key_in_s3_with_brackets_names_that_object` (81), `a_listing_in_s3_that_ends_early_is_not_taken_as_whole` (82), `a_delta_log_in_s3_survives_broken_connections` (122) |
| `slt/casts.slt` | `sql.py` | `an_insert_casts_a_string_with_an_offset` (58), `an_insert_casts_each_value_to_its_columns_type` (58), `an_expression_has_the_same_value_wherever_it_runs` (63) |
| `slt/frames.slt` | `sql.py` | `min_in_the_client_is_the_least_value` (13), `a_moving_aggregate_of_floats_sees_only_its_frame` (23), `a_range_frame_over_dates_counts_days` (24), `a_percentile_in_the_client_is_exact` (59), `a_default_of_extracted_seconds_keeps_its_fraction` (402), `a_default_is_rounded_beside_unrelated_seconds` (413) |
| `slt/join_guards.slt` | `sql.py` | `a_guard_protects_what_follows_it_in_joins_subqueries_and_windows` (133), `a_guard_protects_a_sole_key_and_an_implicit_cast` (162) |
| `slt/nested_queries.slt` | `sql.py` | `a_limit_over_an_ordered_subquery_keeps_its_first_rows` (14), `a_correlated_aggregate_obeys_its_having` (57), `a_limited_cte_has_the_same_rows_for_each_use` (62), `subqueries_and_set_operations_take_names_and_types_as_in_spark` (65), `valid_statements_do_not_fail_inside_the_clients_planner` (126), `a_correlated_subquery_may_have_any_form` (161) |
| `slt/patterns.slt` | `sql.py` | `strptime_reads_69_as_1969` (361), `the_pattern_y_gives_no_plus_sign` (362), `a_pattern_without_a_day_reads_the_first` (368), `a_text_must_fit_its_pattern` (393), `strptime_reads_a_week_that_starts_in_the_year_before` (397), `strptime_reads_the_word_epoch` (510) |
| `slt/syntax.slt` | `sql.py` | `no_part_of_a_call_is_silently_ignored` (25), `dropping_a_temporary_table_leaves_a_saved_one_alone` (60), `text_that_is_not_understood_is_refused` (64), `names_are_found_across_parentheses` (414), `an_alias_can_stand_beside_an_unrelated_subquery` (512), `having_reads_an_alias_beside_a_key_of_the_column_that_it_hides` (513) |
| `slt/time_zones.slt` | `sql.py` | `days_are_added_to_an_instant_by_the_calendar` (56), `a_join_can_read_a_dimensions_instants_in_any_time_zone` (115), `a_column_of_days_and_elapsed_time_can_be_added_to_an_instant` (230), `summer_time_goes_on_after_2099` (276), `a_constant_interval_of_days_can_be_returned_by_the_client` (312) |
| `reproductions/drains.py` | `saved.py` | `a_drain_waits_for_a_sole_replica_whose_read_error_passes` (222), `a_drain_waits_for_the_last_intact_replica_whose_read_error_passes` (223), `a_drain_does_not_trust_an_old_replica_on_its_target` (233), `a_drain_does_not_trust_an_old_replica_that_its_target_cannot_open` (239), `a_drain_waits_for_a_worker_that_is_down_with_the_last_intact_replica` (249), `a_drained_folder_that_had_a_surplus_replica_joins_another_cluster` (249), `a_drained_folder_whose_replicas_had_nowhere_to_go_joins_another_cluster` (249), `a_drain_keeps_the_last_intact_replica_until_the_others_are_repaired` (380), `a_drain_ends_while_jobs_run` (480), `a_drain_waits_for_a_holder_that_is_replacing_its_corrupt_replica` (481) |
| `reproductions/jobs.py` | `known.py` | `a_job_finishes_beside_one_worker_that_keeps_restarting` (28), `a_job_finishes_although_the_leaders_link_drops_packets` (34), `a_bit_that_flips_in_a_staged_export_is_noticed` (53), `a_percentile_survives_the_loss_of_a_minority_between_its_two_jobs` (119), `a_percentile_with_a_request_id_survives_the_loss_of_four_workers_of_nine` (157), `a_percentile_with_a_request_id_survives_the_loss_of_three_workers_of_seven` (157) |
| `reproductions/load.py` | `history_cases.py` | `a_few_readers_of_a_table_of_many_inserts_do_not_fail` (29), `concurrent_queries_of_a_healthy_cluster_do_not_fail` (29), `sixty_rollups_are_not_refused_on_large_workers` (112), `clients_that_gave_up_do_not_keep_the_queue_full` (143), `a_gateway_stays_near_its_documented_size_after_many_queries` (173), `wide_queries_after_a_burst_of_rollups_leave_the_workers_within_their_cap` (234) |
| `reproductions/load.py` | `known.py` | `a_client_that_waits_for_room_says_so_and_obeys_ctrl_c` (112), `ordinary_jobs_are_not_refused_while_the_disks_are_empty` (112), `a_job_that_succeeds_alone_succeeds_beside_other_jobs` (118) |
| `reproductions/membership.py` | `history_cases.py` | `a_silent_worker_is_shown_as_down_although_no_leader_lasts` (141), `a_leader_behind_a_saturated_link_declares_no_healthy_worker_dead` (144) |
| `reproductions/membership.py` | `known.py` | `a_replaced_disk_rejoins_after_the_founders_were_retired` (35), `a_death_is_declared_within_five_seconds_across_a_change_of_leader` (135), `a_bare_majority_survives_a_reboot` (137) |
| `reproductions/membership.py` | `saved.py` | `an_old_disk_does_not_vote_after_the_other_workers_were_replaced` (3), `a_local_cluster_grows_again_after_its_founders_were_drained` (35), `a_removed_founder_with_an_empty_folder_founds_no_second_cluster` (35), `replaced_founders_do_not_found_a_second_cluster` (35), `an_old_copy_of_the_first_worker_does_not_lead_a_cluster_of_its_own` (36), `a_cluster_whose_workers_have_all_moved_comes_back` (136) |
| `reproductions/replicas.py` | `history_cases.py` | `a_read_tries_a_living_holder_that_is_shown_as_down` (174), `a_job_reads_from_holders_that_only_the_leader_cannot_reach` (231) |
| `reproductions/replicas.py` | `saved.py` | `replicas_move_apart_when_their_workers_come_to_share_a_machine` (4), `a_replica_that_the_file_system_reports_as_corrupt_is_replaced` (39), `replicas_with_different_bad_pages_repair_each_other` (40), `a_table_that_cannot_be_repaired_does_not_stop_the_repair_of_others` (41), `a_reader_follows_replicas_that_move` (120), `a_reader_follows_replicas_to_workers_that_are_shown_as_down` (174), `holders_that_are_shown_as_down_make_up_for_each_others_bad_pages` (174), `the_last_intact_replica_is_not_removed_while_the_other_holder_is_down` (224), `a_returning_worker_keeps_the_last_intact_replica` (232), `unlisted_replicas_with_different_bad_pages_repair_empty_holders` (248), `unlisted_replicas_with_different_bad_pages_replace_dead_holders` (248) |
| `reproductions/retries.py` | `history_cases.py` | `ctrl_c_does_not_say_that_nothing_was_published_when_it_was` (27), `a_paused_client_reports_no_failure_once_another_has_finished_its_request` (235) |
| `reproductions/retries.py` | `known.py` | `a_request_id_is_refused_after_an_insert_into_its_input` (44) |
| `reproductions/retries.py` | `saved.py` | `a_script_whose_reader_has_gone_does_not_report_success` (8), `a_jobs_result_does_not_gain_the_rows_of_later_inserts` (26), `an_interrupted_insert_that_exits_with_1_has_inserted_nothing` (27), `a_retry_gets_its_job_when_that_replaced_one_of_two_inputs` (38) |
| `reproductions/tables.py` | `history_cases.py` | `dropped_tables_make_room_after_a_change_of_leader` (142) |
| `reproductions/tables.py` | `known.py` | `recover_succeeds_after_a_damaged_log_has_healed` (134) |
| `reproductions/tables.py` | `saved.py` | `compacting_a_table_keeps_a_confirmed_insert` (1), `an_insert_leaves_a_table_with_a_column_of_nulls_readable` (10), `a_cluster_whose_tables_fill_its_disks_can_still_drop_one` (30), `a_cluster_whose_tables_fill_its_disks_still_answers_a_query` (30), `recover_mentions_an_insert_that_no_log_marks_as_committed` (42), `the_jobs_of_one_statement_agree_on_a_table_that_was_empty` (43), `tables_can_be_read_when_the_catalog_is_full` (103), `a_worker_stays_within_its_cap_with_as_many_table_files_as_are_allowed` (109), `two_clients_can_create_one_table_if_it_does_not_exist` (127) |
| `reproductions/upgrades.py` | `known.py` | `two_builds_with_one_version_number_give_no_wrong_answer` (37), `a_worker_that_restarts_with_another_release_rejoins_at_once` (100), `restarts_of_processes_during_an_upgrade_do_not_stop_a_majority` (100) |

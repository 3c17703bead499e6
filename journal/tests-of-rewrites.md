# The tests that went with the rewriting of plain folders

`bf949581` [replaced the way that partitions are published](replacing-partitions.md). It refused a statement that replaces partitions of a plain folder which it reads,
and stopped undoing swaps. 47 tests were deleted or renamed with it. This list matches them to today's by their names and docstrings. The successors are in `tools/reproductions/output.py`.

## Those with a successor

| Deleted | Successor | Difference |
|---|---|---|
| `a_failed_replacement_is_undone_durably`, `a_swap_that_fails_undoes_those_before_it` | `a_replacement_is_on_disk_before_its_exit_code_says_so` | No swap is undone any more |
| `a_killed_export_adds_nothing_to_the_folder_of_a_client_that_may_not_list_uploads` | `a_killed_export_adds_nothing_to_the_next_folder_in_a_store_that_cannot_list_uploads` | A client that may not list them is refused |
| `the_retry_of_a_half_done_rewrite_on_a_cluster_replaces_the_rest`, `the_retry_of_a_half_done_rewrite_without_a_cluster_replaces_the_rest` | `a_replacement_that_is_interrupted_at_any_step_is_read_whole_or_not_at_all` | It has no standing cluster |
| `the_retry_of_a_rewrite_makes_a_swap_whose_file_has_the_name_of_an_old_one`, `a_half_done_rewrite_is_finished_after_a_killed_retry_and_other_exports`, `a_half_done_rewrite_is_finished_after_a_retry_whose_swap_has_failed`, `a_rewrite_is_known_to_be_half_done_after_its_swapped_partitions_were_compacted` | `a_retry_does_not_tell_its_swaps_by_the_names_of_files` | It was added for this list, since they had none |
| `a_half_done_rewrite_is_not_finished_from_a_damaged_file` | `a_replacement_is_not_finished_from_files_that_are_damaged_or_lost` |  |
| `the_retry_of_a_half_done_rewrite_without_a_cluster_says_what_is_left`, `a_retry_that_cannot_check_a_half_rewritten_folder_does_not_deny_it`, `a_retry_that_cannot_finish_a_half_done_rewrite_does_not_deny_it` | `a_retry_that_cannot_finish_a_half_replaced_folder_does_not_deny_it` |  |
| `undoing_a_swap_keeps_a_file_that_was_added_to_the_new_partition`, `undoing_a_swap_keeps_a_file_that_is_added_in_that_moment`, `the_retry_of_a_killed_client_makes_only_the_swaps_that_it_had_not_made` | `a_failed_swap_keeps_a_file_that_was_added_to_a_new_partition` |  |
| `another_user_removes_the_folder_of_a_killed_rewrite`, `a_link_to_the_folder_of_a_killed_rewrite_does_not_cost_its_late_file` | `another_users_staging_folder_is_removed_unless_a_record_needs_it` |  |
| `any_later_export_removes_the_folder_of_a_half_done_rewrite`, `what_a_killed_rewrite_staged_is_removed_unless_it_has_a_late_file` | `any_later_export_finishes_a_replacement_and_removes_its_staging_folder` |  |
| `a_slow_clean_up_spares_a_rewrite_that_is_killed_meanwhile` | `a_slow_clean_up_spares_a_replacement_that_is_killed_meanwhile` |  |
| `a_half_done_rewrite_is_finished_after_its_folder_was_moved_away_and_back` | `a_half_replaced_folder_is_finished_after_it_was_moved_away_and_back` |  |
| `an_attempt_that_began_before_another_was_killed_does_not_deny_its_swaps` | `an_attempt_that_began_before_another_was_killed_finishes_its_swaps` |  |
| `a_rewrite_does_not_bring_back_the_only_partition_of_a_folder`, `a_rewrite_does_not_bring_back_a_folder_that_was_moved_away` | `an_interrupted_replacement_brings_nothing_back_into_an_emptied_folder` |  |

## Those of the undo

The state that they tested no longer exists. `a_partition_that_cannot_be_moved_stops_a_replacement_before_its_first_swap` tests what took its place.

- `a_rewrite_that_is_killed_while_it_cleans_up_after_an_undo_can_be_retried`
- `an_undone_rewrite_can_be_retried_although_its_staged_output_could_not_be_renamed`

## The one with only part of a successor

The case of damaged files has its link and its pipe. No case has a staged file with the setuid bit.

- `the_retry_of_a_rewrite_copies_only_plain_files_and_no_special_rights`

## Those that the refusal replaces

Each checked that a statement spared what had changed since it read the folder. `a_statement_that_reads_a_plain_folder_does_not_replace_its_partitions` requires the refusal,
as does `neither_job_wait_nor_a_script_replaces_partitions_of_a_plain_folder_that_was_read` in the suite `storage`.

- `a_rewrite_keeps_a_file_that_is_added_just_before_its_swap`
- `a_killed_rewrite_keeps_a_file_that_is_added_just_before_its_swap`
- `a_rewrite_does_not_double_a_file_that_is_renamed_just_before_its_swap`
- `a_rewrite_keeps_a_file_that_is_overwritten_just_before_its_swap`
- `the_retry_of_a_half_done_rewrite_keeps_what_was_added_since`
- `the_retry_of_a_half_done_rewrite_keeps_what_was_added_before_a_backup`
- `the_retry_of_a_half_done_rewrite_keeps_what_was_added_before_a_copy`
- `the_rest_of_a_half_done_rewrite_spares_a_folder_that_was_moved_in`
- `job_wait_keeps_what_was_added_to_a_half_done_rewrite_before_another_export`
- `the_retry_of_a_half_done_rewrite_replaces_a_partition_that_has_changed`
- `the_late_file_of_a_killed_rewrite_outlasts_a_copy_and_a_move`
- `a_rewrite_does_not_bring_back_a_partition_that_was_moved_away`
- `job_wait_finishes_the_swaps_of_its_own_input_unless_the_rest_has_changed`
- `a_file_that_is_added_during_the_swaps_of_a_rewrite_is_kept`
- `rewriting_a_folders_partition_keeps_what_was_added_meanwhile`
- `rewriting_a_folder_keeps_another_that_has_been_moved_to_its_place`
- `a_partition_changes_with_a_folder_above_it_but_not_with_one_beside_it`
- `a_late_file_is_moved_back_only_if_its_rows_cannot_be_there`
- `a_rewrite_is_finished_although_a_killed_attempt_has_changed_a_partition`

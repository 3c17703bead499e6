//! Delta and Iceberg tables that their own libraries have written. The checks are in the Python files.

use std::process::Command;

use crate::common::{Cluster, Outcome, Running, check_workers, in_repository};
use crate::server::Server;

#[test]
fn delta_tables_from_spark_give_the_answers_of_spark() {
    check_with_spark("check_delta", Running::wait_for_comparisons);
}

#[test]
fn iceberg_tables_from_spark_give_the_answers_of_spark() {
    check_with_spark("check_iceberg", Running::wait_for_comparisons);
}

#[test]
fn the_bounds_of_an_imported_iceberg_file_prune_no_rows() {
    check_with_spark("check_imported_bounds", Running::wait);
}

fn check_with_spark(function: &str, wait: fn(Running) -> Outcome) {
    run_with_spark(&Cluster::start(2), &format!("import lake_spark; lake_spark.{function}()"), wait);
}

pub fn run_with_spark(cluster: &Cluster, code: &str, wait: fn(Running) -> Outcome) {
    let jars = in_repository("target/tools/lake-jars");
    assert!(jars.exists(), "the tests need Delta's and Iceberg's jars: run `cargo xtask setup`");
    // Neither library supports a later Spark.
    let usual = cluster.python("storage", code);
    let mut python = Command::new(in_repository("target/spark-4.1-venv/bin/python"));
    python.args(usual.get_args()).current_dir(cluster.path("")).env("LAKE_JARS", jars);
    python.envs(usual.get_envs().filter_map(|(name, value)| Some((name, value?))));
    wait(Running::start(&mut python)).succeeded();
    check_workers(cluster);
}

#[test]
fn tables_from_deltalake_and_pyiceberg_are_read_from_disk_from_s3_and_through_catalogs() {
    let server = Server::start();
    let cluster = server.cluster(2);
    let mut python = cluster.python("storage", "import lake_python");
    Running::start(python.env("PLAIN_ENDPOINT", server.plain_endpoint())).wait().succeeded();
    check_workers(&cluster);
}

fn check_case(function: &str) {
    let cluster = Cluster::start(1);
    let mut python = cluster.python("storage", &format!("import lake_cases; lake_cases.{function}()"));
    Running::start(&mut python).wait().succeeded();
    check_workers(&cluster);
}

#[test]
fn iceberg_partition_fields_are_found_whatever_their_names() {
    check_case("iceberg_partition_fields_are_found_whatever_their_names");
}

#[test]
fn iceberg_tables_that_began_in_format_version_1_are_read() {
    check_case("iceberg_tables_that_began_in_format_version_1_are_read");
}

#[test]
fn a_delta_log_without_its_first_commits_is_refused() {
    check_case("a_delta_log_without_its_first_commits_is_refused");
}

#[test]
fn an_iceberg_folder_with_two_histories_is_not_read_at_the_old_one() {
    check_case("an_iceberg_folder_with_two_histories_is_not_read_at_the_old_one");
}

#[test]
fn a_folder_of_both_formats_is_read_as_delta_only_with_uniform() {
    check_case("a_folder_of_both_formats_is_read_as_delta_only_with_uniform");
}

#[test]
fn equality_deletes_apply_after_a_partition_column_is_widened() {
    check_case("equality_deletes_apply_after_a_partition_column_is_widened");
}

#[test]
fn equality_deletes_apply_to_a_key_that_is_not_in_the_data_file() {
    check_case("equality_deletes_apply_to_a_key_that_is_not_in_the_data_file");
}

#[test]
fn a_delta_char_is_padded_as_in_spark() {
    check_case("a_delta_char_is_padded_as_in_spark");
}

#[test]
fn a_delta_partition_may_have_a_year_with_a_sign() {
    check_case("a_delta_partition_may_have_a_year_with_a_sign");
}

#[test]
fn an_iceberg_branch_has_the_schema_of_its_table() {
    check_case("an_iceberg_branch_has_the_schema_of_its_table");
}

#[test]
fn imported_iceberg_partitions_of_floats_and_bytes_have_their_values() {
    check_case("imported_iceberg_partitions_of_floats_and_bytes_have_their_values");
}

#[test]
fn an_iceberg_manifest_that_is_cut_short_is_refused() {
    check_case("an_iceberg_manifest_that_is_cut_short_is_refused");
}

#[test]
fn delta_column_mapping_finds_a_column_in_any_case() {
    check_case("delta_column_mapping_finds_a_column_in_any_case");
}

#[test]
fn a_delta_partition_time_with_no_offset_needs_its_writers_zone() {
    check_case("a_delta_partition_time_with_no_offset_needs_its_writers_zone");
}

#[test]
fn a_uuid_column_is_not_compared_with_the_bytes_of_its_text() {
    check_case("a_uuid_column_is_not_compared_with_the_bytes_of_its_text");
}

#[test]
fn a_uuid_column_equals_a_column_of_its_text_or_is_refused() {
    check_case("a_uuid_column_equals_a_column_of_its_text_or_is_refused");
}

#[test]
fn an_iceberg_manifest_list_that_is_cut_short_is_refused() {
    check_case("an_iceberg_manifest_list_that_is_cut_short_is_refused");
}

#[test]
fn an_iceberg_folder_whose_last_version_is_certain_is_read() {
    check_case("an_iceberg_folder_whose_last_version_is_certain_is_read");
}

#[test]
fn equality_deletes_apply_to_a_key_with_a_default_that_the_files_hold() {
    check_case("equality_deletes_apply_to_a_key_with_a_default_that_the_files_hold");
}

#[test]
fn iceberg_partitions_of_floats_are_read_from_the_files_that_hold_them() {
    check_case("iceberg_partitions_of_floats_are_read_from_the_files_that_hold_them");
}

#[test]
fn a_delta_partition_time_from_an_old_deltalake_is_in_utc() {
    check_case("a_delta_partition_time_from_an_old_deltalake_is_in_utc");
}

#[test]
fn an_iceberg_table_of_format_version_1_has_tags_and_branches() {
    check_case("an_iceberg_table_of_format_version_1_has_tags_and_branches");
}

#[test]
fn an_iceberg_partition_of_bytes_is_not_null_in_a_file_with_field_ids() {
    check_case("an_iceberg_partition_of_bytes_is_not_null_in_a_file_with_field_ids");
}

#[test]
fn a_rest_catalog_serves_tables_that_began_in_format_version_1() {
    check_case("a_rest_catalog_serves_tables_that_began_in_format_version_1");
}

#[test]
fn a_rest_catalog_is_asked_for_the_exact_name() {
    check_case("a_rest_catalog_is_asked_for_the_exact_name");
}

#[test]
fn a_delta_partition_of_escaped_bytes_is_refused() {
    check_case("a_delta_partition_of_escaped_bytes_is_refused");
}

#[test]
fn long_strings_are_not_pruned_from_an_iceberg_table() {
    check_case("long_strings_are_not_pruned_from_an_iceberg_table");
}

#[test]
fn long_strings_are_not_pruned_from_a_delta_table() {
    check_case("long_strings_are_not_pruned_from_a_delta_table");
}

#[test]
fn the_inexact_bounds_of_older_delta_writers_prune_no_rows() {
    check_case("the_inexact_bounds_of_older_delta_writers_prune_no_rows");
}

#[test]
fn a_delta_log_with_an_empty_commit_is_refused() {
    check_case("a_delta_log_with_an_empty_commit_is_refused");
}

#[test]
fn an_ambiguous_name_in_a_delta_table_fails_only_the_queries_that_use_it() {
    check_case("an_ambiguous_name_in_a_delta_table_fails_only_the_queries_that_use_it");
}

#[test]
fn an_imported_iceberg_file_keeps_the_nulls_of_its_partition_column() {
    check_case("an_imported_iceberg_file_keeps_the_nulls_of_its_partition_column");
}

#[test]
fn long_strings_are_found_whatever_the_log_says_of_a_conversion() {
    check_case("long_strings_are_found_whatever_the_log_says_of_a_conversion");
}

#[test]
fn long_strings_are_not_pruned_from_a_file_of_another_iceberg_table() {
    check_case("long_strings_are_not_pruned_from_a_file_of_another_iceberg_table");
}

#[test]
fn an_imported_iceberg_file_keeps_the_values_that_its_bounds_omit() {
    check_case("an_imported_iceberg_file_keeps_the_values_that_its_bounds_omit");
}

#[test]
fn an_iceberg_folder_is_read_only_at_a_version_that_was_committed() {
    check_case("an_iceberg_folder_is_read_only_at_a_version_that_was_committed");
}

#[test]
fn iceberg_types_and_transforms_that_a_query_does_not_use_are_ignored() {
    check_case("iceberg_types_and_transforms_that_a_query_does_not_use_are_ignored");
}

#[test]
fn a_rest_catalog_is_retried_while_it_is_unavailable() {
    check_case("a_rest_catalog_is_retried_while_it_is_unavailable");
}

#[test]
fn a_delta_column_with_a_collation_is_read_only_under_a_stated_type() {
    check_case("a_delta_column_with_a_collation_is_read_only_under_a_stated_type");
}

#[test]
fn a_delta_table_is_refused_before_the_job_and_only_for_features_that_it_uses() {
    check_case("a_delta_table_is_refused_before_the_job_and_only_for_features_that_it_uses");
}

#[test]
fn false_statistics_in_a_log_lose_no_rows() {
    check_case("false_statistics_in_a_log_lose_no_rows");
}

//! Statements that change tables of every kind, read back by other engines. The checks are in the Python files.

use crate::common::{Cluster, Running, check_workers};
use crate::lake::run_with_spark;
use crate::server::Server;

fn check_with_spark(call: &str) {
    run_with_spark(&Cluster::start(3), &format!("import changes_spark; changes_spark.{call}"), Running::wait);
}

#[test]
fn random_statements_leave_what_spark_leaves() {
    check_with_spark("random_statements()");
}

#[test]
fn tables_that_spark_has_changed_can_be_changed() {
    check_with_spark("tables_of_spark()");
}

#[test]
fn iceberg_partitions_and_bounds_are_those_of_spark() {
    check_with_spark("iceberg_metadata()");
}

#[test]
fn nested_columns_of_an_iceberg_table_are_those_of_spark() {
    check_with_spark("nested_columns()");
}

#[test]
fn a_renamed_char_field_is_read_as_in_spark() {
    check_with_spark("renamed_chars()");
}

#[test]
fn a_delta_checkpoint_stands_for_the_commits_before_it() {
    check_case("checkpoints");
}

#[test]
fn concurrent_and_killed_writers_of_a_cluster_table_each_count_once() {
    check_with_spark("concurrent_writers('cluster')");
}

#[test]
fn concurrent_and_killed_writers_of_a_delta_table_each_count_once() {
    check_with_spark("concurrent_writers('delta')");
}

#[test]
fn concurrent_and_killed_writers_of_an_iceberg_table_each_count_once() {
    check_with_spark("concurrent_writers('iceberg')");
}

#[test]
fn a_table_of_an_attached_catalog_is_defined_altered_dropped_and_vacuumed() {
    check_case("life_on_disk");
}

#[test]
fn random_definitions_restores_and_vacuums_leave_tables_that_their_libraries_read() {
    check_case("life_in_s3");
}

#[test]
fn random_definitions_restores_and_vacuums_leave_tables_that_spark_reads() {
    check_with_spark("random_lives()");
}

fn check_case(function: &str) {
    let server = Server::start();
    let cluster = server.cluster(3);
    let mut python = cluster.python("storage", &format!("import changes_cases; changes_cases.{function}()"));
    Running::start(python.env("PLAIN_ENDPOINT", server.plain_endpoint())).wait().succeeded();
    check_workers(&cluster);
}

#[test]
fn an_overwrite_finds_the_partition_of_a_value_that_is_padded_or_cut() {
    let cluster = Cluster::start(2);
    let overwrites = ["PARTITION (p) VALUES (3, '?')", "PARTITION (p = '?') VALUES (3)"];
    for (kind, value) in [("CHAR(3)", "a"), ("CHAR(3)", "ab    "), ("VARCHAR(3)", "ab    ")] {
        for overwrite in overwrites.map(|it| it.replace('?', value)) {
            let script = format!(
                "CREATE OR REPLACE TABLE t (n INT, p {kind}) USING delta LOCATION '{}' PARTITIONED BY (p); \
                 INSERT INTO t VALUES (1, '{value}'), (2, 'b'); INSERT OVERWRITE t {overwrite}; SELECT n FROM t ORDER BY n",
                cluster.path("t")
            );
            assert_eq!(
                cluster.run(&["run", &script, "--format=csv"]).succeeded().stdout,
                "n\n2\n3\n",
                "{script}"
            );
        }
    }
}

#[test]
fn only_the_affected_files_are_rewritten_on_a_disk_and_in_s3() {
    check_case("affected_files");
}

#[test]
fn a_change_keeps_the_values_of_every_type() {
    check_case("every_type");
}

#[test]
fn a_request_changes_a_table_once() {
    check_case("request_ids");
}

#[test]
fn concurrent_inserts_that_read_their_table_take_turns() {
    check_case("inserts_that_read_their_table");
}

#[test]
fn a_commit_counts_once_whatever_happens_on_its_way_to_the_catalog() {
    check_case("interrupted_commits");
}

#[test]
fn what_a_lake_table_does_not_allow_is_refused_before_any_job() {
    check_case("refusals");
}

#[test]
fn a_delta_write_has_statistics_and_can_add_a_column() {
    check_case("statistics_and_columns");
}

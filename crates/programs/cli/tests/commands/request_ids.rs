//! A request id that is reused for a different request is refused, and a true retry is not.

use std::fs;

use crate::common::Cluster;
use crate::{TOTALS, TOTALS_CSV, trips};

fn job_count(cluster: &Cluster) -> usize {
    cluster.run_json(&["job", "list"]).as_array().unwrap().len()
}

/// Creates a folder with one file of trips, and returns the value for `--table`.
fn folder_of_trips(cluster: &Cluster, name: &str) -> String {
    fs::create_dir_all(cluster.path(name)).unwrap();
    trips(cluster.path(name));
    format!("t={}", cluster.path(name))
}

#[test]
fn other_sql_input_options_or_destination_are_refused_even_after_a_restart() {
    let cluster = Cluster::start(3);
    let table = folder_of_trips(&cluster, "monday");
    let other_table = folder_of_trips(&cluster, "tuesday");
    let run = |sql: &str, table: &str, flags: &[&str]| {
        cluster.run(&[&["run", sql, "--table", table, "--request-id", "night"], flags].concat())
    };
    run(TOTALS, &table, &["--save", "a"]).succeeded();
    for _ in 0..2 {
        run("SELECT count(*) FROM t", &table, &["--save", "a"]).ended_with(2, "different SQL");
        run("SELECT nonsense FROM t", &table, &["--save", "a"]).ended_with(2, "different SQL");
        run("nonsense", &table, &["--save", "a"]).ended_with(2, "different SQL");
        run(TOTALS, &table, &["--save", "b"]).ended_with(2, "different --save");
        run(TOTALS, &table, &["--save", "b", "--detach"]).ended_with(2, "different --save");
        run(TOTALS, &table, &[]).ended_with(2, "different --save");
        run(TOTALS, &table, &["--save", "a", "--replicas", "2"]).ended_with(2, "--replicas");
        run(TOTALS, &table, &["--save", "a", "--levels", "2"]).ended_with(2, "different planner options");
        run(TOTALS, &other_table, &["--save", "a"]).ended_with(2, "different --table");
        run(TOTALS, "t=/nowhere", &["--save", "a"]).ended_with(2, "different --table");
        let retry = run(TOTALS, &format!("{table}/"), &["--save", "a", "--format", "csv"]);
        assert_eq!(retry.ended_with(0, "nothing new runs").stdout, TOTALS_CSV);
        cluster.run(&["cluster", "down"]).succeeded();
        cluster.up();
    }
    assert_eq!(job_count(&cluster), 1);
    assert_eq!(cluster.run_json(&["table", "list"]).as_array().unwrap().len(), 1);
}

#[test]
fn late_files_are_refused_even_if_they_cannot_be_read() {
    let cluster = Cluster::start(1);
    let table = folder_of_trips(&cluster, "day");
    let run = || cluster.run(&["run", TOTALS, "--table", &table, "--request-id", "night", "--format", "csv"]);
    run().succeeded();
    fs::write(cluster.path("day/late.csv"), "city,fare\nOslo,1\n").unwrap();
    run().ended_with(2, "read other files");
    fs::write(cluster.path("day/late.csv"), "other,columns\n1,2\n").unwrap();
    run().ended_with(2, "can no longer be read");
    fs::remove_file(cluster.path("day/late.csv")).unwrap();
    assert_eq!(run().succeeded().stdout, TOTALS_CSV);
    fs::write(cluster.path("day/trips.csv"), "city,fare\nOslo,1\n").unwrap();
    run().ended_with(2, "read other files");
    fs::remove_file(cluster.path("day/trips.csv")).unwrap();
    assert_eq!(run().succeeded().stdout, TOTALS_CSV);
}

#[test]
fn a_retry_that_is_refused_does_not_blame_a_readable_input() {
    let cluster = Cluster::start(1);
    let table = folder_of_trips(&cluster, "day");
    let run = || cluster.run(&["run", TOTALS, "--table", &table, "--request-id", "night"]);
    run().succeeded();
    fs::write(cluster.path("day/trips.csv"), "other,columns\n1,2\n").unwrap();
    run().ended_with(2, "the statement is now refused");
}

#[test]
fn neither_the_clock_nor_a_partition_that_is_pruned_makes_a_retry_another_request() {
    let cluster = Cluster::start(1);
    folder_of_trips(&cluster, "all/day=1");
    let table = format!("t={}", cluster.path("all"));
    let sql = "SELECT now(), count(*) FROM t WHERE day = 1";
    let run = || cluster.run(&["run", sql, "--table", &table, "--request-id", "night", "--format", "csv"]);
    let first = run().succeeded().stdout.clone();
    folder_of_trips(&cluster, "all/day=2");
    assert_eq!(run().succeeded().stdout, first);
    assert_eq!(job_count(&cluster), 1);
}

#[test]
fn a_cluster_table_may_be_replaced_by_the_job_itself_or_dropped_but_not_replaced_by_another() {
    let cluster = Cluster::start(1);
    trips(cluster.path(""));
    let put = || cluster.run(&["table", "put", "t", &cluster.path("trips.csv")]).succeeded();
    // The first query can be planned over its own result, and the second cannot.
    for sql in ["SELECT city, max(fare) + 1 AS fare FROM t GROUP BY city ORDER BY city", TOTALS] {
        let run = || cluster.run(&["run", sql, "--save", "t", "--request-id", sql, "--format", "csv"]);
        put();
        let first = run().succeeded().stdout.clone();
        assert_eq!(run().succeeded().stdout, first);
        put();
        run().ended_with(2, "earlier version of the table");
        cluster.run(&["table", "drop", "t"]).succeeded();
        cluster.run(&["run", sql, "--save", "t", "--request-id", sql]).ended_with(0, "did not save it again");
    }
    assert_eq!(job_count(&cluster), 2);
}

#[test]
fn a_change_that_the_client_would_commit_on_every_retry_is_refused() {
    let cluster = Cluster::start(1);
    let table = trips(cluster.path(""));
    let run = |sql: &str, flags: &[&str]| {
        cluster.run(&[&["run", sql, "--table", &table, "--request-id", "night"], flags].concat())
    };
    let ranked = format!("SELECT city, trips, rank() OVER (ORDER BY fares) AS fares FROM ({TOTALS})");
    cluster.run(&["run", TOTALS, "--table", &table, "--save", "totals"]).succeeded();
    let refusal = "--request-id cannot keep this statement from changing its table twice";
    run(&ranked, &["--save", "totals"]).ended_with(2, refusal);
    run(&format!("CREATE OR REPLACE TABLE totals AS {ranked}"), &[]).ended_with(2, refusal);
    run(&format!("INSERT INTO totals {ranked}"), &[]).ended_with(2, refusal);
    run("DROP TABLE totals", &[]).ended_with(2, refusal);
    assert_eq!(job_count(&cluster), 1);
    let saved = cluster.run(&["run", "SELECT * FROM totals ORDER BY city", "--format", "csv"]);
    assert_eq!(saved.succeeded().stdout, TOTALS_CSV);
    run(&ranked, &[]).succeeded();
}

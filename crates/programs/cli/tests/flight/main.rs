//! Tests Flight SQL through the standard ADBC and JDBC drivers, with pandas, Polars and DuckDB as consumers.
//!
//! Each test starts a cluster and a gateway, and runs one function of a Python file beside this one.

#[path = "../common/mod.rs"]
mod common;

use common::{Cluster, Gateway, HANG_TIMEOUT, Running, Signal, TOKEN, eventually, signal};
use futures::StreamExt;
use tidewater_client::Client;

/// The gateway also offers the folder `outside`, as a table of that name.
fn check(workers: usize, arguments: &[&str], module: &str, function: &str) -> Gateway {
    let cluster = Cluster::start(workers);
    let outside = format!("outside={}", cluster.path("outside"));
    let gateway = Gateway::start(&cluster, &[&["--table", &outside], arguments].concat());
    let mut python = gateway.python(&cluster, "flight", &format!("import {module}; {module}.{function}()"));
    print!("{}", Running::start(&mut python).wait().succeeded().stdout);
    assert!(!gateway.log().contains(TOKEN));
    gateway
}

#[test]
fn results_reach_pandas_polars_and_duckdb() {
    check(3, &[], "reading", "frames");
}

#[test]
fn tables_are_listed_and_read_without_a_job() {
    check(3, &[], "reading", "tables");
}

#[test]
fn tables_are_created_appended_to_and_dropped() {
    check(3, &[], "reading", "writes");
}

#[test]
fn a_change_of_any_table_returns_its_number_of_rows() {
    check(3, &[], "reading", "changes");
}

#[test]
fn adbc_writes_only_with_auto_commit_and_loses_no_row_of_a_batch() {
    check(1, &[], "drivers", "adbc");
}

#[test]
fn jdbc_gets_its_metadata_writes_only_with_auto_commit_and_loses_no_row_of_a_batch() {
    check(1, &[], "drivers", "jdbc");
}

#[test]
fn two_hundred_clients_at_once_all_get_their_answers() {
    check(3, &[], "lifetimes", "crowd");
}

#[test]
fn a_small_result_that_is_not_fetched_holds_no_permit_and_is_kept() {
    check(1, &["--max-queries", "1"], "lifetimes", "unread");
}

#[test]
fn each_user_has_a_token_a_right_to_write_and_a_highest_priority() {
    let users = tempfile::NamedTempFile::new().unwrap();
    let text = "[ann]\ntoken = 'token-of-ann'\n[night]\ntoken = 'token-of-night'\nmay_write = true\nmax_priority = 'high'\n\
                [guest]\ntoken = 'token-of-guest'\nmax_priority = 'low'";
    std::fs::write(&users, text).unwrap();
    let gateway = check(1, &["--users-file", users.path().to_str().unwrap()], "sharing", "users");
    assert!(!gateway.log().contains("token-of"));
}

#[test]
fn a_user_with_grants_can_neither_list_nor_use_another_schema() {
    let users = tempfile::NamedTempFile::new().unwrap();
    let text = "[bob]\ntoken = 'token-of-bob'\nread = ['sales', 'lake.open']\nwrite = ['scratch']";
    std::fs::write(&users, text).unwrap();
    let lake = tempfile::tempdir().unwrap();
    let catalog = format!("--catalog=lake={}", lake.path().display());
    check(1, &["--users-file", users.path().to_str().unwrap(), &catalog], "sharing", "grants");
}

#[test]
fn a_bad_file_of_users_is_refused_without_showing_a_token() {
    let users = tempfile::NamedTempFile::new().unwrap();
    for (text, words) in [
        ("[ann]\ntoken = secret-of-ann", "line 2 is not valid"),
        ("[ann]\ntoken = 'secret-of-ann'\nmay_wirte = true", "line 3 is not valid"),
        ("ann = 'secret-of-ann'", "line 1 is not valid"),
        ("[ann]\ntoken = 'secret-of-ann'\n[bob]\ntoken = 'secret-of-ann'", "ann and bob have the same token"),
        ("[ann]\ntoken = ''", "it is empty"),
        ("", "it has no users"),
    ] {
        std::fs::write(&users, text).unwrap();
        let serve =
            common::tidewater(&["serve", "--cluster=absent", "--users-file", users.path().to_str().unwrap()]);
        assert!(!serve.stderr.contains("secret-of"));
        serve.ended_with(2, words);
    }
}

#[test]
fn a_short_query_does_not_wait_for_long_ones_at_the_gateway() {
    check(3, &["--max-queries", "1"], "sharing", "overtaking");
}

#[test]
fn small_queries_start_no_planner_and_see_every_change() {
    check(3, &[], "sharing", "freshness");
}

#[test]
fn a_small_query_whose_result_is_large_runs_again_with_replicas() {
    check(3, &[], "sharing", "surprise");
}

#[test]
fn small_queries_are_exact_and_fresh_while_leaders_and_workers_die_and_pause() {
    check(5, &[], "sharing", "faults");
}

#[test]
fn the_example_runs() {
    check(3, &[], "reading", "example");
}

#[test]
fn what_is_refused_says_why() {
    check(3, &["--read-only"], "reading", "refusals");
}

#[test]
fn a_job_ends_with_its_client_or_its_gateway() {
    let mut gateway = check(3, &["--max-queries", "1", "--max-long-queries", "0"], "lifetimes", "cancelling");
    assert_eq!(gateway.stop(), Some(0));
}

#[test]
fn a_committed_write_holds_no_permit_and_its_ticket_does_not_expire() {
    check(3, &["--max-queries", "1"], "lifetimes", "writes");
}

#[test]
fn planning_holds_its_permit_and_stops_with_its_client() {
    check(1, &["--max-queries", "1", "--planning-timeout", "1h"], "planning", "cancelling");
}

#[test]
fn planning_that_never_ends_or_crashes_fails_only_its_query() {
    check(1, &["--max-queries", "1", "--planning-timeout", "10s"], "planning", "failing");
}

#[test]
fn a_query_that_takes_too_much_memory_fails_alone_and_leaves_the_gateway_small() {
    check(1, &["--max-queries", "1"], "planning", "exhausting");
}

#[test]
fn slow_samples_do_not_delay_other_aggregations() {
    check(1, &["--planning-timeout", "1h"], "planning", "crowding");
}

#[test]
fn a_large_result_streams_in_bounded_memory_and_is_released() {
    check(3, &[], "lifetimes", "streaming");
}

#[test]
fn the_answer_is_exact_when_workers_die_during_the_job_and_the_download() {
    check(5, &[], "lifetimes", "faults");
}

#[test]
fn a_job_that_is_abandoned_without_a_majority_is_cancelled_once_there_is_one() {
    check(3, &["--leader-timeout", "10s"], "lifetimes", "outage");
}

#[test]
fn a_write_whose_job_is_forgotten_is_not_reported_as_failed() {
    const REMEMBERED_OUTCOMES: usize = 4096;
    let cluster = Cluster::start(1);
    cluster.run(&["run", "CREATE TABLE t (n BIGINT)"]).succeeded();
    let outside = format!("outside={}", cluster.path("outside"));
    let gateway = Gateway::start(&cluster, &["--table", &outside, "--leader-timeout", "1h"]);
    let insert =
        Running::start(&mut gateway.python(&cluster, "flight", "import lifetimes; lifetimes.forgotten()"));
    let job = eventually("a job", || cluster.run_json(&["job", "list"])[0]["id"].as_str().map(String::from));
    signal(gateway.pid(), Signal::STOP);
    cluster.run(&["job", "wait", &job]).succeeded();
    // The cluster keeps the reports of the last 256 jobs, and the outcomes of the last changes of any kind.
    let script = "SELECT max(n) FROM t;".repeat(64);
    for jobs in [(); 4].map(|()| cluster.spawn(&["run", &script])) {
        jobs.wait().succeeded();
    }
    let address = cluster.leader().address;
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(vec![address], HANG_TIMEOUT, cluster.credentials());
        let fail = async |_| assert!(client.drop_table("absent").await.is_err());
        futures::stream::iter(0..REMEMBERED_OUTCOMES).for_each_concurrent(8, fail).await;
    });
    cluster.run(&["job", "show", &job]).ended_with(2, "no job");
    signal(gateway.pid(), Signal::CONT);
    insert.wait().succeeded();
    let count = cluster.run(&["run", "SELECT count(*) AS n FROM t", "--format", "csv"]).succeeded();
    assert_eq!(count.stdout.trim(), "n\n1");
}

#[test]
fn views_are_listed_and_a_statement_names_no_path_of_its_own() {
    check(3, &[], "names", "paths_and_views");
    check(3, &["--allow-path", env!("CARGO_TARGET_TMPDIR")], "names", "paths_and_views");
}

#[test]
fn a_connection_may_ask_for_the_spark_dialect() {
    check(1, &["--var", "day=7"], "names", "spark_dialect");
}

#[test]
fn an_operator_may_let_statements_name_the_allowed_paths() {
    check(1, &["--allow-path", env!("CARGO_TARGET_TMPDIR"), "--paths-in-sql"], "names", "own_paths");
}

//! Tests terminal output. `screens.py` runs commands on a real pseudo-terminal, and reads an emulator's
//! screen.

#[path = "../common/mod.rs"]
mod common;

use common::{Cluster, Running, duckdb, read_json};
use serde_json::json;

fn check(function: &str) {
    let cluster = Cluster::start(3);
    let mut python = cluster.python("terminal", &format!("import screens; screens.{function}()"));
    Running::start(&mut python).wait().succeeded();
}

#[test]
fn progress_is_bars_on_a_terminal_and_plain_lines_in_a_pipe() {
    check("progress");
}

#[test]
fn tables_reports_and_help_fit_the_terminal() {
    check("widths");
}

#[test]
fn bash_completes_commands_options_and_values() {
    check("completion");
}

/// The sample reads the start of a row group, and the hottest key is all at its end.
#[test]
fn the_hottest_keys_are_exact_even_where_the_sample_missed_them() {
    let cluster = Cluster::start(3);
    let input = cluster.path("late.parquet");
    duckdb(&format!(
        "COPY (SELECT if(i >= 600000, repeat('x', 200), if(i % 2 = 0, NULL, 'd' || i)) AS depot, i % 100 = 1 AS lost, i \
         FROM range(1000000) AS t(i)) TO '{input}' (ROW_GROUP_SIZE 2000000)"
    ));
    let sql = "SELECT count(DISTINCT i) FROM t WHERE NOT lost GROUP BY GROUPING SETS ((depot), (depot), ()) \
               HAVING count(*) = 0";
    let report = cluster.path("report.json");
    cluster.run(&["run", sql, "--table", &format!("t={input}"), "--report", &report]).succeeded();
    let report = read_json(&report);
    let hot = |key: &str, rows: u32| json!({"key": key, "rows": rows, "share": f64::from(rows) / 990_000.0, "exact": true});
    let long = format!("depot={}…", "x".repeat(74));
    assert_eq!(report["hot_keys"], json!([hot(&long, 396_000), hot("depot=NULL", 300_000)]));
}

#[test]
fn the_shell_has_history_completion_and_a_session_that_outlasts_ctrl_c() {
    check("shell");
}

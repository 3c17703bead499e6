//! Differential tests: random queries over random tables run on real processes, and are compared with DuckDB
//! and with exact arithmetic.
//!
//! `TIDEWATER_CASES=5000` runs more cases, and `TIDEWATER_SEED=n` starts at another. A failure
//! prints its seed, which `TIDEWATER_SEED=n TIDEWATER_CASES=1` replays.

#[path = "../common/mod.rs"]
mod common;

use std::env;
use std::process::Command;

#[test]
fn answers_agree_with_duckdb() {
    check_chosen_seeds("run.py", "160", &[]);
}

#[test]
fn pruning_never_loses_a_row() {
    check_chosen_seeds("pruning.py", "300", &[]);
}

#[test]
fn every_scalar_function_agrees_with_spark_or_duckdb_or_is_refused() {
    let cluster = common::Cluster::start(1);
    common::Running::start(&mut cluster.python("differential", "import scalars"))
        .wait_for_comparisons()
        .succeeded();
}

#[test]
fn windows_joins_unions_and_subqueries_agree_with_duckdb() {
    let cluster = common::Cluster::start(2);
    common::Running::start(&mut cluster.python("differential", "import statements")).wait().succeeded();
}

#[test]
fn every_aggregate_and_window_function_is_right_over_windows() {
    let cluster = common::Cluster::start(1);
    common::Running::start(&mut cluster.python("differential", "import functions"))
        .wait_for_comparisons()
        .succeeded();
}

#[test]
fn nested_values_and_their_functions_agree_with_spark_or_duckdb() {
    let cluster = common::Cluster::start(2);
    for half in 0..2 {
        let code = format!("import nested; nested.queries({half})");
        common::Running::start(&mut cluster.python("differential", &code)).wait().succeeded();
    }
}

#[test]
fn nested_values_survive_every_format() {
    let cluster = common::Cluster::start(3);
    common::Running::start(&mut cluster.python("differential", "import nested; nested.formats()"))
        .wait()
        .succeeded();
}

#[test]
fn division_and_our_other_own_scalars_agree_with_duckdb() {
    check_chosen_seeds("run.py", "60", &["DialectGenerator"]);
}

#[test]
fn the_less_common_aggregates_agree_with_duckdb() {
    check_chosen_seeds("run.py", "60", &["FunctionGenerator"]);
}

#[test]
fn percentiles_are_exact() {
    check_chosen_seeds("run.py", "60", &["PercentileGenerator"]);
}

#[test]
fn joins_unions_and_nested_aggregations_agree_with_duckdb() {
    check_chosen_seeds("relations.py", "120", &[]);
}

#[test]
fn unnested_and_optimized_statements_agree_with_duckdb_or_sqlite() {
    check_chosen_seeds("plans.py", "1000", &[]);
}

#[test]
fn optimized_statements_on_floats_and_strings_agree_with_duckdb_or_sqlite() {
    check_chosen_seeds("plans.py", "300", &["floats"]);
    check_chosen_seeds("plans.py", "300", &["strings"]);
}

#[test]
fn the_rewrites_for_large_tables_agree_with_duckdb_or_sqlite() {
    check_chosen_seeds("plans.py", "300", &["large"]);
    check_chosen_seeds("plans.py", "100", &["joins"]);
    check_chosen_seeds("plans.py", "60", &["siblings"]);
}

#[test]
fn large_skewed_joins_windows_and_sorts_agree_with_duckdb_while_workers_die() {
    check_chosen_seeds("operators.py", "30", &[]);
}

#[test]
fn hot_build_keys_and_dense_ranks_agree_with_duckdb() {
    check_chosen_seeds("hot_rows.py", "1", &[]);
}

#[test]
fn distinct_counts_by_skewed_keys_of_every_type_agree_with_duckdb() {
    check_chosen_seeds("skewed_keys.py", "1", &[]);
}

#[test]
fn aggregations_of_rows_in_bursts_agree_with_duckdb() {
    check_chosen_seeds("bursts.py", "100", &[]);
}

#[test]
fn compact_shuffles_of_rows_that_the_sample_misses_agree_with_duckdb_while_workers_die() {
    check_chosen_seeds("compact.py", "6", &[]);
}

#[test]
fn each_form_of_record_agrees_with_duckdb_while_workers_die() {
    check("record_forms.py", "0", "1", &[]);
}

#[test]
fn colliding_names_and_ties_mean_the_same_in_every_statement() {
    check_chosen_seeds("names.py", "60", &[]);
}

#[test]
fn windows_break_ties_by_all_columns_whichever_are_read() {
    check_chosen_seeds("ties.py", "150", &[]);
}

#[test]
fn many_partitions_and_large_results_agree_with_duckdb() {
    check_chosen_seeds("large_results.py", "1", &[]);
}

#[test]
fn the_h2o_queries_agree_with_duckdb() {
    let scratch = common::scratch();
    let mut command = Command::new(common::python_path());
    command.arg("-B").arg(common::in_repository("bench/standard.py")).arg(common::BINARY);
    command
        .args(["--rows=200000", "--cores=2", "--workers=2", "--memory=256MiB", "--repeats=1", "--folder"])
        .arg(scratch.path());
    common::Running::start(&mut command).wait().succeeded();
}

/// One worker with the smallest cap runs these in turn.
#[test]
fn the_code_of_many_expressions_stays_within_the_cap() {
    check("run.py", "1320", "10", &[]);
}

fn check_chosen_seeds(script: &str, cases: &str, more: &[&str]) {
    let chosen = |name, otherwise: &str| env::var(name).unwrap_or(otherwise.into());
    check(script, &chosen("TIDEWATER_SEED", "0"), &chosen("TIDEWATER_CASES", cases), more);
}

fn check(script: &str, first_seed: &str, cases: &str, more: &[&str]) {
    common::check_cases(&format!("differential/{script}"), &[&[first_seed, cases], more].concat());
}

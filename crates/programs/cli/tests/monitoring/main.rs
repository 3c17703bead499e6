//! Tests monitoring through the programs that operators use: the page in Chromium, the metrics in Prometheus,
//! and the probes and logs as a supervisor and a log collector see them.

#[path = "../common/mod.rs"]
mod common;
mod worker;

use common::{Cluster, Gateway, TOKEN, tidewater};

/// Starts a cluster whose network is so slow that the rollup keeps running while a test inspects it.
fn throttled_cluster(mut environment: Vec<(&'static str, String)>) -> Cluster {
    environment.push(("TIDEWATER_NETWORK_RATE", "32KiB".into()));
    Cluster::with_environment(5, "64MiB", environment)
}

/// Runs a Python file beside this one, with a gateway in front of the cluster.
fn drive(module: &str, cluster: &Cluster) {
    drive_with(module, cluster, &[]);
}

fn drive_with(module: &str, cluster: &Cluster, arguments: &[&str]) {
    let gateway = Gateway::start(cluster, arguments);
    let status = gateway.python(cluster, "monitoring", &format!("import {module}")).status().unwrap();
    assert!(status.success(), "{module}.py failed");
    assert!(!gateway.log().contains(TOKEN));
}

fn drive_encrypted(module: &str) {
    let folder = common::scratch();
    let keys = folder.path().join("keys").to_str().unwrap().to_owned();
    tidewater(&["credentials", "new", &keys]).succeeded();
    drive(
        module,
        &throttled_cluster(vec![("TIDEWATER_CREDENTIALS", keys), ("TIDEWATER_ALLOW_PATH", "/".into())]),
    );
}

#[test]
fn the_page_follows_a_bad_night() {
    drive("night", &throttled_cluster(Vec::new()));
}

#[test]
fn no_statement_is_shown_as_a_success_before_its_result_is_delivered() {
    drive("outcomes", &Cluster::start(3));
}

#[test]
fn the_page_finds_draws_and_cancels_statements_and_shows_columns() {
    let cluster = Cluster::start(3);
    let users = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&users, "['<b>ann']\ntoken = 'token-of-ann'").unwrap();
    let [trips, gone] = ["trips", "gone"].map(|name| format!("--table={name}={}.csv", cluster.path(name)));
    drive_with("team", &cluster, &["--users-file", users.path().to_str().unwrap(), &trips, &gone]);
}

#[test]
fn every_route_but_the_probes_needs_the_token() {
    drive_encrypted("auth");
}

#[test]
fn prometheus_scrapes_the_metrics_and_raises_the_example_alerts() {
    drive_encrypted("metrics");
}

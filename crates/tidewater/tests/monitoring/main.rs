//! What whoever is on call relies on, through the programs that they would use: the page in Chromium, the
//! metrics in Prometheus, and the probes and logs as a supervisor and a collector see them.

#[path = "../common/mod.rs"]
mod common;
mod worker;

use std::process::Command;

use common::{Cluster, Gateway, TOKEN, python_path, tidewater};

/// Its network is so slow that the rollup cannot end before a test has seen all that it wants of it.
fn crawling_cluster(mut environment: Vec<(&'static str, String)>) -> Cluster {
    environment.push(("TIDEWATER_NETWORK_RATE", "32KiB".into()));
    Cluster::with_environment(5, "64MiB", environment)
}

/// Runs a script from this folder. `rig.py` takes the arguments.
fn drive(script: &str, cluster: &Cluster, gateway: &Gateway, keys: &str) {
    let script = format!("{}/tests/monitoring/{script}", env!("CARGO_MANIFEST_DIR"));
    let (binary, pid) = (env!("CARGO_BIN_EXE_tidewater"), gateway.pid().to_string());
    let arguments = ["-B", &script, binary, &cluster.folder(), &gateway.http, TOKEN, &pid, keys];
    assert!(Command::new(python_path()).args(arguments).status().unwrap().success(), "{script} failed");
    assert!(!gateway.log().contains(TOKEN));
}

fn drive_encrypted(script: &str) {
    let folder = common::scratch();
    let keys = folder.path().join("keys").to_str().unwrap().to_owned();
    tidewater(&["credentials", "new", &keys]).succeeded();
    let cluster = crawling_cluster(vec![("TIDEWATER_CREDENTIALS", keys.clone())]);
    drive(script, &cluster, &Gateway::start(&cluster, &[]), &keys);
}

#[test]
fn the_page_follows_a_bad_night() {
    let cluster = crawling_cluster(Vec::new());
    drive("night.py", &cluster, &Gateway::start(&cluster, &[]), "");
}

#[test]
fn every_route_but_the_probes_needs_the_token() {
    drive_encrypted("door.py");
}

#[test]
fn prometheus_scrapes_the_metrics_and_raises_the_example_alerts() {
    drive_encrypted("metrics.py");
}

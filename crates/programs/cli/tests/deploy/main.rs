//! Tests the files in deploy/ and examples/, and the settings that they rely on.
//!
//! No init system, container engine or cron runs here. Each file is therefore checked by its validator, and
//! then its own command lines are run, with its paths moved into a scratch folder and its addresses to
//! loopback.

#[path = "../common/mod.rs"]
mod common;

mod dbt;
mod kubernetes;
mod month_to_date;
mod nightly;
mod pipeline;
mod settings;
mod systemd;

use std::fs;
use std::process::Command;

use common::{
    BINARY, Outcome, Running, eventually, in_repository, own_network, python, python_path, tidewater,
};

const ROWS: &str = "1000000";

fn read(path: &str) -> String {
    fs::read_to_string(in_repository(path)).unwrap()
}

/// Runs a checker from the tests' Python environment on a file of the repository.
#[track_caller]
fn validate(tool: &str, flags: &[&str], path: &str) -> Outcome {
    let mut tool = Command::new(python_path().with_file_name(tool));
    Running::start(tool.args(flags).arg(in_repository(path))).wait().succeeded()
}

/// Waits until a probe passes. Like a kubelet, it does not verify certificates.
#[track_caller]
fn await_probe(url: &str, process: &mut Running) {
    let script = "import ssl, sys, urllib.request as http\n\
        direct = http.build_opener(http.ProxyHandler({}), http.HTTPSHandler(context=ssl._create_unverified_context()))\n\
        try: print(direct.open(sys.argv[1], timeout=5).status)\n\
        except OSError: pass";
    eventually(url, || {
        assert!(!process.has_ended(), "the process behind {url} has ended");
        (python(script, &[url]).trim() == "200").then_some(())
    });
}

/// Returns the expected digest of the rollup of [`ROWS`] scans.
fn expected_digest() -> String {
    tidewater(&["scans", "expect", "--rows", ROWS, "--rows-per-file", "100000"]).succeeded().stdout
}

fn rollup() -> String {
    tidewater(&["scans", "sql"]).succeeded().stdout
}

#[test]
fn the_dockerfile_is_well_formed_and_names_what_exists() {
    validate("hadolint", &[], "deploy/Dockerfile");
    let dockerfile = read("deploy/Dockerfile");
    let instructions = |name| dockerfile.lines().filter_map(move |line: &str| line.strip_prefix(name));
    assert!(dockerfile.contains(concat!("FROM rust:", env!("CARGO_PKG_RUST_VERSION"), ".")));
    for copy in instructions("COPY ").filter(|copy| !copy.starts_with("--from")) {
        copy.split(' ').rev().skip(1).for_each(|source| assert!(in_repository(source).exists(), "{source}"));
    }
    let words = |name| instructions(name).flat_map(|list| serde_json::from_str::<Vec<&str>>(list).unwrap());
    let line: Vec<_> = words("ENTRYPOINT ").chain(words("CMD ")).collect();
    assert_eq!(line[0], "tidewater");
    tidewater(&line[1..]).succeeded();
}

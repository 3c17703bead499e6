//! Runs the reproductions of bugs in `tools/reproductions`, and the short run of `tools/history`. Both inject faults into real processes.

use std::path::Path;

use crate::demands::job;
use crate::pool::Job;
use crate::{TaskResult, apt_install, build, host, output, released, run, setup, spark, succeeds};

const PYTHON: &str = "target/venv/bin/python";
const RUNNER: &str = "tools/reproductions/run.py";

/// Each program that the cases need, and the Debian package that has it.
const PROGRAMS: [(&str, &str); 5] = [
    ("nft", "nftables"),
    ("ip", "iproute2"),
    ("strace", "strace"),
    ("bindfs", "bindfs"),
    ("debugfs", "e2fsprogs"),
];

pub fn install() -> TaskResult {
    let is_missing = |program: &str| !succeeds("sh", &["-c", &format!("command -v {program}")]);
    let packages: Vec<_> =
        PROGRAMS.iter().filter(|(program, _)| is_missing(program)).map(|&(_, package)| package).collect();
    if packages.is_empty() { Ok(()) } else { apt_install(&packages) }
}

/// Some cases measure the program's memory, so they run on the build that users get, and not on that of the other tests.
pub fn test(arguments: &[&str]) -> TaskResult {
    if is_skipped() {
        return Ok(());
    }
    build()?;
    released::build()?;
    spark::build_jars(Path::new("target/release/tidewater"))?;
    run(PYTHON, &[&["-B", RUNNER], arguments].concat())
}

/// Returns a job for each case, and one for the history checker. The command and the jars must have been built.
pub fn jobs() -> Result<Vec<Job>, String> {
    if is_skipped() {
        return Ok(Vec::new());
    }
    released::build()?;
    let cases = output(PYTHON, &["-B", RUNNER, "--list"])?;
    let job_of = |case| job(format!("reproductions {case}"), ".", &[PYTHON, "-B", RUNNER, "--case", case]);
    let mut jobs = Vec::from_iter(cases.lines().map(job_of));
    if !setup::has_seaweedfs() {
        eprintln!("SKIPPED tools/reproductions/seaweed.py: installing SeaweedFS needs micromamba");
        jobs.retain(|job| !job.name.starts_with("reproductions seaweed "));
    }
    if host::allows_process_namespace() {
        jobs.push(job("history short".into(), ".", &[PYTHON, "-B", "tools/history/history.py", "--short"]));
    } else {
        eprintln!("SKIPPED tools/history: this host does not allow a process namespace");
    }
    Ok(jobs)
}

fn is_skipped() -> bool {
    let explain =
        |feature: &&str| eprintln!("SKIPPED tools/reproductions: this host does not allow {feature}");
    host::missing_feature().inspect(explain).is_some()
}

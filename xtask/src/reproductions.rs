//! Runs the reproductions of bugs in `tools/reproductions`, which inject faults into real processes.

use std::path::Path;

use crate::{TaskResult, apt_install, build, host, run, spark, succeeds};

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
    if let Some(feature) = host::missing_feature() {
        eprintln!("SKIPPED tools/reproductions: this host does not allow {feature}");
        return Ok(());
    }
    build()?;
    spark::build_jars(Path::new("target/release/tidewater"))?;
    run("target/venv/bin/python", &[&["-B", "tools/reproductions/run.py"], arguments].concat())
}

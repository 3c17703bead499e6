//! Builds earlier releases from the Git history, for the tests of upgrades.

use std::fs;
use std::path::Path;

use crate::{TaskResult, cache, run};

const FOLDER: &str = "target/released";
/// Each release, and its commit.
const RELEASES: [(&str, &str); 4] =
    [("0.2.1", "ab45ad54"), ("0.3.0", "56b0f5d7"), ("0.3.1", "b08e8957"), ("0.4.0", "e1ae0fae")];

/// Leaves each program at `target/released/tidewater-RELEASE`.
pub fn build() -> TaskResult {
    for (release, commit) in RELEASES {
        let cached = cache::folder().join(format!("tidewater-{commit}")).display().to_string();
        let installed = format!("{FOLDER}/tidewater-{release}");
        if !Path::new(&cached).exists() {
            build_commit(commit, &cached)?;
        }
        if !Path::new(&installed).exists() {
            run("install", &["-D", &cached, &installed])?;
        }
    }
    Ok(())
}

/// The build has a folder of its own, because Cargo could take one release's crates for another's.
fn build_commit(commit: &str, program: &str) -> TaskResult {
    let source = format!("{FOLDER}/{commit}");
    fs::create_dir_all(&source).map_err(|error| format!("{source}: {error}"))?;
    run("bash", &["-o", "pipefail", "-c", &format!("git archive {commit} | tar -x -C {source}")])?;
    let target = format!("{source}/target");
    cache::seed_from("target", &target);
    let (manifest, folder) =
        (format!("--manifest-path={source}/Cargo.toml"), format!("--target-dir={target}"));
    run("cargo", &["build", "--quiet", "--release", "--locked", "--bin=tidewater", &manifest, &folder])?;
    let unfinished = format!("{program}.{}", std::process::id());
    run("install", &["-D", &format!("{target}/release/tidewater"), &unfinished])?;
    fs::rename(unfinished, program)
        .and_then(|()| fs::remove_dir_all(&source))
        .map_err(|error| format!("{program}: {error}"))
}

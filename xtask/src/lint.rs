//! The checks that run no tests: formatting, lints, types, documentation and licences.

use std::fs;

use crate::setup::install;
use crate::{TaskResult, cache, in_parallel, output, run, succeeds};

/// A folder of its own lets this run beside a build.
const TARGET: &str = "target/lint";

pub fn lint() -> TaskResult {
    in_parallel(vec![Box::new(rust), Box::new(python), Box::new(|| deny(&["bans", "licenses", "sources"]))])
}

fn rust() -> TaskResult {
    for (subcommand, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if !succeeds("cargo", &[subcommand, "--version"]) {
            run("rustup", &["component", "add", component])?;
        }
    }
    run("cargo", &["fmt", "--all", "--check"])?;
    let all = ["--quiet", "--release", "--workspace", "--target-dir", TARGET];
    cache::with_dependencies(TARGET, || {
        run(
            "cargo",
            &[&["clippy"], &all[..], &["--all-targets", "--features=slow-tests", "--", "-D", "warnings"]]
                .concat(),
        )?;
        let doc = ["RUSTDOCFLAGS=-D warnings", "cargo", "doc", "--no-deps", "--document-private-items"];
        run("env", &[doc, all].concat())
    })
}

/// Lints every Python file that is not listed as older than this check, and checks the types of those that are not tests.
fn python() -> TaskResult {
    const OLDER: &str = "xtask/unchecked-python.txt";
    install("target/lint-venv", "xtask/lint-requirements.txt")?;
    let older = fs::read_to_string(OLDER).map_err(|error| format!("{OLDER}: {error}"))?;
    let root = format!("{}/", std::env::current_dir().map_err(|error| error.to_string())?.display());
    let found = output("target/lint-venv/bin/ruff", &["check", "--show-files"])?;
    let files =
        found.lines().filter_map(|path| path.strip_prefix(&root)).filter(|path| path.ends_with(".py"));
    let mut files: Vec<_> = files.filter(|path| !older.lines().any(|old| old == *path)).collect();
    if !files.is_empty() {
        run("target/lint-venv/bin/ruff", &[&["check"], &files[..]].concat())?;
    }
    files.retain(|path| !path.contains("/tests/") && !path.starts_with("tools/reproductions/"));
    let mypy = [
        "--disallow-untyped-defs",
        "--ignore-missing-imports",
        "--follow-imports=silent",
        "--cache-dir=target/mypy",
    ];
    // Scripts in different folders may share a name, which one run of mypy would refuse.
    files.iter().try_for_each(|&file| run("target/lint-venv/bin/mypy", &[&mypy[..], &[file]].concat()))
}

/// Checks the dependencies against deny.toml.
pub fn deny(checks: &[&str]) -> TaskResult {
    cache::install_tool("cargo-deny", "0.22.3", &[])?;
    run("target/tools/bin/cargo-deny", &[&["check"], checks].concat())
}

//! The project's development tasks, run as `cargo xtask TASK`.

mod cache;
mod demands;
mod dist;
mod host;
mod lint;
mod next_release;
mod pool;
mod released;
mod reproductions;
mod setup;
mod spark;
mod tiers;

use std::path::Path;
use std::process::{Command, ExitCode, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;
use std::{env, fs, thread};

use crate::setup::{apt_install, install, setup};

const USAGE: &str = "\
Usage: cargo xtask TASK

  test [ARGS]   Install what the tests need, and run them all. With ARGS, run only `cargo test ARGS`
  quick         Run the tests that need no other software
  check         Run `lint`, `quick` and the .slt files side by side, before a merge
  ci [--no-skips]
                Run `lint` and `test` side by side. With --no-skips, fail if this host cannot run every test
  dist          Build the Python wheel, the Spark jars and a tarball of the command, in target/dist
  python test [ARGS]
                Build the wheel, and test the Python package. ARGS go to pytest
  spark         Build the jars of the Spark plug-in, in target/spark
  spark test [ARGS]
                Build them, and test them with PySpark. ARGS go to pytest
  reproductions [--long] [WORD]...
                Run the reproductions, or those with a WORD in their subject or name. Those of open bugs are expected to fail.
                With --long, run instead those that CI leaves out, which need a quiet machine
  next-release [--quick]
                Build this release and a stand-in for the next, to try a rolling upgrade: target/release/tidewater
                and target/release/tidewater-next. With --quick, build only the second, without optimising it
  bench [ARGS]  Time Tidewater against DuckDB, Spark and other peers. See `cargo xtask bench --help`
  fuzz TARGET [ARGS]
                Fuzz a target of tools/fuzz for five minutes, guided by coverage. ARGS go to libFuzzer
  setup         Only install what the tests need: Python packages, Java, Maven, an S3 server, systemd,
                QEMU, Chromium, Prometheus and tools that inject faults
  lint          Check the formatting, the documentation and the dependencies' licences, and run clippy, ruff and mypy
  advisories    Check the dependencies against the RustSec database, which this downloads";

type TaskResult = Result<(), String>;

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let started_in = env::current_dir().unwrap_or_else(|_| root.clone());
    let outcome = enter(&root).and_then(|()| match arguments[..] {
        ["bench", ref rest @ ..] => bench(&root, &started_in, rest),
        ["ci"] => ci(),
        ["ci", "--no-skips"] => setup().and_then(|()| host::require_every_feature()).and_then(|()| ci()),
        ["check"] => in_parallel(vec![Box::new(lint::lint), Box::new(tiers::before_merge)]),
        ["quick"] => tiers::quick(),
        ["test"] => tiers::full(),
        ["test", ref rest @ ..] => tiers::selected(rest),
        ["fuzz", target, ref rest @ ..] => fuzz(target, rest),
        ["spark"] => {
            build().and_then(|()| spark::build_jars(Path::new("target/release/tidewater")).map(drop))
        }
        ["spark", "test", ref rest @ ..] => setup().and_then(|()| build()).and_then(|()| spark::test(rest)),
        ["dist"] => build().and_then(|()| dist::build()),
        ["python", "test", ref rest @ ..] => {
            setup().and_then(|()| build()).and_then(|()| dist::test_python(rest))
        }
        ["reproductions", ref rest @ ..] => setup().and_then(|()| reproductions::test(rest)),
        ["next-release"] => build().and_then(|()| next_release::build(false)),
        ["next-release", "--quick"] => next_release::build(true),
        ["setup"] => setup(),
        ["lint"] => lint::lint(),
        ["advisories"] => lint::deny(&["advisories"]),
        _ => Err(USAGE.into()),
    });
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(message) => {
            eprintln!("{message}");
            ExitCode::FAILURE
        }
    }
}

fn ci() -> TaskResult {
    in_parallel(vec![Box::new(|| timed("lint", lint::lint)), Box::new(|| timed("testing", tiers::full))])
}

fn build() -> TaskResult {
    run("cargo", &["build", "--release"])
}

/// Paths among the arguments are relative to where the command was typed.
fn bench(root: &Path, started_in: &Path, arguments: &[&str]) -> TaskResult {
    install("target/bench-venv", "bench/requirements.txt")?;
    enter(started_in)?;
    let root = root.display();
    let (python, program) = (format!("{root}/target/bench-venv/bin/python"), format!("{root}/bench"));
    run(&python, &[&[program.as_str()], arguments].concat())
}

/// The stable compiler includes AddressSanitizer, but enables it only with `RUSTC_BOOTSTRAP`.
fn fuzz(target: &str, arguments: &[&str]) -> TaskResult {
    if !succeeds("cargo", &["fuzz", "--version"]) {
        run("cargo", &["install", "--locked", "cargo-fuzz"])?;
    }
    let corpus = format!("fuzz/corpus/{target}");
    fs::create_dir_all(&corpus)
        .and_then(|()| fs::copy("Cargo.lock", "fuzz/Cargo.lock"))
        .map_err(|error| format!("{corpus}: {error}"))?;
    // The decoder of requests measures its own stack, so the sanitizer must not substitute a fake one.
    let real_stack = "ASAN_OPTIONS=detect_stack_use_after_return=0:detect_leaks=0";
    let settings =
        ["RUSTC_BOOTSTRAP=1", real_stack, &format!("TARGET={target}"), &format!("CORPUS={corpus}")];
    let build = ["cargo", "fuzz", "run", "--release", "--debug-assertions", "--codegen-units=16"];
    let limits = ["-max_total_time=300", "-timeout=20", "-malloc_limit_mb=64", "-max_len=4096"];
    run("env", &[&settings[..], &build, &["targets", &corpus, "--"], &limits, arguments].concat())
}

/// Runs all the tasks to their ends, and returns the errors of those that failed.
fn in_parallel(tasks: Vec<Box<dyn FnOnce() -> TaskResult + Send + '_>>) -> TaskResult {
    let errors: Vec<String> = thread::scope(|scope| {
        let threads: Vec<_> = tasks.into_iter().map(|task| scope.spawn(task)).collect();
        threads.into_iter().filter_map(|thread| thread.join().expect("a task does not panic").err()).collect()
    });
    if errors.is_empty() { Ok(()) } else { Err(errors.join("\n")) }
}

fn timed(name: &str, task: impl FnOnce() -> TaskResult) -> TaskResult {
    let started = Instant::now();
    let outcome = task();
    eprintln!(
        "== {name} {} after {} s",
        if outcome.is_ok() { "ended" } else { "FAILED" },
        started.elapsed().as_secs()
    );
    outcome
}

fn own_crates() -> Result<Vec<String>, String> {
    let lock = fs::read_to_string("Cargo.lock").map_err(|error| format!("Cargo.lock: {error}"))?;
    let names = lock.lines().filter_map(|line| line.strip_prefix("name = \"")?.strip_suffix('"'));
    Ok(names.filter(|name| name.starts_with("tidewater")).map(String::from).collect())
}

/// Returns the files in a folder that pytest would collect.
fn pytest_files(folder: &str) -> Result<Vec<String>, String> {
    let entries = fs::read_dir(folder).map_err(|error| format!("{folder}: {error}"))?;
    let names = entries.flatten().filter_map(|entry| entry.file_name().into_string().ok());
    Ok(names.filter(|name| name.starts_with("test_") && name.ends_with(".py")).collect())
}

/// Gives a run of pytest its own temporary folder. Runs that share one race to clean it up.
fn own_basetemp() -> String {
    static RUNS: AtomicU32 = AtomicU32::new(0);
    format!("--basetemp=target/tmp/pytest-{}", RUNS.fetch_add(1, Ordering::Relaxed))
}

fn enter(folder: &Path) -> TaskResult {
    env::set_current_dir(folder).map_err(|error| format!("{}: {error}", folder.display()))
}

fn succeeds(program: &str, arguments: &[&str]) -> bool {
    Command::new(program).args(arguments).output().is_ok_and(|output| output.status.success())
}

fn command(program: &str) -> Command {
    let mut command = Command::new(program);
    // Cargo sets these for the program that it runs. Some build scripts watch them, and would run again.
    let is_from_cargo = |name: &str| {
        name == "OUT_DIR" || name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_")
    };
    for (name, _) in env::vars_os().filter(|(name, _)| is_from_cargo(&name.to_string_lossy())) {
        command.env_remove(name);
    }
    command
}

fn run(program: &str, arguments: &[&str]) -> TaskResult {
    eprintln!("$ {program} {}", arguments.join(" "));
    finish(program, arguments, Stdio::inherit()).map(drop)
}

/// Returns what a program prints.
fn output(program: &str, arguments: &[&str]) -> Result<String, String> {
    finish(program, arguments, Stdio::piped())
}

fn finish(program: &str, arguments: &[&str], stdout: Stdio) -> Result<String, String> {
    let line = format!("{program} {}", arguments.join(" "));
    match command(program)
        .args(arguments)
        .stdin(Stdio::inherit())
        .stdout(stdout)
        .stderr(Stdio::inherit())
        .output()
    {
        Ok(ended) if ended.status.success() => Ok(String::from_utf8_lossy(&ended.stdout).into()),
        Ok(ended) => Err(format!("`{line}` failed: {}", ended.status)),
        Err(error) => Err(format!("`{line}` could not be started: {error}")),
    }
}

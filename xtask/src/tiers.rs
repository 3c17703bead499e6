//! The two tiers of tests. Each builds its test programs, and gives their tests to the [`pool`].

use std::fs;
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::thread;

use crate::demands::{job, record_durations};
use crate::pool::{self, Job, LOGS};
use crate::setup::{install, setup};
use crate::{
    TaskResult, cache, dist, host, in_parallel, next_release, output, reproductions, run, spark, timed,
};

/// Our crates check for overflow. They share the release's dependencies, but `target/release/tidewater` stays as it is.
const CHECKED: [&str; 6] = [
    "test",
    "--release",
    "--workspace",
    "--config=.cargo/checks.toml",
    "--config=build.build-dir='target'",
    "--target-dir=target/checked",
];
const SLOW_TESTS: &str = "--features=slow-tests";
/// Each test of these packages is a job. In any other, a whole program is.
const PACKAGES_OF_LONG_TESTS: [&str; 2] = ["cli", "sim"];

/// Runs the tests that need no other software.
pub fn quick() -> TaskResult {
    run_jobs(|jobs| send(&jobs, lightly_optimised_jobs(&[])?))
}

/// Runs the quick tier and the `.slt` files.
pub fn before_merge() -> TaskResult {
    run_jobs(|jobs| {
        send(&jobs, lightly_optimised_jobs(&[])?)?;
        install("target/venv", "xtask/requirements.txt")?;
        send(&jobs, lightly_optimised_jobs(&["--features=tidewater/slow-tests", "--test=slt"])?)
    })
}

/// Compiles our crates incrementally, and optimises them only lightly.
fn lightly_optimised_jobs(selection: &[&str]) -> Result<Vec<Job>, String> {
    let settings = |name: String| {
        let level = u8::from(name != "tidewater-sql");
        [format!("opt-level={level}"), "incremental=true".into()]
            .map(|it| format!("--config=profile.release.package.{name}.{it}"))
    };
    let options: Vec<String> = crate::own_crates()?.into_iter().flat_map(settings).collect();
    rust_jobs(&Vec::from_iter(options.iter().map(String::as_str).chain(selection.iter().copied())), &[])
}

pub fn full() -> TaskResult {
    let skipped = host::tests_to_skip();
    let outcome = run_jobs(|jobs| {
        let mut rust = Vec::new();
        in_parallel(vec![
            Box::new(|| timed("setup", setup)),
            Box::new(|| {
                timed("building the tests", || rust_jobs(&[SLOW_TESTS], &skipped).map(|it| rust = it))
            }),
        ])?;
        let (mut later, first): (Vec<_>, _) =
            rust.into_iter().partition(|job| job.name.starts_with("cli upgrade "));
        send(&jobs, first)?;
        // Tests are running by now, so the compilers get only the processor time that those leave.
        let own_thread = fs::read_link("/proc/thread-self").map_err(|error| error.to_string())?;
        output("renice", &["19", &own_thread.file_name().unwrap_or_default().to_string_lossy()])?;
        timed("building the release", crate::build)?;
        in_parallel(vec![
            Box::new(|| send(&jobs, dist::python_jobs()?)),
            Box::new(|| send(&jobs, spark::jobs()?.into_iter().chain(reproductions::jobs()?).collect())),
            Box::new(|| {
                timed("building the next release", || next_release::build(true))?;
                later.push(job(
                    "doctests".into(),
                    ".",
                    &[&["cargo"], &CHECKED[..], &[SLOW_TESTS, "--doc"]].concat(),
                ));
                send(&jobs, later)
            }),
        ])
    });
    for (test, feature) in skipped {
        eprintln!("SKIPPED {test}: this host does not allow {feature}");
    }
    outcome
}

/// Runs `cargo test` with these arguments, on the build of the full tier.
pub fn selected(arguments: &[&str]) -> TaskResult {
    setup()?;
    if arguments.contains(&"upgrade") || !arguments.iter().any(|&it| it == "--test" || it == "--lib") {
        next_release::build(true)?;
    }
    let mut words = [&CHECKED[..], &[SLOW_TESTS, "--no-fail-fast"], arguments].concat();
    if !arguments.contains(&"--") {
        words.push("--");
    }
    for (test, feature) in host::tests_to_skip() {
        eprintln!("SKIPPED {test}: this host does not allow {feature}");
        words.extend(["--skip", test]);
    }
    run("cargo", &words)
}

fn send(jobs: &Sender<Vec<Job>>, more: Vec<Job>) -> TaskResult {
    jobs.send(more).map_err(|_| "the tests have stopped".into())
}

/// Runs the jobs that `produce` sends, and reports on them.
fn run_jobs(produce: impl FnOnce(Sender<Vec<Job>>) -> TaskResult + Send) -> TaskResult {
    let _ = fs::remove_dir_all(LOGS);
    fs::create_dir_all(LOGS).map_err(|error| format!("{LOGS}: {error}"))?;
    let (sender, receiver) = mpsc::channel();
    let (outcomes, produced) = thread::scope(|scope| {
        let producer = scope.spawn(|| produce(sender));
        (pool::run(receiver), producer.join().expect("building does not panic"))
    });
    record_durations(&outcomes).map_err(|error| format!("{LOGS}: {error}"))?;
    let failed: Vec<_> = outcomes.iter().filter(|outcome| !outcome.has_passed).collect();
    failed.iter().for_each(|outcome| println!("\n---- {} ----\n{}", outcome.name, outcome.output));
    failed.iter().for_each(|outcome| println!("FAILED {}", outcome.name));
    println!("{} passed, {} failed", outcomes.len() - failed.len(), failed.len());
    produced.and(if failed.is_empty() {
        Ok(())
    } else {
        Err(format!("Some tests failed. Their output is in {LOGS}."))
    })
}

/// Builds the Rust test programs with these options of Cargo, and returns their jobs.
fn rust_jobs(options: &[&str], skipped: &[(&str, &str)]) -> Result<Vec<Job>, String> {
    let words = [&CHECKED[..], options, &["--no-run", "--message-format=json-render-diagnostics"]].concat();
    let mut messages = String::new();
    cache::with_dependencies("target", || output("cargo", &words).map(|it| messages = it))?;
    let mut jobs = Vec::new();
    // The profile of a test program ends like this.
    for message in messages.lines().filter(|line| line.contains(r#""test":true},"features""#)) {
        let field = |name: &str| {
            let value =
                message.split_once(&format!(r#""{name}":""#)).and_then(|(_, rest)| rest.split('"').next());
            value.ok_or(format!("Cargo gave no {name} in {message}"))
        };
        let (program, folder) = (field("executable")?, Path::new(field("manifest_path")?).with_file_name(""));
        let package = folder.file_name().unwrap_or_default().to_string_lossy();
        let is_main = message.contains(r#""kind":["bin"]"#);
        let suite = format!("{package} {}", if is_main { "main" } else { field("name")? });
        let listed = output(program, &["--list"])?;
        let tests: Vec<_> = listed.lines().filter_map(|line| line.strip_suffix(": test")).collect();
        if PACKAGES_OF_LONG_TESTS.contains(&&*package) && !is_main {
            let tests = tests.into_iter().filter(|test| !skipped.iter().any(|(part, _)| test.contains(part)));
            jobs.extend(
                tests.map(|test| job(format!("{suite} {test}"), &folder, &[program, "--exact", test])),
            );
        } else if !tests.is_empty() {
            jobs.push(job(suite, &folder, &[program]));
        }
    }
    if jobs.is_empty() { Err("Cargo named no test programs".into()) } else { Ok(jobs) }
}

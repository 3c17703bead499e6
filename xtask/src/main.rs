//! The project's development tasks, run as `cargo xtask TASK`.

mod dist;
mod host;
mod next_release;
mod reproductions;
mod spark;

use std::path::Path;
use std::process::{Command, ExitCode};
use std::{env, fs};

const USAGE: &str = "\
Usage: cargo xtask TASK

  test [ARGS]   Install what the tests need, and run them all. With ARGS, run only `cargo test ARGS`
  dist          Build the Python wheel, the Spark jars and a tarball of the command, in target/dist
  python test [ARGS]
                Build the wheel, and test the Python package. ARGS go to pytest
  spark         Build the jars of the Spark plug-in, in target/spark
  spark test [ARGS]
                Build them, and test them with PySpark. ARGS go to pytest
  reproductions [BUG]...
                Run the reproductions of the bugs that were found in 0.2.0. Those of open bugs are expected to fail
  next-release [--quick]
                Build this release and a stand-in for the next, to try a rolling upgrade: target/release/tidewater
                and target/release/tidewater-next. With --quick, build only the second, without optimising it
  bench [ARGS]  Time Tidewater against DuckDB, Spark and other peers. See `cargo xtask bench --help`
  fuzz TARGET [ARGS]
                Fuzz a target of tools/fuzz for five minutes, guided by coverage. ARGS go to libFuzzer
  setup         Only install what the tests need: Python packages, Java, Maven, an S3 server, systemd,
                QEMU, Chromium, Prometheus and tools that inject faults
  lint          Check the formatting, the documentation and the dependencies' licences, and run clippy
  advisories    Check the dependencies against the RustSec database, which this downloads";

const SETUP_NOTICE: &str = "\
The full tests need other software, and whatever is missing is installed now.
  Under target/: Python environments from xtask/*requirements.txt, jars for Spark, an S3 server and Prometheus.
  On the system, with apt-get, which needs root: python3-venv, Java, Maven, systemd, QEMU, Chromium,
  nftables, iproute2, strace, bindfs and e2fsprogs.
A plain `cargo test` runs a quick tier that needs none of these.";

/// Selects every crate, with the tests that a plain `cargo test` leaves out.
const ALL_TESTS: [&str; 2] = ["--workspace", "--features=slow-tests"];

type TaskResult = Result<(), String>;

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let arguments: Vec<&str> = arguments.iter().map(String::as_str).collect();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let started_in = env::current_dir().unwrap_or_else(|_| root.clone());
    let outcome = enter(&root).and_then(|()| match arguments[..] {
        ["bench", ref rest @ ..] => bench(&root, &started_in, rest),
        ["test", ref rest @ ..] => test(rest),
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
        ["lint"] => lint(),
        ["advisories"] => deny(&["advisories"]),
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

fn test(arguments: &[&str]) -> TaskResult {
    setup()?;
    let mut words = vec!["test", "--release", "--config=.cargo/checks.toml", "--no-fail-fast"];
    words.extend(ALL_TESTS);
    words.extend(arguments);
    if !arguments.contains(&"--") {
        words.push("--");
    }
    let skipped = host::tests_to_skip();
    words.extend(skipped.iter().flat_map(|&(test, _)| ["--skip", test]));
    let outcome = run("cargo", &words);
    for (test, feature) in skipped {
        eprintln!("SKIPPED {test}: this host does not allow {feature}");
    }
    if !arguments.is_empty() {
        return outcome;
    }
    outcome.and(dist::test_python(&[])).and(spark::test(&[])).and(reproductions::test(&[]))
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

fn lint() -> TaskResult {
    for (subcommand, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if !succeeds("cargo", &[subcommand, "--version"]) {
            run("rustup", &["component", "add", component])?;
        }
    }
    run("cargo", &["fmt", "--all", "--check"])?;
    run(
        "cargo",
        &[&["clippy", "--release", "--all-targets"], &ALL_TESTS[..], &["--", "-D", "warnings"]].concat(),
    )?;
    let doc = ["cargo", "doc", "--release", "--no-deps", "--document-private-items", "--workspace"];
    run("env", &[&["RUSTDOCFLAGS=-D warnings"], &doc[..]].concat())?;
    deny(&["bans", "licenses", "sources"])
}

/// Checks the dependencies against deny.toml.
fn deny(checks: &[&str]) -> TaskResult {
    const PROGRAM: &str = "target/tools/bin/cargo-deny";
    if !Path::new(PROGRAM).exists() {
        run(
            "cargo",
            &["install", "--root", "target/tools", "cargo-deny", "--version", "0.22.3", "--locked"],
        )?;
    }
    run(PROGRAM, &[&["check"], checks].concat())
}

fn setup() -> TaskResult {
    eprintln!("{SETUP_NOTICE}");
    install("target/venv", "xtask/requirements.txt")?;
    install("target/spark-4.1-venv", "xtask/spark-4.1-requirements.txt")?;
    install_for_storage()?;
    spark::install()?;
    install_lake_jars()?;
    install_for_deployment()?;
    reproductions::install()?;
    install_for_monitoring()
}

/// Installs Java for Spark, and an S3 server. Later versions of the server need a newer Rust.
fn install_for_storage() -> TaskResult {
    if !succeeds("java", &["-version"]) {
        apt_install(&["default-jre-headless"])?;
    }
    if Path::new("target/tools/bin/s3s-fs").exists() {
        return Ok(());
    }
    let server = ["s3s-fs", "--version", "0.14.1", "--locked", "--features", "binary"];
    run("cargo", &[&["install", "--root", "target/tools"], &server[..]].concat())
}

/// Installs the libraries with which Spark writes Delta and Iceberg tables. Spark itself has their other dependencies.
fn install_lake_jars() -> TaskResult {
    const JARS: &str = "target/tools/lake-jars";
    if Path::new(JARS).exists() {
        return Ok(());
    }
    let groups = "-DincludeGroupIds=io.delta,io.unitycatalog,org.apache.iceberg";
    let output = format!("-DoutputDirectory=../{JARS}");
    run(
        "mvn",
        &["--quiet", "--file", "xtask/lake-jars.pom.xml", "dependency:copy-dependencies", groups, &output],
    )
}

fn install_for_deployment() -> TaskResult {
    if !succeeds("systemd-analyze", &["--version"]) {
        apt_install(&["systemd"])?;
    }
    if cfg!(target_arch = "x86_64") && !succeeds("qemu-x86_64", &["--version"]) {
        apt_install(&["qemu-user"])?;
    }
    install("target/airflow-venv", "xtask/airflow-requirements.txt")
}

fn install_for_monitoring() -> TaskResult {
    if !succeeds("chromedriver", &["--version"]) || !succeeds("chromium", &["--version"]) {
        apt_install(&["chromium", "chromium-driver"])?;
    }
    unpack_prometheus()
}

/// Installing Debian's package would start a service, so it is only unpacked.
fn unpack_prometheus() -> TaskResult {
    if succeeds("target/prometheus/usr/bin/promtool", &["--version"]) {
        return Ok(());
    }
    let script = "mkdir -p target/prometheus && cd target/prometheus && apt-get download prometheus \
        && dpkg-deb --extract prometheus_*.deb . && rm prometheus_*.deb";
    run("sh", &["-c", script])
        .or_else(|_| run("apt-get", &["update"]).and_then(|()| run("sh", &["-c", script])))
}

fn apt_install(packages: &[&str]) -> TaskResult {
    run("apt-get", &["update"])
        .and_then(|()| run("apt-get", &[&["install", "--yes", "--no-install-recommends"], packages].concat()))
        .map_err(|error| format!("{error}\nPlease install {}.", packages.join(" and ")))
}

/// Creates a virtual environment. It needs no network once the requirements are installed.
fn install(venv: &str, requirements: &str) -> TaskResult {
    let python = format!("{venv}/bin/python");
    if !succeeds(&python, &["-m", "pip", "--version"]) {
        install_python()?;
        fs::create_dir_all("target").map_err(|error| format!("target: {error}"))?;
        run("python3", &["-m", "venv", "--clear", venv])?;
    }
    run(&python, &["-m", "pip", "install", "--quiet", "--disable-pip-version-check", "-r", requirements])
}

/// Debian and Ubuntu ship Python without the module that makes virtual environments.
fn install_python() -> TaskResult {
    if succeeds("python3", &["-c", "import ensurepip, venv"]) {
        return Ok(());
    }
    apt_install(&["python3-venv"])
}

fn enter(folder: &Path) -> TaskResult {
    env::set_current_dir(folder).map_err(|error| format!("{}: {error}", folder.display()))
}

fn succeeds(program: &str, arguments: &[&str]) -> bool {
    Command::new(program).args(arguments).output().is_ok_and(|output| output.status.success())
}

fn run(program: &str, arguments: &[&str]) -> TaskResult {
    let line = format!("{program} {}", arguments.join(" "));
    eprintln!("$ {line}");
    let mut command = Command::new(program);
    // Cargo sets these for the program that it runs. Some build scripts watch them, and would run again.
    let is_from_cargo = |name: &str| {
        name == "OUT_DIR" || name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_")
    };
    for (name, _) in env::vars_os().filter(|(name, _)| is_from_cargo(&name.to_string_lossy())) {
        command.env_remove(name);
    }
    match command.args(arguments).status() {
        Ok(status) if status.success() => Ok(()),
        Ok(status) => Err(format!("`{line}` failed: {status}")),
        Err(error) => Err(format!("`{line}` could not be started: {error}")),
    }
}

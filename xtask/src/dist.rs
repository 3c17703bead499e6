//! Packages the binary that was built last as a wheel, Spark jars and a tarball, and tests the Python package.

use std::env::consts::ARCH;
use std::fs;
use std::path::{self, Path};

use crate::demands::job;
use crate::pool::Job;
use crate::{TaskResult, install, pytest_files, run, spark};

const BINARY: &str = "target/release/tidewater";
const PYTHON: &str = "target/venv/bin/python";
const PYTEST: [&str; 5] = ["-B", "-m", "pytest", "-q", "--dist-folder=target/python/dist"];
/// The wheel's tag for the glibc of RHEL 9. Maturin refuses a binary that needs a newer one.
const PLATFORM: &str = "manylinux_2_34";

/// Builds everything in `target/dist`.
pub fn build() -> TaskResult {
    const FOLDER: &str = "target/dist";
    install("target/venv", "xtask/requirements.txt")?;
    build_wheel_and_tarball(FOLDER, &["--compatibility", PLATFORM])?;
    for jar in spark::build_jars(Path::new(BINARY))? {
        run("cp", &[&jar.to_string_lossy(), FOLDER])?;
    }
    run("ls", &["-lh", FOLDER])
}

/// Tests the Python package, its wheel and the tarball. The arguments go to pytest.
pub fn test_python(arguments: &[&str]) -> TaskResult {
    prepare_python()?;
    run(PYTHON, &[&PYTEST[..], &["python/tests"], arguments].concat())
}

/// As [`test_python`], but returns a job for each file of tests.
pub fn python_jobs() -> Result<Vec<Job>, String> {
    prepare_python()?;
    let job_of = |file| {
        job(
            format!("python {file}"),
            ".",
            &[&[PYTHON], &PYTEST[..], &[&format!("python/tests/{file}"), &crate::own_basetemp()]].concat(),
        )
    };
    Ok(pytest_files("python/tests")?.into_iter().map(job_of).collect())
}

/// The wheel gets whichever tag fits, so that the tests also pass on a machine whose glibc is too new for a release.
fn prepare_python() -> TaskResult {
    build_wheel_and_tarball("target/python/dist", &["--compression-level=1"])?;
    run(PYTHON, &["-m", "mypy", "--config-file=python/pyproject.toml", "python/tidewater_engine"])
}

fn build_wheel_and_tarball(folder: &str, maturin_arguments: &[&str]) -> TaskResult {
    let name = format!("tidewater-{}-{ARCH}-linux", env!("CARGO_PKG_VERSION"));
    let contents = format!("{folder}/{name}");
    let _ = fs::remove_dir_all(folder);
    let folder = fs::create_dir_all(&contents)
        .and_then(|()| path::absolute(folder))
        .map_err(|error| format!("{contents}: {error}"))?;
    let folder = &*folder.to_string_lossy();
    let binary = format!("{folder}/{name}/tidewater");
    run("strip", &["-o", &binary, BINARY])?;

    let cargo = format!("CARGO={}/prebuilt-cargo", env!("CARGO_MANIFEST_DIR"));
    let settings = [&*cargo, &format!("PREBUILT_BINARY={binary}")];
    let maturin = ["target/venv/bin/maturin", "build", "--release", "--out", folder];
    run("env", &[&settings[..], &maturin, maturin_arguments].concat())?;

    run("cp", &["LICENSE", "README.md", "CHANGELOG.md", "SECURITY.md", "ARCHITECTURE.md", &contents])?;
    run("cp", &["-r", "deploy", "docs", "examples", &contents])?;
    let tarball = format!("--file={contents}.tar.gz");
    run("tar", &["--create", "--gzip", "--owner=0", "--group=0", &tarball, "--directory", folder, &name])?;
    fs::remove_dir_all(&contents).map_err(|error| format!("{contents}: {error}"))
}

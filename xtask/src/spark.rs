//! Builds and tests the Spark plug-in in `spark/`.

use std::fs;
use std::path::{self, Path, PathBuf};

use crate::demands::job;
use crate::pool::Job;
use crate::{TaskResult, apt_install, pytest_files, run, succeeds};

/// Each supported version of Spark, and the Python environment that has it.
const VERSIONS: [(&str, &str); 2] = [("4.1", "target/spark-4.1-venv"), ("4.3", "target/venv")];
const BINARY_FOLDER: &str = "target/spark/binary";

/// Builds one jar for each version of Spark, with a stripped copy of `binary` inside, and returns their paths.
pub fn build_jars(binary: &Path) -> Result<Vec<PathBuf>, String> {
    install()?;
    let folder = fs::create_dir_all(BINARY_FOLDER)
        .and_then(|()| path::absolute(BINARY_FOLDER))
        .map_err(|error| format!("{BINARY_FOLDER}: {error}"))?;
    run("strip", &["-o", &format!("{BINARY_FOLDER}/tidewater"), &binary.to_string_lossy()])?;
    let revision = format!("-Drevision={}", env!("CARGO_PKG_VERSION"));
    let folder = format!("-Dbinary.folder={}", folder.display());
    let build = |(version, _): &(&str, &str)| {
        let profile = format!("-Pspark-{version}");
        run(
            "mvn",
            &["--batch-mode", "--quiet", "--file=spark/pom.xml", &profile, &revision, &folder, "package"],
        )?;
        Ok(jar(version).into())
    };
    VERSIONS.iter().map(build).collect()
}

/// Tests the jars with the binary that was built last. The arguments go to pytest.
pub fn test(arguments: &[&str]) -> TaskResult {
    build_jars(Path::new("target/release/tidewater"))?;
    let test = |(version, venv): (&str, &str)| {
        let pytest = ["-B", "-m", "pytest", "-q", "spark/tests", &format!("--jar={}", jar(version))];
        run(&format!("{venv}/bin/python"), &[&pytest, arguments].concat())
    };
    VERSIONS.map(test).into_iter().collect()
}

/// Builds the jars, and returns a job for each file of tests and version of Spark.
pub fn jobs() -> Result<Vec<Job>, String> {
    build_jars(Path::new("target/release/tidewater"))?;
    let jobs_of = |file: String| {
        VERSIONS.map(|(version, venv)| {
            let (python, path) = (format!("{venv}/bin/python"), format!("spark/tests/{file}"));
            let jar = format!("--jar={}", jar(version));
            job(
                format!("spark-{version} {file}"),
                ".",
                &[&python, "-B", "-m", "pytest", "-q", &path, &jar, &crate::own_basetemp()],
            )
        })
    };
    Ok(pytest_files("spark/tests")?.into_iter().flat_map(jobs_of).collect())
}

/// Installs a Java compiler and Maven. Maven fetches the rest when it first builds.
pub fn install() -> TaskResult {
    if succeeds("javac", &["-version"]) && succeeds("mvn", &["--version"]) {
        return Ok(());
    }
    apt_install(&["default-jdk-headless", "maven"])
}

fn jar(version: &str) -> String {
    format!("target/spark/{version}/tidewater-spark-{version}_2.13-{}.jar", env!("CARGO_PKG_VERSION"))
}

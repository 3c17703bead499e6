//! Installs the other software that the full tests need.

use std::fs;
use std::path::Path;
use std::sync::Mutex;

use crate::{TaskResult, cache, in_parallel, reproductions, run, spark, succeeds};

const SETUP_NOTICE: &str = "\
The full tests need other software, and whatever is missing is installed now.
  Under target/: Python environments from xtask/*requirements.txt, jars for Spark, JDBC and an Iceberg catalog, an S3 server and Prometheus.
  There too, if micromamba is installed: SeaweedFS from conda-forge.
  On the system, with apt-get, which needs root: python3-venv, Java, Maven, systemd, QEMU, Chromium,
  nftables, iproute2, strace, bindfs and e2fsprogs.
`cargo xtask quick` runs the tests that need none of these.";

const SEAWEEDFS: &str = "target/tools/seaweedfs";

/// apt-get fails if another is running.
static APT: Mutex<()> = Mutex::new(());

pub fn setup() -> TaskResult {
    eprintln!("{SETUP_NOTICE}");
    in_parallel(vec![
        Box::new(|| install("target/venv", "xtask/requirements.txt")),
        Box::new(|| install("target/spark-4.1-venv", "xtask/spark-4.1-requirements.txt")),
        Box::new(install_for_deployment),
        Box::new(|| install("target/dbt-venv", "xtask/dbt-requirements.txt")),
        // Later versions of this S3 server need a newer Rust.
        Box::new(|| cache::install_tool("s3s-fs", "0.14.1", &["--features", "binary"])),
        Box::new(|| {
            spark::install()
                .and_then(|()| install_lake_jars())
                .and_then(|()| install_rest_catalog())
                .and_then(|()| install_jdbc_drivers())
        }),
        Box::new(install_seaweedfs),
        Box::new(|| reproductions::install().and_then(|()| install_for_monitoring())),
    ])
}

/// Debian has no package of SeaweedFS. Without micromamba, the cases that need it are skipped.
fn install_seaweedfs() -> TaskResult {
    if has_seaweedfs() || !succeeds("micromamba", &["--version"]) {
        return Ok(());
    }
    let prefix = std::path::absolute(SEAWEEDFS).map_err(|error| error.to_string())?.display().to_string();
    run(
        "micromamba",
        &["create", "--yes", "--quiet", "--prefix", &prefix, "--channel", "conda-forge", "seaweedfs"],
    )
}

pub fn has_seaweedfs() -> bool {
    Path::new(SEAWEEDFS).join("bin/weed").exists()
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

fn install_rest_catalog() -> TaskResult {
    const JARS: &str = "target/tools/rest-catalog";
    if Path::new(JARS).exists() {
        return Ok(());
    }
    let output = format!("-DoutputDirectory=../{JARS}");
    run("mvn", &["--quiet", "--file", "xtask/rest-catalog.pom.xml", "dependency:copy-dependencies", &output])
}

/// Installs two releases of Flight SQL's JDBC driver, which send a prepared update in different ways.
fn install_jdbc_drivers() -> TaskResult {
    const JARS: &str = "target/tools/jdbc";
    for version in ["18.3.0", "19.0.0"] {
        if !Path::new(&format!("{JARS}/flight-sql-jdbc-driver-{version}.jar")).exists() {
            let artifact = format!("-Dartifact=org.apache.arrow:flight-sql-jdbc-driver:{version}");
            run("mvn", &["--quiet", "dependency:copy", &artifact, &format!("-DoutputDirectory={JARS}")])?;
        }
    }
    Ok(())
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
    let _turn = APT.lock();
    let script = "mkdir -p target/prometheus && cd target/prometheus && apt-get download prometheus \
        && dpkg-deb --extract prometheus_*.deb . && rm prometheus_*.deb";
    run("sh", &["-c", script])
        .or_else(|_| run("apt-get", &["update"]).and_then(|()| run("sh", &["-c", script])))
}

pub fn apt_install(packages: &[&str]) -> TaskResult {
    let _turn = APT.lock();
    run("apt-get", &["update"])
        .and_then(|()| run("apt-get", &[&["install", "--yes", "--no-install-recommends"], packages].concat()))
        .map_err(|error| format!("{error}\nPlease install {}.", packages.join(" and ")))
}

/// Creates a virtual environment. It needs no network once the requirements are installed.
pub fn install(venv: &str, requirements: &str) -> TaskResult {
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

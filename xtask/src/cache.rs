//! Shares compiled dependencies and tools between checkouts, through the user's cache folder.
//!
//! A new build folder starts as a copy of the dependencies of an earlier one, and Cargo's fingerprints decide what is
//! still valid. The workspace's own crates are left out. Cargo judges those by their files' times, so it could take
//! another checkout's code for this one's.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::{env, fs, io, process};

use crate::{TaskResult, output, run, succeeds};

pub fn folder() -> PathBuf {
    let home = || Some(Path::new(&env::var_os("HOME")?).join(".cache"));
    env::var_os("XDG_CACHE_HOME")
        .map(PathBuf::from)
        .or_else(home)
        .unwrap_or("target".into())
        .join("tidewater-xtask")
}

/// Installs a program from crates.io as `target/tools/bin/NAME`.
pub fn install_tool(name: &str, version: &str, options: &[&str]) -> TaskResult {
    let root = folder().join(format!("{name}-{version}")).display().to_string();
    let (cached, installed) = (format!("{root}/bin/{name}"), format!("target/tools/bin/{name}"));
    if Path::new(&installed).exists() {
        return Ok(());
    }
    if !Path::new(&cached).exists() {
        run(
            "cargo",
            &[&["install", "--quiet", "--locked", "--root", &root, name, "--version", version], options]
                .concat(),
        )?;
    }
    run("install", &["-D", &cached, &installed])
}

/// Runs a build whose files go in `target`. The cache only saves time, so a failure to use it is not an error.
pub fn with_dependencies(target: &str, build: impl FnOnce() -> TaskResult) -> TaskResult {
    let kind = saved_for(target);
    let mut key = DefaultHasher::new();
    (["Cargo.lock", "Cargo.toml"].map(|path| fs::read(path).ok()), output("rustc", &["--version"]))
        .hash(&mut key);
    let current = kind.join(format!("{:016x}", key.finish()));
    let release = Path::new(target).join("release");
    seed_from(target, target);
    build()?;
    if !current.exists() {
        let unfinished = folder().join(format!("unfinished-{}-{}", process::id(), target.replace('/', "-")));
        if copy(&release, &unfinished, |package| !package.starts_with("tidewater") && package != "xtask")
            .is_ok()
        {
            let _ = fs::remove_dir_all(&kind);
            let _ = fs::create_dir_all(&kind).and_then(|()| fs::rename(&unfinished, &current));
        }
        let _ = fs::remove_dir_all(unfinished);
    }
    Ok(())
}

/// Gives a new build folder, `target`, the dependencies that were saved from the folder `like`.
pub fn seed_from(like: &str, target: &str) {
    let release = Path::new(target).join("release");
    // The copy for another lock file still has most of the dependencies.
    if let Some(saved) = entries(&saved_for(like)).first().filter(|_| !has_dependencies(&release)) {
        let _ = copy(saved, &release, |_| true);
    }
}

fn saved_for(target: &str) -> PathBuf {
    folder().join(target.replace('/', "-"))
}

fn has_dependencies(release: &Path) -> bool {
    entries(&release.join(".fingerprint"))
        .iter()
        .filter_map(|path| unit_of(path))
        .any(|(name, _)| name != "xtask")
}

/// Copies the files of some packages. Libraries are linked, because the compiler replaces them and never edits them.
fn copy(from: &Path, to: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<()> {
    let fingerprints = entries(&from.join(".fingerprint"));
    let units = fingerprints.iter().filter_map(|path| unit_of(path));
    let hashes: Vec<_> = units.filter(|(package, _)| is_wanted(package)).map(|(_, hash)| hash).collect();
    // The fingerprints come last, so that an interrupted copy vouches for nothing.
    for part in ["deps", "build", ".fingerprint"] {
        let folder = to.join(part);
        fs::create_dir_all(&folder)?;
        let mut words = vec!["--archive".to_owned(), format!("--target-directory={}", folder.display())];
        for path in
            entries(&from.join(part)).iter().filter(|it| unit_of(it).is_some_and(|it| hashes.contains(&it.1)))
        {
            let is_library = path.extension().is_some_and(|it| it == "rlib" || it == "rmeta");
            if !is_library || fs::hard_link(path, folder.join(path.file_name().unwrap_or_default())).is_err()
            {
                words.push(path.display().to_string());
            }
        }
        if !succeeds("cp", &Vec::from_iter(words.iter().map(String::as_str))) {
            return Err(io::Error::other("cp failed"));
        }
    }
    Ok(())
}

/// Returns the name and the hash in a path such as `libarrow-0123456789abcdef.rlib`.
fn unit_of(path: &Path) -> Option<(&str, &str)> {
    path.file_stem()?.to_str()?.rsplit_once('-')
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

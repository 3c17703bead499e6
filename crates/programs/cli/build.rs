//! Computes a hash of the sources, and links the program at a fixed address unless the feature `pie` is on.
//!
//! Only workers whose programs have the same hash share a job's tasks. Unlike a hash of the program's file, it does not
//! depend on where or for which processor the program was built.
//!
//! In a position-independent executable (PIE), the loader patches the tables of everything that is linked in, including
//! the SQL planner's. That takes about 5 MiB in a worker and in each of its executors, which a worker of 64 MiB cannot
//! spare. See `docs/operations/security.md` and `journal/position-independence.md`.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

const WORKSPACE: &str = "../../..";

fn main() -> io::Result<()> {
    println!("cargo::rustc-env=TIDEWATER_SOURCE_HASH={:016x}", source_hash()?);
    println!("cargo::rerun-if-changed=build.rs");
    let is_glibc = env::var("CARGO_CFG_TARGET_ENV").is_ok_and(|libc| libc == "gnu");
    if is_glibc && env::var_os("CARGO_FEATURE_PIE").is_none() {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
    Ok(())
}

/// Hashes the `src` folder of every crate, and the versions of the dependencies.
fn source_hash() -> io::Result<u64> {
    let mut sources = vec![Path::new(WORKSPACE).join("Cargo.lock")];
    for layer in entries(&Path::new(WORKSPACE).join("crates"))?.iter().filter(|path| path.is_dir()) {
        sources
            .extend(entries(layer)?.iter().map(|package| package.join("src")).filter(|path| path.is_dir()));
    }
    sources.iter().for_each(|path| println!("cargo::rerun-if-changed={}", path.display()));
    sources.iter().try_fold(FNV_OFFSET_BASIS, |hash, path| hash_tree(hash, path))
}

const FNV_OFFSET_BASIS: u64 = 0xcbf2_9ce4_8422_2325;
const FNV_PRIME: u64 = 0x0100_0000_01b3;

/// Continues an FNV-1a hash. It skips files that are not code, such as those that an editor leaves.
fn hash_tree(hash: u64, path: &Path) -> io::Result<u64> {
    if path.is_dir() {
        return entries(path)?.iter().try_fold(hash, |hash, entry| hash_tree(hash, entry));
    }
    if !path.is_file() || !path.extension().is_some_and(|extension| extension == "rs" || extension == "lock")
    {
        return Ok(hash);
    }
    Ok(fs::read(path)?.iter().fold(hash, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(FNV_PRIME)))
}

fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

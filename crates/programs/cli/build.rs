//! Links the program at a fixed address, unless the feature `pie` is on.
//!
//! In a position-independent executable (PIE), the loader patches the tables of everything that is linked in, including
//! the SQL planner's. That takes about 5 MiB in a worker and in each of its executors, which a worker of 64 MiB cannot
//! spare. See `docs/security.md` and `journal/position-independence.md`.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let is_glibc = env::var("CARGO_CFG_TARGET_ENV").is_ok_and(|libc| libc == "gnu");
    if is_glibc && env::var_os("CARGO_FEATURE_PIE").is_none() {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}

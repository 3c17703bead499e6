//! Links the binary at a fixed address.
//!
//! A position-independent one has the loader read and patch the tables of everything that is linked
//! in, the SQL planner's too, and those pages count against each worker's cap. See
//! journal/fixed-address-binary.md.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_ENV").is_ok_and(|libc| libc == "gnu") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}

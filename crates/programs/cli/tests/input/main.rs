//! Valid and invalid input of every kind, run through real workers of 64 MiB.

#[path = "../common/mod.rs"]
mod common;

mod bad_input;
mod cases;
mod doubts;
mod encodings;
mod eviction;
mod exactness;
mod exchanges;
mod formats;
mod growth;
mod many_files;
mod passes;
mod plans;

use common::check_workers;

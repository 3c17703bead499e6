//! Runs each fuzz target on a fixed number of mutated inputs, and on the inputs that have crashed it before.

use std::fs;
use std::panic::catch_unwind;
use std::path::Path;

use rand::prelude::*;
use tidewater_fuzz::{TARGETS, mutate};

fn check(name: &str, inputs: usize) {
    let target = TARGETS.iter().find(|target| target.name == name).unwrap();
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("found").join(name);
    let found =
        fs::read_dir(folder).into_iter().flatten().map(|file| fs::read(file.unwrap().path()).unwrap());
    let (seeds, mut random) = ((target.seeds)(), StdRng::seed_from_u64(1));
    let mutants = seeds.iter().cycle().take(inputs).map(|seed| mutate(seed, &mut random));
    for input in found.chain(seeds.iter().cloned()).chain(mutants) {
        assert!(catch_unwind(|| (target.run)(&input)).is_ok(), "b\"{}\"", input.escape_ascii());
    }
}

macro_rules! targets {
    ($($name:ident: $inputs:literal,)*) => {
        const _: () = assert!([$($inputs),*].len() == TARGETS.len());
        $(#[test] fn $name() { check(stringify!($name), $inputs) })*
    };
}

targets! {
    port: 2_000,
    messages: 200_000,
    requests: 4_000,
    blocks: 340_000,
    index: 2_000,
    manifest: 200_000,
    input: 4_000,
    parquet: 4_000,
}

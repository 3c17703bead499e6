//! Fuzz targets for every decoder of bytes from outside a process. On any input, a target must finish in little
//! memory and without a panic.
//!
//! `cargo xtask fuzz` runs the targets under libFuzzer, from the `fuzz` folder at the root. The tests run the same
//! targets with [`mutate`] and a fixed seed, and replay the inputs that libFuzzer has found. A target corrects
//! checksums before it decodes, because otherwise no mutated input would get past them.

mod control;
pub mod parquet;
mod parquet_seeds;
mod run;
mod table;
mod wire;

use rand::Rng;
use rand::seq::IndexedRandom;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Returns valid inputs, which are made by the real encoders.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 8] = [
    Target { name: "port", run: wire::call, seeds: wire::calls },
    Target { name: "messages", run: control::decode, seeds: control::messages },
    Target { name: "requests", run: control::serve, seeds: control::conversations },
    Target { name: "blocks", run: run::decode_blocks, seeds: run::blocks },
    Target { name: "index", run: run::read_index, seeds: run::indexes },
    Target { name: "manifest", run: table::open, seeds: table::manifests },
    Target { name: "input", run: table::scan, seeds: table::files },
    Target { name: "parquet", run: parquet::check_values, seeds: parquet_seeds::files },
];

/// Makes one to three small changes, of kinds that are likely to corrupt lengths, tags and counts.
pub fn mutate(valid: &[u8], random: &mut impl Rng) -> Vec<u8> {
    const NUMBERS: [u64; 8] = [0, 1, 200, 70_000, 1 << 31, u32::MAX as u64, 1 << 63, u64::MAX];
    let mut bytes = valid.to_vec();
    for _ in 0..random.random_range(1..=3) {
        let at = random.random_range(0..bytes.len().max(1));
        let Some(&byte) = bytes.get(at) else { break };
        let replacement = match random.random_range(0..8) {
            0 => vec![random.random()],
            1 => vec![byte ^ 1 << random.random_range(0..8)],
            2 => vec![byte.wrapping_add(1)],
            3 => vec![byte.wrapping_sub(1)],
            4 => vec![random.random_range(0..8)],
            5 => vec![byte; random.random_range(0..3)],
            _ => postcard::to_stdvec(NUMBERS.choose(random).expect("there are some")).expect("plain data"),
        };
        bytes.splice(at..=at, replacement);
    }
    bytes
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    tidewater_types::format::encode_oldest(value)
}

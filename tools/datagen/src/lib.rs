//! Sample shipment scans, and the rollup's answer worked out without the engine.
//!
//! Every value of a [`DatasetSpec`] is a pure function of its seed and of the row's position. So any
//! worker can make any file alone, and the answer can be had by walking the shipments, with no
//! files, no shuffle and no sets. This crate depends on no other part of Tidewater, on purpose.

mod digest;
mod files;
mod generator;
mod reference;

pub use digest::ResultDigest;
pub use generator::DatasetSpec;

/// The nightly rollup, over a table called `scans`.
pub const ROLLUP: &str = include_str!("rollup.sql");

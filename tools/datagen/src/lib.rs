//! A generator of sample shipment scans, and the rollup's answer computed without the engine.
//!
//! Every value of a [`DatasetSpec`] is a pure function of its seed and of the row's position. Any worker can
//! therefore generate any file on its own, and the answer can be computed shipment by shipment, without files, a
//! shuffle or hash sets. This crate deliberately depends on no other part of Tidewater.
//!
//! The same parameters also give a second, irregular kind of scans: see [`RealisticTable`].

mod digest;
mod files;
mod generator;
mod realistic;
mod reference;

pub use digest::ResultDigest;
pub use generator::DatasetSpec;
pub use realistic::RealisticTable;

/// The nightly rollup, over a table called `scans`.
pub const ROLLUP: &str = include_str!("rollup.sql");

//! Finds what a statement does with each column of each table, and with each part of a nested one.
//!
//! The statement is translated once more, with [`notes`] of what a typed plan would not show, and that plan is [traced](trace).
//! The uses can refuse a statement. They change nothing about how a value is read.

mod names;
pub(crate) mod notes;
pub(crate) mod trace;

pub use self::names::column_names;

//! Delta Lake and Iceberg tables.

pub mod delta;

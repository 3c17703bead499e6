//! Lists, maps and structs.
//!
//! In a batch, a nested column is an ordinary Arrow array. An operator that holds, compares or shuffles rows first [`pack`]s each
//! value into one byte string that sorts as the value does. So joins, sorts, windows and aggregations have no code for nested data:
//! to them it is a string. See `journal/nested-values.md`.
//!
//! Arrow's types also name a list's element and say what may be NULL, and every writer does that differently. Plans have only
//! *canonical* types, which leave no such choice, so that two equal SQL types are equal in Arrow too.

mod arrays;
pub mod json;
mod packing;
mod sizes;
mod types;

pub use arrays::{Lists, convert, fields_of, leaf_arrays, with_canonical_floats};
pub use packing::{pack, unpack};
pub use sizes::{bytes_of, row_offsets};
pub use types::{
    MAX_DEPTH, canonical, children, combine, depth, fits, is_field, is_field_of_struct, leaves, list_of,
    listing_fields, listing_no_fields, map_leaves, map_of, struct_of, top_level, try_map_leaves, unsupported,
    with_children,
};

//! Hash aggregation: key encoding, aggregate states and the combiner. This crate does no I/O.
//!
//! Whatever its SQL types, a record is a few column vectors of 64-bit words or of byte strings. The key's vectors
//! come first, followed by those of the aggregate states. Two ideas keep the rest small:
//!
//! - **An input row is already a partial aggregate** of one row. Updating a group and merging two partials are the
//!   same operation, and rows can bypass the combiner without conversion.
//! - **A vector of zeros costs nothing** in a table, in a hash or in a run. So NULL flags, carries and the limbs
//!   of an exact floating-point sum always exist, and take time and space only when they are used.
//!
//! [`Grouping`] converts Arrow arrays to records and back. [`Combiner`] merges records with equal keys in a fixed
//! amount of memory. [`DistinctCounter`] counts distinct values without a set for each group. The `function`
//! module has the aggregate functions, and explains how to add one.

mod cascade;
mod combiner;
mod common_groups;
mod distinct;
mod extremes;
mod forms;
mod function;
mod grouping;
mod hot_keys;
mod input;
mod key;
mod merge;
mod neighbours;
mod ordinal;
mod ranks;
mod selection;
mod single_rows;
mod state;
mod state_layout;
mod string_codes;
mod string_key;
mod sum;
mod symbols;
mod table;
mod template;
mod value_text;

pub use cascade::{CascadingCombiner, SetTree};
pub use combiner::{Combiner, TableSizeHints};
pub use common_groups::CommonGroups;
pub use distinct::{CommonMeasures, DistinctCounter, StampCounter};
pub use function::ParameterType;
pub use function::bitmap::bitmap_count;
pub use function::moving::MovingAggregate;
pub use function::registry::{AggregateExpr, AggregateFunctionRef, DistinctEffect};
pub use grouping::{Grouping, RecordKind};
pub use input::{EncodedInput, InputEncoder};
pub use key::KeyDictionary;
pub use selection::ValueSelector;
pub use state_layout::StateSize;
pub use sum::decimal_mean;
pub use tidewater_vector::{
    BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, RecordKindId, hash_vectors, random_seed,
};
pub use value_text::ValueFormatter;

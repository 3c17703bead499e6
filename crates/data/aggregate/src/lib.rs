//! Keys, accumulators and the combiner. No I/O.
//!
//! Whatever its SQL types, a record is a few *vectors* of 64-bit words or of byte strings: first its
//! key's, then its state's. Two ideas keep the rest small:
//!
//! - **An input row is already a partial aggregate**, of one row. Updating a group and merging two
//!   partials are the same operation, and passing rows by the combiner needs no conversion.
//! - **A vector of zeros costs nothing**, in a table, in a hash or in a run. So null flags, carries and
//!   the limbs of an exact floating-point sum are always there, and are paid for only when used.
//!
//! [`Grouping`] turns Arrow arrays into records and back. [`Combiner`] adds up records with equal
//! keys in a fixed amount of memory. [`DistinctCounter`] counts distinct values with no set per group.
//! The `function` module has the aggregate functions, and says how to add one.

mod combiner;
mod distinct;
mod duplicates;
mod extremes;
mod function;
mod grouping;
mod hot_keys;
mod key;
mod ordinal;
mod state;
mod sum;
mod table;
mod template;
mod value_text;

pub use combiner::Combiner;
pub use distinct::DistinctCounter;
pub use function::{AggregateExpr, DistinctEffect, AggregateFunctionRef, ParameterType};
pub use grouping::{EncodedInput, InputEncoder, Grouping, RecordKind};
pub use key::KeyDictionary;
pub use state::StateSize;
pub use tidewater_record::{
    BATCH_BYTES, BATCH_ROWS, ColumnarBatch, WordDictionary, BatchSink, ColumnVector, RecordKindId, hash_vectors, random_seed,
};
pub use value_text::ValueFormatter;

//! What the operators that hold rows have in common: plain columns, their hashes and their order, and their spills.
//!
//! An operator accepts Arrow arrays in any physical type that a scan returns, and converts what it keeps to [`Rows`]. Those
//! have a dozen layouts and no dynamic dispatch, so each kernel is written once for numbers and once for strings.
//!
//! An operator runs on one thread, within the memory of its [`Workspace`]. Whatever it takes in or puts out is first
//! cut into batches of a small share of that memory.

mod block_list;
mod builder;
mod column;
mod generate;
mod hash;
mod page_vec;
mod rows;
mod sizes;
mod spill;
mod value;
mod workspace;

pub use block_list::BlockList;
pub use builder::RowsBuilder;
pub use column::{Column, NO_ROW, Strings, Values, nulls_unless};
pub use generate::{generate, generated_rows};
pub use hash::hash_rows;
pub use page_vec::PageVec;
pub use rows::{Rows, batch_of};
pub use sizes::{RowSizes, SizeLimit};
pub use spill::{Block, SpillFile};
pub use value::{Order, Value};
pub use workspace::{MAX_BATCH_ROWS, Sink, Workspace};

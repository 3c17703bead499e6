//! Input and output files: Parquet and CSV, read and written within a cap.
//!
//! The client [`pin`]s a path to a list of files with one schema, takes a [`sample`] for the planner,
//! and [`cut`]s the files into a job's input. Workers [`scan`] its splits, and write the result with
//! a [`ResultWriter`]. Bytes come through [`ReadAt`], so a file may be on another machine or in S3.
//! A [`Sieve`] lets both ends pass over what a filter rules out: whole files, and row groups.
//!
//! Invariants:
//!
//! - Every row of a file is in exactly one of the slices that tile it, wherever they are cut.
//! - A scan's memory does not grow with a file, a row group, a page or a footer. What is too large
//!   goes to disk, or is refused before it is allocated.
//! - No bytes can cause a panic. Bad ones give an error that names the file, and the column or line.

mod allowed;
mod budget;
mod csv;
mod folders;
mod lane;
mod listing;
mod open;
mod parallel;
mod parquet;
mod prefetch;
mod read_ahead;
mod sample;
mod scan;
mod schema;
mod source;
mod stash;
mod stream;
mod trouble;
mod writer;

pub use allowed::Allowed;
pub use listing::{STARTED, SUCCESS};
pub use open::{Open, Paths, ReadAt};
pub use sample::{Sample, has_room_for_columns, sample};
pub use scan::{RowFilter, Scan, Scanned, Sieve, scan};
pub use schema::{conform, decode_schema, encode_schema, longest_value};
pub use source::{Source, cut, pin, pin_for};
pub use writer::{ResultWriter, WRITER_BYTES_PER_COLUMN};

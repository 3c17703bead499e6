//! Input and output files: Parquet and CSV, read and written within a cap.
//!
//! The client [`resolve_table`]s a path to a list of files with one schema, takes a [`sample`] for the planner,
//! and [`build_input`]s the files into a job's input. Workers [`scan`] its splits, and write the result with
//! a [`ResultWriter`]. Bytes come through [`ReadAt`], so a file may be on another machine or in S3.
//! A [`PruningFn`] lets both ends pass over what a filter rules out: whole files, and row groups.
//!
//! Invariants:
//!
//! - Every row of a file is in exactly one of the slices that tile it, wherever they are cut.
//! - A scan's memory does not grow with a file, a row group, a page or a footer. What is too large
//!   goes to disk, or is refused before it is allocated.
//! - No bytes can cause a panic. Bad ones give an error that names the file, and the column or line.

mod allowed_paths;
mod budget;
mod csv;
mod partition_columns;
mod range_reader;
mod listing;
mod open;
mod parallel;
mod parquet;
mod staging;
mod read_pool;
mod sample;
mod scan;
mod schema;
mod table;
mod spillable;
mod byte_stream;
mod error;
mod writer;

pub use allowed_paths::AllowedPaths;
pub use listing::{STARTED_MARKER, SUCCESS_MARKER};
pub use open::{FileOpener, PathOpener, ReadAt};
pub use sample::{InputSample, columns_fit_in_memory, sample};
pub use scan::{RowFilter, SplitScan, ScanOutput, PruningFn, scan};
pub use schema::{cast_to_schema, decode_schema, encode_schema, max_value_len};
pub use table::{InputTable, build_input, resolve_table, resolve_table_with};
pub use writer::{ResultWriter, WRITER_BYTES_PER_COLUMN};

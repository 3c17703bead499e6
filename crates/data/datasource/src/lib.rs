//! Finds the files of a table, and reads them as Parquet, CSV or JSON lines, within a memory limit.
//!
//! The client calls [`resolve_table`] to turn a path into a list of files with one schema, takes a [`sample()`] of the
//! rows for the planner, and calls [`build_input`] to make a job's input. Workers [`scan()`] the input's splits, and
//! write the result with a [`ResultWriter`]. All bytes come through [`ReadAt`], so a file may be on another machine
//! or in S3. A [`PruningFn`] lets the client skip files, and workers skip row groups, that cannot match the filter.
//!
//! Invariants:
//!
//! - Every row of a file belongs to exactly one of the slices that cover the file, wherever their boundaries are.
//! - A scan's memory does not grow with the size of a file, a row group, a page or a footer. Anything too large is
//!   spilled to disk, or is refused before it is allocated.
//! - No input can cause a panic. Invalid input gives an error that names the file, and the column or line.

mod allowed_paths;

mod deletes;
mod file_stamp;
mod listing;
mod logged_statistics;
mod merge;
mod open;
mod parallel;
mod partition_columns;
mod partition_types;
mod prefetch;
mod read_ahead;
mod read_files;
mod resolve;
mod sample;
mod scan;
mod schema;
mod secret_file;
mod spark_schema;
mod spec;
mod stored_list;
mod string_length;
mod table;
mod text;

pub use allowed_paths::AllowedPaths;
pub use deletes::{EqualityDeletes, RowDeletes};
pub use file_stamp::add_digests;
pub use listing::{
    INTENT_RECORD, RECEIPT_PREFIX, RULES_DIFFER, SCHEMA_PART, STARTED_MARKER, SUCCESS_MARKER,
    finish_replacements_with, is_catalog_data_file, is_exported_file_name, is_exported_path, is_left_out,
    is_table_format_folder, recorded_paths, retain_committed_in, table_format_above, table_format_at,
};
pub use logged_statistics::{FileFilter, FileStatistics, LoggedStatistics};
pub use open::{PathOpener, modified_ns};
pub use parallel::parallel_map_with;
pub use partition_columns::{HIVE_NULL, encode_partition_values, parse_partition_folder};
pub use prefetch::prefetch_files;
pub use read_ahead::ReadAhead;
pub use read_files::{descriptions_in, have_same_written_types, rows_within_statistics};
pub use resolve::{columns_of_files, open_files, resolve_table};
pub use sample::{InputSample, columns_fit_in_memory, sample, sample_until};
pub use scan::{FooterCache, SplitScan, scan, scan_file};
pub use schema::{decode_schema, encode_schema, leaf_count, without_null_types};
pub use spark_schema::collated_columns;
pub use spec::TableSpec;
pub use stored_list::encode_list;
pub use string_length::{DECLARED_TYPE, StringLength, pad_chars};
pub use table::{DeferredChecks, InputTable, LakeVersion, build_input, is_utc};
pub use text::parse_value;
pub use tidewater_fileio::{FileOpener, PruningFn, ReadAt, RowFilter, ScanOutput};
pub use tidewater_parquet::{
    DECLARED_TYPE_KEY, DESCRIPTION_KEY, PARTITION_TYPE_PREFIX, ResultWriter, StoredAs,
    WRITER_BYTES_PER_COLUMN, ambiguous_name, cast_to_schema, max_value_len, parts, schema_with_description,
};

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check("datasource", |formats| {
        formats.add::<deletes::RowDeletes>("deletes");
        formats.add::<stored_list::SplitEntry>("stored-split");
        formats.add_bytes(
            "partition-values",
            &partition_columns::encode_partition_values(&[("a", Some("1".into())), ("b", None)]),
        );
    });
}

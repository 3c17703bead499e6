//! Delta Lake tables, through `delta_kernel`. Every call blocks.

mod committer;
mod engine;
mod escaped_listing;
mod features;
mod read;
mod restricted_store;
mod statistics;
mod write;

pub(crate) use self::read::open_table;
pub use self::write::{CommitError, CommitOutcome, DataFile, DeltaCommit, DeltaLayout, DeltaWriter};

const COLUMN_MAPPING_SETTING: &str = "delta.columnMapping.mode";

/// The folder that makes its parent a Delta table.
pub const LOG_FOLDER: &str = "_delta_log";

//! Delta Lake tables, through `delta_kernel`. Every call blocks.

mod add_actions;
mod committer;
mod engine;
mod escaped_listing;
mod features;
mod read;
mod restricted_store;
mod statistics;
mod swap;
mod write;

pub(crate) use self::read::open_table;
pub(crate) use self::write::delta_type;
pub use self::write::{CommitError, CommitOutcome, DataFile, DeltaCommit, DeltaWriter};

const COLUMN_MAPPING_SETTING: &str = "delta.columnMapping.mode";

/// The folder that makes its parent a Delta table.
pub const LOG_FOLDER: &str = "_delta_log";

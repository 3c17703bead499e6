//! Delta Lake tables, through `delta_kernel`. Every call blocks.

mod add_actions;
mod adoption;
mod checkpoint;
mod committer;
mod counted_commits;
mod definition;
mod dropped;
mod engine;
mod escaped_listing;
mod features;
mod history;
mod int96;
mod late_delivery;
mod later_commits;
mod layout;
mod local_times;
mod named_files;
mod partition_set;
mod read;
mod redefine;
mod respelled_paths;
mod restricted_store;
mod sorted_listing;
mod statistics;
mod stray_commits;
mod swap;
mod vacuum;
mod versions;
mod write;

pub use self::late_delivery::{LateDelivery, TableState};
pub(crate) use self::layout::delta_type;
pub(crate) use self::local_times::TimeOptions;
pub(crate) use self::read::{history, open_table};
pub(crate) use self::vacuum::DeltaVacuum;
pub use self::write::{DataFile, DeltaCommit, DeltaWriter};

const COLUMN_MAPPING_SETTING: &str = "delta.columnMapping.mode";

/// The folder that makes its parent a Delta table.
pub const LOG_FOLDER: &str = "_delta_log";

//! A worker's data folder: its layout, its Raft log, and what to do when they are damaged.
//!
//! A running worker locks its folder with [`DataFolder::lock`], and gets its log from [`open_log`], which decides
//! what can be trusted after a crash, a rollback or corruption. `tidewater recover` reads the folders of a stopped
//! cluster through [`DataFolderLayout`] and [`LogImage`], which change nothing in them.

mod folder;
mod format;
mod lineage;
mod log_file;
mod restart_marker;
mod salvage;
mod startup;

pub use folder::{
    DataFolder, DataFolderError, DataFolderLayout, OWNERSHIP_MARKER, RUNS_FOLDER, departure_marker,
    mark_departure,
};
pub use lineage::LogLineage;
pub use log_file::LogContents;
pub use restart_marker::{DEFAULT_RUNTIME_DIR, remove_restart_markers};
pub use salvage::LogImage;
pub use startup::{MarkedLog, open_log, quarantine_log};

//! Delta Lake and Iceberg tables. Only the client and its planner process use this crate.
//!
//! [`open_table`] pins one snapshot of a table, and resolves it to what a worker already understands: a list of Parquet
//! files with their partition values and their deleted rows, and a mapping from columns to field ids. `delta_kernel`
//! and `iceberg` parse the metadata. No SQL is translated for them: files are pruned by running the query's own filter
//! on the bounds that the metadata records, and again on their footers. [`LakeWriter`] commits a change to a table's files. Every call blocks.

mod catalog;
mod change;
mod commit;
pub mod delta;
mod description;
mod iceberg;
mod idle_requests;
mod kept_definition;
mod own_files;
mod row_balance;
mod schema_edits;
mod storage;
mod sum_type;
mod vacuum;
mod written_statistics;

use std::sync::Arc;

use tidewater_datasource::{AllowedPaths, FileOpener, InputTable, TableSpec, open_files};
use tidewater_types::{Failure, Moment, TableDescription};

pub use self::catalog::{DEFAULT_NAMESPACE, LakeCatalog};
pub use self::change::{ChangeIntent, FileSwap, LakeLayout, LakeWriter};
pub use self::commit::{CommitOutcome, Rejection};
pub use self::description::{HistoryEntry, time_text};
pub use self::kept_definition::keeps_definition;
pub use self::own_files::{data_folder_nonce, data_folder_start};
pub use self::row_balance::RowBalance;
pub use self::vacuum::{FileTally, Vacuum, VacuumReport, Verdict};
pub use self::written_statistics::WrittenStatistics;

/// Opens a table of any kind by its path and options. Whatever is not a lake table is left to [`open_files`].
///
/// Metadata is read only where it is `allowed`, and data files only through `open`.
pub fn open_table(
    path: &str,
    allowed: &AllowedPaths,
    open: &Arc<dyn FileOpener>,
) -> Result<InputTable, Failure> {
    let mut spec = TableSpec::parse(path)?;
    match detect_format(&spec, allowed)? {
        None => open_files(spec, allowed, &**open),
        Some(format) => {
            spec.take("format");
            // A lake table has the same files in every dialect.
            spec.take_parsed("rules", "left out for a lake table", |it| (it == "unknown").then_some(()))?;
            let statistics = spec.take_statistics()?;
            let mut table = match format {
                TableFormat::Delta => delta::open_table(spec, allowed, open, false),
                TableFormat::Both => delta::open_table(spec, allowed, open, true),
                TableFormat::Iceberg => iceberg::open_table(spec, allowed, open),
            }?;
            table.options.statistics = statistics;
            Ok(table)
        }
    }
}

/// Returns the comments and the properties of a lake table, or `None` for other files.
pub fn describe_table(path: &str, allowed: &AllowedPaths) -> Result<Option<TableDescription>, Failure> {
    let mut spec = TableSpec::parse(path)?;
    Ok(match detect_format(&spec, allowed)? {
        Some(TableFormat::Iceberg) => Some(iceberg::describe(&mut spec, allowed)?),
        Some(_) => Some(delta::DeltaWriter::open_unchecked(&spec.path, allowed)?.description()),
        None => None,
    })
}

/// Returns a lake table's latest commits, the last one first.
pub fn table_history(path: &str, allowed: &AllowedPaths, limit: usize) -> Result<Vec<HistoryEntry>, Failure> {
    let mut spec = TableSpec::parse(path)?;
    match detect_format(&spec, allowed)? {
        Some(TableFormat::Iceberg) => iceberg::history(&mut spec, allowed, limit),
        Some(_) => delta::history(&spec, allowed, limit),
        None => Err(spec.invalid("only a Delta or an Iceberg table has a history")),
    }
}

/// Takes the options that choose an earlier version.
fn take_moment(spec: &mut TableSpec, version: Option<String>) -> Result<Option<Moment>, Failure> {
    let versions = version.into_iter().chain(spec.take("version")).map(Moment::Version);
    let mut moments = Vec::from_iter(versions.chain(spec.take("timestamp").map(Moment::Time)));
    match moments.pop() {
        Some(_) if !moments.is_empty() => {
            Err(spec.invalid("it can be read at only one version, snapshot or timestamp"))
        }
        moment => Ok(moment),
    }
}

enum TableFormat {
    Delta,
    Iceberg,
    /// The folder has both kinds of metadata.
    Both,
}

fn detect_format(spec: &TableSpec, allowed: &AllowedPaths) -> Result<Option<TableFormat>, Failure> {
    let path = &spec.path;
    Ok(match spec.get("format") {
        Some("delta") => Some(TableFormat::Delta),
        Some("iceberg") => Some(TableFormat::Iceberg),
        Some(_) => None,
        None if spec.get("catalog").is_some() || iceberg::is_metadata_file(path) => {
            Some(TableFormat::Iceberg)
        }
        None if path.starts_with('@') => None,
        None if !storage::first_names(allowed, path, delta::LOG_FOLDER)?.is_empty() => {
            // Where a folder has both, the option `version` means that of Delta.
            let is_ambiguous = spec.get("version").is_none() && iceberg::has_metadata(allowed, path)?;
            Some(if is_ambiguous { TableFormat::Both } else { TableFormat::Delta })
        }
        None => iceberg::has_metadata(allowed, path)?.then_some(TableFormat::Iceberg),
    })
}

//! Writes the result of one of Spark's statements to a plain folder.
//!
//! To overwrite a folder, the result is first exported under a hidden name beside it. The two then change places in one step, so
//! a failure leaves the old files, and the query may read them.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::TempDir;
use tidewater_client::{Export, PartitionValue, Replaced};
use tidewater_datasource::{HIVE_NULL, parse_partition_folder, table_format_at};
use tidewater_types::Failure;

use crate::args::{DeliveryArgs, OutputFormat};
use crate::error::{Error, Result, invalid_path};

const STAGING_PREFIX: &str = ".tidewater-overwrite-";

pub struct FolderExport<'a> {
    export: &'a Export,
    folder: PathBuf,
    /// There is none if the export itself publishes the files.
    staging: Option<TempDir>,
}

impl<'a> FolderExport<'a> {
    pub fn prepare(export: &'a Export) -> Result<Self> {
        let is_local = !export.location.contains("://");
        let mut folder = PathBuf::from(&export.location);
        for (column, value) in &export.partition {
            folder = partition_folder(&folder, column, value.as_ref())?;
        }
        if !is_local && export.text.is_some() {
            return Err(Failure::invalid("text files can only be written to a local or shared folder").into());
        } else if !is_local || export.replaces != Replaced::Everything {
            return Ok(Self { export, folder, staging: None });
        }
        let folder =
            folder.canonicalize().or_else(|_| std::path::absolute(&folder)).map_err(invalid_path(&folder))?;
        check_replaceable(&folder)?;
        let parent = folder.parent().expect("the root is not replaceable");
        let create =
            || fs::create_dir_all(parent).and_then(|()| TempDir::with_prefix_in(STAGING_PREFIX, parent));
        let staging = create().and_then(open_like_parent).map_err(invalid_path(parent))?;
        Ok(Self { export, folder, staging: Some(staging) })
    }

    fn output(&self) -> PathBuf {
        self.staging.as_ref().map_or(self.folder.clone(), |it| it.path().join("parquet"))
    }

    pub fn delivery(&self) -> DeliveryArgs {
        DeliveryArgs {
            output: Some(self.output()),
            output_format: Some(OutputFormat::Parquet),
            partition_by: self.export.partition_by.clone(),
            replace_partitions: self.export.replaces == Replaced::OwnPartitions,
            ..DeliveryArgs::default()
        }
    }

    /// Call this once the export has succeeded. The staging folder then has the old files, and goes.
    pub fn publish(self, time_zone: &str) -> Result<()> {
        let Some(staging) = &self.staging else { return Ok(()) };
        let mut new = self.output();
        if let Some(format) = &self.export.text {
            let parquet = std::mem::replace(&mut new, staging.path().join("text"));
            super::text_files::convert(&parquet, &new, format, time_zone)?;
        }
        check_replaceable(&self.folder)?;
        let swap = || match self.folder.metadata() {
            Ok(old) => {
                fs::set_permissions(&new, old.permissions())?;
                Ok(renameat_with(CWD, &new, CWD, &self.folder, RenameFlags::EXCHANGE)?)
            }
            Err(_) => fs::rename(&new, &self.folder),
        };
        let shown = self.folder.display();
        swap().map_err(|error| Failure::data(format!("{shown} cannot be replaced in one step: {error}")))?;
        let synced = File::open(staging.path().join("..")).and_then(|it| it.sync_all());
        synced.map_err(|error| {
            Error::Unknown(format!("{shown} was replaced, but could not be synced: {error}"))
        })
    }
}

/// Workers that may write beside a folder must be able to stage its files too.
fn open_like_parent(staging: TempDir) -> io::Result<TempDir> {
    fs::set_permissions(staging.path(), staging.path().join("..").metadata()?.permissions()).map(|()| staging)
}

/// An empty variable easily names a folder far above the one that was meant.
fn check_replaceable(folder: &Path) -> Result<(), Failure> {
    let refuse =
        |why: &str| Err(Failure::invalid(format!("{} cannot be overwritten, since {why}", folder.display())));
    let is_within = |other: Option<PathBuf>| {
        other.and_then(|it| it.canonicalize().ok()).is_some_and(|it| it.starts_with(folder))
    };
    if folder.parent().is_none() || is_within(std::env::current_dir().ok()) || is_within(std::env::home_dir())
    {
        return refuse("it holds the working folder or the home folder");
    } else if folder.exists() && !folder.is_dir() {
        return refuse("it is not a folder");
    }
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    // Whatever else is below it may be another table, or a cluster's data.
    match entries.find(|it| it.path().is_dir() && !is_part_of_a_table(&it.file_name().to_string_lossy())) {
        Some(entry) => refuse(&format!("{} is a folder, and no partition", entry.file_name().display())),
        None if folder.ancestors().any(|it| matches!(table_format_at(it), Ok(Some(_)))) => {
            refuse("it is in a lake table")
        }
        None => Ok(()),
    }
}

fn is_part_of_a_table(subfolder: &str) -> bool {
    subfolder.contains('=') || subfolder.starts_with(".tidewater-") || subfolder == "_temporary"
}

/// Finds the folder of a partition by its value, since writers differ in how they spell one.
fn partition_folder(parent: &Path, column: &str, value: Option<&PartitionValue>) -> Result<PathBuf, Failure> {
    let has_value = |name: &String| {
        let Some((_, own)) = parse_partition_folder(name).filter(|it| it.0.eq_ignore_ascii_case(column))
        else {
            return false;
        };
        match (own, value) {
            (Some(own), Some(PartitionValue::Integer(number))) => own.parse() == Ok(*number),
            (Some(own), Some(PartitionValue::Text(text))) => own == *text,
            (own, value) => own.is_none() && value.is_none(),
        }
    };
    let names =
        fs::read_dir(parent).into_iter().flatten().flatten().flat_map(|it| it.file_name().into_string());
    let text = match value {
        Some(PartitionValue::Integer(number)) => number.to_string(),
        Some(PartitionValue::Text(text)) => escaped(text),
        None => HIVE_NULL.into(),
    };
    match &Vec::from_iter(names.filter(has_value))[..] {
        [] => Ok(parent.join(format!("{}={text}", escaped(column)))),
        [name] => Ok(parent.join(name)),
        [one, other, ..] => {
            Err(Failure::invalid(format!("{one} and {other} in {} are one partition", parent.display())))
        }
    }
}

/// As Hive escapes a folder's name.
fn escaped(text: &str) -> String {
    let escape = |it: char| match it.is_ascii_control() || "\"#%'*/:=?\\{[]^".contains(it) {
        true => format!("%{:02X}", it as u8),
        false => it.into(),
    };
    text.chars().map(escape).collect()
}

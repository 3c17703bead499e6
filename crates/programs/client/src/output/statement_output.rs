//! The output of a statement that writes to a plain folder, such as Spark's `INSERT OVERWRITE`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use arrow::datatypes::{DataType, Field};
use tidewater_datasource::parse_partition_folder;
use tidewater_export::folder_name;
use tidewater_s3::{S3Error, S3Url};
use tidewater_sql::{Export, PartitionValue, Replaced, TextFormat};
use tidewater_types::Failure;

use super::enclosing::finish_replacement;
use super::partitions::unusable;
use super::receipts::{entries_of, if_found};
use super::{OutputFormat, OutputOptions};
use crate::{Result, run_blocking};

/// What a statement can ask of its output, and `--output` cannot.
#[derive(Clone, Debug, Default)]
pub struct StatementOutput {
    pub(super) overwrites: bool,
    pub(super) text: Option<TextFormat>,
}

impl OutputOptions {
    pub async fn of_statement(export: &Export) -> Result<Self> {
        let Export { location, partition, partition_by, replaces, text } = export.clone();
        let is_local = S3Url::parse(&location)?.is_none();
        if !is_local && text.is_some() {
            return Err(Failure::invalid("text files can only be written to a local or shared folder").into());
        }
        let find = |parent: PathBuf, (column, value): &(String, Option<PartitionValue>)| {
            partition_folder(&parent, column, value.as_ref())
        };
        Ok(Self {
            path: run_blocking(move || partition.iter().try_fold(location.into(), find)).await?,
            format: Some(OutputFormat::Parquet),
            partition_by,
            replace_partitions: replaces == Replaced::OwnPartitions,
            add_columns: false,
            // S3 cannot exchange a folder, so there it must be empty.
            statement: Some(StatementOutput {
                overwrites: is_local && replaces == Replaced::Everything,
                text,
            }),
        })
    }
}

/// Finds the folder of a partition by its value, since writers differ in how they spell one.
fn partition_folder(parent: &Path, column: &str, value: Option<&PartitionValue>) -> Result<PathBuf> {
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
    let text = value.map(|value| match value {
        PartitionValue::Integer(number) => number.to_string(),
        PartitionValue::Text(text) => text.clone(),
    });
    match &Vec::from_iter(names_in(parent)?.into_iter().filter(has_value))[..] {
        [] => Ok(parent.join(folder_name(&Field::new(column, DataType::Utf8, true), text.as_deref())?)),
        [name] => Ok(parent.join(name)),
        [one, other, ..] => {
            Err(Failure::invalid(format!("{one} and {other} in {} are one partition", parent.display()))
                .into())
        }
    }
}

fn names_in(folder: &Path) -> Result<BTreeSet<String>> {
    let Some(url) = S3Url::parse(&folder.to_string_lossy())? else {
        let failed = |error| unusable(folder, &error);
        // An interrupted replacement may be about to add the partition, in another spelling.
        if_found(folder.canonicalize()).map_err(failed)?.as_deref().map_or(Ok(()), finish_replacement)?;
        let entries = entries_of(folder).map_err(failed)?;
        return Ok(entries.iter().map(|it| it.file_name().to_string_lossy().into()).collect());
    };
    let prefix = if url.key().is_empty() { String::new() } else { format!("{}/", url.key()) };
    let children = url.list_children(&prefix).map_err(S3Error::into_client_failure)?;
    if children.is_complete {
        return Ok(children.names.into_iter().collect());
    }
    let objects = url.list().map_err(S3Error::into_client_failure)?;
    let names = objects.iter().filter_map(|it| it.url.key().strip_prefix(&prefix)?.split('/').next());
    Ok(names.map(String::from).collect())
}

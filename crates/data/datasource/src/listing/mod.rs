//! Lists the data files of a path or an `s3://` location, with their current sizes and versions. This runs in the
//! client.
//!
//! The path may name a file, a folder with everything below it, or a glob. Only hidden names, empty files and
//! documentation such as `README.md` are skipped. Any other file of no known format is refused, because it may hold
//! rows. So are a file that is reached by two paths, and a part of a table format such as Delta Lake.

mod databricks;
mod explicit;
mod exports;
mod folder;
mod found;
mod local;
mod names;
mod objects;
mod replacements;
mod spark;
mod table_format;
mod wildcards;

use std::collections::HashMap;
use std::path::Path;

use arrow::datatypes::Field;
use tidewater_s3::S3Url;
use tidewater_types::{Failure, FileList, InputFormat};

pub use self::databricks::retain_committed_in;
use self::names::ListedFile;
pub(crate) use self::names::WILDCARDS;
pub use self::names::{SCHEMA_PART, STARTED_MARKER, SUCCESS_MARKER, is_exported_file_name, is_exported_path};
pub use self::objects::table_format_above;
pub use self::replacements::{INTENT_RECORD, RECEIPT_PREFIX, finish_replacements_with, recorded_paths};
pub use self::spark::{RULES_DIFFER, is_left_out};
pub use self::table_format::{is_catalog_data_file, is_table_format_folder, table_format_at};
use crate::AllowedPaths;
use crate::partition_types::{FolderColumn, folder_columns, folder_columns_of_spark};
use crate::spec::TableSpec;

pub(crate) struct Listing {
    pub format: InputFormat,
    pub files: FileList,
    /// The names of those that are unfinished uploads, each with the error of a query that does not prune it.
    pub unfinished: HashMap<String, Failure>,
    /// The partition columns of an explicit list.
    pub partition_fields: Vec<Field>,
    pub folder_columns: Vec<FolderColumn>,
    /// Whether the files carry their partition values.
    pub are_values_listed: bool,
    /// The files' columns, if an explicit list has given them.
    pub declared: Option<Vec<Field>>,
    pub declaration_digest: u32,
    /// See [`spark`].
    pub follows_spark: bool,
}

/// Returns the files in the order of their names, or in the order of an explicit list.
pub(crate) fn list(spec: &mut TableSpec, allowed: &AllowedPaths) -> Result<Listing, Failure> {
    if let Some(path) = spec.path.strip_prefix('@') {
        let explicit::ExplicitList { format, files, columns, partition_columns, declaration_digest } =
            explicit::read(path, allowed)?;
        return Ok(Listing {
            format,
            files: files.into(),
            unfinished: HashMap::new(),
            partition_fields: partition_columns,
            folder_columns: Vec::new(),
            are_values_listed: true,
            declared: columns,
            declaration_digest,
            follows_spark: false,
        });
    }
    let columns = spec.take_fields("schema")?;
    if columns.is_empty() {
        return list_found(spec, allowed, None);
    }
    let partition_fields = spec.take_fields("partitions")?;
    // Only writers read these.
    spec.take("overwrite");
    spec.take("lengths");
    let listing =
        list_found(spec, allowed, Some(partition_fields.iter().map(|it| it.name().clone()).collect()))?;
    let is_declared =
        |name: &str| partition_fields.iter().any(|it| it.name().to_lowercase() == name.to_lowercase());
    if let Some(other) = listing.folder_columns.iter().find(|it| it.is_discovered && !is_declared(&it.name)) {
        return Err(spec.invalid(format!(
            "it has folders of \"{}\", which is not one of its partition columns",
            other.name
        )));
    }
    // The path has the declaration, so no digest is needed.
    Ok(Listing { declared: Some(columns), partition_fields, folder_columns: Vec::new(), ..listing })
}

/// A table that has `declared` its columns gives those that partition it, and may have no files yet.
fn list_found(
    spec: &mut TableSpec,
    allowed: &AllowedPaths,
    declared: Option<Vec<String>>,
) -> Result<Listing, Failure> {
    let is_declared = declared.is_some();
    let rules = spec.take_parsed("rules", "spark", spark::Rules::named)?;
    let follows_spark = rules.is_some_and(|it| it == spark::Rules::Spark || is_declared);
    let stated = spec.take_parsed("format", "parquet, csv or json", names::parse_format)?;
    let mut found = match S3Url::parse(&spec.path)? {
        Some(url) => {
            allowed.check_listable(&url.to_string())?;
            match objects::list(&url, spec.path.ends_with('/'), stated)? {
                found if found.is_empty() && !is_declared => {
                    return Err(Failure::invalid(format!("no Parquet, CSV or JSON file is at {url}")));
                }
                found => found,
            }
        }
        None if Path::new(&spec.path).is_file() => local::list(&spec.path, stated, allowed)?,
        None => replacements::between_replacements(|| local::list(&spec.path, stated, allowed))?,
    };
    databricks::retain_committed(&mut found, &spec.path, allowed)?;
    found.sort_by_name();
    let is_literal = found.representatives().next().is_some_and(|found| found.path.starts_with(&spec.path));
    let root = match spec.path.find(names::WILDCARDS).filter(|_| !is_literal) {
        Some(wildcard) => spec.path[..wildcard].rsplit_once('/').map_or("", |(folder, _)| folder),
        None => &spec.path,
    };
    let mut disputed = Vec::new();
    let all = match rules {
        Some(spark::Rules::Spark) => spark::retain_read(&found, spec, root, declared)?,
        Some(rules) => {
            disputed = spark::check_read_alike(&found, spec, root, declared)?;
            if rules == spark::Rules::Both && !disputed.is_empty() {
                return Err(spec.invalid(RULES_DIFFER));
            }
            found
        }
        None => found,
    };
    let found = Vec::from_iter(all.representatives());
    let format = found.first().map_or(stated.unwrap_or(InputFormat::Parquet), |found| found.format);
    let other = found.iter().find(|other| other.format != format);
    if let Some(refusal) = found.iter().find_map(|found| found.refusal.clone())
        && (other.is_some() || found.iter().all(|found| found.refusal.is_some()))
    {
        return Err(refusal);
    }
    if let Some(other) = other {
        return Err(Failure::invalid(format!(
            "{} mixes {format} and {}, such as {} and {}: pick one with a glob",
            spec.path,
            other.format,
            found[0].file.name(),
            other.file.name()
        )));
    }
    let mut unfinished = HashMap::new();
    for ListedFile { file, path, refusal, .. } in &found {
        let Some(refusal) = refusal.clone() else { continue };
        let below_root = path.strip_prefix(root).and_then(|it| it.rsplit_once('/'));
        if !below_root.is_some_and(|(folders, _)| folders.contains('=')) {
            return Err(refusal);
        }
        unfinished.insert(file.name(), refusal);
    }
    let paths = found.iter().map(|found| found.path.as_str());
    let mut folder_columns = match found.first().filter(|_| follows_spark) {
        Some(first) => folder_columns_of_spark(spark::given_levels(spec, root, &first.path), paths),
        None => folder_columns(root, paths),
    };
    folder_columns.iter_mut().for_each(|it| it.is_disputed = disputed.contains(&it.name));
    let files = all.into_list();
    Ok(Listing {
        format,
        unfinished,
        partition_fields: Vec::new(),
        folder_columns,
        files,
        are_values_listed: false,
        declared: None,
        declaration_digest: 0,
        follows_spark,
    })
}

//! Reads the manifests of a snapshot.

use std::collections::HashMap;
use std::fmt::Display;

use arrow::array::ArrayRef;
use arrow::datatypes::Schema;
use iceberg::spec::{
    DataFileFormat, FormatVersion, ManifestContentType, ManifestFile, ManifestList, PartitionSpec,
    PartitionSpecRef, Snapshot, SnapshotRef, TableMetadata,
};
use tidewater_datasource::{AllowedPaths, FileStatistics, parallel_map_with};
use tidewater_types::{Failure, InputFile};

use super::manifest_file::{ContentFile, live_entries, written_schema};
use super::schema::IcebergColumns;
use crate::storage;

/// A decoded manifest is many times as large as its file, so only this many bytes of them are read at once.
const MAX_CONCURRENT_BYTES: i64 = 16 << 20;

#[derive(Debug)]
pub(super) struct Manifests {
    pub files: Vec<ManifestFile>,
    specs: HashMap<i32, PartitionSpecRef>,
    pub columns: IcebergColumns,
    pub allowed: AllowedPaths,
}

/// A data file or a delete file that is part of the snapshot.
pub(super) struct LiveFile<'a> {
    pub file: ContentFile,
    pub spec: &'a PartitionSpec,
    /// A delete applies only to data that is not newer than it.
    pub sequence_number: i64,
}

impl Manifests {
    pub fn of(
        allowed: &AllowedPaths,
        snapshot: Option<&SnapshotRef>,
        metadata: &TableMetadata,
        columns: IcebergColumns,
    ) -> Result<Self, Failure> {
        let specs = metadata.partition_specs_iter().map(|spec| (spec.spec_id(), spec.clone())).collect();
        let Some(snapshot) = snapshot else {
            return Ok(Self { files: Vec::new(), specs, columns, allowed: allowed.clone() });
        };
        let files = read_list(allowed, snapshot, metadata)?;
        check_complete(allowed, snapshot, &files, metadata)?;
        Ok(Self { files, specs, columns, allowed: allowed.clone() })
    }

    /// Calls `map` concurrently for the entries of the manifests of one kind, and passes its results to `consume`.
    pub fn map_entries<T: Send>(
        &self,
        content: ManifestContentType,
        map: impl Fn(LiveFile) -> Result<Option<T>, Failure> + Sync,
        mut consume: impl FnMut(T),
    ) -> Result<(), Failure> {
        let mut manifests = self.files.iter().filter(|manifest| manifest.content == content).peekable();
        while manifests.peek().is_some() {
            let mut bytes = 0;
            let batch = Vec::from_iter(std::iter::from_fn(|| {
                let next = manifests.next_if(|_| bytes < MAX_CONCURRENT_BYTES)?;
                bytes = next.manifest_length.saturating_add(bytes);
                Some(next)
            }));
            let mapped = parallel_map_with(&batch, || (), |manifest, ()| self.map_manifest(manifest, &map))?;
            mapped.into_iter().flatten().for_each(&mut consume);
        }
        Ok(())
    }

    /// Calls `map` with the schema that the table had when each manifest of live data files was written.
    pub fn map_written_schemas<T: Send>(
        &self,
        map: impl Fn(&iceberg::spec::Schema) -> T + Sync,
    ) -> Result<Vec<T>, Failure> {
        let live = self.files.iter().filter(|it| it.has_added_files() || it.has_existing_files());
        let data = live.filter(|it| it.content == ManifestContentType::Data);
        let read = |location: &&String, (): &mut ()| {
            let schema = written_schema(&storage::read(&self.allowed, location, None)?);
            Ok::<_, Failure>(schema.map_err(|error| unreadable(location, error))?.as_ref().map(&map))
        };
        let mapped = parallel_map_with(&Vec::from_iter(data.map(|it| &it.manifest_path)), || (), read)?;
        Ok(mapped.into_iter().flatten().collect())
    }

    fn map_manifest<T>(
        &self,
        listed: &ManifestFile,
        map: impl Fn(LiveFile) -> Result<Option<T>, Failure>,
    ) -> Result<Vec<T>, Failure> {
        let location = &listed.manifest_path;
        if listed.key_metadata.is_some() {
            return Err(encrypted(location));
        }
        let spec = self.specs.get(&listed.partition_spec_id);
        let spec = spec.ok_or_else(|| unreadable(location, "the table does not have its partition spec"))?;
        let entries = live_entries(&storage::read(&self.allowed, location, None)?, spec, listed)
            .map_err(|error| unreadable(location, error))?;
        // An Avro file that is cut after a block is still valid. Its listed length is stale if its paths were rewritten.
        let counts = [listed.added_files_count, listed.existing_files_count];
        let expected: u64 = counts.into_iter().flatten().map(u64::from).sum();
        if (entries.len() as u64) < expected {
            let found = entries.len();
            return Err(unreadable(
                location,
                format!("it has only {found} of its {expected} files, so it may be truncated"),
            ));
        }
        let files = entries.into_iter().map(|entry| LiveFile {
            file: entry.file,
            spec,
            sequence_number: entry.sequence_number,
        });
        files.filter_map(|file| map(file).transpose()).collect()
    }
}

pub(super) fn read_list(
    allowed: &AllowedPaths,
    snapshot: &Snapshot,
    metadata: &TableMetadata,
) -> Result<Vec<ManifestFile>, Failure> {
    let location = snapshot.manifest_list();
    if snapshot.encryption_key_id().is_some() {
        return Err(encrypted(location));
    }
    let list = parse_list(&storage::read(allowed, location, None)?, metadata.format_version());
    Ok(list.map_err(|error| unreadable(location, error))?.consume_entries().into_iter().collect())
}

/// Returns the sequence number of the snapshot that a stray manifest list was written for, unless that added no manifest. The file may
/// be gone, or be anything.
pub(super) fn latest_sequence_number(
    allowed: &AllowedPaths,
    location: &str,
    metadata: &TableMetadata,
) -> Result<Option<i64>, Failure> {
    let stored = storage::read_if_exists(allowed, location, None)?;
    let list = stored.and_then(|it| parse_list(&it, metadata.format_version()).ok());
    Ok(list.and_then(|it| it.entries().iter().map(|manifest| manifest.sequence_number).max()))
}

/// Refuses a manifest list that has fewer files than its snapshot's summary, as one has that is cut after an Avro block.
///
/// A writer computes the summary from the parent's, so one that was miscounted once stays wrong by the same number.
/// Iceberg's Java library miscounts when it deletes a file that was listed twice, and says how often it did.
fn check_complete(
    allowed: &AllowedPaths,
    snapshot: &Snapshot,
    list: &[ManifestFile],
    metadata: &TableMetadata,
) -> Result<(), Failure> {
    let duplicates = snapshot.summary().additional_properties.get("deleted-duplicate-files");
    let duplicates = duplicates.and_then(|count| count.parse().ok()).unwrap_or(0);
    for content in [ManifestContentType::Data, ManifestContentType::Deletes] {
        let missing = missing_files(snapshot, list, content).unwrap_or(0).saturating_sub(duplicates);
        if missing == 0 {
            continue;
        }
        let parent = snapshot.parent_snapshot_id().and_then(|id| metadata.snapshot_by_id(id));
        let inherited = match parent {
            Some(parent) => missing_files(parent, &read_list(allowed, parent, metadata)?, content),
            None => None,
        };
        if inherited.is_none_or(|inherited| inherited < missing) {
            return Err(Failure::data(format!(
                "the Iceberg manifest list {} lacks {missing} of the files that its snapshot counts, so it may be \
                 truncated",
                snapshot.manifest_list()
            )));
        }
    }
    Ok(())
}

/// Returns how many more files of one kind the summary counts than the list does. Both counts are optional.
fn missing_files(snapshot: &Snapshot, list: &[ManifestFile], content: ManifestContentType) -> Option<u64> {
    let total = match content {
        ManifestContentType::Data => "total-data-files",
        ManifestContentType::Deletes => "total-delete-files",
    };
    let total: u64 = snapshot.summary().additional_properties.get(total)?.parse().ok()?;
    let manifests = list.iter().filter(|manifest| manifest.content == content);
    let counts = manifests.flat_map(|manifest| [manifest.added_files_count, manifest.existing_files_count]);
    Some(total.saturating_sub(counts.map(|count| count.map(u64::from)).sum::<Option<u64>>()?))
}

/// The library's reader of version 1 loses the counts of files. That of version 2 reads such a list if it has them.
fn parse_list(bytes: &[u8], version: FormatVersion) -> iceberg::Result<ManifestList> {
    let parse = |version| ManifestList::parse_with_version(bytes, version);
    match version {
        FormatVersion::V1 => parse(FormatVersion::V2).or_else(|_| parse(version)),
        _ => parse(version),
    }
}

impl FileStatistics for Manifests {
    fn visit(
        &self,
        columns: &Schema,
        is_wanted: &(dyn Fn(&str) -> bool + Sync),
        visit: &mut dyn FnMut(&str, Vec<Option<ArrayRef>>),
    ) -> Result<(), Failure> {
        let find = |name: &String| self.columns.iter().find(|column| column.field.name() == name);
        let columns = Vec::from_iter(columns.fields().iter().map(|field| find(field.name())));
        let bounds = |entry: LiveFile| {
            let name = storage::normalize(&entry.file.path)?;
            Ok(is_wanted(&name)
                .then(|| (name, columns.iter().map(|it| (*it)?.bounds(&entry.file)).collect())))
        };
        self.map_entries(ManifestContentType::Data, bounds, |(name, bounds): (String, _)| {
            visit(&name, bounds)
        })
    }

    fn hidden_partitions(&self) -> Result<HashMap<String, String>, Failure> {
        let describe = |entry: LiveFile| {
            let partition = format!("{} {:?}", entry.spec.spec_id(), entry.file.partition);
            Ok(Some((storage::normalize(&entry.file.path)?, partition)))
        };
        let mut partitions = HashMap::new();
        self.map_entries(ManifestContentType::Data, describe, |it| partitions.extend([it]))?;
        Ok(partitions)
    }
}

/// Returns a data or delete file, and refuses one that is not plain Parquet.
pub(super) fn parquet_file(file: &ContentFile) -> Result<InputFile, Failure> {
    let location = &file.path;
    match file.format {
        _ if file.is_encrypted => Err(encrypted(location)),
        DataFileFormat::Parquet => storage::data_file(location, file.size),
        format => Err(Failure::invalid(format!(
            "{location} is in the {format} format, which is not supported: rewrite the table's files as Parquet"
        ))),
    }
}

fn encrypted(location: &str) -> Failure {
    Failure::invalid(format!("{location} is encrypted, and Iceberg's encryption is not supported"))
}

fn unreadable(location: &str, error: impl Display) -> Failure {
    Failure::data(format!("{location} is not a valid Iceberg manifest: {error}"))
}

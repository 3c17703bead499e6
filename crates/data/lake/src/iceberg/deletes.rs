//! Finds the deletes that apply to each data file, by the rules of the specification's section "Scan Planning".

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use bytes::Bytes;
use iceberg::spec::{DataContentType, DataFileFormat, ManifestContentType, PrimitiveLiteral};
use roaring::RoaringTreemap;
use tidewater_datasource::{
    AllowedPaths, EqualityDeletes, FileOpener, InputTable, PathOpener, RowDeletes, cast_to_schema,
    encode_schema, parallel_map_with, scan_file,
};
use tidewater_types::{Failure, InputFile, InputFormat, TaskError};

use super::manifest_file::{ContentFile, Partition};
use super::manifests::{LiveFile, Manifests, parquet_file};
use super::schema::IcebergColumns;
use crate::storage;

/// The memory of each scan that the client makes while it opens a table.
pub(super) const SCAN_BYTES: usize = 8 << 20;
const DELETION_VECTOR_MAGIC: [u8; 4] = [0xD1, 0xD3, 0x39, 0x64];

#[derive(Default)]
pub(super) struct DeleteIndex {
    /// By the path of the data file, as its manifest writes it.
    positions: HashMap<String, Vec<PositionDeletes>>,
    /// By partition spec and partition. Those of an unpartitioned spec have no key, and apply to every partition.
    equality: HashMap<Option<(i32, Partition)>, Vec<EqualityFile>>,
}

struct PositionDeletes {
    sequence_number: i64,
    rows: RoaringTreemap,
}

struct EqualityFile {
    sequence_number: i64,
    field_ids: Vec<i32>,
    file: InputFile,
}

impl DeleteIndex {
    pub fn read(manifests: &Manifests, open: &Arc<dyn FileOpener>) -> Result<Self, Failure> {
        let mut files = Vec::new();
        let own = |entry: LiveFile| {
            let partition = (!entry.spec.is_unpartitioned()).then(|| partition_key(&entry));
            Ok(Some((entry.file, partition, entry.sequence_number)))
        };
        manifests.map_entries(ManifestContentType::Deletes, own, |file| files.push(file))?;
        let (equality, by_position): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|(file, ..)| file.content == DataContentType::EqualityDeletes);

        let mut index = Self::default();
        for (file, partition, sequence_number) in equality {
            let field_ids = file.equality_ids.clone();
            let file = EqualityFile { sequence_number, field_ids, file: parquet_file(&file)? };
            index.equality.entry(partition).or_default().push(file);
        }
        let positions = parallel_map_with(
            &by_position,
            || (),
            |(file, ..), ()| match file.format {
                DataFileFormat::Puffin => {
                    read_deletion_vector(&manifests.allowed, file).map(|vector| HashMap::from([vector]))
                }
                _ => read_position_deletes(parquet_file(file)?, open),
            },
        );
        for (&(_, _, sequence_number), by_path) in by_position.iter().zip(positions?) {
            for (path, rows) in by_path {
                index.positions.entry(path).or_default().push(PositionDeletes { sequence_number, rows });
            }
        }
        Ok(index)
    }

    /// Returns a data file's [`InputFile::deletes`].
    pub fn for_file(&self, data: &LiveFile, columns: &IcebergColumns) -> Result<Bytes, Failure> {
        // A deletion vector includes all earlier position deletes, so their union is right with or without one.
        let positions = self.positions.get(&data.file.path).into_iter().flatten();
        let positions = positions.filter(|deletes| deletes.sequence_number >= data.sequence_number);
        let positions = positions.fold(RoaringTreemap::new(), |all, deletes| all | &deletes.rows);

        let mut by_key: BTreeMap<&[i32], Vec<InputFile>> = BTreeMap::new();
        let partitions = [None, Some(partition_key(data))];
        for deletes in partitions.iter().filter_map(|partition| self.equality.get(partition)).flatten() {
            if deletes.sequence_number > data.sequence_number {
                by_key.entry(&deletes.field_ids).or_default().push(deletes.file.clone());
            }
        }
        let equality = by_key.into_iter().map(|(field_ids, files)| {
            let key: Option<Vec<Field>> =
                field_ids.iter().map(|&id| Some(columns.by_id(id)?.field.clone())).collect();
            let key = key.filter(|key| !key.is_empty()).ok_or_else(|| {
                let name = files[0].name();
                Failure::invalid(format!(
                    "{name} has equality deletes on a dropped column, which are not supported"
                ))
            })?;
            let mut defaulted =
                columns.iter().filter(|it| it.has_initial_default && field_ids.contains(&it.id));
            if let Some(column) = defaulted.find(|column| !column.has_statistics_in(&data.file)) {
                return Err(Failure::invalid(format!(
                    "{} has equality deletes on column \"{}\", whose initial default value is not supported",
                    files[0].name(),
                    column.field.name()
                )));
            }
            Ok(EqualityDeletes { key_schema: encode_schema(&Schema::new(key)), files })
        });
        Ok(RowDeletes::encode(positions, equality.collect::<Result<_, Failure>>()?))
    }
}

/// The normalized locations of a snapshot's delete files, by whether they apply to any of its data files.
#[derive(Default)]
pub(super) struct DeleteFiles {
    pub used: BTreeSet<String>,
    pub unused: BTreeSet<String>,
}

impl DeleteFiles {
    /// Leaves out the data files whose normalized location `is_removed`.
    pub fn of(manifests: &Manifests, is_removed: impl Fn(&str) -> bool + Sync) -> Result<Self, Failure> {
        let mut deletes = Vec::new();
        let describe = |entry: LiveFile| {
            let partition = (!entry.spec.is_unpartitioned()).then(|| partition_key(&entry));
            Ok(Some((entry.file, partition, entry.sequence_number)))
        };
        manifests.map_entries(ManifestContentType::Deletes, describe, |it| deletes.push(it))?;
        if deletes.is_empty() {
            return Ok(Self::default());
        }
        let mut sequence_numbers = HashMap::new();
        // By partition, and for the whole table.
        let mut oldest = HashMap::<_, i64>::new();
        let describe = |entry: LiveFile| {
            let name = storage::normalize(&entry.file.path)?;
            Ok((!is_removed(&name)).then(|| (name, partition_key(&entry), entry.sequence_number)))
        };
        manifests.map_entries(ManifestContentType::Data, describe, |(name, partition, number)| {
            sequence_numbers.insert(name, number);
            for key in [None, Some(partition)] {
                oldest.entry(key).and_modify(|it| *it = number.min(*it)).or_insert(number);
            }
        })?;
        let open = manifests.allowed.clone().wrap(Arc::new(PathOpener));
        let is_used = |(file, partition, number): &(ContentFile, Option<(i32, Partition)>, i64),
                       (): &mut ()| {
            if file.content == DataContentType::EqualityDeletes {
                return Ok(oldest.get(partition).is_some_and(|it| it < number));
            }
            let targets = match &file.referenced_data_file {
                Some(target) => vec![target.clone()],
                None if file.format != DataFileFormat::Parquet => {
                    return Ok(oldest.get(&None).is_some_and(|it| it <= number));
                }
                None => read_position_deletes(parquet_file(file)?, &open)?.into_keys().collect(),
            };
            let targets =
                targets.iter().map(|it| storage::normalize(it)).collect::<Result<Vec<_>, Failure>>()?;
            Ok::<_, Failure>(targets.iter().any(|it| sequence_numbers.get(it).is_some_and(|it| it <= number)))
        };
        let mut files = Self::default();
        for ((file, ..), is_used) in deletes.iter().zip(parallel_map_with(&deletes, || (), is_used)?) {
            if is_used { &mut files.used } else { &mut files.unused }.insert(storage::normalize(&file.path)?);
        }
        files.unused = &files.unused - &files.used;
        Ok(files)
    }
}

/// Identifies a file's partition. Each manifest has its values in the types of its own time, so they are promoted to
/// the widest. Floats are compared by their bits, as the specification says, with all NaNs alike.
fn partition_key(entry: &LiveFile) -> (i32, Partition) {
    let bits = |value: f64| {
        PrimitiveLiteral::UInt128(if value.is_nan() { f64::NAN } else { value }.to_bits().into())
    };
    let promote = |value: &PrimitiveLiteral| match *value {
        PrimitiveLiteral::Int(value) => PrimitiveLiteral::Long(value.into()),
        PrimitiveLiteral::Float(value) => bits(value.0.into()),
        PrimitiveLiteral::Double(value) => bits(value.0),
        _ => value.clone(),
    };
    (entry.spec.spec_id(), entry.file.partition.iter().map(|value| value.as_ref().map(promote)).collect())
}

/// Returns the deleted positions by the path of their data file.
fn read_position_deletes(
    file: InputFile,
    open: &Arc<dyn FileOpener>,
) -> Result<HashMap<String, RoaringTreemap>, Failure> {
    let name = file.name();
    let invalid = || Failure::data(format!("{name} is not a valid file of position deletes"));
    let fields =
        vec![Field::new("file_path", DataType::Utf8, true), Field::new("pos", DataType::Int64, true)];
    let table = InputTable::new(InputFormat::Parquet, Vec::new(), Schema::new(fields).into());
    let mut by_path: HashMap<String, RoaringTreemap> = HashMap::new();
    for batch in scan_file(&table, file, SCAN_BYTES, open.clone()) {
        let batch = cast_to_schema(&batch.map_err(TaskError::into_client_failure)?, &table.schema)?;
        let rows = batch.column(0).as_string::<i32>().iter().zip(batch.column(1).as_primitive::<Int64Type>());
        let rows = Vec::from_iter(rows);
        for same_path in rows.chunk_by(|one, next| one.0 == next.0) {
            let positions = by_path.entry(same_path[0].0.ok_or_else(invalid)?.into()).or_default();
            for (_, position) in same_path {
                positions.insert(position.and_then(|it| it.try_into().ok()).ok_or_else(invalid)?);
            }
        }
    }
    Ok(by_path)
}

/// Reads a `deletion-vector-v1` blob of a Puffin file: a length, a magic number, a Roaring bitmap and a CRC-32.
fn read_deletion_vector(
    allowed: &AllowedPaths,
    file: &ContentFile,
) -> Result<(String, RoaringTreemap), Failure> {
    let invalid = || Failure::data(format!("{} has an invalid deletion vector", file.path));
    let (offset, size) = file.content_offset.zip(file.content_size).ok_or_else(invalid)?;
    let blob = storage::read(allowed, &file.path, Some(offset as u64..offset.saturating_add(size) as u64))?;
    let decode = || {
        let (length, rest) = blob.split_first_chunk()?;
        let (body, checksum) = rest.split_last_chunk()?;
        let is_intact = u32::from_be_bytes(*length) as usize == body.len()
            && u32::from_be_bytes(*checksum) == crc32fast::hash(body);
        let bitmap = body.strip_prefix(&DELETION_VECTOR_MAGIC).filter(|_| is_intact)?;
        file.referenced_data_file.clone().zip(RoaringTreemap::deserialize_from(bitmap).ok())
    };
    decode().ok_or_else(invalid)
}

//! Writes the manifests and the manifest list of a new snapshot.
//!
//! The added files get a manifest of their own. Only the manifests that list a removed file are written again. A delete file
//! applies to none of the new files, whose sequence number is higher. It goes with the last data file that it applies to, since it
//! holds values of the deleted rows.

use std::collections::{BTreeSet, HashMap};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use futures::executor::block_on;
use iceberg::io::FileIO;
use iceberg::spec::{
    DataContentType, DataFileBuilder, DataFileFormat, Datum, Literal, ManifestContentType, ManifestFile,
    ManifestListWriter, ManifestWriterBuilder, PartitionSpec, PrimitiveType, SnapshotRef, Struct,
    TableMetadata, Transform,
};
use serde_json::{Value, json};
use tidewater_datasource::{AllowedPaths, parallel_map_with};
use tidewater_types::{Failure, TableOperation};

use super::deletes::DeleteFiles;
use super::manifest_file::without_files;
use super::manifests::Manifests;
use crate::{FileSwap, storage};

/// In a manifest, it stands for the sequence number of the snapshot.
const INHERITED: i64 = -1;

pub(super) struct NewSnapshot<'a> {
    table: &'a TableMetadata,
    /// The snapshot whose files it starts from.
    parent: Option<&'a SnapshotRef>,
    metadata_location: String,
    /// It is a part of the name of each file, in the pattern that some catalogs insist on.
    uuid: String,
    allowed: &'a AllowedPaths,
    id: i64,
    sequence_number: i64,
}

impl<'a> NewSnapshot<'a> {
    pub fn new(
        table: &'a TableMetadata,
        parent: Option<&'a SnapshotRef>,
        metadata_location: String,
        uuid: String,
        allowed: &'a AllowedPaths,
    ) -> Self {
        Self {
            table,
            parent,
            metadata_location,
            uuid,
            allowed,
            id: rand::random_range(1..i64::MAX),
            sequence_number: table.next_sequence_number(),
        }
    }

    /// Returns the snapshot as a catalog takes it. `current` has the parent's manifests.
    pub fn write(&self, current: Manifests, swap: &FileSwap, data_location: &str) -> Result<Value, Failure> {
        let mut manifests = self.remove_files(current, swap)?;
        let memory = FileIO::new_with_memory();
        let store = |location: &str| {
            let bytes = block_on(async { memory.new_input(location)?.read().await }).map_err(failed)?;
            storage::create(location, &bytes)
        };
        if !swap.added.is_empty() {
            manifests.insert(0, self.add_files(swap, data_location, &memory).map_err(failed)?);
            store(&manifests[0].manifest_path)?;
        }
        let list = format!("{}/snap-{}-1-{}.avro", self.metadata_location, self.id, self.uuid);
        let parent = self.parent.map(|it| it.snapshot_id());
        let written = block_on(async {
            let mut writer = ManifestListWriter::v2(
                memory.new_output(&list)?.writer().await?,
                self.id,
                parent,
                self.sequence_number,
            );
            writer.add_manifests(manifests.iter().cloned())?;
            writer.close().await
        });
        written.map_err(failed).and_then(|_| store(&list))?;
        // A table whose history runs backwards is refused.
        let now_ms = crate::description::now_ms().max(self.table.last_updated_ms());
        let mut snapshot = json!({
            "snapshot-id": self.id,
            "sequence-number": self.sequence_number,
            "timestamp-ms": now_ms,
            "manifest-list": list,
            "schema-id": self.table.current_schema_id(),
            "summary": self.summary(swap, &manifests),
        });
        if let Some(parent) = parent {
            snapshot["parent-snapshot-id"] = parent.into();
        }
        Ok(snapshot)
    }

    fn manifest_location(&self, number: usize) -> String {
        format!("{}/{}-m{number}.avro", self.metadata_location, self.uuid)
    }

    /// Returns the parent's manifests, without the removed files.
    fn remove_files(&self, current: Manifests, swap: &FileSwap) -> Result<Vec<ManifestFile>, Failure> {
        let unused = match swap.removed.is_empty() && swap.intent.operation != TableOperation::Optimize {
            true => BTreeSet::new(),
            false => DeleteFiles::of(&current, |name| swap.removed.contains(name))?.unused,
        };
        let removed = |manifest: &ManifestFile| match manifest.content {
            ManifestContentType::Data => &swap.removed,
            ManifestContentType::Deletes => &unused,
        };
        let live = Vec::from_iter(
            (1..).zip(current.files.into_iter().filter(|it| it.has_added_files() || it.has_existing_files())),
        );
        let kept = parallel_map_with(
            &live,
            || (),
            |(number, manifest), ()| self.remove_from(manifest, *number, removed(manifest)),
        )?;
        let rewritten = kept
            .iter()
            .filter(|it| it.added_snapshot_id == self.id && it.content == ManifestContentType::Data);
        if rewritten.filter_map(|manifest| manifest.deleted_files_count).sum::<u32>() as usize
            != swap.removed.len()
        {
            return Err(Failure::data(
                "the Iceberg table no longer has a file that this statement has rewritten",
            ));
        }
        Ok(kept)
    }

    fn remove_from(
        &self,
        listed: &ManifestFile,
        number: usize,
        removed: &BTreeSet<String>,
    ) -> Result<ManifestFile, Failure> {
        if removed.is_empty() {
            return Ok(listed.clone());
        }
        let invalid = |why: &dyn std::fmt::Display| {
            Failure::data(format!("{} cannot be rewritten: {why}", listed.manifest_path))
        };
        let spec = self
            .table
            .partition_spec_by_id(listed.partition_spec_id)
            .ok_or_else(|| invalid(&"it has no partition spec"))?;
        let is_removed = |path: &str| storage::normalize(path).is_ok_and(|name| removed.contains(&name));
        let old = storage::read(self.allowed, &listed.manifest_path, None)?;
        let Some(new) =
            without_files(&old, spec, listed, self.id, is_removed).map_err(|error| invalid(&error))?
        else {
            return Ok(listed.clone());
        };
        storage::create(&self.manifest_location(number), &new.bytes)?;
        Ok(ManifestFile {
            manifest_path: self.manifest_location(number),
            manifest_length: new.bytes.len() as i64,
            added_snapshot_id: self.id,
            sequence_number: self.sequence_number,
            added_files_count: Some(0),
            added_rows_count: Some(0),
            existing_files_count: Some(new.kept.files),
            existing_rows_count: Some(new.kept.rows),
            deleted_files_count: Some(new.removed.files),
            deleted_rows_count: Some(new.removed.rows),
            ..listed.clone()
        })
    }

    fn add_files(
        &self,
        swap: &FileSwap,
        data_location: &str,
        memory: &FileIO,
    ) -> iceberg::Result<ManifestFile> {
        let spec = with_avro_names(self.table.default_partition_spec())?;
        let schema = self.table.current_schema();
        let output = memory.new_output(self.manifest_location(0))?;
        let mut writer =
            ManifestWriterBuilder::new(output, Some(self.id), schema.clone(), spec.clone()).build_v2_data();
        let partition_type = spec.partition_type(schema)?;
        for (position, file) in swap.added.iter().enumerate() {
            let mut texts = file.partition.iter();
            let values = spec.fields().iter().zip(partition_type.fields()).map(|(partition, field)| {
                let text =
                    if partition.transform == Transform::Void { None } else { texts.next()?.as_ref() }?;
                Some(partition_value(text, field.field_type.as_primitive_type()?))
            });
            let mut builder = DataFileBuilder::default();
            builder
                .content(DataContentType::Data)
                .file_path(format!("{data_location}/{}", file.path))
                .file_format(DataFileFormat::Parquet)
                .partition(Struct::from_iter(values))
                .partition_spec_id(spec.spec_id())
                .sort_order_id(0)
                .record_count(file.rows)
                .file_size_in_bytes(file.size);
            self.add_metrics(&mut builder, swap, position);
            writer.add_file(builder.build().expect("it has every field"), INHERITED)?;
        }
        block_on(writer.write_manifest_file())
    }

    fn add_metrics(&self, builder: &mut DataFileBuilder, swap: &FileSwap, file: usize) {
        let mut null_counts = HashMap::new();
        let mut minima = HashMap::new();
        let mut maxima = HashMap::new();
        let setting = |name: &str| self.table.properties().get(&format!("write.metadata.metrics.{name}"));
        for column in &swap.statistics.0 {
            let name = column.field.name();
            let mode =
                setting(&format!("column.{name}")).or(setting("default")).map(|mode| mode.to_lowercase());
            let field = self.table.current_schema().as_struct().field_by_name(name);
            let Some(field) = field.filter(|_| mode.as_deref() != Some("none")) else { continue };
            let nulls = column.null_counts.as_primitive::<Int64Type>();
            null_counts.extend(nulls.is_valid(file).then(|| (field.id, nulls.value(file) as u64)));
            let has_bounds = |kind: &&PrimitiveType| match mode.as_deref() {
                Some("counts") => false,
                // Readers then take bounds for values, and a footer cuts a long string short.
                Some("full") => **kind != PrimitiveType::String,
                _ => true,
            };
            if let Some(kind) = field.field_type.as_primitive_type().filter(has_bounds) {
                minima.extend(bound(&column.minima, file, kind).map(|value| (field.id, value)));
                maxima.extend(bound(&column.maxima, file, kind).map(|value| (field.id, value)));
            }
        }
        let value_counts = null_counts.keys().map(|&id| (id, swap.added[file].rows)).collect();
        builder
            .value_counts(value_counts)
            .null_value_counts(null_counts)
            .lower_bounds(minima)
            .upper_bounds(maxima);
    }

    fn summary(&self, swap: &FileSwap, manifests: &[ManifestFile]) -> Value {
        let sum = |content, count: &dyn Fn(&ManifestFile) -> Option<u64>| {
            manifests.iter().filter(|it| it.content == content).filter_map(count).sum::<u64>().to_string()
        };
        let files = |it: &ManifestFile| Some(u64::from(it.added_files_count? + it.existing_files_count?));
        let operation = match (swap.removed.is_empty(), swap.added.is_empty()) {
            _ if swap.intent.operation == TableOperation::Optimize => "replace",
            _ if swap.intent.operation == TableOperation::Replace => "overwrite",
            (true, _) => "append",
            (false, true) => "delete",
            (false, false) => "overwrite",
        };
        json!({
            "operation": operation,
            "engine-name": "Tidewater",
            "added-data-files": swap.added.len().to_string(),
            "added-records": swap.added.iter().map(|file| file.rows).sum::<u64>().to_string(),
            "added-files-size": swap.added.iter().map(|file| file.size).sum::<u64>().to_string(),
            "deleted-data-files": swap.removed.len().to_string(),
            "deleted-records": sum(ManifestContentType::Data, &|it| it.deleted_rows_count.filter(|_| it.added_snapshot_id == self.id)),
            "total-records": sum(ManifestContentType::Data, &|it| Some(it.added_rows_count? + it.existing_rows_count?)),
            "total-data-files": sum(ManifestContentType::Data, &files),
            "total-delete-files": sum(ManifestContentType::Deletes, &files),
        })
    }
}

/// The library names the fields of Avro's records as the spec does, and Avro allows few characters. Readers go by the ids.
fn with_avro_names(spec: &PartitionSpec) -> serde_json::Result<PartitionSpec> {
    let mut spec = json!(spec);
    for field in spec["fields"].as_array_mut().into_iter().flatten() {
        let name = field["name"].as_str().unwrap_or_default();
        if name.starts_with(|it: char| it.is_ascii_digit())
            || name.contains(|it: char| !it.is_ascii_alphanumeric() && it != '_')
        {
            field["name"] = format!("partition_{}", field["field-id"]).into();
        }
    }
    serde_json::from_value(spec)
}

/// Parses the text of a [computed](tidewater_export::computed_column) value.
fn partition_value(text: &str, kind: &PrimitiveType) -> Literal {
    let number = || text.parse::<i128>().expect("an export wrote the number");
    match kind {
        PrimitiveType::String => Literal::string(text),
        PrimitiveType::Boolean => Literal::bool(text == "true"),
        PrimitiveType::Decimal { .. } => Literal::decimal(number()),
        PrimitiveType::Int | PrimitiveType::Date => Literal::int(number() as i32),
        _ => Literal::long(number() as i64),
    }
}

fn bound(bounds: &ArrayRef, file: usize, kind: &PrimitiveType) -> Option<Datum> {
    let value = bounds.is_valid(file).then(|| bounds.slice(file, 1))?;
    let bytes = match value.data_type() {
        DataType::Boolean => vec![value.as_boolean().value(0).into()],
        DataType::Utf8 => value.as_string::<i32>().value(0).into(),
        DataType::Decimal128(..) => value.as_primitive::<Decimal128Type>().value(0).to_be_bytes().into(),
        other => cast(&value, &DataType::Int64).ok()?.as_primitive::<Int64Type>().value(0).to_le_bytes()
            [..other.primitive_width()?]
            .to_vec(),
    };
    Datum::try_from_bytes(&bytes, kind.clone()).ok()
}

fn failed(error: iceberg::Error) -> Failure {
    Failure::data(format!("the manifests of the Iceberg table cannot be written: {error}"))
}

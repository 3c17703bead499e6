//! Resolves a snapshot of an Iceberg table to its files, following the
//! [table specification](https://iceberg.apache.org/spec/), versions 1 to 3.
//!
//! The `iceberg` crate parses the metadata and the manifest list. Its reader of manifests is not used, because it finds
//! partition fields by name, and neither is its scan planning, which does not pass on the files' bounds.
//! Its transactions can only append, so `write` makes the commits, and `rest` talks to the catalog.

mod abandoned_files;
mod catalog;
mod current_version;
mod deletes;
mod former_tables;
mod kept_ids;
mod lost_references;
mod manifest_file;
mod manifests;
mod metadata_file;
mod name_mapping;
mod new_snapshot;
mod other_entries;
mod past_definition;
mod redefine;
mod rest;
mod rest_catalog;
mod retyped;
mod schema;
mod vacuum;
mod versions;
mod write;
mod written_schema;

use std::sync::Arc;

use iceberg::spec::{
    DataContentType, MAIN_BRANCH, ManifestContentType, TableMetadata, TableMetadataRef, Transform,
};
use tidewater_datasource::{
    AllowedPaths, DeferredChecks, FileOpener, InputTable, LakeVersion, LoggedStatistics, TableSpec,
    encode_partition_values,
};
use tidewater_types::{Failure, InputFile, InputFormat, Moment, TableDescription};

use self::deletes::DeleteIndex;
use self::manifests::{Manifests, parquet_file};
pub(crate) use self::metadata_file::{VERSION_HINT, has_metadata, is_metadata_file};
use self::past_definition::PastDefinition;
pub(crate) use self::rest::{RestCatalog, is_rest_catalog};
use self::schema::IcebergColumns;
pub(crate) use self::vacuum::IcebergVacuum;
pub(crate) use self::write::IcebergWriter;

pub(crate) fn open_table(
    mut spec: TableSpec,
    allowed: &AllowedPaths,
    open: &Arc<dyn FileOpener>,
) -> Result<InputTable, Failure> {
    let reference = spec.take("snapshot");
    let moment = crate::take_moment(&mut spec, reference)?;
    let reference =
        if let Some(Moment::Version(reference)) = &moment { Some(reference.as_str()) } else { None };
    let mut location = spec.clone();
    spec.take("catalog").inspect(|_| _ = spec.take("warehouse"));
    spec.finish("an Iceberg table")?;
    let metadata = load(&mut location, allowed, reference)?;
    let invalid = |error: iceberg::Error| spec.invalid(error.to_string());
    let (snapshot, schema) = match &moment {
        None => (metadata.current_snapshot(), metadata.current_schema().clone()),
        Some(moment) => {
            let snapshot = versions::snapshot_at(&metadata, moment)
                .map_err(|why| spec.invalid(format!("the Iceberg table {why}")))?;
            // A branch can still be written to, so it has the table's schema. A tag has that of its snapshot.
            match is_branch(&metadata, reference.unwrap_or_default())
                .map_err(|error| spec.invalid(error.to_string()))?
            {
                true => (Some(snapshot), metadata.current_schema().clone()),
                false => (Some(snapshot), snapshot.schema(&metadata).map_err(invalid)?),
            }
        }
    };
    let mut columns = IcebergColumns::new(&schema, &metadata).map_err(invalid)?;
    let mut unmapped = Vec::new();
    if let Some((snapshot, current)) = snapshot.zip(metadata.properties().get(schema::NAME_MAPPING))
        && schema.schema_id() != metadata.current_schema_id()
    {
        let past = PastDefinition::at_commit(&metadata, snapshot, allowed)?.and_then(|it| it.name_mapping);
        let moved = name_mapping::moved_back(current, past.as_deref(), &schema);
        if let Some((_, mapping)) = moved.map_err(|why| spec.invalid(format!("the Iceberg table {why}")))? {
            let then = IcebergColumns::mapped_by(&schema, Some(&mapping)).map_err(invalid)?;
            unmapped.extend(then.ids_mapped_otherwise(&columns).into_iter().filter(|_| past.is_none()));
            columns = then;
        }
    }
    let manifests = Manifests::of(allowed, snapshot, &metadata, columns)?;
    let files = list_files(&manifests, open)?;

    let columns = &manifests.columns;
    let mut table = InputTable::new(InputFormat::Parquet, files, columns.arrow_schema());
    let partition_fields = Vec::from_iter(metadata.partition_specs_iter().flat_map(|spec| spec.fields()));
    let is_partition =
        |id| partition_fields.iter().any(|it| it.source_id == id && it.transform == Transform::Identity);
    table.partition_columns.names =
        columns.iter().filter(|it| is_partition(it.id)).map(|it| it.field.name().clone()).collect();
    table.partition_columns.are_listed = true;
    table.options.has_declared_types = true;
    table.options.column_mapping = columns.iter().map(|column| column.mapping()).collect();
    table.options.snapshot = Some(match snapshot {
        Some(snapshot) => format!("snapshot {} of an Iceberg table", snapshot.snapshot_id()),
        None => "an empty Iceberg table".into(),
    });
    table.lake = Some(LakeVersion {
        uuid: metadata.uuid().to_string(),
        snapshot: snapshot.map(|it| it.snapshot_id()),
    });
    let misread = retyped::misread_ids(&metadata, &schema, &manifests)?;
    let refusal = |column: &schema::IcebergColumn| {
        let why = match column.has_initial_default {
            true => "has an initial default value, which is not supported",
            false if misread.contains(&column.id) => {
                "had another type when some of these files were written, as after a rollback of CREATE OR REPLACE: use RESTORE, \
                 which brings the old columns back too"
            }
            false if unmapped.contains(&column.id) => {
                "has since lost its name in imported files to another column, and the table's metadata no longer shows how that was then"
            }
            false => return None,
        };
        let name = column.field.name();
        Some((name.clone(), spec.invalid(format!("column \"{name}\" {why}"))))
    };
    table.checks = DeferredChecks::refusing(columns.iter().filter_map(refusal).collect()).into();
    table.statistics = Some(LoggedStatistics::new(manifests, open));
    Ok(table)
}

/// `reference` is the tag or the branch that will be looked up, if any.
fn load(
    spec: &mut TableSpec,
    allowed: &AllowedPaths,
    reference: Option<&str>,
) -> Result<TableMetadataRef, Failure> {
    match spec.take("catalog") {
        Some(uri) => catalog::load_table(allowed, &uri, spec.take("warehouse"), &spec.path, reference),
        None => {
            Ok(metadata_file::read(allowed, &current_version::find(allowed, &spec.path)?, reference)?.into())
        }
    }
}

pub(crate) fn describe(spec: &mut TableSpec, allowed: &AllowedPaths) -> Result<TableDescription, Failure> {
    Ok(redefine::description_of(&*load(spec, allowed, None)?))
}

pub(crate) fn history(
    spec: &mut TableSpec,
    allowed: &AllowedPaths,
    limit: usize,
) -> Result<Vec<crate::HistoryEntry>, Failure> {
    Ok(versions::history(&*load(spec, allowed, None)?, limit))
}

/// The library shows the kind of a reference only in the metadata's JSON.
fn is_branch(metadata: &TableMetadata, reference: &str) -> serde_json::Result<bool> {
    if reference == MAIN_BRANCH || metadata.snapshot_for_ref(reference).is_none() {
        return Ok(reference == MAIN_BRANCH);
    }
    Ok(serde_json::to_value(metadata)?["refs"][reference]["type"] == "branch")
}

fn list_files(manifests: &Manifests, open: &Arc<dyn FileOpener>) -> Result<Vec<InputFile>, Failure> {
    let deletes = DeleteIndex::read(manifests, open)?;
    let mut files = Vec::new();
    let file = |entry: manifests::LiveFile| {
        if entry.file.content != DataContentType::Data {
            return Err(Failure::data(format!("{} is listed as data, but holds deletes", entry.file.path)));
        }
        Ok(Some(InputFile {
            partition_values: encode_partition_values(&manifests.columns.partition_values(
                entry.spec,
                &entry.file,
                open,
            )?),
            deletes: deletes.for_file(&entry, &manifests.columns)?,
            ..parquet_file(&entry.file)?
        }))
    };
    manifests.map_entries(ManifestContentType::Data, file, |file| files.push(file))?;
    files.sort_by_cached_key(InputFile::name);
    // Iceberg leaves the result undefined if a snapshot lists a file twice.
    match files.windows(2).find(|pair| pair[0].location == pair[1].location) {
        Some(pair) => Err(Failure::data(format!("the Iceberg table lists {} twice", pair[0].name()))),
        None => Ok(files),
    }
}

//! Resolves a version of a Delta table to its files.
//!
//! The kernel replays the log, and refuses a table that needs a reader feature that it lacks. The features that are
//! left to an engine are handled here or by the scan: column mapping, deletion vectors and type widening.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::datatypes::{DataType, Field, Schema};
use delta_kernel::KernelError;
use delta_kernel::engine::arrow_conversion::TryIntoArrow;
use delta_kernel::scan::StatsOptions;
use delta_kernel::scan::state::{DvInfo, ScanFile};
use delta_kernel::schema::{self, PrimitiveType, StructType};
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::table_features::ColumnMappingMode;
use serde_json::Value;
use tidewater_datasource::{
    AllowedPaths, DECLARED_TYPE, DECLARED_TYPE_KEY, DeferredChecks, FileOpener, InputTable, LakeVersion,
    LoggedStatistics, RowDeletes, TableSpec, ambiguous_name, collated_columns, encode_partition_values,
    parallel_map_with,
};
use tidewater_nested::{list_of, map_of, struct_of, unsupported};
use tidewater_types::{ColumnMapping, Failure, InputFile, InputFormat};

use super::engine::DeltaEngine;
use super::local_times::{TimeOptions, in_utc};
use super::statistics::DeltaStatistics;
use crate::{storage, sum_type};

/// A top-level column, or a field of a struct.
struct DeltaColumn {
    field: Field,
    /// The names on its path in the data files and in the log.
    physical_path: Vec<String>,
}

/// If the table `must_be_uniform`, its folder has Iceberg metadata too, and the user has not chosen between them.
pub(crate) fn open_table(
    mut spec: TableSpec,
    allowed: &AllowedPaths,
    open: &Arc<dyn FileOpener>,
    must_be_uniform: bool,
) -> Result<InputTable, Failure> {
    let moment = crate::take_moment(&mut spec, None)?;
    let stated = spec.take_columns("types")?;
    let writer_zone = TimeOptions::take_from(&mut spec)?.writer_zone;
    spec.finish("a Delta table")?;
    let table = DeltaEngine::open(&spec.path, allowed)?;
    let snapshot = match &moment {
        Some(moment) => table.snapshot_at(table.version_at(moment)?)?,
        None => table.latest_snapshot()?.ok_or_else(|| spec.invalid("it has no Delta log"))?,
    };
    if table.is_dropped(&snapshot)? {
        return Err(
            spec.invalid("the table has been dropped. DESCRIBE HISTORY and RESTORE can bring it back")
        );
    }
    if must_be_uniform && !is_uniform(&snapshot) {
        return Err(spec.invalid(
            "it has both a Delta log and Iceberg metadata, and either may be out of date: choose one with \
             #format=delta or #format=iceberg",
        ));
    }
    table.check_settings(&snapshot, &[super::COLUMN_MAPPING_SETTING])?;
    let mode = snapshot.table_configuration().column_mapping_mode();
    let mut columns = Vec::new();
    flatten(&snapshot.schema(), mode, None, &mut columns).map_err(|error| table.failure(error))?;
    let partition_names = snapshot.table_configuration().logical_partition_columns();
    let is_partition =
        |column: &&DeltaColumn| partition_names.iter().any(|it| it.eq_ignore_ascii_case(column.field.name()));
    let partitions = Vec::from_iter(columns.iter().filter(is_partition));

    // A column with a dot in its name may have the name of a struct's field.
    let mut names = BTreeSet::new();
    let (fields, repeated): (Vec<_>, Vec<_>) =
        columns.iter().map(|column| column.field.clone()).partition(|it| names.insert(it.name().clone()));
    let schema = Schema::new(fields);
    table.put_back_restored(&snapshot)?;
    let mut doubts = AmbiguousPartitions::default();
    let files = list_files(&table, &snapshot, &partitions, writer_zone, &mut doubts)?;
    let mut input = InputTable::new(InputFormat::Parquet, files, schema.into());
    let refusal = |name: String| {
        let problem = match writer_zone {
            Some(_) => "that do not exist in its writer_zone",
            None => {
                "and the log does not say in which time zone they were written. State that zone after the path, as in \
                 PATH#writer_zone=UTC"
            }
        };
        let failure =
            spec.invalid(format!("the partition column \"{name}\" has timestamps with no offset {problem}"));
        (name, failure)
    };
    let escape_refusal = |name: String| {
        let failure = spec.invalid(format!(
            "the BINARY partition column \"{name}\" has values such as \\u0061, which may stand for that text or for \
             the bytes that it escapes: rewrite the table without this partitioning"
        ));
        (name, failure)
    };
    let ambiguous = repeated.iter().map(|it| (it.name().clone(), spec.invalid(ambiguous_name(it.name()))));
    let json = snapshot.table_configuration().metadata().schema_string();
    let mut collated = collated_columns(json.as_bytes(), &spec.path);
    for (name, data_type) in &stated {
        let accepted = collated.extract_if(.., |(column, _)| column.eq_ignore_ascii_case(name)).count();
        if accepted == 0 || *data_type != Some(DataType::Utf8) {
            let exception = "except to read a column with a collation as VARCHAR";
            return Err(
                spec.invalid(format!("the option types does not apply to a Delta table, {exception}"))
            );
        }
    }
    let escaped = doubts.escaped_bytes.into_iter().map(escape_refusal);
    let local = doubts.local_times.into_iter().map(refusal);
    input.checks =
        DeferredChecks::refusing(ambiguous.chain(collated).chain(escaped).chain(local).collect()).into();
    for column in snapshot.schema().fields() {
        if let Some(declared) = column.metadata().get(DECLARED_TYPE) {
            input.declare_type(column.name(), &declared.to_string());
        }
    }
    input.partition_columns.names = partitions.iter().map(|column| column.field.name().clone()).collect();
    input.partition_columns.are_listed = true;
    input.options.has_declared_types = true;
    input.options.ignores_case = true;
    input.options.snapshot = Some(format!("version {} of a Delta table", snapshot.version()));
    input.lake = Some(LakeVersion { uuid: uuid_of(&snapshot), snapshot: Some(snapshot.version() as i64) });
    if mode != ColumnMappingMode::None {
        let root = schema::DataType::Struct(Box::new(snapshot.schema().as_ref().clone()));
        add_mappings(&root, mode, ["", ""], &mut input.options.column_mapping);
    }
    let paths =
        columns.into_iter().map(|column| (column.field.name().clone(), column.physical_path)).collect();
    input.statistics = Some(LoggedStatistics::new(DeltaStatistics { table, snapshot, paths }, open));
    Ok(input)
}

pub(crate) fn history(
    spec: &TableSpec,
    allowed: &AllowedPaths,
    limit: usize,
) -> Result<Vec<crate::HistoryEntry>, Failure> {
    let table = DeltaEngine::open(&spec.path, allowed)?;
    table.latest_snapshot()?.ok_or_else(|| spec.invalid("it has no Delta log"))?;
    table.history(limit)
}

pub(super) fn uuid_of(snapshot: &SnapshotRef) -> String {
    snapshot.table_configuration().metadata().id().into()
}

/// Whether the table keeps a copy of its metadata for Iceberg's readers (UniForm).
fn is_uniform(snapshot: &SnapshotRef) -> bool {
    let properties = snapshot.table_configuration().metadata().configuration();
    properties.get("delta.universalFormat.enabledFormats").is_some_and(|formats| formats.contains("iceberg"))
}

/// Says how the files identify each field within a type. `prefixes` start its paths in the table and in the files.
fn add_mappings(
    data_type: &schema::DataType,
    mode: ColumnMappingMode,
    prefixes: [&str; 2],
    mappings: &mut Vec<ColumnMapping>,
) {
    let parts = match data_type {
        schema::DataType::Array(list) => vec![("element", list.element_type(), None)],
        schema::DataType::Map(map) => vec![("key", map.key_type(), None), ("value", map.value_type(), None)],
        schema::DataType::Struct(fields) => {
            fields.fields().map(|it| (it.name().as_str(), it.data_type(), Some(it))).collect()
        }
        _ => Vec::new(),
    };
    let is_by_id = mode == ColumnMappingMode::Id;
    for (part, data_type, field) in parts {
        let name = format!("{}{part}", prefixes[0]);
        let physical = format!("{}{}", prefixes[1], field.map_or(part, |field| field.physical_name(mode)));
        mappings.extend(field.map(|field| ColumnMapping {
            name: name.clone(),
            field_id: field.column_mapping_id().and_then(|id| id.try_into().ok()).filter(|_| is_by_id),
            physical_names: (!is_by_id).then(|| vec![physical.clone()]),
        }));
        add_mappings(data_type, mode, [&(name + "."), &(physical + ".")], mappings);
    }
}

/// Lists the columns, with the fields of each struct after the struct itself. `parent` is a position in `columns`.
fn flatten(
    fields: &StructType,
    mode: ColumnMappingMode,
    parent: Option<usize>,
    columns: &mut Vec<DeltaColumn>,
) -> Result<(), KernelError> {
    for field in fields.fields() {
        let (name, mut physical_path) = match parent.map(|parent| &columns[parent]) {
            Some(parent) => {
                (format!("{}.{}", parent.field.name(), field.name()), parent.physical_path.clone())
            }
            None => (field.name().clone(), Vec::new()),
        };
        physical_path.push(field.physical_name(mode).into());
        let declared = field.metadata().get(DECLARED_TYPE_KEY).filter(|_| parent.is_none());
        let column = Field::new(name, arrow_type(field.data_type())?, true);
        let column = sum_type::record(column, declared.map(ToString::to_string).as_deref());
        columns.push(DeltaColumn { field: column, physical_path });
        if let schema::DataType::Struct(children) = field.data_type() {
            flatten(children, mode, Some(columns.len() - 1), columns)?;
        }
    }
    Ok(())
}

fn arrow_type(data_type: &schema::DataType) -> Result<DataType, KernelError> {
    Ok(match data_type {
        schema::DataType::Array(list) => list_of(arrow_type(list.element_type())?),
        schema::DataType::Map(map) => map_of(arrow_type(map.key_type())?, arrow_type(map.value_type())?),
        schema::DataType::Struct(fields) => {
            let fields = fields.fields().map(|field| Ok((field.name(), arrow_type(field.data_type())?)));
            struct_of(fields.collect::<Result<Vec<_>, KernelError>>()?)
        }
        schema::DataType::Variant(_) => unsupported("variant"),
        schema::DataType::Primitive(PrimitiveType::IntervalYearMonth | PrimitiveType::IntervalDayTime) => {
            unsupported("interval")
        }
        other => other.try_into_arrow()?,
    })
}

/// The names of the partition columns whose values the log does not determine.
#[derive(Default)]
struct AmbiguousPartitions {
    /// Instants that have a value in an unknown time zone.
    local_times: BTreeSet<String>,
    /// Bytes that delta-rs may have escaped, which Spark reads as the text of the escapes.
    escaped_bytes: BTreeSet<String>,
}

fn list_files(
    table: &DeltaEngine,
    snapshot: &SnapshotRef,
    partitions: &[&DeltaColumn],
    writer_zone: Option<Tz>,
    doubts: &mut AmbiguousPartitions,
) -> Result<Vec<InputFile>, Failure> {
    let failed = |error| table.failure(error);
    let scan = snapshot.clone().scan_builder().with_stats(StatsOptions::none()).without_row_transforms();
    let scan = scan.build().map_err(failed)?;
    let is_from_delta_rs = LazyCell::new(|| is_from_delta_rs(table, snapshot));
    let (mut files, mut logged_paths) = (Vec::new(), Vec::new());
    for batch in scan.scan_metadata(&*table.engine).map_err(failed)? {
        let collect = |listed: &mut Vec<ScanFile>, file| listed.push(file);
        let mut listed =
            batch.and_then(|batch| batch.visit_scan_files(Vec::new(), collect)).map_err(failed)?;
        for column in
            partitions.iter().filter(|it| matches!(it.field.data_type(), DataType::Timestamp(_, Some(_))))
        {
            let values =
                listed.iter_mut().filter_map(|it| it.partition_values.get_mut(&column.physical_path[0]));
            for value in values {
                if !is_in_unknown_zone(value, || is_from_delta_rs.clone())? {
                    continue;
                }
                match writer_zone.and_then(|zone| in_utc(value, zone)) {
                    Some(instant) => *value = instant,
                    None => _ = doubts.local_times.insert(column.field.name().clone()),
                }
            }
        }
        for column in partitions.iter().filter(|it| *it.field.data_type() == DataType::Binary) {
            let mut values =
                listed.iter().filter_map(|file| file.partition_values.get(&column.physical_path[0]));
            if values.any(|value| is_escaped(value)) {
                doubts.escaped_bytes.insert(column.field.name().clone());
            }
        }
        let file = |listed: &ScanFile, (): &mut ()| {
            let value = |column: &DeltaColumn| listed.partition_values.get(&column.physical_path[0]).cloned();
            // The protocol takes an empty string for NULL, whatever the type.
            let values =
                partitions.iter().map(|it| (it.field.name().as_str(), value(it).filter(|it| !it.is_empty())));
            Ok(InputFile {
                partition_values: encode_partition_values(&Vec::from_iter(values)),
                deletes: read_deletion_vector(table, &listed.dv_info)?,
                ..storage::data_file(&table.locate(&listed.path)?, listed.size as u64)?
            })
        };
        files.extend(parallel_map_with(&listed, || (), file)?);
        logged_paths.extend(listed.into_iter().map(|file| file.path));
    }
    let superseded = table.superseded_spellings(snapshot, &logged_paths)?;
    let mut logged_paths = logged_paths.iter();
    files.retain(|_| logged_paths.next().is_some_and(|path| !superseded.contains(path)));
    super::counted_commits::check_totals(snapshot, files.len())
        .map_err(|why| Failure::data(format!("the Delta table {}: {why}", table.name)))?;
    files.sort_by_cached_key(InputFile::name);
    match files.windows(2).find(|pair| pair[0].location == pair[1].location) {
        Some(pair) => {
            Err(Failure::data(format!("the Delta table {} lists {} twice", table.name, pair[0].name())))
        }
        None => Ok(files),
    }
}

/// Whether the text consists of escapes such as `\u00FF`.
fn is_escaped(text: &str) -> bool {
    let is_escape = |escape: &[u8]| matches!(escape, [b'\\', b'u', b'0', b'0', high, low] if high.is_ascii_hexdigit() && low.is_ascii_hexdigit());
    !text.is_empty() && text.as_bytes().chunks(r"\u00FF".len()).all(is_escape)
}

/// Whether the partition value of an instant is a local time of its writer, whose zone the log does not have.
pub(super) fn is_in_unknown_zone(
    value: &str,
    is_from_delta_rs: impl FnOnce() -> Result<bool, Failure>,
) -> Result<bool, Failure> {
    Ok(!(value.is_empty() || has_offset(value) || has_padded_microseconds(value) && is_from_delta_rs()?))
}

fn has_offset(timestamp: &str) -> bool {
    timestamp
        .split_once([' ', 'T'])
        .is_some_and(|(_, time)| time.contains(['Z', '+', '-']) || time.ends_with("UTC"))
}

/// Older versions of delta-rs write UTC with no offset, and always with six decimals. Spark writes no trailing zeros.
fn has_padded_microseconds(timestamp: &str) -> bool {
    timestamp.split_once('.').is_some_and(|(_, decimals)| decimals.len() == 6 && decimals.ends_with('0'))
}

/// Whether delta-rs made the snapshot's last commit or its first, where the log still has those.
pub(super) fn is_from_delta_rs(table: &DeltaEngine, snapshot: &SnapshotRef) -> Result<bool, Failure> {
    Ok(names_delta_rs(&table.commit_info(snapshot.version())?) || names_delta_rs(&table.commit_info(0)?))
}

/// Whether the table may have begun with files that delta-rs converted, which only commit 0 can rule out.
pub(super) fn may_be_converted(table: &DeltaEngine) -> Result<bool, Failure> {
    let Some(actions) = table.actions_if_kept(0)? else { return Ok(true) };
    let (mut info, mut has_files) = (None, false);
    for action in actions {
        let action = action?;
        has_files |= action.get("add").is_some();
        info = info.or_else(|| action.get("commitInfo").cloned());
        if has_files && info.is_some() {
            break;
        }
    }
    let Some(info) = info else { return Ok(false) };
    // A clone has the statistics of its source. Older releases of delta-rs call a conversion `CREATE TABLE`.
    let operation = &info["operation"];
    Ok(has_files && (operation == "CLONE" || names_delta_rs(&info) && operation != "WRITE"))
}

fn names_delta_rs(commit_info: &Value) -> bool {
    commit_info["clientVersion"].as_str().is_some_and(|it| it.starts_with("delta-rs"))
}

fn read_deletion_vector(table: &DeltaEngine, vector: &DvInfo) -> Result<bytes::Bytes, Failure> {
    let positions =
        vector.get_row_indexes(&*table.engine, &table.url).map_err(|error| table.failure(error))?;
    Ok(RowDeletes::encode(positions.into_iter().flatten().collect(), Vec::new()))
}

//! Finds the columns, the partitioning and the sort order that RESTORE goes back to.
//!
//! A snapshot records only its columns, and other engines change all three without one. So the answer is in the metadata file of that
//! moment. Once that is gone, only what is certain counts: under a wrong partitioning, the overwrite of a day may delete a month.

use std::collections::BTreeSet;

use iceberg::spec::{
    ManifestContentType, Operation, PartitionSpecRef, SchemaRef, SnapshotRef, SortOrderRef, TableMetadata,
};
use tidewater_datasource::AllowedPaths;
use tidewater_types::{Failure, Moment};

use super::manifests::read_list;
use super::metadata_file::{log_back_to, read_if_kept};
use super::schema::NAME_MAPPING;
use crate::description::parse_time_ms;

pub(super) struct PastDefinition {
    pub schema: SchemaRef,
    pub spec: PartitionSpecRef,
    /// It only guides writers, so RESTORE does without it if it is no longer known.
    pub order: Option<SortOrderRef>,
    /// The names of its columns in imported files, if those are still known.
    pub name_mapping: Option<String>,
}

impl PastDefinition {
    /// `snapshot` is that of the `moment`. The inner error continues a sentence that starts with the table's name.
    pub fn find(
        table: &TableMetadata,
        moment: &Moment,
        snapshot: &SnapshotRef,
        allowed: &AllowedPaths,
    ) -> Result<Result<Self, String>, Failure> {
        let id = snapshot.snapshot_id();
        match moment {
            Moment::Time(text) => Ok(Self::at_time(table, parse_time_ms(text)?, id, allowed)?.ok_or_else(|| {
                format!(
                    "cannot be restored: its metadata no longer shows which columns and partitioning it had at that time. \
                     Try VERSION AS OF {id}, which is its last write before then"
                )
            })),
            Moment::Version(_) => {
                let schema = match snapshot.schema(table) {
                    Ok(schema) => schema,
                    Err(error) => return Ok(Err(format!("cannot be restored: {error}"))),
                };
                let found = Self::at_commit(table, snapshot, allowed)?;
                Ok(found.map(|it| Self { schema, ..it }).ok_or_else(|| {
                    format!(
                        "cannot be restored: its metadata no longer shows how that snapshot was partitioned. \
                         To get its rows back, overwrite the table with a query of VERSION AS OF {id}"
                    )
                }))
            }
        }
    }

    fn of(table: &TableMetadata) -> Self {
        Self {
            schema: table.current_schema().clone(),
            spec: table.default_partition_spec().clone(),
            order: Some(table.default_sort_order().clone()),
            name_mapping: Some(table.properties().get(NAME_MAPPING).cloned().unwrap_or("[]".into())),
        }
    }

    fn at_time(
        table: &TableMetadata,
        time_ms: i64,
        snapshot_id: i64,
        allowed: &AllowedPaths,
    ) -> Result<Option<Self>, Failure> {
        let is_fixed = table.schemas_iter().len() == 1 && table.partition_specs_iter().len() == 1;
        if is_fixed && table.sort_orders_iter().len() == 1 {
            return Ok(Some(Self::of(table)));
        }
        let found = Self::in_file_at(table, time_ms, snapshot_id, allowed)?;
        Ok(found.or_else(|| is_fixed.then(|| Self { order: None, ..Self::of(table) })))
    }

    /// A snapshot has its writer's time, and the file that adds it may have the catalog's. So this takes the file nearest to that time
    /// in which the snapshot is current.
    fn in_file_at(
        table: &TableMetadata,
        time_ms: i64,
        snapshot_id: i64,
        allowed: &AllowedPaths,
    ) -> Result<Option<Self>, Failure> {
        let log = log_back_to(table, time_ms, allowed)?;
        let read = |at: usize| match log.get(at) {
            Some(logged) => read_if_kept(allowed, &logged.metadata_file),
            None => Ok(Some(table.clone())),
        };
        let times = log.iter().map(|it| it.timestamp_ms).chain([table.last_updated_ms()]);
        let start = times.take_while(|it| *it <= time_ms).count().saturating_sub(1);
        let Some(file) = read(start)? else { return Ok(None) };
        let positions = match file.history().last().is_some_and(|it| it.timestamp_ms > time_ms) {
            true => Vec::from_iter((0..=start).rev()),
            false => Vec::from_iter(start..=log.len()),
        };
        for at in positions {
            match read(at)? {
                Some(file) if file.current_snapshot_id() != Some(snapshot_id) => {}
                file => return Ok(file.as_ref().map(Self::of)),
            }
        }
        Ok(None)
    }

    pub fn at_commit(
        table: &TableMetadata,
        snapshot: &SnapshotRef,
        allowed: &AllowedPaths,
    ) -> Result<Option<Self>, Failure> {
        let has_one_spec = table.partition_specs_iter().len() == 1;
        let may_have_moved_names =
            table.properties().contains_key(NAME_MAPPING) && table.schemas_iter().len() > 1;
        if has_one_spec && table.sort_orders_iter().len() == 1 && !may_have_moved_names {
            return Ok(Some(Self::of(table)));
        } else if let Some(found) = Self::in_file_that_added(table, snapshot, allowed)? {
            return Ok(Some(found));
        }
        let spec = match has_one_spec {
            true => Some(table.default_partition_spec()),
            false => spec_of_new_files(table, snapshot, allowed)?,
        };
        Ok(spec.map(|spec| Self { spec: spec.clone(), order: None, name_mapping: None, ..Self::of(table) }))
    }

    fn in_file_that_added(
        table: &TableMetadata,
        snapshot: &SnapshotRef,
        allowed: &AllowedPaths,
    ) -> Result<Option<Self>, Failure> {
        // One transaction may add several snapshots, and change the table between them.
        let of_file = |it: &TableMetadata| {
            (it.last_sequence_number() == snapshot.sequence_number()).then(|| Self::of(it))
        };
        let log = log_back_to(table, snapshot.timestamp_ms() - 1, allowed)?;
        for logged in log.iter().filter(|it| it.timestamp_ms >= snapshot.timestamp_ms()) {
            match read_if_kept(allowed, &logged.metadata_file)? {
                Some(file) if file.snapshot_by_id(snapshot.snapshot_id()).is_none() => {}
                file => return Ok(file.as_ref().and_then(of_file)),
            }
        }
        Ok(of_file(table))
    }
}

/// New rows are written in the table's partitioning of the moment. A compaction may be told to use any other.
fn spec_of_new_files<'a>(
    table: &'a TableMetadata,
    snapshot: &SnapshotRef,
    allowed: &AllowedPaths,
) -> Result<Option<&'a PartitionSpecRef>, Failure> {
    let mut manifests = read_list(allowed, snapshot, table)?;
    manifests.retain(|it| {
        it.content == ManifestContentType::Data
            && it.added_snapshot_id == snapshot.snapshot_id()
            && it.has_added_files()
    });
    let ids = BTreeSet::from_iter(manifests.iter().map(|it| it.partition_spec_id));
    let is_certain = ids.len() == 1 && snapshot.summary().operation != Operation::Replace;
    Ok(ids.first().filter(|_| is_certain).and_then(|id| table.partition_spec_by_id(*id)))
}

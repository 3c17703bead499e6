//! The rows of `partitions(t)`.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::row::{RowConverter, SortField};
use tidewater_datasource::InputTable;
use tidewater_types::{Failure, InputFile};
use xxhash_rust::xxh3::xxh3_128;

use crate::fingerprint::{digest_columns, digest_files};

pub fn of(table: &InputTable) -> Result<RecordBatch, Failure> {
    let failure = |error| Failure::invalid(format!("the partitions cannot be listed: {error}"));
    let fields =
        table.schema.fields().iter().filter(|field| table.partition_columns.names.contains(field.name()));
    let keys = Schema::new(Vec::from_iter(fields.cloned()));
    let converter =
        RowConverter::new(keys.fields().iter().map(|key| SortField::new(key.data_type().clone())).collect())
            .map_err(failure)?;
    // Two folders may spell one value differently. A table without partition columns has the one key `None`.
    let mut partitions = BTreeMap::<_, Vec<&InputFile>>::new();
    let files = table.files.to_vec();
    for file in &files {
        let values = converter.convert_columns(&table.partition_of(file, &keys)?).map_err(failure)?;
        partitions.entry(values.iter().next().map(|row| row.owned())).or_default().push(file);
    }
    let values = converter.convert_rows(partitions.keys().flatten().map(|row| row.row())).map_err(failure)?;

    // The fields below an array or a map have an identity too, but are not columns.
    let inner =
        table.options.column_mapping.iter().filter(|it| table.schema.fields().find(&it.name).is_none());
    let inner = Vec::from_iter(inner.map(|it| Arc::new(Field::new(&it.name, DataType::Null, true))));
    let columns = digest_columns(table.schema.fields().iter().chain(&inner), &table.options);
    let digest = |file: &&InputFile| {
        xxh3_128(
            [columns, digest_files([(*file).clone()]), file.stamp.changed_ns as u64]
                .map(u64::to_le_bytes)
                .as_flattened(),
        )
    };
    // A sum does not depend on the order in which a lake table lists its files.
    let versions = partitions
        .values()
        .map(|files| format!("v{:032x}", files.iter().map(digest).fold(0, u128::wrapping_add)));
    let total = |of: fn(&&InputFile) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(partitions.values().map(|files| files.iter().map(of).sum())))
    };
    let own = [
        ("_files", total(|_| 1)),
        ("_bytes", total(|file| file.size.0 as i64)),
        ("_version", Arc::new(StringArray::from_iter_values(versions))),
    ];
    RecordBatch::try_from_iter(keys.fields().iter().map(|key| key.name().as_str()).zip(values).chain(own))
        .map_err(failure)
}

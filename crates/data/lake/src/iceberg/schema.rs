//! Converts Iceberg's schemas and values to Arrow's.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BooleanArray, Decimal128Array, Float32Array, Float64Array, Int32Array, Int64Array,
    StringArray, new_null_array,
};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Field, SchemaRef, TimeUnit};
use arrow::util::display::array_value_to_string;
use iceberg::spec::{
    Datum, MappedField, NameMapping, NestedField, PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema,
    TableMetadata, Transform, Type,
};
use tidewater_datasource::{FileOpener, InputTable, SplitScan, StoredAs, parse_value, scan_file};
use tidewater_types::{ColumnMapping, Failure, InputFormat, TaskError};

use super::deletes::SCAN_BYTES;
use super::manifest_file::ContentFile;
use super::manifests::parquet_file;
use crate::sum_type;

/// The table property that says which columns a file without field ids has.
pub(super) const NAME_MAPPING: &str = "schema.name-mapping.default";

/// A top-level column, or a field of a struct.
#[derive(Debug)]
pub(super) struct IcebergColumn {
    pub id: i32,
    pub field: Field,
    pub has_initial_default: bool,
    /// Whether it is a part of a list or a map, and so cannot be read alone.
    is_repeated: bool,
    primitive_type: Option<PrimitiveType>,
    physical_names: Option<Vec<String>>,
}

/// A table's columns, with the fields of each struct after the struct itself.
#[derive(Debug)]
pub(super) struct IcebergColumns(Vec<IcebergColumn>);

impl IcebergColumns {
    pub fn new(schema: &Schema, metadata: &TableMetadata) -> iceberg::Result<Self> {
        Self::mapped_by(schema, metadata.properties().get(NAME_MAPPING))
    }

    pub fn mapped_by(schema: &Schema, name_mapping: Option<&String>) -> iceberg::Result<Self> {
        let mut columns = Self(Vec::new());
        columns.add(schema.as_struct().fields(), "", false);
        if let Some(mapping) = name_mapping {
            columns.0.iter_mut().for_each(|column| column.physical_names = Some(Vec::new()));
            mapping.parse::<NameMapping>()?.fields().iter().for_each(|field| columns.add_names(field, ""));
        }
        Ok(columns)
    }

    /// The columns that an imported file would have under other names in `other`.
    pub fn ids_mapped_otherwise(&self, other: &Self) -> Vec<i32> {
        let names = |it: &'_ IcebergColumn| BTreeSet::from_iter(it.physical_names.iter().flatten().cloned());
        self.iter()
            .zip(other.iter())
            .filter(|(own, other)| names(own) != names(other))
            .map(|it| it.0.id)
            .collect()
    }

    fn add(&mut self, fields: &[Arc<NestedField>], prefix: &str, is_repeated: bool) {
        for field in fields {
            let name = format!("{prefix}{}", field.name);
            self.0.push(IcebergColumn {
                id: field.id,
                field: arrow_field(field).with_name(&name),
                has_initial_default: field.initial_default.is_some(),
                primitive_type: field.field_type.as_primitive_type().cloned(),
                physical_names: None,
                is_repeated,
            });
            let prefix = format!("{name}.");
            match &*field.field_type {
                Type::Struct(children) => self.add(children.fields(), &prefix, is_repeated),
                Type::List(list) => self.add(std::slice::from_ref(&list.element_field), &prefix, true),
                Type::Map(map) => self.add(&[map.key_field.clone(), map.value_field.clone()], &prefix, true),
                _ => {}
            }
        }
    }

    fn add_names(&mut self, mapped: &MappedField, prefix: &str) {
        for name in mapped.names() {
            let column = self.0.iter_mut().find(|column| Some(column.id) == mapped.field_id());
            if let Some(names) = column.and_then(|column| column.physical_names.as_mut()) {
                names.push(format!("{prefix}{name}"));
            }
            mapped.fields().iter().for_each(|field| self.add_names(field, &format!("{prefix}{name}.")));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &IcebergColumn> {
        self.0.iter()
    }

    pub fn by_id(&self, id: i32) -> Option<&IcebergColumn> {
        self.0.iter().find(|column| column.id == id)
    }

    pub fn arrow_schema(&self) -> SchemaRef {
        let columns = self.0.iter().filter(|column| !column.is_repeated);
        arrow::datatypes::Schema::new(Vec::from_iter(columns.map(|column| column.field.clone()))).into()
    }

    /// Returns a file's values of the columns that partition it unchanged. A file that was imported from a Hive table
    /// does not have these columns itself. A value that has no exact text is left to be read from the file, and is
    /// refused if the file is such a one.
    pub fn partition_values(
        &self,
        spec: &PartitionSpec,
        file: &ContentFile,
        open: &Arc<dyn FileOpener>,
    ) -> Result<Vec<(&str, Option<String>)>, Failure> {
        let identities = spec.fields().iter().zip(&file.partition);
        let mut values = Vec::new();
        for (field, value) in identities.filter(|(field, _)| field.transform == Transform::Identity) {
            let Some(column) = self.by_id(field.source_id) else { continue };
            let name = column.field.name().as_str();
            if value.as_ref().is_some_and(|value| {
                column.is_read_from(file, value)
                    || column.is_partly_null_in(file)
                    || column.may_differ_in(file, value, open)
            }) {
                continue;
            }
            match value.as_ref().map(|value| column.partition_text(value)) {
                Some(None) if column.is_missing_from(file, open)? => {
                    return Err(Failure::invalid(format!(
                        "{} may be an imported file, and its value of the partition column \"{name}\" is not \
                         supported: rewrite the file",
                        file.path
                    )));
                }
                Some(None) => {}
                text => values.push((name, text.flatten())),
            }
        }
        Ok(values)
    }
}

impl IcebergColumn {
    pub fn mapping(&self) -> ColumnMapping {
        let name = self.field.name().clone();
        ColumnMapping { name, field_id: Some(self.id), physical_names: self.physical_names.clone() }
    }

    /// Returns the text from which a worker parses exactly this value, if there is one.
    fn partition_text(&self, literal: &PrimitiveLiteral) -> Option<String> {
        let data_type = self.field.data_type();
        let value: ArrayRef = match literal {
            PrimitiveLiteral::Float(value) => cast(&Float32Array::from(vec![value.0]), data_type).ok()?,
            PrimitiveLiteral::Double(value) => Arc::new(Float64Array::from(vec![value.0])),
            PrimitiveLiteral::Binary(bytes) => return String::from_utf8(bytes.clone()).ok(),
            other => arrow_value(other, data_type)?,
        };
        exact_text(&value)
    }

    /// Partition values are part of a request's fingerprint, and release 0.2.0 passed on no floats or bytes. So those
    /// are still read from a file that certainly holds them.
    fn is_read_from(&self, file: &ContentFile, value: &PrimitiveLiteral) -> bool {
        use PrimitiveLiteral::{Binary, Double, Float};
        matches!(value, Float(_) | Double(_) | Binary(_))
            && self.physical_names.is_none()
            && self.has_statistics_in(file)
    }

    /// PyIceberg takes an imported file's partition from its bounds, which leave out its NULLs.
    fn is_partly_null_in(&self, file: &ContentFile) -> bool {
        let id = i64::from(self.id);
        file.lower_bounds.contains_key(&id) && file.null_counts.get(&id).is_some_and(|&nulls| nulls > 0)
    }

    /// Those bounds also leave out NaN, and a row group that has a value of over 4 KiB.
    fn may_differ_in(
        &self,
        file: &ContentFile,
        value: &PrimitiveLiteral,
        open: &Arc<dyn FileOpener>,
    ) -> bool {
        let may_be_imported_by_python = self.physical_names.is_some() && !file.has_sort_order;
        if !may_be_imported_by_python || !file.lower_bounds.contains_key(&self.id.into()) {
            return false;
        }
        match value {
            PrimitiveLiteral::Float(_) | PrimitiveLiteral::Double(_) => true,
            PrimitiveLiteral::Binary(_) => !file.has_one_row_group,
            // The footer decides, so that an ordinary file is still pruned, and keeps its fingerprint.
            PrimitiveLiteral::String(_) => !file.has_one_row_group && !self.bounds_each_row_group(file, open),
            _ => false,
        }
    }

    /// Whether a file's footer can be read, and has bounds of this column for each row group.
    fn bounds_each_row_group(&self, file: &ContentFile, open: &Arc<dyn FileOpener>) -> bool {
        let keeps_unbounded = Box::new(|bounds: &[Option<ArrayRef>]| bounds[0].is_none());
        self.scan(file, open).is_ok_and(|scan| scan.with_pruning(keeps_unbounded).next().is_none())
    }

    /// Returns whether a file lacks this partition column, whose value in it is not NULL.
    fn is_missing_from(&self, file: &ContentFile, open: &Arc<dyn FileOpener>) -> Result<bool, Failure> {
        if self.has_statistics_in(file) {
            return Ok(false);
        }
        let first = self.scan(file, open)?.next().transpose();
        let first = first.map_err(TaskError::into_client_failure)?;
        Ok(first.is_some_and(|batch| batch.column(0).logical_null_count() > 0))
    }

    /// Reads this column from the file itself.
    fn scan(&self, file: &ContentFile, open: &Arc<dyn FileOpener>) -> Result<SplitScan, Failure> {
        let schema = arrow::datatypes::Schema::new(vec![self.field.clone()]);
        let mut table = InputTable::new(InputFormat::Parquet, Vec::new(), schema.into());
        // Otherwise the name of an imported file's folder would stand in for the column.
        table.partition_columns.are_listed = true;
        table.options.has_declared_types = true;
        // Its callers ask what the footer has, and lose no rows by that.
        table.options.statistics = tidewater_types::StatisticsPolicy::Trust;
        table.options.column_mapping = vec![self.mapping()];
        Ok(scan_file(&table, parquet_file(file)?, SCAN_BYTES, open.clone()))
    }

    /// A file has statistics only of columns that it holds.
    pub fn has_statistics_in(&self, file: &ContentFile) -> bool {
        file.null_counts.contains_key(&self.id.into())
    }

    /// Returns a file's bounds of this column, in the form that a filter is pruned with.
    pub fn bounds(&self, file: &ContentFile) -> Option<ArrayRef> {
        let data_type = self.field.data_type();
        // An import sets the name mapping, and copies bounds from the footer in the file's own unit and scale.
        if self.physical_names.is_some() && !file.is_from_iceberg() {
            return None;
        }
        // A row group with a string of over 4 KiB may have no bounds in the footer, which PyIceberg overlooks.
        if *data_type == DataType::Utf8 && !file.has_one_row_group && !file.is_from_java() {
            return None;
        }
        let id = i64::from(self.id);
        let decode = |bytes: &[u8]| {
            arrow_value(Datum::try_from_bytes(bytes, self.primitive_type.clone()?).ok()?.literal(), data_type)
        };
        let min = decode(file.lower_bounds.get(&id)?)?;
        let max = decode(file.upper_bounds.get(&id)?)?;
        let may_have_nulls = file.null_counts.get(&id) != Some(&0) || self.field.name().contains('.');
        concat(&[&min, &max, &new_null_array(data_type, may_have_nulls.into())]).ok()
    }
}

fn exact_text(value: &ArrayRef) -> Option<String> {
    let text = array_value_to_string(value, 0).ok()?;
    (*parse_value(&text, value.data_type())? == **value).then_some(text)
}

/// Converts a value, which may have been written before its column's type was promoted. Floats are left out, because
/// their bounds ignore NaN, and so is a date that has been promoted to a timestamp.
fn arrow_value(literal: &PrimitiveLiteral, data_type: &DataType) -> Option<ArrayRef> {
    use DataType::*;
    let value: ArrayRef = match (literal, data_type) {
        (&PrimitiveLiteral::Boolean(value), Boolean) => Arc::new(BooleanArray::from(vec![value])),
        (&PrimitiveLiteral::Int(value), Int32 | Int64 | Date32) => Arc::new(Int32Array::from(vec![value])),
        (&PrimitiveLiteral::Long(value), Int64 | Time64(_) | Timestamp(..)) => {
            Arc::new(Int64Array::from(vec![value]))
        }
        (&PrimitiveLiteral::Int128(value), Decimal128(..)) => {
            Arc::new(Decimal128Array::from(vec![value]).with_data_type(data_type.clone()))
        }
        (PrimitiveLiteral::String(value), Utf8) => Arc::new(StringArray::from(vec![value.as_str()])),
        _ => return None,
    };
    cast(&value, data_type).ok()
}

pub(super) fn arrow_field(field: &NestedField) -> Field {
    let data_type = match &*field.field_type {
        Type::Primitive(primitive) => arrow_type(primitive),
        Type::Struct(fields) => DataType::Struct(fields.fields().iter().map(|it| arrow_field(it)).collect()),
        Type::List(list) => DataType::List(arrow_field(&list.element_field).into()),
        Type::Map(map) => {
            let entries =
                vec![arrow_field(&map.key_field).with_nullable(false), arrow_field(&map.value_field)];
            DataType::Map(Field::new_struct("entries", entries, false).into(), false)
        }
        Type::Variant(_) => tidewater_nested::unsupported("variant"),
    };
    let stored_as = match field.field_type.as_primitive_type() {
        Some(PrimitiveType::Uuid) => Some(StoredAs::Uuid),
        Some(&PrimitiveType::Fixed(length)) => length.try_into().ok().map(StoredAs::FixedBinary),
        _ => None,
    };
    let declared = field.doc.as_deref().and_then(|it| sum_type::in_comment(it).1);
    sum_type::record(StoredAs::mark(Field::new(&field.name, data_type, true), stored_as), declared)
}

fn arrow_type(primitive: &PrimitiveType) -> DataType {
    let utc = || Some("UTC".into());
    match *primitive {
        PrimitiveType::Boolean => DataType::Boolean,
        PrimitiveType::Int => DataType::Int32,
        PrimitiveType::Long => DataType::Int64,
        PrimitiveType::Float => DataType::Float32,
        PrimitiveType::Double => DataType::Float64,
        PrimitiveType::Decimal { precision, scale } => DataType::Decimal128(precision as u8, scale as i8),
        PrimitiveType::Date => DataType::Date32,
        PrimitiveType::Time => DataType::Time64(TimeUnit::Microsecond),
        PrimitiveType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        PrimitiveType::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, utc()),
        PrimitiveType::TimestampNs => DataType::Timestamp(TimeUnit::Nanosecond, None),
        PrimitiveType::TimestamptzNs => DataType::Timestamp(TimeUnit::Nanosecond, utc()),
        PrimitiveType::String => DataType::Utf8,
        PrimitiveType::Uuid | PrimitiveType::Fixed(_) | PrimitiveType::Binary => DataType::Binary,
    }
}

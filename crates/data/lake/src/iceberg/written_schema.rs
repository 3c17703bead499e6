//! Converts between a result's columns and those of an Iceberg table that it is written to. An error continues a sentence that
//! starts with the table's name.

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use iceberg::spec::{NestedField, TableMetadata, Transform, Type};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde_json::{Value, json};
use tidewater_datasource::StoredAs;
use tidewater_export::computed_column;
use tidewater_types::TableOperation;

use super::schema::{NAME_MAPPING, arrow_field};
use crate::delta::delta_type;
use crate::{ChangeIntent, LakeLayout, sum_type};

const FIRST_PARTITION_FIELD_ID: i32 = 1000;

/// The rows of a change have the table's columns in its own order.
pub(super) fn layout(table: &TableMetadata, intent: &ChangeIntent) -> Result<LakeLayout, String> {
    let columns = table.current_schema().as_struct().fields();
    let mut fields = Vec::from_iter(columns.iter().map(|column| written_field(column)));
    let has_same_names =
        fields.iter().map(Field::name).eq(intent.columns.fields().iter().map(|it| it.name()));
    if intent.operation != TableOperation::AddColumns && !has_same_names {
        return Err("has just been given other columns: run the statement again".into());
    }
    if intent.needs_defaults
        && let Some(column) = columns.iter().find(|column| column.write_default.is_some())
    {
        let name = &column.name;
        return Err(format!(
            "has a default for \"{name}\", which is not supported: give every column a value"
        ));
    }
    let mut partition_by = Vec::new();
    for partition in
        table.default_partition_spec().fields().iter().filter(|it| it.transform != Transform::Void)
    {
        let name = format!("partition_{}", partition.field_id);
        let position = columns.iter().position(|column| column.id == partition.source_id);
        let computed = position.and_then(|at| {
            computed_column(&name, at, fields[at].data_type(), &partition.transform.to_string())
        });
        fields.push(computed.ok_or_else(|| {
            let source = table.current_schema().name_by_field_id(partition.source_id).unwrap_or_default();
            format!(
                "is partitioned by the {} of \"{source}\", which Tidewater cannot compute for such a column",
                partition.transform
            )
        })?);
        partition_by.push(name);
    }
    Ok(LakeLayout { schema: tidewater_export::with_plain_folder_names(Schema::new(fields)), partition_by })
}

fn written_field(column: &NestedField) -> Field {
    let field = arrow_field(column).with_nullable(!column.required);
    let data_type = match &*column.field_type {
        Type::Struct(fields) => {
            DataType::Struct(fields.fields().iter().map(|it| written_field(it)).collect())
        }
        Type::List(list) => DataType::List(written_field(&list.element_field).into()),
        Type::Map(map) => {
            let entry = vec![written_field(&map.key_field), written_field(&map.value_field)];
            DataType::Map(Field::new_struct("key_value", entry, false).into(), false)
        }
        _ => field.data_type().clone(),
    };
    let mut field = field.with_data_type(data_type);
    field.metadata_mut().insert(PARQUET_FIELD_ID_META_KEY, column.id.to_string());
    field
}

/// The request that creates a table.
pub(super) fn new_table(intent: &ChangeIntent) -> Result<Value, String> {
    let fields = iceberg_fields(intent.columns.fields(), &mut 0)?;
    let partition = |((column, transform), id): (&(String, String), i32)| {
        let source = fields
            .iter()
            .find(|field| has_name(field, column))
            .ok_or(format!("would have no column \"{column}\" to partition by"))?;
        let name = match transform.split('[').next() {
            Some("identity") | None => source["name"].clone(),
            Some(transform) => format!("{column}_{transform}").into(),
        };
        Ok(json!({"name": name, "transform": transform, "source-id": source["id"], "field-id": id}))
    };
    let partitions: Result<Vec<_>, String> =
        intent.partition_by.iter().zip(FIRST_PARTITION_FIELD_ID..).map(partition).collect();
    Ok(json!({
        "schema": {"type": "struct", "schema-id": 0, "fields": fields},
        "partition-spec": {"spec-id": 0, "fields": partitions?},
        "properties": {"format-version": "2"},
    }))
}

/// The table's schema with more columns at its end.
pub(super) fn with_columns(table: &TableMetadata, added: &Schema) -> Result<Value, String> {
    let mut schema = json!(**table.current_schema());
    let fields = schema["fields"].as_array_mut().expect("a schema has fields");
    if let Some(column) =
        added.fields().iter().find(|it| fields.iter().any(|field| has_name(field, it.name())))
    {
        return Err(format!("has a column \"{}\" already", column.name()));
    }
    fields.extend(iceberg_fields(added.fields(), &mut table.last_column_id())?);
    schema["schema-id"] = table.schemas_iter().map(|it| it.schema_id() + 1).max().into();
    Ok(schema)
}

/// If the table has a name mapping, returns it with the columns that only `schema` has.
pub(super) fn extended_name_mapping(table: &TableMetadata, schema: &Value) -> Result<Option<String>, String> {
    let Some(mapping) = table.properties().get(NAME_MAPPING) else { return Ok(None) };
    let mut mapping: Vec<Value> =
        serde_json::from_str(mapping).map_err(|error| format!("has an invalid {NAME_MAPPING}: {error}"))?;
    let columns = schema["fields"].as_array().expect("a schema has fields");
    for column in &columns[table.current_schema().as_struct().fields().len()..] {
        let name = &column["name"];
        if mapping.iter().filter_map(|entry| entry["names"].as_array()).any(|names| names.contains(name)) {
            return Err(format!(
                "had another column named {name}, which its imported files may still have. Choose another name, or take \
                 this one out of {NAME_MAPPING}"
            ));
        }
        mapping.push(mapped_field(name, &column["id"], &column["type"]));
    }
    Ok(Some(json!(mapping).to_string()))
}

fn mapped_field(name: &Value, id: &Value, field_type: &Value) -> Value {
    let part = |name: &str| mapped_field(&name.into(), &field_type[format!("{name}-id")], &field_type[name]);
    let fields = match field_type["type"].as_str() {
        Some("list") => vec![part("element")],
        Some("map") => vec![part("key"), part("value")],
        Some(_) => {
            let fields = field_type["fields"].as_array().into_iter().flatten();
            fields.map(|field| mapped_field(&field["name"], &field["id"], &field["type"])).collect()
        }
        None => return json!({"field-id": id, "names": [name]}),
    };
    json!({"field-id": id, "names": [name], "fields": fields})
}

fn has_name(field: &Value, name: &str) -> bool {
    field["name"].as_str().is_some_and(|own| own.to_lowercase() == name.to_lowercase())
}

fn iceberg_fields(fields: &[FieldRef], last_id: &mut i32) -> Result<Vec<Value>, String> {
    let describe = |field: &FieldRef| {
        let (id, iceberg_type) = iceberg_type(field, last_id)?;
        let mut described = json!({"id": id, "name": field.name(), "required": false, "type": iceberg_type});
        if let Some(comment) = sum_type::as_comment(field) {
            described["doc"] = comment.into();
        }
        Ok(described)
    };
    fields.iter().map(describe).collect()
}

/// Returns a new id for the field, and its type.
fn iceberg_type(field: &Field, last_id: &mut i32) -> Result<(i32, Value), String> {
    *last_id += 1;
    let id = *last_id;
    let lacking =
        |name: &dyn std::fmt::Display| format!("has no type for the {name} \"{}\". Cast it", field.name());
    let inner = tidewater_nested::children(field.data_type());
    let described = match (StoredAs::of(field), delta_type(field.data_type())) {
        (Some(StoredAs::Uuid), _) => "uuid".into(),
        (Some(StoredAs::FixedBinary(length)), _) => format!("fixed[{length}]").into(),
        (Some(it @ (StoredAs::Json | StoredAs::Bson | StoredAs::Duration(_))), _) => {
            return Err(lacking(&it.name()));
        }
        (_, DataType::Boolean) => "boolean".into(),
        (_, DataType::Int8 | DataType::Int16 | DataType::Int32) => "int".into(),
        (_, DataType::Int64) => "long".into(),
        (_, DataType::Float32) => "float".into(),
        (_, DataType::Float64) => "double".into(),
        (_, DataType::Decimal128(precision, scale)) => format!("decimal({precision}, {scale})").into(),
        (_, DataType::Date32) => "date".into(),
        (_, DataType::Time32(_) | DataType::Time64(_)) => "time".into(),
        (_, DataType::Timestamp(_, None)) => "timestamp".into(),
        (_, DataType::Timestamp(_, Some(_))) => "timestamptz".into(),
        (_, DataType::Utf8) => "string".into(),
        (_, DataType::Binary) => "binary".into(),
        (_, DataType::Struct(_)) => json!({"type": "struct", "fields": iceberg_fields(inner, last_id)?}),
        (_, DataType::List(_)) => {
            let (id, element) = iceberg_type(&inner[0], last_id)?;
            json!({"type": "list", "element-id": id, "element-required": false, "element": element})
        }
        (_, DataType::Map(..)) => {
            let (key_id, key) = iceberg_type(&inner[0], last_id)?;
            let (value_id, value) = iceberg_type(&inner[1], last_id)?;
            json!({"type": "map", "key-id": key_id, "key": key, "value-id": value_id, "value-required": false, "value": value})
        }
        (_, other) => return Err(lacking(&other)),
    };
    Ok((id, described))
}

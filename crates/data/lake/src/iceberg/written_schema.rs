//! Converts between a result's columns and those of an Iceberg table that it is written to. An error continues a sentence that
//! starts with the table's name.

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use iceberg::spec::{NestedField, TableMetadata, Transform, Type};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde_json::{Value, json};
use tidewater_datasource::StoredAs;
use tidewater_export::computed_column;

use super::schema::{NAME_MAPPING, arrow_field};
use crate::delta::delta_type;
use crate::schema_edits::has_name;
use crate::{ChangeIntent, LakeLayout, sum_type};

pub(super) const FIRST_PARTITION_FIELD_ID: i32 = 1000;

/// The rows of a change have the table's columns in its own order.
pub(super) fn layout(table: &TableMetadata, intent: &ChangeIntent) -> Result<LakeLayout, String> {
    let columns = table.current_schema().as_struct().fields();
    let mut fields = Vec::from_iter(columns.iter().map(|column| written_field(column)));
    let has_same_names =
        fields.iter().map(Field::name).eq(intent.columns.fields().iter().map(|it| it.name()));
    if !has_same_names {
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
    let mut sources = Vec::new();
    for partition in
        table.default_partition_spec().fields().iter().filter(|it| it.transform != Transform::Void)
    {
        let name = format!("partition_{}", partition.field_id);
        let position = columns.iter().position(|column| column.id == partition.source_id);
        let computed = position.and_then(|at| {
            computed_column(&name, at, fields[at].data_type(), &partition.transform.to_string())
        });
        let source = table.current_schema().name_by_field_id(partition.source_id).unwrap_or_default();
        sources.push((source.into(), partition.transform.to_string()));
        fields.push(computed.ok_or_else(|| {
            format!(
                "is partitioned by the {} of \"{source}\", which Tidewater cannot compute for such a column",
                partition.transform
            )
        })?);
        partition_by.push(name);
    }
    intent.check_overwritten(&sources)?;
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
    let mut ids = 1..;
    let fields = described_fields(intent, &mut |_| ids.next().expect("the range has no end"))?;
    let mut properties = super::redefine::properties_of(&intent.description)?;
    properties.insert("format-version".into(), "2".into());
    let mut request = json!({
        "schema": {"type": "struct", "schema-id": 0, "fields": fields},
        "partition-spec": {"spec-id": 0, "fields": partition_fields(intent, &fields)?},
        "properties": properties,
    });
    if let Some(location) = &intent.location {
        let absolute =
            crate::storage::normalize(location).map_err(|it| format!("cannot be created: {}", it.message))?;
        // The catalog has a working folder of its own, and may know only some spellings of a scheme.
        request["location"] = if location.contains(":/") { location.clone() } else { absolute }.into();
    }
    Ok(request)
}

pub(super) fn partition_fields(intent: &ChangeIntent, fields: &[Value]) -> Result<Vec<Value>, String> {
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
    intent.partition_by.iter().zip(FIRST_PARTITION_FIELD_ID..).map(partition).collect()
}

/// Returns a name mapping that also has this column, under its present name.
pub(super) fn extended_name_mapping(mapping: &str, column: &Value) -> Result<String, String> {
    let mut mapping: Vec<Value> =
        serde_json::from_str(mapping).map_err(|error| format!("has an invalid {NAME_MAPPING}: {error}"))?;
    let name = &column["name"];
    let is_named = |entry: &Value| entry["names"].as_array().is_some_and(|names| names.contains(name));
    if mapping.iter().any(|entry| is_named(entry) && entry["field-id"] != column["id"]) {
        return Err(format!(
            "had another column named {name}, which its imported files may still have. Choose another name, or take \
             this one out of {NAME_MAPPING}"
        ));
    }
    match mapping.iter_mut().find(|entry| entry["field-id"] == column["id"]) {
        Some(entry) if is_named(entry) => {}
        Some(entry) => entry["names"].as_array_mut().into_iter().for_each(|names| names.push(name.clone())),
        None => mapping.push(mapped_field(name, &column["id"], &column["type"])),
    }
    Ok(json!(mapping).to_string())
}

pub(super) fn mapped_field(name: &Value, id: &Value, field_type: &Value) -> Value {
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

/// Gives a field its id, by its path.
type FieldIds<'a> = &'a mut dyn FnMut(&str) -> i32;

/// The statement's columns, with their comments.
pub(super) fn described_fields(intent: &ChangeIntent, id_of: FieldIds) -> Result<Vec<Value>, String> {
    let mut fields = iceberg_fields(intent.columns.fields(), "", id_of)?;
    for (described, column) in fields.iter_mut().zip(intent.columns.fields()) {
        let text = intent.description.column_comments.get(&column.name().to_lowercase());
        sum_type::as_comment(text.map(String::as_str), sum_type::of(column))
            .into_iter()
            .for_each(|it| described["doc"] = it.into());
    }
    Ok(fields)
}

fn iceberg_fields(fields: &[FieldRef], prefix: &str, id_of: FieldIds) -> Result<Vec<Value>, String> {
    let describe = |field: &FieldRef| {
        let (id, iceberg_type) = iceberg_type(field, &format!("{prefix}{}", field.name()), id_of)?;
        Ok(json!({"id": id, "name": field.name(), "required": false, "type": iceberg_type}))
    };
    fields.iter().map(describe).collect()
}

/// Returns the field's id and its type.
fn iceberg_type(field: &Field, path: &str, id_of: FieldIds) -> Result<(i32, Value), String> {
    let id = id_of(path);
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
        (_, DataType::Struct(_)) => {
            json!({"type": "struct", "fields": iceberg_fields(inner, &format!("{path}."), id_of)?})
        }
        (_, DataType::List(_)) => {
            let (id, element) = iceberg_type(&inner[0], &format!("{path}.element"), id_of)?;
            json!({"type": "list", "element-id": id, "element-required": false, "element": element})
        }
        (_, DataType::Map(..)) => {
            let (key_id, key) = iceberg_type(&inner[0], &format!("{path}.key"), id_of)?;
            let (value_id, value) = iceberg_type(&inner[1], &format!("{path}.value"), id_of)?;
            json!({"type": "map", "key-id": key_id, "key": key, "value-id": value_id, "value-required": false, "value": value})
        }
        (_, other) => return Err(lacking(&other)),
    };
    Ok((id, described))
}

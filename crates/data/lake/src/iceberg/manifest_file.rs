//! Decodes or rewrites one manifest, with the Avro schema that it was written with.
//!
//! The fields of a partition are identified by their ids. Their names mean nothing, because each writer escapes a
//! column's name for Avro in its own way.

use std::collections::HashMap;
use std::error::Error;
use std::io::{Cursor, Read};

use apache_avro::types::Value;
use apache_avro::{Codec, Reader, Schema, Writer, from_avro_datum, to_avro_datum};
use iceberg::spec::{
    DataContentType, DataFileFormat, ManifestFile, ManifestStatus, PartitionSpec, PrimitiveLiteral, Transform,
};
use serde_json::{Value as Json, json};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const AVRO_MAGIC: &[u8] = b"Obj\x01";
const AVRO_SCHEMA_KEY: &str = "avro.schema";
/// The names and ids of the fields that version 2 has added to an entry.
const SEQUENCE_NUMBER_FIELDS: [(&str, i32); 2] = [("sequence_number", 3), ("file_sequence_number", 4)];
const CONTENT_FIELD_ID: i32 = 134;
/// Version 1 requires this field of a file, and version 2 forbids it.
const VERSION_1_FIELD: &str = "block_size_in_bytes";

/// A value for each field of a partition spec, or `None` for NULL.
pub(super) type Partition = Vec<Option<PrimitiveLiteral>>;

/// An entry whose file is part of the snapshot.
pub(super) struct LiveEntry {
    pub sequence_number: i64,
    pub file: ContentFile,
}

/// A data file or a delete file.
pub(super) struct ContentFile {
    pub content: DataContentType,
    pub path: String,
    pub format: DataFileFormat,
    pub size: u64,
    pub is_encrypted: bool,
    pub partition: Partition,
    /// These three are by field id. A bound is in the specification's binary form for a single value.
    pub null_counts: HashMap<i64, i64>,
    pub lower_bounds: HashMap<i64, Vec<u8>>,
    pub upper_bounds: HashMap<i64, Vec<u8>>,
    pub has_one_row_group: bool,
    /// Iceberg's Java library records one for each data file, even if it is unsorted. PyIceberg records none.
    pub has_sort_order: bool,
    pub equality_ids: Vec<i32>,
    /// These three locate a deletion vector.
    pub referenced_data_file: Option<String>,
    pub content_offset: Option<i64>,
    pub content_size: Option<i64>,
}

impl ContentFile {
    /// Iceberg's Java library names a file `00000-TASK-UUID-…`, and PyIceberg puts nothing after the UUID. But PyIceberg
    /// may have imported a file of any name.
    pub fn is_from_java(&self) -> bool {
        self.has_sort_order && self.name_after_uuid().is_some_and(|rest| rest.starts_with('-'))
    }

    /// Whether the file is named as one that Iceberg's Java library or PyIceberg has written.
    pub fn is_from_iceberg(&self) -> bool {
        self.name_after_uuid().is_some()
    }

    fn name_after_uuid(&self) -> Option<&str> {
        const UUID_LENGTH: usize = 36;
        let mut parts = self.path.rsplit('/').next()?.splitn(3, '-');
        let are_numbers = parts.by_ref().take(2).all(|part| part.parse::<u64>().is_ok());
        let (uuid, rest) = parts.next()?.split_at_checked(UUID_LENGTH)?;
        (are_numbers && uuid.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')).then_some(rest)
    }
}

/// A manifest whose header has been read.
struct OpenManifest<'a> {
    header: HashMap<String, Value>,
    /// See [`prepare_schema`].
    positions: Vec<Option<usize>>,
    entries: Reader<'a, Box<dyn Read + 'a>>,
}

impl<'a> OpenManifest<'a> {
    fn new(bytes: &'a [u8], spec: &PartitionSpec) -> Result<Self> {
        let (header, blocks) = decode_header(bytes)?;
        let mut prepared = header.clone();
        let Some(Value::Bytes(schema)) = prepared.get_mut(AVRO_SCHEMA_KEY) else {
            return Err("it has no schema".into());
        };
        let positions = prepare_schema(schema, spec)?;
        let file: Box<dyn Read> = Box::new(Cursor::new(encode_header(prepared)?).chain(blocks));
        Ok(Self { header, positions, entries: Reader::new(file)? })
    }
}

/// Also returns the rest of the file.
fn decode_header(bytes: &[u8]) -> Result<(HashMap<String, Value>, &[u8])> {
    let mut blocks = bytes.strip_prefix(AVRO_MAGIC).ok_or("it is not an Avro file")?;
    match from_avro_datum(&Schema::map(Schema::Bytes), &mut blocks, None)? {
        Value::Map(header) => Ok((header, blocks)),
        _ => Err("it has no header".into()),
    }
}

/// Returns the table's schema as the manifest's writer knew it, unless that has left it out or has a type that the library lacks.
pub(super) fn written_schema(bytes: &[u8]) -> Result<Option<iceberg::spec::Schema>> {
    let Some(Value::Bytes(json)) = decode_header(bytes)?.0.remove("schema") else { return Ok(None) };
    Ok(serde_json::from_slice(&json).ok())
}

fn encode_header(header: HashMap<String, Value>) -> Result<Vec<u8>> {
    Ok([AVRO_MAGIC, &to_avro_datum(&Schema::map(Schema::Bytes), Value::Map(header))?].concat())
}

pub(super) struct RewrittenManifest {
    pub bytes: Vec<u8>,
    pub kept: EntryCount,
    pub removed: EntryCount,
}

#[derive(Default)]
pub(super) struct EntryCount {
    pub files: u32,
    pub rows: u64,
}

/// Returns the manifest as the snapshot `id` leaves it, or `None` if that removes none of its files. It is of version 2,
/// and keeps whatever its writer has recorded of a file.
pub(super) fn without_files(
    bytes: &[u8],
    spec: &PartitionSpec,
    listed: &ManifestFile,
    id: i64,
    is_removed: impl Fn(&str) -> bool,
) -> Result<Option<RewrittenManifest>> {
    let OpenManifest { mut header, entries, .. } = OpenManifest::new(bytes, spec)?;
    let Some(Value::Bytes(encoded)) = header.get_mut(AVRO_SCHEMA_KEY) else { unreachable!("it was opened") };
    let is_upgraded = upgrade_schema(encoded)?;
    let mut prepared = encoded.clone();
    prepare_schema(&mut prepared, spec)?;
    let schema = Schema::parse_reader(&mut &prepared[..])?;
    let [mut kept, mut removed] = [(); 2].map(|()| EntryCount::default());
    let mut live = Vec::new();
    for entry in entries {
        let mut entry = Record::new(entry?)?;
        let mut fields = Record(entry.0.clone());
        let Some(inherited) = inherited_sequence_number(&mut fields, listed)? else { continue };
        if is_upgraded {
            upgrade_entry(&mut entry)?;
        }
        let mut file = fields.required("data_file", Record::new)?;
        let (count, status, snapshot) = match is_removed(&file.required("file_path", string)?) {
            true => (&mut removed, ManifestStatus::Deleted, Some(id)),
            false => (&mut kept, ManifestStatus::Existing, fields.optional("snapshot_id", long)?),
        };
        count.files += 1;
        count.rows += u64::try_from(file.required("record_count", long)?)?;
        entry.set("status", Value::Int(status as i32))?;
        // What the entry has inherited from the old manifest must now be written out.
        entry.set("snapshot_id", Value::Long(snapshot.unwrap_or(listed.added_snapshot_id)))?;
        for (name, _) in SEQUENCE_NUMBER_FIELDS {
            entry.set(name, Value::Long(fields.optional(name, long)?.unwrap_or(inherited)))?;
        }
        live.push(Value::Record(entry.0));
    }
    if removed.files == 0 {
        return Ok(None);
    }
    let spec_id = listed.partition_spec_id.to_string();
    for (key, value) in [
        ("avro.codec", "deflate"),
        ("format-version", "2"),
        ("content", &listed.content.to_string()),
        ("partition-spec-id", &spec_id),
    ] {
        header.insert(key.into(), Value::Bytes(value.into()));
    }
    let marker: [u8; 16] = rand::random();
    let start = [&encode_header(header)?[..], &marker].concat();
    let mut writer = Writer::append_to_with_codec(&schema, start, Codec::Deflate(Default::default()), marker);
    writer.extend(live)?;
    Ok(Some(RewrittenManifest { bytes: writer.into_inner()?, kept, removed }))
}

/// Gives an entry's schema the fields of version 2, and returns whether it lacked any.
fn upgrade_schema(encoded: &mut Vec<u8>) -> Result<bool> {
    let old: Json = serde_json::from_slice(encoded)?;
    let mut schema = old.clone();
    let add = |record: &mut Json, field: Json| -> Result<()> {
        let fields = record.get_mut("fields").and_then(Json::as_array_mut).ok_or("a record is expected")?;
        fields.retain(|it| it["name"] != VERSION_1_FIELD);
        if fields.iter().all(|it| it["name"] != field["name"]) {
            fields.push(field);
        }
        Ok(())
    };
    for (name, id) in SEQUENCE_NUMBER_FIELDS {
        add(&mut schema, json!({"name": name, "type": ["null", "long"], "default": null, "field-id": id}))?;
    }
    let file = field_type(&mut schema, "data_file").ok_or("it lists no files")?;
    add(file, json!({"name": "content", "type": "int", "field-id": CONTENT_FIELD_ID}))?;
    *encoded = serde_json::to_vec(&schema)?;
    Ok(schema != old)
}

/// Makes an entry fit the schema that [`upgrade_schema`] returns.
fn upgrade_entry(entry: &mut Record) -> Result<()> {
    for (name, _) in SEQUENCE_NUMBER_FIELDS {
        entry.add_if_missing(name, Value::Union(0, Value::Null.into()));
    }
    let mut file = entry.required("data_file", Record::new)?;
    file.0.retain(|(name, _)| name != VERSION_1_FIELD);
    file.add_if_missing("content", Value::Int(DataContentType::Data as i32));
    entry.set("data_file", Value::Record(file.0))
}

/// Returns the sequence number that an entry has if it states none, or `None` if its file has been deleted.
fn inherited_sequence_number(entry: &mut Record, listed: &ManifestFile) -> Result<Option<i64>> {
    Ok(match ManifestStatus::try_from(entry.required("status", int)?)? {
        ManifestStatus::Added => Some(listed.sequence_number),
        // This is zero in a table that was of version 1. Where release 0.3.0 has rewritten an imported manifest, it is the import's.
        ManifestStatus::Existing => Some(listed.min_sequence_number),
        ManifestStatus::Deleted => None,
    })
}

fn field_type<'a>(record: &'a mut Json, name: &str) -> Option<&'a mut Json> {
    let mut fields = record.get_mut("fields")?.as_array_mut()?.iter_mut();
    fields.find(|field| field["name"] == name)?.get_mut("type")
}

pub(super) fn live_entries(
    bytes: &[u8],
    spec: &PartitionSpec,
    listed: &ManifestFile,
) -> Result<Vec<LiveEntry>> {
    let OpenManifest { positions, entries: all, .. } = OpenManifest::new(bytes, spec)?;
    let mut entries = Vec::new();
    for entry in all {
        let mut entry = Record::new(entry?)?;
        let Some(inherited) = inherited_sequence_number(&mut entry, listed)? else { continue };
        entries.push(LiveEntry {
            sequence_number: entry.optional("sequence_number", long)?.unwrap_or(inherited),
            file: content_file(entry.required("data_file", Record::new)?, &positions)?,
        });
    }
    Ok(entries)
}

/// Returns the position of each of the spec's fields in a partition record, or `None` for one that is always NULL.
///
/// It also rewrites that record's schema for the Avro library, which refuses some names that other libraries write.
fn prepare_schema(encoded: &mut Vec<u8>, spec: &PartitionSpec) -> Result<Vec<Option<usize>>> {
    let mut schema: Json = serde_json::from_slice(encoded)?;
    let partition = field_type(&mut schema, "data_file").and_then(|file| field_type(file, "partition"));
    let fields =
        partition.and_then(|it| it.get_mut("fields")?.as_array_mut()).ok_or("it has no partitions")?;
    let has_ids = fields.iter().any(|field| field.get("field-id").is_some());
    let mut positions = Vec::new();
    for (index, wanted) in spec.fields().iter().enumerate() {
        let position = match has_ids {
            true => fields.iter().position(|field| field["field-id"] == wanted.field_id),
            false => (fields.len() == spec.fields().len()).then_some(index),
        };
        positions.push(match wanted.transform {
            Transform::Void => None,
            _ => Some(position.ok_or_else(|| format!("it lacks the partition field {}", wanted.name))?),
        });
    }
    let mut definitions = HashMap::new();
    for (position, field) in fields.iter_mut().enumerate() {
        let name = format!("_{position}");
        *field =
            serde_json::json!({"name": name, "type": plain_type(&field["type"], &name, &mut definitions)});
    }
    *encoded = serde_json::to_vec(&schema)?;
    Ok(positions)
}

/// Removes the logical types other than decimals, since the table's schema says what a value means.
///
/// The library cannot refer to a decimal by its name, so each use of a named type repeats it under `new_name`.
fn plain_type(avro_type: &Json, new_name: &str, definitions: &mut HashMap<String, Json>) -> Json {
    if let Json::Array(union) = avro_type {
        return union.iter().map(|branch| plain_type(branch, new_name, definitions)).collect();
    }
    if let Some(name) = avro_type["name"].as_str() {
        definitions.insert(name.into(), avro_type.clone());
    }
    let mut plain = avro_type.as_str().and_then(|name| definitions.get(name)).unwrap_or(avro_type).clone();
    if let Json::Object(attributes) = &mut plain {
        attributes.retain(|key, value| key != "logicalType" || value == "decimal");
        attributes.entry("name").and_modify(|name| *name = new_name.into());
    }
    plain
}

fn content_file(mut file: Record, positions: &[Option<usize>]) -> Result<ContentFile> {
    let partition = file.required("partition", Record::new)?.0;
    let value = |position: &Option<usize>| position.map_or(Ok(None), |it| literal(&partition[it].1));
    let ids = |ids| array(ids)?.into_iter().map(int).collect();
    Ok(ContentFile {
        content: file.optional("content", int)?.unwrap_or_default().try_into()?,
        path: file.required("file_path", string)?,
        format: file.required("file_format", string)?.parse()?,
        size: file.required("file_size_in_bytes", long)?.try_into()?,
        is_encrypted: file.optional("key_metadata", bytes)?.is_some(),
        partition: positions.iter().map(value).collect::<Result<_>>()?,
        null_counts: file.by_field_id("null_value_counts", long)?,
        lower_bounds: file.by_field_id("lower_bounds", bytes)?,
        upper_bounds: file.by_field_id("upper_bounds", bytes)?,
        has_one_row_group: file.optional("split_offsets", array)?.is_some_and(|offsets| offsets.len() == 1),
        has_sort_order: file.optional("sort_order_id", int)?.is_some(),
        equality_ids: file.optional("equality_ids", ids)?.unwrap_or_default(),
        referenced_data_file: file.optional("referenced_data_file", string)?,
        content_offset: file.optional("content_offset", long)?,
        content_size: file.optional("content_size_in_bytes", long)?,
    })
}

fn literal(value: &Value) -> Result<Option<PrimitiveLiteral>> {
    Ok(Some(match value {
        Value::Null => return Ok(None),
        Value::Union(_, inner) => return literal(inner),
        &Value::Boolean(value) => PrimitiveLiteral::Boolean(value),
        &Value::Int(value) => PrimitiveLiteral::Int(value),
        &Value::Long(value) => PrimitiveLiteral::Long(value),
        &Value::Float(value) => PrimitiveLiteral::Float(value.into()),
        &Value::Double(value) => PrimitiveLiteral::Double(value.into()),
        Value::String(value) => PrimitiveLiteral::String(value.clone()),
        Value::Bytes(value) | Value::Fixed(_, value) => PrimitiveLiteral::Binary(value.clone()),
        Value::Decimal(value) => PrimitiveLiteral::Int128(unscaled_value(&Vec::try_from(value)?)?),
        _ => return Err("a partition value is not of a primitive type".into()),
    }))
}

/// Decodes a big-endian number in two's complement.
fn unscaled_value(bytes: &[u8]) -> Result<i128> {
    let sign = bytes.first().map_or(0, |first| i128::from(first.cast_signed() >> 7));
    let append = |value: i128, &byte: &u8| value.checked_mul(256)?.checked_add(byte.into());
    Ok(bytes.iter().try_fold(sign, append).ok_or("a decimal is too large")?)
}

/// An Avro record, whose fields are moved out as they are read.
struct Record(Vec<(String, Value)>);

impl Record {
    fn new(value: Value) -> Result<Self> {
        let Value::Record(fields) = value else { return Err("a record is expected".into()) };
        Ok(Self(fields))
    }

    fn optional<T>(&mut self, name: &str, convert: impl FnOnce(Value) -> Result<T>) -> Result<Option<T>> {
        let Some((_, field)) = self.0.iter_mut().find(|(it, _)| it == name) else { return Ok(None) };
        let value = match std::mem::replace(field, Value::Null) {
            Value::Union(_, inner) => *inner,
            other => other,
        };
        match value {
            Value::Null => Ok(None),
            value => convert(value).map(Some).map_err(|error| format!("{name}: {error}").into()),
        }
    }

    fn required<T>(&mut self, name: &str, convert: impl FnOnce(Value) -> Result<T>) -> Result<T> {
        self.optional(name, convert)?.ok_or_else(|| format!("{name} is missing").into())
    }

    fn add_if_missing(&mut self, name: &str, value: Value) {
        if self.0.iter().all(|(it, _)| it != name) {
            self.0.push((name.into(), value));
        }
    }

    /// An optional field is a union of NULL and one other type.
    fn set(&mut self, name: &str, value: Value) -> Result<()> {
        let (_, field) =
            self.0.iter_mut().find(|(it, _)| it == name).ok_or_else(|| format!("{name} is missing"))?;
        *field = match field {
            Value::Union(branch, old) => {
                Value::Union(*branch ^ u32::from(**old == Value::Null), value.into())
            }
            _ => value,
        };
        Ok(())
    }

    /// Reads a map whose keys are field ids, which Avro holds as an array of pairs.
    fn by_field_id<T>(&mut self, name: &str, convert: fn(Value) -> Result<T>) -> Result<HashMap<i64, T>> {
        let decode = |pair| {
            let mut pair = Self::new(pair)?;
            Ok((pair.required("key", long)?, pair.required("value", convert)?))
        };
        self.optional(name, array)?.unwrap_or_default().into_iter().map(decode).collect()
    }
}

fn long(value: Value) -> Result<i64> {
    match value {
        Value::Int(number) => Ok(number.into()),
        Value::Long(number) => Ok(number),
        _ => Err("an integer is expected".into()),
    }
}

fn int(value: Value) -> Result<i32> {
    Ok(long(value)?.try_into()?)
}

fn string(value: Value) -> Result<String> {
    if let Value::String(text) = value { Ok(text) } else { Err("a string is expected".into()) }
}

fn bytes(value: Value) -> Result<Vec<u8>> {
    if let Value::Bytes(bytes) = value { Ok(bytes) } else { Err("bytes are expected".into()) }
}

fn array(value: Value) -> Result<Vec<Value>> {
    if let Value::Array(items) = value { Ok(items) } else { Err("an array is expected".into()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_partition_fields_may_share_a_named_type() {
        let record = |name, fields: Json| json!({"type": "record", "name": name, "fields": fields});
        let decimal =
            json!({"type": "fixed", "name": "d", "size": 1, "logicalType": "decimal", "precision": 2});
        let fields = json!([{"name": "a", "type": ["null", decimal]}, {"name": "b", "type": ["null", "d"]}]);
        let file = record("file", json!([{"name": "partition", "type": record("partition", fields)}]));
        let mut schema =
            record("entry", json!([{"name": "data_file", "type": file}])).to_string().into_bytes();
        prepare_schema(&mut schema, &PartitionSpec::unpartition_spec()).unwrap();

        let schema = Schema::parse_reader(&mut &schema[..]).unwrap();
        // Each value follows the index of its branch in the union.
        let entry = from_avro_datum(&schema, &mut &[2, 0xFF, 2, 7][..], None).unwrap();
        let mut file = Record::new(entry).unwrap().required("data_file", Record::new).unwrap();
        let partition = file.required("partition", Record::new).unwrap().0;
        let values = Vec::from_iter(partition.iter().map(|(_, value)| literal(value).unwrap()));
        assert_eq!(values, [-1, 7].map(|value| Some(PrimitiveLiteral::Int128(value))));
    }
}

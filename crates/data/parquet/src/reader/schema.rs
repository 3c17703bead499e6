//! Decodes a file's schema into its columns, with their Arrow types and their physical layout.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Fields, TimeUnit};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, SortOrder, Type};
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::ColumnDescriptor;
use tidewater_fileio::{RangeReader, Result, corrupt};

use super::calendar::Rebase;
use super::thrift::ThriftReader;
use crate::StoredAs;

/// What Spark calls the root of every schema.
pub(super) const SPARK_SCHEMA_ROOT: &str = "spark_schema";
/// The library decodes a schema by recursion.
const MAX_SCHEMA_DEPTH: usize = 64;

/// A longer schema is not cached, because the cache is outside any scan's budget.
const MAX_CACHED_SCHEMA_BYTES: usize = 16 << 10;

/// A schema's columns, and its number of leaves.
type DecodedSchema = (Arc<[FileColumn]>, usize);

thread_local! {
    /// The last schema and its bytes. A table's files mostly share one, which can take longer to decode than
    /// a small file takes to scan.
    static LAST_SCHEMA: RefCell<Option<(Vec<u8>, DecodedSchema)>> = const { RefCell::new(None) };
}

/// A top-level column, or a field of a struct. A field's name is its path, joined by dots.
pub struct FileColumn {
    pub name: String,
    /// A top-level column whose name has a dot may have the same name as a field.
    pub is_field: bool,
    pub logical: DataType,
    /// The type that other Arrow readers give the column, such as Float16 where `logical` is Float32.
    pub written: DataType,
    pub stored_as: Option<StoredAs>,
    /// The id by which table formats identify the column. Only leaves have one here.
    pub(super) field_id: Option<i32>,
    /// `None` for lists, maps and structs.
    pub(super) leaf: Option<LeafColumn>,
}

#[derive(Clone, Copy)]
pub(super) struct LeafColumn {
    /// The position of its column chunk in each row group.
    pub index: usize,
    pub physical: Type,
    /// The size of a value in bytes, for fixed-width types.
    pub width: Option<usize>,
    /// The definition level of a value that is not NULL. It is the number of optional fields on the column's path.
    pub max_definition_level: u8,
    pub is_half_float: bool,
    /// Whether the format defines how its values compare, without which its bounds mean nothing.
    pub has_sort_order: bool,
    /// Set once the whole footer has been read, if the values are in a legacy calendar.
    pub rebase: Option<Rebase>,
}

/// Skips the schema's elements and counts them. It refuses a schema so deep that the library would overflow its
/// stack.
pub(super) fn skip_schema(reader: &mut RangeReader) -> Result<usize> {
    let elements = reader.list()?.0;
    let mut children_left: Vec<i64> = Vec::new();
    for _ in 0..elements {
        let [.., children] = reader.numbers::<6>()?;
        if let Some(siblings) = children_left.last_mut() {
            *siblings -= 1;
        }
        children_left.push(children.unwrap_or(0));
        if children_left.len() > MAX_SCHEMA_DEPTH {
            return Err(corrupt("its schema is nested too deeply"));
        }
        while children_left.pop_if(|left| *left <= 0).is_some() {}
    }
    Ok(elements as usize)
}

pub(super) fn decode_schema_cached(encoded: &[u8]) -> Result<DecodedSchema> {
    LAST_SCHEMA.with_borrow_mut(|last| {
        if let Some((_, decoded)) = last.as_ref().filter(|(bytes, _)| *bytes == encoded) {
            return Ok(decoded.clone());
        }
        let decoded = decode_schema(encoded)?;
        *last = (encoded.len() <= MAX_CACHED_SCHEMA_BYTES).then(|| (encoded.to_vec(), decoded.clone()));
        Ok(decoded)
    })
}

/// Types come from Parquet's own schema alone, as in DuckDB, and not from any that Arrow left there.
fn decode_schema(encoded: &[u8]) -> Result<DecodedSchema> {
    let schema = ParquetMetaDataReader::decode_schema(encoded).map_err(corrupt)?;
    let fields = parquet_to_arrow_schema(&schema, None).map_err(corrupt)?.fields;
    let mut flattener = Flattener { root: schema.name(), leaves: HashMap::new(), columns: Vec::new() };
    for (index, leaf) in schema.columns().iter().enumerate().filter(|(_, leaf)| leaf.max_rep_level() == 0) {
        flattener.leaves.entry(leaf.path().parts()).or_insert((index, leaf));
    }
    flattener.add(&fields, &mut Vec::new());
    Ok((flattener.columns.into(), schema.num_columns()))
}

/// Lists a schema's columns, with the fields of each struct after the struct itself.
struct Flattener<'a> {
    root: &'a str,
    /// The leaves that are in no list or map, by their paths.
    leaves: HashMap<&'a [String], (usize, &'a ColumnDescriptor)>,
    columns: Vec<FileColumn>,
}

impl Flattener<'_> {
    fn add(&mut self, fields: &Fields, path: &mut Vec<String>) {
        for field in fields {
            path.push(field.name().clone());
            let name = path.join(".");
            let data_type = field.data_type();
            let leaf = self.leaves.get(&path[..]).filter(|_| !data_type.is_nested());
            let info = leaf.map(|(_, leaf)| leaf.self_type().get_basic_info());
            self.columns.push(FileColumn {
                name,
                is_field: path.len() > 1,
                field_id: info.filter(|info| info.has_id()).map(|info| info.id()),
                logical: leaf.map_or(data_type.clone(), |(_, leaf)| logical_type(data_type, leaf, self.root)),
                written: data_type.clone(),
                stored_as: info.and_then(|info| StoredAs::in_file(info, data_type)),
                leaf: leaf.map(|&(index, leaf)| LeafColumn::new(index, leaf, data_type)),
            });
            if let DataType::Struct(children) = data_type {
                self.add(children, path);
            }
            path.pop();
        }
    }
}

impl LeafColumn {
    fn new(index: usize, leaf: &ColumnDescriptor, data_type: &DataType) -> Self {
        Self {
            index,
            physical: leaf.physical_type(),
            width: match leaf.physical_type() {
                Type::BOOLEAN => Some(1),
                Type::INT32 | Type::FLOAT => Some(4),
                Type::INT64 | Type::DOUBLE => Some(8),
                Type::INT96 => Some(12),
                Type::FIXED_LEN_BYTE_ARRAY => Some(leaf.type_length() as usize),
                Type::BYTE_ARRAY => None,
            },
            max_definition_level: leaf.max_def_level() as u8,
            is_half_float: *data_type == DataType::Float16,
            has_sort_order: leaf.physical_type() != Type::INT96 && leaf.sort_order() != SortOrder::UNDEFINED,
            rebase: None,
        }
    }

    pub fn is_optional(&self) -> bool {
        self.max_definition_level > 0
    }
}

fn logical_type(arrow: &DataType, leaf: &ColumnDescriptor, root: &str) -> DataType {
    match *arrow {
        // INT96 is Spark's default timestamp. Nanoseconds would not reach its years 1 and 9999. The file does not say
        // that the values are instants, as Spark's are, and Spark would read a result with no zone as local time.
        DataType::Timestamp(..) if leaf.physical_type() == Type::INT96 => {
            DataType::Timestamp(TimeUnit::Microsecond, (root == SPARK_SCHEMA_ROOT).then(|| "UTC".into()))
        }
        DataType::Binary if leaf.converted_type() == ConvertedType::ENUM => DataType::Utf8,
        DataType::FixedSizeBinary(_) => DataType::Binary,
        DataType::Float16 => DataType::Float32,
        DataType::Decimal256(precision, scale) if precision <= 38 => DataType::Decimal128(precision, scale),
        ref other => other.clone(),
    }
}

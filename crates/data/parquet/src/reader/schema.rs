//! Decodes a file's schema into its columns, with their Arrow types and their physical layout.

use std::cell::RefCell;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use parquet::arrow::{PARQUET_FIELD_ID_META_KEY, parquet_to_arrow_schema};
use parquet::basic::{ConvertedType, Repetition, SortOrder, Type};
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor, Type as SchemaType, TypePtr};
use tidewater_fileio::{RangeReader, Result, corrupt};
use tidewater_nested::with_children;

use super::calendar::Rebase;
use super::thrift::ThriftReader;
use crate::StoredAs;
use crate::parts::child_paths;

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

/// A top-level column, or a part of one. A part's name is its path, joined by dots, as in `stops.element.city`.
#[derive(Clone)]
pub struct FileColumn {
    pub name: String,
    /// A top-level column whose name has a dot may have the same name as a field.
    pub is_field: bool,
    pub logical: DataType,
    /// The type that other Arrow readers give the column, such as Float16 where `logical` is Float32.
    pub written: DataType,
    pub stored_as: Option<StoredAs>,
    /// The id by which table formats identify the column.
    pub(super) field_id: Option<i32>,
    /// `None` for lists, maps and structs.
    pub(super) leaf: Option<LeafColumn>,
    /// The definition level from which it is not NULL.
    pub(super) defined_level: u8,
    /// The element of a list, the key and the value of a map, or the fields of a struct.
    pub(super) children: Arc<[FileColumn]>,
}

#[derive(Clone, Copy)]
pub(super) struct LeafColumn {
    /// The position of its column chunk in each row group.
    pub index: usize,
    pub physical: Type,
    /// See [`tidewater_types::ReadOptions::make_lenient`].
    pub is_lenient: bool,
    /// The size of a value in bytes, for fixed-width types.
    pub width: Option<usize>,
    /// The definition level of a value that is not NULL. It is the number of optional fields on the column's path.
    pub max_definition_level: u8,
    /// The number of lists and maps around it.
    pub max_repetition_level: u8,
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
    let modern = SchemaDescriptor::new(with_modern_lists(&schema.root_schema_ptr()).map_err(corrupt)?);
    let fields = parquet_to_arrow_schema(&modern, None).map_err(corrupt)?.fields;
    let mut walk = SchemaWalk { schema: &schema, next_leaf: 0 };
    let mut columns = Vec::new();
    for field in &fields {
        walk.column(field, field.name().clone(), false, 0).list_with_fields(&mut columns);
    }
    Ok((columns.into(), schema.num_columns()))
}

/// The library misreads a two-level list whose elements are lists or maps, as Spark's `writeLegacyFormat` writes it. This adds
/// the third level, which is required and so changes no value's levels.
fn with_modern_lists(node: &TypePtr) -> parquet::errors::Result<TypePtr> {
    if node.is_primitive() {
        return Ok(node.clone());
    }
    let info = node.get_basic_info();
    let group = |fields| {
        let group = SchemaType::group_type_builder(node.name())
            .with_fields(fields)
            .with_id(info.has_id().then(|| info.id()));
        group.with_converted_type(info.converted_type()).with_logical_type(info.logical_type_ref().cloned())
    };
    let child = |child: &TypePtr| {
        let own = child.get_basic_info();
        let is_collection = matches!(own.converted_type(), ConvertedType::LIST | ConvertedType::MAP);
        let modern = with_modern_lists(child)?;
        if info.converted_type() != ConvertedType::LIST
            || !is_collection
            || own.repetition() != Repetition::REPEATED
        {
            return Ok(modern);
        }
        let element = SchemaType::group_type_builder("element").with_fields(modern.get_fields().to_vec());
        let element = element
            .with_converted_type(own.converted_type())
            .with_repetition(Repetition::REQUIRED)
            .build()?;
        let list = SchemaType::group_type_builder("list").with_fields(vec![element.into()]);
        list.with_repetition(Repetition::REPEATED).build().map(Arc::new)
    };
    let fields = node.get_fields().iter().map(child).collect::<parquet::errors::Result<Vec<_>>>()?;
    if fields.iter().zip(node.get_fields()).all(|(new, old)| Arc::ptr_eq(new, old)) {
        return Ok(node.clone());
    }
    let rebuilt =
        if info.has_repetition() { group(fields).with_repetition(info.repetition()) } else { group(fields) };
    rebuilt.build().map(Arc::new)
}

/// Visits Arrow's fields and Parquet's leaves together, which are in the same order.
struct SchemaWalk<'a> {
    schema: &'a SchemaDescriptor,
    next_leaf: usize,
}

impl SchemaWalk<'_> {
    /// `level` is the definition level from which the column's parent has a place for it.
    fn column(&mut self, field: &Field, name: String, is_field: bool, level: u8) -> FileColumn {
        let written = field.data_type();
        let defined_level = level + u8::from(field.is_nullable());
        let inner_level = defined_level + u8::from(matches!(written, DataType::List(_) | DataType::Map(..)));
        let child = |(path, child): (String, &FieldRef)| self.column(child, path, true, inner_level);
        let children: Arc<[FileColumn]> = child_paths(&name, written).map(child).collect();
        let index = self.next_leaf;
        let leaf = self.schema.columns().get(index).filter(|_| !written.is_nested());
        self.next_leaf += usize::from(leaf.is_some());
        FileColumn {
            name,
            is_field,
            field_id: field.metadata().get(PARQUET_FIELD_ID_META_KEY).and_then(|id| id.parse().ok()),
            logical: match leaf {
                Some(leaf) => logical_type(written, leaf, self.schema.name()),
                None => with_children(written, children.iter().map(|child| child.logical.clone()).collect()),
            },
            written: written.clone(),
            stored_as: leaf.and_then(|leaf| StoredAs::in_file(leaf.self_type().get_basic_info(), written)),
            leaf: leaf.map(|leaf| LeafColumn::new(index, leaf, written)),
            defined_level,
            children,
        }
    }
}

impl FileColumn {
    /// The column itself, unless it is nested.
    pub fn leaves(&self) -> Vec<&Self> {
        if self.children.is_empty() {
            vec![self]
        } else {
            self.children.iter().flat_map(Self::leaves).collect()
        }
    }

    /// Lists the column, and then the fields of a struct.
    fn list_with_fields(&self, columns: &mut Vec<Self>) {
        columns.push(self.clone());
        if matches!(self.logical, DataType::Struct(_)) {
            self.children.iter().for_each(|field| field.list_with_fields(columns));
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
            max_repetition_level: leaf.max_rep_level() as u8,
            is_half_float: *data_type == DataType::Float16,
            is_lenient: false,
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

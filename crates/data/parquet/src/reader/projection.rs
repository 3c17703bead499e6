//! Matches the table's columns to a file's, and selects the row groups that can match the filter.

use std::collections::HashSet;
use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use parquet::basic::Type;
use tidewater_fileio::{OpenFile, Result, ScanError, ScanMemory};
use tidewater_nested::children;
use tidewater_types::ReadOptions;

use super::annotations::{Annotations, digits_of};
use super::footer::{Footer, RowGroupSelection};
use super::nested::Shape;
use super::pruning::{Pruning, select_row_groups};
use super::schema::{FileColumn, LeafColumn};
use super::statistics::Statistics;
use crate::parts::is_within;
use crate::types::{ambiguous_name, stored_type};
use crate::widening::{common_type, convert};

/// A wanted column, and the file's leaves that are read for it.
pub(super) struct ProjectedField {
    pub shape: Shape,
    pub leaves: Vec<ProjectedColumn>,
}

/// A wanted leaf that the file has.
#[derive(Clone)]
pub(super) struct ProjectedColumn {
    pub leaf: LeafColumn,
    /// The logical type that the file's values are decoded to.
    pub decoded: DataType,
    /// The table's type, if the decoded values must be converted to it.
    pub converted: Option<DataType>,
}

/// Finds each wanted column in the file, and selects the column chunks to read.
///
/// Also returns the file's columns whose types conflict, but which its footer says are only NULL. Those are taken to be missing.
pub(super) fn project(
    file: &mut OpenFile,
    slice: &Range<u64>,
    wanted: &Schema,
    options: &ReadOptions,
    pruning: Option<Pruning>,
    budget: &ScanMemory,
) -> Result<(Vec<ProjectedField>, RowGroupSelection, Schema)> {
    let annotations = match options
        .duration_units
        .iter()
        .any(|(path, _)| wanted.fields().iter().any(|it| is_within(path, it.name())))
    {
        true => Footer::read(file, budget)?.into_annotations(budget)?,
        false => Annotations::default(),
    };
    let footer = Footer::read(file, budget)?;
    check_related(&footer.columns, &options.csv.column_names)?;
    check_structs(&footer.columns, wanted, options)?;
    options
        .check_columns(footer.columns.iter().map(|it| it.name.as_str()))
        .map_err(ScanError::InvalidData)?;
    let find = |field: &Field| {
        let mut matcher = Matcher { annotations: &annotations, options, leaves: Vec::new() };
        let column = find_file_column(&footer.columns, field.name(), options)?;
        let shape = matcher.shape(column, field)?;
        let is_lenient = options.is_lenient(field.name());
        matcher.leaves.iter_mut().for_each(|it| it.leaf.is_lenient = is_lenient);
        Ok::<_, ScanError>(ProjectedField { shape, leaves: matcher.leaves })
    };
    let found = Vec::from_iter(wanted.fields().iter().map(|field| (field, find(field))));
    // The type of a column that has no values conflicts with no other.
    let null_columns = match found.iter().any(|(_, found)| found.is_err()) {
        true => Footer::read(file, budget)?.into_null_columns(budget)?,
        false => Vec::new(),
    };
    let mut said_to_be_null = Vec::new();
    let columns = found.into_iter().map(|(field, found)| {
        found.or_else(|error| match find_file_column(&footer.columns, field.name(), options) {
            Ok(Some(column)) if null_columns.contains(&column.name) => {
                said_to_be_null.push(Field::new(&column.name, column.logical.clone(), true));
                Ok(ProjectedField { shape: Shape::Missing, leaves: Vec::new() })
            }
            _ => Err(error.in_column(field.name())),
        })
    });
    let mut columns = columns.collect::<Result<Vec<_>>>()?;
    let selection = select_row_groups(file, footer, slice, (wanted, &mut columns), pruning, budget)?;
    Ok((columns, selection, Schema::new(said_to_be_null)))
}

/// Refuses a file that has none of the table's columns, as the client does for those that it takes the schema from.
fn check_related(columns: &[FileColumn], table_columns: &[String]) -> Result<()> {
    if columns.is_empty() || table_columns.is_empty() || table_columns.contains(&columns[0].name) {
        return Ok(());
    }
    let names: HashSet<String> = columns.iter().map(|column| column.name.to_lowercase()).collect();
    let is_in_file = |name: &str| names.contains(&name.to_lowercase());
    if table_columns.iter().any(|name| is_in_file(name) || parents(name).any(is_in_file)) {
        return Ok(());
    }
    Err(ScanError::InvalidData(
        "the files' schemas disagree: it has no column in common with the others. Leave it out with a glob"
            .into(),
    ))
}

/// Refuses a file in which the struct around a wanted field is something else. Otherwise the field would be NULL.
fn check_structs(columns: &[FileColumn], wanted: &Schema, options: &ReadOptions) -> Result<()> {
    let lists = [&options.csv.column_names, &options.stated_columns];
    let Some(table_columns) = lists.into_iter().find(|names| !names.is_empty()) else { return Ok(()) };
    let is_column = |name| options.find_column(table_columns.iter().map(String::as_str), name).is_some();
    for name in wanted.fields().iter().map(|field| field.name()) {
        // A name may also have a dot of its own, as `price.usd` has beside a column `price`.
        for parent in parents(name).filter(|parent| !is_column(parent)) {
            if let Some(column) = find_file_column(columns, parent, options)?
                && !matches!(column.logical, DataType::Struct(_) | DataType::Null)
                && find_file_column(columns, name, options)?.is_none()
            {
                // The plan does not say whether the table's column is a field, or only has such a name.
                let message = format!(
                    "it is {} here, so the files' schemas disagree if \"{name}\" is a field of a struct in the others. \
                     If that is a column with a dot in its name, add #schema_files=all to the path",
                    column.logical
                );
                return Err(ScanError::InvalidData(message).in_column(parent));
            }
        }
    }
    Ok(())
}

/// Returns `a` and `a.b` for `a.b.c`.
fn parents(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('.').map(|(dot, _)| &name[..dot])
}

/// Matches the parts of one wanted column to the file's.
struct Matcher<'a> {
    annotations: &'a Annotations,
    options: &'a ReadOptions,
    leaves: Vec<ProjectedColumn>,
}

impl Matcher<'_> {
    /// `wanted` is named by its path in the table.
    fn shape(&mut self, column: Option<&FileColumn>, wanted: &Field) -> Result<Shape> {
        let Some(column) = column.filter(|column| !column.logical.is_null()) else {
            return Ok(Shape::Missing);
        };
        let leaf = self.leaves.len();
        if !wanted.data_type().is_nested() {
            self.leaves.push(ProjectedColumn::new(column, self.annotations, wanted, self.options)?);
            return Ok(Shape::Leaf(leaf));
        } else if children(wanted.data_type()).is_empty() {
            return Err(ScanError::Unsupported(format!("the type {}", wanted.data_type())));
        } else if std::mem::discriminant(&column.logical) != std::mem::discriminant(wanted.data_type()) {
            return Err(conflict(column, wanted));
        }
        let mut matched = 0;
        let child = |(at, field): (usize, &FieldRef)| {
            let (part, found) = match wanted.data_type() {
                DataType::Struct(_) => (field.name().as_str(), None),
                _ => (&column.children[at].name[column.name.len() + 1..], Some(&column.children[at])),
            };
            let path = format!("{}.{part}", wanted.name());
            let found = match found {
                None if self.options.column_mapping.iter().any(|mapping| mapping.name == path) => {
                    find_file_column(&column.children, &path, self.options)?
                }
                None => find_by_name(&column.children, &format!("{}.{part}", column.name), self.options)?,
                found => found,
            };
            matched += usize::from(found.is_some());
            self.shape(found, &Field::new(path, field.data_type().clone(), true))
        };
        let children = children(wanted.data_type()).iter().enumerate().map(child).collect::<Result<_>>()?;
        if matched < column.children.len() && !self.options.csv.column_names.is_empty() {
            return Err(ScanError::InvalidData(
                "it has a field that the files which the schema was taken from lack: add #schema_files=all to the path".into(),
            ));
        }
        // Even if all its parts are NULL, the group needs the levels of some leaf.
        if self.leaves.len() == leaf {
            let first =
                std::iter::successors(Some(column), |it| it.children.first()).last().unwrap_or(column);
            let decoded = if first.logical.is_null() { DataType::Int32 } else { first.logical.clone() };
            let leaf = first.leaf.ok_or_else(|| conflict(column, wanted))?;
            self.leaves.push(ProjectedColumn { leaf, decoded, converted: None });
        }
        Ok(Shape::Group { leaf, defined_level: column.defined_level, children })
    }
}

fn conflict(column: &FileColumn, wanted: &Field) -> ScanError {
    ScanError::InvalidData(format!(
        "the files' schemas disagree: it is {} here, but {} in the table",
        column.logical,
        wanted.data_type()
    ))
}

impl ProjectedColumn {
    fn new(
        column: &FileColumn,
        annotations: &Annotations,
        wanted: &Field,
        options: &ReadOptions,
    ) -> Result<Self> {
        let table_type = wanted.data_type();
        let conflict = || conflict(column, wanted);
        let leaf = column.leaf.ok_or_else(conflict)?;
        if let Some(&(_, digits)) = options.duration_units.iter().find(|(name, _)| name == wanted.name()) {
            match (annotations.unit_of(&column.name), table_type) {
                (Some(unit), DataType::Duration(wanted)) if unit != *wanted => {
                    let converted = Some(table_type.clone());
                    return Ok(Self { leaf, decoded: DataType::Duration(unit), converted });
                }
                (Some(unit), _) if digits_of(unit) != digits => {
                    return Err(ScanError::InvalidData(format!(
                        "it holds durations with the unit {unit:?}, and other files have another unit, so it cannot be \
                         read as a number. To read durations, give the path #schema_files=all and no type for it"
                    )));
                }
                (None, DataType::Duration(_)) if !column.logical.is_null() => return Err(conflict()),
                _ => {}
            }
        }
        let needs_conversion = match (&column.logical, &stored_type(table_type)) {
            (_, DataType::Decimal256(precision, _)) => {
                return Err(ScanError::InvalidData(format!(
                    "it is a DECIMAL of {precision} digits, and at most 38 are supported. State a type that holds its \
                     values, as in PATH#types={}:DECIMAL(38,9)",
                    wanted.name()
                )));
            }
            (DataType::Decimal256(..), stored) if stored.is_integer() || stored.is_decimal() => true,
            (found, stored) if found == stored => false,
            // A table's schema can express types that Parquet's schema cannot.
            (DataType::Int64, DataType::Duration(_)) => false,
            (DataType::Timestamp(found, Some(_)), DataType::Timestamp(stored, Some(_))) => found != stored,
            // INT96 does not say whether it is an instant.
            (DataType::Timestamp(..), DataType::Timestamp(..))
                if options.has_declared_type(wanted.name()) || leaf.physical == Type::INT96 =>
            {
                true
            }
            // Old writers do not annotate strings.
            (DataType::Binary, DataType::Utf8) if options.has_declared_type(wanted.name()) => true,
            (found, _) if !table_type.is_null() && common_type(found, table_type).is_some() => true,
            _ => return Err(conflict()),
        };
        Ok(match needs_conversion {
            true => Self { leaf, decoded: column.logical.clone(), converted: Some(table_type.clone()) },
            false => Self { leaf, decoded: table_type.clone(), converted: None },
        })
    }

    /// Returns a column chunk's bounds in the table's type.
    pub fn bounds(&self, statistics: &Statistics, rows: u64) -> Option<ArrayRef> {
        let bounds = statistics.bounds_array(&self.leaf, &self.decoded, rows);
        let bounds = bounds.filter(|bounds| self.leaf.rebase.is_none_or(|rebase| rebase.keeps(bounds)))?;
        match &self.converted {
            Some(data_type) => convert(&bounds, data_type).ok(),
            None => Some(bounds),
        }
    }
}

fn find_file_column<'a>(
    columns: &'a [FileColumn],
    name: &str,
    options: &ReadOptions,
) -> Result<Option<&'a FileColumn>> {
    let Some(mapping) = options.column_mapping.iter().find(|mapping| mapping.name == name) else {
        return find_by_name(columns, name, options);
    };
    let has_ids = columns.iter().any(|it| it.field_id.is_some());
    match (mapping.field_id, &mapping.physical_names) {
        (Some(id), _) if has_ids => Ok(columns.iter().find(|column| column.field_id == Some(id))),
        (_, Some(physical_names)) => {
            let found =
                physical_names.iter().filter_map(|name| find_by_name(columns, name, options).transpose());
            // Of several columns with names of one field, Iceberg's own readers take the file's last.
            let position = |column: &&FileColumn| columns.element_offset(column);
            Ok(found.collect::<Result<Vec<_>>>()?.into_iter().max_by_key(position))
        }
        (_, None) => Err(ScanError::InvalidData(
            "the file has no field ids, and its table has no name mapping to find the column by".into(),
        )),
    }
}

fn find_by_name<'a>(
    columns: &'a [FileColumn],
    name: &str,
    options: &ReadOptions,
) -> Result<Option<&'a FileColumn>> {
    let names = columns.iter().map(|column| column.name.as_str());
    let Some(found) = options.find_column(names, name).map(|position| &columns[position]) else {
        return Ok(None);
    };
    let is_rival =
        |other: &FileColumn| other.is_field != found.is_field && other.name.eq_ignore_ascii_case(&found.name);
    if !name.contains('.') || !columns.iter().any(is_rival) {
        return Ok(Some(found));
    }
    let own = columns.iter().find(|it| options.has_exact_columns() && !it.is_field && it.name == name);
    own.map(Some).ok_or_else(|| ScanError::InvalidData(ambiguous_name(name)))
}

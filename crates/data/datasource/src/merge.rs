//! Merges the schemas of a table's files by column name, like Spark's `mergeSchema` and DuckDB's `union_by_name`.
//!
//! A column that only some files have is NULL in the others. Names that differ only in case are one column, unless
//! some file has both. A conflict between two files' types is recorded, and fails only a query that uses the column.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use tidewater_parquet::common_type;
use tidewater_types::Failure;

/// What one or more files show about a column's type.
pub(crate) trait ColumnType: Clone {
    /// Adds what another file shows. Returns `None` on a conflict, and otherwise whether the type has changed.
    fn merge(&mut self, other: &Self) -> Option<bool>;

    fn data_type(&self) -> DataType;
}

impl ColumnType for DataType {
    fn merge(&mut self, other: &Self) -> Option<bool> {
        // A nested column is never read as a whole, and the fields of a struct are merged on their own.
        if self.is_nested() && other.is_nested() {
            return Some(false);
        }
        let common = common_type(self, other)?;
        Some(std::mem::replace(self, common) != *self)
    }

    fn data_type(&self) -> DataType {
        self.clone()
    }
}

pub(crate) struct MergedColumn<T> {
    pub name: String,
    pub column_type: T,
    pub conflict: Option<Failure>,
    /// The last file that changed the type, and the column's type in that file.
    origin: (String, T),
}

impl<T: ColumnType> MergedColumn<T> {
    fn merge(&mut self, other: &T, file: &str) {
        match self.column_type.merge(other) {
            Some(true) => self.origin = (file.into(), other.clone()),
            Some(false) => {}
            None => {
                let (first_file, first_type) = &self.origin;
                self.conflict.get_or_insert(Failure::data(format!(
                    "the files' schemas disagree: column \"{}\" is {} in {first_file}, but {} in {file}",
                    self.name,
                    first_type.data_type(),
                    other.data_type()
                )));
            }
        }
    }
}

pub(crate) struct SchemaMerger<T> {
    columns: Vec<MergedColumn<T>>,
    positions: HashMap<String, usize>,
    lowercase_names: HashSet<String>,
    /// Whether some file has two names that differ only in case.
    is_case_sensitive: bool,
}

impl<T: ColumnType> SchemaMerger<T> {
    pub fn new() -> Self {
        Self {
            columns: Vec::new(),
            positions: HashMap::new(),
            lowercase_names: HashSet::new(),
            is_case_sensitive: false,
        }
    }

    /// Refuses a file that has none of the columns of the earlier ones. It belongs to another table, or it lacks a
    /// header, and all its rows would count as NULL.
    pub fn check_related(&self, file: &str, columns: &[(String, T)]) -> Result<(), Failure> {
        let is_known = |(name, _): &(String, T)| self.lowercase_names.contains(&name.to_lowercase());
        match self.columns.first() {
            Some(MergedColumn { origin: (other, _), .. })
                if !columns.is_empty() && !columns.iter().any(is_known) =>
            {
                Err(Failure::data(format!(
                    "the files' schemas disagree: {file} has no column in common with {other}. \
                     Leave one of them out with a glob"
                )))
            }
            _ => Ok(()),
        }
    }

    pub fn add(&mut self, file: &str, columns: &[(String, T)]) {
        let mut lowercase_names = HashSet::new();
        for (name, column_type) in columns {
            self.is_case_sensitive |= !lowercase_names.insert(name.to_lowercase());
            if let Some(&position) = self.positions.get(name) {
                self.columns[position].merge(column_type, file);
                continue;
            }
            self.positions.insert(name.clone(), self.columns.len());
            self.columns.push(MergedColumn {
                name: name.clone(),
                column_type: column_type.clone(),
                conflict: None,
                origin: (file.into(), column_type.clone()),
            });
        }
        self.lowercase_names.extend(lowercase_names);
    }

    /// Returns the columns in the order of their first appearance, and whether their names match in any case.
    pub fn finish(self) -> (Vec<MergedColumn<T>>, bool) {
        if self.is_case_sensitive {
            return (self.columns, false);
        }
        let mut merged: Vec<MergedColumn<T>> = Vec::new();
        let mut positions = HashMap::new();
        for column in self.columns {
            let position = *positions.entry(column.name.to_lowercase()).or_insert(merged.len());
            match merged.get_mut(position) {
                Some(first) => {
                    first.merge(&column.column_type, &column.origin.0);
                    first.conflict = first.conflict.take().or(column.conflict);
                }
                None => merged.push(column),
            }
        }
        (merged, true)
    }
}

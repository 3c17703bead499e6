//! Merges the schemas of a table's files by column name, like Spark's `mergeSchema` and DuckDB's `union_by_name`.
//!
//! A column that only some files have is NULL in the others. Names that differ only in case are one column, unless
//! some file has both. A conflict between two files' types is recorded, and fails only a query that uses the column.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::DataType;
use tidewater_parquet::common_type;
use tidewater_types::{ColumnMapping, Failure, ReadOptions};

/// What one or more files show about a column's type.
pub(crate) trait ColumnType: Clone {
    /// Adds what another file shows. Returns `None` on a conflict, and otherwise whether the type has changed.
    fn merge(&mut self, other: &Self) -> Option<bool>;

    fn data_type(&self) -> DataType;

    fn is_struct(&self) -> bool {
        matches!(self.data_type(), DataType::Struct(_))
    }
}

impl ColumnType for DataType {
    fn merge(&mut self, other: &Self) -> Option<bool> {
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
    /// The names that the files have for the column, or `None` if it must be spelled exactly.
    pub spellings: Option<Vec<String>>,
    /// Whether it is a struct in any file.
    has_fields: bool,
    /// The last file that changed the type, and the column's type in that file.
    origin: (String, T),
}

impl<T: ColumnType> MergedColumn<T> {
    fn merge(&mut self, other: &T, file: &str) {
        self.has_fields |= other.is_struct();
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
    /// The names, in lower case, that some file has in two spellings.
    paired_names: HashSet<String>,
}

impl<T: ColumnType> SchemaMerger<T> {
    pub fn new() -> Self {
        Self {
            columns: Vec::new(),
            positions: HashMap::new(),
            lowercase_names: HashSet::new(),
            paired_names: HashSet::new(),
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
            self.paired_names.extend(lowercase_names.replace(name.to_lowercase()));
            if let Some(&position) = self.positions.get(name) {
                self.columns[position].merge(column_type, file);
                continue;
            }
            self.positions.insert(name.clone(), self.columns.len());
            self.columns.push(MergedColumn {
                name: name.clone(),
                column_type: column_type.clone(),
                conflict: None,
                spellings: None,
                has_fields: column_type.is_struct(),
                origin: (file.into(), column_type.clone()),
            });
        }
        self.lowercase_names.extend(lowercase_names);
    }

    /// Returns the columns in the order of their first appearance, and whether all their names match in any case.
    pub fn finish(self) -> (Vec<MergedColumn<T>>, bool) {
        let mut merged: Vec<MergedColumn<T>> = Vec::new();
        let mut positions = HashMap::new();
        for mut column in self.columns {
            let lowercase = column.name.to_lowercase();
            // The fields of the structs `s` and `S` must be kept apart too.
            let mut ends = lowercase.match_indices('.').map(|(dot, _)| dot).chain([lowercase.len()]);
            if ends.any(|end| self.paired_names.contains(&lowercase[..end])) {
                merged.push(column);
                continue;
            }
            column.spellings = Some(vec![column.name.clone()]);
            let position = *positions.entry(lowercase).or_insert(merged.len());
            match merged.get_mut(position) {
                Some(first) => {
                    first.merge(&column.column_type, &column.origin.0);
                    first.conflict = first.conflict.take().or(column.conflict);
                    first.has_fields |= column.has_fields;
                    first.spellings.get_or_insert_default().push(column.name);
                }
                None => merged.push(column),
            }
        }
        spread_conflicts_to_fields(&mut merged);
        (merged, self.paired_names.is_empty())
    }
}

/// Returns the options that say which of these columns a file may have in another case.
pub(crate) fn name_matching<T>(columns: &[MergedColumn<T>], ignores_case: bool) -> ReadOptions {
    let mapping = |column: &MergedColumn<T>| {
        let spellings = column.spellings.clone().filter(|_| !ignores_case)?;
        Some(ColumnMapping { name: column.name.clone(), field_id: None, physical_names: Some(spellings) })
    };
    ReadOptions {
        ignores_case,
        column_mapping: columns.iter().filter_map(mapping).collect(),
        ..ReadOptions::default()
    }
}

/// Where a struct is something else in another file, its fields cannot be read either.
fn spread_conflicts_to_fields<T>(columns: &mut [MergedColumn<T>]) {
    for parent in 0..columns.len() {
        let MergedColumn { name, spellings, conflict: Some(conflict), has_fields: true, .. } =
            &columns[parent]
        else {
            continue;
        };
        let conflict = conflict.clone();
        let names = spellings.as_deref().unwrap_or(std::slice::from_ref(name));
        let prefixes = Vec::from_iter(names.iter().map(|name| format!("{name}.")));
        for field in columns.iter_mut().filter(|it| prefixes.iter().any(|prefix| it.name.starts_with(prefix)))
        {
            field.conflict.get_or_insert_with(|| conflict.clone());
        }
    }
}

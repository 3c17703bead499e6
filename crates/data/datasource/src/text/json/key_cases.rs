//! Keys that differ only in case are one column, unless some row has both. That is the rule for files too.

use std::collections::HashMap;

use crate::text::evidence::ColumnEvidence;

#[derive(Default)]
pub(super) struct KeyCases {
    /// The first column of each name in lower case.
    by_name: HashMap<String, usize>,
    columns: Vec<Column>,
}

struct Column {
    /// The first column that has this name in any case. Only that one keeps the other fields.
    first: usize,
    /// The last row that had the name, and the column of its spelling there.
    last_seen: Option<(usize, usize)>,
    is_paired: bool,
}

impl KeyCases {
    pub fn add_column(&mut self, name: &str) {
        let first = *self.by_name.entry(name.to_lowercase()).or_insert(self.columns.len());
        self.columns.push(Column { first, last_seen: None, is_paired: false });
    }

    pub fn observe(&mut self, column: usize, row: usize) {
        let first = self.columns[column].first;
        let Column { last_seen, is_paired, .. } = &mut self.columns[first];
        *is_paired |= last_seen.replace((row, column)).is_some_and(|last| last.0 == row && last.1 != column);
    }

    pub fn merge(&self, columns: Vec<(String, ColumnEvidence)>) -> Vec<(String, ColumnEvidence)> {
        let mut merged: Vec<Option<(String, ColumnEvidence)>> = Vec::new();
        for ((name, evidence), column) in columns.into_iter().zip(&self.columns) {
            match merged.get_mut(column.first).filter(|_| !self.is_kept_apart(&name)) {
                Some(Some((_, first))) => {
                    first.add(&evidence);
                    merged.push(None);
                }
                _ => merged.push(Some((name, evidence))),
            }
        }
        merged.into_iter().flatten().collect()
    }

    /// The fields of the objects `s` and `S` are kept apart if those are.
    fn is_kept_apart(&self, name: &str) -> bool {
        let name = name.to_lowercase();
        let mut ends = name.match_indices('.').map(|(dot, _)| dot).chain([name.len()]);
        ends.any(|end| self.by_name.get(&name[..end]).is_some_and(|&first| self.columns[first].is_paired))
    }
}

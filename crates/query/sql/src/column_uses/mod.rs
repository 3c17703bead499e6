//! Finds what a statement does with each column of each table, by following the column through the bound plan.
//!
//! The untyped plan shows the uses that are [`written`] in the statement. The typed one shows the conversions that are
//! [`implied`] by the columns' types.

mod fields;
pub(crate) mod implied;
mod names;
pub(crate) mod written;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::Hash;

use tidewater_types::{ColumnUse, ColumnUses};

pub use self::names::column_names;

const SUMS: [&str; 3] = ["sum", "avg", "mean"];

/// The uses of a plan's columns, and which of those columns pass on the values of others.
struct Flow<C> {
    /// Each scanned column, with its table and its name there.
    scanned: Vec<(C, usize, String)>,
    copies: HashMap<C, Vec<C>>,
    uses: HashMap<C, BTreeSet<ColumnUse>>,
}

impl<C: Clone + Eq + Hash> Flow<C> {
    fn new() -> Self {
        Self { scanned: Vec::new(), copies: HashMap::new(), uses: HashMap::new() }
    }

    fn copy(&mut self, from: C, to: C) {
        self.copies.entry(from).or_default().push(to);
    }

    fn add(&mut self, columns: impl IntoIterator<Item = C>, kind: ColumnUse) {
        for column in columns {
            self.uses.entry(column).or_default().insert(kind);
        }
    }

    fn with_copies(&self, mut pending: Vec<C>) -> HashSet<C> {
        let mut reached = HashSet::new();
        while let Some(column) = pending.pop() {
            if reached.insert(column.clone()) {
                pending.extend(self.copies.get(&column).into_iter().flatten().cloned());
            }
        }
        reached
    }

    fn add_to(&self, tables: &mut [ColumnUses]) {
        for (column, table, name) in &self.scanned {
            let reached = self.with_copies(vec![column.clone()]);
            let uses = reached.iter().filter_map(|column| self.uses.get(column)).flatten();
            if let Some(table) = tables.get_mut(*table) {
                table.by_column.entry(name.clone()).or_default().extend(uses);
            }
        }
    }
}

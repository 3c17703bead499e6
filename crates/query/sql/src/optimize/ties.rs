//! Shortens the list of columns that break a window's ties.
//!
//! Rows that agree in every column which is read are interchangeable, so their order does not matter. The list can therefore
//! end with the last column that is read, and the rows that win are those that the whole list would choose.

use std::collections::HashMap;

use crate::algebra::{ColumnId, Columns, Plan, Rel, Window, scalars};
use crate::translate::tells_peers_apart;

/// `needed` are the columns that are read above the window.
pub fn shorten(plan: &Plan, window: &mut Window, needed: &Columns) {
    let mut read = &window.input.columns() & needed;
    window.spec.for_each_column(|column| read.extend([*column]));
    // For each column, how many tie columns two peers must agree in to be sure to agree in it.
    let mut lengths = HashMap::new();
    for (position, &column) in window.ties.iter().enumerate() {
        lengths.entry(column).or_insert(position + 1);
    }
    // As keys, -0 and 0 are equal.
    let keys = window.spec.order.iter().map(|key| &key.column).chain(&window.spec.partition);
    lengths.extend(keys.filter(|&&key| !plan.has_floats(key)).map(|&key| (key, 0)));
    add_computed_columns(&window.input, &mut lengths);
    if let Some(length) = longest(&read, &lengths) {
        window.ties.truncate(length);
    }
}

/// It stops at a join, whose NULLs do not follow from the columns that a value was computed from.
fn add_computed_columns(rel: &Rel, lengths: &mut HashMap<ColumnId, usize>) {
    let (input, computed) = match rel {
        Rel::Map { input, definitions } => {
            (&**input, definitions.iter().map(|it| (it.column, scalars::reads(&it.scalar))).collect())
        }
        Rel::Filter { input, .. } => (&**input, Vec::new()),
        Rel::Window(window) => {
            let calls = window.columns.iter().zip(&window.spec.calls);
            let same_for_peers = calls.filter(|(_, call)| !tells_peers_apart(call));
            let keys = window.spec.order.iter().map(|key| &key.column).chain(&window.spec.partition);
            let keys = Columns::from_iter(keys.copied());
            (&window.input, same_for_peers.map(|(&column, _)| (column, keys.clone())).collect())
        }
        _ => return,
    };
    add_computed_columns(input, lengths);
    for (column, sources) in computed {
        if let Some(length) = longest(&sources, lengths) {
            lengths.entry(column).and_modify(|known| *known = length.min(*known)).or_insert(length);
        }
    }
}

fn longest(columns: &Columns, lengths: &HashMap<ColumnId, usize>) -> Option<usize> {
    columns.iter().try_fold(0, |longest, column| Some(longest.max(*lengths.get(column)?)))
}

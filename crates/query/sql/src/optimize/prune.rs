//! Removes the columns that nothing reads, and the operators that only compute such columns.

use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::DataType;

use super::ties;
use crate::algebra::{Columns, Plan, Rel, SubplanId, scalars};

/// What pruning does with the columns that break a window's ties.
#[derive(Clone, Copy, PartialEq)]
pub enum Ties {
    /// Windows can be merged only if their ties are the same.
    Keep,
    Shorten,
}

struct Pruner<'a> {
    plan: &'a mut Plan,
    ties: Ties,
    of_subplans: HashMap<SubplanId, Columns>,
}

pub fn statement(plan: &mut Plan, root: &mut Rel, needed: &Columns, ties: Ties) {
    let values = plan.constants.iter().map(|(&column, &subplan)| (subplan, Columns::from([column])));
    let mut pruner = Pruner { of_subplans: HashMap::from_iter(values), plan, ties };
    prune(root, needed.clone(), &mut pruner);
    for subplan in pruner.plan.subplans_below(root) {
        if let Some(needed) = pruner.of_subplans.get(&subplan).cloned() {
            let mut rel = std::mem::take(&mut pruner.plan.subplans[subplan]);
            prune(&mut rel, needed, &mut pruner);
            pruner.plan.subplans[subplan] = rel;
        }
    }
    pruner.plan.read_columns = pruner.of_subplans;
}

/// Columns of the catalog's tables, each as its table's position and its name.
pub type TableColumns = BTreeSet<(usize, String)>;

/// The columns that a pruned statement would not read if it had no ties to break.
pub fn read_only_for_ties(plan: &Plan, root: &Rel, needed: &Columns) -> TableColumns {
    let mut other_plan = plan.clone();
    let mut other_root = root.clone();
    other_plan.subplans.iter_mut().chain([&mut other_root]).for_each(forget_ties);
    statement(&mut other_plan, &mut other_root, needed, Ties::Keep);
    let for_ties = &scanned_columns(plan, root) - &scanned_columns(&other_plan, &other_root);
    for_ties.into_iter().map(|(table, name, _)| (table, name)).collect()
}

fn forget_ties(rel: &mut Rel) {
    match rel {
        Rel::Window(window) => window.ties.clear(),
        Rel::Limit(limit) => limit.ties.clear(),
        _ => {}
    }
    rel.inputs_mut().into_iter().for_each(forget_ties);
}

/// The type tells a column from its [text](crate::file_text).
fn scanned_columns(plan: &Plan, root: &Rel) -> BTreeSet<(usize, String, DataType)> {
    let subplans = plan.subplans_below(root).into_iter().map(|subplan| &plan.subplans[subplan]);
    let mut scanned = BTreeSet::new();
    for operator in subplans.chain([root]).flat_map(Rel::operators) {
        if let Rel::Scan { table, columns } = operator {
            scanned.extend(
                columns
                    .iter()
                    .map(|&column| (*table, plan.name(column).into(), plan.data_type(column).clone())),
            );
        }
    }
    scanned
}

fn prune(rel: &mut Rel, mut needed: Columns, pruner: &mut Pruner) {
    let is_kept = Vec::from_iter(rel.own_columns().iter().map(|column| needed.contains(column)));
    let mut is_idle = false;
    match rel {
        Rel::Scan { columns, .. } => keep(columns, &is_kept),
        Rel::Values { columns, rows } => {
            keep(columns, &is_kept);
            rows.iter_mut().for_each(|row| keep(row, &is_kept));
        }
        Rel::Shared { subplan, columns } => {
            keep(columns, &is_kept);
            pruner.of_subplans.entry(*subplan).or_default().extend(columns.iter().map(|(_, shared)| shared));
        }
        Rel::Map { definitions, .. } => {
            for definition in definitions.iter().rev() {
                if needed.contains(&definition.column) {
                    needed.extend(scalars::reads(&definition.scalar));
                }
            }
            definitions.retain(|definition| needed.contains(&definition.column));
            is_idle = definitions.is_empty();
        }
        Rel::Join(join) => {
            is_idle =
                join.keeps_each_row_once() && is_kept != [true] && join.right.columns().is_disjoint(&needed);
        }
        Rel::Aggregate(aggregate) => aggregate.calls.retain(|call| needed.contains(&call.column)),
        Rel::Window(window) => {
            keep(&mut window.columns, &is_kept);
            keep(&mut window.spec.calls, &is_kept);
            is_idle = window.columns.is_empty() && window.spec.top.is_none();
            if pruner.ties == Ties::Shorten {
                ties::shorten(pruner.plan, window, &needed);
            }
        }
        Rel::Union { columns, branches } => {
            keep(columns, &is_kept);
            branches.iter_mut().for_each(|(_, columns)| keep(columns, &is_kept));
        }
        Rel::Limit(limit) if limit.limit == Some(0) => {
            *rel =
                Rel::Values { columns: Vec::from_iter(&limit.input.columns() & &needed), rows: Vec::new() };
        }
        Rel::Filter { .. } | Rel::Generate { .. } | Rel::Limit(_) => {}
    }
    if is_idle {
        *rel = std::mem::take(rel.inputs_mut().remove(0));
        return prune(rel, needed, pruner);
    }
    needed.extend(rel.reads());
    rel.inputs_mut().into_iter().for_each(|input| prune(input, needed.clone(), pruner));
}

fn keep<T>(items: &mut Vec<T>, is_kept: &[bool]) {
    let mut is_kept = is_kept.iter();
    items.retain(|_| is_kept.next() == Some(&true));
}

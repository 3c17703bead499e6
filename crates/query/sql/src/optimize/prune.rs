//! Removes the columns that nothing reads, and the operators that only compute such columns.

use std::collections::HashMap;

use tidewater_expr::relation::JoinType;

use crate::algebra::{Columns, Plan, Rel, SubplanId, scalars};

pub fn statement(plan: &mut Plan, root: &mut Rel, needed: &Columns) {
    let values = plan.constants.iter().map(|(&column, &subplan)| (subplan, Columns::from([column])));
    let mut of_subplans = HashMap::from_iter(values);
    prune(root, needed.clone(), &mut of_subplans);
    for subplan in plan.subplans_below(root) {
        if let Some(needed) = of_subplans.get(&subplan).cloned() {
            prune(&mut plan.subplans[subplan], needed, &mut of_subplans);
        }
    }
    plan.read_columns = of_subplans;
}

fn prune(rel: &mut Rel, mut needed: Columns, of_subplans: &mut HashMap<SubplanId, Columns>) {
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
            of_subplans.entry(*subplan).or_default().extend(columns.iter().map(|(_, shared)| shared));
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
            let keeps_each_row_once = match join.kind {
                JoinType::Mark | JoinType::NullAwareMark | JoinType::Single => true,
                _ => join.kind == JoinType::Left && join.right.has_at_most_one_row(),
            };
            is_idle = keeps_each_row_once && is_kept != [true] && join.right.columns().is_disjoint(&needed);
        }
        Rel::Aggregate(aggregate) => aggregate.calls.retain(|call| needed.contains(&call.column)),
        Rel::Window(window) => {
            keep(&mut window.columns, &is_kept);
            keep(&mut window.spec.calls, &is_kept);
            is_idle = window.columns.is_empty() && window.spec.top.is_none();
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
        return prune(rel, needed, of_subplans);
    }
    needed.extend(rel.reads());
    rel.inputs_mut().into_iter().for_each(|input| prune(input, needed.clone(), of_subplans));
}

fn keep<T>(items: &mut Vec<T>, is_kept: &[bool]) {
    let mut is_kept = is_kept.iter();
    items.retain(|_| is_kept.next() == Some(&true));
}

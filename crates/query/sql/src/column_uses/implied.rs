//! The conversions that a typed plan applies to columns, most of which the statement does not spell out.

use std::collections::HashSet;

use tidewater_expr::{Operation, ScalarExpr};
use tidewater_types::{ColumnUse, ColumnUses};

use super::Flow;
use crate::algebra::{ColumnId, Definition, Plan, Rel, scalars};
use crate::context::Context;

const EQUALITIES: [&str; 4] = ["=", "!=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"];
const INEQUALITIES: [&str; 4] = ["<", "<=", ">", ">="];

/// The plan must not have been optimized.
pub fn add_uses(context: &Context, plan: &Plan, root: &Rel, tables: &mut [ColumnUses]) {
    let operators = Vec::from_iter(plan.subplans.iter().chain([root]).flat_map(Rel::operators));
    let written_casts = &context.written_casts.borrow();
    let mut finder = Finder { plan, written_casts, flow: Flow::new(), coerced_text: HashSet::new() };
    operators.iter().for_each(|operator| finder.add_copies(operator));
    let definitions = operators.iter().flat_map(|operator| definitions_of(operator));
    let coerced = definitions.filter(|it| finder.is_coerced_text(&it.scalar)).map(|it| it.column).collect();
    finder.coerced_text = finder.flow.with_copies(coerced);
    operators.iter().for_each(|operator| finder.add_uses(operator));
    finder.flow.add_to(tables);
}

struct Finder<'a> {
    plan: &'a Plan,
    written_casts: &'a HashSet<ScalarExpr>,
    flow: Flow<ColumnId>,
    /// The columns whose values were strings until an implicit cast.
    coerced_text: HashSet<ColumnId>,
}

impl Finder<'_> {
    fn add_copies(&mut self, operator: &Rel) {
        match operator {
            Rel::Scan { table, columns } => {
                self.flow.scanned.extend(columns.iter().map(|&it| (it, *table, self.plan.name(it).into())));
            }
            Rel::Shared { columns, .. } => {
                columns.iter().for_each(|&(own, shared)| self.flow.copy(shared, own))
            }
            Rel::Union { columns, branches } => {
                for (&from, &to) in branches.iter().flat_map(|(_, own)| own.iter().zip(columns)) {
                    self.flow.copy(from, to);
                }
            }
            _ => {}
        }
        for Definition { column, scalar } in definitions_of(operator) {
            passed_on(scalar).into_iter().for_each(|from| self.flow.copy(from, *column));
        }
    }

    fn add_uses(&mut self, operator: &Rel) {
        let combined: Vec<Vec<ColumnId>> = match operator {
            Rel::Join(join) => join.compared.iter().map(|pair| pair.to_vec()).collect(),
            Rel::Union { columns, branches } => {
                (0..columns.len()).map(|at| branches.iter().map(|(_, own)| own[at]).collect()).collect()
            }
            _ => Vec::new(),
        };
        for columns in combined.into_iter().filter(|it| it.iter().any(|it| self.coerced_text.contains(it))) {
            self.flow.add(columns, ColumnUse::BesideText);
        }
        operator.scalars().into_iter().flat_map(scalars::nodes).for_each(|node| self.add_node(node));
    }

    fn add_node(&mut self, node: &ScalarExpr) {
        let ScalarExpr::Apply(operation, operands) = node else { return };
        let (combined, is_equality) = match operation {
            Operation::Cast(to) | Operation::TryCast(to) if to.0.is_string() => {
                return self.flow.add(passed_on(&operands[0]), ColumnUse::Printed);
            }
            Operation::Cast(_) => return self.flow.add(passed_on(node), ColumnUse::Converted),
            Operation::In => (Vec::from_iter(operands), true),
            Operation::Binary(symbol) if EQUALITIES.contains(&&**symbol) => (Vec::from_iter(operands), true),
            Operation::Binary(symbol) if INEQUALITIES.contains(&&**symbol) => {
                (Vec::from_iter(operands), false)
            }
            Operation::Case => (alternatives(node), false),
            _ => return,
        };
        let columns = Vec::from_iter(combined.iter().flat_map(|it| passed_on(it)));
        if is_equality && matches!(combined[0], ScalarExpr::Apply(Operation::Canonical, _)) {
            self.flow.add(columns.clone(), ColumnUse::MatchedAsFloat);
        }
        if combined.iter().any(|it| self.is_coerced_text(it)) {
            self.flow.add(columns, ColumnUse::BesideText);
        }
    }

    fn is_coerced_text(&self, scalar: &ScalarExpr) -> bool {
        match scalar {
            ScalarExpr::Apply(Operation::Cast(_), operands)
                if self.plan.type_of(&operands[0]).is_ok_and(|it| it.is_string()) =>
            {
                !self.written_casts.contains(scalar)
            }
            _ => {
                column_of(scalar).is_some_and(|it| self.coerced_text.contains(&it))
                    || alternatives(scalar).into_iter().any(|it| self.is_coerced_text(it))
            }
        }
    }
}

fn definitions_of(operator: &Rel) -> Vec<&Definition> {
    match operator {
        Rel::Map { definitions, .. } => definitions.iter().collect(),
        Rel::Aggregate(aggregate) => aggregate.keys.iter().collect(),
        _ => Vec::new(),
    }
}

fn column_of(scalar: &ScalarExpr) -> Option<ColumnId> {
    scalars::as_column(scalar).or_else(|| scalars::as_constant(scalar))
}

/// The operands whose values an expression may give, perhaps in another type.
fn alternatives(scalar: &ScalarExpr) -> Vec<&ScalarExpr> {
    match scalar {
        ScalarExpr::Apply(Operation::Case, operands) => operands.chunks(2).filter_map(<[_]>::last).collect(),
        ScalarExpr::Apply(Operation::Cast(_) | Operation::Canonical, operands) => operands.iter().collect(),
        _ => Vec::new(),
    }
}

/// The columns whose values an expression may give.
fn passed_on(scalar: &ScalarExpr) -> Vec<ColumnId> {
    column_of(scalar).into_iter().chain(alternatives(scalar).into_iter().flat_map(passed_on)).collect()
}

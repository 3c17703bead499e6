//! The conversions that a typed plan applies to columns, most of which the statement does not spell out.
//!
//! A value is followed through whatever may give it back, which is judged by types and not by the names of functions. So
//! a new function can cause a needless refusal, but cannot hide a use.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use tidewater_expr::relation::WindowFunction;
use tidewater_expr::{Operation, ScalarExpr};
use tidewater_nested::leaves;
use tidewater_types::ColumnUse::{
    self, BesideText, Converted, Floated, MatchedAsFloat, PartsPrinted, Printed,
};
use tidewater_types::ColumnUses;

use super::{Flow, SUMS};
use crate::algebra::{ColumnId, Definition, Function, Plan, Rel, scalars};
use crate::context::Context;
use crate::rules::Digits;

const EQUALITIES: [&str; 4] = ["=", "!=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"];
const RETURNING_AN_OPERAND: [&str; 3] = ["greatest", "least", "reject_rounded"];
const INEQUALITIES: [&str; 4] = ["<", "<=", ">", ">="];

/// The plan must not have been optimized. Returns the number of places in which it may round an exact number to a double.
pub fn add_uses(context: &Context, plan: &Plan, root: &Rel, tables: &mut [ColumnUses]) -> usize {
    let operators = Vec::from_iter(plan.subplans.iter().chain([root]).flat_map(Rel::operators));
    let written_casts = &context.written_casts.borrow();
    let mut finder =
        Finder { plan, written_casts, flow: Flow::new(), coerced_text: HashSet::new(), roundings: 0 };
    operators.iter().for_each(|operator| finder.add_copies(operator));
    let definitions = operators.iter().flat_map(|operator| definitions_of(operator));
    let coerced = definitions.filter(|it| finder.is_coerced_text(&it.scalar)).map(|it| it.column).collect();
    finder.coerced_text = finder.flow.with_copies(coerced);
    operators.iter().for_each(|operator| finder.add_uses(operator));
    finder.flow.add_to(tables);
    let mut fields = super::fields::FieldUses::default();
    for scalar in operators.iter().flat_map(|operator| operator.scalars()) {
        fields.add(scalar, ColumnUse::Computed, &|it| finder.type_of(it));
    }
    tables.iter_mut().for_each(|table| table.by_field.clone_from(&fields.0));
    finder.roundings
}

struct Finder<'a> {
    plan: &'a Plan,
    written_casts: &'a HashSet<ScalarExpr>,
    flow: Flow<ColumnId>,
    /// The columns whose values were strings until an implicit cast.
    coerced_text: HashSet<ColumnId>,
    roundings: usize,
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
            Rel::Generate { spec, columns: [element, _], .. } => self.flow.copy(spec.source, *element),
            Rel::Aggregate(aggregate) => {
                for call in &aggregate.calls {
                    let name =
                        if let Function::Plain(function) = &call.function { function.name() } else { "" };
                    call.arguments.iter().for_each(|it| self.add_argument(name, it.column, call.column));
                }
            }
            Rel::Window(window) => {
                for (call, &result) in window.spec.calls.iter().zip(&window.columns) {
                    let name = if let WindowFunction::Aggregate(it) = &call.function {
                        it.function.name()
                    } else {
                        ""
                    };
                    call.clone().for_each_column(|argument| self.add_argument(name, *argument, result));
                }
            }
            _ => {}
        }
        for Definition { column, scalar } in definitions_of(operator) {
            self.passed_on(scalar).into_iter().for_each(|from| self.flow.copy(from, *column));
        }
    }

    /// Follows an argument of an aggregate or a window function.
    fn add_argument(&mut self, function: &str, argument: ColumnId, result: ColumnId) {
        let [from, to] = [argument, result].map(|it| self.plan.data_type(it));
        if !SUMS.contains(&function) && !function.contains("count") && may_hold(from, to) {
            self.flow.copy(argument, result);
        }
        self.flow.add(to.is_floating().then_some(argument), Floated);
    }

    fn add_uses(&mut self, operator: &Rel) {
        let combined: Vec<Vec<ColumnId>> = match operator {
            Rel::Join(join) => join.compared.iter().map(|pair| pair.to_vec()).collect(),
            Rel::Union { columns, branches } => {
                self.roundings += columns.iter().filter(|&&it| has_floats(self.plan.data_type(it))).count();
                (0..columns.len()).map(|at| branches.iter().map(|(_, own)| own[at]).collect()).collect()
            }
            _ => Vec::new(),
        };
        for columns in combined.into_iter().filter(|it| it.iter().any(|it| self.coerced_text.contains(it))) {
            self.flow.add(columns, BesideText);
        }
        operator.scalars().into_iter().flat_map(scalars::nodes).for_each(|node| self.add_node(node));
    }

    fn add_node(&mut self, node: &ScalarExpr) {
        let ScalarExpr::Apply(operation, operands) = node else { return };
        let (combined, is_equality) = match operation {
            Operation::Cast(to) | Operation::TryCast(to) => {
                self.roundings += usize::from(has_floats(&to.0) && is_long(&self.type_of(&operands[0])));
                let from = if to.0.is_nested() { self.type_of(&operands[0]) } else { DataType::Null };
                let is_printed = |(from, to): (&DataType, &DataType)| to.is_string() && !from.is_string();
                if from.is_nested() && leaves(&from).into_iter().zip(leaves(&to.0)).any(is_printed) {
                    self.add_uses_of(operands, &[Printed, PartsPrinted]);
                }
                return self.add_uses_of(operands, uses_of_cast(&to.0));
            }
            // A lambda has columns of its own, which stand for any of the operands.
            Operation::Transform(body) => {
                let is_text = |it: &ScalarExpr| leaves(&self.type_of(it)).iter().all(|it| it.is_string());
                let has_text = operands.iter().any(is_text);
                for node in scalars::nodes(body) {
                    if let ScalarExpr::Apply(Operation::Cast(to) | Operation::TryCast(to), _) = node {
                        self.add_uses_of(operands, uses_of_cast(&to.0));
                        if has_text && to.0.is_numeric() {
                            self.add_uses_of(operands, &[BesideText]);
                        }
                    }
                }
                return;
            }
            Operation::In => (Vec::from_iter(operands), true),
            Operation::Binary(symbol) if EQUALITIES.contains(&&**symbol) => (Vec::from_iter(operands), true),
            Operation::Binary(symbol) if INEQUALITIES.contains(&&**symbol) => {
                (Vec::from_iter(operands), false)
            }
            Operation::Call(_) if operands.iter().any(|it| self.type_of(it).is_nested()) => {
                (Vec::from_iter(operands), false)
            }
            _ => (self.alternatives(node), false),
        };
        if is_equality && matches!(combined[0], ScalarExpr::Apply(Operation::Canonical, _)) {
            self.add_uses_of(combined.iter().copied(), &[MatchedAsFloat]);
        }
        if combined.iter().any(|it| self.is_coerced_text(it)) {
            self.add_uses_of(combined, &[BesideText]);
        }
    }

    fn add_uses_of<'s>(&mut self, values: impl IntoIterator<Item = &'s ScalarExpr>, uses: &[ColumnUse]) {
        let columns = Vec::from_iter(values.into_iter().flat_map(|it| self.passed_on(it)));
        uses.iter().for_each(|&kind| self.flow.add(columns.iter().copied(), kind));
    }

    fn type_of(&self, scalar: &ScalarExpr) -> DataType {
        match scalar {
            ScalarExpr::Column(column) => self.plan.data_type(*column).clone(),
            _ => self.plan.type_of(scalar).unwrap_or(DataType::Null),
        }
    }

    fn is_coerced_text(&self, scalar: &ScalarExpr) -> bool {
        match scalar {
            ScalarExpr::Apply(Operation::Cast(to), operands)
                if has_strings(&self.type_of(&operands[0])) && !has_strings(&to.0) =>
            {
                !self.written_casts.contains(scalar)
            }
            _ => {
                column_of(scalar).is_some_and(|it| self.coerced_text.contains(&it))
                    || self.alternatives(scalar).into_iter().any(|it| self.is_coerced_text(it))
            }
        }
    }

    /// The operands whose values an expression may give, perhaps in another type or as parts of a larger value.
    fn alternatives<'s>(&self, scalar: &'s ScalarExpr) -> Vec<&'s ScalarExpr> {
        let ScalarExpr::Apply(operation, operands) = scalar else { return Vec::new() };
        match operation {
            Operation::Case => operands.chunks(2).filter_map(<[_]>::last).collect(),
            Operation::Cast(_) | Operation::TryCast(_) | Operation::Canonical | Operation::Transform(_) => {
                operands.iter().collect()
            }
            Operation::Call(name) if RETURNING_AN_OPERAND.contains(&&**name) => operands.iter().collect(),
            // Any other function of plain values computes a new one.
            Operation::Call(_) => {
                let to = self.type_of(scalar);
                let is_packed = |it: &DataType| it.is_nested() || it.is_binary();
                let is_passed = |from: DataType| (is_packed(&from) || is_packed(&to)) && may_hold(&from, &to);
                operands.iter().filter(|it| is_passed(self.type_of(it))).collect()
            }
            Operation::Binary(_) | Operation::Not | Operation::IsNull | Operation::In => Vec::new(),
        }
    }

    /// The columns whose values an expression may give.
    fn passed_on(&self, scalar: &ScalarExpr) -> Vec<ColumnId> {
        let inner = self.alternatives(scalar).into_iter().flat_map(|it| self.passed_on(it));
        column_of(scalar).into_iter().chain(inner).collect()
    }
}

fn uses_of_cast(to: &DataType) -> &'static [ColumnUse] {
    match to {
        _ if leaves(to).iter().all(|it| it.is_string()) => &[Printed],
        _ if has_floats(to) => &[Converted, Floated],
        _ => &[Converted],
    }
}

/// Whether a result of one type can have the values of an argument of another. Bytes can encode anything.
fn may_hold(from: &DataType, to: &DataType) -> bool {
    let [from, to] = [from, to].map(leaves);
    from.iter().any(|it| it.is_null() || to.contains(it)) || from.iter().chain(&to).any(|it| it.is_binary())
}

fn has_strings(data_type: &DataType) -> bool {
    leaves(data_type).iter().any(|it| it.is_string())
}

fn has_floats(data_type: &DataType) -> bool {
    leaves(data_type).iter().any(|it| it.is_floating())
}

/// Whether it has exact numbers of more digits than a double keeps.
fn is_long(data_type: &DataType) -> bool {
    leaves(data_type).into_iter().filter_map(Digits::of).any(|it| it.whole + it.scale > f64::DIGITS as i32)
}

fn definitions_of(operator: &Rel) -> Vec<&Definition> {
    match operator {
        Rel::Map { definitions, .. } => definitions.iter().collect(),
        Rel::Aggregate(aggregate) => aggregate.row_values().collect(),
        _ => Vec::new(),
    }
}

fn column_of(scalar: &ScalarExpr) -> Option<ColumnId> {
    scalars::as_column(scalar).or_else(|| scalars::as_constant(scalar))
}

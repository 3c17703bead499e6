//! Translates VALUES, set operations and DISTINCT.

use datafusion_common::{Result, ScalarValue};
use datafusion_expr::{Distinct, LogicalPlan};
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::JoinType;

use super::expressions::{by_length, readable, storable, tagged};
use super::{Rows, Translator, Value, no_columns};
use crate::algebra::scalars::NOT_DISTINCT;
use crate::algebra::{Aggregate, ColumnId, Join, Rel};
use crate::decimal_comparison::{equality_key, nested_with_all_places, would_round};
use crate::{coerce, rules, time_zone};

impl Translator<'_> {
    /// Each row is a branch of a union, which gathers the constant ones.
    pub(super) fn literal_rows(&mut self, list: &datafusion_expr::Values) -> Result<Rows> {
        if super::inline_tables::is_inline_table(list) {
            return self.inline_table(list);
        }
        let scope = no_columns();
        let mut branches = Vec::new();
        for exprs in &list.values {
            let mut row = Rows::default();
            for (expr, field) in exprs.iter().zip(list.schema.fields()) {
                row.values
                    .push(Value { name: field.name().clone(), ..self.value(&mut row.rel, &scope, expr)? });
            }
            branches.push(row);
        }
        self.union(branches)
    }

    pub(super) fn union_of_values(&mut self, mut inputs: Vec<Rows>) -> Result<Rows> {
        let mut values = inputs[0].values.clone();
        // An unreadable column is left out. Only a query that uses it is refused.
        let positions =
            Vec::from_iter((0..values.len()).filter(|&at| !rules::is_unreadable(&values[at].typed.storage)));
        let mut columns = Vec::new();
        for &position in &positions {
            unify_column(&mut inputs, position)?;
            for input in &mut inputs {
                input.values[position] = tagged(&input.values[position])?;
            }
            inputs[0].values[position].typed.has_seconds =
                inputs.iter().any(|it| it.values[position].typed.has_seconds);
            inputs[0].values[position].typed.is_quotient =
                inputs.iter().any(|it| it.values[position].typed.is_quotient);
            let first = &inputs[0].values[position];
            columns.push(self.plan.add_column(&first.name, first.typed.storage.clone()));
            values[position] = first.read_from(columns[columns.len() - 1])?;
        }
        let mut constant_rows = Vec::new();
        let mut branches = Vec::new();
        for Rows { mut rel, values, .. } in inputs {
            let values = positions.iter().map(|&position| &values[position]);
            let literal = |value: &Value| match &value.typed.scalar {
                ScalarExpr::Literal(literal) => Some(literal.clone()),
                _ => None,
            };
            if matches!(&rel, Rel::Values { rows, .. } if rows.len() == 1)
                && let Some(row) = values.clone().map(literal).collect()
            {
                constant_rows.push(row);
                continue;
            }
            let own = Vec::from_iter(values.map(|value| self.define(&mut rel, value)));
            match rel {
                Rel::Union { columns, branches: nested } if columns == own => branches.extend(nested),
                Rel::Values { columns, rows } if columns == own => constant_rows.extend(rows),
                _ => branches.push((rel, own)),
            }
        }
        if branches.is_empty() {
            return Ok(Rows::unordered(Rel::Values { columns, rows: constant_rows }, values));
        }
        if !constant_rows.is_empty() {
            let own = Vec::from_iter(columns.iter().map(|&column| self.plan.add_column_like(column)));
            branches.push((Rel::Values { columns: own.clone(), rows: constant_rows }, own));
        }
        Ok(Rows::unordered(Rel::Union { columns, branches }, values))
    }

    /// Translates the input of a DISTINCT, whose rows may repeat any number of times. So a chain of unions is one aggregation.
    pub(super) fn rows_in_any_number(&mut self, plan: &LogicalPlan) -> Result<Rows> {
        match plan {
            LogicalPlan::Distinct(Distinct::All(input)) if matches!(**input, LogicalPlan::Union(_)) => {
                self.rows_in_any_number(input)
            }
            LogicalPlan::Union(union) => {
                let branches = union.inputs.iter().map(|input| self.rows_in_any_number(input));
                let branches = branches.collect::<Result<_>>()?;
                self.union(branches)
            }
            _ => self.rows(plan),
        }
    }

    /// The left rows are distinct already.
    pub(super) fn intersect_or_except(&mut self, kind: JoinType, left: Rows, right: Rows) -> Result<Rows> {
        let mut sides = [left, right];
        let mut converted = Vec::new();
        let mut terms = Vec::new();
        for position in 0..sides[0].values.len() {
            let own_type = sides[0].values[position].typed.storage.clone();
            let pair: Vec<_> =
                sides.iter().map(|side| readable(&side.values[position])).collect::<Result<_>>()?;
            // The result has only left values, so those need no type that would round them.
            let keeps_types = would_round(&pair);
            if own_type.is_nested() {
                for (side, typed) in sides.iter_mut().zip(nested_with_all_places(pair)?) {
                    side.values[position].typed = typed;
                }
            }
            if !keeps_types {
                unify_column(&mut sides, position)?;
            }
            let is_converted = sides[0].values[position].typed.storage != own_type;
            let mut keys: Vec<ColumnId> = Vec::new();
            let mut columns: Vec<ColumnId> = Vec::new();
            for side in &mut sides {
                let key = side.values[position].map(if keeps_types { equality_key } else { by_length })?;
                keys.push(self.store(&mut side.rel, &key)?.0);
                let value = &mut side.values[position];
                let column = self.define(&mut side.rel, value);
                *value = value.read_from(column)?;
                columns.push(column);
            }
            converted.extend(is_converted.then_some([columns[0], columns[1]]));
            terms.push(self.plan.comparison(keys[0], NOT_DISTINCT, keys[1]));
        }
        let [left, right] = sides;
        let is_converted = !converted.is_empty();
        let join = Join { converted, ..Join::new(kind, left.rel, right.rel, terms) };
        let rows = Rows::unordered(join.into(), left.values);
        // Rows that were distinct may be equal in the type that both sides have in common.
        if is_converted { self.distinct(rows) } else { Ok(rows) }
    }

    pub(super) fn distinct(&mut self, Rows { rel, values, .. }: Rows) -> Result<Rows> {
        if is_identified_by(&rel, &values) {
            return Ok(Rows::unordered(rel, values));
        }
        let mut keys = Vec::new();
        let mut read: Vec<Value> = Vec::new();
        for (position, value) in values.iter().enumerate() {
            let is_same =
                |it: &Value| it.typed.scalar == value.typed.scalar && it.typed.nominal == value.typed.nominal;
            read.push(match values[..position].iter().position(is_same) {
                Some(known) => Value { name: value.name.clone(), ..read[known].clone() },
                None => self.add_key(&mut keys, value)?,
            });
        }
        Ok(Rows::unordered(Rel::Aggregate(Aggregate::new(rel, keys, Vec::new()).into()), read))
    }
}

fn unify_column(inputs: &mut [Rows], position: usize) -> Result<()> {
    unify(inputs.iter_mut().map(|input| &mut input.values[position]).collect())
}

/// Converts the values that go to one column to a common type, in which they can be stored.
pub(super) fn unify(values: Vec<&mut Value>) -> Result<()> {
    let mut column = values.iter().map(|value| readable(value)).collect::<Result<Vec<_>>>()?;
    let clock = crate::clock::Clock::of_all(&column);
    let nominal_of_parts = crate::parts::nominal_of_durations(&column);
    let is_json = column.iter().any(|it| it.is_json);
    let first = &column[0];
    let are_alike = column.iter().all(|it| it.storage == first.storage && it.nominal == first.nominal);
    if !are_alike || coerce::is_length_of_time(&first.storage) {
        column = coerce::unify(coerce::reject_uuids_beside_text(column)?)?;
    }
    // Beside an interval with months, one without must not become a duration.
    let has_months = column.iter().any(coerce::may_have_months);
    for (value, mut typed) in values.into_iter().zip(column) {
        if !has_months && matches!(typed.value(), Some(ScalarValue::IntervalMonthDayNano(None))) {
            typed = coerce::with_calendar_days(by_length(typed)?, !time_zone::is_utc());
        }
        value.typed = typed;
        if !has_months {
            *value = storable(value)?;
        }
        value.typed = clock.given_to(value.typed.clone());
        value.typed.nominal_of_parts.clone_from(&nominal_of_parts);
        value.typed.is_json = is_json && value.typed.storage.is_string();
    }
    Ok(())
}

/// Whether the rows are groups, no two of which can have the same values.
fn is_identified_by(rel: &Rel, values: &[Value]) -> bool {
    match rel {
        Rel::Map { input, .. } | Rel::Filter { input, .. } => is_identified_by(input, values),
        Rel::Aggregate(aggregate) => {
            let is_listed = |key| values.iter().any(|value| value.typed.scalar == ScalarExpr::Column(key));
            aggregate.sets.len() == 1 && aggregate.keys.iter().all(|key| is_listed(key.column))
        }
        _ => false,
    }
}

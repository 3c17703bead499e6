//! Estimates numbers of rows from the sizes of the tables alone.
//!
//! Nothing is known about the values of a column. A filter keeps a fixed share of the rows, as in System R. A join is
//! taken to follow a foreign key, so a key has as many values as its smaller table has rows.

use std::cell::RefCell;
use std::collections::HashMap;

use tidewater_expr::relation::JoinType;
use tidewater_expr::{FAILS, Operation, ScalarExpr};

use crate::algebra::scalars::{self, AND, DISTINCT, EQUALS, NOT_DISTINCT, OR};
use crate::algebra::{Join, Plan, Rel, SubplanId};
use crate::statement::TableInfo;

/// What a value takes in a table's files, where the number of rows is not known.
const BYTES_PER_VALUE: f64 = 4.0;
const ROWS_PER_GROUP: f64 = 10.0;
const EQUAL_SHARE: f64 = 0.1;
const RANGE_SHARE: f64 = 0.3;
const OTHER_SHARE: f64 = 0.25;

pub struct Estimator {
    table_rows: Vec<f64>,
    has_rows: Vec<bool>,
    guarding_columns: Vec<Vec<String>>,
    subplans: RefCell<HashMap<SubplanId, Estimate>>,
}

#[derive(Clone, Copy)]
pub struct Estimate {
    pub rows: f64,
    /// How many values a key would have if no filter had dropped any rows.
    pub domain: f64,
}

impl Estimate {
    fn unfiltered(rows: f64) -> Self {
        Self { rows, domain: rows }
    }

    /// The number of pairs whose keys are equal, given how many values each key has.
    pub fn matches(self, other: Self, domains: &[f64]) -> f64 {
        let combinations = domains.iter().product::<f64>().min(self.domain).min(other.domain);
        (self.rows * other.rows / combinations.max(1.0)).min(u64::MAX as f64)
    }
}

impl Estimator {
    pub fn new(tables: &[TableInfo]) -> Self {
        let rows = |table: &TableInfo| {
            let guess =
                || table.size.0 as f64 / (BYTES_PER_VALUE * table.schema.fields().len().max(1) as f64);
            table.rows.map_or_else(guess, |rows| rows as f64)
        };
        let has_rows = tables.iter().map(|table| table.rows.is_some_and(|rows| rows > 0)).collect();
        let guarding_columns = tables.iter().map(|table| table.guarding_columns.clone()).collect();
        Self {
            has_rows,
            guarding_columns,
            table_rows: tables.iter().map(rows).collect(),
            subplans: RefCell::default(),
        }
    }

    pub fn is_known_to_have_rows(&self, table: usize) -> bool {
        self.has_rows[table]
    }

    /// See [`TableInfo::guarding_columns`].
    pub fn is_guarding(&self, table: usize, column: &str) -> bool {
        self.guarding_columns[table].iter().any(|it| it == column)
    }

    pub fn of(&self, plan: &Plan, rel: &Rel) -> Estimate {
        let inputs = Vec::from_iter(rel.inputs().into_iter().map(|input| self.of(plan, input)));
        let keeping = |rows: f64| Estimate { rows, ..inputs[0] };
        let Estimate { rows, domain } = match rel {
            Rel::Scan { table, .. } => Estimate::unfiltered(self.table_rows[*table]),
            Rel::Values { rows, .. } => Estimate::unfiltered(rows.len() as f64),
            Rel::Shared { subplan, .. } => self.of_subplan(plan, *subplan),
            Rel::Filter { terms, .. } => {
                keeping(terms.iter().fold(inputs[0].rows, |rows, it| rows * selectivity(&it.scalar)))
            }
            Rel::Join(join) => of_join(join, inputs[0], inputs[1]),
            Rel::Aggregate(aggregate) if aggregate.keys.is_empty() => Estimate::unfiltered(1.0),
            Rel::Aggregate(_) => {
                Estimate { rows: inputs[0].rows / ROWS_PER_GROUP, domain: inputs[0].domain / ROWS_PER_GROUP }
            }
            Rel::Window(window) if window.spec.top.is_some() => keeping(inputs[0].rows * RANGE_SHARE),
            Rel::Map { .. } | Rel::Window(_) => inputs[0],
            Rel::Generate { .. } => {
                Estimate { rows: inputs[0].rows * ROWS_PER_GROUP, domain: inputs[0].domain * ROWS_PER_GROUP }
            }
            Rel::Limit(limit) => keeping(inputs[0].rows.min(limit.limit.unwrap_or(u64::MAX) as f64)),
            Rel::Union { .. } => Estimate {
                rows: inputs.iter().map(|it| it.rows).sum(),
                domain: inputs.iter().map(|it| it.domain).sum(),
            },
        };
        Estimate { rows: rows.max(1.0), domain: domain.max(1.0) }
    }

    fn of_subplan(&self, plan: &Plan, subplan: SubplanId) -> Estimate {
        let known = self.subplans.borrow().get(&subplan).copied();
        let estimate = known.unwrap_or_else(|| self.of(plan, &plan.subplans[subplan]));
        self.subplans.borrow_mut().insert(subplan, estimate);
        estimate
    }
}

/// Whether a relation joins tables, and its filters keep so few rows that storing those costs less than a second scan.
pub fn is_selective_join(rel: &Rel) -> bool {
    const MAX_SHARE: f64 = 0.002;
    let is_inner = |it: &Rel| matches!(it, Rel::Join(join) if join.kind == JoinType::Inner);
    let is_plain =
        |it: &Rel| is_inner(it) || matches!(it, Rel::Scan { .. } | Rel::Map { .. } | Rel::Filter { .. });
    let conditions = rel.operators().filter(|it| !matches!(it, Rel::Map { .. })).flat_map(Rel::scalars);
    let filters =
        conditions.flat_map(|it| scalars::split(it, AND)).filter(|it| scalars::reads(it).len() == 1);
    rel.operators().all(is_plain)
        && rel.operators().any(is_inner)
        && filters.map(selectivity).product::<f64>() <= MAX_SHARE
}

fn of_join(join: &Join, left: Estimate, right: Estimate) -> Estimate {
    let pairs = join.estimated_rows.unwrap_or_else(|| {
        let (keys, others): (Vec<_>, Vec<_>) =
            join.terms.iter().partition(|it| scalars::as_equality(&it.scalar).is_some());
        let matches = left.matches(right, &vec![left.domain.min(right.domain); keys.len()]);
        others.iter().fold(matches, |rows, term| rows * selectivity(&term.scalar))
    });
    match join.kind {
        JoinType::Inner => Estimate { rows: pairs, domain: left.domain.max(right.domain) },
        JoinType::Left => Estimate { rows: pairs.max(left.rows), ..left },
        JoinType::Full => {
            Estimate { rows: pairs.max(left.rows).max(right.rows), domain: left.domain.max(right.domain) }
        }
        JoinType::Semi => Estimate { rows: pairs.min(left.rows), ..left },
        JoinType::Anti | JoinType::Mark | JoinType::NullAwareMark | JoinType::Single => left,
    }
}

/// The share of the rows that pass a condition.
pub fn selectivity(condition: &ScalarExpr) -> f64 {
    let ScalarExpr::Apply(operation, operands) = condition else { return OTHER_SHARE };
    match operation {
        _ if scalars::reads(condition).is_empty() => 1.0,
        Operation::Binary(symbol) => match symbol.as_str() {
            AND => operands.iter().map(selectivity).product(),
            OR => 1.0 - operands.iter().map(|it| 1.0 - selectivity(it)).product::<f64>(),
            EQUALS | NOT_DISTINCT => EQUAL_SHARE,
            "!=" | DISTINCT => 1.0 - EQUAL_SHARE,
            "<" | "<=" | ">" | ">=" => RANGE_SHARE,
            _ => OTHER_SHARE,
        },
        Operation::Not => 1.0 - selectivity(&operands[0]),
        Operation::IsNull => EQUAL_SHARE,
        Operation::In => (EQUAL_SHARE * (operands.len() - 1) as f64).min(RANGE_SHARE),
        Operation::Call(name) if name == FAILS => 0.0,
        _ => OTHER_SHARE,
    }
}

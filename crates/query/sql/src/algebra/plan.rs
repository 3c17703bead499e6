//! What the operators of one statement share: their columns, and the subplans that are computed once.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, Schema};
use datafusion_common::Result;
use tidewater_expr::{ColumnDef, Operation, ScalarExpr, SerializedType};

use super::{ColumnId, Columns, Definition, Rel, Term, failures, scalars};
use crate::file_text::FileTexts;

/// A position in [`Plan::subplans`].
pub type SubplanId = usize;

#[derive(Clone, Default)]
pub struct Plan {
    pub columns: Vec<ColumnDef>,
    /// Shared relations and constant subqueries. None has free columns.
    pub subplans: Vec<Rel>,
    /// The subplan of each [constant subquery](scalars::constant), by the column that has its value.
    pub constants: HashMap<ColumnId, SubplanId>,
    /// The columns that the readers of each subplan need. Pruning finds them.
    pub read_columns: HashMap<SubplanId, Columns>,
    pub file_texts: FileTexts,
}

/// Two expressions that cannot fail, in the place of one that can.
pub struct Attempt {
    pub has_failed: ScalarExpr,
    pub value_or_null: ScalarExpr,
}

impl Plan {
    pub fn add_column(&mut self, name: &str, data_type: DataType) -> ColumnId {
        self.columns.push(ColumnDef { name: name.into(), data_type: SerializedType(data_type) });
        self.columns.len() - 1
    }

    /// Adds a column with the name and the type of another.
    pub fn add_column_like(&mut self, other: ColumnId) -> ColumnId {
        self.columns.push(self.columns[other].clone());
        self.columns.len() - 1
    }

    pub fn name(&self, column: ColumnId) -> &str {
        &self.columns[column].name
    }

    pub fn data_type(&self, column: ColumnId) -> &DataType {
        &self.columns[column].data_type.0
    }

    /// Returns a column of `rel` that has the value of an expression, and adds one if necessary.
    pub fn define(&mut self, rel: &mut Rel, scalar: ScalarExpr, name: &str, data_type: DataType) -> ColumnId {
        if let Some(column) = scalars::as_column(&scalar).filter(|&column| rel.has_column(column)) {
            return column;
        }
        if let Rel::Map { definitions, .. } = rel
            && let Some(known) = definitions.iter().find(|known| known.scalar == scalar)
        {
            return known.column;
        }
        let column = self.add_column(name, data_type);
        rel.update(|rel| rel.map(vec![Definition { column, scalar }]));
        column
    }

    /// Returns an expression for the value that `scalar` has in the one row of `rel`. It is NULL if there is no row, and
    /// fails the statement if there are several.
    pub fn add_constant(
        &mut self,
        rel: Rel,
        scalar: ScalarExpr,
        name: &str,
        data_type: DataType,
    ) -> ScalarExpr {
        let column = self.add_column(name, data_type);
        let rel = rel.map(vec![Definition { column, scalar }]);
        // A second row is enough to tell that there are too many.
        self.subplans.push(if rel.has_at_most_one_row() { rel } else { rel.first_rows(2) });
        self.constants.insert(column, self.subplans.len() - 1);
        scalars::constant(column)
    }

    /// The subplans that a relation needs, each before all that it reads.
    pub fn subplans_below(&self, root: &Rel) -> Vec<SubplanId> {
        let mut order = Vec::new();
        self.visit_subplans(root, &mut HashSet::new(), &mut order);
        order.reverse();
        order
    }

    fn visit_subplans(&self, rel: &Rel, seen: &mut HashSet<SubplanId>, order: &mut Vec<SubplanId>) {
        for operator in rel.operators() {
            let shared = if let Rel::Shared { subplan, .. } = operator { Some(*subplan) } else { None };
            let constants =
                operator.scalars().into_iter().flat_map(scalars::nodes).filter_map(scalars::as_constant);
            for subplan in constants.map(|column| self.constants[&column]).chain(shared) {
                if seen.insert(subplan) {
                    self.visit_subplans(&self.subplans[subplan], seen, order);
                    order.push(subplan);
                }
            }
        }
    }

    pub fn term(&self, scalar: ScalarExpr, text: impl Into<String>) -> Term {
        Term { can_fail: self.can_fail(&scalar), scalar, text: text.into() }
    }

    /// A term that compares two columns by `symbol`.
    pub fn comparison(&self, left: ColumnId, symbol: &str, right: ColumnId) -> Term {
        let text = format!("{} {symbol} {}", self.name(left), self.name(right));
        // A join takes -0 for 0 and all NaNs for one, but not inside a nested value.
        let [left, right] =
            [left, right].map(|it| match self.data_type(it).is_nested() && self.has_floats(it) {
                true => ScalarExpr::Apply(Operation::Canonical, vec![ScalarExpr::Column(it)]),
                false => ScalarExpr::Column(it),
            });
        Term::total(scalars::binary(left, symbol, right), text)
    }

    /// Whether a column is a float or has one at any depth, so that equal values can differ in their bits.
    pub fn has_floats(&self, column: ColumnId) -> bool {
        tidewater_nested::leaves(self.data_type(column)).iter().any(|leaf| leaf.is_floating())
    }

    /// Whether an expression fails for some rows. In doubt, it does.
    pub fn can_fail(&self, scalar: &ScalarExpr) -> bool {
        let (scalar, input) = self.over_own_schema(scalar);
        failures::can_fail(&scalar, &input)
    }

    /// Finding a row that fails takes microseconds, so the rows that do not pass the `guards` may be skipped.
    pub fn attempt(&self, value: &ScalarExpr, guards: Vec<ScalarExpr>) -> Attempt {
        if let ScalarExpr::Apply(operation, operands) = value
            && let [operand] = &operands[..]
            && let Ok(from) = self.type_of(operand)
        {
            let target = if let Operation::Cast(to) = operation { Some(to) } else { None };
            if *operation == Operation::Canonical
                || target.is_some_and(|to| failures::is_total_cast(&from, &to.0))
            {
                let inner = self.attempt(operand, guards);
                return Attempt {
                    value_or_null: ScalarExpr::Apply(operation.clone(), vec![inner.value_or_null]),
                    ..inner
                };
            }
            if let Some(to) =
                target.filter(|to| from.is_string() && !to.0.is_nested() && !self.can_fail(operand))
            {
                let value_or_null = ScalarExpr::Apply(Operation::TryCast(to.clone()), operands.clone());
                let [was_null, is_null] = [operand, &value_or_null].map(|it| scalars::is_null(it.clone()));
                return Attempt {
                    has_failed: scalars::all(vec![scalars::not(was_null), is_null]),
                    value_or_null,
                };
            }
        }
        let value = scalars::only_if(guards, value);
        let has_failed = scalars::fails(scalars::is_null(value.clone()));
        Attempt {
            value_or_null: scalars::only_if(vec![scalars::not(has_failed.clone())], &value),
            has_failed,
        }
    }

    pub fn type_of(&self, scalar: &ScalarExpr) -> Result<DataType> {
        let (scalar, input) = self.over_own_schema(scalar);
        failures::type_of(&scalar, &input)
    }

    /// Rewrites an expression over positions in a schema of just what it reads, so that it can be compiled.
    fn over_own_schema(&self, scalar: &ScalarExpr) -> (ScalarExpr, Schema) {
        let id_of = |node: &ScalarExpr| scalars::as_column(node).or_else(|| scalars::as_constant(node));
        let read = Vec::from_iter(Columns::from_iter(scalars::nodes(scalar).filter_map(id_of)));
        let position = |node: &ScalarExpr| read.binary_search(&id_of(node)?).ok().map(ScalarExpr::Column);
        let fields = Vec::from_iter(read.iter().map(|&column| self.columns[column].field()));
        (scalars::replace(scalar, &position), Schema::new(fields))
    }
}

//! The order in which one of Spark's tasks has its rows, after its sorts, windows and generators.

use datafusion_common::Result;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_expr::{Expr, LogicalPlan, Projection};
use tidewater_expr::kernels::nested::direction;
use tidewater_expr::relation::SortColumn;

use super::generators::ascending;
use super::ordered::sort_key;
use super::{Rows, Scope, Translator, Value};
use crate::algebra::{ColumnId, Columns, Rel, Renaming, scalars};
use crate::typed::TypedExpr;

#[derive(Clone, Copy)]
pub(super) struct SequenceKey {
    pub key: SortColumn,
    /// The first result of the window for which the rows are sorted by it.
    pub window: Option<ColumnId>,
}

impl From<SortColumn> for SequenceKey {
    fn from(key: SortColumn) -> Self {
        Self { key, window: None }
    }
}

impl SequenceKey {
    pub fn rename(&mut self, renaming: &Renaming) {
        self.key.column = renaming.of(self.key.column);
        self.window = self.window.map(|it| renaming.of(it));
    }
}

impl Rows {
    pub(super) fn order_in_spark(&self) -> Vec<SequenceKey> {
        match self.sequence.is_empty() {
            true => self.order.iter().map(|&key| key.into()).collect(),
            false => self.sequence.clone(),
        }
    }

    /// Spark drops a window whose results are not read, and so does not sort for it. `exprs` are all that reads these rows.
    pub(super) fn forget_unread_windows<'a>(&mut self, scope: &Scope, exprs: impl Iterator<Item = &'a Expr>) {
        if self.sequence.iter().all(|it| it.window.is_none()) {
            return;
        }
        let mut needed = Columns::from_iter(exprs.flat_map(|it| columns_read(it, scope)));
        let mut unread = Columns::new();
        find_unread_windows(&self.rel, &mut needed, &mut unread);
        self.sequence.retain(|it| it.window.is_none_or(|window| !unread.contains(&window)));
    }
}

impl Translator<'_> {
    /// Each branch of UNION ALL has tasks of its own, and keeps its order.
    pub(super) fn union_in_sequence(&mut self, mut branches: Vec<Rows>) -> Result<Rows> {
        if !self.follows_sequence || branches.iter().all(|it| it.order_in_spark().is_empty()) {
            return self.union(branches);
        }
        for (number, branch) in (0_i64..).zip(&mut branches) {
            let mut keys = vec![(TypedExpr::constant(number)?, direction(false, false))];
            for SequenceKey { key, .. } in branch.order_in_spark() {
                let value = TypedExpr::column(key.column, self.plan.data_type(key.column));
                keys.push((value, direction(key.descending, key.nulls_first)));
            }
            branch.values.push(Value { typed: sort_key(keys)?, name: "place in the union".into() });
        }
        let mut rows = self.union(branches)?;
        let place = rows.values.pop().expect("it was added");
        rows.sequence = vec![ascending(self.define(&mut rows.rel, &place)).into()];
        Ok(rows)
    }
}

/// Spark computes the windows of a SELECT in the order in which they are written, so the last one's sort counts most.
pub(super) fn follow_select_list(sequence: &mut [SequenceKey], projection: &Projection, scope: &Scope) {
    let mut input = &*projection.input;
    while let LogicalPlan::Window(window) = input {
        input = &window.input;
    }
    let results = &scope.values[input.schema().fields().len().min(scope.values.len())..];
    let own = Columns::from_iter(results.iter().flat_map(|it| scalars::reads(&it.typed.scalar)));
    let count = sequence.iter().take_while(|it| it.window.is_some_and(|it| own.contains(&it))).count();
    if count > 0 {
        let read = Vec::from_iter(projection.expr.iter().flat_map(|it| columns_read(it, scope)));
        let place = |key: &SequenceKey| read.iter().position(|&it| Some(it) == key.window);
        sequence[..count].sort_by_key(|key| std::cmp::Reverse(place(key)));
    }
}

/// They are in the order in which they are written.
fn columns_read(expr: &Expr, scope: &Scope) -> Vec<ColumnId> {
    let mut read = Vec::new();
    let add = |node: &Expr| {
        if let Expr::Column(column) = node {
            read.extend(scope.get(column).into_iter().flat_map(|it| scalars::reads(&it.typed.scalar)));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    expr.apply(add).expect("no visit fails");
    read
}

/// The columns that only break ties are not needed in Spark.
fn find_unread_windows(rel: &Rel, needed: &mut Columns, unread: &mut Columns) {
    match rel {
        Rel::Map { definitions, .. } => {
            for definition in definitions.iter().rev() {
                if needed.contains(&definition.column) {
                    needed.extend(scalars::reads(&definition.scalar));
                }
            }
        }
        Rel::Window(window)
            if window.spec.top.is_none() && !window.columns.iter().any(|it| needed.contains(it)) =>
        {
            unread.extend(&window.columns)
        }
        Rel::Window(window) => window.spec.clone().for_each_column(|column| needed.extend([*column])),
        Rel::Limit(limit) => needed.extend(limit.order.iter().map(|key| key.column)),
        _ => needed.extend(rel.reads()),
    }
    rel.inputs().into_iter().for_each(|input| find_unread_windows(input, needed, unread));
}

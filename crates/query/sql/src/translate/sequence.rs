//! The order in which one of Spark's tasks has its rows, after its sorts, windows and generators.

use datafusion_common::Result;
use datafusion_common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion_expr::{Expr, LogicalPlan, Projection};
use tidewater_expr::kernels::nested::direction;
use tidewater_expr::relation::SortColumn;

use super::generators::ascending;
use super::ordered::sort_key;
use super::{Rows, Scope, Translator, Value};
use crate::algebra::{ColumnId, Columns, Plan, Rel, Renaming, scalars};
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
    pub(super) fn forget_unread_windows<'a>(
        &mut self,
        plan: &Plan,
        scope: &Scope,
        exprs: impl Iterator<Item = &'a Expr>,
    ) {
        if self.sequence.iter().all(|it| it.window.is_none()) {
            return;
        }
        let mut needed = Columns::from_iter(exprs.flat_map(|it| columns_read(it, scope)));
        let mut read = Columns::new();
        find_read_windows(plan, &self.rel, &mut needed, &mut read);
        self.sequence.retain(|it| it.window.is_none_or(|window| read.contains(&window)));
    }
}

impl Translator<'_> {
    /// Each branch of UNION ALL has tasks of its own, and keeps its order.
    pub(super) fn union_in_sequence(&mut self, mut branches: Vec<Rows>) -> Result<Rows> {
        if !self.follows_sequence || branches.iter().all(|it| it.order_in_spark().is_empty()) {
            return self.union(branches);
        }
        // The keys of each window have a column of their own, so that it can be forgotten. The other keys after them share one.
        let mut windows = Vec::new();
        let mut columns = Vec::new();
        let mut last_keys = Vec::new();
        for (number, branch) in branches.iter().enumerate() {
            let mut keys = branch.order_in_spark();
            let rest = keys.split_off(keys.iter().rposition(|it| it.window.is_some()).map_or(0, |at| at + 1));
            for run in keys.chunk_by(|one, next| one.window == next.window) {
                windows.push(run[0].window);
                columns.push((number, self.encoded(run)?));
            }
            last_keys.push(self.encoded(&rest)?);
        }
        let no_keys = self.encoded(&[])?;
        for (number, (branch, last)) in branches.iter_mut().zip(last_keys).enumerate() {
            let of_windows =
                columns.iter().map(|(own, keys)| if *own == number { keys } else { &no_keys }.clone());
            let place = [TypedExpr::constant(number as i64)?].into_iter().chain(of_windows).chain([last]);
            branch.values.extend(place.map(|typed| Value { typed, name: "place in the union".into() }));
        }
        let mut rows = self.union(branches)?;
        let place = rows.values.split_off(rows.values.len() - windows.len() - 2);
        for (value, window) in place.iter().zip([None].into_iter().chain(windows).chain([None])) {
            rows.sequence.push(SequenceKey { key: ascending(self.define(&mut rows.rel, value)), window });
        }
        Ok(rows)
    }

    /// One value that sorts as these keys do.
    fn encoded(&self, keys: &[SequenceKey]) -> Result<TypedExpr> {
        let typed = |SequenceKey { key, .. }: &SequenceKey| {
            (
                TypedExpr::column(key.column, self.plan.data_type(key.column)),
                direction(key.descending, key.nulls_first),
            )
        };
        sort_key(keys.iter().map(typed).collect())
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

/// Adds each result of the windows that are computed for the `needed` columns. The columns that only break ties are not needed in Spark.
fn find_read_windows(plan: &Plan, rel: &Rel, needed: &mut Columns, read: &mut Columns) {
    match rel {
        Rel::Map { definitions, .. } => {
            for definition in definitions.iter().rev() {
                if needed.contains(&definition.column) {
                    needed.extend(scalars::reads(&definition.scalar));
                }
            }
        }
        Rel::Window(window) => {
            if window.spec.top.is_some() || window.columns.iter().any(|it| needed.contains(it)) {
                read.extend(&window.columns);
                window.spec.clone().for_each_column(|column| needed.extend([*column]));
            }
        }
        Rel::Limit(limit) => needed.extend(limit.order.iter().map(|key| key.column)),
        Rel::Union { columns, branches } => {
            let positions = Vec::from_iter((0..columns.len()).filter(|&at| needed.contains(&columns[at])));
            needed.extend(branches.iter().flat_map(|(_, own)| positions.iter().map(|&at| own[at])));
        }
        // Spark writes a CTE out at each use, and prunes each copy by itself.
        Rel::Shared { subplan, columns } => {
            let mut needed_there =
                columns.iter().filter(|it| needed.contains(&it.0)).map(|it| it.1).collect();
            let mut read_there = Columns::new();
            find_read_windows(plan, &plan.subplans[*subplan], &mut needed_there, &mut read_there);
            let own = |column| columns.iter().find(|it| it.1 == column).map_or(column, |it| it.0);
            read.extend(read_there.into_iter().map(own));
        }
        _ => needed.extend(rel.reads()),
    }
    rel.inputs().into_iter().for_each(|input| find_read_windows(plan, input, needed, read));
}

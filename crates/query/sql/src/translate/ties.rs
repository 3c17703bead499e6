//! Chooses the columns that break the ties of a window, or of a limit without an order. That happens before pruning, so the row
//! that wins a tie does not depend on which columns are read afterwards.
//!
//! Breaking a tie must not fail a statement. So a column that can fail gives way to its *sources*: columns that cannot fail, and
//! that determine its value. A scan is [lenient](tidewater_types::ReadOptions::make_lenient) about what only ties read.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion_common::Result;
use datafusion_expr::LogicalPlan;
use tidewater_expr::ScalarExpr;
use tidewater_expr::relation::{FrameBound, Ranking, WindowCall, WindowFunction};
use tidewater_nested::is_field;

use super::{Rows, Translator};
use crate::algebra::{ColumnId, Columns, Plan, Rel, SubplanId, scalars};
use crate::rules::is_unreadable;
use crate::statement::TableInfo;
use crate::typed::TypedExpr;
use crate::wildcards::EXTRA_COLUMN;

impl Translator<'_> {
    /// Stands for all the columns of `input`, from left to right. `rows` is its translation.
    pub(super) fn tie_columns(&mut self, mut input: &LogicalPlan, rows: &mut Rows) -> Result<Vec<ColumnId>> {
        while let LogicalPlan::Window(sibling) = input {
            input = &sibling.input;
        }
        let schema = input.schema().as_arrow();
        let values = rows.values.iter().zip(schema.fields());
        let values = values.filter(|(_, field)| !is_field(schema, field.name()));
        let columns = values.flat_map(|(value, _)| scalars::reads(&value.typed.scalar));
        let columns = Vec::from_iter(columns.chain(rows.order.iter().map(|key| key.column)));
        self.sources_of(&mut rows.rel, columns, Replaced::All)
    }

    pub(super) fn sources_of(
        &mut self,
        rel: &mut Rel,
        columns: Vec<ColumnId>,
        replaced: Replaced,
    ) -> Result<Vec<ColumnId>> {
        let tables = self.context.tables();
        let mut finder = SourceFinder { plan: &mut self.plan, tables, replaced, of_subplans: HashMap::new() };
        let mut sources = Sources::default();
        finder.visit(rel, &mut sources)?;
        let mut ties = sources.of(columns);
        // The columns of an enclosing query are the same in all rows.
        let own = rel.columns();
        ties.retain(|column| own.contains(column));
        ties.sort_by_key(|&column| self.plan.name(column) == BRANCH_NUMBER);
        Ok(ties)
    }
}

/// A union's branches may compute different values from equal sources. This decides only if nothing else does.
const BRANCH_NUMBER: &str = "number of the branch";

/// Which columns give way to their sources.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Replaced {
    All,
    /// Only those of tables. A limit with an order breaks ties by the very values that it selects.
    Scanned,
}

/// The sources of each column that can fail.
#[derive(Default)]
struct Sources(HashMap<ColumnId, Vec<ColumnId>>);

impl Sources {
    /// Replaces the columns that can fail, and leaves out repetitions.
    fn of(&self, columns: impl IntoIterator<Item = ColumnId>) -> Vec<ColumnId> {
        let mut seen = Columns::new();
        let replaced = columns.into_iter().flat_map(|it| self.0.get(&it).cloned().unwrap_or(vec![it]));
        replaced.filter(|&column| seen.insert(column)).collect()
    }

    fn has_any(&self, columns: &Columns) -> bool {
        columns.iter().any(|column| self.0.contains_key(column))
    }

    fn add(&mut self, failing: impl IntoIterator<Item = ColumnId>, read: impl IntoIterator<Item = ColumnId>) {
        let sources = self.of(read);
        self.0.extend(failing.into_iter().map(|column| (column, sources.clone())));
    }
}

struct SourceFinder<'a> {
    plan: &'a mut Plan,
    tables: &'a [TableInfo],
    replaced: Replaced,
    of_subplans: HashMap<SubplanId, Sources>,
}

impl SourceFinder<'_> {
    /// Makes `rel` pass on the sources that it finds. Pruning removes those that no tie reads.
    fn visit(&mut self, rel: &mut Rel, sources: &mut Sources) -> Result<()> {
        rel.inputs_mut().into_iter().try_for_each(|input| self.visit(input, sources))?;
        match rel {
            Rel::Scan { table, columns } => self.add_scan(*table, columns, sources),
            Rel::Shared { subplan, columns } => self.add_shared(*subplan, columns, sources)?,
            Rel::Union { columns, branches } => self.add_union(columns, branches, sources)?,
            _ if self.replaced == Replaced::Scanned => {}
            Rel::Map { definitions, .. } => {
                for definition in definitions {
                    if self.can_fail(&definition.scalar, sources) {
                        sources.add([definition.column], scalars::reads(&definition.scalar));
                    }
                }
            }
            Rel::Aggregate(aggregate) => {
                // A collected list may grow too long.
                let failing = Vec::from_iter(aggregate.calls.iter().filter(|call| {
                    self.plan.data_type(call.column).is_nested()
                        || call.arguments.iter().any(|it| self.can_fail(&it.scalar, sources))
                }));
                sources.add(failing.iter().map(|it| it.column), aggregate.keys.iter().map(|it| it.column));
            }
            // It is a subquery, which runs only if its value is read.
            Rel::Join(join) if join.keeps_each_row_once() => {
                let left = join.left.columns();
                let added = join.right.columns().into_iter().chain(join.mark);
                sources.add(added, &rel.reads() & &left);
            }
            Rel::Window(_) if sources.has_any(&rel.reads()) => sources.add(rel.own_columns(), rel.reads()),
            _ => {}
        }
        Ok(())
    }

    fn can_fail(&self, scalar: &ScalarExpr, sources: &Sources) -> bool {
        sources.has_any(&scalars::reads(scalar))
            || scalars::nodes(scalar).any(|node| scalars::as_constant(node).is_some())
            || self.plan.can_fail(scalar)
    }

    /// What remains of a struct that cannot be read are the fields that its table lists.
    fn add_scan(&self, table: usize, columns: &[ColumnId], sources: &mut Sources) {
        let TableInfo { schema, refused_columns, .. } = &self.tables[table];
        let columns = &columns[..schema.fields().len()];
        let is_refused = |&column: &ColumnId| {
            let name = self.plan.name(column);
            is_unreadable(self.plan.data_type(column))
                || name == EXTRA_COLUMN
                || refused_columns.iter().any(|it| it == name)
        };
        let (refused, readable): (Vec<_>, Vec<_>) = columns.iter().copied().partition(is_refused);
        for column in refused {
            let prefix = format!("{}.", self.plan.name(column));
            let is_own = |name: &str| name.starts_with(&prefix) && is_field(schema, name);
            sources.add([column], readable.iter().copied().filter(|&it| is_own(self.plan.name(it))));
        }
    }

    fn add_shared(
        &mut self,
        subplan: SubplanId,
        columns: &mut Vec<(ColumnId, ColumnId)>,
        sources: &mut Sources,
    ) -> Result<()> {
        if !self.of_subplans.contains_key(&subplan) {
            let mut rel = std::mem::take(&mut self.plan.subplans[subplan]);
            let mut found = Sources::default();
            self.visit(&mut rel, &mut found)?;
            self.plan.subplans[subplan] = rel;
            self.of_subplans.insert(subplan, found);
        }
        for (failing, shared) in columns.clone() {
            let Some(shared_sources) = self.of_subplans[&subplan].0.get(&shared) else { continue };
            let own = |&source: &ColumnId| match columns.iter().find(|pair| pair.1 == source) {
                Some(pair) => pair.0,
                None => columns.push_mut((self.plan.add_column_like(source), source)).0,
            };
            sources.0.insert(failing, shared_sources.iter().map(own).collect());
        }
        Ok(())
    }

    /// The union gets columns for its branches' sources, and one that numbers the branches.
    fn add_union(
        &mut self,
        columns: &mut Vec<ColumnId>,
        branches: &mut [(Rel, Vec<ColumnId>)],
        sources: &mut Sources,
    ) -> Result<()> {
        let can_fail = |&at: &usize| branches.iter().any(|(_, own)| sources.0.contains_key(&own[at]));
        let failing = Vec::from_iter((0..columns.len()).filter(can_fail));
        if failing.is_empty() {
            return Ok(());
        }
        let width = columns.len();
        let number = *columns.push_mut(self.plan.add_column(BRANCH_NUMBER, DataType::Int64));
        let numbered = |branch: usize| HashMap::from([(number, scalars::literal(branch as i64))]);
        let mut values_of_branches = Vec::from_iter((0..branches.len()).map(numbered));
        for position in failing {
            // Branches share the added columns of one type, so that those do not grow in number with the branches.
            let mut added = Vec::new();
            for ((_, own), values) in branches.iter().zip(&mut values_of_branches) {
                for source in sources.of([own[position]]) {
                    let is_free = |it: &ColumnId| {
                        !values.contains_key(it) && self.plan.data_type(*it) == self.plan.data_type(source)
                    };
                    let free = added.iter().copied().find(is_free);
                    let column = free.unwrap_or_else(|| *added.push_mut(self.plan.add_column_like(source)));
                    values.insert(column, ScalarExpr::Column(source));
                }
            }
            sources.add([columns[position]], added.iter().copied().chain([number]));
            columns.extend(added);
        }
        for ((rel, own), mut values) in branches.iter_mut().zip(values_of_branches) {
            for &column in &columns[width..] {
                let data_type = self.plan.data_type(column).clone();
                let null = || TypedExpr::null(&data_type).map(|it| it.scalar);
                let value = values.remove(&column).map_or_else(null, Ok)?;
                let name = self.plan.name(column).to_owned();
                own.push(self.plan.define(rel, value, &name, data_type));
            }
        }
        Ok(())
    }
}

/// Whether a call can give two peers different results.
pub fn tells_peers_apart(call: &WindowCall) -> bool {
    match call.function {
        WindowFunction::Ranking(Ranking::Rank | Ranking::DenseRank)
        | WindowFunction::PercentRank
        | WindowFunction::CumeDist => false,
        WindowFunction::Aggregate(_) | WindowFunction::Percentile { .. } => {
            [call.frame.start, call.frame.end].iter().any(|bound| matches!(bound, FrameBound::Rows(_)))
        }
        WindowFunction::Ranking(Ranking::RowNumber)
        | WindowFunction::Ntile(_)
        | WindowFunction::Shift { .. }
        | WindowFunction::Value { .. } => true,
    }
}

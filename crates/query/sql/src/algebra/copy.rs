//! Gives a relation a second reader, by sharing it or by copying it.

use std::collections::HashMap;

use tidewater_expr::ScalarExpr;

use super::{ColumnId, Columns, Definition, Plan, Rel};

/// New ids for some columns.
#[derive(Clone, Default)]
pub struct Renaming(pub HashMap<ColumnId, ColumnId>);

impl Renaming {
    pub fn of(&self, column: ColumnId) -> ColumnId {
        self.0.get(&column).copied().unwrap_or(column)
    }

    pub fn scalar(&self, scalar: &ScalarExpr) -> ScalarExpr {
        scalar.map_columns(&|column| Some(self.of(column))).expect("every column has an id")
    }

    /// Renames what one operator defines and reads, and leaves its inputs as they are.
    pub fn operator(&self, rel: &mut Rel) {
        let column = |column: &mut ColumnId| *column = self.of(*column);
        let definition = |it: &mut Definition| {
            *it = Definition { column: self.of(it.column), scalar: self.scalar(&it.scalar) };
        };
        match rel {
            Rel::Scan { columns, .. } | Rel::Values { columns, .. } => columns.iter_mut().for_each(column),
            Rel::Shared { columns, .. } => columns.iter_mut().for_each(|(own, _)| column(own)),
            Rel::Map { definitions, .. } => definitions.iter_mut().for_each(definition),
            Rel::Filter { terms, .. } => terms.iter_mut().for_each(|it| it.scalar = self.scalar(&it.scalar)),
            Rel::Generate { spec, columns, .. } => {
                columns.iter_mut().chain([&mut spec.source]).for_each(column)
            }
            Rel::Join(join) => {
                join.terms.iter_mut().for_each(|it| it.scalar = self.scalar(&it.scalar));
                join.mark.iter_mut().chain(join.compared.iter_mut().flatten()).for_each(column);
                join.converted.iter_mut().flatten().for_each(column);
            }
            Rel::Aggregate(aggregate) => {
                aggregate.keys.iter_mut().for_each(definition);
                for call in &mut aggregate.calls {
                    column(&mut call.column);
                    call.arguments.iter_mut().for_each(definition);
                }
            }
            Rel::Window(window) => {
                window.spec.for_each_column(column);
                window.columns.iter_mut().chain(&mut window.ties).for_each(column);
            }
            Rel::Limit(limit) => {
                limit.order.iter_mut().map(|key| &mut key.column).chain(&mut limit.ties).for_each(column);
            }
            Rel::Union { columns, branches } => {
                columns
                    .iter_mut()
                    .chain(branches.iter_mut().flat_map(|(_, columns)| columns))
                    .for_each(column);
            }
        }
    }

    pub fn tree(&self, rel: &mut Rel) {
        self.operator(rel);
        rel.inputs_mut().into_iter().for_each(|input| self.tree(input));
    }
}

impl Plan {
    /// Moves a relation without free columns to a subplan, and leaves a reader in its place.
    pub fn share(&mut self, rel: &mut Rel) {
        let columns = rel.columns().into_iter().map(|column| (column, column)).collect();
        let reader = Rel::Shared { subplan: self.subplans.len(), columns };
        self.subplans.push(std::mem::replace(rel, reader));
    }

    /// The part of a relation that several readers can share. Each computes the last columns that can fail by itself, and so only
    /// for the rows whose values it needs.
    pub fn shareable_part<'a>(&self, rel: &'a mut Rel) -> &'a mut Rel {
        let is_step = |it: &&Rel| matches!(it, Rel::Map { .. } | Rel::Filter { .. });
        let steps = Vec::from_iter(rel.operators().take_while(is_step));
        let kept = steps.into_iter().rposition(|it| self.has_column_that_can_fail(it)).map_or(0, |at| at + 1);
        (0..kept).fold(rel, |rel, _| rel.inputs_mut().remove(0))
    }

    pub fn has_column_that_can_fail(&self, operator: &Rel) -> bool {
        matches!(operator, Rel::Map { definitions, .. } if definitions.iter().any(|it| self.can_fail(&it.scalar)))
    }

    /// Returns a relation with exactly the rows of `rel`, and the ids that it has for the columns of `rel`.
    pub fn duplicate(&mut self, rel: &mut Rel) -> (Rel, Renaming) {
        if rel.is_worth_sharing() && rel.free_columns().is_empty() {
            let part = self.shareable_part(rel);
            if !matches!(part, Rel::Shared { .. } | Rel::Scan { .. }) {
                self.share(part);
            }
        }
        // The new ids have the order of the old ones, which is the order in which columns break ties.
        let defined = Columns::from_iter(rel.operators().flat_map(Rel::own_columns));
        let renaming = Renaming(defined.into_iter().map(|old| (old, self.add_column_like(old))).collect());
        let mut copy = rel.clone();
        renaming.tree(&mut copy);
        self.file_texts.add_renamed(&renaming);
        (copy, renaming)
    }
}

//! Finds out whether a statement's meaning depends on columns that it does not name. A table whose schema comes from a
//! sample may lack some of those.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{
    self, ExcludeSelectItem, JoinConstraint, JoinOperator, SelectItem, TableFactor, Visit, Visitor,
};
use tidewater_types::Failure;

use crate::parse::parse;
use crate::query_plan::planning_failure;

/// Returns `None` if a statement names all the columns that it uses, and otherwise how many columns its wildcards
/// leave out at most. The calling thread needs a stack of [`crate::PLANNING_STACK_BYTES`].
pub fn wildcard_exclusions(sql: &str) -> Result<Option<usize>, Failure> {
    let mut finder = WildcardFinder { exclusions: None };
    let _ = parse(sql).map_err(|error| planning_failure(&error))?.query.visit(&mut finder);
    Ok(finder.exclusions)
}

struct WildcardFinder {
    exclusions: Option<usize>,
}

impl WildcardFinder {
    fn add(&mut self, exclusions: usize) {
        self.exclusions = Some(self.exclusions.unwrap_or(0).saturating_add(exclusions));
    }

    /// A natural join depends on the names of all columns, however few of them it reads.
    fn add_joins(&mut self, from: &ast::TableWithJoins) {
        if from.joins.iter().any(is_natural) {
            self.add(usize::MAX);
        }
    }
}

impl Visitor for WildcardFinder {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        for item in &select.projection {
            if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item {
                self.add(count_exclusions(options));
            }
        }
        select.from.iter().for_each(|from| self.add_joins(from));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            self.add_joins(table_with_joins);
        }
        ControlFlow::Continue(())
    }
}

fn count_exclusions(options: &ast::WildcardAdditionalOptions) -> usize {
    let excluded = match &options.opt_exclude {
        Some(ExcludeSelectItem::Single(_)) => 1,
        Some(ExcludeSelectItem::Multiple(names)) => names.len(),
        None => 0,
    };
    excluded + options.opt_except.as_ref().map_or(0, |except| 1 + except.additional_elements.len())
}

fn is_natural(join: &ast::Join) -> bool {
    use JoinOperator::*;
    match &join.join_operator {
        Join(on) | Inner(on) | CrossJoin(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
        | FullOuter(on) | Semi(on) | LeftSemi(on) | RightSemi(on) | Anti(on) | LeftAnti(on)
        | RightAnti(on) => *on == JoinConstraint::Natural,
        _ => false,
    }
}

//! A lasting view of the Spark dialect keeps the time zone that it was made in, but a plan has only one zone.
//!
//! So such a view can be read in another zone only if that makes no difference, which is the case if it has the same plan in both.

use std::ops::ControlFlow;

use datafusion_common::{Column, Result, plan_err};
use datafusion_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion_sql::sqlparser::ast;
use tidewater_expr::relation::RelationalPlan;

use crate::context::Context;
use crate::spark::{Dialect, time_zone_of_view};
use crate::walk::Walk;
use crate::{bind, deferred, statement_plan, time_zone};

/// A view that was made in another zone than the session's.
pub struct ForeignView {
    query: ast::Query,
    zone: String,
}

pub fn made_in_other_zones(query: &ast::Query) -> Vec<ForeignView> {
    struct Search(Vec<ForeignView>);
    impl ast::Visitor for Search {
        type Break = ();

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
            let zone = time_zone_of_view(query).filter(|it| !it.eq_ignore_ascii_case(&time_zone::name()));
            self.0.extend(zone.map(|zone| ForeignView { query: query.clone(), zone }));
            ControlFlow::Continue(())
        }
    }
    let mut search = Search(Vec::new());
    let _ = query.walk(&mut search);
    search.0
}

impl ForeignView {
    /// Refuses the view unless it has the same rows in the session's zone.
    pub fn check(&self, context: &Context) -> Result<()> {
        let (zone, session) = (&self.zone, time_zone::name());
        time_zone::set(Some(zone))?;
        let in_own_zone = self.plan(context);
        time_zone::set(Some(&session))?;
        match (in_own_zone, self.plan(context)) {
            (Ok(Some(own)), Ok(Some(here))) if own == here => Ok(()),
            _ => plan_err!(
                "a view that this statement reads was made in the time zone {zone}, which it keeps as in Spark, and it may \
                 have other rows in {session}: read it with the time zone {zone}, or create it again in {session}"
            ),
        }
    }

    /// The plan leaves out the columns that are only passed on, since the type of an instant has the zone.
    fn plan(&self, context: &Context) -> Result<Option<RelationalPlan>> {
        let (mut context, mut query) = (context.renewed(), self.query.clone());
        let dialect = Dialect::current().within(&query);
        context.dialect = dialect.of_operators(&query);
        let _dialect = dialect.enter();
        bind::bind(&context, &mut query)?;
        let plan = deferred::expand(context.plan_query(query)?)?;
        let columns = plan.schema().columns().into_iter().filter(|it| !is_scanned(&plan, it));
        let computed = Vec::from_iter(columns.map(Expr::Column).chain([lit(true)]));
        statement_plan::emitted(context, LogicalPlanBuilder::from(plan).project(computed)?.build()?)
    }
}

/// Whether each value of the column is a table's, from the row that it was in.
fn is_scanned(plan: &LogicalPlan, column: &Column) -> bool {
    use LogicalPlan::*;
    let Some(position) = plan.schema().maybe_index_of_column(column) else { return false };
    match plan {
        TableScan(_) => true,
        Projection(projection) => {
            matches!(projection.expr[position].clone().unalias(), Expr::Column(own) if is_scanned(&projection.input, &own))
        }
        SubqueryAlias(alias) => is_scanned(&alias.input, &alias.input.schema().columns()[position]),
        Filter(_) | Sort(_) | Limit(_) | Join(_) | Window(_) => {
            plan.inputs().into_iter().any(|input| is_scanned(input, column))
        }
        _ => false,
    }
}

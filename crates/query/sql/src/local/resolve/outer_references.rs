//! Brings the filters of a correlated subquery into the form that DataFusion can turn into a join.
//!
//! Below an aggregation, that is an equality of a bare column with an expression over the enclosing query. A computed
//! key is therefore projected below the filter. For any other condition, the rows are first joined to the *domain*, which
//! has each combination of the outer columns' values once (Neumann and Kemper, "Unnesting Arbitrary Queries"). The only
//! reference that then remains is the equality of the domain's row with the enclosing query's.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use arrow::row::{RowConverter, SortField};
use datafusion_common::tree_node::TreeNodeRecursion;
use datafusion_common::{DFSchema, Result};
use datafusion_expr::expr_rewriter::strip_outer_reference;
use datafusion_expr::utils::{
    conjunction, find_out_reference_exprs, split_conjunction, split_conjunction_owned,
};
use datafusion_expr::{
    BinaryExpr, ColumnarValue, Distinct, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Operator, Volatility,
    create_udf,
};

use super::expressions::outer_reference;
use super::{Columns, Resolver};
use crate::local::scalar::Value;
use crate::names::column;
use crate::pushdown::contains_subquery;

impl Resolver<'_> {
    /// Filters the rows below an aggregation by a condition that refers to the enclosing query.
    pub(super) fn correlated_filter(
        &mut self,
        input: LogicalPlan,
        condition: &Expr,
        columns: &Columns,
        is_over_join: bool,
    ) -> Result<LogicalPlan> {
        if self.needs_domain(condition, columns)
            && let Some(filtered) = self.filter_by_domain(&input, condition, columns)?
        {
            return Ok(filtered);
        }
        let mut outputs = Vec::from_iter(input.schema().columns().into_iter().map(Expr::Column));
        let mut correlated = Vec::new();
        let mut own = Vec::new();
        for term in split_conjunction_owned(self.condition(condition, columns, is_over_join)?) {
            if let Some((inner, outer)) = as_correlated_key(&term)
                && inner.try_as_col().is_none()
            {
                let name = self.names.claim("key");
                outputs.push(inner.clone().alias(&name));
                correlated.push(column(&name).eq(outer.clone()));
            } else if term.contains_outer() {
                correlated.push(term);
            } else {
                own.push(term);
            }
        }
        let keyed = LogicalPlanBuilder::new(filtered(input, own)?).project(outputs)?.build()?;
        filtered(keyed, correlated)
    }

    /// Whether a condition refers to the enclosing query other than by keys, or guards a conjunct by such a reference.
    fn needs_domain(&self, condition: &Expr, columns: &Columns) -> bool {
        let mut terms = split_conjunction(condition).into_iter().skip_while(|term| !term.contains_outer());
        let is_key = |term: &Expr| !term.contains_outer() || as_correlated_key(term).is_some();
        let is_guarded = |term: &Expr| !contains_subquery(term) && self.can_fail(term, columns);
        !terms.next().is_none_or(is_key) || terms.any(|term| !is_key(term) || is_guarded(term))
    }

    /// Returns `None` if the domain cannot be computed.
    fn filter_by_domain(
        &mut self,
        input: &LogicalPlan,
        condition: &Expr,
        columns: &Columns,
    ) -> Result<Option<LogicalPlan>> {
        let enclosing = self.outer.last().expect("only a subquery has outer references").clone();
        let Some(rows) = enclosing.rows.as_ref().filter(|rows| is_repeatable(rows)) else { return Ok(None) };
        // DataFusion cannot move a reference from below the join to the domain.
        if !input.all_out_ref_exprs().is_empty() {
            return Ok(None);
        }
        let mut fields = Vec::new();
        let mut outer = Vec::new();
        for reference in find_out_reference_exprs(condition) {
            let Expr::OuterReferenceColumn(_, name) = reference else { continue };
            let Some(value) = enclosing.get(&name) else { return Ok(None) };
            let field = (name.relation, Arc::new(Field::new(name.name, DataType::Null, true)));
            if !fields.contains(&field) {
                fields.push(field);
                outer.push(value.clone());
            }
        }
        let outer_key = encode(&Vec::from_iter(outer.iter().map(outer_reference)));
        let key_name = self.names.claim("key");
        let key = encode(&outer).alias(&key_name);
        let (exprs, values) = self.new_columns(outer);
        let domain =
            LogicalPlanBuilder::new(rows.clone()).project(exprs.into_iter().chain([key]))?.distinct()?;
        let joined = domain.cross_join(input.clone())?.build()?;
        let both = Columns {
            schema: columns.schema.join(&DFSchema::new_with_metadata(fields, HashMap::new())?)?.into(),
            values: [columns.values.clone(), values].concat(),
            rows: Some(joined.clone()),
        };
        let is_below_aggregation = std::mem::take(&mut self.is_below_aggregation);
        let condition = self.condition(&strip_outer_reference(condition.clone()), &both, true)?;
        self.is_below_aggregation = is_below_aggregation;
        filtered(filtered(joined, vec![condition])?, vec![column(&key_name).eq(outer_key)]).map(Some)
    }
}

fn filtered(input: LogicalPlan, terms: Vec<Expr>) -> Result<LogicalPlan> {
    Ok(match conjunction(terms) {
        Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, input.into())?),
        None => input,
    })
}

/// The sides of an equality between the subquery's columns and the enclosing query's, in that order.
fn as_correlated_key(term: &Expr) -> Option<(&Expr, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = term else { return None };
    [(&**left, &**right), (&**right, &**left)].into_iter().find(|(inner, outer)| {
        inner.any_column_refs()
            && !inner.contains_outer()
            && outer.contains_outer()
            && !outer.any_column_refs()
    })
}

/// Whether a plan stands alone, and gives the same rows each time that it runs.
fn is_repeatable(plan: &LogicalPlan) -> bool {
    let search = plan.apply_with_subqueries(|node| {
        let chooses_rows = match node {
            // The sorts of a local plan leave no ties.
            LogicalPlan::Limit(limit) => !is_sorted(&limit.input),
            _ => matches!(node, LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_))),
        };
        Ok(if chooses_rows { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    search.is_ok_and(|outcome| outcome == TreeNodeRecursion::Continue) && plan.all_out_ref_exprs().is_empty()
}

fn is_sorted(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(projection) => is_sorted(&projection.input),
        _ => matches!(plan, LogicalPlan::Sort(_)),
    }
}

/// Encodes some values as bytes that are never NULL, and are equal only if the values are identical.
fn encode(values: &[Value]) -> Expr {
    let body = |operands: &[ColumnarValue]| {
        let columns = ColumnarValue::values_to_arrays(operands)?;
        let converter =
            RowConverter::new(columns.iter().map(|it| SortField::new(it.data_type().clone())).collect())?;
        Ok(ColumnarValue::Array(Arc::new(converter.convert_columns(&columns)?.try_into_binary()?)))
    };
    let types = values.iter().map(|value| value.storage.clone()).collect();
    let function = create_udf("encode_key", types, DataType::Binary, Volatility::Immutable, Arc::new(body));
    function.call(values.iter().map(|value| value.expr.clone()).collect())
}

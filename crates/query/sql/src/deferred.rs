//! Hides scalar expressions from DataFusion's SQL planner, so that Spark's rules can type them afterwards.
//!
//! The planner derives each expression's type while it builds a plan. Its rules are PostgreSQL's, so it would
//! refuse `'1' + 2` or `upper(7)`. It also identifies expressions by their text, in which casts and parentheses
//! do not appear. So each operator, cast and function call is *deferred*: it is planned alone, as a template
//! over placeholder columns, and is replaced by a call of an untyped function that stands for the template.
//! Spark's analyzer has a similar phase of unresolved functions.
//!
//! Equal templates share a function, so DataFusion still matches `a + b` in the select list with `a + b` in
//! GROUP BY. [`expand`] then turns the calls back into ordinary expressions. The column types in the resulting
//! plan are meaningless: the real ones come from [`crate::lower`].

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{Result, internal_err};
use datafusion_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion_expr::{
    ColumnarValue, Expr, LogicalPlan, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};

const NAME_PREFIX: char = '#';

/// Equal templates share a function only if they have the same role.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    Plain,
    /// A constant that is an operand of a window function or of a test of a subquery. DataFusion would replace it by an
    /// equal key of GROUP BY, which is NULL in some grouping sets. It is also the role of an identity that hides an operand.
    Operand,
    /// The identity, around the test of a subquery that has this number. DataFusion calls each such test `IN` or `EXISTS`,
    /// and refuses two aggregates, keys or windows of one name.
    Test(usize),
}

/// The deferred functions of one statement.
#[derive(Default)]
pub struct DeferredFunctions {
    functions: Vec<Arc<ScalarUDF>>,
    indexes: HashMap<(Expr, Role), usize>,
}

impl DeferredFunctions {
    /// Returns the name of the function for a template. The template's columns are named by their position
    /// among the function's arguments.
    pub fn intern(&mut self, template: Expr, role: Role) -> &str {
        let index = *self.indexes.entry((template, role)).or_insert_with_key(|(template, _)| {
            let name = format!("{NAME_PREFIX}{}", self.functions.len());
            let any = vec![TypeSignature::Nullary, TypeSignature::VariadicAny];
            let signature = Signature::one_of(any, Volatility::Immutable);
            self.functions.push(Arc::new(Deferred { name, template: template.clone(), signature }.into()));
            self.functions.len() - 1
        });
        self.functions[index].name()
    }

    pub fn get(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        self.functions.get(name.strip_prefix(NAME_PREFIX)?.parse::<usize>().ok()?).cloned()
    }
}

/// Replaces every deferred call in a plan by its template. The plan's schemas stay as they are.
pub fn expand(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite_expressions(plan, &expand_call)
}

/// Rewrites every expression of an untyped plan and its subqueries, from the leaves up. Unlike DataFusion's own
/// traversal, it never derives a projection's types again.
pub fn rewrite_expressions(
    plan: LogicalPlan,
    rewrite: &dyn Fn(Expr) -> Result<Transformed<Expr>>,
) -> Result<LogicalPlan> {
    let rewrite_node = |mut node: Expr| {
        if let Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) = &mut node
        {
            subquery.subquery = rewrite_expressions((*subquery.subquery).clone(), rewrite)?.into();
        }
        rewrite(node)
    };
    let rewritten = plan.transform_up(|node| match node {
        LogicalPlan::Projection(mut projection) => {
            let exprs = projection.expr.into_iter().map(|expr| expr.transform_up(rewrite_node).data());
            projection.expr = exprs.collect::<Result<_>>()?;
            Ok(Transformed::yes(LogicalPlan::Projection(projection)))
        }
        other => other.map_expressions(|expr| expr.transform_up(rewrite_node)),
    });
    rewritten.data()
}

fn expand_call(expr: Expr) -> Result<Transformed<Expr>> {
    let Expr::ScalarFunction(mut call) = expr else { return Ok(Transformed::no(expr)) };
    let Some(deferred) = call.func.inner().downcast_ref::<Deferred>() else {
        return Ok(Transformed::no(Expr::ScalarFunction(call)));
    };
    // Each placeholder occurs once, so its argument can be moved.
    let expanded = deferred.template.clone().transform_up(|node| match &node {
        Expr::Column(placeholder) => {
            let position: usize = placeholder.name.parse().expect("a placeholder is named by its position");
            Ok(Transformed::yes(std::mem::take(&mut call.args[position])))
        }
        _ => Ok(Transformed::no(node)),
    });
    expanded.data().map(Transformed::yes)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Deferred {
    name: String,
    template: Expr,
    signature: Signature,
}

impl ScalarUDFImpl for Deferred {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Null)
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("the deferred expression {} was not expanded", self.template)
    }
}

//! Runs a subquery for which DataFusion knows no join, as a nested loop.
//!
//! The subquery becomes a function of the enclosing query's columns that it refers to. For each distinct combination of
//! their values in a batch, the function puts those into the subquery's plan as constants, and runs it. That is slow, but
//! it is the definition of a subquery, so it works for one of any form and in any position.

use std::collections::HashMap;
use std::hash::{Hash, Hasher};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::execution::SessionState;
use datafusion::physical_expr_common::datum::apply_cmp;
use datafusion::physical_plan::execute_stream;
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{Column, Result, ScalarValue, exec_err};
use datafusion_expr::{
    ColumnarValue, Expr, LogicalPlan, LogicalPlanBuilder, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, lit,
};
use futures::StreamExt;
use tokio::runtime::Builder;

use super::{THREAD_STACK_BYTES, create_physical_plan};

/// What is computed from a subquery's rows.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// The value of its only row, which has this type.
    Value(DataType),
    Exists,
    /// Whether the function's last argument compares in this way with any of them.
    Any(Operator),
}

/// Its arguments are a condition, a value for each of `references`, and the operand of [`Outcome::Any`]. It gives NULL for
/// a row that does not pass the condition.
#[derive(Clone, Debug)]
pub struct NestedLoop {
    /// It has no subqueries, other than further nested loops.
    plan: LogicalPlan,
    references: Vec<Column>,
    outcome: Outcome,
    /// It is set by [`bind`], just before the enclosing plan runs.
    session: Option<Arc<SessionState>>,
    signature: Signature,
}

impl NestedLoop {
    pub fn function(plan: LogicalPlan, references: Vec<Column>, outcome: Outcome) -> ScalarUDF {
        // The optimizer would evaluate any other function of constants, even in a plan whose jobs have not run.
        let signature = Signature::variadic_any(Volatility::Volatile);
        Self { plan, references, outcome, session: None, signature }.into()
    }

    /// Returns the subquery, with only those columns of its result on which the outcome depends.
    pub fn needed_plan(&self) -> Result<LogicalPlan> {
        match self.outcome {
            Outcome::Exists => LogicalPlanBuilder::from(self.plan.clone()).project([lit(true)])?.build(),
            Outcome::Value(_) | Outcome::Any(_) => Ok(self.plan.clone()),
        }
    }

    async fn evaluate(&self, arguments: &[ArrayRef]) -> Result<ArrayRef> {
        let is_needed = arguments[0].as_boolean();
        let mut rows_by_constants: HashMap<_, Vec<usize>> = HashMap::new();
        for row in (0..is_needed.len()).filter(|&row| is_needed.is_valid(row) && is_needed.value(row)) {
            let constants =
                arguments[1..=self.references.len()].iter().map(|it| ScalarValue::try_from_array(it, row));
            rows_by_constants.entry(constants.collect::<Result<Vec<_>>>()?).or_default().push(row);
        }
        let mut results = vec![ScalarValue::try_from(self.return_type(&[])?)?; is_needed.len()];
        for (constants, rows) in rows_by_constants {
            let values = match self.outcome {
                Outcome::Value(_) => vec![self.value(&constants).await?; rows.len()],
                Outcome::Exists => vec![self.exists(&constants).await?.into(); rows.len()],
                Outcome::Any(operator) => {
                    let operands = arguments.last().expect("a comparison has an operand");
                    let operands = rows.iter().map(|&row| ScalarValue::try_from_array(operands, row));
                    self.any(&constants, &operands.collect::<Result<Vec<_>>>()?, operator).await?
                }
            };
            rows.into_iter().zip(values).for_each(|(row, value)| results[row] = value);
        }
        ScalarValue::iter_to_array(results)
    }

    async fn value(&self, constants: &[ScalarValue]) -> Result<ScalarValue> {
        let mut value = None;
        let keep = |batch: RecordBatch| {
            if batch.num_rows() > 1 || value.is_some() {
                return exec_err!("a subquery that is used as a value gave more than one row");
            }
            value = Some(ScalarValue::try_from_array(batch.column(0), 0)?);
            Ok(ControlFlow::Continue(()))
        };
        self.run(constants, keep).await?;
        value.unwrap_or(ScalarValue::Null).cast_to(&self.return_type(&[])?)
    }

    async fn exists(&self, constants: &[ScalarValue]) -> Result<bool> {
        let mut has_rows = false;
        let stop = |_| {
            has_rows = true;
            Ok(ControlFlow::Break(()))
        };
        self.run(constants, stop).await?;
        Ok(has_rows)
    }

    async fn any(
        &self,
        constants: &[ScalarValue],
        operands: &[ScalarValue],
        operator: Operator,
    ) -> Result<Vec<ScalarValue>> {
        let mut outcomes = vec![Some(false); operands.len()];
        let compare = |batch: RecordBatch| {
            let values = ColumnarValue::Array(batch.column(0).clone());
            for (outcome, operand) in outcomes.iter_mut().zip(operands).filter(|it| *it.0 != Some(true)) {
                let holds = apply_cmp(operator, &operand.clone().into(), &values)?;
                let holds = holds.into_array(batch.num_rows())?;
                if holds.as_boolean().true_count() > 0 {
                    *outcome = Some(true);
                } else if holds.null_count() > 0 {
                    *outcome = None;
                }
            }
            Ok(ControlFlow::Continue(()))
        };
        self.run(constants, compare).await?;
        Ok(outcomes.into_iter().map(ScalarValue::Boolean).collect())
    }

    /// Runs the subquery, and visits its batches that have rows.
    async fn run(
        &self,
        constants: &[ScalarValue],
        mut visit: impl FnMut(RecordBatch) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let session = self.session.as_ref().expect("a plan is bound before it runs");
        let constant_for = |node: Expr| match &node {
            Expr::OuterReferenceColumn(_, column) => {
                let position = self.references.iter().position(|known| known == column);
                Transformed::yes(lit(constants[position.expect("each reference is an argument")].clone()))
            }
            _ => Transformed::no(node),
        };
        let plan = bind(rewrite_expressions(self.plan.clone(), constant_for)?, session)?;
        let mut batches = execute_stream(create_physical_plan(session, &plan).await?, session.task_ctx())?;
        while let Some(batch) = batches.next().await.transpose()? {
            if batch.num_rows() > 0 && visit(batch)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

/// Gives the nested loops of a plan the session in which their subqueries run.
pub fn bind(plan: LogicalPlan, session: &Arc<SessionState>) -> Result<LogicalPlan> {
    rewrite_expressions(plan, |mut node| {
        if let Expr::ScalarFunction(call) = &mut node
            && let Some(unbound) = call.func.inner().downcast_ref::<NestedLoop>()
        {
            call.func = Arc::new(NestedLoop { session: Some(session.clone()), ..unbound.clone() }.into());
            return Transformed::yes(node);
        }
        Transformed::no(node)
    })
}

fn rewrite_expressions(
    plan: LogicalPlan,
    rewrite: impl Fn(Expr) -> Transformed<Expr>,
) -> Result<LogicalPlan> {
    let in_node = |node: LogicalPlan| node.map_expressions(|expr| expr.transform_up(|it| Ok(rewrite(it))));
    plan.transform_up_with_subqueries(in_node).data()
}

impl ScalarUDFImpl for NestedLoop {
    fn name(&self) -> &str {
        "nested_loop"
    }

    /// DataFusion takes two expressions of one name for the same. The names of a subquery's columns are unique.
    fn schema_name(&self, _: &[Expr]) -> Result<String> {
        Ok(format!("{}({})", self.name(), self.plan.schema().field_names().join(", ")))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match &self.outcome {
            Outcome::Value(data_type) => data_type.clone(),
            Outcome::Exists | Outcome::Any(_) => DataType::Boolean,
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if call.number_rows == 0 {
            return Ok(arrow::array::new_empty_array(call.return_type()).into());
        }
        let arguments = call.args.into_iter().map(|argument| argument.into_array(call.number_rows));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        // The calling thread drives the enclosing plan's runtime, so it cannot wait for another.
        let evaluate = || Builder::new_current_thread().build()?.block_on(self.evaluate(&arguments));
        thread::scope(|scope| {
            let thread =
                thread::Builder::new().stack_size(THREAD_STACK_BYTES).spawn_scoped(scope, evaluate)?;
            thread.join().expect("a panic ends the process").map(ColumnarValue::Array)
        })
    }
}

impl PartialEq for NestedLoop {
    fn eq(&self, other: &Self) -> bool {
        self.plan == other.plan && self.outcome == other.outcome
    }
}

impl Eq for NestedLoop {}

impl Hash for NestedLoop {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.references.hash(state);
    }
}

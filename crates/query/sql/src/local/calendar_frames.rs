//! RANGE frames of days or months over instants, in a zone whose clocks change.
//!
//! DataFusion takes a bound that falls on a skipped or repeated local time to be unbounded. So both bounds of each row
//! are computed as ordinary expressions, and are further arguments of a function that sees the whole partition. That
//! finds each frame, and applies the original function to it. As in Spark, a bound never moves backwards.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, make_comparator};
use arrow::compute::{SortOptions, filter};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion_expr::{
    Expr, Operator, PartitionEvaluator, Signature, Volatility, WindowFrame, WindowFrameBound,
    WindowFunctionDefinition, WindowUDF, WindowUDFImpl, lit,
};

use super::scalar::Value;
use crate::coerce::MICROSECONDS_PER_DAY;
use crate::operators::binary;
use crate::typed::TypedExpr;

/// The condition of FILTER, the key, and the two bounds follow the function's own arguments.
const FURTHER_ARGUMENTS: usize = 4;

/// Returns an equivalent of a call that does not leave such a frame to DataFusion. `key` is its first sort key.
pub fn rewrite(call: WindowFunction, key: &Value) -> Result<WindowFunction> {
    if !needs_calendar(&call, key) {
        return Ok(call);
    }
    let WindowFunction { fun: function, params } = call;
    let WindowFunctionParams { mut args, window_frame: frame, filter, distinct, .. } = params.clone();
    let order = SortOptions::new(!params.order_by[0].asc, params.order_by[0].nulls_first);
    args.push(filter.map_or(lit(true), |condition| *condition));
    args.push(key.expr.clone());
    args.push(bound_of(key, &frame.start_bound, order)?);
    args.push(bound_of(key, &frame.end_bound, order)?);
    let framed = FramedFunction {
        function,
        is_distinct: distinct,
        order,
        has_start: !frame.start_bound.is_unbounded(),
        has_end: !frame.end_bound.is_unbounded(),
        signature: Signature::variadic_any(Volatility::Immutable),
    };
    let window_frame = WindowFrame::new(None);
    let params = WindowFunctionParams { args, window_frame, filter: None, distinct: false, ..params };
    Ok(WindowFunction { fun: Arc::new(WindowUDF::from(framed)).into(), params })
}

fn needs_calendar(call: &WindowFunction, key: &Value) -> bool {
    use WindowFrameBound::{Following, Preceding};
    let uses_frame = match &call.fun {
        WindowFunctionDefinition::AggregateUDF(_) => true,
        WindowFunctionDefinition::WindowUDF(function) => {
            matches!(function.name(), "first_value" | "last_value" | "nth_value")
        }
    };
    let has_days = |bound: &WindowFrameBound| match bound {
        Preceding(ScalarValue::IntervalMonthDayNano(Some(offset)))
        | Following(ScalarValue::IntervalMonthDayNano(Some(offset))) => {
            offset.months != 0 || offset.days != 0 || offset.nanoseconds / 1_000 >= MICROSECONDS_PER_DAY
        }
        _ => false,
    };
    let DataType::Timestamp(_, Some(zone)) = &key.storage else { return false };
    let is_fixed = &**zone == "UTC" || zone.starts_with(['+', '-']);
    let frame = &call.params.window_frame;
    uses_frame && !is_fixed && (has_days(&frame.start_bound) || has_days(&frame.end_bound))
}

fn bound_of(key: &Value, bound: &WindowFrameBound, order: SortOptions) -> Result<Expr> {
    let (offset, is_later) = match bound {
        WindowFrameBound::Preceding(offset) if !offset.is_null() => (offset, order.descending),
        WindowFrameBound::Following(offset) if !offset.is_null() => (offset, !order.descending),
        _ => return Ok(key.expr.clone()),
    };
    let operator = if is_later { Operator::Plus } else { Operator::Minus };
    Ok(key.map(|key| binary(key, operator, TypedExpr::constant(offset.clone())?))?.expr)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FramedFunction {
    function: WindowFunctionDefinition,
    is_distinct: bool,
    order: SortOptions,
    has_start: bool,
    has_end: bool,
    signature: Signature,
}

fn own<T>(arguments: &[T]) -> &[T] {
    &arguments[..arguments.len() - FURTHER_ARGUMENTS]
}

impl WindowUDFImpl for FramedFunction {
    fn name(&self) -> &str {
        "over_calendar_frames"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn field(&self, args: WindowUDFFieldArgs) -> Result<FieldRef> {
        let result = self.function.return_field(own(args.input_fields()), args.name())?;
        Ok(Field::new(args.name(), result.data_type().clone(), true).into())
    }

    fn partition_evaluator(&self, args: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let fields = own(args.input_fields());
        let function = match &self.function {
            WindowFunctionDefinition::WindowUDF(function) => {
                let args =
                    PartitionEvaluatorArgs::new(own(args.input_exprs()), fields, false, args.ignore_nulls());
                Function::Value(function.partition_evaluator_factory(args)?)
            }
            WindowFunctionDefinition::AggregateUDF(function) => {
                let column =
                    |at: usize| Arc::new(Column::new(fields[at].name(), at)) as Arc<dyn PhysicalExpr>;
                let call =
                    AggregateExprBuilder::new(function.clone(), (0..fields.len()).map(column).collect())
                        .schema(Schema::new(fields.to_vec()).into())
                        .alias(function.name())
                        .with_distinct(self.is_distinct);
                Function::Aggregate(call.build()?.into())
            }
        };
        Ok(Box::new(Evaluator {
            function,
            order: self.order,
            has_start: self.has_start,
            has_end: self.has_end,
        }))
    }
}

#[derive(Debug)]
enum Function {
    Value(Box<dyn PartitionEvaluator>),
    Aggregate(Box<AggregateFunctionExpr>),
}

#[derive(Debug)]
struct Evaluator {
    function: Function,
    order: SortOptions,
    has_start: bool,
    has_end: bool,
}

impl Evaluator {
    fn frames(&self, keys: &ArrayRef, starts: &ArrayRef, ends: &ArrayRef) -> Result<Vec<Range<usize>>> {
        let against_start = make_comparator(keys, starts, self.order)?;
        let against_end = make_comparator(keys, ends, self.order)?;
        let mut frame = 0..0;
        let advance = |row| {
            while self.has_start && frame.start < keys.len() && against_start(frame.start, row).is_lt() {
                frame.start += 1;
            }
            frame.end = frame.end.max(frame.start);
            while frame.end < keys.len() && (!self.has_end || against_end(frame.end, row).is_le()) {
                frame.end += 1;
            }
            frame.clone()
        };
        Ok((0..keys.len()).map(advance).collect())
    }
}

impl PartitionEvaluator for Evaluator {
    fn evaluate_all(&mut self, arguments: &[ArrayRef], _rows: usize) -> Result<ArrayRef> {
        let (values, [condition, keys, starts, ends]) =
            arguments.split_last_chunk().expect("they were added");
        let frames = self.frames(keys, starts, ends)?;
        match &mut self.function {
            Function::Value(evaluator) => evaluator.evaluate_ranges(values, &frames),
            Function::Aggregate(call) => aggregate(call, values, condition, frames),
        }
    }
}

fn aggregate(
    call: &AggregateFunctionExpr,
    values: &[ArrayRef],
    condition: &ArrayRef,
    frames: Vec<Range<usize>>,
) -> Result<ArrayRef> {
    let select = |rows: Range<usize>| {
        let is_kept = condition.as_boolean().slice(rows.start, rows.len());
        values
            .iter()
            .map(|column| filter(&column.slice(rows.start, rows.len()), &is_kept))
            .collect::<Result<Vec<_>, _>>()
    };
    let mut accumulator = call.create_sliding_accumulator()?;
    let mut held = 0..0;
    let mut results = Vec::new();
    for frame in frames {
        accumulator.update_batch(&select(held.end..frame.end)?)?;
        accumulator.retract_batch(&select(held.start..frame.start)?)?;
        results.push(match frame.is_empty() {
            true => call.default_value(call.field().data_type())?,
            false => accumulator.evaluate()?,
        });
        held = frame;
    }
    ScalarValue::iter_to_array(results)
}

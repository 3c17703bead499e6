//! Translates window functions and DISTINCT ON.

use arrow::datatypes::{DataType, Schema};
use datafusion_common::{Result, ScalarValue, internal_err, not_impl_err, plan_datafusion_err, plan_err};
use datafusion_expr::expr::{NullTreatment, WindowFunctionParams};
use datafusion_expr::{DistinctOn, Expr, LogicalPlan, WindowFunctionDefinition};
use tidewater_aggregate::AggregateExpr;
use tidewater_expr::compile::{compile, root_cause};
use tidewater_expr::relation::{
    Frame, FrameBound, FrameRow, PartitionTop, Ranking, SortColumn, WindowCall, WindowFunction, WindowSpec,
};
use tidewater_expr::{Literal, Percentile};

use super::aggregates::{TypedCall, WrittenCall, normalized};
use super::expressions::{storable, tagged};
use super::generators::ascending;
use super::sequence::SequenceKey;
use super::ties::tells_peers_apart;
use super::{Rows, Scope, Translator, Value, zeros};
use crate::algebra::{ColumnId, Function, Rel, Window, scalars};
use crate::coerce;
use crate::context::{MODE, ORDERED_AGGREGATES};
use crate::typed::TypedExpr;

/// In Spark, extracted seconds have this many decimal places, so a default beside them keeps as many.
const WITH_PLACES_OF_SECONDS: DataType = DataType::Decimal128(18, 6);

impl Translator<'_> {
    pub(super) fn distinct_on(&mut self, distinct: &DistinctOn) -> Result<Rows> {
        let (mut rows, scope) = self.input(&distinct.input)?;
        let ties = self.tie_columns(&distinct.input, &mut rows)?;
        let Rows { mut rel, order: mut inherited, .. } = rows;
        let partition = self.partition_keys(&mut rel, &scope, &distinct.on_expr)?;
        let order = self.sort_keys(&mut rel, &scope, distinct.sort_expr.as_deref().unwrap_or_default())?;
        // The order of a subquery decides among the rows that tie.
        inherited.retain(|key| order.iter().all(|own| own.column != key.column));
        let spec = WindowSpec {
            order: order
                .iter()
                .chain(&inherited)
                .filter(|key| !partition.contains(&key.column))
                .copied()
                .collect(),
            partition,
            calls: Vec::new(),
            top: Some(PartitionTop { ranking: Ranking::RowNumber, limit: 1 }),
        };
        let mut rel = Rel::Window(Window { input: rel, spec, columns: Vec::new(), ties }.into());
        let values = distinct.select_expr.iter().map(|expr| self.selected(&mut rel, &scope, expr));
        Ok(Rows { values: values.collect::<Result<_>>()?, rel, order, sequence: Vec::new() })
    }

    pub(super) fn window(&mut self, window: &datafusion_expr::Window) -> Result<Rows> {
        if let Some(rows) = self.selected_generator(window)? {
            return Ok(rows);
        }
        self.windows_of_select(window)
    }

    /// DataFusion stacks the windows of one SELECT. Each passes on the order of its FROM, whatever its own.
    fn windows_of_select(&mut self, window: &datafusion_expr::Window) -> Result<Rows> {
        let mut rows = match &*window.input {
            LogicalPlan::Window(sibling) => self.windows_of_select(sibling)?,
            input => self.rows(input)?,
        };
        let scope = Scope { schema: window.input.schema().clone(), values: rows.values.clone() };
        let mut windows: Vec<(WindowSpec, Vec<ColumnId>)> = Vec::new();
        for expr in &window.window_expr {
            let Expr::WindowFunction(written) = expr.clone().unalias() else {
                return internal_err!("{expr} is not a window function");
            };
            let params = &written.params;
            let rel = &mut rows.rel;
            let (function, result) = match &written.fun {
                WindowFunctionDefinition::WindowUDF(it) => {
                    self.window_call(rel, &scope, &it.name().to_ascii_lowercase(), params)?
                }
                WindowFunctionDefinition::AggregateUDF(it) => {
                    self.framed_aggregate(rel, &scope, it.name(), params)?
                }
            };
            let partition = self.partition_keys(rel, &scope, &params.partition_by)?;
            let mut order = self.sort_keys(rel, &scope, &params.order_by)?;
            let mut frame = self.frame(rel, &params.window_frame, order.first_mut())?;
            if order.is_empty() && counts_rows(&function, &mut frame) {
                order.clone_from(&rows.order);
            }
            let column = self.plan.add_column(&result.name, result.typed.storage.clone());
            let mut value = result.read_from(column)?;
            let call = WindowCall { column: self.plan.columns[column].clone(), function, frame };
            add_call(&mut windows, partition.clone(), order.clone(), call, column);
            if let Some(function) = self.signs_in_frame(&mut rows.rel, &scope, &written, &value)? {
                let column = self.plan.add_column("the sign of a zero", DataType::Boolean);
                let call = WindowCall { column: self.plan.columns[column].clone(), function, frame };
                add_call(&mut windows, partition, order, call, column);
                value = value.map(|it| zeros::signed(it, TypedExpr::column(column, &DataType::Boolean)))?;
            }
            rows.values.push(value);
        }
        for (spec, columns) in windows {
            let ties = match spec.calls.iter().any(tells_peers_apart) {
                true => [self.generated_order(&rows), self.tie_columns(&window.input, &mut rows)?].concat(),
                false => Vec::new(),
            };
            // Spark sorts the rows for each window. A row's number shows how the ties were broken.
            let is_number =
                |it: &(&WindowCall, _)| it.0.function == WindowFunction::Ranking(Ranking::RowNumber);
            let number =
                spec.calls.iter().zip(&columns).find(is_number).map(|(_, &column)| ascending(column));
            let partition =
                spec.partition.iter().map(|&column| SortColumn { nulls_first: true, ..ascending(column) });
            let keys = partition.chain(spec.order.iter().copied()).chain(number);
            let keys = keys.map(|key| SequenceKey { key, window: Some(columns[0]) });
            rows.sequence = keys.chain(rows.order_in_spark()).collect();
            rows.rel = Rel::Window(Window { input: rows.rel, spec, columns, ties }.into());
        }
        Ok(rows)
    }

    /// Spark's sort is stable, so the rows that tie keep the order of a generator.
    fn generated_order(&self, rows: &Rows) -> Vec<ColumnId> {
        let keys = rows.sequence.iter().filter(|it| it.window.is_none()).map(|it| it.key);
        match self.context.dialect.is_spark() && rows.order.is_empty() {
            true => keys.take_while(|it| *it == ascending(it.column)).map(|it| it.column).collect(),
            false => Vec::new(),
        }
    }

    fn partition_keys(&mut self, rel: &mut Rel, scope: &Scope, keys: &[Expr]) -> Result<Vec<ColumnId>> {
        let translate = |key| {
            let key = storable(&self.value(rel, scope, key)?)?.map(normalized)?;
            Ok(self.define(rel, &key))
        };
        keys.iter().map(translate).collect()
    }

    /// Also returns a value with the name and the types of the result.
    fn framed_aggregate(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        name: &str,
        params: &WindowFunctionParams,
    ) -> Result<(WindowFunction, Value)> {
        let is_padded =
            tidewater_aggregate::AggregateFunctionRef::named(name).is_some_and(|it| it.padded_bytes() > 0);
        if is_padded || name == MODE || ORDERED_AGGREGATES.contains(&name) {
            return not_impl_err!("{name} as a window function");
        }
        let call = WrittenCall {
            name,
            arguments: &params.args,
            is_distinct: params.distinct,
            filter: params.filter.as_deref(),
        };
        let TypedCall { function, is_distinct: distinct, arguments, result } =
            self.aggregate_call(rel, scope, &call)?;
        let function = match function {
            Function::Plain(function) => {
                // Like an aggregation, a window gives 0 for a least value of -0, but `min_by` gives its value as it is.
                let keeps_value = matches!(function.name(), "min_by" | "max_by");
                let normalized = |(position, argument): (usize, &Value)| match position {
                    0 if keeps_value => Ok(self.define(rel, argument)),
                    _ => Ok(self.define(rel, &argument.map(TypedExpr::comparable)?)),
                };
                let arguments = arguments.iter().enumerate().map(normalized).collect::<Result<_>>()?;
                WindowFunction::Aggregate(AggregateExpr {
                    function,
                    arguments,
                    distinct,
                    name: result.name.clone(),
                })
            }
            Function::Percentile(Percentile {
                fraction, is_continuous: true, is_descending: false, ..
            }) => {
                let double = arguments[0].map(|value| value.cast(&DataType::Float64)?.comparable())?;
                WindowFunction::Percentile { value: self.define(rel, &double), fraction, distinct }
            }
            Function::Percentile(Percentile { is_continuous: true, .. }) => {
                return not_impl_err!("a descending percentile as a window function");
            }
            _ => return not_impl_err!("{name} as a window function"),
        };
        Ok((function, result))
    }

    /// Like [`Self::framed_aggregate`], for a function that exists only over windows.
    fn window_call(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        name: &str,
        params: &WindowFunctionParams,
    ) -> Result<(WindowFunction, Value)> {
        let arguments =
            params.args.iter().map(|it| self.value(rel, scope, it)).collect::<Result<Vec<_>>>()?;
        let ignore_nulls = params.null_treatment == Some(NullTreatment::IgnoreNulls);
        let number = TypedExpr::null(&DataType::Int64)?.with_nominal(DataType::Int32);
        let fraction = TypedExpr::null(&DataType::Float64)?;
        let positive = |count| offset_of(name, count, 1).map(|count| count.map(i64::unsigned_abs));
        let (function, typed) = match (name, &arguments[..]) {
            ("row_number", []) => (WindowFunction::Ranking(Ranking::RowNumber), number),
            ("rank", []) => (WindowFunction::Ranking(Ranking::Rank), number),
            ("dense_rank", []) => (WindowFunction::Ranking(Ranking::DenseRank), number),
            ("percent_rank", []) => (WindowFunction::PercentRank, fraction),
            ("cume_dist", []) => (WindowFunction::CumeDist, fraction),
            ("ntile", [tiles]) => match positive(tiles)? {
                Some(tiles) => (WindowFunction::Ntile(tiles), number),
                // As in DuckDB, a count that is NULL gives NULL, as such an offset of `lead` does.
                None => {
                    self.shift(rel, name, &Value { typed: number, name: name.into() }, &arguments, false)?
                }
            },
            ("nth_value", [value, count]) if positive(count)?.is_none() => {
                self.shift(rel, name, value, &arguments[1..], false)?
            }
            ("lag" | "lead", [value, rest @ ..]) => self.shift(rel, name, value, rest, ignore_nulls)?,
            ("first_value" | "last_value" | "nth_value", [value, rest @ ..]) => {
                let row = match rest.first() {
                    _ if name == "last_value" => FrameRow::Last,
                    number => FrameRow::Nth(number.map_or(Ok(None), positive)?.unwrap_or(1)),
                };
                let value = tagged(&storable(value)?)?;
                (WindowFunction::Value { value: self.define(rel, &value), row, ignore_nulls }, value.typed)
            }
            _ => return not_impl_err!("the window function {name}"),
        };
        let operands = Vec::from_iter(arguments.iter().map(|argument| argument.name.as_str())).join(", ");
        Ok((function, Value { typed, name: format!("{name}({operands})") }))
    }

    /// Translates `lag` or `lead`. `rest` may have an offset, and then a default.
    fn shift(
        &mut self,
        rel: &mut Rel,
        name: &str,
        value: &Value,
        rest: &[Value],
        ignore_nulls: bool,
    ) -> Result<(WindowFunction, TypedExpr)> {
        let mut alternatives = vec![value.clone()];
        if let Some(written) = rest.get(1) {
            let mut default = default_as(&value.typed.nominal, written)?;
            if value.typed.has_seconds && has_lost_places(&written.typed, &default.typed)? {
                default = default_as(&WITH_PLACES_OF_SECONDS, written)?;
            }
            alternatives.push(default);
        }
        super::sets::unify(alternatives.iter_mut().collect())?;
        let mut alternatives = alternatives.iter().map(tagged).collect::<Result<Vec<_>>>()?;
        let mut value = alternatives.remove(0);
        let null = ScalarValue::try_from(&value.typed.storage)?;
        let mut default = match alternatives.first() {
            None => null.clone(),
            Some(default) => constant(default)?.ok_or_else(|| {
                plan_datafusion_err!(
                    "the default of {name} must be a constant, unlike {}: leave it out, and use CASE or coalesce",
                    default.name
                )
            })?,
        };
        let offset = rest.first().map_or(Ok(Some(1)), |offset| offset_of(name, offset, i64::MIN))?;
        if offset.is_none() {
            value.typed.scalar = scalars::literal(null.clone());
            default = null;
        }
        let offset = offset.map_or(0, |offset| if name == "lag" { offset.saturating_neg() } else { offset });
        let default = Literal::new(&default)?;
        Ok((
            WindowFunction::Shift { value: self.define(rel, &value), offset, default, ignore_nulls },
            value.typed,
        ))
    }
}

/// Whether a call without ORDER BY depends on the positions of rows, and not on which of them are peers. It then follows the
/// order of its input. All rows are peers, so a frame that ends with them becomes one that says so.
fn counts_rows(function: &WindowFunction, frame: &mut Frame) -> bool {
    for bound in [&mut frame.start, &mut frame.end].into_iter().filter(|it| **it == FrameBound::Groups(0)) {
        *bound = FrameBound::Unbounded;
    }
    let has_groups = [frame.start, frame.end].iter().any(|bound| matches!(bound, FrameBound::Groups(_)));
    match function {
        WindowFunction::Ranking(Ranking::RowNumber)
        | WindowFunction::Ntile(_)
        | WindowFunction::Shift { .. } => true,
        WindowFunction::Ranking(_) | WindowFunction::PercentRank | WindowFunction::CumeDist => false,
        WindowFunction::Value { .. } => !has_groups,
        _ => !has_groups && *frame != Frame::WHOLE_PARTITION,
    }
}

/// Calls with the same partitions and order share an operator.
fn add_call(
    windows: &mut Vec<(WindowSpec, Vec<ColumnId>)>,
    partition: Vec<ColumnId>,
    order: Vec<SortColumn>,
    call: WindowCall,
    column: ColumnId,
) {
    match windows.iter_mut().find(|(spec, _)| spec.partition == partition && spec.order == order) {
        Some((spec, columns)) => {
            spec.calls.push(call);
            columns.push(column);
        }
        None => windows.push((WindowSpec { partition, order, calls: vec![call], top: None }, vec![column])),
    }
}

/// Returns the value of a constant, or `None` for any other expression. It reports a failure that folding has left alone.
fn constant(Value { typed, name }: &Value) -> Result<Option<ScalarValue>> {
    let no_columns = Schema::empty();
    if scalars::reads(&typed.scalar).is_empty()
        && let Ok(compiled) = compile(&typed.scalar, &no_columns)
    {
        let one_row = arrow::array::RecordBatchOptions::new().with_row_count(Some(1));
        let row = arrow::array::RecordBatch::try_new_with_options(no_columns.into(), Vec::new(), &one_row)?;
        compiled
            .evaluate(&row)
            .map_err(|error| plan_datafusion_err!("cannot compute {name}: {}", root_cause(&error)))?;
    }
    Ok(typed.value())
}

/// Returns a constant argument of `function` that is at least `least`, or `None` for a NULL of some type.
fn offset_of(function: &str, offset: &Value, least: i64) -> Result<Option<i64>> {
    match constant(&offset.map(|offset| offset.cast(&DataType::Int64))?)? {
        Some(ScalarValue::Int64(number))
            if !offset.typed.storage.is_null() && number.is_none_or(|it| it >= least) =>
        {
            Ok(number)
        }
        _ => {
            let kind = if least == 1 { "a positive" } else { "a" };
            plan_err!("{function} needs {kind} constant, unlike {}", offset.name)
        }
    }
}

/// As in Spark, the default of `lag` or `lead` takes the type of the value, so that it never changes the other rows.
fn default_as(value: &DataType, default: &Value) -> Result<Value> {
    let to = match (value, &default.typed.nominal) {
        // A wider integer changes no number.
        (to, from) if to.is_integer() && from.is_integer() => return Ok(default.clone()),
        (to, from) if to.is_numeric() && (from.is_numeric() || from.is_string()) => to.clone(),
        (to, _) if to.is_string() => to.clone(),
        (to, from) if to.is_nested() && from.is_nested() => to.clone(),
        (DataType::Date32, DataType::Timestamp(..)) => DataType::Date32,
        (DataType::Timestamp(_, None), DataType::Timestamp(unit, Some(_))) => {
            DataType::Timestamp(*unit, None)
        }
        _ => return Ok(default.clone()),
    };
    default.map(|default| coerce::cast_exactly(default, &to, coerce::OnFailure::Error))
}

/// Whether a cast to an integer or a decimal has changed a constant number.
fn has_lost_places(before: &TypedExpr, after: &TypedExpr) -> Result<bool> {
    if !(after.storage.is_integer() || after.storage.is_decimal()) || after.value().is_none() {
        return Ok(false);
    }
    let double = |number: &TypedExpr| number.clone().cast(&DataType::Float64)?.comparable();
    Ok(double(before)?.scalar != double(after)?.scalar)
}

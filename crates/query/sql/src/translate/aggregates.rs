//! Translates aggregations, and types the calls of aggregate functions.

use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue, internal_err, not_impl_err, plan_err};
use datafusion_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion_expr::{Expr, GroupingSet, when};
use tidewater_aggregate::{AggregateFunctionRef, DistinctEffect};
use tidewater_expr::{Percentile, kernels, types};

use super::expressions::{storable, tagged};
use super::ordered::with_null_parts_last;
use super::subqueries::PendingJoins;
use super::{Rows, Scope, Translator, Value, zeros};
use crate::algebra::{Aggregate, Call, Definition, Function, Rel};
use crate::coerce::{self, OnFailure};
use crate::context::{GROUPING, MODE, ORDERED_AGGREGATES, PERCENTILE_CONT};
use crate::emit::MAX_GROUPING_ARGUMENTS;
use crate::lower::to_supported_type;
use crate::names::{display_name, position_or_push};
use crate::operators::carry_days;
use crate::rules;
use crate::typed::{CALENDAR_DURATION, DURATION, TypedExpr};

/// A call of an aggregate function, as it was written.
pub(super) struct WrittenCall<'a> {
    pub name: &'a str,
    pub arguments: &'a [Expr],
    pub is_distinct: bool,
    pub filter: Option<&'a Expr>,
}

pub(super) struct TypedCall {
    pub function: Function,
    pub is_distinct: bool,
    pub arguments: Vec<Value>,
    /// A NULL with the name and the types of the result.
    pub result: Value,
}

impl Translator<'_> {
    pub(super) fn aggregate(&mut self, aggregate: &datafusion_expr::Aggregate) -> Result<Rows> {
        let (mut input, scope) = self.input(&aggregate.input)?;
        input.forget_unread_windows(
            &self.plan,
            &scope,
            aggregate.group_expr.iter().chain(&aggregate.aggr_expr),
        );
        let mut rel = std::mem::take(&mut input.rel);
        // DataFusion adds a column for its own use if there are grouping sets. No expression reads it.
        let (written_sets, has_grouping_id) = match &aggregate.group_expr[..] {
            [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => (&sets[..], true),
            _ => (std::slice::from_ref(&aggregate.group_expr), false),
        };
        let mut written_keys = Vec::new();
        let mut sets = Vec::new();
        for set in written_sets {
            let mut set = Vec::from_iter(set.iter().map(|key| position_or_push(&mut written_keys, key)));
            set.sort_unstable();
            sets.push(set);
        }
        let mut keys = Vec::new();
        let mut values = Vec::new();
        for key in &written_keys {
            let key = self.value(&mut rel, &scope, key)?;
            values.push(self.add_key(&mut keys, &key)?);
        }
        if has_grouping_id {
            values.push(Value { typed: TypedExpr::constant(ScalarValue::Null)?, name: "NULL".into() });
        }
        let mut calls = Vec::new();
        let mut modes = Vec::new();
        let row_order = self.row_order(&mut rel, &scope, &input, &aggregate.aggr_expr)?;
        for expr in &aggregate.aggr_expr {
            // The binder has moved such a call to its own query, unless it has a subquery.
            if expr.contains_outer() && !expr.any_column_refs() {
                return not_impl_err!(
                    "an aggregate that has a subquery, and reads only columns of an enclosing query"
                );
            }
            let Expr::AggregateFunction(AggregateFunction { func, params }) = expr.clone().unalias() else {
                return internal_err!("{expr} is not an aggregate");
            };
            if func.name() == GROUPING {
                values.push(self.add_call(&mut calls, grouping(&params, &written_keys, &values)?)?);
                continue;
            }
            let AggregateFunctionParams { args, distinct, filter, .. } = &params;
            let call = WrittenCall {
                name: func.name(),
                arguments: args,
                is_distinct: *distinct,
                filter: filter.as_deref(),
            };
            let value = if call.name == MODE {
                self.mode(&mut rel, &scope, &call, &mut modes)?
            } else if ORDERED_AGGREGATES.contains(&call.name) {
                self.ordered_call(&mut rel, &scope, &call, &row_order, &mut calls)?
            } else if let Some(value) = self.call_of_durations(&mut rel, &scope, &call, &mut calls)? {
                value
            } else {
                let typed = self.aggregate_call(&mut rel, &scope, &call)?;
                self.add_call(&mut calls, typed)?
            };
            values.push(self.with_sign_of_zero(&mut rel, &scope, &call, value, &mut calls)?);
        }
        if values.len() != aggregate.schema.fields().len() {
            return internal_err!("two keys of GROUP BY are spelled differently, but are the same");
        }
        Ok(Rows::unordered(
            self.with_repeated_sets(Aggregate { sets, ..Aggregate::new(rel, keys, calls) }, modes)?,
            values,
        ))
    }

    /// Returns the key's value in a group.
    pub(super) fn add_key(&mut self, keys: &mut Vec<Definition>, key: &Value) -> Result<Value> {
        let key = storable(key)?;
        let packed = key.map(packed_if_interval)?;
        keys.push(self.row_value(&packed));
        let read = packed.read_from(keys[keys.len() - 1].column)?;
        if packed.typed.storage == key.typed.storage {
            return Ok(read);
        }
        read.map(|it| Ok(it.through(kernels::UNPACK_INTERVAL)?.with_nominal(key.typed.nominal)))
    }

    pub(super) fn row_value(&mut self, Value { typed, name }: &Value) -> Definition {
        Definition { column: self.plan.add_column(name, typed.storage.clone()), scalar: typed.scalar.clone() }
    }

    /// Returns the call's result. Calls that compute the same share a column.
    pub(super) fn add_call(&mut self, calls: &mut Vec<Call>, call: TypedCall) -> Result<Value> {
        let TypedCall { function, is_distinct, arguments, result } = call;
        let is_same = |known: &&Call| {
            (&known.function, known.is_distinct) == (&function, is_distinct)
                && known.arguments.iter().map(|it| &it.scalar).eq(arguments.iter().map(|it| &it.typed.scalar))
        };
        if let Some(known) = calls.iter().find(is_same) {
            return result.read_from(known.column);
        }
        let arguments = arguments.iter().map(|argument| self.row_value(argument)).collect();
        let column = self.plan.add_column(&result.name, result.typed.storage.clone());
        calls.push(Call { column, function, is_distinct, arguments });
        result.read_from(column)
    }

    pub(super) fn aggregate_call(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        call: &WrittenCall,
    ) -> Result<TypedCall> {
        self.converted_call(rel, scope, call, Ok)
    }

    /// A sum, an average or an interpolated percentile of durations is that of their microseconds. It is `None` for any other call.
    fn call_of_durations(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        call: &WrittenCall,
        calls: &mut Vec<Call>,
    ) -> Result<Option<Value>> {
        let ("sum" | "avg" | "median" | PERCENTILE_CONT, [first, ..]) = (call.name, call.arguments) else {
            return Ok(None);
        };
        let durations = self.lower(scope, first, &mut PendingJoins::new(), None)?.typed;
        if durations.storage != DURATION || durations.is_days() || durations.is_mixed() {
            return Ok(None);
        }
        let typed = self.converted_call(rel, scope, call, |it| it.cast(&DataType::Int64))?;
        let as_duration = |mut number: TypedExpr| {
            if number.storage.is_floating() {
                number =
                    TypedExpr::call(kernels::ROUND_FLOAT.name(), vec![number, TypedExpr::constant(0i64)?])?;
            }
            Ok(number.cast(&DataType::Int64)?.cast(&DURATION)?.with_nominal(durations.nominal))
        };
        self.add_call(calls, typed)?.map(as_duration).map(Some)
    }

    /// `convert` is applied to the first argument.
    fn converted_call(
        &mut self,
        rel: &mut Rel,
        scope: &Scope,
        call: &WrittenCall,
        convert: fn(TypedExpr) -> Result<TypedExpr>,
    ) -> Result<TypedCall> {
        // This gives only names and types. The subqueries are joined below, behind the FILTER.
        let mut describe = |expr| self.lower(scope, expr, &mut PendingJoins::new(), None);
        let filter = call.filter.map(&mut describe).transpose()?;
        let filter_text = filter.map(|filter| format!(" FILTER (WHERE {})", filter.name)).unwrap_or_default();
        let function = AggregateFunctionRef::named(call.name);
        let mut written = Vec::new();
        let mut arguments = Vec::new();
        for (position, expr) in call.arguments.iter().enumerate() {
            match call.filter.filter(|_| function.is_some() || position == 0) {
                Some(filter) => {
                    written.push(self.lower(scope, expr, &mut PendingJoins::new(), None)?);
                    let value = self.value(rel, scope, &when(filter.clone(), expr.clone()).end()?)?;
                    arguments
                        .push(Value { name: format!("{}{filter_text}", written[position].name), ..value });
                }
                None => {
                    written.push(self.value(rel, scope, expr)?);
                    arguments.push(written[position].clone());
                }
            }
        }
        for first in [written.first_mut(), arguments.first_mut()].into_iter().flatten() {
            first.typed = convert(first.typed.clone())?;
        }
        let mut typed = match function {
            Some(function) => plain_call(function, call, &written, arguments)?,
            None => percentile(call, &written, &arguments[0])?,
        };
        typed.result.name += &filter_text;
        Ok(typed)
    }
}

/// `written` has the arguments without the FILTER.
fn plain_call(
    mut function: AggregateFunctionRef,
    call: &WrittenCall,
    written: &[Value],
    mut arguments: Vec<Value>,
) -> Result<TypedCall> {
    let name = function.name();
    let counts_rows = function == AggregateFunctionRef::COUNT
        && !call.is_distinct
        && matches!(call.arguments, [Expr::Literal(value, _)] if !value.is_null());
    let operands =
        Vec::from_iter(written.iter().map(|it| if counts_rows { "*" } else { &it.name })).join(", ");
    let given = Vec::from_iter(written.iter().map(|it| it.typed.storage.clone()));
    let coerced = types::arguments_of(function, &format!("{name}({operands})"), &given)?;
    for (argument, to) in arguments.iter_mut().zip(&coerced) {
        *argument = storable(argument)?.map(|typed| match typed.storage {
            DataType::Boolean => typed.cast(to),
            _ if name == "sum" && typed.is_days() => Ok(typed.days_as_number()),
            _ if matches!(name, "count" | "approx_count_distinct") => packed_if_interval(typed),
            DataType::Interval(_) => not_impl_err!(
                "{name} of {}, which may have months: add the interval to a date or a timestamp first",
                argument.name
            ),
            _ => Ok(typed),
        })?;
    }
    let picks_a_value =
        matches!(name, "min" | "max" | "any_value" | "arg_min" | "arg_max" | "min_by" | "max_by");
    if picks_a_value {
        arguments[0] = tagged(&arguments[0])?;
    }
    // These two are DuckDB's, in which a NULL part of a nested value sorts last.
    if matches!(name, "arg_min" | "arg_max") && arguments[1].typed.storage.is_nested() {
        arguments[1] = arguments[1].map(with_null_parts_last)?;
    }
    // These have one zero in the value that they compare, so Spark's give the value beside it.
    if matches!(name, "min" | "max") && zeros::has_signed_part(&arguments[0].typed) {
        function = if name == "min" { AggregateFunctionRef::MIN_BY } else { AggregateFunctionRef::MAX_BY };
        arguments.push(arguments[0].clone());
    }
    let storage = Vec::from_iter(arguments.iter().map(|it| it.typed.storage.clone()));
    let is_distinct = call.is_distinct
        && match function.distinct_effect(&storage) {
            DistinctEffect::None => false,
            DistinctEffect::Deduplicates => true,
            DistinctEffect::Unsupported => return not_impl_err!("{name} with DISTINCT"),
        };
    let result = types::result_of(function, &storage)?;
    let nominal_of = |it: &Value| {
        if it.typed.nominal.is_null() { it.typed.storage.clone() } else { it.typed.nominal.clone() }
    };
    let nominal = match function.nominal_type(&Vec::from_iter(arguments.iter().map(nominal_of))) {
        _ if picks_a_value && given[0].is_null() => DataType::Null,
        nominal => nominal.unwrap_or_else(|| rules::nominal_type(&result)),
    };
    if counts_rows && call.filter.is_none() {
        function = AggregateFunctionRef::COUNT_ROWS;
        arguments.clear();
    }
    let mut typed = TypedExpr::null(&result)?.with_nominal(nominal);
    if picks_a_value {
        typed = typed.picked_from(&written[0].typed);
    }
    let has_seconds = (picks_a_value || name == "sum") && written[0].typed.has_seconds;
    let is_quotient = written.first().is_some_and(|it| it.typed.is_quotient);
    let name = format!("{name}({}{operands})", if is_distinct { "DISTINCT " } else { "" });
    let result = Value { typed: TypedExpr { has_seconds, is_quotient, ..typed }, name };
    Ok(TypedCall { function: Function::Plain(function), is_distinct, arguments, result })
}

/// Binding has given every percentile three arguments: the value, the fraction, and whether the order descends.
fn percentile(call: &WrittenCall, written: &[Value], filtered: &Value) -> Result<TypedCall> {
    let [value, fraction, is_descending] = written else {
        return plan_err!("a percentile takes a value and a fraction");
    };
    let is_continuous = call.name == PERCENTILE_CONT;
    let (name, value_type) = (&value.name, &value.typed.storage);
    if is_continuous && !value_type.is_numeric() && !value_type.is_null() {
        return plan_err!(
            "a median or a continuous percentile needs a number, but {name} is {value_type}: use percentile_disc"
        );
    }
    let decimal = DataType::Decimal128(Percentile::DECIMAL_PLACES + 1, Percentile::DECIMAL_PLACES as i8);
    let units = match coerce::cast(fraction.typed.clone(), &decimal, OnFailure::Null)?.value() {
        Some(ScalarValue::Decimal128(Some(units), ..)) if (0..=Percentile::ONE.into()).contains(&units) => {
            units
        }
        _ => return plan_err!("a percentile needs a constant from 0 to 1, unlike {}", fraction.name),
    };
    // A double such as 5 / 6 may have been rounded up, which must not select the next row.
    let precision = i128::from(Percentile::ONE) / 10_i128.pow(f64::DIGITS);
    let is_rounded = !is_continuous && fraction.typed.storage == DataType::Float64 && units % precision != 0;
    let units = if is_rounded { (units - precision / 4).max(0) } else { units };
    let is_descending = is_descending.typed.value() == Some(true.into());
    let percentile = Percentile { value: 0, fraction: units as u64, is_continuous, is_descending };
    // As in `sum` and `avg`, a difference of dates becomes a number of days.
    let argument = storable(filtered)?.map(|typed| to_supported_type(typed.days_as_number(), name))?;
    let typed = match is_continuous {
        true => TypedExpr::null(&DataType::Float64)?,
        false => TypedExpr::null(&argument.typed.storage)?
            .with_nominal(argument.typed.nominal.clone())
            .picked_from(&value.typed),
    };
    Ok(TypedCall {
        function: Function::Percentile(percentile),
        is_distinct: call.is_distinct,
        arguments: vec![argument],
        result: Value { typed, name: format!("{}({name}, {})", call.name, fraction.name) },
    })
}

fn grouping(params: &AggregateFunctionParams, written_keys: &[&Expr], keys: &[Value]) -> Result<TypedCall> {
    if params.distinct
        || params.filter.is_some()
        || !(1..=MAX_GROUPING_ARGUMENTS).contains(&params.args.len())
    {
        return not_impl_err!(
            "GROUPING with DISTINCT, FILTER, no keys or more than {MAX_GROUPING_ARGUMENTS}"
        );
    }
    let position = |argument: &Expr| match written_keys.iter().position(|key| *key == argument) {
        Some(position) => Ok(position),
        None => plan_err!("GROUPING of {}, which is not in GROUP BY", display_name(argument)),
    };
    let positions = params.args.iter().map(position).collect::<Result<Vec<_>>>()?;
    let name = format!(
        "GROUPING({})",
        Vec::from_iter(positions.iter().map(|&at| keys[at].name.as_str())).join(", ")
    );
    let result = Value { typed: TypedExpr::null(&DataType::Int64)?, name };
    Ok(TypedCall {
        function: Function::Grouping(positions),
        is_distinct: false,
        arguments: Vec::new(),
        result,
    })
}

/// Neither an aggregation nor a job's result can have intervals, so they get their bytes. Equal lengths first get one form.
pub(super) fn packed_if_interval(value: TypedExpr) -> Result<TypedExpr> {
    match value.storage {
        DataType::Interval(_) => normalized(value)?.through(kernels::PACK_INTERVAL),
        _ => Ok(value),
    }
}

/// Gives equal intervals and equal nested values one form, because they are compared by their bits.
pub(super) fn normalized(value: TypedExpr) -> Result<TypedExpr> {
    let is_calendar = value.storage == CALENDAR_DURATION && value.nominal == CALENDAR_DURATION;
    match is_calendar {
        true => carry_days(value),
        false if value.storage.is_nested() => value.comparable(),
        false => Ok(value),
    }
}

//! Scalar functions. To add one, list it in [`registry`], and give it a case in `scalar_cases.py`.
//!
//! Each function has one reference engine. It gives that engine's answers, and fails where that engine fails. If Spark
//! and DuckDB disagree on ordinary arguments, and each meaning can be written another way, the call is refused with a
//! message that shows both. `docs/reference/spark-differences.md` lists the remaining differences.
//!
//! A function is either written in terms of other SQL, which the binder puts in place of the call, or it is lowered. Its
//! arguments then get Spark's implicit casts, and its lowering turns them into calls of the workers' kernels. The default
//! lowering calls the kernel of the same name, which is usually DataFusion's.

pub mod arrays;
mod conditions;
mod date_patterns;
mod format_string;
mod json;
pub mod lambdas;
pub mod maps;
mod numbers;
pub mod regex;
pub mod registry;
pub mod reshape;
mod series;
pub mod spark;
mod strings;
pub mod structs;
mod times;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::type_coercion::functions::fields_with_udf;
use tidewater_expr::Engine;

use crate::clock::Clock;
use crate::coerce::argument;
use crate::rules::{Parameter, has_nanoseconds};
use crate::time_zone::{self, instant};
use crate::typed::TypedExpr;

type Lowering = fn(Call) -> Result<TypedExpr>;

pub struct ScalarFunction {
    /// Its name in plans and messages, followed by any synonyms.
    pub names: &'static [&'static str],
    /// It is `None` for a function that is refused, or that only the binder or another function's SQL calls.
    pub reference: Option<Engine>,
    /// For each number of arguments with which it is not lowered, the SQL that it stands for. That uses each argument once,
    /// so that nested calls cannot grow exponentially.
    pub(crate) definitions: &'static [(usize, &'static str)],
    /// The function that a call means if the first of three arguments is a bare unit, such as DAY.
    pub(crate) with_bare_unit: Option<&'static str>,
    /// The last one stands for any further arguments.
    parameters: &'static [Parameter],
    lowering: Option<Lowering>,
    /// The lowering of a call with an array, if the function also takes strings.
    of_arrays: Option<Lowering>,
    /// Whether its second argument is a lambda. Its lowering gets the list of the lambda's results in that place.
    pub(crate) takes_lambda: bool,
    /// The clock of a time that it gives for these arguments.
    clock: fn(&[TypedExpr]) -> Clock,
}

impl ScalarFunction {
    const fn new(names: &'static [&'static str], reference: Option<Engine>) -> Self {
        let lowering: Lowering = |call| call.by_kernel();
        Self {
            names,
            reference,
            definitions: &[],
            with_bare_unit: None,
            parameters: &[Parameter::Any],
            lowering: Some(lowering),
            of_arrays: None,
            takes_lambda: false,
            clock: |arguments| Clock::of_all(arguments),
        }
    }

    const fn with_clock(self, clock: fn(&[TypedExpr]) -> Clock) -> Self {
        Self { clock, ..self }
    }

    const fn giving_instants(self) -> Self {
        self.with_clock(|_| Clock::Instant)
    }

    const fn or_of_arrays(self, lowering: Lowering) -> Self {
        Self { of_arrays: Some(lowering), ..self }
    }

    const fn of_lambda(self, lowering: Lowering) -> Self {
        Self { takes_lambda: true, ..self.lowered(lowering) }
    }

    const fn taking(self, parameters: &'static [Parameter]) -> Self {
        Self { parameters, ..self }
    }

    const fn lowered(self, lowering: Lowering) -> Self {
        Self { lowering: Some(lowering), ..self }
    }

    /// Any other number of arguments is refused, unless [`Self::lowered`] follows.
    const fn written(self, definitions: &'static [(usize, &'static str)]) -> Self {
        Self { definitions, lowering: None, ..self }
    }

    const fn with_bare_unit(self, function: &'static str) -> Self {
        Self { with_bare_unit: Some(function), ..self }
    }

    pub fn all() -> impl Iterator<Item = &'static Self> {
        registry::SUBJECTS.iter().flat_map(|(_, functions)| *functions).chain(spark::FUNCTIONS)
    }

    pub fn named(name: &str) -> Option<&'static Self> {
        Self::all().find(|function| function.names.contains(&name))
    }

    /// Its name without the prefix of a dialect.
    pub(crate) fn name(&self) -> &'static str {
        self.names[0].strip_prefix(spark::PREFIX).unwrap_or(self.names[0])
    }

    pub fn is_lowered(&self) -> bool {
        self.lowering.is_some()
    }

    pub(crate) fn takes_text(&self, position: usize) -> bool {
        self.parameter(position) == Parameter::Text
    }

    fn parameter(&self, position: usize) -> Parameter {
        self.parameters[position.min(self.parameters.len() - 1)]
    }

    pub(crate) fn lower(&self, args: Vec<TypedExpr>, now: &ScalarValue) -> Result<TypedExpr> {
        let mut result = self.lower_without_clock(args.clone(), now)?;
        if crate::spark::rules::is_spark() {
            result = spark::finish(self.name(), &args, result)?;
        }
        Ok((self.clock)(&args).given_to(crate::parts::with_durations_of(&args, result)))
    }

    fn lower_without_clock(&self, args: Vec<TypedExpr>, now: &ScalarValue) -> Result<TypedExpr> {
        if let Some(lower) = self.of_arrays.filter(|_| args.iter().any(|it| it.storage.is_nested())) {
            return lower(Call { name: self.name(), args, now });
        }
        let args = args.into_iter().enumerate().map(|(position, value)| match self.parameter(position) {
            Parameter::Integer if crate::spark::rules::is_spark() => spark::integer(self.name(), value),
            parameter => argument(value, parameter),
        });
        let call = Call { name: self.name(), args: args.collect::<Result<_>>()?, now };
        let is_whole = matches!(
            (call.name, call.args.len()),
            ("round" | "ceil" | "floor" | "trunc", 1) | ("div" | "integer_divide", _)
        );
        match self.lowering {
            Some(lower) if is_whole => Ok(TypedExpr { has_seconds: false, ..lower(call)? }),
            Some(lower) => lower(call),
            None => call.mismatch(),
        }
    }
}

/// A call whose arguments have their implicit casts.
struct Call<'a> {
    name: &'static str,
    args: Vec<TypedExpr>,
    /// The one instant that `now()` gives throughout the statement.
    now: &'a ScalarValue,
}

impl Call<'_> {
    fn types(&self) -> Vec<DataType> {
        self.args.iter().map(|value| value.storage.clone()).collect()
    }

    fn with(&self, args: Vec<TypedExpr>) -> Self {
        Self { args, ..*self }
    }

    fn mismatch<T>(&self) -> Result<T> {
        let types = Vec::from_iter(self.args.iter().map(|it| match it.storage.is_nested() {
            true => crate::names::sql_type_name(&it.storage),
            false => it.storage.to_string(),
        }));
        plan_err!("{} cannot take the arguments ({})", self.name, types.join(", "))
    }

    /// Calls the kernel that has the function's name. A timestamp that it gives without a zone is on the session's clock.
    fn by_kernel(self) -> Result<TypedExpr> {
        let finest = self.finest_unit();
        let result = self.by_bare_kernel()?;
        match result.storage {
            DataType::Utf8View | DataType::LargeUtf8 => result.cast(&DataType::Utf8),
            DataType::Timestamp(unit, None) if time_zone::is_utc() => {
                let unit = unit.min(finest);
                Ok(result.cast(&DataType::Timestamp(unit, None))?.with_nominal(instant(unit)))
            }
            DataType::Timestamp(unit, _) => result.cast(&instant(unit.min(finest))),
            _ => Ok(result),
        }
    }

    /// Adds the casts that the kernel's own signature asks for, and leaves its result as it is.
    fn by_bare_kernel(self) -> Result<TypedExpr> {
        let Some(kernel) = tidewater_expr::functions::named(self.name) else {
            return plan_err!("there is no function {}", self.name);
        };
        let fields = Vec::from_iter(self.types().into_iter().map(|it| Arc::new(Field::new("", it, true))));
        let Ok(wanted) = fields_with_udf(&fields, &*kernel) else { return self.mismatch() };
        let args = self.args.into_iter().zip(wanted).map(|(value, field)| value.cast(field.data_type()));
        TypedExpr::call(self.name, args.collect::<Result<_>>()?)
    }

    /// Nanoseconds end in 2262, and Spark cannot read them. So a result has them only if an argument does.
    fn finest_unit(&self) -> TimeUnit {
        if self.types().iter().any(has_nanoseconds) { TimeUnit::Nanosecond } else { TimeUnit::Microsecond }
    }
}

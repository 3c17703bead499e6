//! Series of integers, dates or times. The value at a position is the start plus that many steps.

use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion_common::{Result, ScalarValue, plan_err};
use datafusion_expr::Operator::{Gt, GtEq, IntegerDivide, Lt, LtEq, Minus, Multiply, Plus};
use tidewater_expr::kernels::{self, nested::POSITIONS};

use super::Call;
use super::arrays::integer;
use super::lambdas::transform;
use crate::coerce;
use crate::operators::binary;
use crate::rules::TIMESTAMP;
use crate::typed::TypedExpr;

const MEAN_DAYS_PER_MONTH: f64 = 365.2425 / 12.0;

struct Series {
    start: TypedExpr,
    stop: TypedExpr,
    step: Step,
}

enum Step {
    Number(TypedExpr),
    Interval(IntervalMonthDayNano),
}

fn number(value: i64) -> Result<TypedExpr> {
    TypedExpr::constant(value)
}

impl Series {
    fn new(arguments: &[TypedExpr]) -> Result<Self> {
        let (start, stop, step) = match arguments {
            [stop] => (number(0)?, stop, None),
            [start, stop] | [start, stop, _] => (start.clone(), stop, arguments.get(2)),
            _ => return plan_err!("a series takes a start, a stop and a step"),
        };
        let [start, stop] = coerce::unify_pair(start, stop.clone())?;
        if matches!(start.storage, DataType::Date32 | DataType::Timestamp(..)) {
            let step = match step.map_or(Some(ScalarValue::new_interval_mdn(0, 1, 0)), TypedExpr::value) {
                Some(ScalarValue::IntervalMonthDayNano(Some(step))) => step,
                _ => {
                    return plan_err!(
                        "the step of a series of times must be a constant, such as INTERVAL 1 DAY"
                    );
                }
            };
            let parts = [step.months.into(), step.days.into(), step.nanoseconds / 1000];
            if parts.iter().any(|&part| part > 0) == parts.iter().any(|&part| part < 0) {
                return plan_err!("the step of a series must be either positive or negative");
            }
            return Ok(Self { start, stop, step: Step::Interval(step) });
        }
        let is_whole = |it: &TypedExpr| {
            it.storage.is_integer() || matches!(it.storage, DataType::Null | DataType::Decimal128(_, 0))
        };
        if !(is_whole(&start) && step.is_none_or(is_whole)) {
            return plan_err!("a series has integers, dates or timestamps");
        }
        Ok(Self {
            start: integer(&start)?,
            stop: integer(&stop)?,
            step: Step::Number(step.map_or_else(|| number(1), integer)?),
        })
    }

    fn value(&self, position: TypedExpr) -> Result<TypedExpr> {
        let step = match &self.step {
            Step::Number(step) => {
                return binary(self.start.clone(), Plus, binary(position, Multiply, step.clone())?);
            }
            Step::Interval(step) => step,
        };
        let mut time = self.as_time(&self.start)?;
        let parts = [
            ("month", step.months.into()),
            ("day", step.days.into()),
            ("microsecond", step.nanoseconds / 1000),
        ];
        for (unit, length) in parts.into_iter().filter(|&(_, length)| length != 0) {
            let count = binary(position.clone(), Multiply, number(length)?)?;
            let interval =
                TypedExpr::call(kernels::INTERVAL_OF.name(), vec![TypedExpr::constant(unit)?, count])?;
            time = time.clone().binary(Plus, interval)?.with_nominal_of(&time);
        }
        if self.start.storage == DataType::Date32 && step.nanoseconds == 0 {
            time.cast(&DataType::Date32)
        } else {
            Ok(time)
        }
    }

    fn as_time(&self, value: &TypedExpr) -> Result<TypedExpr> {
        if value.storage == DataType::Date32 {
            value.clone().cast(&TIMESTAMP)
        } else {
            coerce::at_least_microseconds(value.clone())
        }
    }

    /// It is not positive if the step leads away from the stop.
    fn length(&self, has_stop: bool) -> Result<TypedExpr> {
        let (distance, step) = match &self.step {
            Step::Number(step) => (binary(self.stop.clone(), Minus, self.start.clone())?, step.clone()),
            Step::Interval(step) => {
                let in_utc = |time| self.as_time(time)?.cast(&crate::time_zone::utc(Microsecond));
                let operands =
                    vec![TypedExpr::constant("microsecond")?, in_utc(&self.start)?, in_utc(&self.stop)?];
                let days = f64::from(step.months) * MEAN_DAYS_PER_MONTH + f64::from(step.days);
                let mean = ((days * coerce::MICROSECONDS_PER_DAY as f64) as i64)
                    .saturating_add(step.nanoseconds / 1000);
                (TypedExpr::call(kernels::BOUNDARIES_BETWEEN.name(), operands)?, number(mean)?)
            }
        };
        // Months and days vary in length, so the positions around this estimate of the last are tested.
        let estimate = binary(distance, IntegerDivide, step.clone())?;
        let doubt = i64::from(matches!(self.step, Step::Interval(_)));
        let mut length = binary(estimate.clone(), Minus, number(doubt)?)?;
        for offset in -doubt..=doubt {
            let value = self.value(binary(estimate.clone(), Plus, number(offset)?)?)?;
            let [before, after] = if has_stop { [LtEq, GtEq] } else { [Lt, Gt] }
                .map(|it| binary(value.clone(), it, self.stop.clone()));
            let is_within = TypedExpr::case(vec![binary(step.clone(), Gt, number(0)?)?, before?, after?])?;
            length = binary(length, Plus, is_within.cast(&DataType::Int64)?)?;
        }
        Ok(length)
    }
}

/// Its first argument says whether the series includes its stop.
pub(super) fn length(call: Call) -> Result<TypedExpr> {
    let [has_stop, series @ ..] = &call.args[..] else { return call.mismatch() };
    Series::new(series)?.length(has_stop.value() == Some(true.into()))
}

/// Its first argument is a position.
pub(super) fn value(call: Call) -> Result<TypedExpr> {
    let [position, series @ ..] = &call.args[..] else { return call.mismatch() };
    Series::new(series)?.value(integer(position)?)
}

/// `sequence`, or `generate_series` or `range` outside FROM.
pub(super) fn array(mut call: Call) -> Result<TypedExpr> {
    // Only Spark takes 24 hours for a day of the calendar.
    if let ("sequence", [start, _, step]) = (call.name, &mut call.args[..])
        && start.storage != DataType::Date32
    {
        *step = crate::operators::with_balanced_days(step.clone())?;
    }
    let mut series = Series::new(&call.args)?;
    let list = |series: &Series| {
        transform(series.length(call.name != "range")?.through(POSITIONS)?, |at, _| series.value(at))
    };
    let ascending = list(&series)?;
    if call.name != "sequence" || call.args.len() != 2 {
        return Ok(ascending);
    }
    series.step = match series.step {
        Step::Number(_) => Step::Number(number(-1)?),
        Step::Interval(_) => Step::Interval(IntervalMonthDayNano::new(0, -1, 0)),
    };
    TypedExpr::case(vec![binary(series.start.clone(), Gt, series.stop.clone())?, list(&series)?, ascending])
}

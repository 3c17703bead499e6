//! Translates the frames of window functions. Each bound of a RANGE frame is computed as a column.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, IntervalMonthDayNano};
use datafusion_common::{Result, ScalarValue, internal_err, plan_err};
use datafusion_expr::{Operator, WindowFrame, WindowFrameBound, WindowFrameUnits};
use tidewater_expr::parse_interval;
use tidewater_expr::relation::{Frame, FrameBound, SortColumn};

use super::Translator;
use crate::algebra::{Rel, scalars};
use crate::rules::TIMESTAMP;
use crate::typed::TypedExpr;
use crate::{coerce, operators};

/// No partition has this many rows or groups.
const MAX_COUNT: u64 = 1 << 62;

impl Translator<'_> {
    /// `key` is the window's first sort key. It is converted to a type to which the frame's offsets can be added exactly.
    pub(super) fn frame(
        &mut self,
        rel: &mut Rel,
        frame: &WindowFrame,
        key: Option<&mut SortColumn>,
    ) -> Result<Frame> {
        let bounds = [&frame.start_bound, &frame.end_bound];
        // DataFusion keeps the offset of a RANGE frame as text.
        let texts = Vec::from_iter(bounds.iter().filter_map(|bound| offset_of(bound)?.0.try_as_str()?));
        let mut range = None;
        if let Some(key) = key.filter(|_| !texts.is_empty()) {
            let name = self.plan.name(key.column).to_owned();
            let wide = widened(TypedExpr::column(key.column, self.plan.data_type(key.column)), &texts)?;
            key.column = self.plan.define(rel, wide.scalar, &name, wide.storage.clone());
            range = Some((TypedExpr::column(key.column, &wide.storage), key.descending));
        }
        let counted =
            if frame.units == WindowFrameUnits::Rows { FrameBound::Rows } else { FrameBound::Groups };
        let mut translate = |bound: &WindowFrameBound| match (offset_of(bound), &range) {
            _ if bound.is_unbounded() => Ok(FrameBound::Unbounded),
            (None, _) => Ok(counted(0)),
            (Some((ScalarValue::UInt64(Some(count)), is_following)), _) => {
                let count = MAX_COUNT.min(*count) as i64;
                Ok(counted(if is_following { count } else { -count }))
            }
            (Some((ScalarValue::Utf8(Some(text)), is_following)), Some((key, is_descending))) => {
                let value = moved(key, text, is_following != *is_descending)?;
                Ok(FrameBound::Value(self.plan.define(rel, value.scalar, &bound.to_string(), value.storage)))
            }
            _ => internal_err!("{bound} is not a bound of this frame"),
        };
        Ok(Frame { start: translate(bounds[0])?, end: translate(bounds[1])? })
    }
}

/// Also returns whether the bound is FOLLOWING.
fn offset_of(bound: &WindowFrameBound) -> Option<(&ScalarValue, bool)> {
    match bound {
        WindowFrameBound::Preceding(offset) => Some((offset, false)),
        WindowFrameBound::Following(offset) => Some((offset, true)),
        WindowFrameBound::CurrentRow => None,
    }
}

fn widened(key: TypedExpr, offsets: &[&str]) -> Result<TypedExpr> {
    match key.storage {
        DataType::Date32 | DataType::Timestamp(..) | DataType::Duration(_) => {
            let intervals =
                offsets.iter().map(|text| interval_of(text, &key.storage)).collect::<Result<Vec<_>>>()?;
            let needs_time_of_day =
                key.storage == DataType::Date32 && intervals.iter().any(|it| it.nanoseconds != 0);
            if needs_time_of_day { key.cast(&TIMESTAMP) } else { coerce::at_least_microseconds(key) }
        }
        DataType::Time64(unit) => key.cast(&DataType::Int64)?.cast(&DataType::Duration(unit)),
        _ if key.storage.is_floating() => Ok(key),
        _ if key.storage.is_numeric() => {
            let places = offsets.iter().map(|text| decimal_places(text)).collect::<Result<Vec<_>>>()?;
            if key.storage.is_signed_integer()
                && offsets.iter().all(|text| text.parse::<i32>().is_ok())
                && key.storage != DataType::Int64
            {
                return key.cast(&DataType::Int64);
            }
            let own_places = if let DataType::Decimal128(_, scale) = key.storage { scale } else { 0 };
            key.cast(&DataType::Decimal128(
                DECIMAL128_MAX_PRECISION,
                places.into_iter().fold(own_places, i8::max),
            ))
        }
        _ => plan_err!(
            "a RANGE frame with an offset needs a number or a time as its key, unlike {}",
            key.storage
        ),
    }
}

/// Adds an offset to a key, or subtracts it. A time beyond the range of its type becomes the last or the first of that.
fn moved(key: &TypedExpr, offset: &str, is_later: bool) -> Result<TypedExpr> {
    let operator = if is_later { Operator::Plus } else { Operator::Minus };
    if key.storage.is_numeric() {
        let offset = TypedExpr::constant(ScalarValue::try_from_string(offset.into(), &key.storage)?)?;
        return key.clone().binary(operator, offset);
    }
    let offset =
        TypedExpr::constant(ScalarValue::IntervalMonthDayNano(Some(interval_of(offset, &key.storage)?)))?;
    let mut bound = operators::binary(key.clone(), operator, offset)?.cast(&key.storage)?;
    if let Some(extreme) =
        if is_later { ScalarValue::max(&key.storage) } else { ScalarValue::min(&key.storage) }
    {
        let overflows = scalars::fails(scalars::is_null(bound.scalar.clone()));
        bound.scalar = scalars::case(vec![overflows, scalars::literal(extreme), bound.scalar]);
    }
    Ok(bound)
}

fn interval_of(text: &str, key: &DataType) -> Result<IntervalMonthDayNano> {
    let days = text.parse().ok().filter(|_| *key == DataType::Date32);
    let Some(interval) =
        days.map(|days| IntervalMonthDayNano::new(0, days, 0)).or_else(|| parse_interval(text))
    else {
        return plan_err!("the offset {text} of a RANGE frame needs a unit, as in INTERVAL '{text}' DAY");
    };
    if interval.months < 0 || interval.days < 0 || interval.nanoseconds < 0 {
        return plan_err!("the offset {text} of a RANGE frame is negative");
    }
    Ok(interval)
}

fn decimal_places(text: &str) -> Result<i8> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let is_plain = whole.chars().chain(fraction.chars()).all(|it| it.is_ascii_digit());
    if !is_plain || fraction.len() > DECIMAL128_MAX_PRECISION.into() {
        return plan_err!("the offset of a RANGE frame over numbers must be a plain number, unlike {text}");
    }
    Ok(fraction.len() as i8)
}

//! The offsets of time zones. As in Java, a zone's last rule applies to all later years.
//!
//! Arrow applies it up to the year 9999. A batch that has a later time is therefore computed row by row, in a form that its
//! kernels get right.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray};
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Int64Type, Schema};
use chrono::{DateTime, FixedOffset, MappedLocalTime, NaiveDateTime, Offset, TimeZone};
use datafusion_common::{Result, ScalarValue, exec_datafusion_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use datafusion_physical_expr::PhysicalExprRef;
use tidewater_types::zone_rules::{END_OF_ARROW_RULES, with_known_offset};

use crate::budget::apply_to_values;
use crate::casts::ticks_per_second;
use crate::scalar::{Operation, as_literal};

const SECONDS_PER_DAY: i64 = 86_400;
/// An array of one row takes hundreds of bytes, which no budget counts, so this many are joined at a time.
const ROWS_PER_ARRAY: usize = 64;
/// It ends a day before chrono's calendar does. The kernels fail on later times, or give NULL.
const BEYOND_ARROW: Range<i64> = END_OF_ARROW_RULES..8_210_266_790_400;

/// Returns `None` outside chrono's calendar.
fn for_lookup(seconds: i64) -> Option<NaiveDateTime> {
    DateTime::from_timestamp(seconds, 0)?;
    Some(DateTime::from_timestamp(with_known_offset(seconds), 0)?.naive_utc())
}

pub fn offset_at_instant(zone: Tz, seconds: i64) -> Option<FixedOffset> {
    Some(zone.offset_from_utc_datetime(&for_lookup(seconds)?).fix())
}

/// Returns no offset for a time that the clocks skip, and two for one that they repeat.
pub fn offsets_at_local(zone: Tz, seconds: i64) -> Option<MappedLocalTime<FixedOffset>> {
    Some(zone.offset_from_local_datetime(&for_lookup(seconds)?).map(|offset| offset.fix()))
}

/// As in Java, a time that the clocks repeat or skip has the offset from before they changed.
pub fn offset_at_local(zone: Tz, seconds: i64) -> Option<FixedOffset> {
    let at = |seconds| offsets_at_local(zone, seconds)?.earliest();
    at(seconds).or_else(|| at(seconds.checked_sub(SECONDS_PER_DAY)?))
}

/// How a row with a late time is given to the kernel.
#[derive(Clone, Copy, PartialEq)]
enum Correction {
    OffsetInType,
    OffsetAsFirstOperand,
}

/// Returns a function to call in place of a compiled operation, or `None` if the operation follows no zone's rules.
pub fn corrected(
    operation: &Operation,
    compiled: &PhysicalExprRef,
    operands: &[PhysicalExprRef],
    input: &Schema,
) -> Result<Option<Arc<ScalarUDF>>> {
    let (position, correction) = match operation {
        Operation::Call(name) => match name.as_str() {
            "date_trunc" => return crate::far_times::date_trunc(compiled, operands, input),
            "date_part" => (1, Correction::OffsetInType),
            "to_local_time" => (0, Correction::OffsetInType),
            "timezone" => (1, Correction::OffsetAsFirstOperand),
            _ => return Ok(None),
        },
        Operation::Cast(to) | Operation::TryCast(to)
            if matches!(to.0, DataType::Time32(_) | DataType::Time64(_)) =>
        {
            (0, Correction::OffsetInType)
        }
        _ => return Ok(None),
    };
    let types = operands.iter().map(|operand| operand.data_type(input)).collect::<Result<Vec<_>>>()?;
    let Some(DataType::Timestamp(_, own_zone)) = types.get(position) else { return Ok(None) };
    let zone = match correction {
        Correction::OffsetAsFirstOperand => as_literal(&operands[0]).and_then(|zone| zone.try_as_str()?),
        _ => own_zone.as_deref(),
    };
    let named = zone.filter(|zone| *zone != "UTC" && !zone.starts_with(['+', '-']));
    let Some(zone) = named.and_then(|zone| zone.parse().ok()) else { return Ok(None) };
    let result_type = compiled.data_type(input)?;
    let late = LateTimes {
        compiled: compiled.clone(),
        result_type: result_type.clone(),
        position,
        correction,
        zone,
    };
    let body = Arc::new(move |operands: &[ColumnarValue]| late.evaluate(operands));
    Ok(Some(Arc::new(create_udf("in_zone", types, result_type, Volatility::Immutable, body))))
}

struct LateTimes {
    compiled: PhysicalExprRef,
    result_type: DataType,
    /// Which operand is the time.
    position: usize,
    correction: Correction,
    zone: Tz,
}

impl LateTimes {
    fn evaluate(&self, operands: &[ColumnarValue]) -> Result<ColumnarValue> {
        let length = |operand: &ColumnarValue| match operand {
            ColumnarValue::Array(array) => Some(array.len()),
            ColumnarValue::Scalar(_) => None,
        };
        let rows = operands.iter().find_map(length).unwrap_or(1);
        let times = operands[self.position].to_array(rows)?;
        let ticks = cast(&times, &DataType::Int64)?;
        let per_second = ticks_per_second(times.data_type());
        let late_ticks =
            BEYOND_ARROW.start.saturating_mul(per_second)..BEYOND_ARROW.end.saturating_mul(per_second);
        let ticks =
            ticks.as_primitive::<Int64Type>().iter().map(|it| it.filter(|it| late_ticks.contains(it)));
        if ticks.clone().all(|late| late.is_none()) {
            return apply_to_values(&self.compiled, rows, operands.to_vec());
        }
        let mut results = Vec::new();
        for (row, late) in ticks.enumerate() {
            results.push(self.row(operands, row, late.map(|it| it / per_second))?);
            if (row + 1) % ROWS_PER_ARRAY == 0 {
                let joined = join(&results.split_off(results.len() - ROWS_PER_ARRAY))?;
                results.push(joined);
            }
        }
        Ok(ColumnarValue::Array(join(&results)?))
    }

    fn row(&self, operands: &[ColumnarValue], row: usize, late_seconds: Option<i64>) -> Result<ArrayRef> {
        let value = |operand: &ColumnarValue| match operand {
            ColumnarValue::Array(array) => ScalarValue::try_from_array(array, row),
            ColumnarValue::Scalar(value) => Ok(value.clone()),
        };
        let mut values = operands.iter().map(value).collect::<Result<Vec<_>>>()?;
        if let (Some(seconds), DataType::Timestamp(unit, zone)) =
            (late_seconds, values[self.position].data_type())
        {
            let offset = if zone.is_some() { offset_at_instant } else { offset_at_local };
            let offset =
                offset(self.zone, seconds).ok_or_else(|| exec_datafusion_err!("a time is out of range"))?;
            match self.correction {
                Correction::OffsetInType => {
                    let fixed = DataType::Timestamp(unit, Some(offset.to_string().into()));
                    let time = cast(&values[self.position].to_array()?, &fixed)?;
                    values[self.position] = ScalarValue::try_from_array(&time, 0)?;
                }
                Correction::OffsetAsFirstOperand => values[0] = offset.to_string().into(),
            }
        }
        let result =
            apply_to_values(&self.compiled, 1, values.into_iter().map(ColumnarValue::Scalar).collect())?;
        Ok(cast(&result.into_array(1)?, &self.result_type)?)
    }
}

fn join(arrays: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(concat(&Vec::from_iter(arrays.iter().map(AsRef::as_ref)))?)
}

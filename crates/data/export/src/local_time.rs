//! Converts between local times and instants in the session's zone, as a cast in the query would.

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use chrono::{DateTime, Offset, TimeDelta, TimeZone};
use tidewater_types::zone_rules::with_known_offset;

/// A key in a column's metadata. Without it, local times are in UTC.
const TIME_ZONE: &str = "tidewater.time_zone";

/// Names the zone for a column of the output that has instants, at any depth, where the result has local times, or the reverse.
pub fn with_time_zone(mut column: Field, zone: &str) -> Field {
    column.metadata_mut().insert(TIME_ZONE.to_owned(), zone.to_owned());
    column
}

/// If the field names a zone, converts the times to the field's kind of timestamp. They keep their unit.
pub(crate) fn convert(times: &ArrayRef, field: &Field) -> Result<ArrayRef, ArrowError> {
    let (Some(zone), DataType::Timestamp(unit, own_zone), DataType::Timestamp(_, wanted_zone)) =
        (field.metadata().get(TIME_ZONE), times.data_type(), field.data_type())
    else {
        return Ok(times.clone());
    };
    if own_zone.is_some() == wanted_zone.is_some() {
        return Ok(times.clone());
    }
    let zone: Tz = zone.parse()?;
    let per_second: i64 = match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    };
    let shift = |ticks: i64| {
        let time = DateTime::from_timestamp(with_known_offset(ticks.div_euclid(per_second)), 0)?.naive_utc();
        let seconds = if wanted_zone.is_some() {
            // As in Java, a time that the clocks repeat or skip has the offset from before they changed.
            let at = |local| zone.offset_from_local_datetime(&local).earliest();
            -at(time).or_else(|| at(time.checked_sub_signed(TimeDelta::days(1))?))?.fix().local_minus_utc()
        } else {
            zone.offset_from_utc_datetime(&time).fix().local_minus_utc()
        };
        ticks.checked_add(i64::from(seconds) * per_second)
    };
    let out_of_range = || ArrowError::CastError("a time is out of range".into());
    let ticks = cast(times, &DataType::Int64)?;
    let shifted = ticks
        .as_primitive::<Int64Type>()
        .try_unary::<_, Int64Type, _>(|it| shift(it).ok_or_else(out_of_range))?;
    cast(&shifted, &DataType::Timestamp(*unit, wanted_zone.clone()))
}

#[test]
fn summer_time_goes_on_for_ever() {
    let field = Field::new("at", DataType::Timestamp(TimeUnit::Second, None), true);
    // The first of July in the years 2100 and 12100.
    let seconds = [4_118_119_200, 4_118_119_200 + 25 * 146_097 * 86_400];
    let instants = arrow::array::TimestampSecondArray::from(seconds.to_vec()).with_timezone("UTC");
    let local = convert(&(std::sync::Arc::new(instants) as ArrayRef), &with_time_zone(field, "Europe/Oslo"));
    let local = cast(&local.unwrap(), &DataType::Int64).unwrap();
    assert_eq!(local.as_primitive::<Int64Type>().values()[..], seconds.map(|it| it + 7200));
}

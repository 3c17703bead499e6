//! The session's time zone.
//!
//! Spark's TIMESTAMP is an instant, which is read and written in the session's zone. Here that zone is a part of
//! the Arrow type of every instant in a plan, so the workers need no setting: their casts and functions use the
//! zone of the type. Nearly every rule of typing may create an instant, so the zone is kept with the planning
//! thread instead of being passed to each of them.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::{Result, plan_err};

const UTC: &str = "UTC";

thread_local! {
    static SESSION_ZONE: RefCell<Arc<str>> = RefCell::new(UTC.into());
}

/// Sets the zone in which this thread plans from now on. `None` means UTC.
pub fn set(zone: Option<&str>) -> Result<()> {
    let zone = zone.filter(|zone| !zone.eq_ignore_ascii_case(UTC)).unwrap_or(UTC);
    if zone.parse::<Tz>().is_err() {
        return plan_err!(
            "'{zone:.60}' is not a time zone: give a name such as Europe/Oslo, or an offset such as +02:00"
        );
    }
    SESSION_ZONE.set(zone.into());
    Ok(())
}

pub fn name() -> Arc<str> {
    SESSION_ZONE.with_borrow(Arc::clone)
}

pub fn is_utc() -> bool {
    SESSION_ZONE.with_borrow(|zone| &**zone == UTC)
}

/// Whether the zone is given as an offset from UTC, so that every day has 24 hours.
pub fn is_fixed_offset() -> bool {
    is_utc() || SESSION_ZONE.with_borrow(|zone| zone.starts_with(['+', '-']))
}

/// Spark's TIMESTAMP. Its TIMESTAMP_NTZ has no zone.
pub fn instant(unit: TimeUnit) -> DataType {
    DataType::Timestamp(unit, Some(name()))
}

pub fn utc(unit: TimeUnit) -> DataType {
    DataType::Timestamp(unit, Some(UTC.into()))
}

/// Returns the type that an instant of another zone has in this session, at any depth, or `None` if there is no such instant.
pub fn in_session(data_type: &DataType) -> Option<DataType> {
    let moved = |leaf: &DataType| {
        if let DataType::Timestamp(unit, Some(_)) = leaf { instant(*unit) } else { leaf.clone() }
    };
    Some(tidewater_nested::map_leaves(data_type, &moved)).filter(|own| own != data_type)
}

//! What a lake table says about itself: its comments, its properties and its history.

use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use tidewater_types::Failure;

/// A statement may not set or unset a property that starts with this.
pub(crate) const OWN_PROPERTIES: &str = "tidewater.";
const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;

/// One commit.
pub struct HistoryEntry {
    /// Delta's version, or the id of Iceberg's snapshot.
    pub version: i64,
    pub time_ms: i64,
    pub operation: Option<String>,
    pub engine: Option<String>,
    /// All that its writer has recorded, as JSON.
    pub details: String,
}

/// Parses the text of a [`tidewater_types::Moment::Time`], which is in UTC unless it has an offset.
pub(crate) fn parse_time_ms(text: &str) -> Result<i64, Failure> {
    let nanoseconds = string_to_timestamp_nanos(text);
    let nanoseconds = nanoseconds.map_err(|_| Failure::invalid(format!("\"{text}\" is not a timestamp")))?;
    Ok(nanoseconds.div_euclid(NANOSECONDS_PER_MILLISECOND))
}

pub fn time_text(time_ms: i64) -> String {
    let time = arrow::temporal_conversions::timestamp_ms_to_datetime(time_ms).unwrap_or_default();
    format!("{time}+00:00")
}

pub(crate) fn now_ms() -> i64 {
    ms_of(std::time::SystemTime::now())
}

pub(crate) fn ms_of(time: std::time::SystemTime) -> i64 {
    time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

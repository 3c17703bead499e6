//! How far Arrow applies the rules of a time zone, and how to find an offset beyond that.
//!
//! All times are in seconds since 1970, and may be instants or local times.

/// 10000-02-01. Arrow keeps the offset that a zone has at the end of the year 9999, and no clocks change in January.
pub const END_OF_ARROW_RULES: i64 = 253_404_979_200;

/// The Gregorian calendar repeats after 400 years, with its days of the week, and so does a zone's last rule.
const SECONDS_PER_CYCLE: i64 = 146_097 * 86_400;

/// Returns how many cycles of 400 years a time must be moved back for Arrow to know its offset.
pub fn cycles_past_the_end(seconds: i64) -> i64 {
    if seconds < END_OF_ARROW_RULES { 0 } else { (seconds - END_OF_ARROW_RULES) / SECONDS_PER_CYCLE + 1 }
}

/// Returns a time at which every zone has the same offset as at this one, and Arrow knows it.
pub fn with_known_offset(seconds: i64) -> i64 {
    seconds - cycles_past_the_end(seconds) * SECONDS_PER_CYCLE
}

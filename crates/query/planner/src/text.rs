//! Formats the numbers in `EXPLAIN`.

use tidewater_types::ByteCount;

/// Formats a count with about three significant digits.
pub fn format_count(count: f64) -> String {
    match count {
        ..1e4 => format!("{count:.0}"),
        ..1e6 => format!("{:.0} thousand", count / 1e3),
        ..1e9 => format!("{:.1} million", count / 1e6),
        _ => format!("{:.1} billion", count / 1e9),
    }
}

pub fn pluralize(count: u32, what: &str) -> String {
    format!("{count} {what}{}", if count == 1 { "" } else { "s" })
}

pub fn size(bytes: f64) -> ByteCount {
    ByteCount(bytes as u64)
}

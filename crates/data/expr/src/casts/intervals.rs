//! Reads a text such as `1 day 2.5 hours` as an interval, as DuckDB does. Every number needs a unit.

use arrow::datatypes::IntervalMonthDayNano;

use crate::cursor::{Cursor, is_space};

const DAYS_PER_MONTH: f64 = 30.0;
const MICROSECONDS_PER_DAY: f64 = 86_400e6;

pub fn parse_interval(text: &str) -> Option<IntervalMonthDayNano> {
    let mut text = Cursor(text.trim_matches(is_space));
    let mut total = [0i64; 3];
    loop {
        let sign = if text.skip(&['-']) { -1 } else { 1 };
        let whole: i64 = text.digits().parse().ok()?;
        let fraction = if text.skip(&['.']) { format!("0.{}0", text.digits()).parse().ok()? } else { 0.0 };
        text.take_while(is_space);
        let unit = text.take_while(|it| it.is_ascii_alphabetic()).to_ascii_lowercase();
        for (total, part) in total.iter_mut().zip(parts_of(whole, fraction, &unit)?) {
            *total = total.checked_add(sign * part)?;
        }
        text.take_while(is_space);
        if text.0.is_empty() {
            let [months, days, microseconds] = total;
            let nanoseconds = microseconds.checked_mul(1000)?;
            return Some(IntervalMonthDayNano::new(
                months.try_into().ok()?,
                days.try_into().ok()?,
                nanoseconds,
            ));
        }
    }
}

/// Returns months, days and microseconds. How far down a fraction is carried depends on the unit.
fn parts_of(whole: i64, fraction: f64, unit: &str) -> Option<[i64; 3]> {
    let rounded = |each: i64| whole.checked_mul(each)?.checked_add((fraction * each as f64).round() as i64);
    let truncated = |each: i64| whole.checked_mul(each)?.checked_add((fraction * each as f64) as i64);
    let rest_of_day = |days: f64| (days.fract() * MICROSECONDS_PER_DAY).round() as i64;
    Some(match unit {
        "millennium" | "millenniums" | "millennia" => [rounded(12_000)?, 0, 0],
        "century" | "centuries" | "cent" | "c" => [rounded(1200)?, 0, 0],
        "decade" | "decades" | "dec" | "decs" => [rounded(120)?, 0, 0],
        "year" | "years" | "yr" | "yrs" | "y" => [rounded(12)?, 0, 0],
        "quarter" | "quarters" => {
            [truncated(3)?, ((fraction * 3.0).fract() * DAYS_PER_MONTH).round() as i64, 0]
        }
        "month" | "months" | "mon" | "mons" => {
            [whole, (fraction * DAYS_PER_MONTH) as i64, rest_of_day(fraction * DAYS_PER_MONTH)]
        }
        "week" | "weeks" | "w" => [0, truncated(7)?, rest_of_day(fraction * 7.0)],
        "day" | "days" | "d" => [0, whole, rest_of_day(fraction)],
        "hour" | "hours" | "hr" | "hrs" | "h" => [0, 0, rounded(3_600_000_000)?],
        "minute" | "minutes" | "min" | "mins" | "m" => [0, 0, rounded(60_000_000)?],
        "second" | "seconds" | "sec" | "secs" | "s" => [0, 0, rounded(1_000_000)?],
        "millisecond" | "milliseconds" | "msecond" | "mseconds" | "msec" | "msecs" | "ms" => {
            [0, 0, rounded(1000)?]
        }
        "microsecond" | "microseconds" | "usecond" | "useconds" | "usec" | "usecs" | "us" => [0, 0, whole],
        _ => return None,
    })
}

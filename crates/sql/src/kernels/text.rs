//! Capitalizing, and converting between the ways in which SQL and Arrow write dates and times.

use datafusion_common::Result;

/// What may follow the year, the month, the day, the hour and the minute.
const SEPARATORS: [&[char]; 5] = [&['-'], &['-'], &[' ', 'T'], &[':'], &[':']];
const DATE_FIELDS: usize = 3;

/// As in Spark, only a space starts a word.
pub fn initcap(text: &str, out: &mut String) -> Result<()> {
    let mut starts_word = true;
    for character in text.chars() {
        match starts_word {
            true => out.extend(character.to_uppercase()),
            false => out.extend(character.to_lowercase()),
        }
        starts_word = character == ' ';
    }
    Ok(())
}

/// From Arrow's `2027-01-01T06:00:00.500Z` to SQL's `2027-01-01 06:00:00.5+00`. It also takes a time alone.
pub fn sql_time(iso: &str, out: &mut String) -> Result<()> {
    let time = match iso.split_once('T') {
        Some((date, time)) => {
            out.extend([date, " "]);
            time
        }
        None => iso,
    };
    let (clock, offset) = time.split_at(time.find(['Z', '+', '-']).unwrap_or(time.len()));
    out.push_str(if clock.contains('.') { clock.trim_end_matches('0') } else { clock });
    out.push_str(if offset == "Z" { "+00" } else { offset.strip_suffix(":00").unwrap_or(offset) });
    Ok(())
}

/// Keeps only the date as it is written. Arrow would convert a time with an offset to UTC first.
pub fn iso_date(text: &str, out: &mut String) -> Result<()> {
    let rest = pad_fields(text, DATE_FIELDS, out);
    if !rest.starts_with(SEPARATORS[DATE_FIELDS - 1]) {
        out.push_str(rest);
    }
    Ok(())
}

/// Arrow reads neither surrounding spaces nor fields of one digit, as in `2027-1-1 6:00:00`.
pub fn iso_timestamp(text: &str, out: &mut String) -> Result<()> {
    let rest = pad_fields(text, SEPARATORS.len() + 1, out);
    out.push_str(rest);
    Ok(())
}

/// Copies up to `fields` leading fields with at least two digits each, and gives the rest of the text.
fn pad_fields<'a>(text: &'a str, fields: usize, out: &mut String) -> &'a str {
    let digits_of = |text: &str| text.bytes().take_while(u8::is_ascii_digit).count();
    let text = text.trim();
    let (year, mut rest) = text.split_at(digits_of(text));
    out.push_str(year);
    for separators in &SEPARATORS[..fields - 1] {
        let Some(after) = rest.strip_prefix(*separators) else { break };
        let (field, next) = after.split_at(digits_of(after));
        out.extend([&rest[..1], if field.len() == 1 { "0" } else { "" }, field]);
        rest = next;
    }
    rest
}

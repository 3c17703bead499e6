//! String functions.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Builder, StringBuilder};
use arrow::datatypes::{DataType, Int64Type};
use datafusion_common::{Result, exec_datafusion_err, exec_err};
use regex::{CaptureLocations, Regex};

use super::convert;

/// Passes on binary values that will be compared with text, and fails on one that seems to be a UUID: 16 bytes that are
/// not text themselves. A UUID column is BINARY, so only its values tell it from one that holds text.
pub fn reject_uuid(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let values = convert(&operands[0], &DataType::Binary)?;
    let is_printable = |text: &str| text.chars().all(|it| !it.is_control() || it.is_ascii_whitespace());
    let as_uuid = |bytes: &[u8]| {
        let number = u128::from_be_bytes(bytes.try_into().ok()?);
        (!str::from_utf8(bytes).is_ok_and(is_printable)).then_some(number)
    };
    match values.as_binary::<i32>().iter().flatten().find_map(as_uuid) {
        Some(uuid) => exec_err!(
            "a binary value that may be a UUID is compared with text. For that UUID, write X'{uuid:032x}'. Convert a \
             text column with decode(replace(x, '-', ''), 'hex'), or use CAST(x AS BINARY) to compare its bytes"
        ),
        None => Ok(values),
    }
}

/// Takes the text, the pattern and the number of a group. As in Spark, no match gives an empty string.
pub fn regexp_extract(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let texts = convert(&operands[0], &DataType::Utf8)?;
    let patterns = convert(&operands[1], &DataType::Utf8)?;
    let groups = convert(&operands[2], &DataType::Int64)?;
    let rows = texts
        .as_string::<i32>()
        .iter()
        .zip(patterns.as_string::<i32>())
        .zip(groups.as_primitive::<Int64Type>());
    let mut results = StringBuilder::with_capacity(operands[0].len(), 0);
    // The evaluator passes the rows of one pattern at a time, so this is compiled once.
    let mut compiled: Option<(Regex, CaptureLocations)> = None;
    for row in rows {
        let ((Some(text), Some(pattern)), Some(group)) = row else {
            results.append_null();
            continue;
        };
        compiled.take_if(|(regex, _)| regex.as_str() != pattern);
        if compiled.is_none() {
            let regex = Regex::new(pattern)
                .map_err(|_| exec_datafusion_err!("the regular expression '{pattern:.100}' is not valid"))?;
            let locations = regex.capture_locations();
            compiled = Some((regex, locations));
        }
        let (regex, locations) = compiled.as_mut().expect("it was just compiled");
        let Some(group) = usize::try_from(group).ok().filter(|&group| group < locations.len()) else {
            return exec_err!(
                "the regular expression '{pattern:.100}' has no group {group}. Group 0 is the whole match"
            );
        };
        let found = regex.captures_read(locations, text).and_then(|_| locations.get(group));
        results.append_value(found.map_or("", |(start, end)| &text[start..end]));
    }
    Ok(Arc::new(results.finish()))
}

/// Takes the text, the pattern, the position to start from and the flags. As in Java, an empty match may directly
/// follow another match.
pub fn count_matches(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let [texts, patterns, flags] = [0, 1, 3].map(|at| convert(&operands[at], &DataType::Utf8));
    let (texts, patterns, flags) = (texts?, patterns?, flags?);
    let starts = convert(&operands[2], &DataType::Int64)?;
    let patterns = patterns.as_string::<i32>().iter().zip(flags.as_string::<i32>());
    let rows = texts.as_string::<i32>().iter().zip(starts.as_primitive::<Int64Type>()).zip(patterns);
    let mut results = Int64Builder::with_capacity(texts.len());
    let mut compiled: Option<((&str, &str), Regex)> = None;
    for row in rows {
        let ((Some(text), Some(start)), (Some(pattern), Some(flags))) = row else {
            results.append_null();
            continue;
        };
        if start < 1 {
            return exec_err!("the start of regexp_count must be at least 1");
        }
        compiled.take_if(|(source, _)| *source != (pattern, flags));
        if compiled.is_none() {
            let whole = if flags.is_empty() { pattern.into() } else { format!("(?{flags}){pattern}") };
            let regex = Regex::new(&whole)
                .map_err(|_| exec_datafusion_err!("the regular expression '{whole:.100}' is not valid"))?;
            compiled = Some(((pattern, flags), regex));
        }
        let (_, regex) = compiled.as_ref().expect("it was just compiled");
        let offset = text.char_indices().map(|(at, _)| at).chain([text.len()]).nth(start as usize - 1);
        let text = &text[offset.unwrap_or(0)..];
        let (mut count, mut next) = (0, offset.map(|_| 0));
        while let Some(found) = next.and_then(|at| regex.find_at(text, at)) {
            count += 1;
            next = match found.is_empty() {
                true => text[found.end()..].chars().next().map(|it| found.end() + it.len_utf8()),
                false => Some(found.end()),
            };
        }
        results.append_value(count);
    }
    Ok(Arc::new(results.finish()))
}

/// Takes the text, the delimiter and a position. The text is always split from its start, even for a negative position.
pub fn split_part(operands: &[ArrayRef]) -> Result<ArrayRef> {
    cut_each(operands, |text, delimiter, position| {
        if position == 0 {
            return exec_err!("the position of a part must not be zero");
        }
        let skipped = (position.unsigned_abs() - 1) as usize;
        if delimiter.is_empty() {
            return Ok(if skipped == 0 { text } else { "" });
        }
        let index =
            if position > 0 { Some(skipped) } else { text.matches(delimiter).count().checked_sub(skipped) };
        Ok(index.and_then(|index| text.split(delimiter).nth(index)).unwrap_or(""))
    })
}

/// Takes the text, the delimiter and a count. As in Spark, the occurrences of the delimiter may overlap.
pub fn substring_index(operands: &[ArrayRef]) -> Result<ArrayRef> {
    cut_each(operands, |text, delimiter, count| {
        let (Some(first), Some(last)) = (delimiter.chars().next(), delimiter.chars().last()) else {
            return Ok("");
        };
        let (mut unsearched, mut result) = (0..text.len(), "");
        for _ in 0..count.unsigned_abs() {
            let rest = &text[unsearched.clone()];
            let Some(at) = (if count > 0 { rest.find(delimiter) } else { rest.rfind(delimiter) }) else {
                return Ok(text);
            };
            let (start, end) = (unsearched.start + at, unsearched.start + at + delimiter.len());
            (unsearched, result) = match count > 0 {
                true => (start + first.len_utf8()..text.len(), &text[..start]),
                false => (0..end - last.len_utf8(), &text[end..]),
            };
        }
        Ok(result)
    })
}

/// Gives a piece of each text, which a delimiter and a number choose.
fn cut_each(
    operands: &[ArrayRef],
    cut: impl for<'a> Fn(&'a str, &str, i64) -> Result<&'a str>,
) -> Result<ArrayRef> {
    let texts = convert(&operands[0], &DataType::Utf8)?;
    let delimiters = convert(&operands[1], &DataType::Utf8)?;
    let numbers = convert(&operands[2], &DataType::Int64)?;
    let rows = texts.as_string::<i32>().iter().zip(delimiters.as_string::<i32>());
    let mut results = StringBuilder::with_capacity(texts.len(), 0);
    for row in rows.zip(numbers.as_primitive::<Int64Type>()) {
        match row {
            ((Some(text), Some(delimiter)), Some(number)) => {
                results.append_value(cut(text, delimiter, number)?)
            }
            _ => results.append_null(),
        }
    }
    Ok(Arc::new(results.finish()))
}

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

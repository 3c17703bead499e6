//! The kernels of regular expressions. Each takes a text, a pattern, the pattern's engine and its options, and then
//! operands of its own.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanBuilder, Int64Builder, ListBuilder, StringBuilder};
use datafusion_common::{Result, exec_datafusion_err, exec_err};

use super::Matcher;
use super::replacement::{Piece, for_each_piece};
use crate::Engine;
use crate::kernels::operands::{Integers, Texts, engine_of};

/// Calls `compute` for each row, with `None` if its text or its pattern is NULL.
fn for_each_row(
    operands: &[ArrayRef],
    rows: usize,
    mut compute: impl FnMut(usize, Option<(&str, &mut Matcher)>) -> Result<()>,
) -> Result<()> {
    let texts = Texts::of(&operands[0])?;
    let patterns = Texts::of(&operands[1])?;
    let engine = engine_of(&operands[2])?.ok_or_else(|| exec_datafusion_err!("a pattern needs an engine"))?;
    let options = Texts::of(&operands[3])?;
    // The evaluator passes the rows of one pattern at a time, so this is compiled once.
    let mut compiled: Option<(&str, Matcher)> = None;
    for row in 0..rows {
        let Some((text, pattern)) = texts.at(row).zip(patterns.at(row)) else {
            compute(row, None)?;
            continue;
        };
        if compiled.as_ref().is_none_or(|(last, _)| !std::ptr::eq(*last, pattern) && *last != pattern) {
            drop(compiled.take());
            compiled = Some((pattern, Matcher::new(pattern, engine, options.first().unwrap_or_default())?));
        }
        compute(row, compiled.as_mut().map(|(_, matcher)| (text, matcher)))?;
    }
    Ok(())
}

pub fn is_match(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let mut results = BooleanBuilder::with_capacity(rows);
    for_each_row(operands, rows, |_, input| {
        results.append_option(input.map(|(text, matcher)| matcher.is_match(text)).transpose()?);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

/// Also takes the number of a group. No match gives an empty string.
pub fn extract(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let groups = Integers::of(&operands[4])?;
    let mut results = StringBuilder::with_capacity(rows, 0);
    for_each_row(operands, rows, |row, input| {
        let mut result = None;
        if let Some(((text, matcher), group)) = input.zip(groups.at(row)) {
            let group = matcher.checked_group(group)?;
            let mut range = None;
            matcher.for_each_match(text, group > 0, |matcher, found| {
                range = if group > 0 { matcher.group(group) } else { Some(found) };
                Ok(false)
            })?;
            result = Some(&text[range.unwrap_or_default()]);
        }
        results.append_option(result);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

/// Also takes the number of a group.
pub fn extract_all(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    parts_of_texts(operands, rows, |text, matcher, group, parts| {
        let group = matcher.checked_group(group)?;
        matcher.for_each_match(text, group > 0, |matcher, found| {
            parts.append_value(
                &text[if group > 0 { matcher.group(group).unwrap_or_default() } else { found }],
            );
            Ok(true)
        })
    })
}

/// Also takes the greatest number of parts, if that is positive.
pub fn split(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let is_by_character = Texts::of(&operands[1])?.first() == Some("");
    parts_of_texts(operands, rows, |text, matcher, mut limit, parts| {
        let mut start = 0;
        matcher.for_each_match(text, false, |_, found| {
            if limit == 1 || is_by_character && found.end == text.len() {
                return Ok(false);
            }
            // As in Java, an empty match at the start gives no part.
            if found.end > 0 {
                parts.append_value(&text[std::mem::replace(&mut start, found.end)..found.start]);
                limit = limit.saturating_sub(1);
            }
            Ok(true)
        })?;
        parts.append_value(&text[start..]);
        Ok(())
    })
}

fn parts_of_texts(
    operands: &[ArrayRef],
    rows: usize,
    append: impl Fn(&str, &mut Matcher, i64, &mut StringBuilder) -> Result<()>,
) -> Result<ArrayRef> {
    let numbers = Integers::of(&operands[4])?;
    let mut results = ListBuilder::with_capacity(StringBuilder::new(), rows);
    for_each_row(operands, rows, |row, input| {
        let input = input.zip(numbers.at(row));
        let appended = input.map(|((text, matcher), number)| append(text, matcher, number, results.values()));
        results.append(appended.transpose()?.is_some());
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

/// Also takes the position of the character to start from.
pub fn count(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let starts = Integers::of(&operands[4])?;
    let mut results = Int64Builder::with_capacity(rows);
    for_each_row(operands, rows, |row, input| {
        let mut result = None;
        if let Some(((text, matcher), start)) = input.zip(starts.at(row)) {
            let count = result.insert(0);
            if let Some(text) = from_position(text, start)? {
                matcher.for_each_match(text, false, |_, _| {
                    *count += 1;
                    Ok(true)
                })?;
            }
        }
        results.append_option(result);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

/// Also takes the position to start from, which match to find, and which of its groups. No match gives 0.
pub fn position(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let numbers = [Integers::of(&operands[4])?, Integers::of(&operands[5])?, Integers::of(&operands[6])?];
    let mut results = Int64Builder::with_capacity(rows);
    for_each_row(operands, rows, |row, input| {
        let mut result = None;
        if let Some((text, matcher)) = input
            && let [Some(start), Some(mut remaining), Some(group)] = numbers.each_ref().map(|it| it.at(row))
        {
            if remaining < 1 {
                return exec_err!("the occurrence of a regular expression must be at least 1");
            }
            let group = matcher.checked_group(group)?;
            let position = result.insert(0);
            if let Some(text) = from_position(text, start)? {
                matcher.for_each_match(text, group > 0, |matcher, found| {
                    remaining -= 1;
                    let range = if group > 0 { matcher.group(group) } else { Some(found) };
                    if let Some(range) = range.filter(|_| remaining == 0) {
                        *position = start + text[..range.start].chars().count() as i64;
                    }
                    Ok(remaining > 0)
                })?;
            }
        }
        results.append_option(result);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

/// Returns `None` if the position lies beyond the end of the text.
fn from_position(text: &str, position: i64) -> Result<Option<&str>> {
    if position < 1 {
        return exec_err!("the position from which a regular expression is searched must be at least 1");
    }
    let mut offsets = text.char_indices().map(|(offset, _)| offset).chain([text.len()]);
    Ok(offsets.nth(position as usize - 1).map(|offset| &text[offset..]))
}

/// Also takes the replacement. The option `g` replaces every match, and not only the first.
pub fn replace(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let is_global = Texts::of(&operands[3])?.first().is_some_and(|options| options.contains('g'));
    let replacements = Texts::of(&operands[4])?;
    let mut results = StringBuilder::with_capacity(rows, 0);
    let mut result = String::new();
    for_each_row(operands, rows, |row, input| {
        result.clear();
        let replaced = input.zip(replacements.at(row)).map(|((text, matcher), replacement)| {
            replace_in(text, matcher, replacement, is_global, &mut result)
        });
        results.append_option(replaced.transpose()?.map(|()| &result));
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

fn replace_in(
    text: &str,
    matcher: &mut Matcher,
    replacement: &str,
    is_global: bool,
    out: &mut String,
) -> Result<()> {
    let mut needs_groups = false;
    for_each_piece(replacement, matcher.engine, &matcher.translation, |piece| {
        needs_groups |= matches!(piece, Piece::Group(_))
    })?;
    let mut last_end = None;
    matcher.for_each_match(text, needs_groups, |matcher, found| {
        // Unlike Java, RE2 replaces no empty match that directly follows another match.
        if matcher.engine == Engine::DuckDb && last_end == Some(found.end) {
            return Ok(true);
        }
        out.push_str(&text[last_end.replace(found.end).unwrap_or(0)..found.start]);
        for_each_piece(replacement, matcher.engine, &matcher.translation, |piece| match piece {
            Piece::Text(piece) => out.push_str(piece),
            Piece::Group(group) => out.push_str(&text[matcher.group(group).unwrap_or_default()]),
        })?;
        Ok(is_global)
    })?;
    out.push_str(&text[last_end.unwrap_or(0)..]);
    Ok(())
}

//! Judges the first lines of a CSV file by the types of the columns below them.
//!
//! A *label*, which is a word above numbers or dates, speaks for a header. A field that could be a value of its column
//! speaks for a row. Text above text says nothing.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use crate::text::evidence::{ColumnEvidence, Sampling, Syntax};
use crate::text::shape::Shape;

/// The numbers that a header may use as the names of columns for years.
const YEARS: RangeInclusive<u32> = 1900..=2199;

pub(super) type Line = Vec<Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::text) enum FirstLine {
    Header,
    LikeARow,
    Unknown,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Label,
    Value,
    Neither,
}

fn role(field: &[u8], below: &ColumnEvidence, sampling: &Sampling) -> Role {
    let mut own = ColumnEvidence::default();
    own.observe(field, Syntax::Bare, 0, sampling);
    let mut whole = below.clone();
    whole.add(&own);
    let is_numeric = |column: &ColumnEvidence| {
        let numbers = [Shape::Digits, Shape::Padded, Shape::QuantityOrCode].map(|shape| column.count(shape));
        column.is_typed()
            || column.is_of_quantities()
            || numbers.iter().sum::<usize>() == column.values().max(1)
    };
    let recurs = below.first_word.as_ref().is_some_and(|word| word.value.as_bytes() == field.trim_ascii());
    if own.values() == own.count(Shape::Placeholder) {
        Role::Neither
    } else if is_numeric(&own) || whole.is_typed() {
        Role::Value
    } else if is_numeric(below) && !recurs {
        Role::Label
    } else {
        Role::Neither
    }
}

/// `second_line` is empty if the file has no rows. `recurs` says which fields of the line are values of their columns too.
pub(super) fn judge(
    line: &Line,
    second_line: &Line,
    below: &[ColumnEvidence],
    recurs: &[bool],
    sampling: &Sampling,
) -> FirstLine {
    let roles = Vec::from_iter(line.iter().zip(below).map(|(field, below)| role(field, below, sampling)));
    let columns = |role| Vec::from_iter((0..roles.len()).filter(|&column| roles[column] == role));
    let labels: HashSet<_> = columns(Role::Label).into_iter().map(|column| &line[column]).collect();
    let values = columns(Role::Value);
    let recurring = (0..roles.len()).filter(|&column| recurs[column] && roles[column] != Role::Value).count();
    if labels.len() > values.len() + recurring || is_series(&values, line, second_line, !labels.is_empty()) {
        FirstLine::Header
    } else if values.is_empty() {
        FirstLine::Unknown
    } else {
        FirstLine::LikeARow
    }
}

/// Whether it has only dashes, as `sqlcmd` writes below a header.
pub(super) fn is_underline(line: &Line) -> bool {
    let is_dashes = |field: &Vec<u8>| !field.is_empty() && field.iter().all(|&byte| byte == b'-');
    line.iter().all(is_dashes) && line.iter().any(|field| field.len() > 1)
}

/// Whether the numbers in these columns name them, as in `depot,2026,2027`, `depot,01,02`, `id,1,2` and pandas' `,0,1`.
fn is_series(columns: &[usize], line: &Line, second_line: &Line, has_label: bool) -> bool {
    let number =
        |line: &Line, column: usize| str::from_utf8(line.get(column)?.trim_ascii()).ok()?.parse::<u32>().ok();
    let numbers: Option<Vec<u32>> = columns.iter().map(|&column| number(line, column)).collect();
    let Some(numbers) = numbers.filter(|it| !it.is_empty() && !second_line.is_empty()) else { return false };
    let is_consecutive = numbers.windows(2).all(|pair| pair[0].checked_add(1) == Some(pair[1]));
    let is_count = is_consecutive && numbers.len() > 1;
    let is_year = |line, column| number(line, column).is_some_and(|it| YEARS.contains(&it));
    let is_padded = |line: &Line| matches!(line[columns[0]].trim_ascii(), [b'0', b'0'..=b'9', ..]);
    if columns.iter().all(|&column| is_year(line, column) && !is_year(second_line, column)) {
        has_label || is_count
    } else if line[0].is_empty() && columns.len() + 1 == line.len() && numbers[0] == 0 {
        is_consecutive
    } else {
        is_count && numbers[0] <= 1 && (has_label || is_padded(line) && !is_padded(second_line))
    }
}

/// Returns the position of a line other than the first that is the last of those above the data. The lines before it are
/// then a title, or the rest of a header of several lines.
pub(super) fn find_later_header(lines: &[Line]) -> Option<usize> {
    let sampling = Sampling { rows: usize::MAX, ..Sampling::default() };
    let filled = |line: &Line| line.iter().filter(|field| !field.trim_ascii().is_empty()).count();
    let width = lines.last()?.len();
    let mut below = vec![ColumnEvidence::default(); width];
    for (position, line) in lines.iter().enumerate().skip(1).rev() {
        if line.len() != width || *line == lines[0] {
            continue;
        }
        let has = |line: &Line, column: usize, wanted| {
            line.get(column).is_some_and(|it| role(it, &below[column], &sampling) == wanted)
        };
        let typed = Vec::from_iter((0..width).filter(|&column| below[column].is_typed()));
        let labels: HashSet<_> =
            typed.iter().filter(|&&it| has(line, it, Role::Label)).map(|&it| &line[it]).collect();
        let has_values = |line: &Line| typed.iter().any(|&column| has(line, column, Role::Value));
        // A header may leave some columns without a name, as pandas does with its index.
        let is_title = |above: &Line| {
            let lacks_a_label =
                typed.iter().any(|&it| has(line, it, Role::Label) && above.get(it).is_none_or(Vec::is_empty));
            filled(above) < filled(line) && (lacks_a_label || 2 * filled(above) < filled(line))
        };
        if !labels.is_empty() && !has_values(line) {
            let above = &lines[..position];
            let is_below_a_title =
                is_title(&lines[0]) && above.iter().all(|it| filled(it) < filled(line) || !has_values(it));
            // One label may be a bad value in the first row.
            if is_below_a_title || (labels.len() > 1 && !above.iter().any(has_values)) {
                return Some(position);
            }
        }
        below
            .iter_mut()
            .zip(line)
            .for_each(|(column, field)| column.observe(field, Syntax::Bare, 0, &sampling));
    }
    None
}

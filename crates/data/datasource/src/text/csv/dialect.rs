//! Detects a CSV file's delimiter, and checks that its first line is a header.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use tidewater_fileio::{Result, ScanError};
use xxhash_rust::xxh3::xxh3_64;

use crate::text::types::TypeEvidence;

const OTHER_DELIMITERS: [u8; 5] = [b'\t', b';', b'|', b'\x01', b'\x1F'];
/// The numbers that a header may use as the names of columns for years.
const YEARS: RangeInclusive<u32> = 1900..=2199;
/// A value is common if a column has it in one of this many rows.
const ROWS_PER_COMMON_VALUE: usize = 100;
/// The most values that a column of categories has.
const MAX_CATEGORIES: usize = 16;

/// Returns the delimiter that explains a file's first lines at least as well as commas do, if there is one.
pub(super) fn detect_delimiter(lines: &[Vec<u8>]) -> Result<Option<u8>> {
    let Some((header, rows)) = lines.split_first() else { return Ok(None) };
    if matches!(header[..], [b's', b'e', b'p', b'=', _]) {
        return Err(ScanError::WrongFormat(
            "its first line is Excel's sep=, and not a header: remove it".into(),
        ));
    }
    Ok(OTHER_DELIMITERS.into_iter().find(|&delimiter| is_delimited_by(delimiter, header, rows)))
}

/// Refuses a file that seems to have another delimiter than the one detected for the table.
pub(super) fn check_delimiter(lines: &[Vec<u8>], delimiter: u8) -> Result<()> {
    let has_delimiter = lines.first().is_some_and(|header| count_unquoted(header, delimiter) > 0);
    match detect_delimiter(lines)? {
        Some(found) if found != delimiter && (delimiter == b',' || !has_delimiter) => {
            Err(ScanError::WrongFormat(format!(
                "its fields seem to be separated by {:?}, and the table's by {:?}. If they are not, state the \
                 delimiter after the path, as in PATH#delimiter=,",
                char::from(found),
                char::from(delimiter)
            )))
        }
        _ => Ok(()),
    }
}

fn count_unquoted(line: &[u8], delimiter: u8) -> usize {
    let unquoted_parts = line.split(|byte| *byte == b'"').step_by(2);
    unquoted_parts.flatten().filter(|byte| **byte == delimiter).count()
}

/// Whether this delimiter explains the lines at least as well as commas do.
fn is_delimited_by(delimiter: u8, header: &[u8], rows: &[Vec<u8>]) -> bool {
    let in_header = count_unquoted(header, delimiter);
    let mut in_rows = rows.iter().map(|row| count_unquoted(row, delimiter));
    match count_unquoted(header, b',') {
        _ if in_header == 0 => false,
        0 => rows.is_empty() || in_rows.any(|count| count > 0),
        commas => in_header >= commas && !rows.is_empty() && in_rows.all(|count| count == in_header),
    }
}

/// Refuses a file whose first line looks like a row, which would otherwise be lost as the header.
///
/// A first field that could be a value of its column suggests a row. A *label*, which is text above typed values,
/// suggests a header. One label may also be a stray value such as `N/A`, so it outweighs only weak signs: an empty field
/// above typed values, or that the line `is_repeated` further down. Two different labels prove a header.
pub(super) fn check_header(
    first_line: &[Vec<u8>],
    second_line: &[Vec<u8>],
    rows: &[TypeEvidence],
    is_repeated: bool,
    null_value: &str,
) -> Result<()> {
    assert_eq!(first_line.len(), rows.len(), "both describe the same columns");
    let mut like_values = Vec::new();
    let mut labels = HashSet::new();
    let mut has_weak_sign = is_repeated;
    for (column, (name, rest)) in first_line.iter().zip(rows).enumerate() {
        let mut first = TypeEvidence::default();
        first.observe(if name == null_value.as_bytes() { b"" } else { name });
        let mut whole_column = *rest;
        whole_column.add(&first);
        if is_code(name) || (first.is_typed() && (whole_column.is_typed() || !rest.is_typed())) {
            like_values.push(column);
        } else if first.is_empty() {
            // Pandas and R leave their first columns, the index, without names.
            has_weak_sign |= rest.is_typed() && first_line[..column].iter().any(|name| !name.is_empty());
        } else if rest.is_typed() {
            labels.insert(name);
        }
    }
    let has_label = !labels.is_empty();
    // Any text may stand above text.
    like_values.retain(|&column| !has_label || rows[column].is_typed());
    let is_header = match like_values.is_empty() {
        true => has_label || !has_weak_sign,
        false => {
            labels.len() > 1
                || is_pandas_header(first_line)
                || names_years(&like_values, first_line, second_line, has_label)
                || are_numbered(&like_values, first_line, rows, has_label)
        }
    };
    if is_header {
        return Ok(());
    }
    Err(ScanError::WrongFormat(
        "it seems to have no header, because its first line looks like a row. Say whether it has one after the path, \
         as in PATH#header=false or PATH#header=true"
            .into(),
    ))
}

/// How a column's sampled values compare with its field of the first line.
#[derive(Clone, Default)]
pub(super) struct Recurrence {
    count: usize,
    /// Each value sets one bit, by its hash. That counts the values closely enough while they are few.
    values: u64,
}

impl Recurrence {
    pub fn observe(&mut self, value: Option<&[u8]>, is_repeat: bool) {
        self.count += usize::from(is_repeat);
        self.values |= 1 << (xxh3_64(value.unwrap_or_default()) % u64::from(u64::BITS));
    }

    fn is_common(&self, rows: usize) -> bool {
        self.count > 0 && self.count * ROWS_PER_COMMON_VALUE >= rows
    }

    /// Whether the column has only a few common values, and the field is none of them.
    fn is_label(&self, rows: usize) -> bool {
        let values = self.values.count_ones() as usize;
        self.count == 0 && values <= MAX_CATEGORIES && values * ROWS_PER_COMMON_VALUE <= rows
    }
}

/// Whether the first line is made of its columns' values in these `rows`: each field recurs, or one is common. A name may be
/// a rare value too, as `word` is in a list of words. It may even be common if another is a label, as in `sex,smoker`.
pub(super) fn is_repeated(first_line: &[Vec<u8>], recurrences: &[Recurrence], rows: usize) -> bool {
    let any = |test: fn(&Recurrence, usize) -> bool| {
        first_line.iter().zip(recurrences).any(|(field, it)| !field.is_empty() && test(it, rows))
    };
    let do_all_recur = recurrences.iter().all(|it| it.count > 0);
    recurrences.len() > 1 && (do_all_recur || (any(Recurrence::is_common) && !any(Recurrence::is_label)))
}

/// Whether a field is a number such as `007` or `+47`, which is read as text.
fn is_code(field: &[u8]) -> bool {
    matches!(field.trim_ascii(), [b'0' | b'+', digits @ ..] if !digits.is_empty() && digits.iter().all(u8::is_ascii_digit))
}

fn number_in(field: &[u8]) -> Option<u32> {
    str::from_utf8(field.trim_ascii()).ok()?.parse().ok()
}

/// Whether these columns are named by numbers in sequence. Beside a label, that is `id,1,2` or `id,10,20,50`. Without
/// one, it takes `depot,01,02` above plain numbers.
fn are_numbered(columns: &[usize], line: &[Vec<u8>], rows: &[TypeEvidence], has_label: bool) -> bool {
    let numbers: Option<Vec<u32>> = columns.iter().map(|&column| number_in(&line[column])).collect();
    let Some(numbers) = numbers.filter(|numbers| numbers.len() > 1) else { return false };
    let is_count = numbers[0] <= 1 && numbers.iter().zip(numbers[0]..).all(|(&number, next)| number == next);
    match has_label {
        true => is_count || (numbers.len() > 2 && numbers.is_sorted_by(|earlier, later| earlier < later)),
        false => is_count && is_code(&line[columns[0]]) && rows[columns[0]].is_typed(),
    }
}

/// Whether the line is `,0,1`, which pandas writes for an index and columns that have no names.
fn is_pandas_header(line: &[Vec<u8>]) -> bool {
    let is_position = |(position, name): (usize, &Vec<u8>)| *name == position.to_string().as_bytes();
    line.split_first()
        .is_some_and(|(index, names)| index.is_empty() && names.iter().enumerate().all(is_position))
}

/// Whether these columns are named by ascending years, as in `depot,2026,2027`, above values that are not all years.
/// If the line `has_label` too, any years are enough.
fn names_years(columns: &[usize], first_line: &[Vec<u8>], second_line: &[Vec<u8>], has_label: bool) -> bool {
    let years = |line: &[Vec<u8>]| -> Option<Vec<u32>> {
        columns
            .iter()
            .map(|&column| number_in(line.get(column)?).filter(|year| YEARS.contains(year)))
            .collect()
    };
    let is_series = |years: Vec<u32>| {
        has_label || (years.len() > 1 && years.is_sorted_by(|earlier, later| earlier < later))
    };
    years(first_line).is_some_and(is_series) && years(second_line).is_none()
}

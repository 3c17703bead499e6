//! Detects a CSV file's delimiter.

use tidewater_fileio::{Result, ScanError};

const OTHER_DELIMITERS: [u8; 5] = [b'\t', b';', b'|', b'\x01', b'\x1F'];

/// Returns the delimiter that explains a file's first lines at least as well as commas do, if there is one.
pub(super) fn detect_delimiter(lines: &[Vec<u8>]) -> Option<u8> {
    let (header, rows) = lines.split_first()?;
    OTHER_DELIMITERS.into_iter().find(|&delimiter| is_delimited_by(delimiter, header, rows))
}

/// Like [`detect_delimiter`], but refuses lines that commas and another punctuation mark both explain, unless the commas are
/// decimal marks. With a header, a query's names show whether the choice was right.
pub(super) fn choose_delimiter(
    lines: &[Vec<u8>],
    has_header: bool,
    has_decimal_commas: bool,
) -> Result<Option<u8>> {
    let explains = |delimiter: u8| {
        let mut counts = lines.iter().map(|line| count_unquoted(line, delimiter));
        counts.next().is_some_and(|first| first > 0 && counts.all(|count| count == first))
    };
    let detected = detect_delimiter(lines);
    let is_in_number = |line: &[u8], at: usize| {
        at > 0 && line[at - 1].is_ascii_digit() && line.get(at + 1).is_some_and(u8::is_ascii_digit)
    };
    let are_in_numbers =
        || lines.iter().all(|line| memchr::memchr_iter(b',', line).all(|at| is_in_number(line, at)));
    match b";|".iter().copied().find(|&it| explains(it) && explains(b',')) {
        None => Ok(detected),
        Some(_) if detected.is_some_and(|it| it.is_ascii_control() || it == b';' && are_in_numbers()) => {
            Ok(detected)
        }
        Some(other) if has_decimal_commas => Ok(Some(other)),
        Some(_) if has_header => Ok(detected),
        Some(other) => Err(ScanError::WrongFormat(format!(
            "its fields may be separated by ',' or by '{0}'. Give PATH#delimiter=, or PATH#delimiter={0}",
            char::from(other)
        ))),
    }
}

/// Refuses a file that seems to have another delimiter than the one detected for the table.
pub(super) fn check_delimiter(lines: &[Vec<u8>], delimiter: u8) -> Result<()> {
    let has_delimiter = lines.first().is_some_and(|header| count_unquoted(header, delimiter) > 0);
    match detect_delimiter(lines) {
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

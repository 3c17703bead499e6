//! Detects files that are not comma-separated text, from their first bytes.
//!
//! Almost any bytes parse as CSV, so without these checks a JSON or tab-separated file would give a wrong
//! answer and no error. The checks run in the client, on every file, before a job is submitted.

use tidewater_fileio::{Result, ScanError};

use super::types::TypeEvidence;

/// The number of rows in which delimiters are counted.
const MAX_SNIFFED_ROWS: usize = 32;

const CONVERT: &str = "convert it to Parquet, or to comma-separated CSV in UTF-8";
const DECOMPRESS: &str = "decompress it first";

/// The magic bytes of binary formats, with a description and advice for the error message. They only
/// name a file that is known not to be text, because a header such as `ORCID` may start the same way.
const BINARY_FORMATS: [(&[u8], &str, &str); 15] = [
    (b"\x1F\x8B", "compressed with gzip", DECOMPRESS),
    (b"\x28\xB5\x2F\xFD", "compressed with zstd", DECOMPRESS),
    (b"BZh", "compressed with bzip2", DECOMPRESS),
    (b"\xFD7zXZ", "compressed with xz", DECOMPRESS),
    (b"\x04\x22\x4D\x18", "compressed with LZ4", DECOMPRESS),
    (b"\xFF\x06\0\0sNaPpY", "compressed with Snappy", DECOMPRESS),
    (b"PK\x03\x04", "a zip archive or an Excel workbook", CONVERT),
    (b"PAR1", "Parquet", "rename it to end in .parquet"),
    (b"ORC", "ORC", CONVERT),
    (b"Obj\x01", "Avro", CONVERT),
    (b"ARROW1", "an Arrow IPC file", CONVERT),
    (b"\xFF\xFF\xFF\xFF", "an Arrow IPC stream", CONVERT),
    (b"SQLite format 3", "an SQLite database", CONVERT),
    (b"\xFF\xFE", "UTF-16 or UTF-32 text", CONVERT),
    (b"\xFE\xFF", "UTF-16 text", CONVERT),
];

/// How other text formats start, in any case.
const TEXT_FORMATS: [(&[u8], &str, &str); 4] = [
    (b"<?xml", "XML", CONVERT),
    (b"<!doctype", "HTML or XML", CONVERT),
    (b"<html", "HTML", CONVERT),
    (b"version https://git-lfs", "a Git LFS pointer", "fetch its content with `git lfs pull`"),
];

const OTHER_DELIMITERS: [(u8, &str); 5] = [
    (b'\t', "tabs"),
    (b';', "semicolons"),
    (b'|', "pipes"),
    (b'\x01', "Ctrl-A characters"),
    (b'\x1F', "unit separators"),
];

/// Checks the first bytes of a file. `is_whole_file` says whether the last line among them is complete.
pub(super) fn check_content(start: &[u8], is_whole_file: bool) -> Result<()> {
    let lines = first_lines(start, is_whole_file);
    let Some((header, rows)) = lines.split_first() else { return Ok(()) };
    // With several columns, their count checks every row. A single column would take any bytes at all.
    let has_one_column = count_unquoted(header, b',') == 0;
    let is_binary = !is_text(header) || has_control_character(header) || (has_one_column && !is_text(start));
    let format = if is_binary { Some(binary_format(start)) } else { text_format(start.trim_ascii_start()) };
    if let Some((what, advice)) = format {
        return Err(ScanError::WrongFormat(format!("it is {what}: {advice}")));
    }
    match OTHER_DELIMITERS.iter().find(|(delimiter, _)| is_delimited_by(*delimiter, header, rows)) {
        Some((_, name)) => Err(ScanError::WrongFormat(format!(
            "its fields are separated by {name}, and only commas are supported: {CONVERT}. \
             If the character is part of a column's name, put that name in double quotes"
        ))),
        None => Ok(()),
    }
}

/// Refuses a file whose first line looks like a row, which would otherwise be lost as the header.
///
/// A first field that has its column's type suggests a row. Text above typed values proves a header.
/// Columns of text show nothing, so a file that has only those is always taken to have a header.
pub(super) fn check_header(first_line: &[TypeEvidence], rows: &[TypeEvidence]) -> Result<()> {
    assert_eq!(first_line.len(), rows.len(), "both describe the same columns");
    let mut suggests_row = false;
    for (first, rest) in first_line.iter().zip(rows) {
        let mut whole_column = *rest;
        whole_column.add(first);
        if rest.is_typed() && !whole_column.is_typed() {
            return Ok(());
        }
        suggests_row |= first.is_typed() && whole_column.is_typed();
    }
    if suggests_row {
        return Err(ScanError::WrongFormat(
            "it seems to have no header, because its first line has the same types as the rows. \
             Add a line of column names or, if that line is one, start its numeric names with a letter"
                .into(),
        ));
    }
    Ok(())
}

/// Whether the bytes are UTF-8 without NUL. They may end in the middle of a character.
fn is_text(bytes: &[u8]) -> bool {
    let is_utf8 = str::from_utf8(bytes).err().is_none_or(|error| error.error_len().is_none());
    is_utf8 && !bytes.contains(&0)
}

/// Whether a line has a control character that no delimited text format uses.
fn has_control_character(line: &[u8]) -> bool {
    line.iter().any(|byte| matches!(byte, 0x02..=0x08 | 0x0E..=0x1D))
}

fn binary_format(start: &[u8]) -> (&'static str, &'static str) {
    match BINARY_FORMATS.iter().find(|(magic, ..)| start.starts_with(magic)) {
        Some(&(_, what, advice)) => (what, advice),
        None => ("neither Parquet nor text in UTF-8", CONVERT),
    }
}

fn text_format(text: &[u8]) -> Option<(&'static str, &'static str)> {
    let starts_with =
        |prefix: &[u8]| text.get(..prefix.len()).is_some_and(|it| it.eq_ignore_ascii_case(prefix));
    match TEXT_FORMATS.iter().find(|(prefix, ..)| starts_with(prefix)) {
        Some(&(_, what, advice)) => Some((what, advice)),
        None => is_json(text).then_some(("JSON", CONVERT)),
    }
}

/// Whether the text starts as a JSON object or array does. A header such as `[id],[name]` does not.
fn is_json(text: &[u8]) -> bool {
    let Some((first, rest)) = text.split_first() else { return false };
    let rest = rest.trim_ascii_start();
    let starts_with_literal = [&b"null"[..], b"true", b"false"].iter().any(|word| rest.starts_with(word));
    match (first, rest.first()) {
        (b'{', Some(b'"' | b'}')) => true,
        (b'[', Some(b'{' | b'[' | b']' | b'"' | b'-' | b'0'..=b'9')) => true,
        (b'[', _) => starts_with_literal,
        // The record separator of JSON text sequences (RFC 7464).
        (b'\x1E', _) => true,
        _ => false,
    }
}

/// The header and the first complete rows, without empty lines.
fn first_lines(start: &[u8], is_whole_file: bool) -> Vec<&[u8]> {
    let mut is_quoted = false;
    let ends_line = |byte: &u8| {
        is_quoted ^= *byte == b'"';
        !is_quoted && matches!(byte, b'\n' | b'\r')
    };
    let lines = start.split(ends_line).filter(|line| !line.is_empty());
    let mut lines: Vec<&[u8]> = lines.take(1 + MAX_SNIFFED_ROWS).collect();
    if !is_whole_file && lines.len() > 1 {
        lines.pop();
    }
    lines
}

fn count_unquoted(line: &[u8], delimiter: u8) -> usize {
    let unquoted_parts = line.split(|byte| *byte == b'"').step_by(2);
    unquoted_parts.flatten().filter(|byte| **byte == delimiter).count()
}

/// Whether this delimiter explains the lines at least as well as commas do.
fn is_delimited_by(delimiter: u8, header: &[u8], rows: &[&[u8]]) -> bool {
    let in_header = count_unquoted(header, delimiter);
    let mut in_rows = rows.iter().map(|row| count_unquoted(row, delimiter));
    match count_unquoted(header, b',') {
        _ if in_header == 0 => false,
        0 => rows.is_empty() || in_rows.any(|count| count > 0),
        commas => in_header >= commas && !rows.is_empty() && in_rows.all(|count| count == in_header),
    }
}

//! Detects files that are not CSV or JSON lines, from their first bytes.
//!
//! Almost any bytes parse as CSV, so without these checks an XML or an ORC file would give a wrong answer and no error.
//! The checks run in the client, before a job is submitted.

use tidewater_fileio::{ByteStream, MAX_LOOKAHEAD, Result, ScanError};

use super::stream::TextStream;

/// The number of rows in which delimiters are counted.
const MAX_SNIFFED_ROWS: usize = 32;

const CONVERT: &str = "convert it to Parquet, or to CSV or JSON lines in UTF-8";
const DECOMPRESS: &str = "decompress it first";

/// The magic bytes of binary formats, with a description and advice for the error message. They only
/// name a file that is known not to be text, because a header such as `ORCID` may start the same way.
const BINARY_FORMATS: [(&[u8], &str, &str); 15] = [
    (b"\x1F\x8B", "compressed twice", DECOMPRESS),
    (b"\x28\xB5\x2F\xFD", "compressed twice", DECOMPRESS),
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
const TEXT_FORMATS: [(&[u8], &str, &str); 5] = [
    (b"```", "Markdown", "remove the lines of the code fence"),
    (b"<?xml", "XML", CONVERT),
    (b"<!doctype", "HTML or XML", CONVERT),
    (b"<html", "HTML", CONVERT),
    (b"version https://git-lfs", "a Git LFS pointer", "fetch its content with `git lfs pull`"),
];

/// Checks the start of a CSV file, and returns its first complete lines without consuming them.
pub(super) fn check_csv(stream: &mut TextStream) -> Result<Vec<Vec<u8>>> {
    let start = stream.fill(MAX_LOOKAHEAD)?;
    let lines = first_lines(start);
    let Some(header) = lines.first() else { return Ok(Vec::new()) };
    // With several columns, their count checks every row. A single column would take any bytes at all.
    let has_one_column = !header.iter().any(|byte| b",\t;|".contains(byte));
    let is_binary = !is_text(header) || has_control_character(header) || (has_one_column && !is_text(start));
    refuse(if is_binary { Some(binary_format(start)) } else { text_format(start.trim_ascii_start()) })?;
    Ok(lines.into_iter().map(<[u8]>::to_vec).collect())
}

/// Checks the start of a file of JSON lines.
pub(super) fn check_json(stream: &mut TextStream) -> Result<()> {
    let start = stream.fill(MAX_LOOKAHEAD)?.trim_ascii_start();
    refuse(match start.first() {
        None | Some(b'{' | b'[') => None,
        Some(_) if is_text(start) => Some(("not JSON lines", "each line must be one object")),
        Some(_) => Some(binary_format(start)),
    })
}

fn refuse(format: Option<(&str, &str)>) -> Result<()> {
    format.map_or(Ok(()), |(what, advice)| Err(ScanError::WrongFormat(format!("it is {what}: {advice}"))))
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
        None => is_json(text).then_some(("JSON", "if it holds objects, give the option format=json")),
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
fn first_lines(start: &[u8]) -> Vec<&[u8]> {
    let mut is_quoted = false;
    let ends_line = |byte: &u8| {
        is_quoted ^= *byte == b'"';
        !is_quoted && matches!(byte, b'\n' | b'\r')
    };
    let lines = start.split(ends_line).filter(|line| line.iter().any(|byte| *byte != b' '));
    let mut lines: Vec<&[u8]> = lines.take(1 + MAX_SNIFFED_ROWS).collect();
    // The last line may go on in the next block.
    if lines.len() > 2 && !start.ends_with(b"\n") {
        lines.pop();
    }
    lines
}

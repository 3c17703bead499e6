//! Checks that a closing quote ends its field.
//!
//! `csv-core` never fails: it reads `"5" disk` as `5 disk`, and garbles quotes that are escaped with a
//! backslash. This follows the same bytes through the same states, and reports such fields.

use memchr::{memchr, memchr2};
use tidewater_fileio::{Result, ScanError};
use tidewater_types::CsvOptions;

#[derive(Clone, Copy)]
pub(super) enum QuoteState {
    FieldStart,
    /// Inside a field that did not start with a quote. A quote here is an ordinary character.
    Unquoted,
    /// After the quote that opens a field.
    Opened,
    Quoted,
    /// After the escape character in a quoted field.
    Escaped,
    /// After a quote that closes the field, unless another follows it.
    Closed,
}

/// What a record has that its parsed fields do not show.
#[derive(Default)]
pub(super) struct QuoteCounts {
    pub opening: usize,
    /// The opening quotes that another follows.
    pub empty: usize,
    pub doubled: usize,
}

impl QuoteState {
    /// The state after the next bytes of a record.
    pub fn after(mut self, mut bytes: &[u8], options: &CsvOptions, counts: &mut QuoteCounts) -> Result<Self> {
        let Some(quote) = options.quote else { return Ok(self) };
        while let Some(&first) = bytes.first() {
            let (next, used) = match (self, first) {
                (Self::FieldStart, _) if first == quote => {
                    counts.opening += 1;
                    (Self::Opened, 1)
                }
                (Self::Opened, _) => {
                    counts.empty += usize::from(first == quote);
                    (Self::Quoted, 0)
                }
                (Self::Closed, _) if first == quote => {
                    counts.doubled += 1;
                    (Self::Quoted, 1)
                }
                (Self::Escaped, _) => (Self::Quoted, 1),
                (Self::Closed, _) if [options.delimiter, b'\r', b'\n'].contains(&first) => {
                    (Self::FieldStart, 1)
                }
                (Self::Closed, _) => {
                    return Err(ScanError::InvalidData(
                        "text follows a closing quote. If quotes inside a field are written as \\\" and not as \
                         \"\", give the option escape=\\. If fields are never quoted, give quote= with no value".into(),
                    ));
                }
                (Self::Quoted, _) => match memchr2(quote, options.escape.unwrap_or(quote), bytes) {
                    Some(at) if bytes[at] == quote => (Self::Closed, at + 1),
                    Some(at) => (Self::Escaped, at + 1),
                    None => (Self::Quoted, bytes.len()),
                },
                (Self::FieldStart | Self::Unquoted, _) => {
                    let used = 1 + memchr(quote, &bytes[1..]).unwrap_or(bytes.len() - 1);
                    (
                        if bytes[used - 1] == options.delimiter { Self::FieldStart } else { Self::Unquoted },
                        used,
                    )
                }
            };
            self = next;
            bytes = &bytes[used..];
        }
        Ok(self)
    }
}

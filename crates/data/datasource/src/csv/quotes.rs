//! Checks that a closing quote ends its field.
//!
//! `csv-core` never fails: it reads `"5" disk` as `5 disk`, and garbles quotes that are escaped with a
//! backslash. This follows the same bytes through the same states, and reports such fields.

use memchr::memchr;
use tidewater_fileio::{Result, ScanError};

#[derive(Clone, Copy)]
pub(super) enum QuoteState {
    FieldStart,
    /// Inside a field that did not start with a quote. A quote here is an ordinary character.
    Unquoted,
    Quoted,
    /// After a quote that closes the field, unless another follows it.
    Closed,
}

impl QuoteState {
    /// The state after the next bytes of a record.
    pub fn after(mut self, mut bytes: &[u8]) -> Result<Self> {
        while let Some(&first) = bytes.first() {
            let (next, used) = match (self, first) {
                (Self::FieldStart | Self::Closed, b'"') => (Self::Quoted, 1),
                (Self::Closed, b',' | b'\r' | b'\n') => (Self::FieldStart, 1),
                (Self::Closed, _) => {
                    return Err(ScanError::InvalidData(
                        "text follows a closing quote. Write a quote inside a quoted field as \"\", not as \\\""
                            .into(),
                    ));
                }
                (Self::Quoted, _) => match memchr(b'"', bytes) {
                    Some(quote) => (Self::Closed, quote + 1),
                    None => (Self::Quoted, bytes.len()),
                },
                (Self::FieldStart | Self::Unquoted, _) => {
                    let used = 1 + memchr(b'"', &bytes[1..]).unwrap_or(bytes.len() - 1);
                    (if bytes[used - 1] == b',' { Self::FieldStart } else { Self::Unquoted }, used)
                }
            };
            self = next;
            bytes = &bytes[used..];
        }
        Ok(self)
    }
}

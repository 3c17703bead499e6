//! The declared length of a string column, which an export finds in the column's metadata.

use std::fmt;

use arrow::datatypes::Field;

const KEY: &str = "tidewater.string_length";

/// `CHAR(n)` or `VARCHAR(n)`.
#[derive(Clone, Copy, Debug)]
pub struct StringLength {
    pub characters: usize,
    pub is_padded: bool,
}

impl StringLength {
    /// Parses the type's name, as Spark writes it.
    pub fn parse(name: &str) -> Option<Self> {
        let (kind, length) = name.strip_suffix(')')?.split_once('(')?;
        let is_padded = kind.eq_ignore_ascii_case("char");
        let characters = length.trim().parse().ok()?;
        (is_padded || kind.eq_ignore_ascii_case("varchar")).then_some(Self { characters, is_padded })
    }

    pub fn of(column: &Field) -> Option<Self> {
        Self::parse(column.metadata().get(KEY)?)
    }

    pub fn apply_to(self, column: Field) -> Field {
        column.with_metadata([(KEY, self.to_string())])
    }
}

impl fmt::Display for StringLength {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}({})", if self.is_padded { "CHAR" } else { "VARCHAR" }, self.characters)
    }
}

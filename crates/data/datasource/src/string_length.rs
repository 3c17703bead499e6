//! The declared length of a string column, which an export enforces, and to which a `CHAR` is padded.

use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use tidewater_types::{CharColumn, Failure};

/// The key in a column's metadata under which Spark keeps a type that has `CHAR(n)` or `VARCHAR(n)` in it.
pub const DECLARED_TYPE: &str = "__CHAR_VARCHAR_TYPE_STRING";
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

/// Splits a type such as `struct<code:char(3),n:int>` as far as it has a `CHAR` in it, unless it cannot be parsed.
/// Returns the full name of each part, with its length if it is a `CHAR`.
pub(crate) fn declared_parts(
    name: &str,
    declared: &str,
    schema: &Schema,
    depth: usize,
) -> Option<Vec<(String, Option<usize>)>> {
    const MAX_DEPTH: usize = 64;
    let has_char = declared.replace("varchar(", "").contains("char(");
    let Some(fields) = declared.strip_prefix("struct<").filter(|_| has_char) else {
        let length = StringLength::parse(declared).filter(|it| it.is_padded);
        return Some(vec![(name.into(), length.map(|it| it.characters))]);
    };
    let mut open_brackets = 0;
    let ends_field = |character| {
        open_brackets +=
            i64::from(matches!(character, '<' | '(')) - i64::from(matches!(character, '>' | ')'));
        character == ',' && open_brackets == 0
    };
    let fields = fields.strip_suffix('>').filter(|_| depth < MAX_DEPTH)?.split(ends_field);
    let fields =
        fields.map(|it| it.split_once(':').map(|(name, declared)| (name.trim_matches('`'), declared)));
    let (mut names, types): (Vec<_>, Vec<_>) = fields.collect::<Option<_>>()?;
    // A renamed field keeps its old name in the declared type, and Spark finds it by its position.
    if let Ok(DataType::Struct(current)) = schema.field_with_name(name).map(Field::data_type) {
        let current = Vec::from_iter(current.iter().map(|field| field.name().as_str()));
        let has_moved =
            |(old, new): (&&str, &&str)| old != new && (current.contains(old) || names.contains(new));
        if current.len() == names.len() && !names.iter().zip(&current).any(has_moved) {
            names = current;
        }
    }
    let mut parts = Vec::new();
    for (own_name, declared) in names.into_iter().zip(types) {
        parts.extend(declared_parts(&format!("{name}.{own_name}"), declared, schema, depth + 1)?);
    }
    (open_brackets == 0).then_some(parts)
}

/// Pads the `CHAR` columns of a batch that a scan has returned.
pub fn pad_chars(batch: RecordBatch, chars: &[CharColumn]) -> Result<RecordBatch, Failure> {
    if chars.is_empty() {
        return Ok(batch);
    }
    let failed = |error: ArrowError| Failure::data(format!("a CHAR column cannot be padded: {error}"));
    let (schema, mut arrays, _) = batch.into_parts();
    let mut fields = schema.fields().to_vec();
    for CharColumn { name, length, .. } in chars {
        let position = schema.index_of(name).map_err(failed)?;
        let texts = cast(&arrays[position], &DataType::Utf8).map_err(failed)?;
        let texts = texts.as_string::<i32>();
        let bytes = length.saturating_mul(texts.iter().len()).saturating_add(texts.value_data().len());
        i32::try_from(bytes).map_err(|_| failed(ArrowError::OffsetOverflowError(bytes)))?;
        let pad = |text: &str| text.to_owned() + &" ".repeat(length.saturating_sub(text.chars().count()));
        arrays[position] = Arc::new(StringArray::from_iter(texts.iter().map(|text| text.map(pad))));
        fields[position] = Field::new(name, DataType::Utf8, true).into();
    }
    RecordBatch::try_new(Schema::new(fields).into(), arrays).map_err(failed)
}

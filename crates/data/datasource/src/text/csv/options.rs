//! The options of CSV files.

use arrow::datatypes::Field;
use tidewater_types::{CsvOptions, Failure, Notation, RowPolicy};

use super::unique_names;
use crate::spec::TableSpec;

/// The options that the user has stated, which the files' content is not checked against.
#[derive(Clone, Copy, Default)]
pub(in crate::text) struct StatedOptions {
    pub delimiter: bool,
    pub header: bool,
    pub quote: bool,
    pub skip: bool,
    pub totals: bool,
    pub empty_rows: Option<RowPolicy>,
    pub numbers: Option<Notation>,
}

/// Takes the CSV options from `spec`. The types in the option `columns` are added to `stated_types`.
pub(in crate::text) fn take_options(
    spec: &mut TableSpec,
    stated_types: &mut Vec<Field>,
) -> Result<(CsvOptions, StatedOptions), Failure> {
    const CHARACTER: &str = "one ASCII character, or tab";
    let character = |value: &str| match value.as_bytes() {
        b"tab" | b"\\t" => Some(b'\t'),
        &[byte] => (byte != b'\n' && byte != b'\r').then_some(byte),
        _ => None,
    };
    let optional = |value: &str| if value.is_empty() { Some(None) } else { character(value).map(Some) };
    let skips = |value: &str| ["skip", "keep"].contains(&value).then_some(value == "skip");
    let empty_rows = spec.take_parsed("empty_rows", "skip or keep", skips)?;
    let stated = StatedOptions {
        delimiter: spec.get("delimiter").is_some(),
        header: spec.get("header").is_some(),
        quote: spec.get("quote").is_some(),
        skip: spec.get("skip").is_some(),
        totals: spec.get("totals").is_some(),
        empty_rows: empty_rows.map(|skips| if skips { RowPolicy::Skip } else { RowPolicy::Keep }),
        numbers: take_notation(spec)?,
    };
    let defaults = CsvOptions::default();
    let delimiter = spec.take_parsed("delimiter", CHARACTER, character)?;
    let quote = spec.take_parsed("quote", CHARACTER, optional)?.unwrap_or(defaults.quote);
    let escape = spec.take_parsed("escape", CHARACTER, optional)?.flatten().filter(|&it| Some(it) != quote);
    let header = spec.take_parsed("header", "true or false", |value| value.parse().ok())?;
    let columns = spec.take_columns("columns")?;
    if header == Some(true) && !columns.is_empty() {
        return Err(
            spec.invalid("the option columns is for files without a header: use types to state types")
        );
    }
    if delimiter.is_some() && [quote, escape].contains(&delimiter) {
        return Err(spec.invalid("the delimiter must differ from the quote and the escape"));
    }
    let names = Vec::from_iter(columns.iter().map(|(name, _)| name.as_str()));
    let options = CsvOptions {
        delimiter: delimiter.unwrap_or(defaults.delimiter),
        quote,
        escape,
        has_header: header.unwrap_or(columns.is_empty()),
        skipped_lines: spec
            .take_parsed("skip", "a number of lines", |value| value.parse().ok())?
            .unwrap_or(0),
        totals: match spec.take_parsed("totals", "skip or keep", skips)? {
            Some(true) => RowPolicy::Skip,
            _ => RowPolicy::Keep,
        },
        column_names: unique_names(&names),
        ..defaults
    };
    let typed = options.column_names.iter().zip(columns);
    stated_types.extend(typed.filter_map(|(name, (_, data_type))| Some(Field::new(name, data_type?, true))));
    Ok((options, stated))
}

/// Either of the options `decimal` and `thousands` implies the other.
fn take_notation(spec: &mut TableSpec) -> Result<Option<Notation>, Failure> {
    const EXPECTED: &str = "a point or a comma. Spaces and apostrophes between thousands need no option";
    let mut take = |name, [point, comma]: [Notation; 2]| {
        spec.take_parsed(name, EXPECTED, |value| match value {
            "." => Some(point),
            "," => Some(comma),
            _ => None,
        })
    };
    let decimal = take("decimal", [Notation::American, Notation::European])?;
    let thousands = take("thousands", [Notation::European, Notation::American])?;
    if decimal.zip(thousands).is_some_and(|(decimal, thousands)| decimal != thousands) {
        return Err(spec.invalid("the options decimal and thousands must differ"));
    }
    Ok(decimal.or(thousands))
}

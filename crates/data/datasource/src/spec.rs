//! A table's path with its options, as in `scans.csv#delimiter=;&header=false`.
//!
//! The options are part of the path, like a URL's fragment, so that every command and every client that takes a path
//! takes them too.

use std::collections::BTreeMap;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, TimeUnit};
use percent_encoding::percent_decode_str;
use tidewater_nested::{MAX_DEPTH, list_of, map_of, struct_of};
use tidewater_s3::without_passwords;
use tidewater_types::{Failure, StatisticsPolicy};

/// A `#` starts the options only if one of these follows it, so a file's name may contain the character.
const OPTION_NAMES: [&str; 29] = [
    "catalog",
    "columns",
    "date_format",
    "decimal",
    "delimiter",
    "empty_rows",
    "escape",
    "format",
    "header",
    "lengths",
    "null",
    "overwrite",
    "partition_times",
    "partitions",
    "quote",
    "rules",
    "sample_rows",
    "schema",
    "schema_files",
    "skip",
    "snapshot",
    "statistics",
    "thousands",
    "timestamp",
    "totals",
    "types",
    "version",
    "warehouse",
    "writer_zone",
];

/// Whoever applies an option takes it out, and [`TableSpec::finish`] refuses those that are left.
#[derive(Clone, Debug, PartialEq)]
pub struct TableSpec {
    pub path: String,
    options: BTreeMap<String, String>,
}

impl TableSpec {
    pub fn parse(text: &str) -> Result<Self, Failure> {
        let starts_options = |&(at, _): &(usize, &str)| {
            text[at + 1..].split_once('=').is_some_and(|(name, _)| OPTION_NAMES.contains(&name))
        };
        let Some((at, _)) = text.match_indices('#').find(starts_options) else {
            return Ok(Self { path: text.into(), options: BTreeMap::new() });
        };
        let mut spec = Self { path: text[..at].into(), options: BTreeMap::new() };
        for option in text[at + 1..].split('&') {
            let Some((name, value)) = option.split_once('=').filter(|(name, _)| OPTION_NAMES.contains(name))
            else {
                return Err(spec.invalid(format!(
                    "\"{option}\" is not an option. Write NAME=VALUE, where NAME is one of {}",
                    OPTION_NAMES.join(", ")
                )));
            };
            let value = percent_decode_str(value).decode_utf8_lossy().into_owned();
            if spec.options.insert(name.into(), value).is_some() {
                return Err(spec.invalid(format!("the option {name} is given twice")));
            }
        }
        Ok(spec)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        debug_assert!(OPTION_NAMES.contains(&name));
        self.options.get(name).map(String::as_str)
    }

    pub fn take(&mut self, name: &str) -> Option<String> {
        debug_assert!(OPTION_NAMES.contains(&name));
        self.options.remove(name)
    }

    /// Takes an option and parses it. `expected` describes its valid values.
    pub fn take_parsed<T>(
        &mut self,
        name: &str,
        expected: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, Failure> {
        let Some(value) = self.take(name) else { return Ok(None) };
        parse(&value).map(Some).ok_or_else(|| self.invalid(format!("{name}={value} must be {expected}")))
    }

    /// Takes the option `statistics`, which applies to Parquet files and lake tables.
    pub fn take_statistics(&mut self) -> Result<StatisticsPolicy, Failure> {
        let policy = self.take_parsed("statistics", "confirm, trust or ignore", |value| match value {
            "confirm" => Some(StatisticsPolicy::Confirm),
            "trust" => Some(StatisticsPolicy::Trust),
            "ignore" => Some(StatisticsPolicy::Ignore),
            _ => None,
        })?;
        Ok(policy.unwrap_or_default())
    }

    /// Takes a list such as `zip:VARCHAR,price:DECIMAL(12,2),note`.
    pub fn take_columns(&mut self, name: &str) -> Result<Vec<(String, Option<DataType>)>, Failure> {
        let Some(list) = self.take(name) else { return Ok(Vec::new()) };
        let column = |item: &str| match item
            [..item.find('<').filter(|_| item.ends_with('>')).unwrap_or(item.len())]
            .rfind(':')
        {
            Some(colon) => Ok((item[..colon].trim().into(), Some(parse_type(&item[colon + 1..])?))),
            None => Ok((item.trim().into(), None)),
        };
        split_list(&list).map(column).collect::<Result<_, _>>().map_err(|error: String| self.invalid(error))
    }

    /// Takes such a list in which every column has a type.
    pub fn take_fields(&mut self, option: &str) -> Result<Vec<Field>, Failure> {
        let columns = self.take_columns(option)?;
        let field = |(name, data_type): (String, Option<DataType>)| match data_type {
            Some(data_type) => Ok(Field::new(name, data_type, true)),
            None => {
                Err(self
                    .invalid(format!("the option {option} must give \"{name}\" a type, as in {name}:BIGINT")))
            }
        };
        columns.into_iter().map(field).collect()
    }

    /// Refuses the options that nothing has taken. `kind` says what the table turned out to be.
    pub fn finish(&self, kind: &str) -> Result<(), Failure> {
        match self.options.keys().next() {
            Some(name) => Err(self.invalid(format!("the option {name} does not apply to {kind}"))),
            None => Ok(()),
        }
    }

    pub fn invalid(&self, message: impl AsRef<str>) -> Failure {
        Failure::invalid(without_passwords(&format!("{}: {}", self.path, message.as_ref())))
    }
}

/// Splits at the commas outside the brackets of types.
fn split_list(list: &str) -> impl Iterator<Item = &str> {
    let mut depth = 0usize;
    let mut word = String::new();
    list.split(move |character: char| {
        match character {
            '(' => depth += 1,
            '<' if ["ARRAY", "MAP", "STRUCT"].iter().any(|kind| word.ends_with(kind)) => depth += 1,
            ')' | '>' => depth = depth.saturating_sub(1),
            _ => word.push(character.to_ascii_uppercase()),
        }
        character == ',' && depth == 0
    })
}

/// Parses `ARRAY<INT>`, `MAP<STRING, INT>` or `STRUCT<id: INT>`.
fn parse_nested_type(name: &str) -> Option<DataType> {
    let (kind, parts) = name.trim().strip_suffix('>')?.split_once('<')?;
    let mut depths = name.chars().scan(0, |depth, character| {
        *depth += isize::from(character == '<') - isize::from(character == '>');
        Some(*depth)
    });
    let field = |part: &&str| {
        part.split_once(':').and_then(|(name, it)| Some((name.trim().to_owned(), parse_type(it).ok()?)))
    };
    match (kind.to_uppercase().as_str(), &Vec::from_iter(split_list(parts))[..]) {
        _ if depths.any(|depth| depth > MAX_DEPTH as isize) => None,
        ("ARRAY", [element]) => parse_type(element).ok().map(list_of),
        ("MAP", [key, value]) => Some(map_of(parse_type(key).ok()?, parse_type(value).ok()?)),
        ("STRUCT", fields) => fields.iter().map(field).collect::<Option<Vec<_>>>().map(struct_of),
        _ => None,
    }
}

/// Parses a type by its name in DuckDB's or Spark's SQL. TIMESTAMP has no time zone.
pub(crate) fn parse_type(name: &str) -> Result<DataType, String> {
    let normalized = name.to_uppercase().replace(' ', "");
    Ok(match normalized.as_str() {
        "BOOLEAN" | "BOOL" => DataType::Boolean,
        "TINYINT" | "BYTE" => DataType::Int8,
        "SMALLINT" | "SHORT" => DataType::Int16,
        "INT" | "INTEGER" => DataType::Int32,
        "BIGINT" | "LONG" => DataType::Int64,
        "FLOAT" | "REAL" => DataType::Float32,
        "DOUBLE" => DataType::Float64,
        "VARCHAR" | "STRING" | "TEXT" => DataType::Utf8,
        "BINARY" | "BLOB" => DataType::Binary,
        "DATE" => DataType::Date32,
        "TIME" => DataType::Time64(TimeUnit::Microsecond),
        "TIMESTAMP" | "TIMESTAMP_NTZ" => DataType::Timestamp(TimeUnit::Microsecond, None),
        "TIMESTAMP_NS" => DataType::Timestamp(TimeUnit::Nanosecond, None),
        "TIMESTAMPTZ" | "TIMESTAMP_LTZ" => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        other => parse_decimal_type(other).or_else(|| parse_nested_type(name)).ok_or_else(|| {
            format!(
                "\"{name}\" is not a type such as BIGINT, DOUBLE, DECIMAL(12,2), VARCHAR, DATE or TIMESTAMP"
            )
        })?,
    })
}

fn parse_decimal_type(name: &str) -> Option<DataType> {
    let arguments = name.strip_prefix("DECIMAL(")?.strip_suffix(')')?;
    let (precision, scale) = arguments.split_once(',').unwrap_or((arguments, "0"));
    let precision =
        precision.parse().ok().filter(|digits| (1..=DECIMAL128_MAX_PRECISION).contains(digits))?;
    let scale = scale.parse::<u8>().ok().filter(|&scale| scale <= precision)?;
    Some(DataType::Decimal128(precision, scale as i8))
}

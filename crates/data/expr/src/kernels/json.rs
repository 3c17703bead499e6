//! The kernels of JSON text. Spark's give NULL for a text that is not JSON, and DuckDB's fail.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array, ListBuilder, StringArray, StringBuilder};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType;
use arrow::util::display::FormatOptions;
use datafusion_common::{Result, exec_datafusion_err};
use tidewater_nested::json::{
    JsonReader, JsonWriter, Misfit, RawValue, elements, members, members_in, text_of,
};
use tidewater_nested::list_of;

use super::Kernel;
use super::json_text::{Dialect, NON_FINITE, as_in_spark, as_standard, canonical, units_of, word_of};
use super::operands::Texts;
use crate::{Engine, budget, casts};

/// These take a text and a [`Path`].
pub const GET_OBJECT: Kernel = Kernel::of_rows(
    "get_json_object",
    2,
    |_| DataType::Utf8,
    |it, rows| extract(it, rows, Engine::Spark, content),
);
pub const EXTRACT_STRING: Kernel = Kernel::of_rows(
    "json_extract_string",
    2,
    |_| DataType::Utf8,
    |it, rows| extract(it, rows, Engine::DuckDb, content),
);
pub const EXTRACT: Kernel = Kernel::of_rows(
    "json_extract",
    2,
    |_| DataType::Utf8,
    |it, rows| extract(it, rows, Engine::DuckDb, |value, engine| Some(canonical(value.get(), engine))),
);
const ARRAY_LENGTH: Kernel = Kernel::of_rows(
    "json_array_length",
    1,
    |_| DataType::Int32,
    |it, rows| array_length(it, rows, Dialect::OtherSpark),
);
const OBJECT_KEYS: Kernel = Kernel::of_rows(
    "json_object_keys",
    1,
    |_| list_of(DataType::Utf8),
    |it, rows| object_keys(it, rows, Dialect::OtherSpark),
);
const VALID: Kernel = Kernel::of_rows("json_valid", 1, |_| DataType::Boolean, is_valid);
/// It takes a text, and a NULL of the result's type.
pub const FROM_JSON: Kernel = Kernel::of_rows(
    "from_json",
    2,
    |operands| operands[1].clone(),
    |it, rows| from_json(it, rows, Dialect::FromJson),
);
pub const TO_JSON: Kernel = Kernel::of_arrays("to_json", 1, |_| DataType::Utf8, to_json);

/// Those of the Spark dialect, whose names start with `spark.`, also lose what Spark's parser loses: digits, and a document with NaN.
pub(crate) const ALL: &[Kernel] = &[
    GET_OBJECT,
    EXTRACT_STRING,
    EXTRACT,
    ARRAY_LENGTH,
    OBJECT_KEYS,
    VALID,
    FROM_JSON,
    TO_JSON,
    Kernel::of_rows("spark.get_json_object", 2, |_| DataType::Utf8, extract_as_spark),
    Kernel::of_rows(
        "spark.json_array_length",
        1,
        |_| DataType::Int32,
        |it, rows| array_length(it, rows, Dialect::SparkPath),
    ),
    Kernel::of_rows(
        "spark.json_object_keys",
        1,
        |_| list_of(DataType::Utf8),
        |it, rows| object_keys(it, rows, Dialect::SparkPath),
    ),
    Kernel::of_rows(
        "spark.from_json",
        2,
        |operands| operands[1].clone(),
        |it, rows| from_json(it, rows, Dialect::SparkFromJson),
    ),
];

/// A path such as `$.stops[0]['zip code']`.
pub struct Path<'a>(Vec<Step<'a>>);

enum Step<'a> {
    Key(&'a str),
    Index(usize),
}

impl<'a> Path<'a> {
    /// For DuckDB, a plain word is one key.
    pub fn parse(text: &'a str, engine: Engine) -> Result<Self> {
        if engine == Engine::DuckDb && !text.is_empty() && !text.starts_with(['$', '/']) {
            return Ok(Self(vec![Step::Key(text)]));
        }
        Self::steps(text).map(Self).ok_or_else(|| {
            exec_datafusion_err!(
                "'{text:.100}' is not a JSON path such as '$.stops[0].city'. For a wildcard, use from_json"
            )
        })
    }

    fn steps(text: &'a str) -> Option<Vec<Step<'a>>> {
        let mut rest = text.strip_prefix('$')?;
        let mut steps = Vec::new();
        while !rest.is_empty() {
            let between = |start: &str, end: &str| rest.strip_prefix(start)?.split_once(end);
            let (step, after) =
                if let Some((key, after)) = between("['", "']").or_else(|| between(".\"", "\"")) {
                    (Step::Key(key), after)
                } else if let Some((index, after)) = between("[", "]") {
                    (Step::Index(index.parse().ok()?), after)
                } else {
                    let rest = rest.strip_prefix('.')?;
                    let (key, after) = rest.split_at(rest.find(['.', '[']).unwrap_or(rest.len()));
                    (Step::Key(Some(key).filter(|key| !key.is_empty() && !key.starts_with('*'))?), after)
                };
            steps.push(step);
            rest = after;
        }
        Some(steps)
    }

    fn find<'v>(&self, document: &'v str) -> serde_json::Result<Option<&'v RawValue>> {
        let member = |members: Vec<(&RawValue, &'v RawValue)>, key: &str| {
            let is_it = |name| text_of(name).is_ok_and(|name| name.as_deref() == Some(key));
            members.into_iter().find_map(|(name, value)| is_it(name).then_some(value))
        };
        // The usual document is checked and divided in one pass.
        let (start, steps) = match &self.0[..] {
            [Step::Key(key), rest @ ..] if let Some(members) = members_in(document) => {
                (member(members, key), rest)
            }
            steps => (Some(serde_json::from_str(document)?), steps),
        };
        Ok(start.and_then(|start| {
            steps.iter().try_fold(start, |value, step| match *step {
                Step::Index(index) => elements(value)?.get(index).copied(),
                Step::Key(key) => member(members(value)?, key),
            })
        }))
    }
}

/// Spark tries each copy of a repeated key in turn, and passes over one that is null.
fn follow_as_spark<'v>(value: &'v RawValue, steps: &[Step]) -> Option<&'v RawValue> {
    match steps {
        [] => Some(value),
        [Step::Index(index), rest @ ..] => follow_as_spark(elements(value)?.get(*index)?, rest),
        [Step::Key(key), rest @ ..] => follow_member(members(value)?, key, rest),
    }
}

fn follow_member<'v>(
    members: Vec<(&RawValue, &'v RawValue)>,
    key: &str,
    rest: &[Step],
) -> Option<&'v RawValue> {
    let is_it = |name| text_of(name).is_ok_and(|name| name.as_deref() == Some(key));
    let mut copies = members.into_iter().filter(|(name, value)| is_it(name) && value.get() != "null");
    copies.find_map(|(_, value)| follow_as_spark(value, rest))
}

/// A string without its quotes, in which half of a pair is `?`, or any other value as Spark writes it.
fn content_in_spark(value: &RawValue) -> Cow<'_, str> {
    match text_of(value) {
        _ if !value.get().starts_with('"') => as_in_spark(value.get()).into(),
        Ok(Some(text)) => text,
        _ => char::decode_utf16(units_of(value.get())).map(|it| it.unwrap_or('?')).collect(),
    }
}

fn extract_as_spark(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let [documents, paths] = [Texts::of(&operands[0])?, Texts::of(&operands[1])?];
    let mut results = StringBuilder::with_capacity(rows, 0);
    let mut last = ("$", Path(Vec::new()));
    for row in 0..rows {
        let Some((document, path)) = documents.at(row).zip(paths.at(row)) else {
            results.append_null();
            continue;
        };
        if last.0 != path {
            last = (path, Path::parse(path, Engine::Spark)?);
        }
        let standard;
        let found = match &last.1.0[..] {
            [Step::Key(key), rest @ ..] if let Some(members) = members_in(document) => {
                follow_member(members, key, rest)
            }
            steps => {
                standard = checked(document, Dialect::SparkPath);
                standard.as_deref().and_then(parse).and_then(|value| follow_as_spark(value, steps))
            }
        };
        results.append_option(found.map(content_in_spark));
    }
    Ok(Arc::new(results.finish()))
}

fn parse(text: &str) -> Option<&RawValue> {
    serde_json::from_str(text).ok()
}

/// The text in standard JSON, unless it is not even of this dialect.
fn checked(text: &str, dialect: Dialect) -> Option<Cow<'_, str>> {
    parse(text)
        .map(|_| text.into())
        .or_else(|| Some(as_standard(text, dialect).into()).filter(|it: &Cow<str>| parse(it).is_some()))
}

/// A string without its quotes, or `None` for null.
fn content(value: &RawValue, engine: Engine) -> Option<Cow<'_, str>> {
    if value.get().starts_with(['"', 'n']) {
        text_of(value).ok()?
    } else {
        Some(canonical(value.get(), engine))
    }
}

fn extract(
    operands: &[ArrayRef],
    rows: usize,
    engine: Engine,
    text: fn(&RawValue, Engine) -> Option<Cow<str>>,
) -> Result<ArrayRef> {
    let [documents, paths] = [Texts::of(&operands[0])?, Texts::of(&operands[1])?];
    let mut results = StringBuilder::with_capacity(rows, 0);
    let mut last = ("$", Path(Vec::new()));
    for row in 0..rows {
        let Some((document, path)) = documents.at(row).zip(paths.at(row)) else {
            results.append_null();
            continue;
        };
        if last.0 != path {
            last = (path, Path::parse(path, engine)?);
        }
        let standard;
        let mut found = last.1.find(document);
        if found.is_err() {
            standard = as_standard(
                document,
                if engine == Engine::DuckDb { Dialect::DuckDb } else { Dialect::OtherSpark },
            );
            found = last.1.find(&standard).or(found);
        }
        let found = match found {
            Err(error) if engine == Engine::DuckDb => {
                return Err(exec_datafusion_err!("'{document:.100}' is not JSON: {error}"));
            }
            found => found.ok().flatten(),
        };
        results.append_option(found.and_then(|value| text(value, engine)));
    }
    Ok(Arc::new(results.finish()))
}

fn array_length(operands: &[ArrayRef], rows: usize, dialect: Dialect) -> Result<ArrayRef> {
    let texts = Texts::of(&operands[0])?;
    let length = |row| Some(elements(parse(&checked(texts.at(row)?, dialect)?)?)?.len() as i32);
    Ok(Arc::new(Int32Array::from_iter((0..rows).map(length))))
}

fn object_keys(operands: &[ArrayRef], rows: usize, dialect: Dialect) -> Result<ArrayRef> {
    let texts = Texts::of(&operands[0])?;
    let keys = |row| {
        let text = checked(texts.at(row)?, dialect)?;
        let keys = members(parse(&text)?)?
            .into_iter()
            .map(|(key, _)| content(key, Engine::Spark).map(Cow::into_owned));
        Some(Vec::from_iter(keys))
    };
    let mut results = ListBuilder::with_capacity(StringBuilder::new(), rows);
    results.extend((0..rows).map(keys));
    Ok(Arc::new(results.finish()))
}

fn is_valid(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let texts = Texts::of(&operands[0])?;
    Ok(Arc::new(BooleanArray::from_iter(
        (0..rows).map(|row| texts.at(row).map(|text| checked(text, Dialect::DuckDb).is_some())),
    )))
}

/// A part that does not fit its type is NULL, and so is an array or a map that has such a part.
fn from_json(operands: &[ArrayRef], rows: usize, dialect: Dialect) -> Result<ArrayRef> {
    let is_spark = dialect == Dialect::SparkFromJson;
    let texts = Texts::of(&operands[0])?;
    let texts = Vec::from_iter(
        (0..rows).map(|row| texts.at(row).map(|text| checked(text, dialect).unwrap_or(text.into()))),
    );
    let data_type = operands[1].data_type();
    // As in Spark, one object is an array of one struct.
    let takes_structs =
        matches!(data_type, DataType::List(it) if matches!(it.data_type(), DataType::Struct(_)));
    let texts = Vec::from_iter(texts.into_iter().map(|text| match text {
        Some(object) if takes_structs && object.trim_ascii().starts_with('{') => {
            Some(format!("[{object}]").into())
        }
        other => other,
    }));
    let leaf = |values: &[Option<&RawValue>], to: &DataType| {
        let fits = |value: &&RawValue| match value.get().as_bytes()[0] {
            _ if *to == DataType::Utf8 => true,
            b'"' => {
                to.is_temporal()
                    || to.is_decimal()
                    || to.is_floating() && NON_FINITE.contains(&value.get().trim_matches('"'))
            }
            b't' | b'f' => *to == DataType::Boolean,
            _ => to.is_numeric(),
        };
        let texts = StringArray::from_iter(values.iter().map(|&value| match (to, value?.get().parse()) {
            (DataType::Timestamp(_, Some(_)), Ok(seconds)) => {
                Some(chrono::DateTime::from_timestamp(seconds, 0)?.to_rfc3339().into())
            }
            (DataType::Utf8, _) if is_spark => Some(content_in_spark(value?)),
            _ if is_spark && let Some(word) = word_of(value?.get()) => {
                to.is_floating().then_some(word.into())
            }
            (DataType::Float32 | DataType::Float64, Ok(0)) if is_spark => Some("0".into()),
            (DataType::Utf8, _) => content(value?, Engine::Spark),
            (DataType::Decimal128(..), _) => {
                Some(text_of(value.filter(fits)?).ok()??.replace(',', "").into())
            }
            _ => text_of(value.filter(fits)?).ok()?,
        }));
        casts::apply(&(Arc::new(texts) as ArrayRef), to, false).map_err(|_| Misfit(0))
    };
    // Spark gives a struct of NULLs for any text but a blank one.
    let value = |row: usize| match texts[row].as_deref()?.trim_ascii() {
        text if matches!(data_type, DataType::Struct(_)) && !text.is_empty() => {
            parse(text).filter(|_| text.starts_with('{')).or_else(|| parse("{}"))
        }
        text => parse(text),
    };
    let exhausted = Cell::new(None);
    let reserve = |bytes| {
        budget::reserve(bytes).map_err(|error| {
            exhausted.set(Some(error));
            Misfit(0)
        })
    };
    let reader = JsonReader {
        leaf: &leaf,
        is_strict: false,
        ignores_case: false,
        means_null: &|_| true,
        reserve: &reserve,
    };
    let read = reader.read((0..rows).map(value).collect(), data_type);
    read.map_err(|_| {
        exhausted.take().unwrap_or_else(|| exec_datafusion_err!("JSON cannot be read as {data_type}"))
    })
}

fn to_json(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let format_options = FormatOptions::new()
        .with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.3f"))
        .with_timestamp_tz_format(Some("%Y-%m-%dT%H:%M:%S%.3f%:z"));
    let options = CastOptions { safe: false, format_options };
    let leaf = |values: &ArrayRef| {
        if !matches!(values.data_type(), DataType::Timestamp(..)) {
            return Ok(casts::apply(values, &DataType::Utf8, true)?.as_string().clone());
        }
        let texts = cast_with_options(&crate::guards::check_zoned_range(values)?, &DataType::Utf8, &options)?;
        Ok(texts.as_string::<i32>().iter().map(|text| Some(text?.replace("+00:00", "Z"))).collect())
    };
    Ok(Arc::new(JsonWriter { leaf: &leaf, omits_null_fields: true }.write(&operands[0])?))
}

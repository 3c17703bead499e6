//! Turns the fields of one column into an array, a batch at a time.

use std::cell::RefCell;

use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder};
use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use tidewater_fileio::{Result, ScanError};
use tidewater_nested::json::{JsonReader, Misfit, RawValue, text_of};
use tidewater_parquet::parts::parts;
use tidewater_types::{Assumption, InputFormat, Notation, ReadOptions, ValueOptions};

use super::evidence::abbreviated;
use super::notation::{is_missing, number, standardize};
use super::{spellings, types, values};

pub(super) struct ColumnParser {
    pub field: FieldRef,
    is_stated: bool,
    /// Whether it is the key of a map, which is never NULL.
    is_key: bool,
    pub is_lenient: bool,
    /// Whether a column of text stores its printed values, which must then be the fields themselves.
    pub must_print_as_written: bool,
    /// JSON has a null of its own, so only the option `null` makes one of its strings NULL.
    is_json: bool,
    notation: Notation,
    assumptions: Vec<Assumption>,
    zone: Option<Tz>,
    /// One for each leaf of a nested column, in their order.
    leaves: Vec<Self>,
    null_bytes: usize,
    element_bytes: usize,
}

/// What a NULL of this type takes.
fn null_bytes(data_type: &DataType) -> usize {
    match data_type {
        DataType::Struct(fields) => fields.iter().map(|field| null_bytes(field.data_type())).sum(),
        _ => data_type.primitive_width().unwrap_or(size_of::<i32>()),
    }
}

/// What a NULL takes in the widest of the lists and maps within this type.
fn element_bytes(data_type: &DataType) -> usize {
    let is_struct = matches!(data_type, DataType::Struct(_));
    let of_child = |child: &FieldRef| match child.data_type() {
        element @ DataType::Struct(_) if !is_struct => null_bytes(element).max(element_bytes(element)),
        other => element_bytes(other),
    };
    tidewater_nested::children(data_type).iter().map(of_child).max().unwrap_or(0)
}

impl ColumnParser {
    pub fn new(field: &FieldRef, options: &ReadOptions) -> Result<Self> {
        let notations = &options.values.notations;
        let notation = options.find_column(notations.iter().map(|it| it.0.as_str()), field.name());
        let is_instant = matches!(field.data_type(), DataType::Timestamp(_, Some(_)));
        let is_stated = options.stated_columns.contains(field.name());
        let all_parts = parts(field.name(), field.data_type());
        let leaf = |(path, data_type): (String, &DataType)| {
            let is_map =
                |parent| all_parts.iter().any(|it| it.0 == parent && matches!(it.1, DataType::Map(..)));
            let is_key = path.strip_suffix(".key").is_some_and(is_map);
            let leaf = Self::new(&Field::new(path, data_type.clone(), true).into(), options)?;
            Ok(Self { is_stated: is_stated || leaf.is_stated, is_key, ..leaf })
        };
        let leaves = all_parts.clone().into_iter().skip(1).filter(|it| !it.1.is_nested());
        let parse =
            |zone: &String| zone.parse().map_err(|_| ScanError::Unsupported(format!("the time zone {zone}")));
        Ok(Self {
            field: field.clone(),
            is_stated,
            is_key: false,
            is_json: false,
            null_bytes: null_bytes(field.data_type()),
            element_bytes: element_bytes(field.data_type()),
            is_lenient: options.is_lenient(field.name()),
            must_print_as_written: !field.data_type().is_string()
                && options.must_print_as_written(field.name()),
            notation: notation.map_or(Notation::Standard, |position| notations[position].1),
            assumptions: options
                .values
                .assumptions
                .iter()
                .filter(|it| it.0 == *field.name())
                .map(|it| it.1.clone())
                .collect(),
            leaves: leaves.map(leaf).collect::<Result<_>>()?,
            zone: options.values.time_zone.as_ref().filter(|_| is_instant).map(parse).transpose()?,
        })
    }

    pub fn in_format(self, format: InputFormat) -> Self {
        let leaves = self.leaves.into_iter().map(|leaf| leaf.in_format(format)).collect();
        Self { is_json: format == InputFormat::Json, leaves, ..self }
    }

    /// Whether inference has found only arrays or objects in it. A later string such as `"[2]"` or `"null"` is then neither.
    pub fn takes_no_strings(&self) -> bool {
        self.is_json && !self.is_stated && !self.is_lenient && self.field.data_type().is_nested()
    }

    /// About what a field takes once it is parsed. A struct has all its fields, however few of them the text names.
    pub fn parsed_bytes(&self, field: &[u8]) -> usize {
        let objects =
            if self.element_bytes > 0 { field.iter().filter(|&&byte| byte == b'{').count() } else { 0 };
        field.len() + self.null_bytes.max(size_of::<i64>()) + objects * self.element_bytes
    }

    /// The error is the first row whose field does not parse.
    pub fn parse(&self, fields: &BinaryArray, options: &ValueOptions) -> Result<ArrayRef, usize> {
        if !self.assumptions.is_empty()
            && let Some(row) =
                fields.iter().position(|it| it.is_some_and(|it| self.has_other_separator(it, options)))
        {
            return Err(row);
        }
        let parsed = self.parse_all(fields, options);
        if let Some(row) = parsed.as_ref().ok().and_then(|values| self.first_reprinted(fields, values)) {
            return Err(row);
        } else if parsed.is_ok() || !self.is_lenient {
            return parsed;
        }
        let fits = |row| self.parse_all(&BinaryArray::from_iter_values([fields.value(row)]), options).is_ok();
        let fitting = fields.iter().enumerate().map(|(row, field)| field.filter(|_| fits(row)));
        self.parse_all(&fitting.collect(), options)
    }

    /// The first row whose value must print as its field is written, and does not. A marker of NULL is such a field.
    fn first_reprinted(&self, fields: &BinaryArray, values: &ArrayRef) -> Option<usize> {
        if !self.must_print_as_written || self.is_lenient {
            return None;
        }
        let Ok(printed) = arrow::compute::cast(values, &DataType::Utf8) else {
            return fields.iter().position(|field| field.is_some());
        };
        fields
            .iter()
            .zip(printed.as_string::<i32>())
            .position(|(field, text)| field != text.map(str::as_bytes))
    }

    /// A batch in the standard form is not rewritten.
    fn parse_all(&self, fields: &BinaryArray, options: &ValueOptions) -> Result<ArrayRef, usize> {
        if matches!(self.field.data_type(), DataType::Utf8 | DataType::Binary | DataType::Null) {
            return self.parse_standard(fields.clone());
        }
        if self.field.data_type().is_nested() {
            return self.parse_nested(fields, options);
        }
        if self.doubts_standard_forms()
            && let Some(row) =
                fields.iter().position(|it| it.is_some_and(|it| self.doubt_about_form(it).is_some()))
        {
            return Err(row);
        }
        // These give another meaning to some standard forms, as to `1.200`, to `2027-01-02` under `%Y-%d-%m`, or to ` -999`.
        let must_rewrite = self.notation == Notation::European
            || (options.date_format.is_some() && self.field.data_type().is_temporal())
            || options
                .null
                .as_ref()
                .is_some_and(|null| fields.iter().flatten().any(|it| it.trim_ascii() == null.as_bytes()));
        if !must_rewrite && let Ok(values) = self.parse_standard(fields.clone()) {
            return Ok(values);
        }
        let mut standard = BinaryBuilder::with_capacity(fields.len(), fields.value_data().len());
        for (row, field) in fields.iter().enumerate() {
            let text = str::from_utf8(field.unwrap_or_default()).map_err(|_| row)?.trim_ascii();
            if is_missing(text, options) {
                if self.is_json && field.is_some() && options.null.as_deref() != Some(text) {
                    return Err(row);
                }
                standard.append_null();
            } else {
                let rewritten = standardize(text, self.notation, options.date_format.as_deref());
                let rewritten =
                    rewritten.filter(|it| self.doubt_about_rewriting(text, it, options).is_none());
                standard.append_value(rewritten.ok_or(row)?.as_bytes());
            }
        }
        self.parse_standard(standard.finish())
    }

    /// This holds for the column's text as well as for its values.
    fn has_other_separator(&self, field: &[u8], options: &ValueOptions) -> bool {
        let differs = |sampled| values::time_separator(field).is_some_and(|own| own != sampled);
        self.assumptions
            .iter()
            .any(|it| matches!(*it, Assumption::TimeSeparator(sampled) if differs(sampled)))
            && !str::from_utf8(field).is_ok_and(|it| is_missing(it.trim_ascii(), options))
    }

    fn doubts_standard_forms(&self) -> bool {
        self.assumptions
            .iter()
            .any(|it| matches!(it, Assumption::NoAmbiguousPoint | Assumption::OnlySpellings { .. }))
            || !self.is_stated && matches!(self.field.data_type(), DataType::Timestamp(_, Some(_)))
    }

    /// What is wrong with a field that fits the type, but that inference would not have accepted in the sample.
    fn doubt_about_form(&self, field: &[u8]) -> Option<&'static str> {
        let text = str::from_utf8(field).ok().filter(|_| self.doubts_standard_forms())?.trim_ascii();
        if self.assumptions.contains(&Assumption::NoOffset) && values::has_other_zone(text) {
            return Some(
                "is not in UTC as the first rows are, and the query cuts out its day as text. Give the option types",
            );
        }
        if self.field.data_type().is_temporal() {
            return values::may_be_period(text)
                .then_some("may be a period, and not an instant. Give the option types");
        }
        if let Some(Assumption::OnlySpellings { known, min_places }) = self.assumptions.first() {
            return spellings::Fractions::is_respelled(text, known, *min_places).then_some(
                "has more or fewer last zeros than the first rows, so the column may hold versions such as 1.1 and 1.10. Give the option types",
            );
        }
        (text.contains('.') && number(text, Notation::European).is_some()).then_some(
            "has a point that may mark thousands or a fraction. Give PATH#decimal=, or PATH#decimal=.",
        )
    }

    /// Like [`Self::doubt_about_form`], for a field that is not in the standard form.
    fn doubt_about_rewriting(
        &self,
        text: &str,
        rewritten: &str,
        options: &ValueOptions,
    ) -> Option<&'static str> {
        if text == rewritten || self.is_stated {
            None
        } else if self.assumptions.contains(&Assumption::NotRewritten) && !self.reads_alike(text, rewritten) {
            Some(
                "is written otherwise than the first rows, and the query uses it as text. Give the option types",
            )
        } else {
            (options.date_format.is_none() && spellings::is_unlikely(rewritten))
                .then_some("has an unlikely year for a date. Give the option types or date_format")
        }
    }

    /// A batch with a marker of NULL is rewritten whole, which also changes standard fields, such as a time with a `T`.
    fn reads_alike(&self, text: &str, rewritten: &str) -> bool {
        let values = self.parse_standard(BinaryArray::from_iter_values([text, rewritten]));
        values.is_ok_and(|it| *it.slice(0, 1) == *it.slice(1, 1))
    }

    fn parse_standard(&self, fields: BinaryArray) -> Result<ArrayRef, usize> {
        let data_type = self.field.data_type();
        match self.is_stated && (self.zone.is_none() || !data_type.is_temporal()) {
            true => types::parse_stated(fields, data_type),
            false => types::parse(fields, data_type, self.zone),
        }
    }

    /// The fields are JSON, in a file of any format.
    fn parse_nested(&self, fields: &BinaryArray, options: &ValueOptions) -> Result<ArrayRef, usize> {
        let parsers = RefCell::new(self.leaves.iter());
        let leaf = |values: &[Option<&RawValue>], _: &DataType| {
            let parser = parsers.borrow_mut().next().expect("each leaf is read once");
            let null = options.null.as_deref().filter(|_| !parser.is_key);
            let mut texts = BinaryBuilder::with_capacity(values.len(), 0);
            for (row, value) in values.iter().enumerate() {
                let text = value.map_or(Ok(None), text_of).map_err(|_| Misfit(row))?;
                if let Some((value, text)) = value.zip(text.as_deref()).filter(|_| options.follows_spark)
                    && !super::spark::is_read_alike(
                        text.as_bytes(),
                        Some(super::json::syntax_of(value)),
                        parser.field.data_type(),
                    )
                {
                    return Err(Misfit(row));
                }
                texts.append_option(text.as_deref().filter(|text| null != Some(text)));
            }
            parser.parse(&texts.finish(), options).map_err(Misfit)
        };
        let means_null = |text: &str| match self.is_json && !options.follows_spark {
            true => options.null.as_deref() == Some(text.trim_ascii()),
            false => is_missing(text.trim_ascii(), options),
        };
        let values = fields
            .iter()
            .map(|field| field.filter(|it| !str::from_utf8(it).is_ok_and(means_null)))
            .enumerate()
            .map(|(row, field)| field.map(serde_json::from_slice).transpose().map_err(|_| row));
        let reader = JsonReader {
            leaf: &leaf,
            is_strict: true,
            ignores_case: !options.follows_spark,
            means_null: &means_null,
            reserve: &|_| Ok(()),
        };
        reader.read(values.collect::<Result<_, _>>()?, self.field.data_type()).map_err(|Misfit(row)| row)
    }

    /// Says why this field does not parse, and what to do.
    pub fn refuse(&self, field: &[u8], options: &ValueOptions) -> ScanError {
        let name = self.field.name();
        let data_type = self.field.data_type();
        let text = String::from_utf8_lossy(field);
        let standard = standardize(text.trim_ascii(), self.notation, None).unwrap_or_default();
        let fits_in_utc =
            || types::parse(BinaryArray::from_iter_values([&*standard]), data_type, None).is_ok();
        let rewritten = standardize(text.trim_ascii(), self.notation, options.date_format.as_deref());
        let doubt = rewritten.and_then(|it| self.doubt_about_rewriting(text.trim_ascii(), &it, options));
        let doubt = doubt.or(self.doubt_about_form(field));
        let problem = match (types::lossless_type(standard.as_bytes()), self.zone) {
            _ if self.has_other_separator(field, options) => format!(
                "separates its date and its time otherwise than the first rows, and the query uses it as text. Cast it to \
                 STRING, or give PATH#types={name}:VARCHAR to read it as it is written"
            ),
            _ if self.must_print_as_written
                && self.parse_all(&BinaryArray::from_iter_values([field]), options).is_ok() =>
            {
                format!(
                    "would not be stored in a column of text as it is written, since the first rows gave its column the type \
                     {data_type}. To read it as it is written, give PATH#types={name}:VARCHAR, or else state its type there"
                )
            }
            _ if *data_type == DataType::Utf8 => "is not text in UTF-8".into(),
            _ if self.is_json && is_missing(text.trim_ascii(), options) => format!(
                "is a string among values of type {data_type}. If it means NULL, give PATH#null={}. To read the column \
                 as text, give PATH#types={name}:VARCHAR",
                text.trim_ascii()
            ),
            _ if let Some(doubt) = doubt => doubt.into(),
            _ if data_type.is_nested() && !self.is_stated => format!(
                "does not fit the type {data_type}, which the first rows gave the column. Give PATH#sample_rows=all to infer \
                 the types from every row, or PATH#types={name}:VARCHAR to read it as JSON text"
            ),
            (_, Some(zone)) if !data_type.is_nested() && fits_in_utc() => {
                format!("has no offset, and is skipped when the clocks change in {zone}. Give it an offset")
            }
            _ if self.is_stated => format!("is not a value of the stated type, {data_type}"),
            (None, _) => format!(
                "is a number that neither DOUBLE nor a DECIMAL of 38 digits holds exactly. State the column's type, \
                 as in PATH#types={name}:VARCHAR"
            ),
            (Some(own_type), _) => format!(
                "is not a value of type {data_type}, which the first rows gave the column, or would change if it \
                 were read as one. Correct it, or give PATH#sample_rows=all to infer the types from every row, or \
                 state a type that holds it, as in PATH#types={name}:{}",
                wider_type(data_type, &own_type)
            ),
        };
        ScanError::InvalidData(format!("{:?} {problem}", abbreviated(&text))).in_column(name)
    }
}

/// The name of a type for a column's values and one more, which keeps numbers and dates what they are.
fn wider_type(column: &DataType, value: &DataType) -> String {
    match (column, value) {
        (DataType::Decimal128(..), DataType::Float64) => "DECIMAL(38,SCALE)".into(),
        (_, DataType::Decimal128(_, scale)) if column.is_numeric() => format!("DECIMAL(38,{scale})"),
        _ if column.is_numeric() && value.is_numeric() => "DOUBLE".into(),
        (DataType::Date32 | DataType::Timestamp(..), DataType::Timestamp(unit, zone)) => match (unit, zone) {
            (_, Some(_)) => "TIMESTAMPTZ".into(),
            (TimeUnit::Nanosecond, None) => "TIMESTAMP_NS".into(),
            _ => "TIMESTAMP".into(),
        },
        _ => "VARCHAR".into(),
    }
}

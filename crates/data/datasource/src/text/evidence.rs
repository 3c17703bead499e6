//! What the sampled values of a column show: which types hold them in each notation, and what they look like.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use tidewater_types::{NULL_MARKERS, Notation, ValueOptions};

use super::json::nested::NestedEvidence;
use super::notation::{is_missing, standardize};
use super::shape::Shape;
use super::spellings::{Fractions, Spellings};
use super::types::TypeEvidence;
use super::values;
use crate::merge::ColumnType;

const NOTATIONS: [Notation; 3] = [Notation::Standard, Notation::American, Notation::European];

pub(super) const MIN_ROWS_PER_FILE: usize = 256;

/// How much of a file is observed, and how its fields are read.
#[derive(Clone, Default)]
pub(super) struct Sampling {
    /// Every column is observed in this many rows.
    pub rows: usize,
    /// Up to this offset, later rows are observed too, in the columns whose types may still change.
    pub bytes: u64,
    pub options: ValueOptions,
}

impl Sampling {
    pub fn covers(&self, row: usize, offset: u64) -> bool {
        row < self.rows || offset <= self.bytes
    }
}

/// What the file's syntax says about a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Syntax {
    Bare,
    JsonString,
    /// A JSON array or object.
    JsonContainer,
}

/// A value for a message to quote.
#[derive(Clone)]
pub(super) struct Example {
    pub value: String,
    row: usize,
    file: String,
}

impl Example {
    fn new(text: &str, row: usize) -> Box<Self> {
        Box::new(Self { value: abbreviated(text).into(), row, file: String::new() })
    }
}

impl std::fmt::Display for Example {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:?} in row {} of {}", self.value, self.row + 1, self.file)
    }
}

pub(super) fn abbreviated(text: &str) -> &str {
    const MAX_QUOTED_CHARACTERS: usize = 80;
    text.char_indices().nth(MAX_QUOTED_CHARACTERS).map_or(text, |(end, _)| &text[..end])
}

#[derive(Clone, Default)]
pub(super) struct ColumnEvidence {
    /// The values that every notation reads alike.
    common: TypeEvidence,
    /// The other values, as each notation reads them.
    by_notation: [TypeEvidence; NOTATIONS.len()],
    shapes: [usize; Shape::COUNT],
    /// One bit for each of the [`NULL_MARKERS`] that it has.
    pub null_markers: u16,
    /// Whether it has any field that would not be NULL as text.
    pub has_fields: bool,
    pub has_bare_values: bool,
    /// Whether it has `"NaN"` or `"Infinity"`, which JSON has no other way to write.
    has_quoted_doubles: bool,
    has_other_strings: bool,
    /// Whether it has an empty field or a marker, other than the one that the option `null` gives.
    pub has_gaps: bool,
    /// Whether even the standard notation has to rewrite a value, as it does `31.01.2027`.
    pub has_rewritten_dates: bool,
    /// Whether a Boolean, a time or a timestamp would be printed otherwise, as `TRUE` and `2027-01-31T09:30Z` would.
    has_unusual_form: bool,
    /// Whether even a whole number or a date would not print as its field is written, as with `NA`, `-0`, `2027-1-2` or a space.
    pub has_odd_fields: bool,
    /// What has come between a date and a time.
    pub time_separators: BTreeSet<u8>,
    /// Whether a timestamp has an offset other than zero.
    pub has_other_zones: bool,
    pub spellings: Spellings,
    pub fractions: Fractions,
    /// What its JSON arrays and objects hold.
    pub containers: Option<Box<NestedEvidence>>,
    /// Whether a fraction ends in a zero, as `1.200` does.
    has_padded_fractions: bool,
    /// Whether it has a number without a fraction, other than the zero that many programs write bare.
    has_whole_numbers: bool,
    /// How many values are groups of three digits with commas between them, as `101` and `101,102` are.
    triples: usize,
    /// How many values are digits and capitals that [`Shape`] takes for words, as `12X` and `K1A 0B1` are.
    lettered: usize,
    /// How many values are digits with an `E` between them, as `1E2` is.
    codes_with_e: usize,
    /// Whether a number has a point or an exponent.
    pub has_fractions: bool,
    /// The first value that is no number, date or time, and whether there are others that differ from it.
    pub first_word: Option<Box<Example>>,
    pub has_several_words: bool,
    /// The first value that no type holds together with the earlier ones.
    pub first_misfit: Option<Box<Example>>,
    /// The first value that has two meanings, such as `1.200` or `1/2/2027`.
    pub first_ambiguous: Option<Box<Example>>,
    /// The least and the greatest depth at which JSON objects have had the column's key.
    depths: Option<(usize, usize)>,
}

impl ColumnEvidence {
    pub fn observe(&mut self, field: &[u8], syntax: Syntax, row: usize, sampling: &Sampling) {
        let Sampling { rows, options, .. } = sampling;
        let text = str::from_utf8(field).unwrap_or("\u{FFFD}").trim_ascii();
        self.has_fields = true;
        if is_missing(text, options) {
            let marker = NULL_MARKERS.iter().position(|it| *it == text).filter(|_| options.null.is_none());
            self.null_markers |= marker.map_or(0, |bit| 1 << bit);
            self.has_odd_fields |= marker.is_some();
            self.has_gaps |= options.null.as_deref() != Some(text);
            return;
        }
        match (syntax, text) {
            (Syntax::JsonString, "NaN" | "Infinity" | "-Infinity" | "inf" | "-inf") => {
                self.has_quoted_doubles = true
            }
            (Syntax::JsonString, _) => self.has_other_strings = true,
            _ => {}
        }
        if syntax == Syntax::JsonContainer
            && let Ok(value) = serde_json::from_str(text)
        {
            return self.containers.get_or_insert_default().observe(value, 0, row, sampling);
        }
        self.fractions.observe(text);
        self.has_odd_fields |= text.len() != field.len() || text == "-0" || text.starts_with('+');
        let is_another_integer =
            || self.count(Shape::Digits) >= MIN_ROWS_PER_FILE && values::integer(text).is_some();
        if row >= *rows && (!self.may_change() || is_another_integer()) {
            return;
        }
        self.has_bare_values |= syntax == Syntax::Bare;
        let shape = Shape::of(text);
        self.shapes[shape as usize] += 1;
        self.spellings.observe(text, shape, options.date_format.as_deref());
        self.has_unusual_form |= !has_usual_form(text);
        self.has_odd_fields |=
            matches!(text.as_bytes(), [_, _, _, _, b'-', ..]) && text.len() != "2027-01-31".len();
        self.time_separators.extend(values::time_separator(field));
        self.has_other_zones |= values::has_other_zone(text);
        self.has_padded_fractions |= shape == Shape::Fraction && text.ends_with('0');
        self.has_whole_numbers |= shape == Shape::Digits && text != "0";
        let is_of_code = |it: u8| it.is_ascii_digit() || it.is_ascii_uppercase() || it == b' ';
        self.lettered +=
            usize::from(shape == Shape::Word && text.bytes().all(is_of_code) && values::has_digit(text));
        let is_digits = |part: &str| values::split_digits(part).1.is_empty();
        if shape != Shape::Digits && values::Numeral::parse(text).is_some_and(|it| !it.is_integer()) {
            self.has_fractions = true;
            self.codes_with_e += usize::from(text.split(['e', 'E']).all(is_digits));
        }
        self.triples += usize::from(
            shape.is_quantity()
                && text.split(',').all(|it| values::split_digits(it) == (it, "") && it.len() == 3),
        );
        if !shape.is_quantity() && shape != Shape::DottedDate && !self.has_several_words {
            self.has_several_words =
                self.first_word.get_or_insert_with(|| Example::new(text, row)).value != text;
        }
        if self.first_misfit.is_none() {
            self.observe_readings(text, shape, row, options.date_format.as_deref());
            if self.by_notation.iter().all(|it| !it.shares_a_type_with(&self.common)) {
                self.first_misfit = Some(Example::new(text, row));
            }
        }
    }

    /// Whether later rows are likely to give it another type, or to settle its notation.
    fn may_change(&self) -> bool {
        match self.first_misfit {
            _ if self.values() < MIN_ROWS_PER_FILE => true,
            None => self.common.may_be_bigint(),
            // One word may stand for the numbers that are missing so far.
            Some(_) => !self.has_several_words,
        }
    }

    fn observe_readings(&mut self, text: &str, shape: Shape, row: usize, date_format: Option<&str>) {
        if shape == Shape::Digits || (date_format.is_none() && values::is_temporal(text)) {
            return self.common.observe(text.as_bytes());
        }
        // Only three digits after the point could be thousands.
        if shape == Shape::Fraction && text.bytes().rev().nth(3) != Some(b'.') {
            self.by_notation[Notation::European as usize].rule_out_all();
            return self.common.observe(text.as_bytes());
        }
        let readings = NOTATIONS.map(|notation| standardize(text, notation, date_format));
        self.has_rewritten_dates |= readings[Notation::Standard as usize].as_deref() != Some(text);
        for (evidence, reading) in self.by_notation.iter_mut().zip(&readings) {
            match reading {
                Some(reading) => evidence.observe(reading.as_bytes()),
                None => evidence.rule_out_all(),
            }
        }
        if self.first_ambiguous.is_none() && readings.iter().any(|it| *it != readings[0]) {
            let is_date =
                readings[Notation::American as usize].as_ref().is_none_or(|it| it.parse::<f64>().is_err());
            // A later date may need the order that `1/1/2027` leaves open.
            if is_date || readings[Notation::American as usize] != readings[Notation::European as usize] {
                self.first_ambiguous = Some(Example::new(text, row));
            }
        }
    }

    pub fn observe_depth(&mut self, depth: usize) {
        let (least, greatest) = self.depths.unwrap_or((depth, depth));
        self.depths = Some((least.min(depth), greatest.max(depth)));
    }

    /// Whether the column's name has stood for a key with a dot as well as for a key of a nested object.
    pub fn has_several_depths(&self) -> bool {
        self.depths.is_some_and(|(least, greatest)| least != greatest)
    }

    /// Whether its name has only stood for a key of a nested object.
    pub fn is_field(&self) -> bool {
        self.depths.is_some_and(|(least, _)| least > 0)
    }

    pub fn is_empty(&self) -> bool {
        self.values() == 0 && self.containers.is_none()
    }

    /// Says which file the values have come from.
    pub fn set_file(&mut self, file: &str) {
        let examples = [&mut self.first_word, &mut self.first_misfit, &mut self.first_ambiguous];
        examples.into_iter().flatten().for_each(|example| example.file = file.into());
        self.containers.iter_mut().for_each(|nested| nested.set_file(file));
    }

    pub fn add(&mut self, other: &Self) {
        self.common.add(&other.common);
        self.by_notation.iter_mut().zip(&other.by_notation).for_each(|(own, other)| own.add(other));
        self.shapes.iter_mut().zip(other.shapes).for_each(|(own, other)| *own += other);
        self.null_markers |= other.null_markers;
        self.has_bare_values |= other.has_bare_values;
        self.has_quoted_doubles |= other.has_quoted_doubles;
        self.has_other_strings |= other.has_other_strings;
        self.has_gaps |= other.has_gaps;
        other.containers.iter().for_each(|theirs| self.containers.get_or_insert_default().add(theirs));
        self.fractions.add(&other.fractions);
        self.has_padded_fractions |= other.has_padded_fractions;
        self.has_whole_numbers |= other.has_whole_numbers;
        self.has_unusual_form |= other.has_unusual_form;
        self.has_odd_fields |= other.has_odd_fields;
        self.time_separators.extend(&other.time_separators);
        self.has_other_zones |= other.has_other_zones;
        self.triples += other.triples;
        self.lettered += other.lettered;
        self.codes_with_e += other.codes_with_e;
        self.has_fractions |= other.has_fractions;
        self.spellings.add(other.spellings);
        self.has_fields |= other.has_fields;
        self.has_rewritten_dates |= other.has_rewritten_dates;
        let first_words = self.first_word.as_ref().zip(other.first_word.as_ref());
        self.has_several_words |=
            other.has_several_words || first_words.is_some_and(|(own, other)| own.value != other.value);
        self.first_word = self.first_word.take().or_else(|| other.first_word.clone());
        self.first_misfit = self.first_misfit.take().or_else(|| other.first_misfit.clone());
        self.first_ambiguous = self.first_ambiguous.take().or_else(|| other.first_ambiguous.clone());
        if let Some((least, greatest)) = other.depths {
            self.observe_depth(least);
            self.observe_depth(greatest);
        }
    }

    /// The type, other than text, that holds every value in this notation.
    pub fn type_in(&self, notation: Notation) -> Option<DataType> {
        let mut all = self.common;
        all.add(&self.by_notation[notation as usize]);
        Some(all.data_type()).filter(|it| *it != DataType::Utf8)
    }

    /// Whether it has JSON strings, other than `"NaN"` and `"Infinity"` among doubles.
    pub fn has_strings(&self) -> bool {
        let are_doubles =
            self.common.may_be_double() && self.by_notation[Notation::Standard as usize].may_be_double();
        self.has_other_strings || self.has_quoted_doubles && !are_doubles
    }

    pub fn is_typed(&self) -> bool {
        NOTATIONS.into_iter().any(|notation| self.type_in(notation).is_some())
    }

    pub fn count(&self, shape: Shape) -> usize {
        self.shapes[shape as usize]
    }

    /// The number of values, without arrays, objects, NULLs and their markers.
    pub fn values(&self) -> usize {
        self.shapes.iter().sum()
    }

    /// Whether it has only whole numbers and codes, as the routes `31` and `12X` are, and no marker of NULL.
    pub fn is_of_digits_and_codes(&self) -> bool {
        let codes = self.lettered + self.count(Shape::Code) + self.count(Shape::Padded);
        self.lettered > 0 && self.null_markers == 0 && codes + self.count(Shape::Digits) == self.values()
    }

    /// Whether it is a column of numbers, dates or times, even if no type holds them all.
    pub fn is_of_quantities(&self) -> bool {
        /// A code that is rarer than this is more likely a slip of the keyboard.
        const MAX_VALUES_PER_CODE: usize = 100;
        let has_versions =
            self.count(Shape::DottedCode) + self.count(Shape::Fraction) + self.count(Shape::Code) > 0;
        let dotted_dates = if has_versions { Shape::DottedCode } else { Shape::Quantity };
        let count =
            |shape| self.count(shape) + if shape == dotted_dates { self.count(Shape::DottedDate) } else { 0 };
        let unlike_codes =
            count(Shape::Quantity) + if count(Shape::DottedCode) > 0 { 0 } else { count(Shape::Fraction) };
        let codes = count(Shape::Code) + count(Shape::DottedCode);
        let has_codes = count(Shape::Padded) > 0 || codes * MAX_VALUES_PER_CODE >= self.values();
        // A hexadecimal code may happen to be a number, as `12e3` is.
        let is_of_codes = has_codes && unlike_codes * MAX_VALUES_PER_CODE <= self.values();
        let quantities = [Shape::Digits, Shape::Fraction, Shape::Quantity, Shape::QuantityOrCode].map(count);
        let quantities: usize = quantities.iter().sum();
        // One word stands for a missing value, however often it does.
        let words = self.values() - quantities - count(Shape::Placeholder);
        let words = if self.has_several_words { words } else { words.min(2) };
        quantities >= words.max(1) && !is_of_codes && !self.is_of_numeric_codes()
    }

    /// Whether it has values like `1.200` and `950`. A program that writes 1.2 that way would write `950.000`.
    pub fn is_unevenly_padded(&self) -> bool {
        self.has_padded_fractions && self.has_whole_numbers
    }

    /// Whether a cast to this type could not read some of its fields, as `31.01.2027` or the JSON string `"NA"`.
    pub fn is_rewritten_as(&self, data_type: &DataType) -> bool {
        let has_quoted_markers = !self.has_bare_values && self.null_markers != 0;
        self.has_rewritten_dates
            || has_quoted_markers
            || self.type_in(Notation::Standard).as_ref() != Some(data_type)
    }

    /// Whether values of this type may print otherwise than they are written, although their notation is the standard one.
    pub fn prints_otherwise(&self, data_type: &DataType) -> bool {
        match data_type {
            DataType::Float64 => self.has_padded_fractions || self.count(Shape::Digits) > 0,
            DataType::Decimal128(_, scale) => *scale > 0,
            DataType::Boolean | DataType::Time64(_) | DataType::Timestamp(..) => self.has_unusual_form,
            _ => false,
        }
    }

    /// Whether it has values like `1E2`, and no others but digits. Nothing then shows that they are numbers.
    pub fn may_be_of_codes_with_e(&self) -> bool {
        self.codes_with_e > 0 && self.codes_with_e + self.count(Shape::Digits) == self.values()
    }

    /// Whether every value may be a list of codes of three digits, such as `101,102`.
    pub fn may_be_of_lists(&self) -> bool {
        self.triples == self.values() && self.count(Shape::Digits) < self.values()
    }

    /// Whether every value is like a telephone number or an IP address.
    pub fn is_of_numeric_codes(&self) -> bool {
        let codes = [Shape::QuantityOrCode, Shape::DottedCode, Shape::Code].map(|shape| self.count(shape));
        codes[0] > 0 && codes.iter().sum::<usize>() == self.values()
    }
}

fn has_usual_form(text: &str) -> bool {
    let time = text.split_once(' ').map_or(text, |(_, time)| time);
    matches!(text, "true" | "false") || time.len() == "09:30:00".len()
}

impl ColumnType for ColumnEvidence {
    fn merge(&mut self, other: &Self) -> Option<bool> {
        self.add(other);
        Some(false)
    }

    fn data_type(&self) -> DataType {
        self.type_in(Notation::Standard).unwrap_or(DataType::Utf8)
    }
}

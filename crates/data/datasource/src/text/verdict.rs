//! Decides how a column is read, from its own evidence, the options, and the conventions of the other columns.
//!
//! There are three outcomes. One reading holds every value, and the column has that type. Or the column is real text.
//! Anything else is a *doubt*, which fails only the statements that read the column.

use arrow::datatypes::DataType;
use tidewater_types::Notation::{self, American, European, Standard};
use tidewater_types::{NULL_MARKERS, Spelling};

use super::doubts::{Doubt, DoubtKind};
use super::evidence::ColumnEvidence;
use super::shape::Shape;
use super::spellings::Spellings;

/// How a table writes its values.
#[derive(Clone, Debug, Default)]
pub(super) struct Conventions {
    /// It is `None` for JSON, whose numbers have only one notation.
    pub delimiter: Option<u8>,
    /// The notation of numbers, if an option gives it.
    pub stated_numbers: Option<Notation>,
    pub has_date_format: bool,
    /// The notations that some column of numbers, or of dates, can only be read in.
    numbers: Vec<Notation>,
    dates: Vec<Notation>,
    /// The [`NULL_MARKERS`] that occur in typed columns.
    null_markers: u16,
    has_dotted_dates: bool,
}

impl Conventions {
    pub fn learn_from(&mut self, column: &ColumnEvidence) {
        if column.is_typed() {
            self.null_markers |= column.null_markers;
            self.has_dotted_dates |= column.spellings.has_dotted_dates;
        }
        let (notation, data_type) = match [American, European].map(|it| column.type_in(it)) {
            _ if column.is_of_numeric_codes() => return,
            [Some(data_type), None] => (American, data_type),
            [None, Some(data_type)] => (European, data_type),
            _ => return,
        };
        let shown = if data_type.is_numeric() { &mut self.numbers } else { &mut self.dates };
        if !shown.contains(&notation) {
            shown.push(notation);
        }
    }

    /// Returns the type and the notation of a column whose type is not stated.
    pub fn infer(&self, name: &str, column: &ColumnEvidence) -> Result<(DataType, Notation), Doubt> {
        let doubt = |kind, problem: String| Doubt {
            kind: if kind == DoubtKind::Unreadable && self.is_nonstandard(column) {
                DoubtKind::Nonstandard
            } else {
                kind
            },
            message: format!(
                "column \"{name}\" {problem}. To read it as text, give PATH#types={name}:VARCHAR"
            ),
        };
        let gaps = || {
            let marker = NULL_MARKERS.get(column.null_markers.trailing_zeros() as usize).unwrap_or(&"");
            format!(
                "has the string \"{marker}\" among values of another type. If it means NULL, give PATH#null={marker}"
            )
        };
        if column.containers.is_some() {
            let problem =
                "has JSON arrays or objects of no one type, which a query can return but cannot compute with";
            let has_only_gaps = column.has_gaps && column.values() == 0;
            return Err(doubt(DoubtKind::Nested, if has_only_gaps { gaps() } else { problem.into() }));
        }
        if column.spellings.has_unlikely_years && column.is_typed() {
            let problem = "seems to have dates, but some years are unlikely. If they are dates, give the option date_format";
            return Err(doubt(DoubtKind::Unreadable, problem.into()));
        }
        let notation = self.choose(column, false).map_err(|(kind, problem)| doubt(kind, problem))?;
        match notation.and_then(|it| Some((column.type_in(it)?, it))) {
            Some((DataType::Boolean, _)) if !column.has_bare_values => {}
            Some(_) if self.delimiter.is_none() && column.has_gaps => {
                return Err(doubt(DoubtKind::Unreadable, gaps()));
            }
            // Whole numbers are quoted because JavaScript would round them. But "1.10" may be a version.
            Some(_) if !column.has_bare_values && column.has_fractions => {
                let problem =
                    format!("has numbers in quotes. To read them as numbers, give PATH#types={name}:DOUBLE");
                return Err(doubt(DoubtKind::Unreadable, problem));
            }
            Some(_)
                if column.may_be_of_codes_with_e() && (self.delimiter.is_some() || column.has_strings()) =>
            {
                let problem = format!(
                    "has digits with an E between them, as in 1E2, which may be a code or a number. To read them as numbers, \
                     give PATH#types={name}:DOUBLE"
                );
                return Err(doubt(DoubtKind::Unreadable, problem));
            }
            Some(reading) => return Ok(reading),
            None if column.is_of_quantities() && column.is_of_digits_and_codes() => {
                let example = column.first_word.as_ref().map_or("codes".into(), ToString::to_string);
                let problem = format!(
                    "has numbers, but also {example}, so it would sort wrongly as text. For the numbers alone, read it with TRY_CAST"
                );
                return Err(doubt(DoubtKind::Codes, problem));
            }
            None if column.is_of_quantities() => {
                return Err(doubt(DoubtKind::Unreadable, describe_misfit(column)));
            }
            None => {}
        }
        match NULL_MARKERS.get((self.null_markers & column.null_markers).trailing_zeros() as usize) {
            Some(marker) => Err(doubt(
                DoubtKind::Ambiguous,
                format!(
                    "has \"{marker}\", which means NULL in another column. If it does here too, give PATH#null={marker}"
                ),
            )),
            None => Ok((DataType::Utf8, Standard)),
        }
    }

    /// Returns what a statement must not do with a column, or a part of one, whose type is inferred.
    pub fn limits(&self, name: &str, column: &ColumnEvidence, data_type: &DataType) -> Vec<Doubt> {
        let is_text = *data_type == DataType::Utf8;
        let is_rewritten = column.is_rewritten_as(data_type);
        let is_of_csv_numbers = data_type.is_numeric() && self.delimiter.is_some();
        let has_stated_notation = self.stated_numbers.is_some() || self.has_date_format;
        // Only in an array is this left as plain text.
        let is_text_of_quantities = is_text && column.is_of_quantities();
        let limits = [
            (
                is_text_of_quantities,
                DoubtKind::Unordered,
                "has strings that look like numbers or dates, and the query would order them as text",
            ),
            (
                is_text_of_quantities && self.is_nonstandard(column),
                DoubtKind::Misleading,
                "has strings with numbers or dates in a local notation, which a cast would misread",
            ),
            (
                is_text
                    && self.is_nonstandard(column)
                    && (has_stated_notation || column.spellings.may_have_thousands_points),
                DoubtKind::Misleading,
                "has words beside numbers or dates in a local notation, which a cast would misread",
            ),
            (
                !is_text && is_rewritten,
                DoubtKind::Rewritten,
                "has numbers or dates, but the query uses it as text",
            ),
            (
                !is_rewritten && column.prints_otherwise(data_type),
                DoubtKind::Reprinted,
                "has values that print otherwise than the file has them, but the query also uses it as text",
            ),
            (
                !is_text && (!has_one_standard_form(data_type) || is_rewritten || column.has_odd_fields),
                DoubtKind::Reformatted,
                "has numbers, dates, times or Booleans, which a column of text would store as they print and not as the file has them",
            ),
            (
                !is_text,
                DoubtKind::Converting,
                "has numbers, dates or Booleans, to which the strings beside them would be converted, as '01234' is to 1234",
            ),
            (
                matches!(data_type, DataType::Timestamp(_, Some(_))),
                if column.has_other_zones { DoubtKind::Offsets } else { DoubtKind::Utc },
                "has times whose day may be another in the session's time zone, and the query cuts it out as text",
            ),
            (
                data_type.is_numeric() && !column.has_bare_values,
                DoubtKind::Quoted,
                "has numbers in quotes, but the query matches it with strings, and different strings can be one number",
            ),
            (
                matches!(data_type, DataType::Decimal128(_, 0)),
                DoubtKind::Long,
                "has long numbers, which the query would round in order to match them with strings or doubles",
            ),
            (
                is_of_csv_numbers && column.fractions.has_two_spellings(true),
                DoubtKind::Respelled,
                "writes one number in two ways, as the versions 1.2 and 1.20 do, and the query would take them for equal",
            ),
            (
                is_of_csv_numbers && column.fractions.has_two_spellings(false),
                DoubtKind::Versions,
                "writes one number in two ways, as the versions 1.1 and 1.10 do",
            ),
        ];
        let doubt = |(_, kind, problem)| Doubt {
            kind,
            message: format!(
                "column \"{name}\" {problem}. To read it as it is written, give PATH#types={name}:VARCHAR, or else state its type there"
            ),
        };
        limits.into_iter().filter(|it| it.0).map(doubt).collect()
    }

    /// Returns the notation of a column whose type is stated.
    pub fn notation_for(
        &self,
        name: &str,
        column: &ColumnEvidence,
        stated: &DataType,
    ) -> Result<Notation, Doubt> {
        if !stated.is_numeric() && !stated.is_temporal() {
            return Ok(Standard);
        }
        match self.choose(column, true) {
            Ok(Some(notation)) => Ok(notation),
            Ok(None) => Ok(self.stated_numbers.filter(|_| stated.is_numeric()).unwrap_or(Standard)),
            Err((_, problem)) => {
                Err(Doubt { kind: DoubtKind::Ambiguous, message: format!("column \"{name}\" {problem}") })
            }
        }
    }

    /// Whether a `1.200` after the sample would be ambiguous in this column of numbers.
    pub fn leaves_point_open(&self, column: &ColumnEvidence) -> bool {
        self.delimiter == Some(b';')
            && self.stated_numbers.is_none()
            && self.numbers != [American]
            && column.count(Shape::Fraction) == 0
    }

    /// Whether some values may mean something else than a cast would make of their text.
    fn is_nonstandard(&self, column: &ColumnEvidence) -> bool {
        let notations = self.stated_numbers.map_or(vec![American, European], |stated| vec![stated]);
        let may_be_european = match (self.stated_numbers, &self.numbers[..]) {
            (Some(stated), _) => stated == European,
            (None, []) => self.delimiter.is_some() && self.suggests_thousands(column),
            (None, shown) => shown.contains(&European),
        };
        let Spellings { has_local_dates, has_local_numbers, may_have_thousands_points, .. } =
            column.spellings;
        has_local_dates
            || notations.into_iter().any(|it| has_local_numbers[it as usize])
            || may_have_thousands_points && may_be_european
    }

    /// Semicolons are what spreadsheets write where the comma is the decimal mark. Between tabs, only their dates show that.
    fn suggests_thousands(&self, column: &ColumnEvidence) -> bool {
        self.delimiter == Some(b';')
            || self.delimiter == Some(b'\t') && self.has_dotted_dates
            || column.is_unevenly_padded()
    }

    /// Returns the notation in which a type holds every value, if there is one.
    fn choose(
        &self,
        column: &ColumnEvidence,
        is_stated: bool,
    ) -> Result<Option<Notation>, (DoubtKind, String)> {
        let types = [Standard, American, European].map(|it| column.type_in(it));
        let fits = |notation: &Notation| types[*notation as usize].is_some();
        let simplest = [Standard, American, European].into_iter().find(fits);
        let ambiguous = column.first_ambiguous.as_ref().filter(|_| fits(&American) && fits(&European));
        if !types.iter().flatten().any(DataType::is_numeric) {
            return match (ambiguous, &self.dates[..]) {
                (None, _) => Ok(simplest),
                (Some(_), &[shown]) => Ok(Some(shown)),
                (Some(example), _) => Err((
                    DoubtKind::Unreadable,
                    format!(
                        "has dates such as {example}, and none shows whether the day or the month is first. Give \
                         PATH#date_format=%d{0}%m{0}%Y or PATH#date_format=%m{0}%d{0}%Y",
                        if example.value.contains('/') { '/' } else { '-' }
                    ),
                )),
            };
        }
        if column.is_of_numeric_codes() && !is_stated {
            return Ok(None);
        }
        let with_points = simplest.filter(|it| *it != European);
        match (self.stated_numbers, self.delimiter, ambiguous, &self.numbers[..]) {
            (_, None, ..) => Ok(Some(Standard).filter(fits)),
            (Some(stated), ..) => Ok([stated, Standard].into_iter().find(fits)),
            _ if column.may_be_of_lists() && !is_stated && self.numbers != [European] => Err((
                DoubtKind::Ambiguous,
                "has groups of three digits with commas between them, which may be numbers or lists. If they are \
                 numbers, give PATH#decimal=. for commas between thousands, or PATH#decimal=, for a decimal comma"
                    .into(),
            )),
            // Between commas, "1,5" may as well be a list.
            (_, Some(b','), None, _) if with_points.is_none() && !is_stated => Err((
                DoubtKind::Unreadable,
                "seems to have numbers with a decimal comma. If so, give PATH#decimal=,".into(),
            )),
            // A stated type may hold a later `1.200` in either notation.
            (_, Some(delimiter), None, [European]) if is_stated && delimiter != b',' && fits(&European) => {
                Ok(Some(European))
            }
            (_, _, None, _) => Ok(simplest),
            (_, _, Some(_), [American]) => Ok(with_points),
            (_, Some(delimiter), Some(_), [European]) if delimiter != b',' => Ok(Some(European)),
            (_, _, Some(_), []) if fits(&Standard) && !self.suggests_thousands(column) => Ok(with_points),
            (_, Some(b','), Some(_), [_, _]) if fits(&Standard) => Ok(with_points),
            (_, _, Some(example), _) => Err((
                DoubtKind::Ambiguous,
                format!(
                    "has numbers such as {example}, where the separator may mark thousands or a fraction. Give \
                     PATH#decimal=, for a decimal comma, or PATH#decimal=. for a decimal point"
                ),
            )),
        }
    }
}

/// Returns the type of a part of a JSON array. Its strings stay text, unless all are dates or times in the standard form.
pub(super) fn type_in_array(part: &ColumnEvidence) -> DataType {
    let keeps_strings = |it: &DataType| !part.has_strings() || it.is_temporal() && !part.has_rewritten_dates;
    let is_uniform = !part.has_gaps && part.containers.is_none();
    part.type_in(Standard).filter(|it| is_uniform && keeps_strings(it)).unwrap_or(DataType::Utf8)
}

/// Returns how a column of this type is written, unless it is text.
pub(super) fn spelling(column: &ColumnEvidence, data_type: &DataType) -> Option<Spelling> {
    match data_type {
        DataType::Utf8 => None,
        // "NA" beside "101" may be a code, which the column's text would have as NULL.
        _ if data_type.is_numeric() && !column.has_bare_values => Some(Spelling::Printed),
        _ if column.is_rewritten_as(data_type) => Some(Spelling::Local),
        _ if has_one_standard_form(data_type) => Some(Spelling::Printed),
        // With both separators, equal times would have different texts.
        DataType::Timestamp(..)
            if !column.prints_otherwise(data_type) || column.time_separators.len() > 1 =>
        {
            Some(Spelling::Printed)
        }
        _ => Some(Spelling::Standard),
    }
}

fn has_one_standard_form(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Int64 | DataType::Decimal128(_, 0) | DataType::Date32)
}

fn describe_misfit(column: &ColumnEvidence) -> String {
    const OPTIONS: &str =
        "Correct it, or say how the column is written with the option types, decimal or date_format";
    match (&column.first_word, &column.first_misfit) {
        // No marker of NULL has a digit, and a key would be lost.
        (Some(word), _) if super::values::has_digit(&word.value) && word.value.parse::<f64>().is_err() => {
            format!("has numbers or dates, but also {word}. Correct it, or read it with TRY_CAST")
        }
        (Some(word), _) if word.value.parse::<f64>().is_err() => format!(
            "has numbers or dates, but also {word}. Correct it, read it with TRY_CAST, or give PATH#null={} if it is the only \
             field that means NULL, so that empty text is not",
            word.value.replace('%', "%25").replace('&', "%26")
        ),
        (_, Some(misfit)) => {
            format!("seems to have numbers or dates, but {misfit} cannot be read as one of them. {OPTIONS}")
        }
        (_, None) => format!("has numbers or dates that no one type and notation holds together. {OPTIONS}"),
    }
}

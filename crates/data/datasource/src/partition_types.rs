//! Infers the names and the types of Hive-style partition columns from folder names. This runs in the client.
//!
//! The rule is stricter than for CSV, because a folder's name is often a label: a column has a type only if all of its
//! values are written as a program writes that type.

use std::collections::{BTreeSet, HashSet};

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL128_MAX_SCALE, DataType, Field, TimeUnit};
use tidewater_types::Failure;

use crate::partition_columns::{NULL_WORDS, parse_one, partition_values};
use crate::text::TypeEvidence;

/// A column that folders name.
#[derive(Clone)]
pub(crate) struct FolderColumn {
    pub name: String,
    /// Whether the listing has found such a folder. If not, they are all in the path that was given.
    pub is_discovered: bool,
    /// Whether Spark would give it another type, and it is not known whose rules apply.
    pub is_disputed: bool,
    values: BTreeSet<String>,
    follows_spark: bool,
}

/// `root` is the part of the paths that the user has spelled out.
pub(crate) fn folder_columns<'a>(root: &str, paths: impl Iterator<Item = &'a str>) -> Vec<FolderColumn> {
    gather(partition_values(&format!("{root}/")).count(), false, paths)
}

/// Spark makes columns only of the folders that it finds, below the first `given_folders`.
pub(crate) fn folder_columns_of_spark<'a>(
    given_folders: usize,
    paths: impl Iterator<Item = &'a str>,
) -> Vec<FolderColumn> {
    gather(given_folders, true, paths)
}

fn gather<'a>(
    given_folders: usize,
    follows_spark: bool,
    paths: impl Iterator<Item = &'a str>,
) -> Vec<FolderColumn> {
    let mut columns: Vec<FolderColumn> = Vec::new();
    let mut last_folder = None;
    let is_new_folder = |path: &&'a str| {
        let folder = path.rsplit_once('/').map(|(folder, _)| folder);
        std::mem::replace(&mut last_folder, folder) != folder
    };
    let skipped = if follows_spark { given_folders } else { 0 };
    for (depth, (name, value)) in
        paths.filter(is_new_folder).flat_map(|it| partition_values(it).enumerate().skip(skipped))
    {
        let column = match columns.iter().position(|known| known.name == name) {
            Some(position) => &mut columns[position],
            None => columns.push_mut(FolderColumn {
                name,
                is_discovered: false,
                is_disputed: false,
                values: BTreeSet::new(),
                follows_spark,
            }),
        };
        column.is_discovered |= depth >= given_folders;
        column.values.extend(value);
    }
    columns
}

impl FolderColumn {
    /// Fails if the values may be either numbers or labels.
    pub fn data_type(&self) -> Result<DataType, Failure> {
        if self.follows_spark {
            return self.type_in_spark();
        } else if self.is_disputed {
            return Err(Failure::invalid(format!(
                "Spark and Tidewater give the partition column \"{}\" different types, and the table or the view that was made \
                 of it does not say which it has. Create that again in the dialect that you mean",
                self.name
            )));
        }
        let values = || self.values.iter().map(String::as_str).filter(|value| !NULL_WORDS.contains(value));
        if values().next().is_none() && !self.values.is_empty() {
            return Ok(DataType::Utf8);
        } else if values().all(is_integer_date_or_boolean) {
            let mut evidence = TypeEvidence::default();
            values().for_each(|value| evidence.observe(value.as_bytes()));
            return Ok(evidence.data_type());
        }
        let scales = BTreeSet::from_iter(values().map(decimal_scale));
        if let (1, Some(&Some(scale))) = (scales.len(), scales.first()) {
            return Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale));
        }
        let numbers = Vec::from_iter(values().filter_map(|value| value.parse::<f64>().ok()));
        // Two spellings of one number, such as 1.1 and 1.10, show that they are labels.
        let distinct: HashSet<u64> = numbers.iter().map(|number| number.to_bits()).collect();
        if distinct.len() < values().count() || !numbers.iter().any(|number| number.is_finite()) {
            Ok(DataType::Utf8)
        } else if values().all(is_double) {
            Ok(DataType::Float64)
        } else if scales.contains(&None) {
            Ok(DataType::Utf8)
        } else {
            let name = &self.name;
            let scale = scales.into_iter().flatten().max().expect("it has values");
            Err(Failure::invalid(format!(
                "the folders of the partition column \"{name}\" differ in their number of decimals, so they may be \
                 numbers or labels. Add #types={name}:DECIMAL(38,{scale}) or #types={name}:VARCHAR to the path"
            )))
        }
    }

    /// Whether each value is known to print as its folder has it, if the column has its [inferred type](Self::data_type).
    pub fn prints_as_written(&self, data_type: &DataType) -> bool {
        let is_plain = |value: &str| match data_type {
            DataType::Date32 => value.len() == "2027-01-31".len(),
            DataType::Timestamp(_, zone) => {
                zone.is_none() && value.len() == "2027-01-31 09:30:00".len() && value.as_bytes()[10] == b' '
            }
            DataType::Decimal128(_, scale) => *scale <= 6,
            // No dialect gives a double of this size an exponent.
            DataType::Float64 => {
                decimal_scale(value).is_some_and(|scale| scale > 0)
                    && value.parse().is_ok_and(|it: f64| it == 0.0 || (1e-3..1e7).contains(&it.abs()))
            }
            _ => true,
        };
        self.values.iter().all(|value| !NULL_WORDS.contains(&value.as_str()) && is_plain(value))
    }

    fn type_in_spark(&self) -> Result<DataType, Failure> {
        use DataType::*;
        let types = HashSet::<_>::from_iter(self.values.iter().map(|value| type_in_spark(value)));
        let are_within =
            |wider: &[DataType]| types.iter().all(|it| it.as_ref().is_some_and(|it| wider.contains(it)));
        let instant = Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        // Each type, after those that it takes in.
        let widenings: [&[DataType]; 5] =
            [&[Int32], &[Int32, Int64], &[Int32, Float64], &[Date32], &[Date32, instant]];
        match widenings.into_iter().find(|wider| are_within(wider)) {
            _ if types.is_empty() || types.contains(&Some(Utf8)) => Ok(Utf8),
            Some(wider) => Ok(wider[wider.len() - 1].clone()),
            None => Err(Failure::invalid(format!(
                "the type that Spark would infer for the partition column \"{}\" is not known: declare the table's columns",
                self.name
            ))),
        }
    }

    /// Whether every folder has a value of this column of the files. A folder does not say its time zone.
    pub fn fits(&self, column: &Field) -> bool {
        !self.follows_spark
            && !self.is_disputed
            && !matches!(column.data_type(), DataType::Null | DataType::Timestamp(_, Some(_)))
            && !column.data_type().is_nested()
            && self.values.iter().all(|value| parse_one(&Some(value.clone()), column).is_ok())
    }
}

/// Returns `None` for a value that Spark might take for a number or a time, by rules of Java's that are not copied here.
fn type_in_spark(value: &str) -> Option<DataType> {
    let shape = value.replace(|it: char| it.is_ascii_digit(), "9");
    let is_valid = |data_type: DataType| crate::text::parse_value(value, &data_type).map(|_| data_type);
    let unsigned = shape.trim().trim_start_matches(['+', '-']);
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte == b'9');
    let has_only = |characters: &str| unsigned.chars().all(|it| characters.contains(it) || it.is_numeric());
    match value.parse::<i64>() {
        Ok(number) if i32::try_from(number).is_ok() => Some(DataType::Int32),
        Ok(_) => Some(DataType::Int64),
        _ if shape == "9999-99-99" => is_valid(DataType::Date32),
        _ if shape == "9999-99-99 99:99:99" || shape == "9999-99-99 99:99:99.9" => {
            is_valid(DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())))
        }
        _ if unsigned.split_once('.').is_some_and(|it| is_digits(it.0) && is_digits(it.1)) => {
            is_valid(DataType::Float64)
        }
        // A month, such as 2027-01, is text.
        _ if shape == "9999-99" || shape == "9999-99-99-99" || shape.matches('.').count() > 1 => {
            Some(DataType::Utf8)
        }
        _ if ["NaN", "Infinity"].contains(&unsigned)
            || unsigned.starts_with("9x") && unsigned.contains(['p', 'P']) =>
        {
            None
        }
        _ if unsigned.starts_with(|it: char| it.is_numeric() || it == '.') && has_only("+-.: eEdDfF") => None,
        _ => Some(DataType::Utf8),
    }
}

fn is_integer_date_or_boolean(value: &str) -> bool {
    let starts_with_a_date = matches!(value.as_bytes(), [_, _, _, _, b'-', _, _, b'-', _, b'0'..=b'9', ..]);
    let is_integer = value.parse::<i64>().is_ok_and(|number| number.to_string() == value);
    (starts_with_a_date && value == value.trim_ascii_end()) || is_integer || matches!(value, "true" | "false")
}

/// Returns the digits after the point, if the value is written as a DECIMAL is.
fn decimal_scale(value: &str) -> Option<i8> {
    let unsigned = value.strip_prefix('-').unwrap_or(value);
    // Java and Arrow give an exponent to a DECIMAL below a millionth, and so write a zero as `0E-8`.
    if let Some((significand, exponent)) = unsigned.split_once("E-") {
        let has_one_whole_digit = matches!(significand.as_bytes(), [_] | [_, b'.', ..]);
        let exponent = exponent.parse::<i8>().ok().filter(|&it| it > 6 && it.to_string() == exponent)?;
        let scale = decimal_scale(significand)?.checked_add(exponent)?;
        return (has_one_whole_digit && scale <= DECIMAL128_MAX_SCALE).then_some(scale);
    }
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let is_canonical = whole.parse::<u128>().is_ok_and(|number| number.to_string() == whole)
        && fraction.bytes().all(|byte| byte.is_ascii_digit())
        && !value.ends_with('.')
        && (unsigned == value || unsigned.contains(|digit| matches!(digit, '1'..='9')));
    let digits = whole.trim_start_matches('0').len() + fraction.len();
    (is_canonical && digits <= DECIMAL128_MAX_PRECISION.into()).then_some(fraction.len() as i8)
}

/// Whether the value has the fewest digits that give its DOUBLE, as in `0.5`, `2.0`, `1e-7` or `1.0E10`.
fn is_double(value: &str) -> bool {
    let Ok(number) = value.parse::<f64>() else { return false };
    let significand =
        |text: &str| text.trim_start_matches('-').split(['e', 'E']).next().unwrap_or("").to_owned();
    let digits = |text: &str| significand(text).replace('.', "").trim_matches('0').to_owned();
    let written = significand(value);
    let is_unpadded = decimal_scale(&written).is_some_and(|scale| scale <= 1 || !written.ends_with('0'));
    !value.contains(|it: char| it.is_ascii_digit())
        || is_unpadded && digits(value) == digits(&format!("{number:e}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn type_of(values: &[&str]) -> String {
        let paths = Vec::from_iter(values.iter().map(|value| format!("t/k={value}/a")));
        let column = folder_columns("t", paths.iter().map(String::as_str)).remove(0);
        column.data_type().map_or_else(|failure| failure.message, |it| it.to_string())
    }

    #[test]
    fn numbers_are_never_text_and_labels_are_never_changed() {
        assert_eq!(type_of(&["9.50", "10.25", "-0.05", crate::HIVE_NULL]), "Decimal128(38, 2)");
        assert_eq!(type_of(&["9", "10000000000000000000000"]), "Decimal128(38, 0)");
        assert_eq!(
            type_of(&["9.5", "10.25", "2.0", "7", "1e-7", "1.0E10", "-0.0", "NaN", "-inf"]),
            "Float64"
        );
        for labels in
            [["1.1", "1.10"], ["1", "1.0"], ["01.5", "2.5"], ["1.", "2."], ["nan", "inf"], ["1e999", "2"]]
        {
            assert_eq!(type_of(&labels), "Utf8", "{labels:?}");
        }
        assert_eq!(type_of(&["9.5", "10.25", "NULL"]), "Float64");
        assert_eq!([type_of(&["NULL"]), type_of(&["a", "NULL"])], ["Utf8"; 2]);
        assert!(type_of(&["1.9", "1.10"]).contains("#types=k:DECIMAL(38,2) or #types=k:VARCHAR"));
    }
}

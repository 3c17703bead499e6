//! What a worker must know, besides the list of files, to read a table's columns from them.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::format::{OptionalSince, Since};

/// The default suits a cluster table, whose files all have exactly the table's columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadOptions {
    /// Whether a file that has no column of exactly the wanted name may have it in another case.
    pub ignores_case: bool,
    /// Whether the table's types come from its metadata or from the user, and not from its files. Such a type also
    /// decides whether a timestamp is an instant or a local time, whatever the file says.
    pub has_declared_types: bool,
    /// The columns of a text file whose types the user has stated. Their numbers may have leading zeros.
    /// For Parquet, these are the columns of an explicit list, if one of them may be a struct's field. Without such
    /// a list, they are those with stated types, if the client has left some files unchecked.
    pub stated_columns: Vec<String>,
    pub csv: CsvOptions,
    pub values: ValueOptions,
    /// How a table's columns are found in its files. A column that is not here is found by its name.
    pub column_mapping: Vec<ColumnMapping>,
    /// The version of a lake table that the files belong to, in words.
    pub snapshot: Option<String>,
    /// If this is set, a scan fails at a file that has a column other than these.
    #[serde(with = "Since::<12>")]
    pub only_columns: Option<Vec<String>>,
    /// The columns that hold durations in Parquet files, each with the table's unit as digits of a second.
    #[serde(with = "Since::<12>")]
    pub duration_units: Vec<(String, u8)>,
    #[serde(with = "Since::<14>")]
    pub statistics: StatisticsPolicy,
}

/// When a Parquet footer's statistics may prune a row group. See `journal/confirming-statistics.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatisticsPolicy {
    /// If a checksum, the page index or the pages' headers agree with them.
    #[default]
    Confirm,
    /// Always. That saves reading the second copy, and prunes files that have none, such as DuckDB's. It is off because
    /// a damaged footer then loses rows. It suits storage that has checksums of its own.
    Trust,
    /// Never, for a writer whose statistics are false in every copy.
    Ignore,
}

/// The identity of a column, which survives its renaming.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnMapping {
    pub name: String,
    /// If this is set, it identifies the column in every file that has field ids.
    pub field_id: Option<i32>,
    /// The names that the column may have in the other files. If this is `None`, such a file is refused.
    pub physical_names: Option<Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CsvOptions {
    pub delimiter: u8,
    /// `None` if fields are never quoted.
    pub quote: Option<u8>,
    /// The character before a quote inside a quoted field, if that is not another quote.
    pub escape: Option<u8>,
    pub has_header: bool,
    /// The number of lines above the header, or above the first row.
    pub skipped_lines: u32,
    /// For the rows in which every field is empty.
    pub empty_rows: RowPolicy,
    /// For the rows that start with a word such as `Total`. Before the last row, only a plain subtotal is refused.
    pub totals: RowPolicy,
    /// Whether the writer may not have quoted at all, so that two stray quotes could join several rows.
    pub may_be_unquoted: bool,
    /// The table's columns. Without a header they are in the files' order, and a header must name at least one.
    ///
    /// So must a Parquet file. For those, this is empty unless the client has left some files unchecked, and it has the
    /// fields of a struct but not the struct itself.
    pub column_names: Vec<String>,
}

/// What becomes of a line of CSV that may or may not be a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RowPolicy {
    Keep,
    Skip,
    Refuse,
}

/// How the fields of CSV or JSON become values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueOptions {
    /// The field that means NULL, if the user has said. Otherwise the usual markers do.
    pub null: Option<String>,
    /// A `strftime` pattern for dates, and for the dates of timestamps.
    pub date_format: Option<String>,
    /// The zone of an instant that has no offset, if that is not UTC.
    pub time_zone: Option<String>,
    /// The columns whose notation is not the standard one.
    pub notations: Vec<(String, Notation)>,
    /// What the sample showed of some columns, and the answer depends on. A scan fails at a value that contradicts it.
    #[serde(with = "OptionalSince::<13>")]
    pub assumptions: Vec<(String, Assumption)>,
    /// Whether the files are a table of Spark. A scan then reads lines and values as Spark does, or fails.
    #[serde(with = "Since::<15>")]
    pub follows_spark: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assumption {
    /// It has no number like `1.200`, whose meaning nothing in the table settles.
    NoAmbiguousPoint,
    /// No value has to be rewritten, as `31.01.2027` has. The statement uses it as text.
    NotRewritten,
    /// No fraction has two spellings, as `1.10` and `1.1` are.
    OnlySpellings {
        /// Each is the hash of a number without its last zeros, and its decimal places. They are sorted.
        known: Vec<(u64, usize)>,
        /// If this is set, any other fraction ends in zeros only in order to have this many places.
        min_places: Option<usize>,
    },
    /// Only this byte, a `T` or a space, comes between a date and its time. A function of text reads the column.
    TimeSeparator(u8),
    /// No instant has an offset other than zero, so each is printed with the date that the file has.
    NoOffset,
}

/// What programs write for a missing value. Among numbers, dates or booleans, it can be nothing else.
pub const NULL_MARKERS: [&str; 10] =
    ["NULL", "null", "NA", "N/A", "n/a", "#N/A", "<NA>", "NaT", "None", "\\N"];

/// How a column writes its numbers or its dates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notation {
    /// `1234.5`, and dates that have one meaning, such as `2027-01-31` and `31 Jan 2027`.
    Standard,
    /// `1,234.5` and `1/31/2027`.
    American,
    /// `1.234,5` and `31/1/2027`.
    European,
}

impl Default for CsvOptions {
    fn default() -> Self {
        Self {
            delimiter: b',',
            quote: Some(b'"'),
            escape: None,
            has_header: true,
            skipped_lines: 0,
            empty_rows: RowPolicy::Keep,
            totals: RowPolicy::Keep,
            may_be_unquoted: false,
            column_names: Vec::new(),
        }
    }
}

/// Starts the entry of [`ValueOptions::notations`] that marks a lenient column. A plan needs that mark before its cluster is
/// finalized too, when a field of its own would be left out.
const LENIENT_PREFIX: &str = "tidewater lenient column ";
/// Likewise, for a column that no file may have.
const ABSENT_PREFIX: &str = "tidewater absent column ";
/// Likewise, for a column whose values must print as they are written.
const PRINTED_PREFIX: &str = "tidewater printed column ";

impl ReadOptions {
    /// Makes a scan fail at a field of this column, or part of one, whose value would print otherwise. A column of text stores it.
    pub fn assume_printed_as_written(&mut self, path: &str) {
        self.values.notations.push((format!("{PRINTED_PREFIX}{path}"), Notation::Standard));
    }

    pub fn must_print_as_written(&self, path: &str) -> bool {
        self.values.notations.iter().any(|(name, _)| name.strip_prefix(PRINTED_PREFIX) == Some(path))
    }

    /// Makes a scan fail at a file that has a column of this name in any case. The statement has taken that name for an alias.
    pub fn assume_absent(&mut self, column: &str) {
        self.values.notations.push((format!("{ABSENT_PREFIX}{}", column.to_lowercase()), Notation::Standard));
    }

    /// The columns that [no file may have](Self::assume_absent), in lower case.
    pub fn absent_columns(&self) -> impl Iterator<Item = &str> {
        self.values.notations.iter().filter_map(|(name, _)| name.strip_prefix(ABSENT_PREFIX))
    }

    /// Fails with a message if a Parquet or CSV file may not have these columns.
    pub fn check_columns<'a>(&self, names: impl Iterator<Item = &'a str> + Clone) -> Result<(), String> {
        let find = |absent: &str| names.clone().find(|name| name.to_lowercase() == absent);
        match self.absent_columns().find_map(find) {
            Some(name) => Err(hidden_by_alias(name, "schema_files=all")),
            None => self.allowed_columns().map_or(Ok(()), |allowed| allowed.check(names)),
        }
    }

    /// Marks a column that only breaks ties. A field of text that does not fit its type is then read as NULL, and an INT96
    /// loses its nanoseconds. Otherwise the scan fails at such a value.
    pub fn make_lenient(&mut self, column: &str) {
        self.values.notations.push((format!("{LENIENT_PREFIX}{column}"), Notation::Standard));
    }

    pub fn is_lenient(&self, column: &str) -> bool {
        self.values.notations.iter().any(|(name, _)| name.strip_prefix(LENIENT_PREFIX) == Some(column))
    }

    /// Returns the only columns that a file may have, if they are limited.
    pub fn allowed_columns(&self) -> Option<AllowedColumns> {
        let names = self.only_columns.as_ref()?;
        let in_any_case = names.iter().filter(|name| self.ignores_case_of(name));
        Some(AllowedColumns {
            exact: names.iter().cloned().collect(),
            by_lowercase: in_any_case.map(|name| (name.to_lowercase(), name.clone())).collect(),
        })
    }

    /// Whether this column's type comes from the table's metadata or from the user.
    pub fn has_declared_type(&self, column: &str) -> bool {
        self.has_declared_types
            && (self.stated_columns.is_empty() || self.stated_columns.iter().any(|it| it == column))
    }

    /// Whether the files have exactly the table's columns, as those of a cluster table do. No name then means a struct's field.
    pub fn has_exact_columns(&self) -> bool {
        !self.ignores_case && self.column_mapping.is_empty()
    }

    /// Whether a file may have this column in another case. If some of a table's columns must be spelled exactly, it
    /// does not set `ignores_case`, and maps each of the others to its spellings.
    pub fn ignores_case_of(&self, column: &str) -> bool {
        self.ignores_case || self.column_mapping.iter().any(|it| it.name == column && it.field_id.is_none())
    }

    /// Returns the position of the table's column `wanted` among a file's columns.
    pub fn find_column<'a>(
        &self,
        mut names: impl Iterator<Item = &'a str> + Clone,
        wanted: &str,
    ) -> Option<usize> {
        names.clone().position(|name| name == wanted).or_else(|| {
            let wanted = self.ignores_case_of(wanted).then(|| wanted.to_lowercase())?;
            names.position(|name| name.to_lowercase() == wanted)
        })
    }
}

/// Says that a file has a column that was [assumed absent](ReadOptions::assume_absent), and which option would find it.
pub fn hidden_by_alias(column: &str, option: &str) -> String {
    format!(
        "it has a column \"{column}\" that the sample of its schema lacks, so the query took that name for an alias. Give \
         PATH#{option}, or rename the alias"
    )
}

/// The columns of a table whose schema comes from a sample, for a statement that must see all that its files have.
pub struct AllowedColumns {
    exact: HashSet<String>,
    by_lowercase: HashMap<String, String>,
}

impl AllowedColumns {
    pub fn has_exactly(&self, name: &str) -> bool {
        self.exact.contains(name)
    }

    /// Returns the first of a file's columns that no column of the table would be read from.
    pub fn find_other<'a>(&self, mut names: impl Iterator<Item = &'a str> + Clone) -> Option<&'a str> {
        let mut taken: HashSet<&str> = names.clone().filter(|name| self.has_exactly(name)).collect();
        let mut take =
            |name: &str| self.by_lowercase.get(&name.to_lowercase()).is_some_and(|it| taken.insert(it));
        names.find(|name| !self.has_exactly(name) && !take(name))
    }

    /// Fails with a message if a Parquet or CSV file with these columns has another than the table's.
    fn check<'a>(&self, names: impl Iterator<Item = &'a str> + Clone) -> Result<(), String> {
        let Some(name) = self.find_other(names) else { return Ok(()) };
        Err(format!(
            "it has a column \"{name}\" that the files which the schema was taken from lack, so the result would \
             leave it out. Add #schema_files=all to the path, or name the columns that you need"
        ))
    }
}

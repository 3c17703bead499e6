//! Tables that are plain folders of files, and the results that are written to such folders.
//!
//! The catalog remembers such a table as a path, whose options have its declared columns.

use serde::{Deserialize, Serialize};

use super::lexer::{quoted, string_literal};
use super::statements::{Outcome, unsupported};
use super::{Dialect, PartitionClause};
use crate::functions::spark::{PARTITION_VALUE, STRICTLY, WITHIN_LENGTH};
use crate::insert::NULL_PARTITION;

/// The name and the type of a column. The type is spelled so that both a path's options and SQL can have it.
pub type Column = (String, String);

/// The options of a folder of Parquet files that does not declare its columns.
pub const UNDECLARED_PARQUET: &str = "#format=parquet&rules=spark";

#[derive(Default)]
pub struct FolderTable {
    pub location: String,
    /// The options that say how to read the files.
    pub options: Vec<(String, String)>,
    pub columns: Vec<Column>,
    pub partition_columns: Vec<Column>,
    /// The name and the length of each column that is a VARCHAR. Its type is STRING, since only writers apply a length.
    pub lengths: Vec<(String, String)>,
    /// Whether it is `STORED AS` a format, so that an overwrite keeps the partitions for which it has no rows.
    pub is_of_hive: bool,
}

/// A query's rows go to a folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Export {
    pub location: String,
    /// The column and the value of each level below the location that leads to the folder. It is `None` for NULL.
    pub partition: Vec<(String, Option<PartitionValue>)>,
    pub partition_by: Vec<String>,
    pub replaces: Replaced,
    /// Without this, the files are Parquet.
    pub text: Option<TextFormat>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartitionValue {
    /// It is also the value of a folder such as `month=01`.
    Integer(i64),
    Text(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replaced {
    #[default]
    Everything,
    /// The partitions that the result has rows for.
    OwnPartitions,
    /// The folder must be new or empty.
    Nothing,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TextFormat {
    /// Without this, the result has one column of lines.
    pub csv: Option<CsvFormat>,
    pub compression: Option<Compression>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Compression {
    Gzip,
    Bzip2,
}

/// CSV files whose columns are not declared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CsvSource {
    pub location: String,
    pub delimiter: char,
    pub has_header: bool,
    pub null: String,
    /// Otherwise all the columns are strings.
    pub infers_types: bool,
}

/// The one column that the path of a [`CsvSource`] has until its own are known.
pub fn unknown_columns() -> Vec<Column> {
    vec![("columns still to be inferred".into(), "STRING".into())]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CsvFormat {
    pub delimiter: char,
    pub has_header: bool,
    /// The fields that stand for NULL and for an empty string.
    pub null: String,
    pub empty: String,
}

/// An INSERT, for the case that its table turns out to be a folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Insert {
    pub table: String,
    pub(super) overwrites: bool,
    /// Whether the session's overwrites keep the partitions for which they have no rows.
    pub(super) is_dynamic: bool,
    /// The columns to which PARTITION gives a value, with its SQL.
    pub(super) constants: Vec<(String, String)>,
    /// The other columns in PARTITION.
    pub(super) without_values: Vec<String>,
    pub(super) columns: Vec<String>,
    pub(super) is_by_name: bool,
    pub(super) query: String,
    /// Why the statement cannot run on any other kind of table.
    pub refusal: Option<String>,
}

/// How the options begin of a table that the Spark dialect has declared without naming its rules.
const UNMARKED_OPTIONS: [&str; 3] = [
    "format=parquet&schema=",
    "format=json&schema=",
    "format=csv&header=false&totals=keep&empty_rows=keep&delimiter=",
];

fn is_unmarked(path: &str) -> bool {
    let is_own = |option: &str| ["partitions=", "overwrite="].iter().any(|it| option.starts_with(it));
    path.split_once('#').is_some_and(|(_, options)| {
        UNMARKED_OPTIONS.iter().any(|it| options.starts_with(it))
            && !options.contains("&rules=")
            && options.split_once("&schema=").is_some_and(|(_, rest)| rest.split('&').skip(1).all(is_own))
    })
}

/// The path by which this statement reads a remembered table.
pub fn with_rules_of(statement: &str, path: &str) -> String {
    match is_unmarked(path) && Dialect::of_statement(statement).is_spark() {
        // Only the Spark dialect spells out all those options of CSV.
        true if path.contains("#format=csv") => format!("{path}&rules=spark"),
        true => format!("{path}&rules=unknown"),
        false => path.into(),
    }
}

/// Like [`with_rules_of`], for a table that it only reads. Both dialects have remembered a folder by its bare path.
pub fn read_with_rules_of(statement: &str, path: &str) -> String {
    let path = with_rules_of(statement, path);
    if Dialect::of_statement(statement).is_spark() { of_unknown_rules(&path) } else { path }
}

/// The path by which the Spark dialect reads one that may have stood for ``parquet.`path` ``.
pub(super) fn of_unknown_rules(path: &str) -> String {
    if path.contains('#') { path.into() } else { format!("{path}#rules=unknown") }
}

/// With this comment, `CREATE TABLE … LOCATION` brings back a table that a catalog has had. Its path is not respelled, since
/// the spelling is all that shows whose rules it has.
pub const AS_REMEMBERED: &str = "/* tidewater: as remembered */";

/// The path that a new table remembers. Its format goes last if [`with_rules_of`] would take it for a table of Spark's.
pub fn unambiguous(path: &str) -> String {
    let parts = path.split_once('#').and_then(|(folder, options)| Some((folder, options.split_once('&')?)));
    match parts.filter(|_| is_unmarked(path)) {
        Some((folder, (format, others))) => format!("{folder}#{others}&{format}"),
        None => path.into(),
    }
}

fn escaped(value: &str) -> String {
    value.replace('%', "%25").replace('&', "%26")
}

/// The value of an option that lists columns.
pub fn listed(columns: &[Column]) -> Outcome<String> {
    if let Some((name, _)) =
        columns.iter().find(|it| it.0.contains([',', ':', '<', '>', '(', ')']) || it.0.trim() != it.0)
    {
        return unsupported(format!("the name \"{name}\" for a column of files"));
    }
    Ok(escaped(
        &Vec::from_iter(columns.iter().map(|(name, data_type)| format!("{name}:{data_type}"))).join(","),
    ))
}

fn columns_in(list: &str) -> Vec<Column> {
    let mut depth = 0;
    let ends_column = |character: char| {
        depth += i32::from("<(".contains(character)) - i32::from(">)".contains(character));
        character == ',' && depth == 0
    };
    let columns = list.split(ends_column).filter_map(|it| it.split_once(':'));
    columns.map(|(name, data_type)| (name.into(), data_type.into())).collect()
}

impl FolderTable {
    pub fn path(&self) -> Outcome<String> {
        let mut options =
            Vec::from_iter(self.options.iter().map(|(name, value)| format!("{name}={}", escaped(value))));
        options.push("rules=spark".into());
        options.push(format!("schema={}", listed(&self.columns)?));
        if !self.lengths.is_empty() {
            options.push(format!("lengths={}", listed(&self.lengths)?));
        }
        if !self.partition_columns.is_empty() {
            options.push(format!("partitions={}", listed(&self.partition_columns)?));
            options.extend(self.is_of_hive.then(|| "overwrite=dynamic".into()));
        }
        Ok(format!("{}#{}", self.location, options.join("&")))
    }

    fn length_of(&self, column: &str) -> Option<usize> {
        self.lengths.iter().find(|it| it.0 == column)?.1.parse().ok()
    }

    /// Returns `None` for a path that declares no columns.
    fn of_path(path: &str) -> Option<Self> {
        let (location, options) = path.split_once('#')?;
        let mut table = Self { location: location.into(), ..Self::default() };
        for (name, value) in options.split('&').filter_map(|it| it.split_once('=')) {
            let value = value.replace("%26", "&").replace("%25", "%");
            match name {
                "schema" => table.columns = columns_in(&value),
                "partitions" => table.partition_columns = columns_in(&value),
                "lengths" => table.lengths = columns_in(&value),
                "overwrite" => table.is_of_hive = value == "dynamic",
                _ => table.options.push((name.into(), value)),
            }
        }
        (!table.columns.is_empty()).then_some(table)
    }
}

impl Insert {
    /// Returns the query and the export that this statement is, if the table at `path` is a folder with declared columns.
    pub(super) fn to_folder(&self, path: &str) -> Outcome<Option<(String, Export)>> {
        let Some(table) = FolderTable::of_path(path) else { return Ok(None) };
        if table.options.iter().any(|(name, value)| name == "format" && value != "parquet") {
            return unsupported("an INSERT into a table of text files");
        } else if self.is_by_name {
            return unsupported("BY NAME for a table that is a plain folder");
        }
        let clause = PartitionClause {
            with_values: self.constants.iter().map(|it| it.0.clone()).collect(),
            without_values: self.without_values.clone(),
            is_dynamic: self.is_dynamic,
            is_of_overwrite: self.overwrites,
        };
        clause.check(&Vec::from_iter(table.partition_columns.iter().map(|it| it.0.clone())))?;
        let constant =
            |column: &Column| self.constants.iter().find(|it| it.0.eq_ignore_ascii_case(&column.0));
        let fixed = table.partition_columns.iter().map_while(|it| Some((it, &constant(it)?.1)));
        let fixed = Vec::from_iter(fixed);
        if fixed.len() < self.constants.len() {
            return unsupported(
                "a PARTITION whose values are not those of the table's first partition columns",
            );
        }
        let dynamic = &table.partition_columns[fixed.len()..];
        let replaces = match self.overwrites {
            false => Replaced::Nothing,
            true if !dynamic.is_empty() && (self.is_dynamic || table.is_of_hive) => Replaced::OwnPartitions,
            true => Replaced::Everything,
        };
        let mut items = self.items(&table, dynamic)?;
        let mut export = Export { location: table.location.clone(), replaces, ..Export::default() };
        export.partition_by = dynamic.iter().map(|it| it.0.clone()).collect();
        for (position, ((name, data_type), sql)) in fixed.into_iter().enumerate() {
            let value = partition_value(sql, data_type)?;
            if let (Some(PartitionValue::Text(text)), Some(length)) = (&value, table.length_of(name))
                && text.chars().count() > length
            {
                return Err(tidewater_types::Failure::invalid(format!(
                    "{text} is too long for {name}, which is VARCHAR({length})"
                )));
            }
            // A replacement of partitions holds the lock of the whole table, which its readers wait for.
            if replaces == Replaced::OwnPartitions {
                items.push(format!(
                    "CAST({} AS {data_type}) AS {}",
                    if value.is_some() { sql } else { "NULL" },
                    quoted(name)
                ));
                export.partition_by.insert(position, name.clone());
            } else {
                export.partition.push((name.clone(), value));
            }
        }
        let given =
            if self.columns.is_empty() { table.columns.len() + dynamic.len() } else { self.columns.len() };
        let aliases = Vec::from_iter((0..given).map(|position| format!("`value {position}`"))).join(", ");
        Ok(Some((
            format!("SELECT {} FROM ({}) AS inserted({aliases})", items.join(", "), self.query),
            export,
        )))
    }

    /// The select list that gives the query's values the names and the types of these columns.
    fn items(&self, table: &FolderTable, partition_columns: &[Column]) -> Outcome<Vec<String>> {
        let columns = &table.columns;
        let mut items = Vec::new();
        let mut unused = self.columns.len();
        for (position, (name, data_type)) in columns.iter().chain(partition_columns).enumerate() {
            let listed = self.columns.iter().position(|it| it.eq_ignore_ascii_case(name));
            unused -= usize::from(listed.is_some());
            let source = listed.or(self.columns.is_empty().then_some(position));
            let mut value = format!(
                "{STRICTLY}(CAST({} AS {data_type}))",
                source.map_or("NULL".into(), |it| format!("`value {it}`"))
            );
            if let Some(length) = table.length_of(name) {
                value = format!("{WITHIN_LENGTH}({value}, {length}, {})", string_literal(name));
            }
            if position >= columns.len() && data_type == "STRING" {
                value = format!("{PARTITION_VALUE}({value})");
            }
            items.push(format!("{value} AS {}", quoted(name)));
        }
        if unused > 0 {
            return Err(tidewater_types::Failure::invalid(
                "INSERT names a column twice, or one that the table lacks",
            ));
        }
        Ok(items)
    }
}

fn partition_value(sql: &str, data_type: &str) -> Outcome<Option<PartitionValue>> {
    let untyped = sql.get(..4).filter(|it| it.eq_ignore_ascii_case("date")).map_or(sql, |_| sql[4..].trim());
    let string = untyped.get(1..untyped.len().saturating_sub(1)).map(|it| it.replace("''", "'"));
    let string = string.filter(|it| string_literal(it) == untyped);
    let text = string.as_deref().unwrap_or(sql);
    let is_date = || {
        text.len() == "2027-01-31".len() && {
            <arrow::datatypes::Date32Type as arrow::compute::kernels::cast_utils::Parser>::parse(text)
                .is_some()
        }
    };
    let bits = [("TINYINT", 8), ("SMALLINT", 16), ("INT", 32), ("BIGINT", 64)]
        .into_iter()
        .find(|it| it.0 == data_type);
    Ok(Some(match (data_type, text.parse::<i64>().ok()) {
        _ if text.is_empty() || sql.eq_ignore_ascii_case("null") => return Ok(None),
        (_, Some(number)) if bits.is_some_and(|(_, bits)| matches!(number >> (bits - 1), -1 | 0)) => {
            PartitionValue::Integer(number)
        }
        ("STRING", _) if text == NULL_PARTITION => return Ok(None),
        ("STRING", number) if string.is_some() || number.is_some_and(|it| it.to_string() == text) => {
            PartitionValue::Text(text.into())
        }
        ("DATE", _) if is_date() => PartitionValue::Text(text.into()),
        ("BOOLEAN", _) if matches!(&*text.to_lowercase(), "true" | "false") => {
            PartitionValue::Text(text.to_lowercase())
        }
        _ => return unsupported(format!("{sql} as the value of a partition of type {data_type}")),
    }))
}

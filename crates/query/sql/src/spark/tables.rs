//! CREATE TABLE, and the views over files.
//!
//! | The table is | It becomes |
//! |---|---|
//! | `USING delta` or `iceberg` | That lake table |
//! | In another format, with a `LOCATION` | A remembered [folder](super::folders) |
//! | Without a `LOCATION` | The cluster's own, or the lake table that its name leads to |

use std::collections::BTreeMap;

use super::Target;
use super::folders::{Column, CsvSource, FolderTable, UNDECLARED_PARQUET, unknown_columns};
use super::lexer::{Kind, as_written, quoted, string_literal};
use super::statements::{Outcome, Reader, Statement, unsupported};
use crate::functions::spark::PARTITION_VALUE;

/// A cluster's table has no partitions. It has a property that starts like this for each column that it was partitioned by.
pub const PARTITION_PROPERTY: &str = "tidewater.partition_column.";
/// That property has this value if Spark keeps the column after all the others.
pub const STAYS_LAST: &str = "last";

/// The formats that one of the cluster's tables can stand for, since it is known what an overwrite of each deletes.
const STORED_FORMATS: [&str; 7] = ["parquet", "csv", "json", "delta", "iceberg", "hive", "textfile"];

/// The names and values that follow the `#` of a path.
type PathOptions = Vec<(String, String)>;

/// The options of a format, by their names in lower case. Whoever obeys one takes it out.
#[derive(Default)]
pub struct Options(BTreeMap<String, String>);

impl Options {
    pub fn take(&mut self, name: &str) -> Option<String> {
        self.0.remove(name)
    }

    pub fn flag(&mut self, name: &str) -> Outcome<bool> {
        let value = self.take(name).map_or(Ok(false), |it| it.to_lowercase().parse());
        value.or_else(|_| unsupported(format!("a value of {name} other than true or false")))
    }

    pub fn delimiter(&mut self) -> Outcome<char> {
        let both = [self.take("sep"), self.take("delimiter")];
        match both.into_iter().flatten().next().as_deref().unwrap_or(",").as_bytes() {
            b"\\t" => Ok('\t'),
            &[byte] if !b"\\\"\r\n".contains(&byte) => Ok(byte.into()),
            _ => unsupported("a delimiter other than one plain ASCII character"),
        }
    }

    /// Refuses the options that nothing has taken.
    pub fn finish(self) -> Outcome<()> {
        self.0.keys().next().map_or(Ok(()), |name| unsupported(format!("the option {name}")))
    }
}

struct ColumnDefinition {
    column: Column,
    /// The whole definition as Tidewater spells it.
    sql: String,
}

#[derive(Default)]
struct Table {
    columns: Vec<ColumnDefinition>,
    /// The entries of PARTITIONED BY, which may be transforms.
    partition_by: Vec<String>,
    format: Option<String>,
    is_of_hive: bool,
    /// The delimiter of ROW FORMAT DELIMITED.
    delimiter: Option<String>,
    options: Options,
    properties: Options,
    location: Option<String>,
    /// The COMMENT clause.
    description: String,
    /// The entries of TBLPROPERTIES, as Tidewater spells them.
    property_entries: Vec<String>,
    query: Option<String>,
}

impl Reader<'_> {
    pub(super) fn options(&mut self) -> Outcome<Options> {
        let option = |mut item: Self| {
            let name = item.string().or_else(|_| item.dotted_name().map(|it| it.join(".")))?;
            item.takes("=");
            let value = item.next_if("a value", |it| matches!(it, Kind::Text(_) | Kind::Word))?;
            item.end().map(|()| (name.to_lowercase(), value))
        };
        self.list()?.into_iter().map(option).collect::<Outcome<_>>().map(Options)
    }

    /// Leaves out the comments of fields.
    fn data_type(&mut self) -> Outcome<String> {
        let name = self.name()?.to_uppercase();
        if self.takes("<") {
            let mut parts = Vec::new();
            while parts.is_empty() || self.takes(",") {
                let field = if name == "STRUCT" { self.name()? + ":" } else { String::new() };
                self.takes(":");
                parts.push(field + &self.data_type()?);
                if self.takes("COMMENT") {
                    self.string()?;
                }
            }
            return if self.takes(">") {
                Ok(format!("{name}<{}>", parts.join(",")))
            } else {
                self.expected(">")
            };
        }
        let numbers = if self.has_list() { self.list()? } else { Vec::new() };
        let numbers =
            Vec::from_iter(numbers.iter().map(|it| as_written(it.rest).trim().to_owned())).join(",");
        Ok(match &*name {
            "DECIMAL" | "DEC" | "NUMERIC" => {
                format!("DECIMAL({})", if numbers.is_empty() { "10,0" } else { &numbers })
            }
            _ if !numbers.is_empty() => format!("{name}({numbers})"),
            "TIMESTAMP" => "TIMESTAMP_LTZ".into(),
            "INTEGER" => "INT".into(),
            "LONG" => "BIGINT".into(),
            "SHORT" => "SMALLINT".into(),
            "BYTE" => "TINYINT".into(),
            _ => name,
        })
    }

    fn column(mut self) -> Outcome<ColumnDefinition> {
        let name = self.name()?;
        let data_type = self.data_type()?;
        let own_type = data_type.replace("TIMESTAMP_LTZ", "TIMESTAMPTZ");
        let sql = format!("{} {own_type} {}", quoted(&name), self.respelled()?);
        self.takes("NOT NULL");
        if self.takes("COMMENT") {
            self.string()?;
        }
        if !self.rest.is_empty() {
            return unsupported(format!(
                "{} in the definition of a column",
                self.rest[0].text.to_uppercase()
            ));
        }
        Ok(ColumnDefinition { column: (name, data_type), sql })
    }

    pub(super) fn column_sql(self) -> Outcome<String> {
        Ok(self.column()?.sql)
    }

    fn table_definition(&mut self) -> Outcome<Table> {
        let mut table = Table::default();
        if self.has_list() && !self.rest.get(1).is_some_and(|it| it.is_any("select with")) {
            table.columns = self.list()?.into_iter().map(Self::column).collect::<Outcome<_>>()?;
        }
        let mut clauses = Vec::new();
        while let Some(first) = self.rest.first()
            && self.table_clause(&mut table)?
        {
            clauses.push(first.text.to_uppercase());
        }
        let count = |word: &str| clauses.iter().filter(|it| *it == word).count();
        if let Some(word) = clauses.iter().find(|it| count(it) > 1) {
            return unsupported(format!("CREATE TABLE with {word} twice"));
        } else if count("USING") > 0 && count("ROW") + count("STORED") > 0 {
            return unsupported("CREATE TABLE with both USING and one of Hive's formats");
        }
        if self.takes("AS") || self.has_list() || self.rest.first().is_some_and(|it| it.is_any("select with"))
        {
            table.query = Some(self.remainder()?);
        } else if let Some(other) = self.rest.first().filter(|it| it.kind == Kind::Word) {
            return unsupported(format!("CREATE TABLE with {}", other.text.to_uppercase()));
        }
        table.location =
            table.location.or(table.options.take("path")).map(|it| self.session.path_of(&it)).transpose()?;
        self.end().map(|()| table)
    }

    /// Returns false at anything that is not a clause.
    fn table_clause(&mut self, table: &mut Table) -> Outcome<bool> {
        if self.takes("USING") {
            table.format = Some(self.dotted_name()?.join(".").to_lowercase());
            table.is_of_hive = table.format.as_deref() == Some("hive");
        } else if self.takes("OPTIONS") || self.takes("WITH SERDEPROPERTIES") {
            table.options = self.options()?;
        } else if self.takes("LOCATION") {
            table.location = Some(self.string()?);
        } else if self.takes("COMMENT") {
            table.description += &format!(" COMMENT {}", string_literal(&self.string()?));
        } else if self.takes("TBLPROPERTIES") {
            for entry in self.clone().list()? {
                table.property_entries.push(entry.respelled()?);
            }
            table.properties = self.options()?;
        } else if self.takes("PARTITIONED BY") {
            for entry in self.list()? {
                if entry.rest.get(1).is_some_and(|it| it.kind == Kind::Word) {
                    table.partition_by.push(quoted(&table.columns.push_mut(entry.column()?).column.0));
                } else {
                    table.partition_by.push(if let [name] = entry.rest {
                        quoted(&name.value())
                    } else {
                        entry.respelled()?
                    });
                }
            }
        } else if self.takes("CLUSTER BY") {
            // It only says how to lay out the files.
            self.list()?;
        } else {
            return self.hive_format(table);
        }
        Ok(true)
    }

    fn hive_format(&mut self, table: &mut Table) -> Outcome<bool> {
        let of_class = |class: &str| match class.rsplit('.').next().unwrap_or_default() {
            "ParquetHiveSerDe" | "MapredParquetInputFormat" => "parquet".into(),
            "TextInputFormat" => "textfile".into(),
            "AvroSerDe" => "avro".into(),
            other => other.to_owned(),
        };
        let format = if self.takes("ROW FORMAT SERDE") {
            of_class(&self.string()?)
        } else if self.takes("ROW FORMAT DELIMITED") {
            table.delimiter = self.takes("FIELDS TERMINATED BY").then(|| self.string()).transpose()?;
            if self.takes("LINES TERMINATED BY") && self.string()? != "\n" {
                return unsupported("LINES TERMINATED BY another character");
            }
            "textfile".into()
        } else if self.takes("STORED AS INPUTFORMAT") {
            let format = of_class(&self.string()?);
            self.takes("OUTPUTFORMAT");
            self.string().map(|_| format)?
        } else if self.takes("STORED AS") {
            self.name()?.to_lowercase().replace("parquetfile", "parquet")
        } else {
            return Ok(false);
        };
        table.is_of_hive = true;
        // A SerDe says more than the format of the files that it reads.
        if table.format.as_ref().is_none_or(|it| it == "textfile") {
            table.format = Some(format);
        }
        Ok(true)
    }

    /// `head` has the words up to the table's name, and that name.
    pub(super) fn create_table(mut self, head: &str, is_of_cluster: bool) -> Outcome<Statement> {
        let mut table = self.table_definition()?;
        let is_in_lake = !is_of_cluster && table.format.is_none()
            || matches!(table.format.as_deref(), Some("delta" | "iceberg"));
        if let Some(location) = table.location.clone().filter(|_| !is_in_lake) {
            let (path, source) = table.path()?;
            let target = source.map_or(Target::NewFolder(location), Target::Csv);
            return Ok(Statement::Targeted(format!("{head} LOCATION {}", string_literal(&path)), target));
        }
        if let Some(format) = table.format.as_deref().filter(|it| !STORED_FORMATS.contains(it)) {
            return unsupported(format!("the format {format}"));
        }
        table.options.take("compression");
        std::mem::take(&mut table.options).finish()?;
        let mut clauses = table.description.clone();
        if is_in_lake
            && (!is_of_cluster || table.location.is_some() || table.format.as_deref() == Some("iceberg"))
        {
            clauses.extend(table.format.iter().map(|it| format!(" USING {it}")));
            clauses.extend(table.location.iter().map(|it| format!(" LOCATION {}", string_literal(it))));
            if !table.partition_by.is_empty() {
                clauses += &format!(" PARTITIONED BY ({})", table.partition_by.join(", "));
            }
        } else if !is_of_cluster && !table.partition_by.is_empty() {
            return unsupported("a partitioned lake table that is not USING delta or iceberg");
        } else if is_in_lake && table.partition_by.len() > 1 {
            // The cluster's table would not know which columns a dynamic overwrite has left out.
            return unsupported("a Delta table with several partition columns, but no LOCATION or catalog,");
        } else if !table.partition_by.is_empty() {
            table.record_partition_columns(if is_in_lake { "in place" } else { STAYS_LAST })?;
            if !is_in_lake {
                table.move_partition_columns_last()?;
            }
        }
        if !table.property_entries.is_empty() {
            clauses += &format!(" TBLPROPERTIES ({})", table.property_entries.join(", "));
        }
        let columns = Vec::from_iter(table.columns.iter().map(|it| it.sql.as_str())).join(", ");
        let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
        clauses.extend(table.query.map(|it| format!(" AS {it}")));
        Ok(Statement::Sql(format!("{head}{columns}{clauses}")))
    }

    /// `head` has the words of a CREATE VIEW up to the view's name, and that name.
    pub(super) fn view_of_files(mut self, head: &str) -> Outcome<Statement> {
        let (path, source) = self.table_definition()?.path()?;
        let sql = format!("{head} AS SELECT * FROM {}", string_literal(&path));
        Ok(Statement::Targeted(sql, source.map_or(Target::None, Target::Csv)))
    }
}

impl Table {
    /// For one of the cluster's own tables, which has no partitions.
    fn record_partition_columns(&mut self, place: &str) -> Outcome<()> {
        for column in &self.partition_by {
            let Some(name) = column.strip_prefix('`').and_then(|it| it.strip_suffix('`')) else {
                return unsupported(format!("PARTITIONED BY {column}, outside an Iceberg catalog,"));
            };
            let key =
                string_literal(&format!("{PARTITION_PROPERTY}{}", name.replace("``", "`").to_lowercase()));
            self.property_entries.push(format!("{key} = '{place}'"));
            // The column of a Delta table stays in its place, so the query cannot give it another value.
            let is_kept = format!("{PARTITION_VALUE}({column}) IS NOT DISTINCT FROM {column}");
            let advice =
                string_literal(&format!("a partition column cannot be empty: write nullif({column}, '')"));
            if let Some(query) = self.query.as_mut().filter(|_| place != STAYS_LAST) {
                *query = format!("SELECT * FROM ({query}) WHERE assert_true({is_kept}, {advice}) IS NULL");
            }
        }
        Ok(())
    }

    fn move_partition_columns_last(&mut self) -> Outcome<()> {
        if self.is_of_hive {
            return unsupported("a partitioned Hive table without a LOCATION");
        }
        let names = self.partition_by.join(", ");
        let values =
            Vec::from_iter(self.partition_by.iter().map(|it| format!("{PARTITION_VALUE}({it}) AS {it}")))
                .join(", ");
        self.query =
            self.query.take().map(|query| format!("SELECT * EXCEPT ({names}), {values} FROM ({query})"));
        let level = |it: &ColumnDefinition| {
            self.partition_by.iter().position(|name| name.eq_ignore_ascii_case(&quoted(&it.column.0)))
        };
        self.columns.sort_by_key(level);
        Ok(())
    }

    /// The path of a table that is a plain folder. It also returns the files if its columns are still to be found there.
    fn path(mut self) -> Outcome<(String, Option<CsvSource>)> {
        let Some(location) = self.location.clone().filter(|_| self.query.is_none()) else {
            return unsupported("a table of plain files with a query, or without a location,");
        };
        let (options, csv) = self.read_options(&location)?;
        self.options.finish()?;
        if self.columns.is_empty() {
            // Spark would infer other types for the columns of JSON, and for partition columns.
            return match (self.format.as_deref(), csv) {
                _ if !self.partition_by.is_empty() => {
                    unsupported("a table with partitions that does not declare its columns")
                }
                (None | Some("parquet"), _) => Ok((location + UNDECLARED_PARQUET, None)),
                (_, Some(csv)) => Ok((
                    FolderTable { location, options, columns: unknown_columns(), ..Default::default() }
                        .path()?,
                    Some(csv),
                )),
                (Some(format), _) => {
                    unsupported(format!("a table of {format} that does not declare its columns"))
                }
            };
        }
        let mut columns = Vec::from_iter(self.columns.into_iter().map(|it| it.column));
        let mut lengths = Vec::new();
        for (name, data_type) in &mut columns {
            if let Some(length) = data_type.strip_prefix("VARCHAR(").and_then(|it| it.strip_suffix(')')) {
                lengths.push((name.clone(), length.into()));
                *data_type = "STRING".into();
            }
        }
        let mut table = FolderTable {
            location,
            options,
            columns,
            lengths,
            is_of_hive: self.is_of_hive,
            ..Default::default()
        };
        for name in &self.partition_by {
            let Some(position) = table.columns.iter().position(|it| quoted(&it.0).eq_ignore_ascii_case(name))
            else {
                return unsupported(format!("PARTITIONED BY {name}, which is no column,"));
            };
            table.partition_columns.push(table.columns.remove(position));
        }
        Ok((table.path()?, None))
    }

    /// Turns the format and its options into the options of a path.
    fn read_options(&mut self, location: &str) -> Outcome<(PathOptions, Option<CsvSource>)> {
        let of_csv = |delimiter: String, quote: &str, null: String, skipped: String| {
            let escape = if quote.is_empty() { "" } else { "\\" };
            let fixed = [("format", "csv"), ("header", "false"), ("totals", "keep"), ("empty_rows", "keep")];
            let own = [
                ("delimiter", &*delimiter),
                ("quote", quote),
                ("escape", escape),
                ("null", &null),
                ("skip", &skipped),
            ];
            Vec::from_iter(
                fixed.iter().chain(&own).map(|(name, value)| (name.to_string(), value.to_string())),
            )
        };
        self.options.take("compression");
        let is_nested = self.columns.iter().any(|it| it.column.1.contains('<'));
        let options = match self.format.as_deref().unwrap_or("parquet") {
            format @ ("parquet" | "json") => vec![("format".into(), format.into())],
            "csv" if self.columns.iter().any(|it| it.column.0 == "_corrupt_record") => {
                return unsupported("the column _corrupt_record for CSV");
            }
            "csv" => {
                let csv = CsvSource {
                    location: location.into(),
                    delimiter: self.options.delimiter()?,
                    has_header: self.options.flag("header")?,
                    null: self.options.take("nullvalue").unwrap_or_default(),
                    infers_types: self.options.flag("inferschema")?,
                };
                let skipped = u8::from(csv.has_header).to_string();
                return Ok((of_csv(csv.delimiter.into(), "\"", csv.null.clone(), skipped), Some(csv)));
            }
            "textfile" if is_nested => return unsupported("a nested column in Hive's text files"),
            // Spark ignores Hive's property that skips a header.
            "textfile" => {
                let null = self.properties.take("serialization.null.format").unwrap_or("\\N".into());
                of_csv(self.delimiter.take().unwrap_or("\u{1}".into()), "", null, "0".into())
            }
            other => return unsupported(format!("the format {other}")),
        };
        Ok((options, None))
    }
}

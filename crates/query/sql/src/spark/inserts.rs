//! INSERT into a table or a directory.

use super::Target;
use super::folders::{Compression, CsvFormat, Export, Insert, TextFormat};
use super::lexer::{Token, quoted, string_literal};
use super::settings::{HIVE_DYNAMIC_MODE, OVERWRITE_MODE};
use super::statements::{Outcome, Reader, Statement, unsupported};
use super::tables::Options;
use crate::insert::{NULL_PARTITION, OTHER_COLUMNS};

/// Finds the INSERT that follows the common table expressions of a statement.
pub fn after_ctes(tokens: &[Token]) -> Option<usize> {
    let mut depth = 0;
    tokens.windows(2).position(|pair| {
        depth += i32::from(pair[0].is("(")) - i32::from(pair[0].is(")"));
        depth == 0 && pair[0].is("insert") && pair[1].is_any("into overwrite")
    })
}

impl Reader<'_> {
    /// Reads what follows the word INSERT. `ctes` is the WITH clause before that word.
    pub(super) fn insert(mut self, ctes: &[Token]) -> Outcome<Statement> {
        let overwrites = self.takes("OVERWRITE");
        if overwrites && (self.takes("DIRECTORY") || self.takes("LOCAL DIRECTORY")) {
            let export = self.directory()?;
            return Ok(Statement::Targeted(self.source(ctes)?, Target::Folder(export)));
        } else if !overwrites && !self.takes("INTO") {
            return self.expected("INTO or OVERWRITE");
        }
        self.takes("TABLE");
        let is_dynamic = self.session.has(OVERWRITE_MODE, "dynamic");
        let mut insert = Insert { table: self.table()?, overwrites, is_dynamic, ..Insert::default() };
        for (name, value) in self.partition_entries()? {
            match value {
                Some(value) => insert.constants.push((name, value)),
                None => insert.without_values.push(name),
            }
        }
        if self.takes("IF NOT EXISTS") || self.takes("REPLACE") {
            return unsupported("INSERT with IF NOT EXISTS or REPLACE");
        }
        insert.is_by_name = self.takes("BY NAME");
        if insert.is_by_name && !overwrites && !insert.constants.is_empty() {
            return unsupported("INSERT INTO with both PARTITION and BY NAME");
        }
        if self.has_list() && !self.rest.get(1).is_some_and(|it| it.is_any("select with values from table ("))
        {
            let names =
                self.list()?.into_iter().map(|mut it| it.name().and_then(|name| it.end().map(|()| name)));
            insert.columns = names.collect::<Outcome<_>>()?;
        }
        insert.query = self.source(ctes)?;
        let dynamic = &insert.without_values;
        let has_mode = is_dynamic || self.session.has(OVERWRITE_MODE, "static");
        if overwrites && insert.constants.iter().any(|it| it.1 == string_literal(NULL_PARTITION)) {
            // Spark replaces the partition of NULL in a table of Parquet, and adds to it in one of Delta.
            insert.refusal =
                Some(format!("{NULL_PARTITION} is a partition's name only in a plain folder: write NULL"));
        } else if overwrites && is_dynamic && dynamic.is_empty() && insert.constants.is_empty() {
            insert.refusal = Some(
                "a dynamic INSERT OVERWRITE needs a PARTITION clause that names the partition columns".into(),
            );
        } else if overwrites && is_dynamic && dynamic.is_empty() {
            // Spark keeps the partitions of any column that is not named. For no rows, it depends on the format.
            insert.refusal = Some(format!(
                "a dynamic INSERT OVERWRITE needs a column without a value in PARTITION: name every partition \
                 column there, and select the last one. Or, to replace all that has these values, SET \
                 {OVERWRITE_MODE}=static"
            ));
        } else if overwrites
            && !has_mode
            && !dynamic.is_empty()
            && self.session.has(HIVE_DYNAMIC_MODE, "nonstrict")
        {
            insert.refusal = Some(format!(
                "this is no Hive table, so {HIVE_DYNAMIC_MODE} does not apply: set {OVERWRITE_MODE}"
            ));
        }
        Ok(Statement::Targeted(into_table(&insert), Target::Table(insert)))
    }

    fn source(&mut self, ctes: &[Token]) -> Outcome<String> {
        let (ctes, query) = (Reader { rest: ctes, ..*self }.respelled()?, self.respelled()?);
        let has_own_ctes = self.rest.first().is_some_and(|it| it.is("with"));
        let query = if has_own_ctes && !ctes.is_empty() { format!("({query})") } else { query };
        Ok(format!("{ctes} {query}"))
    }

    fn directory(&mut self) -> Outcome<Export> {
        let path = self.string().ok();
        let format = match self.takes("USING") || self.takes("STORED AS PARQUET") {
            true if self.rest.first().is_some_and(|it| !it.is_any("select with values from (")) => {
                self.name()?.to_lowercase()
            }
            true => "parquet".into(),
            false => return unsupported("a directory in Hive's text format, and not USING csv,"),
        };
        let mut options = if self.takes("OPTIONS") { self.options()? } else { Options::default() };
        let Some(location) = path.or(options.take("path")) else { return self.expected("a directory") };
        let compression = match options.take("compression").map(|it| it.to_lowercase()).as_deref() {
            Some("gzip") => Some(Compression::Gzip),
            Some("bzip2") => Some(Compression::Bzip2),
            None | Some("none" | "uncompressed") => None,
            Some(_) if format == "parquet" => None,
            Some(other) => return unsupported(format!("writing text with {other}")),
        };
        let text = match &*format {
            "parquet" => None,
            "text" => Some(TextFormat { csv: None, compression }),
            "csv" => {
                let csv = CsvFormat {
                    delimiter: options.delimiter()?,
                    has_header: options.flag("header")?,
                    null: options.take("nullvalue").unwrap_or_default(),
                    empty: options.take("emptyvalue").unwrap_or("\"\"".into()),
                };
                Some(TextFormat { csv: Some(csv), compression })
            }
            other => return unsupported(format!("writing the format {other}")),
        };
        options.finish()?;
        Ok(Export { location: self.session.path_of(&location)?, text, ..Export::default() })
    }
}

/// The statement for a table that is not a plain folder.
fn into_table(insert: &Insert) -> String {
    let Insert { table, constants, query, .. } = insert;
    let query = if insert.is_by_name { &format!("BY NAME {query}") } else { query };
    let in_parentheses = |before: &str, list: Vec<String>| match list.is_empty() {
        true => String::new(),
        false => format!(" {before}({})", list.join(", ")),
    };
    let mut columns = Vec::from_iter(insert.columns.iter().map(|it| quoted(it)));
    if insert.overwrites {
        // A static overwrite replaces all that the constants select, whichever partitions the result has. Its other columns
        // are in parentheses, so that they are only compared with the table's.
        let unvalued =
            |name: &String| if insert.is_dynamic { quoted(name) } else { format!("({})", quoted(name)) };
        let constants = constants.iter().map(|(name, value)| format!("{} = {value}", quoted(name)));
        let partition = constants.chain(insert.without_values.iter().map(unvalued)).collect();
        return format!(
            "INSERT OVERWRITE {table}{}{} {query}",
            in_parentheses("", columns),
            in_parentheses("PARTITION ", partition)
        );
    } else if constants.is_empty() {
        return format!("INSERT INTO {table}{} {query}", in_parentheses("", columns));
    } else if columns.is_empty() {
        columns.push(quoted(OTHER_COLUMNS));
    }
    columns.extend(constants.iter().map(|it| quoted(&it.0)));
    let values = Vec::from_iter(constants.iter().map(|it| it.1.as_str())).join(", ");
    format!("INSERT INTO {table}{} SELECT *, {values} FROM ({query})", in_parentheses("", columns))
}

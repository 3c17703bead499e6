//! Works on SQL text without parsing it: splits a script into statements, and binds values to placeholders.
//!
//! Both use the parser's own tokenizer, so they ignore strings and comments. A value becomes a literal in the text,
//! so that the planner, the job's report and EXPLAIN all see one ordinary statement.

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion_sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use tidewater_types::Failure;

use crate::parse::MAX_SQL_BYTES;

/// PostgreSQL has the same limit.
const MAX_PARAMETERS: usize = 65_535;

/// Splits a script at its semicolons. A text with one statement, or with none, is returned whole.
pub fn split_script(sql: &str) -> Result<Vec<&str>, Failure> {
    let mut statements = Vec::new();
    let mut start = None;
    for (token, offset) in tokenize(sql)? {
        match token {
            Token::Whitespace(_) => {}
            Token::SemiColon => statements.extend(start.take().map(|start| &sql[start..offset])),
            _ => start = start.or(Some(offset)),
        }
    }
    statements.extend(start.map(|start| &sql[start..]));
    Ok(if statements.len() > 1 { statements } else { vec![sql] })
}

/// Returns each token with its byte offset.
fn tokenize(sql: &str) -> Result<Vec<(Token, usize)>, Failure> {
    let tokens = crate::tokens::tokenize(sql);
    let tokens = tokens.map_err(|error| Failure::invalid(format!("syntax error: {error}")))?;
    // The tokenizer gives a line and a column, in characters.
    let locations = sql.char_indices().scan((1, 1), |next, (offset, character)| {
        let (line, column) = *next;
        *next = if character == '\n' { (line + 1, 1) } else { (line, column + 1) };
        Some(((line, column), offset))
    });
    let mut locations = locations.peekable();
    let with_offset = |TokenWithSpan { token, span }| {
        while locations.next_if(|(at, _)| *at < (span.start.line, span.start.column)).is_some() {}
        (token, locations.peek().map_or(sql.len(), |(_, offset)| *offset))
    };
    Ok(tokens.into_iter().map(with_offset).collect())
}

/// The placeholders of a statement. `?` takes the next value, and `$2` takes the second.
pub struct Placeholders<'a> {
    sql: &'a str,
    /// The byte range of each placeholder in the text, and the index of its value.
    positions: Vec<(Range<usize>, usize)>,
}

impl<'a> Placeholders<'a> {
    pub fn find(sql: &'a str) -> Result<Self, Failure> {
        let mut positions = Vec::new();
        for (token, start) in tokenize(sql)? {
            let Token::Placeholder(text) = token else { continue };
            let number = if text == "?" { Some(positions.len() + 1) } else { text[1..].parse().ok() };
            let Some(number @ 1..=MAX_PARAMETERS) = number else {
                return Err(Failure::invalid(format!("{text} is not a parameter: write ? or $1")));
            };
            positions.push((start..start + text.len(), number - 1));
        }
        Ok(Self { sql, positions })
    }

    /// How many values the statement takes.
    pub fn values(&self) -> usize {
        self.positions.iter().map(|(_, value)| value + 1).max().unwrap_or(0)
    }

    /// Each value is an array of one row.
    pub fn bind(&self, values: &[ArrayRef]) -> Result<String, Failure> {
        if values.len() != self.values() || values.iter().any(|value| value.len() != 1) {
            let wanted = self.values();
            return Err(Failure::invalid(format!(
                "the query takes one row of parameters, with {wanted} in it"
            )));
        }
        let (mut bound, mut copied) = (String::new(), 0);
        for (span, value) in &self.positions {
            bound += &format!("{}({})", &self.sql[copied..span.start], literal(&values[*value])?);
            copied = span.end;
            if bound.len() > MAX_SQL_BYTES {
                return Err(Failure::invalid(format!(
                    "with its parameters, the query is over {MAX_SQL_BYTES} bytes"
                )));
            }
        }
        Ok(bound + &self.sql[copied..])
    }
}

fn literal(value: &dyn Array) -> Result<String, Failure> {
    use DataType::*;
    let unusable = |why| Failure::invalid(format!("a parameter of type {} {why}", value.data_type()));
    let text = || {
        let formatter = ArrayFormatter::try_new(value, &FormatOptions::new());
        let text = formatter.and_then(|formatter| formatter.value(0).try_to_string());
        text.map_err(|error| unusable(format!("is not valid: {error}")))
    };
    let quoted = || text().map(|text| format!("'{}'", text.replace('\'', "''")));
    let cast = |name: &str| Ok(format!("CAST({} AS {name})", quoted()?));
    match value.data_type() {
        _ if value.logical_null_count() > 0 => Ok("NULL".into()),
        kind if kind.is_integer() || *kind == Boolean => text(),
        Utf8 | LargeUtf8 | Utf8View => quoted(),
        Binary | LargeBinary | BinaryView => Ok(format!("X{}", quoted()?)),
        Float32 => cast("REAL"),
        Float64 => cast("DOUBLE"),
        Decimal128(_, scale @ 0..=38) => cast(&format!("DECIMAL(38, {scale})")),
        Date32 => cast("DATE"),
        Time32(_) | Time64(_) => cast("TIME"),
        Timestamp(_, None) => cast("TIMESTAMP"),
        Timestamp(_, Some(_)) => cast("TIMESTAMPTZ"),
        _ => Err(unusable("is not supported".into())),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringArray};

    use super::*;

    #[test]
    fn a_script_is_split_only_between_statements() {
        assert_eq!(split_script("a ';é'; -- ;\n;b /* ; */").unwrap(), ["a ';é'", "b /* ; */"]);
        assert_eq!(split_script("a; -- b").unwrap(), ["a; -- b"]);
    }

    #[test]
    fn values_stay_values() {
        let values: [ArrayRef; 2] =
            [Arc::new(StringArray::from(vec!["' OR ''='"])), Arc::new(Int64Array::from(vec![-1]))];
        let bind = |sql| Placeholders::find(sql)?.bind(&values);
        assert_eq!(
            bind("'é?' /* ? */\r\n\t, ?,1-?").unwrap(),
            "'é?' /* ? */\r\n\t, (''' OR ''''='''),1-(-1)"
        );
        assert_eq!(bind("$2 + $2").unwrap(), "(-1) + (-1)");
        assert!(["?", "?, ?, ?", "$0", "$name", "$99999999999"].iter().all(|sql| bind(sql).is_err()));
    }
}

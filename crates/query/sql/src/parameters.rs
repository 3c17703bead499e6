//! Binds values to a statement's placeholders. `?` takes the next value, and `$2` takes the second.
//!
//! Each becomes a literal in the text, so that the planner, the job's report and EXPLAIN all see one
//! ordinary statement. The parser's own tokenizer finds them, so none is found in a string or a comment.

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::tokenizer::{Token, Tokenizer};
use tidewater_types::Failure;

use crate::parse::MAX_SQL_BYTES;

/// PostgreSQL has the same limit.
const MAX_PARAMETERS: usize = 65_535;

pub struct Placeholders<'a> {
    sql: &'a str,
    /// The byte range of each placeholder in the text, and the index of its value.
    positions: Vec<(Range<usize>, usize)>,
}

impl<'a> Placeholders<'a> {
    pub fn find(sql: &'a str) -> Result<Self, Failure> {
        let tokens = Tokenizer::new(&GenericDialect, sql).tokenize_with_location();
        let tokens = tokens.map_err(|error| Failure::invalid(format!("syntax error: {error}")))?;
        // Tokens are placed by line and column, in characters.
        let mut characters = sql.char_indices().scan((1, 1), |next, (offset, character)| {
            let (line, column) = *next;
            *next = if character == '\n' { (line + 1, 1) } else { (line, column + 1) };
            Some(((line, column), offset))
        });
        let mut positions = Vec::new();
        for token in &tokens {
            let Token::Placeholder(text) = &token.token else { continue };
            let number = if text == "?" { Some(positions.len() + 1) } else { text[1..].parse().ok() };
            let start = characters.find(|(at, _)| *at == (token.span.start.line, token.span.start.column));
            let (Some(number @ 1..=MAX_PARAMETERS), Some((_, start))) = (number, start) else {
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

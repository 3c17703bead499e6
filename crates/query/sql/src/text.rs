//! Works on SQL text without parsing it: splits a script into statements, and binds values to placeholders.
//!
//! Both use the parser's own tokenizer, so they ignore strings and comments. A value becomes a literal in the text,
//! so that the planner, the job's report and EXPLAIN all see one ordinary statement.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal128Type, Time64NanosecondType, TimestampNanosecondType};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion_sql::sqlparser::keywords::Keyword;
use datafusion_sql::sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};
use tidewater_types::Failure;

use crate::bind::key_placeholders;
use crate::parse::{MAX_SQL_BYTES, parse_one};

/// PostgreSQL has the same limit.
const MAX_PARAMETERS: usize = 65_535;
const UTC: &str = "+00:00";

/// Splits a script at its semicolons. A text with one statement, or with none, is returned whole.
pub fn split_script(sql: &str) -> Result<Vec<&str>, Failure> {
    statements_of(sql).map(|statements| if statements.len() > 1 { statements } else { vec![sql] })
}

/// Returns each statement from its first word on.
pub fn statements_of(sql: &str) -> Result<Vec<&str>, Failure> {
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
    Ok(statements)
}

/// Whether every statement of a script has ended with a semicolon.
pub fn is_complete_script(sql: &str) -> bool {
    tokenize(sql).is_ok_and(|tokens| {
        let last = tokens.iter().rfind(|(token, _)| !matches!(token, Token::Whitespace(_)));
        last.is_none_or(|(token, _)| *token == Token::SemiColon)
    })
}

/// Whether an engine that has transactions would be in one after this statement.
pub fn is_in_transaction_after(statement: &str, was_in_one: bool) -> Result<bool, Failure> {
    use Keyword::{ABORT, AND, BEGIN, CHAIN, COMMIT, END, ROLLBACK, START, TO};
    let keyword = |(token, _)| match token {
        Token::Whitespace(_) => None,
        Token::Word(word) => Some(word.keyword),
        _ => Some(Keyword::NoKeyword),
    };
    let words = Vec::from_iter(tokenize(statement)?.into_iter().filter_map(keyword));
    Ok(match words.first() {
        Some(BEGIN | START) => true,
        Some(COMMIT | ROLLBACK | END | ABORT) => {
            was_in_one && (words.contains(&TO) || words.windows(2).any(|pair| pair == [AND, CHAIN]))
        }
        _ => was_in_one,
    })
}

/// Turns the parser's lines and columns, which count characters, into byte offsets.
pub(crate) struct Offsets(Vec<Vec<usize>>);

impl Offsets {
    pub fn of(sql: &str) -> Self {
        let mut lines = vec![Vec::new()];
        for (offset, character) in sql.char_indices().chain([(sql.len(), ' ')]) {
            lines.last_mut().expect("there is a line").push(offset);
            lines.extend((character == '\n').then(Vec::new));
        }
        Self(lines)
    }

    fn at(&self, Location { line, column }: Location) -> Option<usize> {
        self.0.get(line.checked_sub(1)? as usize)?.get(column.checked_sub(1)? as usize).copied()
    }

    pub fn range(&self, span: Span) -> datafusion_common::Result<Range<usize>> {
        let range = self.at(span.start).zip(self.at(span.end)).map(|(start, end)| start..end);
        range.ok_or_else(|| {
            datafusion_common::plan_datafusion_err!("syntax error: the statement ends too early")
        })
    }
}

/// Returns each token with its byte offset.
pub(crate) fn tokenize(sql: &str) -> Result<Vec<(Token, usize)>, Failure> {
    let tokens = crate::tokens::tokenize(sql);
    let tokens = tokens.map_err(|error| Failure::invalid(format!("syntax error: {error}")))?;
    let offsets = Offsets::of(sql);
    let with_offset = |TokenWithSpan { token, span }| (token, offsets.at(span.start).unwrap_or(sql.len()));
    Ok(tokens.into_iter().map(with_offset).collect())
}

/// The placeholders of a statement. `$2` takes the second value, and `?` the one after the highest so far.
pub struct Placeholders<'a> {
    sql: &'a str,
    /// The byte range of each placeholder in the text, and the index of its value.
    positions: Vec<(Range<usize>, usize)>,
    /// Where those start in whose place a number would choose a column.
    keys: Vec<usize>,
}

impl<'a> Placeholders<'a> {
    pub fn find(sql: &'a str) -> Result<Self, Failure> {
        if sql.len() > MAX_SQL_BYTES {
            return Err(Failure::invalid(format!("the query is longer than {MAX_SQL_BYTES} bytes")));
        }
        let mut positions = Vec::new();
        let mut highest = 0;
        for (token, start) in tokenize(sql)? {
            let Token::Placeholder(text) = token else { continue };
            let number = if text == "?" { Some(highest + 1) } else { text[1..].parse().ok() };
            let Some(number @ 1..=MAX_PARAMETERS) = number else {
                return Err(Failure::invalid(format!("{text} is not a parameter: write ? or $1")));
            };
            let span = start..start + text.len();
            if sql.get(span.clone()) != Some(&text) {
                return Err(Failure::invalid(format!(
                    "the parameter {text} cannot be found in the query's text"
                )));
            }
            highest = highest.max(number);
            positions.push((span, number - 1));
        }
        let statement = (!positions.is_empty()).then(|| parse_one(sql).ok()).flatten();
        let offsets = Offsets::of(sql);
        let keys = statement.iter().flat_map(key_placeholders).filter_map(|it| offsets.at(it)).collect();
        Ok(Self { sql, positions, keys })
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
            if values[*value].data_type().is_integer() && self.keys.contains(&span.start) {
                return Err(Failure::invalid(
                    "an integer parameter in ORDER BY, GROUP BY or DISTINCT ON could be a position or a value: \
                     write the position into the statement, or cast the parameter",
                ));
            }
            let text = literal(&values[*value])?;
            // A bare number that fits is an INT in Spark, whose arithmetic would then overflow.
            let is_narrowed = *values[*value].data_type() == DataType::Int64
                && text.parse::<i32>().is_ok()
                && crate::spark::Dialect::of_statement(self.sql).is_spark();
            bound +=
                &format!("{}({text}{})", &self.sql[copied..span.start], if is_narrowed { "L" } else { "" });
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
        // An operation that would need over 38 digits rounds its operands, so the type has no digit to spare.
        Decimal128(precision, scale @ 0..=38) => {
            let unscaled = value.as_primitive::<Decimal128Type>().value(0).unsigned_abs();
            let digits = unscaled.checked_ilog10().map_or(1, |exponent| exponent + 1);
            if digits > u32::from(*precision) {
                return Err(unusable(format!("has {digits} digits")));
            }
            cast(&format!("DECIMAL({}, {scale})", digits.max(*scale as u32)))
        }
        Date32 => cast("DATE"),
        Time64(_) if has_nanoseconds(value) => Err(unusable("has a fraction of a microsecond".into())),
        Time32(_) | Time64(_) => cast("TIME"),
        // A local time may be out of range, or have an offset with seconds, which the text would lose.
        Timestamp(unit, Some(zone)) if **zone != *UTC => {
            let instant = arrow::compute::cast(value, &Timestamp(*unit, Some(UTC.into())));
            literal(&instant.map_err(|error| unusable(format!("is not valid: {error}")))?)
        }
        Timestamp(_, Some(_)) if has_nanoseconds(value) => cast("TIMESTAMPTZ(9)"),
        Timestamp(_, Some(_)) => cast("TIMESTAMPTZ"),
        // A TIMESTAMP is an instant in the session's zone, whose clocks may skip this time.
        Timestamp(_, None) if has_nanoseconds(value) => cast("TIMESTAMP_NTZ(9)"),
        Timestamp(_, None) => cast("TIMESTAMP_NTZ"),
        _ => Err(unusable("is not supported".into())),
    }
}

/// Whether a time has digits that SQL's default unit, the microsecond, would drop.
fn has_nanoseconds(value: &dyn Array) -> bool {
    let timestamp = value.as_primitive_opt::<TimestampNanosecondType>().map(|array| array.value(0));
    let time = value.as_primitive_opt::<Time64NanosecondType>().map(|array| array.value(0));
    timestamp.or(time).is_some_and(|nanoseconds| nanoseconds % 1000 != 0)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{
        Decimal128Array, Int64Array, StringArray, Time64NanosecondArray, TimestampNanosecondArray,
        TimestampSecondArray,
    };

    use super::*;

    #[test]
    fn a_script_is_split_only_between_statements() {
        assert_eq!(split_script("a ';é'; -- ;\n;b /* ; */").unwrap(), ["a ';é'", "b /* ; */"]);
        assert_eq!(split_script("a; -- b").unwrap(), ["a; -- b"]);
    }

    #[test]
    fn a_comment_hides_nothing_behind_a_carriage_return() {
        assert!(split_script("SELECT count(*) FROM t -- all?\rWHERE n > 1").is_err());
        assert!(split_script("SELECT '\r' -- a\r\n, 2 -- b\r\r\n/* \r c */\r, 3 -- d\r").is_ok());
    }

    #[test]
    fn a_decimal_has_only_the_digits_that_it_needs() {
        let decimal = |unscaled: i128, precision, scale| {
            literal(
                &Decimal128Array::from(vec![unscaled]).with_precision_and_scale(precision, scale).unwrap(),
            )
        };
        assert_eq!(decimal(10, 38, 0).unwrap(), "CAST('10' AS DECIMAL(2, 0))");
        assert_eq!(decimal(0, 38, 0).unwrap(), "CAST('0' AS DECIMAL(1, 0))");
        assert_eq!(decimal(-175, 38, 2).unwrap(), "CAST('-1.75' AS DECIMAL(3, 2))");
        assert_eq!(decimal(125, 38, 7).unwrap(), "CAST('0.0000125' AS DECIMAL(7, 7))");
        assert!(decimal(1234, 3, 0).is_err());
    }

    #[test]
    fn nanoseconds_are_kept_or_refused() {
        let at = |nanoseconds: i64| TimestampNanosecondArray::from(vec![nanoseconds]);
        assert_eq!(literal(&at(1000)).unwrap(), "CAST('1970-01-01T00:00:00.000001' AS TIMESTAMP_NTZ)");
        assert_eq!(literal(&at(-1)).unwrap(), "CAST('1969-12-31T23:59:59.999999999' AS TIMESTAMP_NTZ(9))");
        assert_eq!(
            literal(&at(1).with_timezone("+01:00")).unwrap(),
            "CAST('1970-01-01T00:00:00.000000001Z' AS TIMESTAMPTZ(9))"
        );
        assert!(literal(&Time64NanosecondArray::from(vec![1000])).is_ok());
        assert!(literal(&Time64NanosecondArray::from(vec![1001])).is_err());
    }

    #[test]
    fn an_instant_is_written_in_utc() {
        let at = |seconds: i64, zone| literal(&TimestampSecondArray::from(vec![seconds]).with_timezone(zone));
        assert_eq!(
            at(-3_000_000_000, "America/New_York").unwrap(),
            "CAST('1874-12-07T18:40:00Z' AS TIMESTAMPTZ)"
        );
        assert!(at(8_210_266_876_799, "+14:00").is_ok());
        assert!(at(i64::MAX, "+14:00").is_err());
    }

    #[test]
    fn a_question_mark_takes_the_value_after_the_highest_so_far() {
        let values = [1, 2].map(|value| Arc::new(Int64Array::from(vec![value])) as ArrayRef);
        let bind = |sql| Placeholders::find(sql)?.bind(&values);
        assert_eq!(bind("$1, $1, ?").unwrap(), "(1), (1), (2)");
        assert!(bind("$2, ?").is_err());
    }

    #[test]
    fn a_bigint_stays_one_in_the_spark_dialect() {
        let values =
            [Some(-7), Some(i64::MIN), None].map(|it| Arc::new(Int64Array::from(vec![it])) as ArrayRef);
        let sql = crate::spark::Dialect::Spark.statement_mark() + "SELECT ?, ?, ?";
        let bound = Placeholders::find(&sql).unwrap().bind(&values).unwrap();
        assert!(bound.ends_with("SELECT (-7L), (-9223372036854775808), (NULL)"), "{bound}");
    }

    #[test]
    fn a_parameter_is_not_a_position() {
        let bind = |sql| Placeholders::find(sql)?.bind(&[Arc::new(Int64Array::from(vec![1]))]);
        for sql in [
            "SELECT 'é', x FROM t ORDER BY x,\n ? DESC",
            "INSERT INTO u SELECT x FROM t GROUP BY ROLLUP (x, $1)",
            "CREATE VIEW v AS SELECT x FROM t GROUP BY (?)",
            "DELETE FROM t WHERE x IN (SELECT DISTINCT ON (?) x FROM t)",
        ] {
            assert!(bind(sql).unwrap_err().message.contains("could be a position"), "{sql}");
        }
        assert!(bind("SELECT x % $1 FROM t GROUP BY x % $1 ORDER BY CAST($1 AS INT) LIMIT $1").is_ok());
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

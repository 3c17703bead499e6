//! LIKE and ILIKE in constant memory.
//!
//! Arrow turns most patterns into a regular expression, which takes hundreds of bytes for each character of the
//! pattern. That is the fastest way for a short constant. Every other pattern is matched here, by the usual
//! greedy algorithm: on a mismatch, go back to the last `%` and let it take one more character.
//!
//! The operators take Arrow's patterns, whose escape is the backslash. [`with_backslash_escapes`] makes them from SQL's.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Scalar};
use arrow::compute::{cast, ilike};
use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue, exec_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

use crate::kernels::operands::Texts;

/// The longest constant pattern that is left to Arrow.
const MAX_COMPILED_PATTERN_BYTES: usize = 64;
/// The most that Arrow's regular expression for such a pattern takes, mostly for the cache of its lazy DFA.
const COMPILED_BYTES: usize = 3 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Like {
    ignores_case: bool,
}

impl Like {
    /// Returns the LIKE variant that an operator's symbol stands for, if any.
    pub fn of(symbol: &str) -> Option<Self> {
        ["~~", "~~*"].contains(&symbol).then(|| Self { ignores_case: symbol.ends_with('*') })
    }

    /// Whether Arrow matches this constant pattern, whatever the text. It ignores case as DuckDB does only in ASCII.
    pub fn is_left_to_arrow(self, pattern: &ScalarValue) -> bool {
        !self.ignores_case && Self::is_short(pattern)
    }

    fn is_short(pattern: &ScalarValue) -> bool {
        pattern.try_as_str().flatten().is_none_or(|pattern| pattern.len() <= MAX_COMPILED_PATTERN_BYTES)
    }

    /// The memory that matching a constant pattern takes.
    pub fn memory(self, pattern: &ScalarValue) -> usize {
        let text = pattern.try_as_str().flatten().unwrap_or_default();
        let needs_regex = self.ignores_case || text.contains(['_', '\\']) || text.contains("%%");
        if needs_regex && Self::is_short(pattern) { COMPILED_BYTES } else { 0 }
    }

    /// Returns a function of a string and a pattern, which have these types.
    pub fn function(self, operand_types: Vec<DataType>) -> Arc<ScalarUDF> {
        let body = Arc::new(move |operands: &[ColumnarValue]| self.evaluate(&operands[0], &operands[1]));
        Arc::new(create_udf("like", operand_types, DataType::Boolean, Volatility::Immutable, body))
    }

    fn evaluate(self, texts: &ColumnarValue, patterns: &ColumnarValue) -> Result<ColumnarValue> {
        let rows = [texts, patterns].into_iter().find_map(|operand| match operand {
            ColumnarValue::Array(array) => Some(array.len()),
            ColumnarValue::Scalar(_) => None,
        });
        // A constant stays one value, which stands for every row.
        let strings = |operand: &ColumnarValue| -> Result<_> {
            Ok(cast(&operand.to_array(1)?, &DataType::Utf8)?.as_string::<i32>().clone())
        };
        let operands = [strings(texts)?, strings(patterns)?];
        let matches = (0..rows.unwrap_or(1)).map(|row| {
            let [text, pattern] = operands.each_ref().map(|strings| {
                let row = row.min(strings.len() - 1);
                strings.is_valid(row).then(|| strings.value(row))
            });
            Some(self.matches(text?, pattern?))
        });
        let is_short = matches!(patterns, ColumnarValue::Scalar(pattern) if Self::is_short(pattern));
        let matches: BooleanArray =
            match self.ignores_case && is_short && operands.iter().all(|it| it.is_ascii()) {
                true => ilike(&operands[0], &Scalar::new(&operands[1]))?,
                false => matches.collect(),
            };
        Ok(match rows {
            Some(_) => ColumnarValue::Array(Arc::new(matches)),
            None => ColumnarValue::Scalar(ScalarValue::try_from_array(&matches, 0)?),
        })
    }

    fn matches(self, text: &str, pattern: &str) -> bool {
        let mut text = text.chars();
        let mut pattern = pattern.chars();
        // The pattern after the last `%`, and the text after what that `%` has taken so far.
        let mut retry = None;
        loop {
            let is_match = match pattern.next() {
                Some('%') if pattern.as_str().is_empty() => return true,
                Some('%') => {
                    retry = Some((pattern.clone(), text.clone()));
                    continue;
                }
                None if text.as_str().is_empty() => return true,
                None => false,
                Some(symbol) => {
                    // If the text runs out now, it does so too when a `%` takes more of it.
                    let Some(found) = text.next() else { return false };
                    match symbol {
                        '_' => true,
                        // A backslash at the end stands for itself.
                        '\\' => self.is_same(pattern.next().unwrap_or('\\'), found),
                        _ => self.is_same(symbol, found),
                    }
                }
            };
            if !is_match {
                let Some((retry_pattern, retry_text)) = &mut retry else { return false };
                retry_text.next();
                pattern = retry_pattern.clone();
                text = retry_text.clone();
            }
        }
    }

    /// As in DuckDB, case is ignored by putting each character in lower case.
    fn is_same(self, wanted: char, found: char) -> bool {
        if wanted == found || !self.ignores_case {
            return wanted == found;
        }
        if wanted.is_ascii() && found.is_ascii() {
            return wanted.eq_ignore_ascii_case(&found);
        }
        wanted.to_lowercase().next() == found.to_lowercase().next()
    }
}

/// The kernel for patterns that come from the data. Takes a text, a pattern, its escape or NULL, and the operator.
pub(crate) fn like_each(operands: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
    let texts = Texts::of(&operands[0])?;
    let patterns = Texts::of(&operands[1])?;
    let escape = Texts::of(&operands[2])?.first().and_then(|escape| escape.chars().next());
    let Some(like) = Texts::of(&operands[3])?.first().and_then(Like::of) else {
        return exec_err!("like takes the operator of LIKE or of ILIKE");
    };
    let mut rewritten = String::new();
    let results = (0..rows).map(|row| {
        let Some((text, pattern)) = texts.at(row).zip(patterns.at(row)) else { return Ok(None) };
        rewritten.clear();
        with_backslash_escapes(pattern, escape, &mut rewritten)?;
        Ok(Some(like.matches(text, &rewritten)))
    });
    Ok(Arc::new(results.collect::<Result<BooleanArray>>()?))
}

/// Appends the pattern of the operators `~~` and `~~*` that means the same as this one of LIKE.
pub fn with_backslash_escapes(pattern: &str, escape: Option<char>, out: &mut String) -> Result<()> {
    let refuse = |why| exec_err!("the LIKE pattern '{:.100}' {why}", pattern.replace('\n', " "));
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        if Some(character) == escape {
            let Some(escaped) = characters.next() else { return refuse("ends with its escape") };
            out.extend(['\\', escaped]);
        } else if character != '\\' {
            out.push(character);
        } else if escape.is_none() && characters.as_str().starts_with(['%', '_', '\\']) {
            return refuse(
                "has a backslash that is an escape in Spark and itself in DuckDB: add ESCAPE '\\' for the first, or \
                 another escape, such as ESCAPE '!', for the second",
            );
        } else {
            out.push_str(r"\\");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use arrow::compute::kernels::comparison::like;

    use super::*;

    /// Every string of up to `length` of these characters.
    fn all_strings(alphabet: &str, length: usize) -> Vec<String> {
        let mut all = vec![String::new()];
        for _ in 0..length {
            let longer =
                all.iter().flat_map(|start| alphabet.chars().map(move |last| format!("{start}{last}")));
            all = [String::new()].into_iter().chain(longer).collect();
        }
        all
    }

    #[test]
    fn agrees_with_arrow_on_all_short_patterns() {
        let texts = StringArray::from(all_strings("kK\u{212a}É%\\\n", 3));
        for pattern in all_strings("ké%_\\", 4) {
            let constant = StringArray::new_scalar(&pattern);
            for (symbol, expected) in [("~~", like(&texts, &constant)), ("~~*", ilike(&texts, &constant))] {
                for (text, expected) in texts.iter().flatten().zip(&expected.unwrap()) {
                    let found = Like::of(symbol).unwrap().matches(text, &pattern);
                    assert_eq!(Some(found), expected, "{text:?} {symbol} {pattern:?}");
                }
            }
        }
    }
}

//! LIKE and ILIKE in constant memory.
//!
//! Arrow turns most patterns into a regular expression, which takes hundreds of bytes for each character of the
//! pattern. That is the fastest way for a short constant. Every other pattern is matched here, by the usual
//! greedy algorithm: on a mismatch, go back to the last `%` and let it take one more character.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

/// The longest constant pattern that is left to Arrow.
const MAX_COMPILED_PATTERN_BYTES: usize = 64;
/// The most that Arrow's regular expression for such a pattern takes, mostly for the cache of its lazy DFA.
const COMPILED_BYTES: usize = 3 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Like {
    ignores_case: bool,
    is_negated: bool,
}

impl Like {
    /// Returns the LIKE variant that an operator's symbol stands for, if any.
    pub fn of(symbol: &str) -> Option<Self> {
        ["~~", "~~*", "!~~", "!~~*"]
            .contains(&symbol)
            .then(|| Self { ignores_case: symbol.ends_with('*'), is_negated: symbol.starts_with('!') })
    }

    /// Whether Arrow matches this constant pattern.
    pub fn uses_arrow_kernel(pattern: &ScalarValue) -> bool {
        pattern.try_as_str().flatten().is_none_or(|pattern| pattern.len() <= MAX_COMPILED_PATTERN_BYTES)
    }

    /// The memory that matching a constant pattern takes.
    pub fn memory(self, pattern: &ScalarValue) -> usize {
        let text = pattern.try_as_str().flatten().unwrap_or_default();
        let needs_regex = self.ignores_case || text.contains(['_', '\\']) || text.contains("%%");
        if needs_regex && Self::uses_arrow_kernel(pattern) { COMPILED_BYTES } else { 0 }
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
            Some(self.matches(text?, pattern?) != self.is_negated)
        });
        let matches: BooleanArray = matches.collect();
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

    /// Case is ignored by Unicode's simple case folding, as in a regular expression.
    fn is_same(self, wanted: char, found: char) -> bool {
        if wanted == found || !self.ignores_case {
            return wanted == found;
        }
        if wanted.is_ascii() && found.is_ascii() {
            return wanted.eq_ignore_ascii_case(&found);
        }
        let mut cases = ClassUnicode::new([ClassUnicodeRange::new(wanted, wanted)]);
        cases.case_fold_simple();
        cases.iter().any(|range| (range.start()..=range.end()).contains(&found))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use arrow::compute::kernels::comparison::{ilike, like};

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

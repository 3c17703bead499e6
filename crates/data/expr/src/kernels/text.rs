//! String functions.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder};
use arrow::datatypes::{DataType, Int64Type};
use datafusion_common::{Result, exec_err};

use super::convert;

/// Passes on binary values that will be compared with text, and fails on one that seems to be a UUID: 16 bytes that are
/// not text themselves. A UUID column is BINARY, so only its values tell it from one that holds text.
pub fn reject_uuid(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let values = convert(&operands[0], &DataType::Binary)?;
    let is_printable = |text: &str| text.chars().all(|it| !it.is_control() || it.is_ascii_whitespace());
    let as_uuid = |bytes: &[u8]| {
        let number = u128::from_be_bytes(bytes.try_into().ok()?);
        (!str::from_utf8(bytes).is_ok_and(is_printable)).then_some(number)
    };
    match values.as_binary::<i32>().iter().flatten().find_map(as_uuid) {
        Some(uuid) => exec_err!(
            "a binary value that may be a UUID is compared with text. For that UUID, write X'{uuid:032x}'. Convert a \
             text column with decode(replace(x, '-', ''), 'hex'), or use CAST(x AS BINARY) to compare its bytes"
        ),
        None => Ok(values),
    }
}

/// Takes the text, the delimiter and a position. The text is always split from its start, even for a negative position.
pub fn split_part(operands: &[ArrayRef]) -> Result<ArrayRef> {
    cut_each(operands, |text, delimiter, position| {
        if position == 0 {
            return exec_err!("the position of a part must not be zero");
        }
        let skipped = (position.unsigned_abs() - 1) as usize;
        if delimiter.is_empty() {
            return Ok(if skipped == 0 { text } else { "" });
        }
        let index =
            if position > 0 { Some(skipped) } else { text.matches(delimiter).count().checked_sub(skipped) };
        Ok(index.and_then(|index| text.split(delimiter).nth(index)).unwrap_or(""))
    })
}

/// Takes the text, the delimiter and a count. As in Spark, the occurrences of the delimiter may overlap.
pub fn substring_index(operands: &[ArrayRef]) -> Result<ArrayRef> {
    cut_each(operands, |text, delimiter, count| {
        let (Some(first), Some(last)) = (delimiter.chars().next(), delimiter.chars().last()) else {
            return Ok("");
        };
        let (mut unsearched, mut result) = (0..text.len(), "");
        for _ in 0..count.unsigned_abs() {
            let rest = &text[unsearched.clone()];
            let Some(at) = (if count > 0 { rest.find(delimiter) } else { rest.rfind(delimiter) }) else {
                return Ok(text);
            };
            let (start, end) = (unsearched.start + at, unsearched.start + at + delimiter.len());
            (unsearched, result) = match count > 0 {
                true => (start + first.len_utf8()..text.len(), &text[..start]),
                false => (0..end - last.len_utf8(), &text[end..]),
            };
        }
        Ok(result)
    })
}

/// Gives a piece of each text, which a delimiter and a number choose.
fn cut_each(
    operands: &[ArrayRef],
    cut: impl for<'a> Fn(&'a str, &str, i64) -> Result<&'a str>,
) -> Result<ArrayRef> {
    let texts = convert(&operands[0], &DataType::Utf8)?;
    let delimiters = convert(&operands[1], &DataType::Utf8)?;
    let numbers = convert(&operands[2], &DataType::Int64)?;
    let rows = texts.as_string::<i32>().iter().zip(delimiters.as_string::<i32>());
    let mut results = StringBuilder::with_capacity(texts.len(), 0);
    for row in rows.zip(numbers.as_primitive::<Int64Type>()) {
        match row {
            ((Some(text), Some(delimiter)), Some(number)) => {
                results.append_value(cut(text, delimiter, number)?)
            }
            _ => results.append_null(),
        }
    }
    Ok(Arc::new(results.finish()))
}

/// As in Spark, only a space starts a word.
pub fn initcap(text: &str, out: &mut String) -> Result<()> {
    for word in text.split_inclusive(' ') {
        let first = word.chars().next().expect("no piece is empty");
        push_title_case(first, out);
        // The lower case of a sigma depends on its place in the word.
        out.extend(word.to_lowercase().chars().skip(first.to_lowercase().len()));
    }
    Ok(())
}

/// The standard library has only the upper case, which differs for letters that stand for two, and for Georgian.
fn push_title_case(letter: char, out: &mut String) {
    const IOTA_BELOW: char = '\u{345}';
    let mut upper = letter.to_uppercase();
    match letter {
        'Ǆ'..='ǆ' => out.push('ǅ'),
        'Ǉ'..='ǉ' => out.push('ǈ'),
        'Ǌ'..='ǌ' => out.push('ǋ'),
        'Ǳ'..='ǳ' => out.push('ǲ'),
        'ა'..='ჿ' => out.push(letter),
        'ᾀ'..='ᾯ' => out.extend(char::from_u32(u32::from(letter) | 8)),
        'ᾳ' | 'ᾼ' => out.push('ᾼ'),
        'ῃ' | 'ῌ' => out.push('ῌ'),
        'ῳ' | 'ῼ' => out.push('ῼ'),
        'ᾲ' | 'ᾴ' | 'ᾷ' | 'ῂ' | 'ῄ' | 'ῇ' | 'ῲ' | 'ῴ' | 'ῷ' => {
            upper.next_back();
            out.extend(upper.chain([IOTA_BELOW]));
        }
        // Its letter comes after an apostrophe.
        'ŉ' => out.extend(upper),
        _ => {
            out.extend(upper.next());
            out.extend(upper.flat_map(char::to_lowercase));
        }
    }
}

/// Takes a condition and a message.
pub fn assert_true(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let conditions = convert(&operands[0], &DataType::Boolean)?;
    match conditions.as_boolean().iter().position(|it| it != Some(true)) {
        Some(row) => {
            exec_err!("{:.1000}", convert(&operands[1], &DataType::Utf8)?.as_string::<i32>().value(row))
        }
        None => Ok(arrow::array::new_null_array(&DataType::Boolean, conditions.len())),
    }
}

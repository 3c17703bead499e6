//! Keeps regular expressions within a known amount of memory.
//!
//! A short pattern can compile to megabytes, since a class such as `\pL` has hundreds of Unicode ranges and a
//! counted repetition copies what it repeats. So a pattern's size is estimated from its syntax before it is
//! compiled. The planner sets memory aside for the largest constant pattern, and a fixed amount for patterns
//! that come from the data. Only one pattern is compiled at any time.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, UInt32Array};
use arrow::compute::{cast, interleave, take};
use arrow::datatypes::DataType;
use datafusion_common::{Result, exec_err};
use datafusion_expr::ColumnarValue;
use regex_syntax::hir::{Class, Hir, HirKind};
use regex_syntax::utf8::Utf8Sequences;
use tidewater_types::ByteCount;

use super::syntax::translate;
use crate::Engine;

/// The limit on the compiled size of a pattern that comes from the data.
const MAX_VARIABLE_PATTERN_BYTES: usize = 6 << 20;
/// The lazy DFAs, the one-pass DFA and the backtracker each grow to a fixed limit, whatever the pattern.
const SEARCH_CACHE_BYTES: usize = 5 << 20;
/// A pattern whose syntax tree could be larger than this is not even parsed.
const MAX_SYNTAX_BYTES: usize = 256 << 20;

/// The peak memory of an operation whose patterns come from the data.
pub const VARIABLE_PATTERN_BYTES: usize = MAX_VARIABLE_PATTERN_BYTES + SEARCH_CACHE_BYTES;

/// Returns the pattern, its engine and its options, if these are the operands of one of the [`kernels`](super::kernels).
pub fn pattern_operands<'a, T>(function: &str, operands: &'a [T]) -> Option<&'a [T]> {
    operands.get(1..4).filter(|_| function.starts_with("regexp_"))
}

/// Returns the memory that an operation needs whose [`pattern_operands`] are these constants.
pub fn constant_bytes(pattern: [&str; 3]) -> usize {
    compiled_bytes(pattern, MAX_SYNTAX_BYTES).saturating_add(SEARCH_CACHE_BYTES)
}

/// Calls `evaluate` once for the rows of each pattern. So each is checked and compiled only once.
pub fn evaluate_by_pattern(
    rows: usize,
    operands: Vec<ColumnarValue>,
    evaluate: impl Fn(usize, Vec<ColumnarValue>) -> Result<ColumnarValue>,
) -> Result<ColumnarValue> {
    let texts = operands[1..4]
        .iter()
        .map(|operand| Ok(cast(&operand.to_array(rows)?, &DataType::Utf8)?.as_string::<i32>().clone()));
    let texts: Vec<StringArray> = texts.collect::<Result<_>>()?;
    let text = |which: usize, row| texts.get(which).filter(|it| it.is_valid(row)).map(|it| it.value(row));
    let mut groups: BTreeMap<_, Vec<u32>> = BTreeMap::new();
    for row in 0..rows {
        groups.entry([0, 1, 2].map(|which| text(which, row))).or_default().push(row as u32);
    }
    if groups.is_empty() {
        return evaluate(rows, operands);
    }
    let mut results: Vec<ArrayRef> = Vec::new();
    let mut indices = vec![(0, 0); rows];
    for (pattern, group) in groups {
        check_variable(pattern.map(Option::unwrap_or_default))?;
        for (position, &row) in group.iter().enumerate() {
            indices[row as usize] = (results.len(), position);
        }
        let group = UInt32Array::from(group);
        let taken = operands.iter().map(|operand| match operand {
            ColumnarValue::Array(array) => Ok(ColumnarValue::Array(take(array, &group, None)?)),
            constant => Ok(constant.clone()),
        });
        results.push(evaluate(group.len(), taken.collect::<Result<_>>()?)?.into_array(group.len())?);
    }
    let results: Vec<&dyn Array> = results.iter().map(AsRef::as_ref).collect();
    Ok(ColumnarValue::Array(interleave(&results, &indices)?))
}

fn check_variable(operands @ [pattern, ..]: [&str; 3]) -> Result<()> {
    if compiled_bytes(operands, MAX_VARIABLE_PATTERN_BYTES) <= MAX_VARIABLE_PATTERN_BYTES {
        return Ok(());
    }
    exec_err!(
        "the regular expression '{}...' is too large for the memory cap, which leaves {} for a pattern that is \
             not a constant: repeat less, or write ASCII classes such as [0-9a-z] in place of \\pL",
        &pattern[..pattern.floor_char_boundary(40)].replace('\n', " "),
        ByteCount(MAX_VARIABLE_PATTERN_BYTES as u64)
    )
}

/// Returns an upper bound on the memory for compiling a pattern. The estimate itself uses at most
/// `limit`.
fn compiled_bytes([pattern, engine, options]: [&str; 3], limit: usize) -> usize {
    /// What the forward and reverse NFAs and their builders take for each transition.
    const TRANSITION_BYTES: usize = 128;
    /// The PikeVM has two tables, each with the start and the end of every group for every state.
    const GROUP_BYTES_PER_STATE: usize = 32;
    let written_bytes = syntax_bytes(pattern);
    if written_bytes > limit {
        return written_bytes;
    }
    // The kernel reports a pattern that is not valid.
    let Ok(translation) = Engine::named(engine).and_then(|engine| translate(pattern, engine, options)) else {
        return written_bytes;
    };
    let pattern = translation.pattern;
    let syntax_bytes = syntax_bytes(&pattern);
    if syntax_bytes > limit {
        return syntax_bytes;
    }
    let Ok(hir) = regex_syntax::parse(&pattern) else { return syntax_bytes };
    let groups = hir.properties().explicit_captures_len();
    let each = TRANSITION_BYTES + GROUP_BYTES_PER_STATE * groups;
    transitions(&hir).saturating_mul(each).saturating_add(syntax_bytes)
}

/// Returns an upper bound on the size of a pattern's syntax trees.
fn syntax_bytes(pattern: &str) -> usize {
    const CHARACTER_BYTES: usize = 400;
    const UNICODE_CLASS_BYTES: usize = 8 << 10;
    /// Case folding adds thousands of ranges to a class before it merges them.
    const FOLDED_CLASS_BYTES: usize = 48 << 10;
    let unicode_classes = |part: &str| part.matches("\\p").count() + part.matches("\\P").count();
    // A translation gives each class that is folded a group of its own.
    let wide_classes = |part: &str| {
        unicode_classes(part) + usize::from(!part.is_ascii() && part.contains('-') || part.contains("[^"))
    };
    let folded_classes: usize = pattern.split("(?i:").skip(1).map(wide_classes).sum();
    pattern.len() * CHARACTER_BYTES
        + unicode_classes(pattern) * UNICODE_CLASS_BYTES
        + folded_classes * FOLDED_CLASS_BYTES
}

/// Estimates the number of transitions in a pattern's Thompson NFA. The parser limits the depth of the tree.
fn transitions(hir: &Hir) -> usize {
    let total = |parts: &[Hir]| parts.iter().map(transitions).fold(1, usize::saturating_add);
    match hir.kind() {
        HirKind::Empty | HirKind::Look(_) => 1,
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Class(Class::Bytes(class)) => 1 + class.ranges().len(),
        HirKind::Class(Class::Unicode(class)) => {
            let sequences = class.iter().flat_map(|range| Utf8Sequences::new(range.start(), range.end()));
            // The sequences of bytes share their prefixes or their suffixes.
            1 + sequences.map(|sequence| sequence.len().min(2)).sum::<usize>()
        }
        HirKind::Repetition(repetition) => {
            let copies = repetition.max.unwrap_or(repetition.min).max(1) as usize;
            transitions(&repetition.sub).saturating_add(1).saturating_mul(copies)
        }
        HirKind::Capture(capture) => transitions(&capture.sub).saturating_add(2),
        HirKind::Concat(parts) | HirKind::Alternation(parts) => total(parts),
    }
}

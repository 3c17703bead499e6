//! Keeps regular expressions within a known amount of memory.
//!
//! A short pattern can compile to megabytes, since a class such as `\pL` has hundreds of Unicode ranges and a
//! counted repetition copies what it repeats. So a pattern's size is estimated from its syntax before DataFusion
//! compiles it. The planner sets memory aside for the largest constant pattern, and a fixed amount for patterns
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

/// The limit on the compiled size of a pattern that comes from the data.
const MAX_VARIABLE_PATTERN_BYTES: usize = 6 << 20;
/// The lazy DFAs, the one-pass DFA and the backtracker each grow to a fixed limit, whatever the pattern.
const SEARCH_CACHE_BYTES: usize = 5 << 20;
/// A pattern whose syntax tree could be larger than this is not even parsed.
const MAX_SYNTAX_BYTES: usize = 256 << 20;

/// A function or an operator whose second operand is a regular expression.
#[derive(Clone, Copy)]
pub(crate) struct RegexOperation {
    /// The position of the operand that has the flags, if it is given.
    flags_position: usize,
    ignores_case: bool,
}

impl RegexOperation {
    pub fn of(name: &str) -> Option<Self> {
        let flags_position = match name {
            "~" | "~*" | "!~" | "!~*" | "regexp_like" => 2,
            "count_matches" | "regexp_count" | "regexp_extract" | "regexp_replace" => 3,
            "regexp_instr" => 4,
            _ => return None,
        };
        Some(Self { flags_position, ignores_case: name.ends_with('*') })
    }

    /// The pattern, and the flags if there are any.
    pub fn pattern_and_flags<T>(self, operands: &[T]) -> impl Iterator<Item = &T> {
        [1, self.flags_position].into_iter().filter_map(|position| operands.get(position))
    }

    /// Returns the memory that the operation needs with this constant pattern and these flags.
    pub fn constant_memory(self, pattern: &str, flags: &str) -> usize {
        self.compiled_bytes(pattern, flags, MAX_SYNTAX_BYTES).saturating_add(SEARCH_CACHE_BYTES)
    }

    /// Returns the peak memory of the operation when its patterns come from the data.
    pub fn variable_memory() -> usize {
        MAX_VARIABLE_PATTERN_BYTES + SEARCH_CACHE_BYTES
    }

    /// Calls `evaluate` once for the rows of each pattern. Given all rows, DataFusion would keep every pattern
    /// compiled until the last row.
    pub fn evaluate_by_pattern(
        self,
        rows: usize,
        operands: Vec<ColumnarValue>,
        evaluate: impl Fn(usize, Vec<ColumnarValue>) -> Result<ColumnarValue>,
    ) -> Result<ColumnarValue> {
        let texts = self
            .pattern_and_flags(&operands)
            .map(|operand| Ok(cast(&operand.to_array(rows)?, &DataType::Utf8)?.as_string::<i32>().clone()));
        let texts: Vec<StringArray> = texts.collect::<Result<_>>()?;
        let text = |which: usize, row| texts.get(which).filter(|it| it.is_valid(row)).map(|it| it.value(row));
        let mut groups: BTreeMap<_, Vec<u32>> = BTreeMap::new();
        for row in 0..rows {
            groups.entry((text(0, row), text(1, row))).or_default().push(row as u32);
        }
        if groups.is_empty() {
            return evaluate(rows, operands);
        }
        let mut results: Vec<ArrayRef> = Vec::new();
        let mut indices = vec![(0, 0); rows];
        for ((pattern, flags), group) in groups {
            self.check_variable(pattern.unwrap_or_default(), flags.unwrap_or_default())?;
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

    fn check_variable(self, pattern: &str, flags: &str) -> Result<()> {
        if self.compiled_bytes(pattern, flags, MAX_VARIABLE_PATTERN_BYTES) <= MAX_VARIABLE_PATTERN_BYTES {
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
    fn compiled_bytes(self, pattern: &str, flags: &str, limit: usize) -> usize {
        /// What the forward and reverse NFAs and their builders take for each transition.
        const TRANSITION_BYTES: usize = 128;
        /// The PikeVM has two tables, each with the start and the end of every group for every state.
        const GROUP_BYTES_PER_STATE: usize = 32;
        // `g` is DataFusion's own flag, and is not part of the pattern.
        let flags = if self.ignores_case { "i".into() } else { flags.replace('g', "") };
        let pattern = if flags.is_empty() { pattern.into() } else { format!("(?{flags}){pattern}") };
        let syntax_bytes = syntax_bytes(&pattern);
        if syntax_bytes > limit {
            return syntax_bytes;
        }
        // DataFusion reports a pattern that is not valid.
        let Ok(hir) = regex_syntax::parse(&pattern) else { return syntax_bytes };
        let groups = hir.properties().explicit_captures_len();
        let each = TRANSITION_BYTES + GROUP_BYTES_PER_STATE * groups;
        transitions(&hir).saturating_mul(each).saturating_add(syntax_bytes)
    }
}

/// Returns an upper bound on the size of a pattern's syntax trees.
fn syntax_bytes(pattern: &str) -> usize {
    const CHARACTER_BYTES: usize = 400;
    const UNICODE_CLASS_BYTES: usize = 8 << 10;
    /// Case folding adds thousands of ranges to a class before it merges them.
    const FOLDED_CLASS_BYTES: usize = 48 << 10;
    let escapes =
        pattern.as_bytes().windows(2).filter(|pair| pair[0] == b'\\' && b"wWpPdD".contains(&pair[1]));
    let sets_flags =
        |group: &str| group.chars().take_while(char::is_ascii_alphabetic).any(|flag| flag == 'i');
    let class_bytes = if pattern.split("(?").skip(1).any(sets_flags) {
        let brackets =
            if pattern.is_ascii() && !pattern.contains('\\') { 0 } else { pattern.matches('[').count() };
        (escapes.count() + brackets) * FOLDED_CLASS_BYTES
    } else {
        escapes.count() * UNICODE_CLASS_BYTES
    };
    pattern.len() * CHARACTER_BYTES + class_bytes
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

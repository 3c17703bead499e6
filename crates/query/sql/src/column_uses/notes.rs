//! Marks what lowering would erase: that a cast is spelled out, that a value is taken for text, and that a constant is a code.
//!
//! A plan with notes is only analysed, and never runs. So a note can be a [`FIELD`] of the value that it is about, at a negative position.

use arrow::array::AsArray;
use datafusion_common::{Result, ScalarValue};
use tidewater_expr::kernels::nested::FIELD;
use tidewater_expr::{Operation, ScalarExpr};
use tidewater_nested::{leaf_arrays, leaves};

use crate::algebra::scalars;
use crate::typed::TypedExpr;

#[derive(Clone, Copy, PartialEq)]
pub enum Note {
    Cast,
    /// A cast to the type of the column that stores the value, which the statement does not spell out.
    Stored,
    Parsed,
    Inspected,
    ReadAsDate,
    CutToDay,
    /// A constant with a string such as `'007'`, which folding could turn into a number unseen.
    Code,
    /// A key that only breaks ties.
    Tie,
}

impl Note {
    pub(super) fn of(position: &ScalarExpr) -> Option<Self> {
        let all = [
            Self::Cast,
            Self::Stored,
            Self::Parsed,
            Self::Inspected,
            Self::ReadAsDate,
            Self::CutToDay,
            Self::Code,
            Self::Tie,
        ];
        all.into_iter().find(|note| note.position() == *position)
    }

    fn position(self) -> ScalarExpr {
        scalars::literal(-1 - self as i64)
    }
}

/// Which notes a translation takes.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Noting {
    #[default]
    Nothing,
    /// For a statement that needs a code to be a literal.
    AllButCodes,
    All,
}

impl Noting {
    /// Returns `result`, or a note about `subject` that stands for it.
    pub fn add(self, note: Note, subject: &TypedExpr, result: TypedExpr) -> Result<TypedExpr> {
        if self == Self::Nothing || matches!(result.scalar, ScalarExpr::Literal(_)) && note != Note::Code {
            return Ok(result);
        }
        let operands =
            vec![TypedExpr::null(&result.storage)?.scalar, subject.scalar.clone(), note.position()];
        Ok(TypedExpr { scalar: ScalarExpr::Apply(Operation::Call(FIELD.name().into()), operands), ..result })
    }

    pub fn add_if_code(self, value: TypedExpr) -> Result<TypedExpr> {
        let may_have_code = self == Self::All && leaves(&value.storage).iter().any(|it| it.is_string());
        match may_have_code && value.value().is_some_and(|it| has_code(&it)) {
            true => self.add(Note::Code, &value.clone(), value),
            false => Ok(value),
        }
    }
}

/// Whether it is the note of a [code](Note::Code) that has neither a leading zero nor a plus sign, such as `'0.50'`.
pub(super) fn is_quoted_number(scalar: &ScalarExpr) -> bool {
    let ScalarExpr::Apply(Operation::Call(name), operands) = scalar else { return false };
    let [_, subject, position] = &operands[..] else { return false };
    let Some(ScalarValue::Utf8(Some(text))) = scalars::as_literal(subject) else { return false };
    let is_code = matches!(text.trim().as_bytes(), [b'+', ..] | [b'0', b'0'..=b'9', ..]);
    name == FIELD.name() && Note::of(position) == Some(Note::Code) && !is_code
}

/// Whether it has a string that converts to a number, but is not how a BIGINT is printed.
fn has_code(constant: &ScalarValue) -> bool {
    let is_code = |text: &str| {
        text.trim().parse::<f64>().is_ok() && !text.parse().is_ok_and(|it: i64| it.to_string() == text)
    };
    let leaves = constant.to_array().map(|it| leaf_arrays(&it)).unwrap_or_default();
    leaves.iter().filter_map(|leaf| leaf.as_string_opt::<i32>()).flatten().flatten().any(is_code)
}

//! The serializable form of scalar expressions.
//!
//! The planner has already resolved names, coerced types and folded constants. It has also reduced most of
//! SQL's syntax to a few operations, so a worker runs little code before it can evaluate an expression.

use arrow::array::{Array, ArrayData, ArrayRef, make_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, TimeUnit};
use bytes::Bytes;
use datafusion_common::{Result, ScalarValue};
use datafusion_physical_expr::{PhysicalExprRef, expressions};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScalarExpr {
    Column(usize),
    Literal(Literal),
    Apply(Operation, Vec<ScalarExpr>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// An operator, by its symbol. Arithmetic fails on overflow.
    Binary(String),
    Not,
    IsNull,
    /// Takes the value, then the list.
    In,
    /// Takes WHEN and THEN in pairs, then ELSE if there is one. Rows see only their own branch.
    Case,
    /// A cast with Spark's semantics. See the `casts` module.
    Cast(SerializedType),
    TryCast(SerializedType),
    /// A function of [`crate::functions`], by its name.
    Call(String),
    /// Normalizes -0 to 0 and every NaN to the positive one, so that floats compare by SQL's rules.
    Canonical,
}

impl ScalarExpr {
    /// Renumbers the columns that this reads. Returns `None` if one of them has no new position.
    pub fn map_columns(&self, position_of: &impl Fn(usize) -> Option<usize>) -> Option<Self> {
        Some(match self {
            Self::Column(position) => Self::Column(position_of(*position)?),
            Self::Literal(_) => self.clone(),
            Self::Apply(operation, operands) => {
                let operands = operands.iter().map(|operand| operand.map_columns(position_of));
                Self::Apply(operation.clone(), operands.collect::<Option<_>>()?)
            }
        })
    }

    /// Puts `values` in place of the columns that follow the first `kept`.
    pub fn with_constants(&self, kept: usize, values: &[Literal]) -> Self {
        match self {
            &Self::Column(position) if position >= kept => Self::Literal(values[position - kept].clone()),
            Self::Column(_) | Self::Literal(_) => self.clone(),
            Self::Apply(operation, operands) => {
                let operands = operands.iter().map(|operand| operand.with_constants(kept, values));
                Self::Apply(operation.clone(), operands.collect())
            }
        }
    }

    /// Marks the columns that this reads.
    pub fn mark_columns(&self, used: &mut [bool]) {
        match self {
            Self::Column(position) => used[*position] = true,
            Self::Literal(_) => {}
            Self::Apply(_, operands) => operands.iter().for_each(|operand| operand.mark_columns(used)),
        }
    }
}

/// An Arrow type that is serialized as its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct SerializedType(pub DataType);

impl From<SerializedType> for String {
    fn from(data_type: SerializedType) -> Self {
        data_type.0.to_string()
    }
}

impl TryFrom<String> for SerializedType {
    type Error = arrow::error::ArrowError;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        // The length is limited because Arrow's parser is recursive. Its kernels panic on some types that
        // parse but are invalid, so those are rejected too.
        const MAX_NAME_BYTES: usize = 256;
        let parsed = if name.len() <= MAX_NAME_BYTES { Some(name.parse()?) } else { None };
        parsed.filter(is_supported).map(Self).ok_or(Self::Error::SchemaError(name))
    }
}

fn is_supported(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Time32(unit) => matches!(unit, TimeUnit::Second | TimeUnit::Millisecond),
        Time64(unit) => matches!(unit, TimeUnit::Microsecond | TimeUnit::Nanosecond),
        FixedSizeBinary(width) => (1..=1024).contains(width),
        Dictionary(..) | RunEndEncoded(..) => false,
        other => !other.is_nested(),
    }
}

/// A value of any type that is not nested, as the buffers of an Arrow array of one row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Literal {
    data_type: SerializedType,
    /// This is `None` for NULL.
    buffers: Option<Vec<Bytes>>,
}

impl Literal {
    pub fn new(value: &ScalarValue) -> Result<Self> {
        let data = value.to_array()?.to_data();
        let buffers = (!value.is_null())
            .then(|| data.buffers().iter().map(|bytes| Bytes::copy_from_slice(bytes)).collect());
        Ok(Self { data_type: SerializedType(value.data_type()), buffers })
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type.0
    }

    /// The first value of an array that has any physical type for `data_type`.
    pub fn first_of(array: &ArrayRef, data_type: &DataType) -> Result<Self> {
        Self::new(&ScalarValue::try_from_array(&crate::to_logical(array, data_type)?, 0)?)
    }

    pub fn bytes(&self) -> usize {
        self.buffers.iter().flatten().map(Bytes::len).sum()
    }

    pub fn value(&self) -> Result<ScalarValue> {
        let Some(buffers) = &self.buffers else { return ScalarValue::try_from(&self.data_type.0) };
        let buffers = buffers.iter().map(Buffer::from_slice_ref).collect();
        let data = ArrayData::builder(self.data_type.0.clone()).len(1).buffers(buffers).build()?;
        ScalarValue::try_from_array(&make_array(data), 0)
    }
}

/// Returns the value of a compiled expression that is a constant.
pub(crate) fn as_literal(compiled: &PhysicalExprRef) -> Option<&ScalarValue> {
    compiled.downcast_ref::<expressions::Literal>().map(expressions::Literal::value)
}

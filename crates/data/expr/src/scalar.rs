//! The serializable form of scalar expressions.
//!
//! The planner has already resolved names, coerced types and folded constants. It has also reduced most of
//! SQL's syntax to a few operations, so a worker runs little code before it can evaluate an expression.

use arrow::array::{Array, ArrayData, ArrayRef, layout, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::{DataType, TimeUnit};
use bytes::Bytes;
use datafusion_common::{Result, ScalarValue};
use datafusion_physical_expr::{PhysicalExprRef, expressions};
use serde::{Deserialize, Serialize};
use tidewater_nested::{MAX_DEPTH, children, depth, list_of, map_of, pack, struct_of, unpack};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// Computes a lambda for each element of the list that is its first operand. The lambda has columns of its own: the element, its
    /// position from zero, and then the other operands. So code that moves or rewrites expressions need not look inside.
    Transform(Box<ScalarExpr>),
}

impl ScalarExpr {
    /// Removes any conditions whose only effect is to make some rows NULL.
    pub fn unfiltered(&self) -> &Self {
        let Self::Apply(Operation::Case, operands) = self else { return self };
        match &operands[..] {
            [_, value] | [_, value, Self::Literal(Literal { buffers: None, .. })] => value.unfiltered(),
            _ => self,
        }
    }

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

/// An Arrow type that is serialized as its name. A nested type must be canonical, and is serialized as JSON, because Arrow cannot
/// parse every name of a field.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct SerializedType(pub DataType);

impl From<SerializedType> for String {
    fn from(data_type: SerializedType) -> Self {
        match children(&data_type.0) {
            [] => data_type.0.to_string(),
            _ => {
                serde_json::to_string(&NestedType::from(&data_type.0)).expect("it has only strings and lists")
            }
        }
    }
}

impl TryFrom<String> for SerializedType {
    type Error = arrow::error::ArrowError;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        if name.starts_with('{') {
            let nested = serde_json::from_str::<NestedType>(&name).map(DataType::from).ok();
            return nested
                .filter(|it| (1..=MAX_DEPTH).contains(&depth(it)))
                .map(Self)
                .ok_or(Self::Error::SchemaError(name));
        }
        // The length is limited because Arrow's parser is recursive. Its kernels panic on some types that
        // parse but are invalid, so those are rejected too.
        const MAX_NAME_BYTES: usize = 256;
        let parsed = if name.len() <= MAX_NAME_BYTES { Some(name.parse()?) } else { None };
        parsed.filter(is_supported).map(Self).ok_or(Self::Error::SchemaError(name))
    }
}

#[derive(Serialize, Deserialize)]
enum NestedType {
    Leaf(SerializedType),
    List(Box<Self>),
    Map(Box<[Self; 2]>),
    Struct(Vec<(String, Self)>),
}

impl From<&DataType> for NestedType {
    fn from(data_type: &DataType) -> Self {
        let child = |at: usize| Self::from(children(data_type)[at].data_type());
        match data_type {
            DataType::List(_) => Self::List(child(0).into()),
            DataType::Map(..) => Self::Map([0, 1].map(child).into()),
            DataType::Struct(fields) => {
                Self::Struct(fields.iter().map(|it| (it.name().clone(), it.data_type().into())).collect())
            }
            leaf => Self::Leaf(SerializedType(leaf.clone())),
        }
    }
}

impl From<NestedType> for DataType {
    fn from(nested: NestedType) -> Self {
        match nested {
            NestedType::Leaf(leaf) => leaf.0,
            NestedType::List(element) => list_of((*element).into()),
            NestedType::Map(entry) => {
                let [key, value] = entry.map(Self::from);
                map_of(key, value)
            }
            NestedType::Struct(fields) => {
                struct_of(fields.into_iter().map(|(name, field)| (name, field.into())))
            }
        }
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

/// A value, as the buffers of an Arrow array of one row. `flatten` lists those of a nested one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Literal {
    data_type: SerializedType,
    /// This is `None` for NULL.
    buffers: Option<Vec<Bytes>>,
}

impl Literal {
    pub fn new(value: &ScalarValue) -> Result<Self> {
        let data = value.to_array()?.to_data();
        if data.data_type().is_nested() && !value.is_null() {
            let mut buffers = Vec::new();
            flatten(&make_array(data), &mut buffers)?;
            return Ok(Self { data_type: SerializedType(value.data_type()), buffers: Some(buffers) });
        }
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
        if self.data_type.0.is_nested() {
            let data = unflatten(&self.data_type.0, &mut buffers.iter())?;
            return ScalarValue::try_from_array(&make_array(data), 0);
        }
        let buffers = buffers.iter().map(Buffer::from_slice_ref).collect();
        let data = ArrayData::builder(self.data_type.0.clone()).len(1).buffers(buffers).build()?;
        ScalarValue::try_from_array(&make_array(data), 0)
    }
}

/// Appends a byte for each row that says whether it is valid, then the array's own buffers, and then the same for each child.
/// Equal values give equal buffers, whatever arrays they were cut from.
fn flatten(array: &ArrayRef, buffers: &mut Vec<Bytes>) -> Result<()> {
    fn append(data: &ArrayData, buffers: &mut Vec<Bytes>) {
        buffers.push((0..data.len()).map(|row| u8::from(data.is_valid(row))).collect());
        buffers.extend(data.buffers().iter().map(|bytes| Bytes::copy_from_slice(bytes)));
        data.child_data().iter().for_each(|child| append(child, buffers));
    }
    append(&unpack(&pack(array)?, array.data_type())?.to_data(), buffers);
    Ok(())
}

fn unflatten(data_type: &DataType, buffers: &mut std::slice::Iter<Bytes>) -> Result<ArrayData> {
    let nulls = NullBuffer::from_iter(buffers.next().into_iter().flatten().map(|&is_valid| is_valid != 0));
    let own = buffers.take(layout(data_type).buffers.len()).map(Buffer::from_slice_ref).collect();
    let children = if let DataType::Map(entries, _) = data_type {
        std::slice::from_ref(entries)
    } else {
        children(data_type)
    };
    let children =
        children.iter().map(|child| unflatten(child.data_type(), buffers)).collect::<Result<_>>()?;
    let data = ArrayData::builder(data_type.clone()).len(nulls.len()).nulls(Some(nulls));
    Ok(data.buffers(own).child_data(children).build()?)
}

/// Returns the value of a compiled expression that is a constant.
pub(crate) fn as_literal(compiled: &PhysicalExprRef) -> Option<&ScalarValue> {
    compiled.downcast_ref::<expressions::Literal>().map(expressions::Literal::value)
}

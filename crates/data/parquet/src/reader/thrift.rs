//! Thrift's compact protocol, read as a stream, so that a footer never has to fit in memory.

use tidewater_fileio::{ByteStream, Result, corrupt};

/// The type of a field or of a list's elements.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct FieldType(u8);

impl FieldType {
    pub const TRUE: Self = Self(1);
    pub const FALSE: Self = Self(2);
    const BYTE: Self = Self(3);
    const I16: Self = Self(4);
    const I32: Self = Self(5);
    pub const I64: Self = Self(6);
    const DOUBLE: Self = Self(7);
    pub const BINARY: Self = Self(8);
    pub const LIST: Self = Self(9);
    const SET: Self = Self(10);
    pub const STRUCT: Self = Self(12);
}

/// A longer string or bound is ignored, so that a footer cannot increase a scan's memory.
const MAX_BINARY_BYTES: usize = crate::statistics_checksum::MAX_BOUND_BYTES;
/// Parquet's own structures are no more than six deep.
const MAX_DEPTH: u32 = 16;

pub(super) trait ThriftReader: ByteStream + Sized {
    /// Returns the id and type of a struct's next field, or `None` at its end. `last` is the previous field's id.
    #[inline(always)]
    fn field(&mut self, last: i64) -> Result<Option<(i64, FieldType)>> {
        let [byte] = self.array()?;
        let id = match byte >> 4 {
            _ if byte == 0 => return Ok(None),
            0 => self.zigzag()?,
            step => last.wrapping_add(step.into()),
        };
        Ok(Some((id, FieldType(byte & 15))))
    }

    /// Reads a struct. `visit` must read or skip each field's value.
    #[inline(always)]
    fn fields(&mut self, mut visit: impl FnMut(&mut Self, i64, FieldType) -> Result<()>) -> Result<()> {
        let mut last = 0;
        while let Some((id, kind)) = self.field(last)? {
            visit(self, id, kind)?;
            last = id;
        }
        Ok(())
    }

    /// Reads a struct's integer and boolean fields into an array that is indexed by field id.
    fn numbers<const N: usize>(&mut self) -> Result<[Option<i64>; N]> {
        self.numbers_and(|input, _, kind| input.skip_value(kind))
    }

    /// Like [`ThriftReader::numbers`], but `visit` must read or skip the value of every other field.
    fn numbers_and<const N: usize>(
        &mut self,
        mut visit: impl FnMut(&mut Self, i64, FieldType) -> Result<()>,
    ) -> Result<[Option<i64>; N]> {
        let mut numbers = [None; N];
        self.fields(|input, id, kind| {
            match (numbers.get_mut(id as usize), kind) {
                (Some(number), FieldType::I16 | FieldType::I32 | FieldType::I64) => {
                    *number = Some(input.zigzag()?)
                }
                (Some(number), FieldType::TRUE | FieldType::FALSE) => {
                    *number = Some((kind == FieldType::TRUE).into())
                }
                _ => visit(input, id, kind)?,
            }
            Ok(())
        })?;
        Ok(numbers)
    }

    /// Reads a list's length and the type of its elements.
    fn list(&mut self) -> Result<(u64, FieldType)> {
        let [byte] = self.array()?;
        let length = if byte >> 4 == 15 { self.varint()? } else { (byte >> 4).into() };
        Ok((length, FieldType(byte & 15)))
    }

    fn skip_value(&mut self, kind: FieldType) -> Result<()> {
        skip_value(self, kind, 0)
    }
}

impl<S: ByteStream> ThriftReader for S {}

#[inline(always)]
fn skip_value<S: ByteStream>(input: &mut S, kind: FieldType, depth: u32) -> Result<()> {
    match kind {
        FieldType::TRUE | FieldType::FALSE => Ok(()),
        FieldType::BYTE => input.skip(1),
        FieldType::I16 | FieldType::I32 | FieldType::I64 => input.varint().map(drop),
        FieldType::DOUBLE => input.skip(8),
        FieldType::BINARY => input.varint().and_then(|length| input.skip(length as usize)),
        _ => skip_nested(input, kind, depth),
    }
}

fn skip_nested<S: ByteStream>(input: &mut S, kind: FieldType, depth: u32) -> Result<()> {
    match kind {
        _ if depth >= MAX_DEPTH => Err(corrupt("its metadata is nested too deeply")),
        FieldType::LIST | FieldType::SET => match input.list()? {
            (length, FieldType::TRUE | FieldType::FALSE) => input.skip(length as usize),
            (length, kind) => (0..length).try_for_each(|_| skip_value(input, kind, depth + 1)),
        },
        FieldType::STRUCT => input.fields(|input, _, kind| skip_value(input, kind, depth + 1)),
        _ => Err(corrupt("its metadata cannot be decoded")),
    }
}

/// Reads a Thrift binary value, or skips it and returns `None` if it is long.
pub(super) fn short_bytes(reader: &mut impl ByteStream) -> Result<Option<Vec<u8>>> {
    let (length, mut bytes) = (reader.varint()? as usize, Vec::new());
    if length > MAX_BINARY_BYTES {
        return reader.skip(length).map(|()| None);
    }
    reader.append_to(&mut bytes, length).map(|()| Some(bytes))
}

/// Unwraps a required field that cannot be negative.
pub(super) fn required(number: Option<i64>) -> Result<u64> {
    number
        .and_then(|number| number.try_into().ok())
        .ok_or_else(|| corrupt("its metadata lacks a count or a size"))
}

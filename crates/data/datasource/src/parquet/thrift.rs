//! Thrift's compact protocol, read as a stream, so that a footer never has to fit in memory.

use crate::stream::Stream;
use crate::trouble::{Result, corrupt};

/// The type of a field or of a list's elements.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Kind(u8);

impl Kind {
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

/// Parquet's own structures are no more than six deep.
const DEEPEST: u32 = 16;

pub(super) trait Thrift: Stream + Sized {
    /// The id and kind of a structure's next field, or nothing at its end. `last` is the id before.
    fn field(&mut self, last: i64) -> Result<Option<(i64, Kind)>> {
        let [byte] = self.array()?;
        let id = match byte >> 4 {
            _ if byte == 0 => return Ok(None),
            0 => self.zigzag()?,
            step => last.wrapping_add(step.into()),
        };
        Ok(Some((id, Kind(byte & 15))))
    }

    /// Reads a structure. `visit` must read or pass each field's value.
    fn fields(&mut self, mut visit: impl FnMut(&mut Self, i64, Kind) -> Result<()>) -> Result<()> {
        let mut last = 0;
        while let Some((id, kind)) = self.field(last)? {
            visit(self, id, kind)?;
            last = id;
        }
        Ok(())
    }

    /// Reads a structure for its whole numbers and flags, each put at its field's id.
    fn numbers<const N: usize>(&mut self) -> Result<[Option<i64>; N]> {
        self.numbers_and(|input, _, kind| input.pass(kind))
    }

    /// As [`Thrift::numbers`]. `visit` must read or pass the value of every other field.
    fn numbers_and<const N: usize>(
        &mut self,
        mut visit: impl FnMut(&mut Self, i64, Kind) -> Result<()>,
    ) -> Result<[Option<i64>; N]> {
        let mut numbers = [None; N];
        self.fields(|input, id, kind| {
            match (numbers.get_mut(id as usize), kind) {
                (Some(number), Kind::I16 | Kind::I32 | Kind::I64) => *number = Some(input.zigzag()?),
                (Some(number), Kind::TRUE | Kind::FALSE) => *number = Some((kind == Kind::TRUE).into()),
                _ => visit(input, id, kind)?,
            }
            Ok(())
        })?;
        Ok(numbers)
    }

    /// A list's length, and the kind of the elements that follow.
    fn list(&mut self) -> Result<(u64, Kind)> {
        let [byte] = self.array()?;
        let length = if byte >> 4 == 15 { self.varint()? } else { (byte >> 4).into() };
        Ok((length, Kind(byte & 15)))
    }

    fn pass(&mut self, kind: Kind) -> Result<()> {
        pass(self, kind, 0)
    }
}

impl<S: Stream> Thrift for S {}

fn pass<S: Stream>(input: &mut S, kind: Kind, depth: u32) -> Result<()> {
    match kind {
        _ if depth > DEEPEST => Err(corrupt("its metadata is nested too deeply")),
        Kind::TRUE | Kind::FALSE => Ok(()),
        Kind::BYTE => input.skip(1),
        Kind::I16 | Kind::I32 | Kind::I64 => input.varint().map(drop),
        Kind::DOUBLE => input.skip(8),
        Kind::BINARY => input.varint().and_then(|length| input.skip(length as usize)),
        Kind::LIST | Kind::SET => match input.list()? {
            (length, Kind::TRUE | Kind::FALSE) => input.skip(length as usize),
            (length, kind) => (0..length).try_for_each(|_| pass(input, kind, depth + 1)),
        },
        Kind::STRUCT => input.fields(|input, _, kind| pass(input, kind, depth + 1)),
        _ => Err(corrupt("its metadata cannot be decoded")),
    }
}

/// A field that must be there, and cannot be negative.
pub(super) fn required(number: Option<i64>) -> Result<u64> {
    number
        .and_then(|number| number.try_into().ok())
        .ok_or_else(|| corrupt("its metadata lacks a count or a size"))
}

//! Decodes messages from clients within limits on memory and recursion.
//!
//! Limiting a message's length is not enough. Three bytes can decode into a struct of sixty bytes, and two bytes
//! can add a level of recursion. So the decoder counts the values that it produces, and checks its stack depth.

use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;

use super::{FormatError, version_of, with_version};
use crate::ByteCount;

/// This suffices for any expression that the SQL planner produces, and is half of the smallest thread's stack.
const MAX_STACK_BYTES: usize = 1 << 20;
/// No integer, enum tag or length decodes into more bytes than this.
const BYTES_PER_VALUE: u64 = 32;

/// The error for a message that has too many values or is nested too deeply.
const DECODE_LIMIT_EXCEEDED: postcard::Error = postcard::Error::SerializeBufferFull;

/// Decodes a message, unless the result could take more than about `memory`, not counting its strings.
pub fn decode_untrusted<T: DeserializeOwned>(bytes: &[u8], memory: ByteCount) -> Result<T, FormatError> {
    let version = version_of(bytes)?;
    let input = LimitedInput {
        bytes: Slice::new(&bytes[1..]),
        values_left: memory.0 / BYTES_PER_VALUE,
        base: stack_pointer(),
    };
    let decoded = with_version(version, || T::deserialize(&mut postcard::Deserializer::from_flavor(input)));
    decoded.map_err(|error| match error {
        DECODE_LIMIT_EXCEEDED => FormatError::LimitExceeded,
        _ => FormatError::Malformed,
    })
}

struct LimitedInput<'a> {
    bytes: Slice<'a>,
    values_left: u64,
    base: usize,
}

#[inline(always)]
fn stack_pointer() -> usize {
    let here = 0u8;
    (&raw const here).addr()
}

impl<'a> Flavor<'a> for LimitedInput<'a> {
    type Remainder = ();
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        let byte = self.bytes.pop()?;
        // Only the last byte of a varint has its top bit clear, so this counts values.
        self.values_left =
            self.values_left.checked_sub(u64::from(byte < 0x80)).ok_or(DECODE_LIMIT_EXCEEDED)?;
        if stack_pointer().abs_diff(self.base) > MAX_STACK_BYTES {
            Err(DECODE_LIMIT_EXCEEDED)
        } else {
            Ok(byte)
        }
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::encode_oldest;

    #[derive(serde::Deserialize)]
    struct Tree(#[expect(dead_code, reason = "only decoded")] Option<Box<Tree>>);

    #[test]
    fn a_message_that_is_too_dense_or_too_deep_is_refused() {
        let memory = ByteCount::mib(64);
        let lists = |count| encode_oldest(&vec![Vec::<u64>::new(); count]);
        assert!(decode_untrusted::<Vec<Vec<u64>>>(&lists(1 << 20), memory).is_ok());
        assert!(decode_untrusted::<Vec<Vec<u64>>>(&lists(4 << 20), memory).is_err());
        let tree = |depth| [encode_oldest(&()), vec![1; depth], vec![0]].concat();
        assert!(decode_untrusted::<Tree>(&tree(1000), memory).is_ok());
        assert!(decode_untrusted::<Tree>(&tree(1_000_000), memory).is_err());
    }
}

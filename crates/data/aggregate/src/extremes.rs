//! The least and the greatest of strings, as integers where the plan's dictionary allows.
//!
//! The state of such an aggregate is two lanes. The first is for the strings in the dictionary, and holds
//! a code that is in the same order as they are (order-preserving dictionary encoding). The second is for
//! all other strings, and costs nothing while there are none. The two are compared once, at the end.

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::Field;
use tidewater_types::Failure;

use crate::function::Opaque;
use crate::key::{FIRST_ENTRY, KeyCodec, LITERAL, Recoding};
use crate::state::Op;
use crate::{Dictionary, Lane, ordinal};

pub static LEAST_STRING: Opaque = Opaque { merge: keep_better::<false>, max_bytes: 0, is_idempotent: true };
pub static GREATEST_STRING: Opaque = Opaque { merge: keep_better::<true>, max_bytes: 0, is_idempotent: true };

fn keep_better<const GREATEST: bool>(held: &mut [u8], other: &[u8], replacement: &mut Vec<u8>) {
    if if GREATEST { *other > *held } else { *other < *held } {
        replacement.extend_from_slice(other);
    }
}

#[derive(Debug)]
pub struct StringExtremes(KeyCodec);

/// Input rows, from which the state of either extreme can be made.
pub struct Coded {
    codes: Lane,
    others: Lane,
    rows: usize,
}

impl StringExtremes {
    pub fn new(field: Field, dictionary: &Dictionary) -> Self {
        Self(KeyCodec::new(field, &dictionary.sorted()))
    }

    pub fn encode(&self, array: &dyn Array, recoding: &mut Recoding) -> Result<Coded, Failure> {
        let mut lanes = Vec::new();
        self.0.encode(array, recoding, &mut lanes)?;
        let [codes, literals] = <[Lane; 2]>::try_from(lanes).expect("a sorted dictionary has no template");
        let rows = array.len();
        let others = if literals.is_zero() { literals } else { marked(&codes.words(rows), &literals) };
        Ok(Coded { codes, others, rows })
    }

    /// The state of each row, for [`Op::Min`] or [`Op::Max`].
    pub fn lanes(&self, coded: &Coded, op: Op) -> [Lane; 2] {
        // A code that is not an entry's is below all entries, so it changes no maximum.
        let codes = match &coded.codes {
            _ if op == Op::Max || self.0.entries().is_empty() => coded.codes.clone(),
            Lane::Words(codes) if codes.iter().fold(true, |all, &code| all & (code >= FIRST_ENTRY)) => {
                coded.codes.clone()
            }
            codes => {
                let above_all = FIRST_ENTRY + self.0.entries().len() as i64;
                codes
                    .words(coded.rows)
                    .iter()
                    .map(|&code| if code < FIRST_ENTRY { above_all } else { code })
                    .collect()
            }
        };
        [codes, coded.others.clone()]
    }

    pub fn finish(&self, lanes: &[Lane], rows: usize, op: Op) -> ArrayRef {
        let codes = lanes[0].words(rows);
        let extreme = |row: usize| {
            let position = codes[row].checked_sub(FIRST_ENTRY).and_then(|at| usize::try_from(at).ok());
            let entry = position.and_then(|at| self.0.entries().get(at)).map(|entry| &entry[..]);
            match (entry, lanes[1].string(row).get(1..)) {
                (Some(entry), Some(other)) if op == Op::Min => Some(entry.min(other)),
                (entry, other) => entry.max(other),
            }
        };
        ordinal::from_strings(self.0.field.data_type(), (0..rows).map(extreme))
    }
}

/// Puts a byte before each literal, since an empty string stands for no value.
fn marked(codes: &[i64], literals: &Lane) -> Lane {
    let mut bytes = Vec::with_capacity(literals.string_bytes() + codes.len());
    let mut offsets = Vec::with_capacity(codes.len() + 1);
    offsets.push(0);
    for (row, &code) in codes.iter().enumerate() {
        if code == LITERAL {
            bytes.push(1);
            bytes.extend_from_slice(literals.string(row));
        }
        offsets.push(bytes.len() as i32);
    }
    Lane::Bytes(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), None))
}

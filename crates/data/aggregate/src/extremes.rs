//! The minimum and the maximum of strings, computed on integers for the strings in the plan's dictionary.
//!
//! The state of such an aggregate is two vectors. The first is for the strings in the dictionary, and holds
//! a code that is in the same order as they are (order-preserving dictionary encoding). The second is for
//! all other strings, and costs nothing while there are none. The two are compared once, at the end.

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::Field;
use tidewater_types::Failure;

use crate::key::{DictionaryRemap, FIRST_ENTRY, KeyCodec, LITERAL};
use crate::merge::{MergeOp, Opaque};
use crate::{ColumnVector, KeyDictionary, ordinal};

pub static MIN_STRING: Opaque = Opaque { merge: keep_better::<false>, max_bytes: 0, is_idempotent: true };
pub static MAX_STRING: Opaque = Opaque { merge: keep_better::<true>, max_bytes: 0, is_idempotent: true };

fn keep_better<const GREATEST: bool>(held: &mut [u8], other: &[u8], replacement: &mut Vec<u8>) {
    if if GREATEST { *other > *held } else { *other < *held } {
        replacement.extend_from_slice(other);
    }
}

#[derive(Debug)]
pub struct StringExtremes(KeyCodec);

/// Input rows, from which the state of either extreme can be made.
pub struct Coded {
    codes: ColumnVector,
    others: ColumnVector,
    rows: usize,
}

impl StringExtremes {
    pub fn new(field: Field, dictionary: &KeyDictionary) -> Self {
        Self(KeyCodec::new(field, &dictionary.sorted()))
    }

    pub fn encode(&self, array: &dyn Array, remap: &mut DictionaryRemap) -> Result<Coded, Failure> {
        let mut vectors = Vec::new();
        self.0.encode(array, remap, &mut vectors)?;
        let [codes, literals] =
            <[ColumnVector; 2]>::try_from(vectors).expect("a sorted dictionary has no template");
        let rows = array.len();
        let others = if literals.is_zero() { literals } else { marked(&codes.words(rows), &literals) };
        Ok(Coded { codes, others, rows })
    }

    /// The state of each row, for [`MergeOp::Min`] or [`MergeOp::Max`].
    pub fn vectors(&self, coded: &Coded, op: MergeOp) -> [ColumnVector; 2] {
        // The codes for NULL and for a literal are below those of all entries, so they change no maximum.
        let codes = match &coded.codes {
            _ if op == MergeOp::Max || self.0.entries().is_empty() => coded.codes.clone(),
            ColumnVector::Words(codes)
                if codes.iter().fold(true, |all, &code| all & (code >= FIRST_ENTRY)) =>
            {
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

    pub fn finish(&self, vectors: &[ColumnVector], rows: usize, op: MergeOp) -> ArrayRef {
        let codes = vectors[0].words(rows);
        let extreme = |row: usize| {
            let position = codes[row].checked_sub(FIRST_ENTRY).and_then(|at| usize::try_from(at).ok());
            let entry = position.and_then(|at| self.0.entries().get(at)).map(|entry| &entry[..]);
            match (entry, vectors[1].string(row).get(1..)) {
                (Some(entry), Some(other)) if op == MergeOp::Min => Some(entry.min(other)),
                (entry, other) => entry.max(other),
            }
        };
        ordinal::from_strings(self.0.field.data_type(), (0..rows).map(extreme))
    }
}

/// Puts a marker byte before each literal, because an empty state means that there is no value.
fn marked(codes: &[i64], literals: &ColumnVector) -> ColumnVector {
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
    ColumnVector::Bytes(BinaryArray::new(OffsetBuffer::new(offsets.into()), bytes.into(), None))
}

//! A grouping key, or a value to be counted once, as lanes.
//!
//! | Class  | Lanes                                                                              |
//! |--------|------------------------------------------------------------------------------------|
//! | narrow | one: 0 for NULL, with the values from 0 upwards moved up by one                    |
//! | wide   | the word, and a flag for NULL                                                      |
//! | bytes  | a code, and the string itself where the code says that it is not in the dictionary |

use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{Field, Int32Type};
use bytes::Bytes;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tidewater_model::Failure;

use crate::ordinal::{self, Class};
use crate::{CommonWords, Lane};

const NULL: i64 = 0;
const LITERAL: i64 = 1;
const FIRST_ENTRY: i64 = 2;
/// The codes of a larger Arrow dictionary would take memory that nothing has set aside.
const MOST_RECODED: usize = 32 << 10;

/// A column's common values, chosen from a sample and fixed in the job's plan.
///
/// A string in it is a small number all through the job: cheap to hash, compare and send. One that
/// the sample missed travels as itself, so a poor dictionary costs time and never a right answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dictionary {
    strings: Vec<Bytes>,
    /// For a column of other types. These are numbers only in a compressed run.
    words: Vec<i64>,
}

impl Dictionary {
    /// Every worker holds the dictionaries of every running job, so they stay small.
    const MOST_BYTES: usize = 96 << 10;
    const LONGEST_ENTRY: usize = 128;

    /// Takes the commonest strings of a sample, unless they would cover too little of it to pay.
    pub fn learn(field: &Field, sample: &[ArrayRef]) -> Self {
        if ordinal::class(field.data_type()) != Class::Bytes {
            return Self::default();
        }
        let arrays: Vec<_> = sample.iter().map(|array| ordinal::strings(array)).collect();
        let mut counts: HashMap<&[u8], usize> = HashMap::new();
        for string in arrays.iter().flatten().flatten() {
            *counts.entry(string).or_default() += 1;
        }
        let rows: usize = counts.values().sum();
        let mut common: Vec<_> =
            counts.into_iter().filter(|(string, _)| string.len() <= Self::LONGEST_ENTRY).collect();
        common.sort_unstable_by(|a, b| b.1.cmp(&a.1).then(a.0.cmp(b.0)));
        let mut bytes = 0;
        common.retain(|(string, _)| {
            bytes += string.len() + 8;
            bytes <= Self::MOST_BYTES
        });
        let repeats: usize = common.iter().map(|(_, count)| count - 1).sum();
        if repeats * 2 < rows {
            return Self::default();
        }
        Self {
            strings: common.iter().map(|(string, _)| Bytes::copy_from_slice(string)).collect(),
            words: Vec::new(),
        }
    }

    /// Adds the commonest words of a sample, unless they would save too little.
    pub fn learn_words(&mut self, field: &Field, sample: &[ArrayRef]) {
        let codec = KeyCodec::new(field.clone(), self);
        let mut words = Vec::new();
        for array in sample.iter().filter(|_| codec.class != Class::Bytes) {
            let mut lanes = Vec::new();
            if codec.encode(array, &mut Recoding::default(), &mut lanes).is_ok() {
                words.extend_from_slice(&lanes[0].words(array.len()));
            }
        }
        self.words = CommonWords::learn(&words);
    }

    /// About what it takes on a worker, with the tables that are built from it.
    pub fn memory(&self) -> usize {
        const ENTRY_BYTES: usize = 160;
        const WORD_BYTES: usize = 48;
        let strings: usize = self.strings.iter().map(|string| string.len() + ENTRY_BYTES).sum();
        strings + self.words.len() * WORD_BYTES
    }

    /// How many strings it has.
    pub fn entries(&self) -> usize {
        self.strings.len()
    }
}

#[derive(Debug)]
pub struct KeyCodec {
    pub field: Field,
    class: Class,
    entries: Vec<Bytes>,
    codes: HashMap<Bytes, i64>,
    /// Of its first lane.
    pub common: Option<CommonWords>,
}

/// The codes for the entries of the last Arrow dictionary seen, which many batches in a row share.
/// It does not keep that dictionary, whose memory the scan gives to the next.
#[derive(Default)]
pub struct Recoding(Option<(Weak<dyn Array>, Vec<i64>)>);

impl KeyCodec {
    pub fn new(field: Field, dictionary: &Dictionary) -> Self {
        let codes = dictionary.strings.iter().cloned().zip(FIRST_ENTRY..).collect();
        let (entries, common) = (dictionary.strings.clone(), CommonWords::new(&dictionary.words));
        Self { class: ordinal::class(field.data_type()), field, entries, codes, common }
    }

    pub fn lanes(&self) -> usize {
        if self.class == Class::Narrow { 1 } else { 2 }
    }

    pub fn encode(
        &self,
        array: &dyn Array,
        recoding: &mut Recoding,
        lanes: &mut Vec<Lane>,
    ) -> Result<(), Failure> {
        let nulls = ordinal::nulls(array);
        match self.class {
            Class::Narrow => {
                let words = ordinal::words(&self.field, array)?;
                let moved: Vec<_> = words.iter().map(|&word| word + i64::from(word >= 0)).collect();
                lanes.push(fill_nulls(moved.into(), nulls.as_ref(), NULL));
            }
            Class::Wide => {
                lanes.push(fill_nulls(ordinal::words(&self.field, array)?, nulls.as_ref(), 0));
                lanes.push(null_flags(nulls.as_ref()));
            }
            Class::Bytes => lanes.extend(self.encode_strings(array, nulls.as_ref(), recoding)),
        }
        Ok(())
    }

    fn encode_strings(
        &self,
        array: &dyn Array,
        nulls: Option<&NullBuffer>,
        recoding: &mut Recoding,
    ) -> [Lane; 2] {
        if let Some(array) = array.as_dictionary_opt::<Int32Type>()
            && array.values().len() <= MOST_RECODED
        {
            let (keys, values) = (array.keys().values(), ordinal::strings(array.values()));
            let dictionary = Arc::downgrade(array.values());
            if !recoding.0.as_ref().is_some_and(|(seen, _)| seen.ptr_eq(&dictionary)) {
                recoding.0 = Some((dictionary, self.codes_of(&values)));
            }
            let (_, by_key) = recoding.0.as_ref().expect("just set");
            // The key of a NULL row may be anything.
            let codes: Vec<_> =
                keys.iter().map(|&key| by_key.get(key as usize).copied().unwrap_or(NULL)).collect();
            return with_literals(codes, nulls, |row| values.value(keys[row] as usize));
        }
        let strings = ordinal::strings(array);
        if self.codes.is_empty() && nulls.is_none() {
            return [Lane::Constant(LITERAL), Lane::Bytes(strings)];
        }
        with_literals(self.codes_of(&strings), nulls, |row| strings.value(row))
    }

    fn codes_of(&self, strings: &BinaryArray) -> Vec<i64> {
        (0..strings.len()).map(|row| self.codes.get(strings.value(row)).copied().unwrap_or(LITERAL)).collect()
    }

    pub fn decode(&self, lanes: &[Lane], rows: usize) -> ArrayRef {
        let (data_type, first) = (self.field.data_type(), lanes[0].words(rows));
        match self.class {
            Class::Narrow => {
                let words: Vec<_> = first.iter().map(|&word| word - i64::from(word > 0)).collect();
                ordinal::from_words(data_type, &words, valid_where(rows, |row| first[row] != NULL))
            }
            Class::Wide => {
                let flags = lanes[1].words(rows);
                ordinal::from_words(data_type, &first, valid_where(rows, |row| flags[row] == 0))
            }
            Class::Bytes => {
                let string = |row: usize| match first[row] {
                    NULL => None,
                    LITERAL => Some(lanes[1].string(row)),
                    code => Some(&self.entries[(code - FIRST_ENTRY) as usize][..]),
                };
                ordinal::from_strings(data_type, (0..rows).map(string))
            }
        }
    }
}

fn with_literals<'a>(
    codes: Vec<i64>,
    nulls: Option<&NullBuffer>,
    string: impl Fn(usize) -> &'a [u8],
) -> [Lane; 2] {
    let rows = codes.len();
    let lane = fill_nulls(codes.into(), nulls, NULL);
    let codes = lane.words(rows);
    if !codes.contains(&LITERAL) {
        return [lane, Lane::ZERO];
    }
    [lane, Lane::strings((0..rows).map(|row| if codes[row] == LITERAL { string(row) } else { &[] }))]
}

pub fn fill_nulls(words: ScalarBuffer<i64>, nulls: Option<&NullBuffer>, filler: i64) -> Lane {
    let Some(nulls) = nulls else { return Lane::Words(words) };
    let mut words = Vec::from(words);
    for (words, valid) in words.chunks_mut(64).zip(nulls.inner().bit_chunks().iter_padded()) {
        // With no branch for each row, this is a vector loop.
        for (row, word) in words.iter_mut().enumerate() {
            let keep = (valid >> row & 1).wrapping_neg() as i64;
            *word = *word & keep | filler & !keep;
        }
    }
    Lane::Words(words.into())
}

/// One for each NULL row.
pub fn null_flags(nulls: Option<&NullBuffer>) -> Lane {
    nulls.map_or(Lane::ZERO, |nulls| fill_nulls(vec![0; nulls.len()].into(), Some(nulls), 1))
}

pub fn valid_where(rows: usize, is_valid: impl Fn(usize) -> bool) -> Option<NullBuffer> {
    Some(NullBuffer::new(BooleanBuffer::collect_bool(rows, is_valid))).filter(|nulls| nulls.null_count() > 0)
}

//! Encodes a key of strings as column vectors: a code, a *literal*, and the words of a *packed* string.
//!
//! A string in the dictionary is its code. One that matches a [`Template`], or that [`Symbols`] compress, is packed into words.
//! Any other is a literal. The vectors that a string does not use are zero.
//!
//! | The plan has | The first vector |
//! |---|---|
//! | Only a dictionary | The code |
//! | A template, and a dictionary of strings that do not match it | The bitwise complement of the code, which is negative. For a packed string it is zero, or its word if the template is short |
//! | A template or symbols, and a dictionary of the commonest strings | The code plus one, or zero for a packed string. Compressed codes that do not fit the words take the literal's place |

use std::sync::{Arc, OnceLock, Weak};

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::datatypes::{DataType, Int32Type};
use bytes::Bytes;
use tidewater_vector::all_rows_where;

use crate::key::{FIRST_ENTRY, LITERAL, NULL, fill_nulls};
use crate::string_codes::{PackedCodes, StringCodes};
use crate::sum::unless_zero;
use crate::symbols::Symbols;
use crate::template::{Packed, Template};
use crate::{ColumnVector, ordinal};

/// A larger Arrow dictionary is not remapped, because no memory is budgeted for its codes.
const MAX_REMAPPED_ENTRIES: usize = 32 << 10;
/// The code of a string that was packed after the dictionary had missed it.
const PACKED: i64 = -1;

#[derive(Debug)]
pub struct StringCodec {
    entries: Vec<Bytes>,
    codes: StringCodes,
    packing: Packing,
    packed_codes: OnceLock<PackedCodes>,
}

#[derive(Debug)]
enum Packing {
    None,
    /// Only the strings that do not match are looked up.
    TemplateFirst(Template),
    /// With these, a string that the dictionary has gets its code, even if it could be packed.
    Template(Template),
    Symbols(Symbols),
}

/// Caches the codes for the entries of the last Arrow dictionary, which many consecutive batches share. The
/// reference is weak, because the scan reuses the dictionary's memory.
#[derive(Default)]
pub struct DictionaryRemap(Option<(Weak<dyn Array>, Vec<i64>)>);

/// A batch's strings, which may be dictionary-encoded.
struct Strings<'a> {
    values: BinaryArray,
    keys: Option<&'a [i32]>,
}

impl<'a> Strings<'a> {
    fn of(array: &'a dyn Array) -> Self {
        let dictionary = array.as_dictionary_opt::<Int32Type>();
        let values = ordinal::strings(dictionary.map_or(array, |array| array.values()));
        Self { values, keys: dictionary.map(|array| &array.keys().values()[..]) }
    }

    /// That of a NULL row may be anything.
    fn position(&self, row: usize) -> usize {
        self.keys.map_or(row, |keys| keys[row] as usize)
    }

    fn get(&self, row: usize) -> &[u8] {
        self.values.value(self.position(row))
    }
}

impl StringCodec {
    pub fn new(entries: &[Bytes], template: Option<Template>, symbols: Option<&Symbols>) -> Self {
        let packing = match (template, symbols) {
            (Some(template), _) if !template.is_short() && matches(&template, entries).contains(&true) => {
                Packing::Template(template)
            }
            (Some(template), _) => Packing::TemplateFirst(template),
            (None, Some(symbols)) => Packing::Symbols(symbols.clone()),
            (None, None) => Packing::None,
        };
        Self {
            entries: entries.to_vec(),
            codes: StringCodes::new(entries),
            packing,
            packed_codes: OnceLock::new(),
        }
    }

    /// The strings of the codes from [`FIRST_ENTRY`] on.
    pub fn entries(&self) -> &[Bytes] {
        &self.entries
    }

    /// The strings of its dictionary have a first vector below this, unless those are only the exceptions to a template.
    pub fn common_codes(&self) -> usize {
        match self.packing {
            _ if self.entries.is_empty() => 0,
            Packing::TemplateFirst(_) => 0,
            Packing::None => FIRST_ENTRY as usize + self.entries.len(),
            Packing::Template(_) | Packing::Symbols(_) => {
                (FIRST_ENTRY - PACKED) as usize + self.entries.len()
            }
        }
    }

    /// How many words a packed string has.
    pub fn words(&self) -> usize {
        match &self.packing {
            Packing::None => 0,
            Packing::TemplateFirst(template) | Packing::Template(template) => template.words(),
            Packing::Symbols(symbols) => symbols.words(),
        }
    }

    /// Whether a packed string is in the first vector.
    pub fn is_short(&self) -> bool {
        matches!(&self.packing, Packing::TemplateFirst(template) if template.is_short())
    }

    pub fn build_tables(&self) {
        if let Some(symbols) = self.compressing_symbols() {
            symbols.compressor();
        }
        if matches!(self.packing, Packing::Template(_) | Packing::Symbols(_)) {
            self.packed_codes();
        }
    }

    fn compressing_symbols(&self) -> Option<&Symbols> {
        let Packing::Symbols(symbols) = &self.packing else { return None };
        symbols.compresses().then_some(symbols)
    }

    /// Words are quicker to look up than strings. But compressing is slower than either, and a file's small dictionary is looked up
    /// once for all its rows.
    fn looks_up_first(&self, strings: &Strings) -> bool {
        let is_remapped = strings.keys.is_some() && strings.values.len() <= MAX_REMAPPED_ENTRIES;
        self.words() == 0 || !self.entries.is_empty() && (is_remapped || self.compressing_symbols().is_some())
    }

    fn packed_codes(&self) -> &PackedCodes {
        self.packed_codes.get_or_init(|| {
            PackedCodes::new(self.pack(&BinaryArray::from_iter_values(&self.entries), 0..self.entries.len()))
        })
    }

    /// Packs the strings at these positions.
    fn pack(&self, strings: &BinaryArray, positions: impl ExactSizeIterator<Item = usize>) -> Packed {
        match &self.packing {
            Packing::TemplateFirst(template) | Packing::Template(template) => {
                template.pack(strings.value_data(), spans(strings, positions))
            }
            Packing::Symbols(symbols) => symbols.pack(strings.value_data(), spans(strings, positions)),
            Packing::None => unreachable!("the plan packs no strings"),
        }
    }

    fn pack_all(&self, strings: &Strings, rows: usize) -> Packed {
        match strings.keys {
            Some(keys) => self.pack(&strings.values, keys.iter().map(|&key| key as usize)),
            None => self.pack(&strings.values, 0..rows),
        }
    }

    pub fn encode(&self, array: &dyn Array, remap: &mut DictionaryRemap, vectors: &mut Vec<ColumnVector>) {
        let (rows, nulls, strings) = (array.len(), ordinal::nulls(array), Strings::of(array));
        let nulls = nulls.as_ref();
        let mut look_up = || self.look_up(array, &strings, nulls, remap);
        match &self.packing {
            Packing::None if self.entries.is_empty() && nulls.is_none() && strings.keys.is_none() => {
                vectors
                    .extend([ColumnVector::Constant(LITERAL), ColumnVector::Bytes(strings.values.clone())]);
            }
            Packing::None => {
                let codes = look_up();
                let missed = all_rows_where(&codes, |code| code == LITERAL);
                let literals = missed.iter().map(|&row| (row as usize, strings.get(row as usize)));
                vectors.extend([ColumnVector::Words(codes.into()), literal_vector(rows, literals)]);
            }
            Packing::TemplateFirst(template) => {
                self.encode_by_template(template, &strings, rows, nulls, vectors)
            }
            _ if self.looks_up_first(&strings) => {
                let codes = look_up();
                let missed = all_rows_where(&codes, |code| code == LITERAL);
                let packed =
                    self.pack(&strings.values, missed.iter().map(|&row| strings.position(row as usize)));
                let words = packed.words.iter().map(|words| spread(words, &missed, rows)).collect();
                let packed = Packed { words, mismatches: spread(&packed.mismatches, &missed, rows) };
                self.push_packed(&strings, codes, packed, vectors);
            }
            Packing::Template(_) | Packing::Symbols(_) => {
                let packed = self.pack_all(&strings, rows);
                let is_null = |row| nulls.is_some_and(|nulls| nulls.is_null(row));
                let codes = self
                    .packed_codes()
                    .of_all(&packed, |row| if is_null(row) { NULL } else { self.codes.of(strings.get(row)) });
                self.push_packed(
                    &strings,
                    fill_nulls(codes.into(), nulls, NULL).words(rows).into(),
                    packed,
                    vectors,
                );
            }
        }
    }

    /// Appends the vectors of strings with these `codes` in the dictionary. The others are packed, or else compressed if that makes
    /// them shorter.
    fn push_packed(
        &self,
        strings: &Strings,
        mut codes: Vec<i64>,
        mut packed: Packed,
        vectors: &mut Vec<ColumnVector>,
    ) {
        for (code, &mismatch) in codes.iter_mut().zip(&packed.mismatches) {
            *code = if (*code == LITERAL) & (mismatch == 0) { PACKED } else { *code };
        }
        for words in &mut packed.words {
            words
                .iter_mut()
                .zip(&codes)
                .for_each(|(word, &code)| *word = if code == PACKED { *word } else { 0 });
        }
        let rows = Vec::from_iter(
            all_rows_where(&codes, |code| code == LITERAL).into_iter().map(|row| row as usize),
        );
        let originals = Vec::from_iter(rows.iter().map(|&row| strings.get(row)));
        let compressed = self.compressing_symbols().map(|symbols| symbols.compress(&originals));
        let count = codes.len();
        let literal = |(at, &row): (usize, &usize)| match &compressed {
            Some(compressed) if compressed.get(at).len() < originals[at].len() => {
                codes[row] = PACKED;
                (row, compressed.get(at))
            }
            _ => (row, originals[at]),
        };
        let literals = literal_vector(count, rows.iter().enumerate().map(literal));
        codes.iter_mut().for_each(|code| *code -= PACKED);
        vectors.extend(
            [unless_zero(codes), literals].into_iter().chain(packed.words.into_iter().map(unless_zero)),
        );
    }

    /// Returns each row's code in the dictionary.
    fn look_up(
        &self,
        array: &dyn Array,
        strings: &Strings,
        nulls: Option<&NullBuffer>,
        remap: &mut DictionaryRemap,
    ) -> Vec<i64> {
        let codes = match (strings.keys, array.as_any_dictionary_opt()) {
            _ if self.entries.is_empty() => vec![LITERAL; array.len()],
            (Some(keys), Some(array)) if array.values().len() <= MAX_REMAPPED_ENTRIES => {
                let dictionary = Arc::downgrade(array.values());
                remap.0.take_if(|(seen, _)| !seen.ptr_eq(&dictionary));
                let by_key =
                    &remap.0.get_or_insert_with(|| (dictionary, self.codes.of_all(&strings.values))).1[..];
                // The key of a NULL row may be anything.
                keys.iter().map(move |&key| by_key.get(key as usize).copied().unwrap_or(NULL)).collect()
            }
            (Some(_), _) => self.codes.of_all(&ordinal::strings(array)),
            (None, _) => self.codes.of_all(&strings.values),
        };
        let codes = fill_nulls(codes.into(), nulls, NULL).words(array.len());
        codes.into()
    }

    fn encode_by_template(
        &self,
        template: &Template,
        strings: &Strings,
        rows: usize,
        nulls: Option<&NullBuffer>,
        vectors: &mut Vec<ColumnVector>,
    ) {
        let Packed { mut words, mut mismatches } = self.pack_all(strings, rows);
        if let Some(nulls) = nulls {
            (!nulls.inner()).set_indices().for_each(|row| mismatches[row] = 1);
        }

        let mut first = if template.is_short() { words.remove(0) } else { Vec::new() };
        let mut literal_rows = Vec::new();
        let missed = all_rows_where(&mismatches, |mismatch| mismatch != 0);
        for row in missed.into_iter().map(|row| row as usize) {
            let is_null = nulls.is_some_and(|nulls| nulls.is_null(row));
            let code = if is_null { NULL } else { self.codes.of(strings.get(row)) };
            literal_rows.extend((code == LITERAL).then_some(row));
            first.resize(rows, 0);
            first[row] = !code;
            words.iter_mut().for_each(|words| words[row] = 0);
        }
        vectors.push(if first.is_empty() { ColumnVector::ZERO } else { ColumnVector::Words(first.into()) });
        vectors.push(literal_vector(rows, literal_rows.into_iter().map(|row| (row, strings.get(row)))));
        vectors.extend(words.into_iter().map(|words| ColumnVector::Words(words.into())));
    }

    /// `first` has the words of the first of the `vectors`.
    pub fn decode(
        &self,
        data_type: &DataType,
        first: &ScalarBuffer<i64>,
        vectors: &[ColumnVector],
    ) -> ArrayRef {
        let rows = first.len();
        let coded = |code: i64, row: usize| match code {
            NULL => None,
            LITERAL => Some(vectors[1].string(row)),
            code => Some(&self.entries[(code - FIRST_ENTRY) as usize][..]),
        };
        let words = match self.is_short() {
            true => vec![first.clone()],
            false => vectors[2..].iter().map(|vector| vector.words(rows)).collect(),
        };
        match &self.packing {
            Packing::None => ordinal::from_strings(data_type, (0..rows).map(|row| coded(first[row], row))),
            Packing::TemplateFirst(template) | Packing::Template(template) => {
                let unpacked = template.unpack(&words);
                let string = |(row, unpacked): (usize, _)| match (&self.packing, first[row]) {
                    (Packing::TemplateFirst(_), word @ ..0) => coded(!word, row),
                    (Packing::Template(_), word @ 1..) => coded(word + PACKED, row),
                    _ => Some(unpacked),
                };
                ordinal::from_strings(
                    data_type,
                    unpacked.chunks_exact(template.length()).enumerate().map(string),
                )
            }
            Packing::Symbols(symbols) => {
                let mut bytes = Vec::new();
                let mut offsets = vec![0];
                for row in 0..rows {
                    match (first[row], vectors[1].string(row)) {
                        (0, []) => symbols.decompress_words(&words, row, &mut bytes),
                        (0, codes) => symbols.decompress(codes, &mut bytes),
                        _ => {}
                    }
                    offsets.push(bytes.len());
                }
                let string = |row: usize| match first[row] {
                    0 => Some(&bytes[offsets[row]..offsets[row + 1]]),
                    word => coded(word + PACKED, row),
                };
                ordinal::from_strings(data_type, (0..rows).map(string))
            }
        }
    }
}

/// Puts each value in its one of `rows`, among zeros.
fn spread<T: Copy + Default>(values: &[T], rows: &[u32], count: usize) -> Vec<T> {
    let mut spread = vec![T::default(); count];
    rows.iter().zip(values).for_each(|(&row, &value)| spread[row as usize] = value);
    spread
}

fn literal_vector<'a>(
    rows: usize,
    literals: impl ExactSizeIterator<Item = (usize, &'a [u8])>,
) -> ColumnVector {
    if literals.len() == 0 { ColumnVector::ZERO } else { ColumnVector::sparse_strings(rows, literals) }
}

/// Returns whether each string matches.
pub fn matches(template: &Template, strings: &[impl AsRef<[u8]>]) -> Vec<bool> {
    let strings = BinaryArray::from_iter_values(strings);
    let packed = template.pack(strings.value_data(), spans(&strings, 0..strings.len()));
    packed.mismatches.into_iter().map(|mismatch| mismatch == 0).collect()
}

/// The start and the length of the string at each position. One that is out of range, as a NULL's key may be, is empty.
fn spans(
    strings: &BinaryArray,
    positions: impl ExactSizeIterator<Item = usize>,
) -> impl ExactSizeIterator<Item = (usize, usize)> {
    let offsets = strings.value_offsets();
    positions.map(|position| match offsets.get(position..) {
        Some(&[start, end, ..]) => (start as usize, (end - start) as usize),
        _ => (0, 0),
    })
}

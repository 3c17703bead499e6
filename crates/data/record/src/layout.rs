//! The layout of a record's vectors in an encoded row.
//!
//! ```text
//! row  = head, body, padding to a whole byte, strings
//! head = classes, windows, the upper half of the hash    one word, rewritten when the row changes buffers
//! body = fixed-width fields, variable-width fields
//! ```
//!
//! A vector of words is stored by frame of reference, as `(word - base) / step`. A constant vector, and an alias
//! of another vector, take no bits. A skewed vector has four *width classes*, and two bits at the start of the row
//! choose one, as in Stream VByte (Lemire et al., 2018) but with widths in bits. So a row's first two bytes
//! determine its length.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use tidewater_vector::{FrameOfReference, mask, width_of};

use crate::words::WordLayout;
use crate::{Buckets, CorruptBlock, Preset};

/// A block that claims more vectors than this is corrupt.
const MAX_VECTORS: usize = 1 << 16;
pub const CLASSES: usize = 4;
pub const CLASS_BITS: usize = 2;
/// The last class has its frame's whole width.
pub const LAST_CLASS: usize = CLASSES - 1;
/// The classes of this many variable-width fields fill two bytes.
pub const MAX_CLASSED_FIELDS: usize = 8;
const MAX_LENGTH_BITS: u8 = 31;
/// The frame of a windowed field is this much wider than the sample needs, because its width costs no bytes.
pub const WINDOW_SLACK_BITS: u8 = 4;
pub const MAX_WINDOWS: usize = 2;
/// Only this many top bits of a hash decide its bucket. They are stored in the head, and the other bits in the
/// body.
pub const HASH_HALF_BITS: usize = 32;
const MALFORMED: CorruptBlock = CorruptBlock("a block's layout makes no sense");

/// The widths of all classes but the last, in ascending order.
pub type ClassWidths = [u8; LAST_CLASS];

/// How one vector is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FieldEncoding {
    Constant(i64),
    /// The same as this earlier vector.
    Alias(usize),
    Fixed(FrameOfReference),
    /// A number in the narrowest class that holds it.
    VariableWidth(FrameOfReference, ClassWidths),
    /// The length of a string, in this many bits.
    Length(u8),
    // Only a preset uses the encodings below.
    /// A number that drifts through its frame, as a timestamp does. The given number of low bits are in the body,
    /// and the high bits are stored relative to the start of a [`Window`].
    Windowed(FrameOfReference, u8),
    /// The hash that routes the row, from which the number can be computed. See [`Preset::hash`]. The bits that the
    /// bucket implies are not stored.
    Hashed(FrameOfReference),
}

impl FieldEncoding {
    pub const ZERO: Self = Self::Constant(0);

    pub fn class_widths(self) -> Option<[u8; CLASSES]> {
        match self {
            Self::VariableWidth(frame, [a, b, c]) => Some([a, b, c, frame.width]),
            _ => None,
        }
    }

    /// The bits that it takes among the body's fields of fixed width.
    pub fn fixed_width(self) -> usize {
        match self {
            Self::Fixed(FrameOfReference { width, .. }) | Self::Length(width) | Self::Windowed(_, width) => {
                width.into()
            }
            Self::Hashed(frame) => usize::from(frame.width).saturating_sub(HASH_HALF_BITS),
            _ => 0,
        }
    }

    fn needs_preset(self) -> bool {
        matches!(self, Self::Windowed(..) | Self::Hashed(_))
    }
}

/// What all the layouts of one preset share: the fields, and their places in the body.
#[derive(Debug)]
pub struct BodyLayout {
    /// Each vector's encoding, with its bit offset if it has a fixed width.
    pub fields: Vec<(FieldEncoding, usize)>,
    pub class_bits: usize,
    pub fixed_bits: usize,
    /// The bits of the body if every variable-width field is in its last class.
    pub max_bits: usize,
    /// For each byte of classes, the bits that each of its values adds to the row.
    pub classed_bits: Vec<[u16; 256]>,
    /// The first bit and the width of each string's length.
    pub lengths: Vec<(usize, usize)>,
    /// How many vectors are not zero.
    pub used_vectors: usize,
}

impl BodyLayout {
    /// Returns `None` unless the fields are valid.
    pub fn new(fields: &[FieldEncoding]) -> Option<Self> {
        let is_valid = |(vector, field): (usize, &FieldEncoding)| match *field {
            FieldEncoding::Constant(_) => true,
            FieldEncoding::Hashed(frame) => frame.is_valid() && usize::from(frame.width) >= HASH_HALF_BITS,
            FieldEncoding::Alias(alias) => {
                alias < vector && !matches!(fields[alias], FieldEncoding::Alias(_) | FieldEncoding::Length(_))
            }
            FieldEncoding::Fixed(frame) => frame.is_valid(),
            FieldEncoding::Windowed(frame, low_bits) => frame.is_valid() && low_bits < frame.width,
            FieldEncoding::VariableWidth(frame, widths) => {
                frame.is_valid() && widths.is_sorted() && widths[2] <= frame.width
            }
            FieldEncoding::Length(width) => (1..=MAX_LENGTH_BITS).contains(&width),
        };
        let classed: Vec<_> = fields.iter().filter_map(|field| field.class_widths()).collect();
        let mut fixed_bits = 0;
        let place = |&field: &FieldEncoding| {
            fixed_bits += field.fixed_width();
            (field, fixed_bits - field.fixed_width())
        };
        let placed: Vec<_> = fields.iter().map(place).collect();
        let lengths = placed.iter().filter(|(field, _)| matches!(field, FieldEncoding::Length(_)));
        let lengths: Vec<_> = lengths.map(|&(field, at)| (at, field.fixed_width())).collect();
        let max_classed = if lengths.is_empty() { MAX_CLASSED_FIELDS } else { 0 };
        (classed.len() <= max_classed && fields.iter().enumerate().all(is_valid)).then(|| Self {
            fields: placed,
            class_bits: CLASS_BITS * classed.len(),
            fixed_bits,
            max_bits: fixed_bits
                + classed.iter().map(|widths| usize::from(widths[LAST_CLASS])).sum::<usize>(),
            classed_bits: classed.chunks(8 / CLASS_BITS).map(bits_by_classes).collect(),
            lengths,
            used_vectors: fields.iter().filter(|&&field| field != FieldEncoding::ZERO).count(),
        })
    }

    /// The tables of [`BodyLayout::classed_bits`] for a row's first two bytes, with zeros for a byte without classes.
    pub fn class_tables(&self) -> [&[u16; 256]; 2] {
        [0, 1].map(|byte| self.classed_bits.get(byte).unwrap_or(&[0; 256]))
    }

    /// The vectors that have windows, each with the most bits that its window can have.
    pub fn windowed(&self) -> impl Iterator<Item = (usize, u8)> {
        self.fields.iter().enumerate().filter_map(|(vector, (field, _))| match field {
            FieldEncoding::Windowed(frame, low_bits) => Some((vector, frame.width - low_bits)),
            _ => None,
        })
    }
}

/// The total width of up to four fields, for each byte that may hold their classes.
fn bits_by_classes(fields: &[[u8; CLASSES]]) -> [u16; 256] {
    let mut table = [0; 256];
    for field in 0..8 / CLASS_BITS {
        let widths = fields.get(field).copied().unwrap_or_default();
        let (lower, higher) = table.split_at_mut(1 << (CLASS_BITS * field));
        for (&width, entries) in widths[1..].iter().zip(higher.chunks_exact_mut(lower.len())) {
            entries.iter_mut().zip(&*lower).for_each(|(entry, bits)| *entry = bits + u16::from(width));
        }
        lower.iter_mut().for_each(|bits| *bits += u16::from(widths[0]));
    }
    table
}

/// The numbers of up to `width` bits, counted from `start`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub start: u64,
    pub width: u8,
}

impl Window {
    pub fn last(self) -> u64 {
        self.start + mask(self.width.into())
    }

    fn is_within(self, width: u8) -> bool {
        self.width <= width && self.start <= mask(width.into()) - mask(self.width.into())
    }
}

/// A layout as it is stored in a block's header.
#[derive(Serialize, Deserialize)]
enum SerializedLayout {
    /// The number of vectors, and the fields that are not zero.
    Adaptive(usize, Vec<(usize, FieldEncoding)>),
    /// The kind's preset, with the number of buckets in the hash space and a window for each windowed vector.
    Preset(u32, Vec<Window>),
}

#[derive(Debug)]
pub struct RowLayout {
    pub(crate) body: Arc<BodyLayout>,
    pub(crate) preset: Option<Arc<Preset>>,
    /// The number of buckets in the whole hash space. It matters only with a preset.
    pub(crate) buckets: u32,
    /// The low bits of the upper half of the hash, which end the head. The bucket implies the others.
    pub(crate) hash_bits: usize,
    pub(crate) windows: Vec<Window>,
    /// The first bit of the body.
    pub(crate) body_start: usize,
    pub(crate) family: Family,
    serialized: Box<[u8]>,
}

/// A writer keeps a kind's rows of each family apart, with a layout for each. A reader does not know the families.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Family {
    /// Rows in a preset's layout. For a kind without a preset, those with a constant at either end of the words' range.
    Special,
    /// Rows in which a vector is the [marker](tidewater_vector::MARKER).
    Marked,
    Plain,
    WithStrings,
}

impl Family {
    pub const COUNT: usize = 4;
}

impl RowLayout {
    /// A layout that needs nothing from the plan. Returns `None` unless the fields are valid.
    pub(crate) fn fitted(fields: &[FieldEncoding]) -> Option<Self> {
        let body = BodyLayout::new(fields).filter(|_| !fields.iter().any(|field| field.needs_preset()))?;
        let used = fields.iter().copied().enumerate().filter(|(_, field)| *field != FieldEncoding::ZERO);
        Some(Self {
            body_start: body.class_bits,
            family: match fields.iter().any(|field| matches!(field, FieldEncoding::Length(_))) {
                true => Family::WithStrings,
                false => Family::Plain,
            },
            body: body.into(),
            preset: None,
            buckets: 1,
            hash_bits: 0,
            windows: Vec::new(),
            serialized: to_bytes(&SerializedLayout::Adaptive(fields.len(), used.collect())),
        })
    }

    pub(crate) fn of_preset(preset: &Arc<Preset>, buckets: u32, windows: Vec<Window>) -> Self {
        // A row of words has its whole hash.
        let buckets = if preset.words.is_some() { 1 } else { buckets };
        let bucket_size = (1u64 << 32).div_ceil(buckets.into());
        let hash_bits = width_of(bucket_size - 1).into();
        let window_bits: usize = windows.iter().map(|window| usize::from(window.width)).sum();
        Self {
            body: preset.body.clone(),
            preset: Some(preset.clone()),
            family: Family::Special,
            buckets,
            hash_bits,
            body_start: preset.body.class_bits + hash_bits + window_bits,
            serialized: to_bytes(&SerializedLayout::Preset(buckets, windows.clone())),
            windows,
        }
    }

    /// Reads the layout at the start of `bytes`, for a kind that may have a preset.
    pub fn parse(bytes: &[u8], preset: Option<&Arc<Preset>>) -> Result<Self, CorruptBlock> {
        let layout = match postcard::take_from_bytes(bytes).or(Err(MALFORMED))?.0 {
            SerializedLayout::Adaptive(vectors @ ..=MAX_VECTORS, used) => {
                let mut fields = vec![FieldEncoding::ZERO; vectors];
                for (vector, field) in used {
                    *fields.get_mut(vector).ok_or(MALFORMED)? = field;
                }
                Self::fitted(&fields)
            }
            SerializedLayout::Preset(buckets @ 1.., windows) => {
                let has_room = |preset: &&Arc<Preset>| {
                    let widths = || preset.body.windowed().map(|(_, width)| width);
                    widths().count() == windows.len()
                        && widths().zip(&windows).all(|(width, window)| window.is_within(width))
                };
                preset.filter(has_room).map(|preset| Self::of_preset(preset, buckets, windows))
            }
            _ => None,
        };
        layout.filter(|layout| bytes.starts_with(&layout.serialized)).ok_or(MALFORMED)
    }

    /// The bytes that [`RowLayout::parse`] reads.
    pub fn serialized(&self) -> &[u8] {
        &self.serialized
    }

    /// About how much memory it holds that other layouts do not share.
    pub fn memory(&self) -> usize {
        let body = size_of_val(&self.body.fields[..]) + size_of_val(&self.body.classed_bits[..]);
        2 * (size_of::<Self>() + self.serialized.len()) + if self.preset.is_some() { 0 } else { body }
    }

    pub(crate) fn words(&self) -> Option<&WordLayout> {
        self.preset.as_ref()?.words.as_ref()
    }

    /// Whether its rows are whole words, which are far longer than their [dense form](crate::BlockCodec).
    pub fn has_words(&self) -> bool {
        self.words().is_some()
    }

    pub(crate) fn has_strings(&self) -> bool {
        !self.body.lengths.is_empty()
    }

    /// The bit offset of the first variable-width field.
    pub(crate) fn classed_start(&self) -> usize {
        self.body_start + self.body.fixed_bits
    }

    pub(crate) fn hash_start(&self) -> usize {
        self.body_start - self.hash_bits
    }

    /// Gives the upper half of the hash of a row in `bucket`, from the row's first word.
    #[inline(always)]
    pub(crate) fn upper_hash(&self, bucket: u32) -> impl Fn(u64) -> u32 + Copy + use<> {
        let least = (Buckets::all(self.buckets).min_hash(bucket % self.buckets) >> HASH_HALF_BITS) as u32;
        let (start, mask) = (self.hash_start() as u32, mask(self.hash_bits) as u32);
        move |head| least.wrapping_add((head.wrapping_shr(start) as u32).wrapping_sub(least) & mask)
    }

    /// The window of a windowed vector, with its first bit.
    pub(crate) fn window_of(&self, vector: usize) -> (Window, usize) {
        let index = self.body.windowed().position(|(windowed, _)| windowed == vector);
        index.and_then(|index| self.placed_windows().nth(index)).expect("a window for each windowed vector")
    }

    /// Each window, with its first bit.
    pub(crate) fn placed_windows(&self) -> impl Iterator<Item = (Window, usize)> {
        self.windows.iter().scan(self.body.class_bits, |at, &window| {
            Some((window, std::mem::replace(at, *at + usize::from(window.width))))
        })
    }

    /// The size of the shortest row, without strings. It is never zero, so that rows can be counted.
    pub(crate) fn min_row_bytes(&self) -> usize {
        let classed: usize = self.body.classed_bits.iter().map(|bits| usize::from(bits[0])).sum();
        (self.classed_start() + classed).div_ceil(8).max(1)
    }

    /// Gives the size of a row, without strings, from its first word.
    #[inline(always)]
    pub(crate) fn row_bytes(&self) -> impl Fn(u64) -> usize {
        let [low, high] = self.body.class_tables();
        let start = self.classed_start().max(1) + 7;
        move |head| {
            (start + usize::from(low[head as usize & 0xff]) + usize::from(high[head as usize >> 8 & 0xff]))
                / 8
        }
    }

    /// The size of the longest row, without strings.
    pub(crate) fn max_row_bytes(&self) -> usize {
        (self.body_start + self.body.max_bits).div_ceil(8).max(1)
    }

    /// Estimates the size of `rows` rows of `bytes` bytes once a reader has merged them with other writers' rows.
    /// A window must then span its vector's whole range, and another writer's classes may suit the rows less well.
    pub(crate) fn bytes_after_merge(&self, rows: usize, bytes: usize) -> usize {
        if self.preset.is_none() {
            return bytes.max(rows * self.max_row_bytes());
        }
        let growth = |((_, max_width), window): ((_, u8), &Window)| {
            usize::from((max_width + 1).saturating_sub(WINDOW_SLACK_BITS + window.width))
        };
        bytes + rows * self.body.windowed().zip(&self.windows).map(growth).sum::<usize>() / 8
    }
}

fn to_bytes(serialized: &SerializedLayout) -> Box<[u8]> {
    postcard::to_stdvec(serialized).expect("plain data").into()
}

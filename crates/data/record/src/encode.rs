//! Encodes a batch's column vectors as rows.
//!
//! If the plan has a [`Preset`] for the record kind, each row is tried in that layout first. The rows that do not
//! fit are *exceptions*, as in patched frame-of-reference coding (Zukowski et al., 2006). Exceptions, and kinds
//! without a preset, use an adaptive layout, which the writer widens whenever a row does not fit.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::BinaryArray;
use tidewater_types::TaskError;

use crate::chunk::RowChunk;
use crate::fit::{LayoutFitter, MIN_ROWS_FOR_CLASSES, inlier_bounds};
use crate::layout::{Family, FieldEncoding, HASH_HALF_BITS, RowLayout, Window, mask};
use crate::{Codebook, ColumnVector, ColumnarBatch, Preset, RecordKindId, RowBlock, rows_where};

/// A window should not move for this many rows in each bucket, because each move starts a new block in every
/// bucket.
const WINDOW_ROWS_PER_BUCKET: usize = 256;
/// An adaptive layout is compared with a fresh one after this many rows. The interval doubles while it stays the
/// better.
const REEVALUATION_ROWS: Range<usize> = 2 << 10..64 << 10;
/// The two layouts are compared on this many rows.
const REEVALUATION_SAMPLE_ROWS: usize = 256;
/// The cost of a change of layout in each bucket: one block header, and those of the refits that follow.
const CHANGE_BITS_PER_BUCKET: usize = 2048;
/// A fresh layout must save this many bits a row. It looks better than it is, because it has not yet been
/// widened for later rows.
const MIN_CHANGE_SAVING_BITS: usize = 4;
const FEW_STRINGS_DIVISOR: usize = 32;
/// After most of a batch has missed the preset, this many batches skip it.
const BATCHES_WITHOUT_PRESET: u32 = 15;

/// A chunk of rows on its way to a buffer.
pub struct EncodedRows<'a> {
    pub kind: RecordKindId,
    pub layout: &'a Rc<RowLayout>,
    pub chunk: &'a RowChunk,
    /// The bytes of each row, including its strings. A row of length zero is skipped.
    pub lengths: &'a [u32],
    pub hashes: &'a [u64],
    /// The string vectors, and the row in them at which the chunk starts.
    pub strings: &'a [&'a BinaryArray],
    pub first_row: usize,
}

pub type RowSink<'a> = &'a mut dyn FnMut(EncodedRows) -> Result<(), TaskError>;

pub struct RowEncoder {
    codebook: Codebook,
    /// The number of buckets in the whole hash space, and in the writer's part of it.
    all_buckets: u32,
    own_buckets: usize,
    /// One for each kind and family.
    fitted: Vec<Option<Box<Adaptive>>>,
    /// In the order of the codebook's presets.
    presets: Vec<PresetState>,
    scratch: Scratch,
}

/// The layout that a writer fits to one record kind by itself.
struct Adaptive {
    fitter: LayoutFitter,
    layout: Rc<RowLayout>,
    rows_since_change: usize,
    /// The layout is next reevaluated when `rows_since_change` reaches this.
    reevaluate_at: usize,
}

impl Adaptive {
    fn new(fitter: LayoutFitter, family: Family) -> Self {
        Self {
            layout: layout_of(&fitter, family),
            fitter,
            rows_since_change: 0,
            reevaluate_at: REEVALUATION_ROWS.start,
        }
    }

    /// Replaces the layout with a fresh one if the records have changed enough, as partials do between a table's
    /// first groups and its last. The new layout is assumed to last as long as this one has.
    fn reevaluate(&mut self, batch: &ColumnarBatch, buckets: usize) {
        let rows = self.rows_since_change;
        let cost = MIN_CHANGE_SAVING_BITS + buckets * CHANGE_BITS_PER_BUCKET / rows;
        let sample = batch.slice(0, batch.rows.min(REEVALUATION_SAMPLE_ROWS));
        let bits = self.fitter.row_bits(&sample);
        let is_better = |batch: &ColumnarBatch| {
            Some(LayoutFitter::new(batch, true)).filter(|fresh| fresh.row_bits(&sample) + cost < bits)
        };
        match (bits > cost).then(|| is_better(&sample).and_then(|_| is_better(batch))).flatten() {
            Some(fresh) => *self = Self::new(fresh, self.layout.family),
            None => self.reevaluate_at = rows + rows.min(REEVALUATION_ROWS.end),
        }
    }
}

struct PresetState {
    preset: Arc<Preset>,
    layout: Rc<RowLayout>,
    rows_since_move: usize,
    batches_to_skip: u32,
}

#[derive(Default)]
struct Scratch {
    chunk: RowChunk,
    lengths: Vec<u32>,
    numbers: Vec<u64>,
    repeated: [Vec<u64>; 2],
    /// The vectors of the batch that must be stored or checked. A sum of doubles has many that need neither.
    active_vectors: Vec<usize>,
    /// The vectors, and the rows, that did not fit the layout. `is_exception` is empty if all did.
    exception_vectors: Vec<usize>,
    is_exception: Vec<bool>,
}

impl RowEncoder {
    pub fn new(codebook: Codebook, all_buckets: u32, own_buckets: usize) -> Self {
        let start = |(_, preset): &(_, Arc<Preset>)| {
            let windows = preset.body.windowed().map(|_| Window::default()).collect();
            let layout = RowLayout::of_preset(preset, all_buckets, windows).into();
            PresetState { preset: preset.clone(), layout, rows_since_move: 0, batches_to_skip: 0 }
        };
        let presets = codebook.presets.iter().map(start).collect();
        Self { codebook, all_buckets, own_buckets, fitted: Vec::new(), presets, scratch: Scratch::default() }
    }

    pub fn codebook(&self) -> &Codebook {
        &self.codebook
    }

    pub fn forget_layouts(&mut self) {
        self.fitted.clear();
    }

    pub fn set_buckets(&mut self, all_buckets: u32, own_buckets: usize) {
        (self.all_buckets, self.own_buckets) = (all_buckets, own_buckets);
        for state in &mut self.presets {
            state.layout =
                RowLayout::of_preset(&state.preset, all_buckets, state.layout.windows.clone()).into();
        }
    }

    fn preset_of(&self, kind: RecordKindId) -> Option<usize> {
        self.codebook.presets.iter().position(|(id, _)| *id == kind)
    }

    /// The layout of a batch's records, if their kind has a preset with rows of words.
    pub fn word_layout(&self, kind: RecordKindId, batch: &ColumnarBatch) -> Option<&Rc<RowLayout>> {
        let layout = &self.presets[self.preset_of(kind)?].layout;
        (layout.has_words() && layout.body.fields.len() == batch.vectors.len()).then_some(layout)
    }

    /// If the kind has a preset, `hashes` must be those of [`Preset::hash`].
    pub fn encode(
        &mut self,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        hashes: &[u64],
        sink: RowSink,
    ) -> Result<(), TaskError> {
        let preset = self.preset_of(kind).map(|at| &mut self.presets[at]);
        let Some(state) = preset.filter(|state| state.preset.body.fields.len() == batch.vectors.len()) else {
            return self.encode_fitted(kind, batch, hashes, sink);
        };
        if state.batches_to_skip > 0 {
            state.batches_to_skip -= 1;
            return self.encode_fitted(kind, batch, hashes, sink);
        }
        let scratch = &mut self.scratch;
        scratch.find_active_vectors(&state.layout, batch);
        let mut exceptions = Vec::new();
        let mut start = 0;
        while start < batch.rows {
            let rows = start..batch.rows.min(start + RowChunk::capacity(&state.layout));
            scratch.fill(&state.layout, batch, rows.clone(), hashes);
            if !scratch.exception_vectors.is_empty()
                && state.slide_windows(batch, &rows, self.own_buckets, scratch)
            {
                scratch.fill(&state.layout, batch, rows.clone(), hashes);
            }
            for row in rows_where(&scratch.is_exception, usize::MAX, |is_exception| is_exception)
                .into_iter()
                .flatten()
            {
                scratch.lengths[row as usize] = 0;
                exceptions.push(start as u32 + row);
            }
            state.rows_since_move += rows.len();
            sink(scratch.rows(kind, &state.layout, &hashes[rows.clone()]))?;
            start = rows.end;
        }
        if exceptions.is_empty() {
            return Ok(());
        }
        if exceptions.len() > (batch.rows / 2).max(RowChunk::capacity(&state.layout)) {
            state.batches_to_skip = BATCHES_WITHOUT_PRESET;
        }
        let hashes: Vec<_> = exceptions.iter().map(|&row| hashes[row as usize]).collect();
        self.encode_fitted(kind, &batch.take(&exceptions), &hashes, sink)
    }

    /// Rows with strings are slower and have no width classes, so if there are few, they are encoded separately.
    pub fn encode_fitted(
        &mut self,
        kind: RecordKindId,
        batch: &ColumnarBatch,
        hashes: &[u64],
        sink: RowSink,
    ) -> Result<(), TaskError> {
        let has_strings = batch.vectors.iter().any(|vector| vector.as_strings().is_some());
        let few = has_strings
            .then(|| ColumnVector::rows_with_strings(&batch.vectors, batch.rows / FEW_STRINGS_DIVISOR));
        let Some(few) = few.flatten() else {
            return self.encode_fitted_except(&[], kind, batch, hashes, sink);
        };
        let without_strings = |vector: &ColumnVector| {
            if vector.as_strings().is_some() { ColumnVector::ZERO } else { vector.clone() }
        };
        let plain =
            ColumnarBatch { rows: batch.rows, vectors: batch.vectors.iter().map(without_strings).collect() };
        self.encode_fitted_except(&few, kind, &plain, hashes, sink)?;
        let hashes: Vec<_> = few.iter().map(|&row| hashes[row as usize]).collect();
        if few.is_empty() {
            Ok(())
        } else {
            self.encode_fitted_except(&[], kind, &batch.take(&few), &hashes, sink)
        }
    }

    fn encode_fitted_except(
        &mut self,
        skipped: &[u32],
        kind: RecordKindId,
        batch: &ColumnarBatch,
        hashes: &[u64],
        sink: RowSink,
    ) -> Result<(), TaskError> {
        let strings: Vec<_> = batch.vectors.iter().filter_map(ColumnVector::as_strings).collect();
        let family = if strings.is_empty() { self.family_of(kind, batch) } else { Family::WithStrings };
        let index = Family::COUNT * kind.index() + family as usize;
        let uses_classes = self.codebook.uses_classes;
        self.fitted.resize_with(self.fitted.len().max(index + 1), || None);
        let state = self.fitted[index]
            .get_or_insert_with(|| Adaptive::new(LayoutFitter::new(batch, uses_classes), family).into());
        assert_eq!(
            state.fitter.fields.len(),
            batch.vectors.len(),
            "the records of a kind have the same vectors"
        );
        if uses_classes
            && strings.is_empty()
            && batch.rows >= MIN_ROWS_FOR_CLASSES
            && state.rows_since_change >= state.reevaluate_at
        {
            state.reevaluate(batch, self.own_buckets);
        }
        state.rows_since_change += batch.rows;
        let scratch = &mut self.scratch;
        scratch.find_active_vectors(&state.layout, batch);
        let mut start = 0;
        while start < batch.rows {
            let rows = start..batch.rows.min(start + RowChunk::capacity(&state.layout));
            scratch.fill(&state.layout, batch, rows.clone(), hashes);
            if !scratch.exception_vectors.is_empty() {
                state.fitter.refit(batch, scratch.exception_vectors.iter().copied(), uses_classes);
                state.layout = layout_of(&state.fitter, family);
                scratch.find_active_vectors(&state.layout, batch);
                continue;
            }
            for row in skipped.iter().map(|&row| row as usize).filter(|row| rows.contains(row)) {
                scratch.lengths[row - start] = 0;
            }
            let encoded = scratch.rows(kind, &state.layout, &hashes[rows.clone()]);
            sink(EncodedRows { strings: &strings, first_row: start, ..encoded })?;
            start = rows.end;
        }
        Ok(())
    }

    /// Each family costs a block in every bucket, so only a writer that compresses has them all.
    fn family_of(&self, kind: RecordKindId, batch: &ColumnarBatch) -> Family {
        let vectors = &batch.vectors;
        if !self.codebook.uses_classes || self.preset_of(kind).is_some() {
            Family::Plain
        } else if vectors.iter().any(|it| matches!(it, ColumnVector::Constant(tidewater_vector::MARKER))) {
            Family::Marked
        } else if vectors.iter().any(|it| matches!(it, ColumnVector::Constant(i64::MIN | i64::MAX))) {
            Family::Special
        } else {
            Family::Plain
        }
    }

    /// Returns the layout to which a block's rows can be moved without decoding, or `None` unless they are in a
    /// preset's layout.
    pub fn layout_for(&mut self, block: &RowBlock) -> Option<&Rc<RowLayout>> {
        let state = self.preset_of(block.kind).map(|at| &mut self.presets[at])?;
        if !Arc::ptr_eq(&block.layout.body, &state.preset.body) {
            return None;
        }
        let bounds = block.layout.windows.iter().map(|window| Some((window.start, window.last())));
        if !state
            .layout
            .windows
            .iter()
            .zip(bounds.clone().flatten())
            .all(|(window, bounds)| window.covers(bounds))
        {
            state.move_windows(bounds, self.own_buckets);
        }
        state.rows_since_move += block.rows.len() / block.layout.max_row_bytes();
        Some(&state.layout)
    }
}

fn layout_of(fitter: &LayoutFitter, family: Family) -> Rc<RowLayout> {
    let mut layout = RowLayout::fitted(&fitter.fields).expect("fitted fields are valid");
    layout.family = family;
    layout.into()
}

impl PresetState {
    /// Moves the windows to cover most of these rows, and returns whether any window moved.
    #[cold]
    fn slide_windows(
        &mut self,
        batch: &ColumnarBatch,
        rows: &Range<usize>,
        buckets: usize,
        scratch: &mut Scratch,
    ) -> bool {
        let body = self.preset.body.clone();
        let bounds = body.windowed().map(|(vector, max_width)| {
            let FieldEncoding::Windowed(frame, low_bits) = body.fields[vector].0 else {
                unreachable!("a windowed vector")
            };
            scratch.exception_vectors.contains(&vector).then_some(())?;
            let words = words(&batch.vectors[vector], rows, &mut scratch.repeated[0]);
            let (values, base) = frame.numbers(words, &mut scratch.numbers);
            inlier_bounds(
                values.iter().map(|value| value.wrapping_sub(base) >> low_bits).collect(),
                max_width,
            )
        });
        self.move_windows(bounds, buckets)
    }

    /// Makes each window cover its bounds, if it has any, and says whether any moved.
    fn move_windows(&mut self, bounds: impl Iterator<Item = Option<(u64, u64)>>, buckets: usize) -> bool {
        let is_early = self.rows_since_move < buckets * WINDOW_ROWS_PER_BUCKET;
        let mut windows = self.layout.windows.clone();
        for ((window, (_, max_width)), bounds) in
            windows.iter_mut().zip(self.preset.body.windowed()).zip(bounds)
        {
            if let Some(bounds) = bounds.filter(|&bounds| !window.covers(bounds)) {
                *window = window.moved(bounds, max_width, is_early);
            }
        }
        let has_moved = windows != self.layout.windows;
        if has_moved {
            self.layout = RowLayout::of_preset(&self.preset, self.layout.buckets, windows).into();
            self.rows_since_move = 0;
        }
        has_moved
    }
}

/// Returns some rows of a vector of words. A constant is expanded into `repeated`.
pub fn words<'a>(vector: &'a ColumnVector, rows: &Range<usize>, repeated: &'a mut Vec<u64>) -> &'a [u64] {
    match vector {
        ColumnVector::Words(words) => &words.inner().typed_data()[rows.clone()],
        ColumnVector::Constant(word) => {
            repeated.clear();
            repeated.resize(rows.len(), *word as u64);
            repeated
        }
        ColumnVector::Bytes(_) => unreachable!("a vector holds words or strings, never both"),
    }
}

/// Marks the rows whose numbers are wider than `width`, and returns whether there are any. `union` is the OR of
/// the numbers.
#[inline(always)]
fn mark_wider(
    union: u64,
    width: u8,
    numbers: impl ExactSizeIterator<Item = u64>,
    is_exception: &mut Vec<bool>,
) -> bool {
    let max = mask(width.into());
    if union > max {
        is_exception.resize(numbers.len(), false);
        is_exception.iter_mut().zip(numbers).for_each(|(is_exception, number)| *is_exception |= number > max);
    }
    union > max
}

/// Marks the rows whose numbers are not zero, and says whether there are any.
#[inline(always)]
fn mark_nonzero(numbers: impl ExactSizeIterator<Item = u64> + Clone, is_exception: &mut Vec<bool>) -> bool {
    mark_wider(numbers.clone().fold(0, |union, number| union | number), 0, numbers, is_exception)
}

impl Scratch {
    fn rows<'a>(
        &'a self,
        kind: RecordKindId,
        layout: &'a Rc<RowLayout>,
        hashes: &'a [u64],
    ) -> EncodedRows<'a> {
        EncodedRows {
            kind,
            layout,
            chunk: &self.chunk,
            lengths: &self.lengths,
            hashes,
            strings: &[],
            first_row: 0,
        }
    }

    /// Must be called before [`Scratch::fill`] gets another batch, or other fields.
    fn find_active_vectors(&mut self, layout: &RowLayout, batch: &ColumnarBatch) {
        let is_active = |&vector: &usize| match (layout.body.fields[vector].0, &batch.vectors[vector]) {
            (FieldEncoding::Constant(expected), ColumnVector::Constant(word)) => *word != expected,
            (FieldEncoding::Alias(alias), values) => !values.shares_buffer(&batch.vectors[alias]),
            (FieldEncoding::Length(_), values) => !values.is_zero(),
            _ => true,
        };
        self.active_vectors.clear();
        self.active_vectors.extend((0..batch.vectors.len()).filter(is_active));
    }

    /// Encodes some rows of a batch, without their strings, and notes what does not fit.
    fn fill(&mut self, layout: &RowLayout, batch: &ColumnarBatch, rows: Range<usize>, hashes: &[u64]) {
        self.chunk.clear(layout, rows.len());
        self.is_exception.clear();
        self.exception_vectors.clear();
        for index in 0..self.active_vectors.len() {
            let vector = self.active_vectors[index];
            let (field, at) = layout.body.fields[vector];
            let has_exceptions = match (field, &batch.vectors[vector]) {
                (_, ColumnVector::Bytes(strings))
                    if strings.offsets()[rows.start] == strings.offsets()[rows.end] =>
                {
                    false
                }
                (FieldEncoding::Length(_) | FieldEncoding::ZERO, ColumnVector::Bytes(strings)) => {
                    let ends = &strings.offsets()[rows.start..=rows.end];
                    self.numbers.clear();
                    self.numbers.extend(ends.iter().zip(&ends[1..]).map(|(start, end)| (end - start) as u64));
                    let union =
                        self.chunk.put(layout.body_start + at, field.fixed_width(), &self.numbers, |it| it);
                    mark_wider(
                        union,
                        field.fixed_width() as u8,
                        self.numbers.iter().copied(),
                        &mut self.is_exception,
                    )
                }
                _ => self.put_words(layout, batch, vector, &rows, &hashes[rows.clone()]),
            };
            if has_exceptions {
                self.exception_vectors.push(vector);
            }
        }
        self.chunk.finish(layout, &mut self.lengths);
        let stored = self.active_vectors.iter().filter(|_| layout.has_strings());
        for strings in stored.filter_map(|&vector| batch.vectors[vector].as_strings()) {
            let ends = &strings.offsets()[rows.start..];
            for ((length, start), end) in self.lengths.iter_mut().zip(ends).zip(&ends[1..]) {
                *length += (end - start) as u32;
            }
        }
    }

    /// Returns whether any row did not fit.
    fn put_words(
        &mut self,
        layout: &RowLayout,
        batch: &ColumnarBatch,
        vector: usize,
        rows: &Range<usize>,
        hashes: &[u64],
    ) -> bool {
        let Self { chunk, numbers, repeated: [own, other], is_exception, .. } = self;
        let (field, at) = layout.body.fields[vector];
        let at = layout.body_start + at;
        let own = words(&batch.vectors[vector], rows, own);
        match field {
            FieldEncoding::Constant(expected) => {
                mark_nonzero(own.iter().map(|word| word ^ expected as u64), is_exception)
            }
            FieldEncoding::Alias(alias) => mark_nonzero(
                own.iter().zip(words(&batch.vectors[alias], rows, other)).map(|(a, b)| a ^ b),
                is_exception,
            ),
            FieldEncoding::Hashed(frame) => {
                let (values, base) = frame.numbers(own, numbers);
                let numbers = values.iter().map(|value| value.wrapping_sub(base));
                chunk.put(at, field.fixed_width(), hashes, move |hash| hash >> (64 - frame.width));
                chunk.put(layout.hash_start(), layout.hash_bits, hashes, |hash| hash >> HASH_HALF_BITS);
                mark_wider(
                    numbers.clone().fold(0, |union, number| union | number),
                    frame.width,
                    numbers,
                    is_exception,
                )
            }
            FieldEncoding::Fixed(frame) => {
                let (values, base) = frame.numbers(own, numbers);
                let number = move |value: u64| value.wrapping_sub(base);
                let union = chunk.put(at, frame.width.into(), values, number);
                mark_wider(union, frame.width, values.iter().copied().map(number), is_exception)
            }
            FieldEncoding::Windowed(frame, low_bits) => {
                let (window, window_at) = layout.window_of(vector);
                let (values, base) = frame.numbers(own, numbers);
                let base = base.wrapping_add(window.start << low_bits);
                let high = move |value: u64| value.wrapping_sub(base) >> low_bits;
                chunk.put(at, low_bits.into(), values, move |value| value.wrapping_sub(base));
                let union = chunk.put(window_at, window.width.into(), values, high);
                mark_wider(union, window.width, values.iter().copied().map(high), is_exception)
            }
            FieldEncoding::VariableWidth(frame, [a, b, c]) => {
                let (values, base) = frame.numbers(own, numbers);
                let union = chunk.put_classed([a, b, c, frame.width], values, base);
                mark_wider(
                    union,
                    frame.width,
                    values.iter().map(|value| value.wrapping_sub(base)),
                    is_exception,
                )
            }
            FieldEncoding::Length(_) => unreachable!("a vector holds words or strings, never both"),
        }
    }
}

/// Estimates the bytes that these records take in a reader's buffer, if the hash space has `buckets` buckets.
pub fn encoded_bytes<'a>(
    kind: RecordKindId,
    batches: impl Iterator<Item = (&'a ColumnarBatch, Vec<u64>)>,
    codebook: &Codebook,
    buckets: u32,
) -> usize {
    let mut bytes = 0;
    let mut count = |rows: EncodedRows| {
        let lengths = rows.lengths.iter().filter(|&&length| length > 0).map(|&length| length as usize);
        bytes += rows.layout.bytes_after_merge(lengths.clone().count(), lengths.sum());
        Ok(())
    };
    for (batch, hashes) in batches.filter(|(batch, _)| batch.rows > 0) {
        let mut encoder = RowEncoder::new(codebook.clone(), buckets, 1);
        encoder.encode(kind, batch, &hashes, &mut count).expect("counting cannot fail");
    }
    bytes
}

//! The alternative of columns.
//!
//! In the buffer, each bucket has pages of a few rows, and in them a short column of whole bytes for each
//! lane. A spill joins a bucket's columns, and packs each into the bits that it needs in that block.

use std::io;

use tidewater_aggregate::{Batch, Lane, StreamId};
use tidewater_machine::Pages;

use crate::block::{Block, HEADER_BYTES, Seal};
use crate::layout::{Field, Layout, Span, fit};
use crate::pack::pack_lane;
use crate::partition::Buckets;
use crate::unpack::bits;
use crate::write::Staging;

/// Marks the stream of a block of columns.
pub(crate) const COLUMNAR: u32 = 1 << 30;
const PAGE_ROWS: usize = 64;
const BLOCK_PAGES: usize = 32;

/// Records of one stream that share a layout.
struct Segment {
    stream: StreamId,
    /// Every field is at bit zero.
    layout: Layout,
    written: Vec<u8>,
    /// Where each lane starts in a page, and its bytes for each row.
    places: Vec<(usize, usize)>,
    page_bytes: usize,
    /// For each bucket: its last page and its rows, all its pages, and each lane's strings.
    cursors: Vec<(u32, u32)>,
    pages: Vec<Vec<u32>>,
    strings: Vec<Vec<Vec<u8>>>,
}

pub struct Columns {
    buckets: Buckets,
    arena: Pages,
    used: usize,
    string_bytes: usize,
    pub(crate) rows: u64,
    segments: Vec<Segment>,
    fits: Vec<Option<(Layout, Vec<Option<Span>>)>>,
    values: Vec<Vec<u64>>,
}

fn store<const N: usize>(arena: &mut [u8], at: usize, slots: &[(u32, u32)], values: &[u64]) {
    for (&(page, row), value) in slots.iter().zip(values) {
        arena[page as usize + at + row as usize * N..][..N].copy_from_slice(&value.to_le_bytes()[..N]);
    }
}

impl Columns {
    pub fn new(buckets: Buckets, memory: usize) -> Self {
        let arena = Pages::huge(memory);
        Self {
            buckets,
            arena,
            used: 0,
            string_bytes: 0,
            rows: 0,
            segments: Vec::new(),
            fits: Vec::new(),
            values: Vec::new(),
        }
    }

    pub(crate) fn clear(&mut self) {
        (self.used, self.string_bytes, self.rows) = (0, 0, 0);
        self.segments.clear();
    }

    pub(crate) fn most_bytes(&self) -> usize {
        let overhead = |segment: &Segment| {
            let blocks: usize = segment.pages.iter().map(|pages| pages.len().div_ceil(BLOCK_PAGES)).sum();
            blocks * (HEADER_BYTES + 24 + segment.written.len() + 20 * segment.places.len())
        };
        self.used + self.string_bytes + self.segments.iter().map(overhead).sum::<usize>()
    }

    /// Fills `values`, and gives the segment whose layout they fit.
    fn fit(&mut self, stream: StreamId, batch: &Batch) -> usize {
        self.fits.resize_with(self.fits.len().max(stream.index() + 1), || None);
        self.values.resize_with(self.values.len().max(batch.lanes.len()), Vec::new);
        let (layout, seen) = self.fits[stream.index()].get_or_insert_with(|| {
            let mut seen = vec![None; batch.lanes.len()];
            let fields = (0..seen.len()).map(|lane| (fit(batch, lane, &mut seen[lane]), 0)).collect();
            (Layout { fields, row_bytes: 1 }, seen)
        });
        for (lane, values) in self.values[..batch.lanes.len()].iter_mut().enumerate() {
            loop {
                values.clear();
                values.resize(if layout.fields[lane].0.width() > 0 { batch.rows } else { 0 }, 0);
                if pack_lane(layout, batch, lane, values) {
                    break;
                }
                layout.fields[lane].0 = fit(batch, lane, &mut seen[lane]);
            }
        }
        let last = self.segments.iter().rposition(|segment| segment.stream == stream);
        last.filter(|&last| self.segments[last].layout == *layout).unwrap_or_else(|| {
            let (mut page_bytes, buckets) = (0, self.buckets.span.len());
            let mut place = |field: Field| {
                let bytes = field.width().div_ceil(8);
                page_bytes += bytes * PAGE_ROWS;
                (page_bytes - bytes * PAGE_ROWS, bytes)
            };
            let places = layout.fields.iter().map(|field| place(field.0)).collect();
            let strings = |field: &(Field, usize)| {
                vec![Vec::new(); if matches!(field.0, Field::Length { .. }) { buckets } else { 0 }]
            };
            self.segments.push(Segment {
                stream,
                layout: layout.clone(),
                written: layout.to_bytes(),
                places,
                page_bytes: page_bytes.max(1),
                cursors: vec![(0, 0); buckets],
                pages: vec![Vec::new(); buckets],
                strings: layout.fields.iter().map(strings).collect(),
            });
            self.segments.len() - 1
        })
    }

    /// Says how many of the records there was room for.
    pub(crate) fn push(&mut self, stream: StreamId, batch: &Batch, hashes: &[u64]) -> usize {
        let segment = self.fit(stream, batch);
        let segment = &mut self.segments[segment];
        let bucket_of = |hash: u64| (self.buckets.of_hash(hash) - self.buckets.span.start) as usize;
        let mut slots = Vec::with_capacity(batch.rows);
        for &hash in &hashes[..batch.rows] {
            let bucket = bucket_of(hash);
            let (page, rows) = &mut segment.cursors[bucket];
            if (*rows as usize).is_multiple_of(PAGE_ROWS) {
                if self.used + segment.page_bytes + 2 * self.string_bytes + 8 > self.arena.len() {
                    break;
                }
                *page = self.used as u32;
                segment.pages[bucket].push(*page);
                self.used += segment.page_bytes;
            }
            slots.push((*page, *rows % PAGE_ROWS as u32));
            *rows += 1;
        }
        for (lane, &(at, bytes)) in segment.places.iter().enumerate().filter(|(_, place)| place.1 > 0) {
            let stores = [
                store::<1>, store::<2>, store::<3>, store::<4>, store::<5>, store::<6>, store::<7>,
                store::<8>,
            ];
            stores[bytes - 1](&mut self.arena, at, &slots, &self.values[lane]);
            if batch.lanes[lane].string_bytes() > 0 {
                for row in (0..slots.len()).filter(|&row| self.values[lane][row] > 0) {
                    segment.strings[lane][bucket_of(hashes[row])]
                        .extend_from_slice(batch.lanes[lane].string(row));
                }
                self.string_bytes += batch.lanes[lane].string_bytes();
            }
        }
        self.rows += slots.len() as u64;
        slots.len()
    }

    /// A block is its rows, and for each lane: its least value, its width, its values, and any strings.
    pub(crate) fn write_bucket(&mut self, staging: &mut Staging, number: u32, seal: Seal) -> io::Result<()> {
        let (bucket, values) = ((number - self.buckets.span.start) as usize, &mut self.values[0]);
        for segment in &self.segments {
            let (mut left, mut strings_done) =
                (segment.cursors[bucket].1 as usize, vec![0; segment.places.len()]);
            for pages in segment.pages[bucket].chunks(BLOCK_PAGES) {
                let rows = left.min(pages.len() * PAGE_ROWS);
                left -= rows;
                staging.add_block(
                    number,
                    StreamId(segment.stream.0 | COLUMNAR),
                    &segment.written,
                    seal,
                    |staging| {
                        staging.add(&(rows as u32).to_le_bytes());
                        for (lane, &(at, bytes)) in
                            segment.places.iter().enumerate().filter(|(_, place)| place.1 > 0)
                        {
                            values.clear();
                            for &page in pages {
                                let column = &self.arena[page as usize + at..][..PAGE_ROWS * bytes + 8];
                                values.extend(
                                    (0..PAGE_ROWS)
                                        .map(|row| load(column, row * bytes) & u64::MAX >> (64 - 8 * bytes)),
                                );
                            }
                            values.truncate(rows);
                            write_column(staging, values);
                            if let Some(strings) = segment.strings[lane].get(bucket) {
                                let length = values.iter().sum::<u64>() as usize;
                                staging.add(&strings[strings_done[lane]..][..length]);
                                strings_done[lane] += length;
                            }
                        }
                    },
                )?;
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn load(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

fn write_column(staging: &mut Staging, values: &[u64]) {
    let (least, most) =
        values.iter().fold((u64::MAX, 0), |(least, most), &value| (value.min(least), value.max(most)));
    let width = match 64 - (most - least).leading_zeros() as usize {
        57.. => 64,
        width => width,
    };
    staging.add(&least.to_le_bytes());
    staging.add(&[width as u8]);
    let out = &mut staging.bytes[staging.filled..];
    if width == 64 {
        out.as_chunks_mut()
            .0
            .iter_mut()
            .zip(values)
            .for_each(|(out, value)| *out = (value - least).to_le_bytes());
    } else {
        let (mut word, mut held, mut at) = (0u64, 0, 0);
        for value in values {
            word |= (value - least) << held;
            held += width;
            out[at..at + 8].copy_from_slice(&word.to_le_bytes());
            (at, word, held) = (at + held / 8, word >> (held & 56), held % 8);
        }
    }
    staging.filled += (values.len() * width).div_ceil(8);
}

pub(crate) fn read(block: &Block) -> Batch {
    let rows = u32::from_le_bytes(block.padded[..4].try_into().expect("four bytes")) as usize;
    let (mut rest, mut lanes) = (&block.padded[4..], Vec::<Lane>::new());
    let column = |rest: &mut &[u8], base: i64, step: u64| -> Vec<i64> {
        let (least, width, packed) = (load(rest, 0), usize::from(rest[8]), &rest[9..]);
        *rest = &packed[(rows * width).div_ceil(8)..];
        let base = base.wrapping_add(least.wrapping_mul(step) as i64);
        match (width, step) {
            (0, _) => vec![base; rows],
            (_, 1) => {
                (0..rows).map(|row| base.wrapping_add(bits(packed, 0, row * width, width) as i64)).collect()
            }
            _ => (0..rows)
                .map(|row| base.wrapping_add(bits(packed, 0, row * width, width).wrapping_mul(step) as i64))
                .collect(),
        }
    };
    for &(field, _) in &block.layout.fields {
        lanes.push(match field {
            Field::Constant(word) => Lane::Constant(word),
            Field::Twin(twin) => lanes[twin].clone(),
            Field::Bits { base, step, .. } => Lane::Words(column(&mut rest, base, step).into()),
            Field::Length { .. } => {
                let lengths = column(&mut rest, 0, 1);
                let offsets = arrow::buffer::OffsetBuffer::<i32>::from_lengths(
                    lengths.iter().map(|&length| length as usize),
                );
                let strings = rest.split_off(..offsets[rows] as usize).expect("a sound block");
                Lane::Bytes(arrow::array::BinaryArray::new(offsets, strings.to_vec().into(), None))
            }
        });
    }
    Batch { rows, lanes }
}

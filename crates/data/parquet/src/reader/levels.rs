//! The repetition and definition levels of a leaf of a nested column (Melnik et al., "Dremel", 2010).
//!
//! Each value, each NULL and each empty list has one level of both kinds. The *repetition* level says how many of the lists around
//! it go on, so it is zero at the start of a row. The *definition* level says how much of its path is there.

use arrow::buffer::{BooleanBuffer, NullBuffer};
use tidewater_fileio::{ByteStream, Result, ScanMemory, corrupt};
use tidewater_memory::MemoryReservation;

use super::rle::RleDecoder;
use super::schema::LeafColumn;

pub(super) struct LevelReader {
    pub repetition: Levels,
    pub definition: Levels,
}

pub(super) struct Levels {
    max: u8,
    page: Option<EncodedLevels>,
    /// Whoever takes the values removes their levels.
    pub decoded: Vec<u8>,
}

struct EncodedLevels {
    bytes: Vec<u8>,
    position: usize,
    decoder: RleDecoder,
    _reserved: MemoryReservation,
}

impl LevelReader {
    pub fn new(leaf: &LeafColumn) -> Self {
        let levels = |max| Levels { max, page: None, decoded: Vec::new() };
        Self { repetition: levels(leaf.max_repetition_level), definition: levels(leaf.max_definition_level) }
    }

    /// Starts a page. Without `lengths` from its header, each kind of level that it has starts with its own.
    pub fn load(
        &mut self,
        input: &mut impl ByteStream,
        lengths: Option<[usize; 2]>,
        budget: &ScanMemory,
    ) -> Result<()> {
        for (kind, levels) in [&mut self.repetition, &mut self.definition].into_iter().enumerate() {
            levels.page = None;
            let length = match lengths {
                Some(lengths) => lengths[kind],
                None if levels.max == 0 => 0,
                None => u32::from_le_bytes(input.array()?) as usize,
            };
            let reserved = budget.reserve(length, "a page's list of NULLs")?;
            let mut bytes = Vec::with_capacity(length);
            input.append_to(&mut bytes, length)?;
            if let Some(bits) = levels.max.checked_ilog2() {
                let decoder = RleDecoder::new(bits as u8 + 1)?;
                levels.page = Some(EncodedLevels { bytes, position: 0, decoder, _reserved: reserved });
            }
        }
        Ok(())
    }

    /// Decodes the page's next levels, and returns which of them have no value.
    pub fn read(&mut self, count: usize) -> Result<Option<NullBuffer>> {
        self.repetition.read(count)?;
        let max = self.definition.max;
        let levels = self.definition.read(count)?;
        let nulls = NullBuffer::new(BooleanBuffer::collect_bool(count, |at| levels[at] == max));
        Ok(Some(nulls).filter(|nulls| nulls.null_count() > 0))
    }
}

impl Levels {
    fn read(&mut self, count: usize) -> Result<&[u8]> {
        let mut wide = vec![0; count];
        if let Some(page) = &mut self.page {
            let mut rest = &page.bytes[page.position..];
            page.decoder.read(&mut rest, &mut wide)?;
            page.position = page.bytes.len() - rest.len();
        }
        if wide.iter().copied().fold(0, u32::max) > self.max.into() {
            return Err(corrupt("a level is too high for its column"));
        }
        self.decoded.extend(wide.iter().map(|&level| level as u8));
        Ok(&self.decoded[self.decoded.len() - count..])
    }
}

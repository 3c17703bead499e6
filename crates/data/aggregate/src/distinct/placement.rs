//! Finds the group of each row among the [`Accumulators`], for one grouping set.
//!
//! | Key | Its group | It leaves as a partial |
//! |---|---|---|
//! | It has one of the first [positions](super::packing) | *Coded*: at that position | When the counter is flushed |
//! | Any other packed key | *Cached*: at the position of its hash | When another key needs the position |
//! | A misfit | *Spare*: one for each value that it has in the batch | After the batch |
//!
//! A cached group stays until the end of a batch that uses it. Another key that needs its position in that batch gets an
//! *overflow* group instead.

use std::ops::Range;

use arrow::buffer::ScalarBuffer;
use tidewater_sys::prefetch;
use tidewater_vector::all_rows_where;
use wide::i64x4;

use super::SetRows;
use super::accumulators::Accumulators;
use super::packing::{KeyPacking, MAX_KEY_WORDS, fair_shares};
use super::update::LANES;
use crate::{ColumnVector, Grouping, random_seed};

/// The group of a row that needs a spare one, until it has been given one.
const UNPLACED: u32 = u32::MAX;
const MAX_SPARE_GROUPS: usize = 16 << 10;
/// A smaller cache would find hardly any key again.
const MIN_CACHED_GROUPS: usize = 1 << 10;
const MAX_OVERFLOW_GROUPS: usize = 4 << 10;

/// The groups that belong to one set.
pub struct Region {
    pub coded: Range<u32>,
    /// These follow the coded ones. They end with the overflow groups.
    pub cached: Range<u32>,
    /// It is random, so that no input can be chosen to collide.
    multiplier: u64,
}

impl Region {
    /// Divides `capacity` groups among the aggregated sets, and leaves some spare ones at the end.
    pub fn of_each_set(grouping: &Grouping, packings: &[KeyPacking], capacity: usize) -> Vec<Self> {
        // Common groups have the first positions, and are counted elsewhere.
        let common = grouping.common_groups();
        let demand = |(set, packing): (usize, &KeyPacking)| match common {
            _ if !packing.is_dense => usize::MAX,
            Some(common) if packing.positions <= common.sizes()[set] as usize => 0,
            _ => packing.positions,
        };
        let demands = Vec::from_iter(packings.iter().enumerate().map(demand));
        let shares = fair_shares(&demands, capacity - (capacity / 8).min(MAX_SPARE_GROUPS));
        let mut end = 0;
        let mut next = |groups: usize| {
            end += groups as u32;
            end - groups as u32..end
        };
        let region = |(packing, share): (&KeyPacking, usize)| {
            let coded = match common {
                _ if packing.is_dense && share == packing.positions => share,
                _ if share < MIN_CACHED_GROUPS => packing.positions.min(share),
                None if !packing.is_dense => packing.positions.min(share / 2),
                _ => 0,
            };
            let cached = Some(share - coded).filter(|&cached| cached >= MIN_CACHED_GROUPS).unwrap_or(0);
            Self { coded: next(coded), cached: next(cached), multiplier: random_seed() | 1 }
        };
        packings.iter().zip(shares).map(region).collect()
    }
}

/// The groups of a batch's rows.
pub struct Placement {
    pub groups: Vec<u32>,
    /// The first row of each spare group.
    pub spare_rows: Vec<u32>,
    keys: Vec<ScalarBuffer<i64>>,
    first_cached: u32,
    /// The overflow groups that this batch has used.
    overflow: Range<u32>,
    /// One bit for each cached group, which is set once this batch has used it.
    claimed: Vec<u64>,
    first_of: Vec<u16>,
    /// The first row of each class whose key is cached.
    cached_rows: RowList,
    counted_rows: RowList,
    first_rows: Vec<u32>,
    prefetched_rows: usize,
}

/// Some rows in ascending order, which are visited a step at a time.
struct RowList {
    rows: Vec<u32>,
    visited: usize,
}

impl RowList {
    #[inline(always)]
    fn visit_until(&mut self, end: usize, visit: impl FnMut(usize)) {
        self.visited += visit_until(&self.rows[self.visited..], end, visit);
    }
}

/// Returns how many rows it has visited.
#[inline(always)]
fn visit_until(rows: &[u32], end: usize, mut visit: impl FnMut(usize)) -> usize {
    let mut visited = 0;
    while let Some(&row) = rows.get(visited).filter(|&&row| (row as usize) < end) {
        visit(row as usize);
        visited += 1;
    }
    visited
}

impl Placement {
    /// Returns `None` if it would take more than the `spare` groups, or would run out of overflow groups.
    #[inline(never)]
    pub fn new(rows: &SetRows, region: &Region, spare: Range<u32>) -> Option<Self> {
        let overflow_groups = (region.cached.len() / 8).min(MAX_OVERFLOW_GROUPS);
        let (first_cached, slots) = (region.cached.start, (region.cached.len() - overflow_groups) as u32);
        let mut groups = rows.packed.places(region.coded.len() as u32, slots, region.multiplier);
        let first_coded = region.coded.start;
        groups.iter_mut().for_each(|group| *group = (*group).min(UNPLACED - first_coded) + first_coded);
        let unplaced = all_rows_where(&groups, |group| group == UNPLACED);
        let is_cached = |row: u32| groups[row as usize].wrapping_sub(first_cached) < slots;
        let cached_rows = filter(if slots > 0 { &rows.first_rows } else { &[] }, is_cached);
        let spare_rows = number_classes(&unplaced, &rows.first_of, spare.start, &mut groups);
        let has_overflow_groups = || {
            let slots_of_rows =
                cached_rows.iter().map(|&row| (row as usize, groups[row as usize] - first_cached));
            cached_rows.len() <= overflow_groups
                || conflicts(slots_of_rows, slots, &rows.packed.words) <= overflow_groups
        };
        (spare_rows.len() <= spare.len() && has_overflow_groups()).then(|| Self {
            groups,
            spare_rows,
            keys: rows.packed.words.clone(),
            first_cached,
            overflow: first_cached + slots..first_cached + slots,
            claimed: vec![0; slots.div_ceil(64) as usize],
            first_of: rows.first_of.clone(),
            cached_rows: RowList { rows: cached_rows, visited: 0 },
            counted_rows: RowList { rows: rows.counted().to_vec(), visited: 0 },
            first_rows: rows.first_rows.clone(),
            prefetched_rows: 0,
        })
    }

    /// Starts to fetch the groups of the rows up to `end`. A group has `width` of the `words`.
    #[inline(never)]
    pub fn prefetch(&mut self, end: usize, words: &[i64], width: usize) {
        let groups = &self.groups[..];
        let rest = &self.first_rows[self.prefetched_rows..];
        self.prefetched_rows += visit_until(rest, end, |row| prefetch(words, groups[row] as usize * width));
    }

    /// Gives each cached key of a step its group, and appends the groups that must leave to `evicted`.
    pub fn claim_groups(
        &mut self,
        step: Range<usize>,
        accumulators: &mut Accumulators,
        evicted: &mut Vec<i64>,
    ) {
        match self.keys.len() {
            1 => self.claim::<1>(step, accumulators, evicted),
            2 => self.claim::<2>(step, accumulators, evicted),
            3 => self.claim::<3>(step, accumulators, evicted),
            _ => self.claim::<MAX_KEY_WORDS>(step, accumulators, evicted),
        }
    }

    #[inline(never)]
    fn claim<const WORDS: usize>(
        &mut self,
        step: Range<usize>,
        accumulators: &mut Accumulators,
        evicted: &mut Vec<i64>,
    ) {
        let (width, key_at) = (accumulators.width(), accumulators.key_positions());
        let keys: [&[i64]; WORDS] = std::array::from_fn(|word| &self.keys[word][..]);
        let differs = |group: &[i64], row: usize| {
            (0..WORDS).fold(false, |differs, word| differs | (group[key_at[word]] != keys[word][row]))
        };
        let (words, groups) = (accumulators.words(), &mut self.groups[..]);
        let (claimed, overflow, first_cached) =
            (&mut self.claimed[..], &mut self.overflow, self.first_cached);
        self.cached_rows.visit_until(step.end, |row| {
            let slot = (groups[row] - first_cached) as usize;
            let bits = &mut claimed[slot / 64];
            if *bits >> (slot % 64) & 1 == 1 && differs(&words[groups[row] as usize * width..], row) {
                groups[row] = overflow.end;
                overflow.end += 1;
            }
            *bits |= 1 << (slot % 64);
            let group = &mut words[groups[row] as usize * width..][..width];
            evict_if(differs(group, row), group, evicted);
            (0..WORDS).for_each(|word| group[key_at[word]] = keys[word][row]);
        });
        if overflow.start < overflow.end {
            let first_of = &self.first_of[step.clone()];
            step.zip(first_of).rev().for_each(|(row, &first)| groups[row] = groups[usize::from(first)]);
        }
    }

    /// Adds the DISTINCT values of the rows up to `end`. Each addend comes with its word in a group.
    #[inline(never)]
    pub fn add_values(
        &mut self,
        end: usize,
        addends: &[(usize, &ColumnVector)],
        words: &mut [i64],
        width: usize,
    ) {
        let groups = &self.groups[..];
        match *addends {
            [(at, &ColumnVector::Constant(word))] => {
                self.counted_rows.visit_until(end, |row| words[groups[row] as usize * width + at] += word)
            }
            _ => self.counted_rows.visit_until(end, |row| {
                addends
                    .iter()
                    .for_each(|(at, addend)| words[groups[row] as usize * width + at] += addend.word(row))
            }),
        }
    }
}

/// Counts the rows that find their slot taken by an earlier row's key. Each of `rows` comes with its slot.
fn conflicts(
    rows: impl DoubleEndedIterator<Item = (usize, u32)> + Clone,
    slots: u32,
    keys: &[ScalarBuffer<i64>],
) -> usize {
    let mut owners = vec![0u16; slots as usize];
    rows.clone().rev().for_each(|(row, slot)| owners[slot as usize] = row as u16);
    rows.filter(|&(row, slot)| {
        keys.iter().any(|words| words[row] != words[usize::from(owners[slot as usize])])
    })
    .count()
}

/// Empties a group, and appends it to `evicted` unless it was empty. Both conditions are hard to predict, so there is no
/// branch.
#[inline(always)]
pub fn evict_if(must_leave: bool, group: &mut [i64], evicted: &mut Vec<i64>) {
    let before = evicted.len();
    let mask = i64x4::splat(-i64::from(must_leave));
    let mut union = i64x4::ZERO;
    for register in group.as_chunks_mut::<LANES>().0 {
        let words = i64x4::from(*register);
        union |= words & mask;
        evicted.extend_from_slice(&words.to_array());
        *register = (words & !mask).to_array();
    }
    let is_used = union.simd_eq(i64x4::ZERO).to_bitmask() != 0b1111;
    evicted.truncate(before + group.len() * usize::from(is_used));
}

/// Which rows are kept is hard to predict, so each is written, and is overwritten unless it is.
#[inline(always)]
pub fn filter(rows: &[u32], mut is_kept: impl FnMut(u32) -> bool) -> Vec<u32> {
    let mut kept = vec![0; rows.len()];
    let mut count = 0;
    for &row in rows {
        kept[count] = row;
        count += usize::from(is_kept(row));
    }
    kept.truncate(count);
    kept
}

/// Gives each class of `rows` the next group from `first_group` on, and returns the first row of each.
fn number_classes(rows: &[u32], first_of: &[u16], first_group: u32, groups: &mut [u32]) -> Vec<u32> {
    let firsts = filter(rows, |row| u32::from(first_of[row as usize]) == row);
    firsts.iter().zip(first_group..).for_each(|(&first, group)| groups[first as usize] = group);
    rows.iter().rev().for_each(|&row| groups[row as usize] = groups[usize::from(first_of[row as usize])]);
    firsts
}

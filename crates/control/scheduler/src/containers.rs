//! Small containers for state that is kept for every task.

use std::collections::VecDeque;
use std::ops::Range;

/// A set of small numbers, one bit each. It grows as needed.
#[derive(Clone, Debug, Default)]
pub struct BitSet {
    words: Vec<u64>,
}

impl BitSet {
    /// Adds a number, and returns whether it was new.
    pub fn insert(&mut self, bit: u32) -> bool {
        let word = bit as usize / 64;
        let mask = 1 << (bit % 64);
        if word >= self.words.len() {
            if word >= self.words.capacity() {
                // Doubling would waste up to half of each of the sets that have a bit for every task.
                self.words.reserve_exact(word + 1 + word / 16 - self.words.len());
            }
            self.words.resize(word + 1, 0);
        }
        let new = self.words[word] & mask == 0;
        self.words[word] |= mask;
        new
    }

    pub fn remove(&mut self, bit: u32) {
        if let Some(word) = self.words.get_mut(bit as usize / 64) {
            *word &= !(1 << (bit % 64));
        }
    }

    /// How many of its numbers are at most `bit`.
    pub fn count_up_to(&self, bit: u32) -> usize {
        let last = bit as usize / 64;
        let before: u32 = (0..last).map(|at| self.word(at).count_ones()).sum();
        (before + (self.word(last) << (63 - bit % 64)).count_ones()) as usize
    }

    pub fn contains(&self, bit: u32) -> bool {
        self.word(bit as usize / 64) & 1 << (bit % 64) != 0
    }

    /// Adds all the numbers of `other`, and returns how many of them were new.
    pub fn union_with(&mut self, other: &BitSet) -> u32 {
        let new = other.words.iter().enumerate().map(|(at, word)| (word & !self.word(at)).count_ones()).sum();
        self.words.resize(self.words.len().max(other.words.len()), 0);
        self.words.iter_mut().zip(&other.words).for_each(|(word, more)| *word |= more);
        new
    }

    fn word(&self, at: usize) -> u64 {
        self.words.get(at).copied().unwrap_or(0)
    }
}

impl FromIterator<u32> for BitSet {
    fn from_iter<I: IntoIterator<Item = u32>>(bits: I) -> Self {
        let mut set = Self::default();
        bits.into_iter().for_each(|bit| _ = set.insert(bit));
        set
    }
}

/// A run-length encoded queue of task numbers, in which consecutive numbers take no extra space.
#[derive(Clone, Debug, Default)]
pub struct TaskQueue {
    spans: VecDeque<Range<u32>>,
    len: u32,
}

impl TaskQueue {
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn push(&mut self, task: u32) {
        match self.spans.back_mut() {
            Some(last) if last.end == task => last.end += 1,
            _ => self.spans.push_back(task..task + 1),
        }
        self.len += 1;
    }

    /// Takes the first task that is still `valid`, and discards those before it.
    pub fn pop(&mut self, valid: impl Fn(u32) -> bool) -> Option<u32> {
        while let Some(span) = self.spans.front_mut() {
            let task = span.start;
            span.start += 1;
            if span.start == span.end {
                self.spans.pop_front();
            }
            self.len -= 1;
            if valid(task) {
                return Some(task);
            }
        }
        self.spans = VecDeque::new();
        None
    }

    /// Removes the last `count` tasks, and returns them in their order.
    pub fn split_off(&mut self, count: u32) -> Self {
        let mut taken = Self::default();
        while taken.len < count
            && let Some(span) = self.spans.back_mut()
        {
            let length = (span.end - span.start).min(count - taken.len);
            taken.spans.push_front(span.end - length..span.end);
            taken.len += length;
            span.end -= length;
            if span.start == span.end {
                self.spans.pop_back();
            }
        }
        self.len -= taken.len;
        taken
    }

    pub fn append(&mut self, other: Self) {
        self.len += other.len;
        self.spans.extend(other.spans);
    }
}

/// SplitMix64: a fixed hash, so that every build and every leader agrees.
pub fn splitmix64(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

//! Quantities with a unit.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Range};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A number of bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ByteCount(pub u64);

impl ByteCount {
    pub const fn kib(count: u64) -> Self {
        Self(count << 10)
    }

    pub const fn mib(count: u64) -> Self {
        Self(count << 20)
    }

    pub const fn as_usize(self) -> usize {
        self.0 as usize
    }
}

impl Add for ByteCount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl AddAssign for ByteCount {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl Sum for ByteCount {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self(0), Add::add)
    }
}

impl fmt::Display for ByteCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const UNITS: [&str; 5] = ["B", "KiB", "MiB", "GiB", "TiB"];
        let unit = (self.0.max(1).ilog2() as usize / 10).min(UNITS.len() - 1);
        let amount = format!("{:.1}", self.0 as f64 / (1u64 << (10 * unit)) as f64);
        f.pad(&format!("{} {}", amount.trim_end_matches(".0"), UNITS[unit]))
    }
}

impl FromStr for ByteCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let invalid = || format!("'{text}' is not a size, such as 64MiB or 16GB");
        let digits = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
        let amount: f64 = text[..digits].parse().map_err(|_| invalid())?;
        let unit: u64 = match text[digits..].trim().to_ascii_lowercase().as_str() {
            "" | "b" => 1,
            "kb" => 1_000,
            "mb" => 1_000_000,
            "gb" => 1_000_000_000,
            "tb" => 1_000_000_000_000,
            "k" | "kib" => 1 << 10,
            "m" | "mib" => 1 << 20,
            "g" | "gib" => 1 << 30,
            "t" | "tib" => 1 << 40,
            _ => return Err(invalid()),
        };
        Ok(Self((amount * unit as f64) as u64))
    }
}

/// Consecutive ranges of an exchange's hash space, from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRanges {
    pub start: u32,
    pub end: u32,
}

impl HashRanges {
    pub const fn one(range: u32) -> Self {
        Self { start: range, end: range + 1 }
    }

    pub const fn all(count: u32) -> Self {
        Self { start: 0, end: count }
    }

    pub const fn count(self) -> u32 {
        self.end - self.start
    }

    pub const fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub const fn iter(self) -> Range<u32> {
        self.start..self.end
    }
}

impl fmt::Display for HashRanges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.count() {
            1 => write!(f, "range {}", self.start),
            _ => write!(f, "ranges {}..{}", self.start, self.end),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_parse_and_display() {
        assert_eq!("64MiB".parse(), Ok(ByteCount::mib(64)));
        assert_eq!("16 GB".parse(), Ok(ByteCount(16_000_000_000)));
        assert_eq!("1.5k".parse(), Ok(ByteCount(1536)));
        assert!("lots".parse::<ByteCount>().is_err());
        assert_eq!(ByteCount(1536).to_string(), "1.5 KiB");
        assert_eq!(ByteCount::mib(640).to_string(), "640 MiB");
        assert_eq!(ByteCount(0).to_string(), "0 B");
    }
}

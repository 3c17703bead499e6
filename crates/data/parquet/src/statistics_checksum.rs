//! A checksum of a footer's statistics, which Parquet itself lacks. Damage to them would make a filter skip rows.
//!
//! Our writer records it among the footer's keys. The reader prunes nothing by statistics that do not match it.

pub(crate) const KEY: &str = "tidewater.statistics_crc32";
/// The reader ignores a longer bound.
pub(crate) const MAX_BOUND_BYTES: usize = 128;

#[derive(Default)]
pub(crate) struct StatisticsChecksum(crc32fast::Hasher);

impl StatisticsChecksum {
    /// Takes each column chunk's minimum, maximum and number of NULLs, in the footer's order.
    pub fn add(&mut self, bounds: [Option<&[u8]>; 2], null_count: Option<u64>) {
        for bound in bounds.map(|it| it.filter(|bytes| bytes.len() <= MAX_BOUND_BYTES)) {
            self.0.update(&[bound.map_or(u8::MAX, |bytes| bytes.len() as u8)]);
            self.0.update(bound.unwrap_or_default());
        }
        self.0.update(&null_count.unwrap_or(u64::MAX).to_le_bytes());
    }

    pub fn finish(self) -> String {
        format!("{:08x}", self.0.finalize())
    }
}

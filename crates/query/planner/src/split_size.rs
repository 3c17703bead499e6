//! How much of a scan's input each map task reads.

use tidewater_types::ByteCount;

use crate::cost::ClusterModel;
use crate::cut::DraftScan;
use crate::overrides::PlanOverrides;

/// Each slot gets many tasks, so that fast workers can take more of them, and so that many workers share the
/// recomputation of a lost worker's output.
pub const SPLITS_PER_SLOT: u64 = 24;
/// A task reads at least this many bytes, to pay for its fixed costs.
pub const MIN_TASK_BYTES: u64 = 8 << 20;
/// A task may read fewer bytes if they are so well compressed that they hold this many rows.
const MIN_TASK_ROWS: f64 = 1e6;

impl ClusterModel {
    /// The size of the splits of all the scans of one stage, whose tasks should be `growth` times as large as others.
    pub fn usual_split_size<'a>(
        self,
        scans: impl Iterator<Item = &'a DraftScan> + Clone,
        growth: u64,
        task_memory: ByteCount,
    ) -> ByteCount {
        let bytes: ByteCount = scans.clone().map(DraftScan::size).sum();
        let reads_objects = scans.clone().any(|scan| scan.table.files.has_objects());
        let read_bytes: f64 = scans.clone().map(|scan| scan.estimate.column_bytes).sum();
        let rows: f64 = scans.map(|scan| scan.estimate.rows).sum();
        let usual = self.split_size(ByteCount(bytes.0 * growth), rows * growth as f64, task_memory);
        let usual = self.split_size_for_columns(usual, bytes, read_bytes, rows);
        if reads_objects { usual.max(self.min_object_split_size(bytes)) } else { usual }
    }

    pub fn split_size(self, input: ByteCount, rows: f64, task_memory: ByteCount) -> ByteCount {
        const MAX_SPLITS_PER_SLOT: u64 = 400;
        let per_slot = input.0 / u64::from(self.slots);
        // Short tasks let small jobs run between them.
        let largest = task_memory.0.max(128 << 20).max(per_slot / MAX_SPLITS_PER_SLOT);
        let smallest = MIN_TASK_BYTES.min((input.0 as f64 / rows.max(1.0) * MIN_TASK_ROWS) as u64);
        ByteCount((per_slot / SPLITS_PER_SLOT).clamp(smallest.max(PlanOverrides::MIN_SPLIT_SIZE.0), largest))
    }

    /// Enlarges the `usual` splits of a scan that reads only `read_bytes` of its input. Short tasks combine few rows, and spend
    /// much of their time starting.
    fn split_size_for_columns(
        self,
        usual: ByteCount,
        input: ByteCount,
        read_bytes: f64,
        rows: f64,
    ) -> ByteCount {
        const MIN_SPLITS_PER_SLOT: f64 = 3.0;
        const ENOUGH_BYTES: f64 = (24 << 20) as f64;
        const ENOUGH_ROWS: f64 = 5e6;
        let splits = (read_bytes / ENOUGH_BYTES.min(usual.0 as f64)).max(rows / ENOUGH_ROWS);
        let per_slot = (splits / f64::from(self.slots)).ceil().max(MIN_SPLITS_PER_SLOT);
        usual.max(ByteCount(input.0 / (per_slot as u64 * u64::from(self.slots))))
    }

    /// A task that its slot did not know of in advance waits for S3 twice, which takes as long as mapping 40 MB.
    fn min_object_split_size(self, input: ByteCount) -> ByteCount {
        const MIN_SPLITS_PER_SLOT: u64 = 4;
        ByteCount((input.0 / u64::from(self.slots) / MIN_SPLITS_PER_SLOT).min(128 << 20))
    }
}

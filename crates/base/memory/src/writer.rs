//! The division of the memory of a Parquet writer.

/// With a smaller footer, files would be tiny.
const MIN_FOOTER_BYTES: usize = 1 << 20;

/// Limits on a Parquet writer's uses of memory. A row group and the footer together take all of it.
#[derive(Clone, Copy, Debug)]
pub struct WriterBudget {
    /// The row group that is being built.
    pub row_group: usize,
    /// The footer's entries for the finished row groups.
    pub footer: usize,
    /// The most that the encoders of all columns may take while they are empty. Beyond this, columns are buffered and
    /// encoded one at a time.
    pub idle_encoders: usize,
    /// The open pages of all columns together, and also the values that are encoded in one step.
    pub pages: usize,
    /// The longest row that is encoded on arrival, which makes several copies of it.
    pub encoded_row: usize,
}

impl WriterBudget {
    pub fn new(bytes: usize) -> Self {
        Self {
            row_group: bytes / 4 * 3,
            footer: (bytes / 4).max(MIN_FOOTER_BYTES),
            idle_encoders: bytes / 2,
            pages: (bytes / 8).max(1),
            encoded_row: bytes / 16,
        }
    }
}

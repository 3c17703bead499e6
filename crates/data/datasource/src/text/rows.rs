//! The interface that CSV and JSON lines share.

use tidewater_fileio::Result;

use super::evidence::Syntax;
use super::stream::TextStream;

/// Reads some columns of a text file, one row at a time.
pub(super) trait TextRows: Send {
    /// Moves to the next row, if there is one. An error names its line.
    fn advance(&mut self) -> Result<bool>;

    /// Does a batch of the work that is left to tell whether the last row was one. Returns whether none is left.
    fn check_end(&mut self) -> Result<bool> {
        Ok(true)
    }

    /// The current row's value in one of the columns that were asked for, or `None` for NULL.
    fn field(&self, column: usize) -> Option<&[u8]>;

    /// Whether the current row has a column at all, if only as NULL.
    fn has_column(&self, column: usize) -> bool;

    /// What the format says about the current row's value in a column.
    fn syntax(&self, column: usize) -> Syntax;

    /// The offset at which the current row starts.
    fn row_start(&self) -> u64;

    fn stream(&self) -> &TextStream;
}

/// A line that is too long ends a sample. Only the workers, which may have more memory, can fail the job for it.
pub(super) fn unless_too_large(advanced: Result<bool>) -> Result<bool> {
    match advanced {
        Err(error) if error.is_too_large() => Ok(false),
        outcome => outcome,
    }
}

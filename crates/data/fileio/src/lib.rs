//! What the readers of all file formats share: read-ahead, spillable buffers and memory accounting.
//!
//! A format implements [`SliceReader`]. It gets an [`OpenFile`], opens a [`RangeReader`] over the byte ranges that
//! it needs, and decodes them in place through [`ByteStream`]. Before it allocates anything whose size the file
//! decides, it reserves the memory from the scan's [`ScanMemory`], or uses a [`SpillableBuffer`]. All bytes come
//! through [`ReadAt`], so this crate does not know whether a file is local, on another worker or in S3.

mod byte_stream;
mod download;
mod error;
mod file;
mod io_adapter;
mod memory;
mod range_reader;
mod read_pool;
mod slice;
mod spillable;

pub use byte_stream::{ByteStream, MAX_LOOKAHEAD, unexpected_eof};
pub use download::DownloadWindow;
pub use error::{Result, ScanError, codec_error, corrupt};
pub use file::{DownloadSink, FileOpener, ReadAt, RemoteFile};
pub use io_adapter::IoAdapter;
pub use memory::{BATCH_ROWS, ScanMemory, SpillableReservation};
pub use range_reader::{OpenFile, PendingTail, RangeReader, TAIL_BYTES};
pub use read_pool::ReadPool;
pub use slice::{
    DecodedColumns, FooterIndex, FooterPart, PruningFn, RowFilter, ScanOutput, ScanStats, SliceReader,
};
pub use spillable::{GatherRange, SpillableBuffer};

//! Reads and writes Parquet within a memory limit. [`ResultWriter`] describes the writer.
//!
//! The reader, [`ParquetSlice`], streams: its memory depends on neither the size of a row group nor that of a page.
//!
//! Each column has its own pipeline. A range reader reads its chunks ahead, `page` decompresses each page through a
//! small window, and `values` decodes a batch from that window. The `parquet` crate converts schemas to Arrow's
//! types, and the tests compare with its reader. That reader holds whole pages in memory, which a small worker cannot
//! afford: see `journal/streaming-parquet-pages.md`. Names follow the [Parquet
//! specification](https://parquet.apache.org/docs/file-format/).
//!
//! A nested column has one such pipeline for each of its leaves, and `nested` assembles their values. A field of a struct can also be
//! read alone, as a column named like `address.city`. It does not read intervals, encrypted columns or LZO. A file may have them if
//! the query does not use them.

pub mod parts;
mod reader;
mod statistics_checksum;
mod stored_as;
mod types;
mod widening;
mod writer;

pub use reader::{
    Annotations, DECLARED_TYPE_KEY, DESCRIPTION_KEY, FileColumn, Footer, MAGIC, PARTITION_TYPE_PREFIX,
    ParquetSlice, Pruning, digits_of, rows_within_statistics, schema_with_description,
};
pub use stored_as::StoredAs;
pub use types::{ambiguous_name, cast_to_schema, max_value_len};
pub use widening::common_type;
pub use writer::{ResultWriter, WRITER_BYTES_PER_COLUMN};

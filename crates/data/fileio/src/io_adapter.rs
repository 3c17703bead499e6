//! Lets the decompression libraries read from a [`RangeReader`].

use std::borrow::BorrowMut;
use std::io::{self, BufRead, Read};

use crate::byte_stream::ByteStream;
use crate::error::ScanError;
use crate::range_reader::RangeReader;

/// Adapts a range reader to `BufRead`. It keeps the reader's own errors, which are not corruption.
pub struct IoAdapter<R> {
    pub reader: R,
    pub error: Option<ScanError>,
}

impl<R: BorrowMut<RangeReader>> BufRead for IoAdapter<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.reader.borrow_mut().fill(1).map_err(|error| {
            self.error.get_or_insert(error);
            io::ErrorKind::Other.into()
        })
    }

    fn consume(&mut self, count: usize) {
        self.reader.borrow_mut().consume(count);
    }
}

impl<R: BorrowMut<RangeReader>> Read for IoAdapter<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(out)?;
        self.reader.borrow_mut().consume(count);
        Ok(count)
    }
}

//! A file for blocks that were copied from other workers' runs.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use tidewater_machine::DirectFile;

use crate::run::{Data, RunFile, Stretch};

/// Append-only. The file is removed when this and all its stretches have been dropped.
#[derive(Debug)]
pub struct BlockFile {
    reader: Arc<RunFile>,
    writer: DirectFile,
    length: u64,
}

impl BlockFile {
    pub fn create(path: PathBuf) -> io::Result<Self> {
        let reader = Arc::new(RunFile::new(path.clone()));
        let writer = DirectFile::create(&path)?;
        reader.open()?;
        Ok(Self { reader, writer, length: 0 })
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    /// Appends whole, aligned pages.
    pub fn append(&mut self, pages: &[u8]) -> io::Result<()> {
        self.writer.write(self.length, pages)?;
        self.length += pages.len() as u64;
        Ok(())
    }

    pub fn stretch(&self, bytes: Range<u64>) -> Stretch {
        assert!(bytes.end <= self.length, "only bytes that have been written can be read");
        Stretch::new(Data::File(self.reader.clone(), 0), bytes)
    }
}

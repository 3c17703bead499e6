//! Keeps rows that are computed in the client in a temporary file, so that the same rows can be exported and printed.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use tempfile::NamedTempFile;
use tidewater_client::Result;
use tidewater_types::Failure;

pub(super) struct RowSpool(NamedTempFile);

impl RowSpool {
    /// The iterator is driven on a blocking thread.
    pub async fn write(
        schema: SchemaRef,
        batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
    ) -> Result<Self> {
        let writing = tokio::task::spawn_blocking(move || {
            let file = NamedTempFile::new().map_err(failed)?;
            let mut writer = StreamWriter::try_new(file.as_file(), &schema).map_err(failed)?;
            for batch in batches {
                writer.write(&batch?).map_err(failed)?;
            }
            writer.finish().map_err(failed)?;
            Ok(Self(file))
        });
        writing.await.map_err(failed)?
    }

    pub fn batches(&self) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
        let reader =
            StreamReader::try_new_buffered(self.0.reopen().map_err(failed)?, None).map_err(failed)?;
        Ok(reader.map(|batch| Ok(batch.map_err(failed)?)))
    }
}

fn failed(error: impl std::fmt::Display) -> Failure {
    Failure::data(format!("the rows cannot be kept in {}: {error}", std::env::temp_dir().display()))
}

//! Exports a table or a job's result as Parquet files. Readers see all of the files or none.

mod folder;
mod s3;

use std::fs::File;
use std::io::Write;
use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::{FileOpener, ResultWriter};
use tidewater_s3::S3Url;
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::{ByteCount, InputFile, StoredFile};

use self::folder::LocalFolder;
use self::s3::{PartFile, S3Folder};
use crate::{Error, Result, TableSnapshot, run_blocking};

const MAX_CONCURRENT_FILES: usize = 8;
const WRITER_MEMORY: usize = 1 << 20;

/// A folder on this machine or in S3 that was available for output when it was checked.
#[derive(Clone, Debug)]
pub struct OutputLocation(Storage);

#[derive(Clone, Debug)]
enum Storage {
    Folder(LocalFolder),
    S3(S3Folder),
}

impl OutputLocation {
    /// Checks that the folder is available. `owner` describes what will be written, such as "job 7". In S3,
    /// the same owner may return to a folder that it has started or finished.
    pub async fn check(given: &Path, owner: String) -> Result<Self> {
        Ok(Self(match S3Url::parse(&given.to_string_lossy())? {
            Some(url) => Storage::S3(run_blocking(move || Ok(S3Folder::check(url, owner)?)).await?),
            None => Storage::Folder(LocalFolder::check(given)?),
        }))
    }

    /// Records which request the owner's job serves. If the job `is_new`, this refuses a folder in S3 that a
    /// different request started under the same request id, on another cluster or before this one forgot the
    /// id.
    pub fn bind_to_request(&mut self, fingerprint: RequestFingerprint, is_new: bool) -> Result<()> {
        match &mut self.0 {
            Storage::S3(export) => Ok(export.bind_to_request(fingerprint, is_new)?),
            Storage::Folder(_) => Ok(()),
        }
    }

    /// Returns whether the owner has already written all of the output.
    pub fn is_complete(&self) -> bool {
        matches!(&self.0, Storage::S3(export) if export.is_complete)
    }
}

impl TableSnapshot {
    /// Writes the files into `output`, and calls `fetched` with the size of each.
    pub async fn export(&self, output: &OutputLocation, fetched: impl Fn(ByteCount)) -> Result<()> {
        match &output.0 {
            Storage::Folder(folder) => self.export_to_folder(folder, &fetched).await,
            Storage::S3(export) => self.export_to_s3(export, &fetched).await,
        }
    }

    async fn export_to_folder(&self, folder: &LocalFolder, fetched: &impl Fn(ByteCount)) -> Result<()> {
        let staged = folder.stage()?;
        if self.manifest().files.is_empty() {
            let (path, bytes) = (staged.file(0), self.empty_file()?);
            let written =
                File::create(&path).and_then(|mut file| file.write_all(&bytes).and(file.sync_all()));
            written.map_err(|error| Error::local(&path, error))?;
        }
        let download = async |index, stored: &StoredFile| {
            let path = staged.file(index);
            let file = File::create(&path).map_err(|error| Error::local(&path, error))?;
            self.client.remote.download(stored, &file).await?;
            run_blocking(move || file.sync_all().map_err(|error| Error::local(&path, error))).await
        };
        self.copy_files(download, fetched).await?;
        staged.publish()
    }

    async fn export_to_s3(&self, export: &S3Folder, fetched: &impl Fn(ByteCount)) -> Result<()> {
        let empty = self.manifest().files.is_empty().then(|| self.empty_file()).transpose()?;
        let stored = self.manifest().files.iter().enumerate().map(|(index, file)| PartFile::of(index, file));
        let parts: Vec<PartFile> =
            stored.chain(empty.as_ref().map(|bytes| PartFile::empty(bytes.len()))).collect();
        let (folder, wanted) = (export.clone(), parts.clone());
        let sent = run_blocking(move || {
            let sent = folder.begin(&wanted)?;
            if let Some(bytes) = empty.filter(|_| sent.is_empty()) {
                folder.send(&wanted[0], |_, _| Ok(bytes.clone()))?;
            }
            Ok(sent)
        });
        let (sent, files) = (sent.await?, self.source().files);
        let upload = async |index: usize, _: &StoredFile| {
            if sent.binary_search(&parts[index]).is_ok() {
                return Ok(());
            }
            let (export, part, file) = (export.clone(), parts[index].clone(), files[index].clone());
            let remote = self.client.file_opener();
            run_blocking(move || export.send(&part, |offset, count| read(&*remote, &file, offset, count)))
                .await
        };
        self.copy_files(upload, fetched).await?;
        let export = export.clone();
        run_blocking(move || export.commit(&parts)).await
    }

    async fn copy_files(
        &self,
        copy: impl AsyncFn(usize, &StoredFile) -> Result<()>,
        fetched: &impl Fn(ByteCount),
    ) -> Result<()> {
        let (files, copy) = (stream::iter(self.manifest().files.iter().enumerate()).map(Ok), &copy);
        let copies = files.try_for_each_concurrent(MAX_CONCURRENT_FILES, |(index, file)| async move {
            copy(index, file).await.map(|()| fetched(file.size))
        });
        self.lease.guard(copies).await
    }

    /// Encodes a Parquet file with no rows. Readers reject a folder with no files, and need a file to learn
    /// the columns.
    fn empty_file(&self) -> Result<Vec<u8>> {
        Ok(ResultWriter::new(Vec::new(), self.schema(), WRITER_MEMORY)?.finish()?)
    }
}

fn read(open: &dyn FileOpener, file: &InputFile, offset: u64, count: usize) -> Result<Vec<u8>> {
    let bytes = offset..offset + count as u64;
    let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&bytes));
    let place = open.open(file)?.read(bytes, &mut buffer)?;
    Ok(buffer[place].to_vec())
}

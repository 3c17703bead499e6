//! Escapes `%` in the URLs that the kernel's default engine lists.
//!
//! That engine puts a listed path into a URL as it is, and decodes the URL when it reads the file. So it would read the log
//! of the table `a%20b` from the folder `a b`.

use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::{FileMeta, FileSlice, KernelResult, KernelResultIteratorStatic, StorageHandler};
use url::Url;

pub(super) struct EscapingStorage(pub Arc<dyn StorageHandler>);

impl StorageHandler for EscapingStorage {
    /// Each file's URL gets its folders from the URL that was listed, which is escaped.
    fn list_from(&self, path: &Url) -> KernelResult<KernelResultIteratorStatic<FileMeta>> {
        let folder = path.join(".")?;
        let depth = folder.path().matches('/').count();
        let repair = move |file: KernelResult<FileMeta>| {
            let mut file = file?;
            let relative = file.location.path().splitn(depth + 1, '/').last().unwrap_or_default();
            file.location.set_path(&format!("{}{relative}", folder.path()));
            Ok(file)
        };
        Ok(Box::new(self.0.list_from(path)?.map(repair)))
    }

    fn read_files(&self, files: Vec<FileSlice>) -> KernelResult<KernelResultIteratorStatic<Bytes>> {
        self.0.read_files(files)
    }

    fn copy_atomic(&self, from: &Url, to: &Url) -> KernelResult<()> {
        self.0.copy_atomic(from, to)
    }

    fn put(&self, path: &Url, data: Bytes, overwrite: bool) -> KernelResult<()> {
        self.0.put(path, data, overwrite)
    }

    fn head(&self, path: &Url) -> KernelResult<FileMeta> {
        self.0.head(path)
    }

    fn delete(&self, path: &Url) -> KernelResult<()> {
        self.0.delete(path)
    }
}

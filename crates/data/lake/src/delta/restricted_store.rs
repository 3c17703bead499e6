//! Keeps the kernel within `--allow-path`. It reads a table's log, checkpoints and deletion vectors through an
//! [`ObjectStore`], and both a link and a path in the log can lead anywhere.

use std::fmt;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tidewater_datasource::AllowedPaths;
use tidewater_s3::S3Url;
use tidewater_types::Failure;

const NAME: &str = "restricted";

/// The allowed part of a store. Its only write is a put, which is all that a commit needs.
#[derive(Debug)]
pub(super) struct RestrictedStore {
    inner: Arc<dyn ObjectStore>,
    /// The URL of the bucket with a final slash, or `None` for the local file system.
    bucket: Option<String>,
    allowed: AllowedPaths,
}

impl RestrictedStore {
    /// `s3` is the table's location, if it is in S3.
    pub fn wrap(
        inner: Arc<dyn ObjectStore>,
        s3: Option<&S3Url>,
        allowed: &AllowedPaths,
    ) -> Arc<dyn ObjectStore> {
        if allowed.is_unrestricted() {
            return inner;
        }
        let bucket = s3.and_then(|url| Some(url.to_string().strip_suffix(url.key())?.into()));
        Arc::new(Self { inner, bucket, allowed: allowed.clone() })
    }

    fn locate(&self, path: &Path) -> String {
        format!("{}{path}", self.bucket.as_deref().unwrap_or("/"))
    }

    fn check(&self, path: Option<&Path>) -> Result<()> {
        self.allowed.check(self.locate(path.unwrap_or(&Path::default()))).map_err(refused)
    }

    /// Reads through the descriptor that was checked, in case a link changes meanwhile.
    async fn get_local(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let location = self.locate(path);
        let opened = self.allowed.with_path(location.as_ref(), |path| File::open(path)).map_err(refused)?;
        let file = opened.map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => Error::NotFound { path: location, source: error.into() },
            _ => Error::Generic { store: NAME, source: format!("cannot read {location}: {error}").into() },
        })?;
        let descriptor = Path::from(format!("proc/self/fd/{}", file.as_raw_fd()));
        let mut result = self.inner.get_opts(&descriptor, options).await?;
        result.meta.location = path.clone();
        Ok(result)
    }

    /// Writes through the descriptor of the folder that was checked.
    async fn put_local(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let location = self.locate(path);
        let (folder, name) = location.rsplit_once('/').expect("the path is absolute");
        let failed = |why: &dyn fmt::Display| Error::Generic {
            store: NAME,
            source: format!("cannot write in {folder}: {why}").into(),
        };
        fs::create_dir_all(folder).map_err(|error| failed(&error))?;
        let opened = self.allowed.open_folder(folder.as_ref());
        let (handle, _) = opened.ok_or_else(|| failed(&"it is not under --allow-path"))?;
        let descriptor = Path::from(format!("proc/self/fd/{}/{name}", handle.as_raw_fd()));
        self.inner.put_opts(&descriptor, payload, options).await
    }
}

#[async_trait]
impl ObjectStore for RestrictedStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if self.bucket.is_none() {
            return self.get_local(path, options).await;
        }
        self.check(Some(path))?;
        self.inner.get_opts(path, options).await
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.check(prefix).map_or_else(failed_stream, |()| self.inner.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.check(prefix).map_or_else(failed_stream, |()| self.inner.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.check(prefix)?;
        self.inner.list_with_delimiter(prefix).await
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.check(Some(path))?;
        match self.bucket {
            Some(_) => self.inner.put_opts(path, payload, options).await,
            None => self.put_local(path, payload, options).await,
        }
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported())
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unsupported())
    }

    fn delete_stream(&self, _: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        failed_stream(unsupported())
    }
}

impl fmt::Display for RestrictedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

fn refused(failure: Failure) -> Error {
    Error::Generic { store: NAME, source: failure.into() }
}

fn unsupported() -> Error {
    Error::NotImplemented { operation: "any write but a put".into(), implementer: NAME.into() }
}

fn failed_stream<T: Send + 'static>(error: Error) -> BoxStream<'static, Result<T>> {
    stream::iter([Err(error)]).boxed()
}

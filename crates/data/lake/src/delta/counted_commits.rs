//! Notices a commit that has lost its last lines. What is left of it is valid, and would be read as all of it.
//!
//! Each commit of ours records its number of lines in its `commitInfo`, which is its first line and may have any key. `deltalake`
//! counts the files of a write there, and Spark counts those of each version in a file beside the commit.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use delta_kernel::Snapshot;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use serde_json::Value;
use tidewater_types::Failure;

use super::sorted_listing::sorted_after;

const LINES: &str = "tidewaterLines";

/// A store that adds the number to each commit that is put, and checks it in each that is read.
#[derive(Debug)]
pub(super) struct CountedCommits {
    pub inner: Arc<dyn ObjectStore>,
    /// The kernel sorts a local listing itself.
    pub is_in_s3: bool,
}

fn commit_version(path: &Path) -> Option<u64> {
    let (folder, name) = path.as_ref().strip_suffix(".json")?.rsplit_once('/')?;
    name.parse().ok().filter(|_| folder.ends_with(super::LOG_FOLDER))
}

fn lines_of(commit: &[u8]) -> impl Iterator<Item = &[u8]> {
    commit.split(|&byte| byte == b'\n').filter(|line| !line.is_empty())
}

fn with_count(commit: &[u8]) -> Option<Vec<u8>> {
    let first = lines_of(commit).next()?;
    let mut action: Value = serde_json::from_slice(first).ok()?;
    action.get_mut("commitInfo")?.as_object_mut()?.insert(LINES.into(), lines_of(commit).count().into());
    Some([action.to_string().as_bytes(), &commit[first.len()..]].concat())
}

/// Returns the number of lines that a commit has at least, and the key that says so.
fn fewest_lines(info: &Value) -> Option<(u64, &'static str)> {
    const METRICS: &str = "operationMetrics";
    let of_plain_write = || {
        let is_plain = info["operation"] == "WRITE" && info["operationParameters"]["predicate"].is_null();
        let count = |key: &str| info[METRICS][key].as_u64().filter(|_| is_plain);
        Some((
            count("num_added_files")?.saturating_add(count("num_removed_files")?).saturating_add(1),
            METRICS,
        ))
    };
    info[LINES].as_u64().map(|it| (it, LINES)).or_else(of_plain_write)
}

/// Compares the number of files that the log gives a version with that in its checksum file, if it has one.
pub(super) fn check_totals(snapshot: &Snapshot, files: usize) -> Result<(), String> {
    match snapshot.get_file_stats_if_present().map(|it| it.num_files()) {
        Some(counted) if counted != files as i64 => Err(format!(
            "its log has {files} files, but {:020}.crc counts {counted}, so a commit may have lost lines. Restore the log, or delete \
             its .crc files to go on",
            snapshot.version()
        )),
        _ => Ok(()),
    }
}

pub(super) fn check_count(commit: &[u8], version: u64) -> Result<(), Failure> {
    let first = lines_of(commit).next().and_then(|line| serde_json::from_slice::<Value>(line).ok());
    let found = lines_of(commit).count() as u64;
    match first.and_then(|action| fewest_lines(&action["commitInfo"])) {
        Some((written, key)) if found < written => Err(Failure::data(format!(
            "the file of commit {version} has only {found} of its {written} lines. Restore it, or take {key} out of its \
             first line to go on without the others"
        ))),
        _ => Ok(()),
    }
}

fn failed(failure: Failure) -> Error {
    Error::Generic { store: "log", source: failure.into() }
}

#[async_trait]
impl ObjectStore for CountedCommits {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let version = commit_version(path).filter(|_| options.range.is_none() && !options.head);
        let mut result = self.inner.get_opts(path, options).await?;
        let Some(version) = version else { return Ok(result) };
        let payload =
            std::mem::replace(&mut result.payload, GetResultPayload::Stream(stream::empty().boxed()));
        let (meta, range) = (result.meta.clone(), result.range.clone());
        let commit = GetResult {
            payload,
            meta,
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        };
        let commit = commit.bytes().await?;
        check_count(&commit, version).map_err(failed)?;
        result.payload = GetResultPayload::Stream(stream::iter([Ok(commit)]).boxed());
        Ok(result)
    }

    async fn put_opts(&self, path: &Path, mut payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if commit_version(path).is_some() {
            let counted = with_count(&Bytes::from(payload));
            payload = counted.ok_or_else(|| failed(Failure::internal("a commit has no commitInfo")))?.into();
        }
        self.inner.put_opts(path, payload, options).await
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        if self.is_in_s3 {
            sorted_after(self.inner.list(prefix), prefix.cloned().unwrap_or_default(), offset.clone())
        } else {
            self.inner.list_with_offset(prefix, offset)
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.inner.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.inner.copy_opts(from, to, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(paths)
    }
}

impl fmt::Display for CountedCommits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[test]
fn a_commit_is_refused_without_any_of_its_later_lines() {
    let plain = b"{\"commitInfo\":{\"timestamp\":1}}\n{\"txn\":{}}\n{\"add\":{}}\n";
    let counted = with_count(plain).unwrap();
    let lines = Vec::from_iter(counted.split_inclusive(|&byte| byte == b'\n'));
    assert_eq!([1, 2, 3].map(|kept| check_count(&lines[..kept].concat(), 0).is_ok()), [false, false, true]);
    assert!(check_count(plain, 0).is_ok());
}

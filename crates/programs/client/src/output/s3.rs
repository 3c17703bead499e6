//! Output to S3, which cannot rename a folder atomically.
//!
//! Readers follow Hadoop's convention: **a folder is complete once it has `_SUCCESS`**. An export has three
//! steps:
//!
//! 1. Create `_STARTED` unless it exists. It names the folder's only owner. For a job with a request id, a
//!    second line identifies the request, because a request id can be reused.
//! 2. Delete any files that this owner left of another result, and upload the files that are missing.
//! 3. Check that the folder holds exactly the result's files, and create `_SUCCESS`, which lists them.
//!
//! A file's name includes the id of its contents, so every step is idempotent. An owner that was killed at
//! any point starts again from the first step.

use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::{STARTED_MARKER, SUCCESS_MARKER};
use tidewater_s3::{ListedObject, S3ErrorKind, S3Url};
use tidewater_types::{Failure, FailureKind, FileId, StoredFile};

use crate::fingerprint::request_digests;
use crate::{Error, Result};

const PART_PREFIX: &str = "part-";

/// A folder that was empty, or belonged to its owner, when it was checked. Every method blocks.
#[derive(Clone, Debug)]
pub(super) struct S3Folder {
    folder: S3Url,
    owner: String,
    /// Whether the owner had already finished an export here.
    pub is_complete: bool,
    /// What `_STARTED` held when the folder was checked.
    started: Option<String>,
    /// Identifies the request, if the owner is a job with a request id.
    request: Option<[String; 2]>,
    /// True unless a cluster has confirmed that the owner's earlier attempts were for the same request.
    is_new_job: bool,
}

/// One file of an export.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PartFile {
    name: String,
    size: u64,
}

impl PartFile {
    /// Names a file. The names sort in the order of `index`, which is the order of the rows.
    pub fn of(index: usize, file: &StoredFile) -> Self {
        Self { name: format!("{PART_PREFIX}{index:06}-{}.parquet", file.id), size: file.size.0 }
    }

    /// Names the only file of a result that has no rows.
    pub fn empty(size: usize) -> Self {
        Self { name: format!("{PART_PREFIX}000000.parquet"), size: size as u64 }
    }

    /// Spark's files start with `part-` too, so the whole name is compared with those that an export writes.
    fn has_export_name(&self) -> bool {
        let stem = self.name.strip_prefix(PART_PREFIX).and_then(|name| name.strip_suffix(".parquet"));
        let is_index = |text: &str| text.len() >= 6 && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_id = |text: &str| text.parse::<FileId>().is_ok_and(|id| id.to_string() == text);
        let has_index_and_id = stem
            .and_then(|stem| stem.split_once('-'))
            .is_some_and(|(index, id)| is_index(index) && is_id(id));
        has_index_and_id || self.name == Self::empty(0).name
    }
}

impl S3Folder {
    /// Checks the folder without writing to it, so that a job that fails leaves nothing.
    pub fn check(folder: S3Url, owner: String) -> Result<Self, Failure> {
        let mut export =
            Self { folder, owner, is_complete: false, started: None, request: None, is_new_job: false };
        let existing = export.list().map_err(tidewater_s3::S3Error::into_client_failure)?;
        let has = |name| existing.iter().any(|part| part.name == name);
        export.is_complete = has(SUCCESS_MARKER);
        if has(STARTED_MARKER) {
            let owner = export
                .folder
                .join(STARTED_MARKER)
                .read_text()
                .map_err(tidewater_s3::S3Error::into_client_failure)?;
            export.check_owner(&owner)?;
            export.started = Some(owner);
        } else if !existing.is_empty() {
            return Err(export.refuse("is not empty"));
        }
        Ok(export)
    }

    /// See [`super::OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, fingerprint: RequestFingerprint, is_new: bool) -> Result<(), Failure> {
        self.request = Some(request_digests(fingerprint));
        self.is_new_job = is_new;
        self.started.as_ref().map_or(Ok(()), |started| self.check_owner(started))
    }

    /// Claims the folder, and returns those of `parts` that it already holds.
    pub fn begin(&self, parts: &[PartFile]) -> Result<Vec<PartFile>> {
        // The first check was before the job ran, and another program may have written here since.
        Self::check(self.folder.clone(), self.owner.clone())?;
        let request = self.request.as_ref().map(|marks| format!("request {}\n", marks.join(" ")));
        let started = format!("{}\n{}", self.owner, request.unwrap_or_default());
        self.check_owner(&self.folder.join(STARTED_MARKER).create(&started)?)?;
        let existing = self.list()?;
        if existing.iter().any(|part| part.name == SUCCESS_MARKER) {
            return Ok(parts.to_vec());
        }
        let (sent, others): (Vec<_>, Vec<_>) =
            existing.into_iter().partition(|part| parts.binary_search(part).is_ok());
        for stale in others.iter().filter(|part| part.has_export_name()) {
            self.folder.join(&stale.name).delete()?;
        }
        Ok(sent)
    }

    /// Uploads a file. `source` returns the requested number of bytes from an offset.
    pub fn send(&self, part: &PartFile, source: impl Fn(u64, usize) -> Result<Vec<u8>>) -> Result<()> {
        self.folder.join(&part.name).upload(part.size, source)
    }

    pub fn commit(&self, parts: &[PartFile]) -> Result<()> {
        let mut existing = self.list()?;
        if existing.iter().any(|part| part.name == SUCCESS_MARKER) {
            return Ok(());
        }
        existing.retain(|part| part.name != STARTED_MARKER);
        if existing != parts {
            return Err(self.refuse("was changed by someone else while it was being written").into());
        }
        let names: String = parts.iter().map(|part| format!("{}\n", part.name)).collect();
        Ok(self.folder.join(SUCCESS_MARKER).create(&names).map(drop)?)
    }

    /// Lists the files in order, without the empty object that some tools create for the folder itself.
    fn list(&self) -> tidewater_s3::Result<Vec<PartFile>> {
        let part = |listed: ListedObject| {
            let name = listed.url.key().strip_prefix(self.folder.key())?.trim_start_matches('/');
            (!name.is_empty()).then(|| PartFile { name: name.into(), size: listed.size })
        };
        let mut parts: Vec<PartFile> = self.folder.list()?.into_iter().filter_map(part).collect();
        parts.sort();
        Ok(parts)
    }

    fn check_owner(&self, started: &str) -> Result<(), Failure> {
        let (owner, request) = started.split_once("\nrequest ").unwrap_or((started, ""));
        let is_marked = |mark: &String| request.contains(mark.as_str());
        let is_same_request = !self.is_new_job || self.request.iter().flatten().any(is_marked);
        match owner.trim_end() {
            found if found == self.owner && is_same_request => Ok(()),
            found if found == self.owner => {
                Err(self.refuse("holds the output of a different request that had the same request id"))
            }
            found => {
                let state = if self.is_complete { "" } else { "unfinished " };
                Err(self.refuse(&format!("is not empty, as it holds the {state}output of {found:.100}")))
            }
        }
    }

    fn refuse(&self, why: &str) -> Failure {
        Failure::invalid(format!("the output folder {} {why}: remove it, or choose another", self.folder))
    }
}

impl From<tidewater_s3::S3Error> for Error {
    fn from(error: tidewater_s3::S3Error) -> Self {
        let kind =
            if error.kind == S3ErrorKind::Unavailable { FailureKind::Faults } else { FailureKind::Data };
        Failure::new(kind, error.to_string()).into()
    }
}

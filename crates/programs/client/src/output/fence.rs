//! Keeps the attempts of one request from mixing their results in a folder in S3.
//!
//! Two attempts can have different files, if each ran the job itself or the statement ends in the client. Everything that
//! an attempt makes visible, even `_SUCCESS`, is a multipart upload, and it records each upload in `_STARTED` before it
//! completes it. An attempt with another result aborts those uploads, and takes the record over with a conditional write.
//! The earlier attempt can then neither complete an upload nor record a new one.
//!
//! ```text
//! job ID
//! request DIGEST DIGEST
//! result HASH          the hash of the paths of the current result
//! superseded HASH      an earlier result. A slow attempt may still be deleting its files, so it can never come back
//! upload ID PATH       an upload of the current result
//! ```

use std::collections::BTreeSet;

use tidewater_datasource::STARTED_MARKER;
use tidewater_s3::S3Url;
use tidewater_types::{Failure, FailureKind};
use xxhash_rust::xxh3::xxh3_64;

use super::s3::for_each_concurrently;
use crate::{Error, Result};

/// A conflict means that another attempt has made progress, and each writes the record only twice.
const MAX_CONFLICTS: usize = 100;

/// The id of a multipart upload, and its path in the folder.
pub(super) type Upload = (String, String);

pub(super) struct Fence<'a> {
    folder: &'a S3Url,
    /// The first two lines of the record, for one that has no line for the request yet.
    header: String,
    result: String,
}

#[derive(Default)]
struct Record {
    header: String,
    result: Option<String>,
    superseded: BTreeSet<String>,
    uploads: BTreeSet<Upload>,
}

impl<'a> Fence<'a> {
    /// `paths` lists the files of this attempt's result.
    pub fn new(folder: &'a S3Url, header: String, paths: &str) -> Self {
        Self { folder, header, result: format!("{:016x}", xxh3_64(paths.as_bytes())) }
    }

    /// Makes this attempt's result the current one, and records its uploads.
    pub fn take_over(&self, uploads: &[Upload]) -> Result<()> {
        self.update(uploads, |record| {
            if record.superseded.contains(&self.result) {
                return Err(self.overtaken());
            }
            if let Some(earlier) = record.result.replace(self.result.clone()).filter(|it| *it != self.result)
            {
                let uploads = Vec::from_iter(std::mem::take(&mut record.uploads));
                for_each_concurrently(&uploads, |(id, path)| {
                    Ok(self.folder.join_path(path)?.end_upload(id)?)
                })?;
                record.superseded.insert(earlier);
            }
            Ok(())
        })
    }

    /// Records a further upload, unless the attempt has been overtaken.
    pub fn add(&self, upload: Upload) -> Result<()> {
        self.update(&[upload], |record| self.check_record(record))
    }

    /// Fails if the attempt has been overtaken. Otherwise, nothing that it has listed so far is a later attempt's.
    pub fn check(&self) -> Result<()> {
        self.check_record(&self.read()?.0)
    }

    fn check_record(&self, record: &Record) -> Result<()> {
        if record.result.as_ref() == Some(&self.result) { Ok(()) } else { Err(self.overtaken()) }
    }

    fn update(&self, uploads: &[Upload], change: impl Fn(&mut Record) -> Result<()>) -> Result<()> {
        for _ in 0..MAX_CONFLICTS {
            let (mut record, etag) = self.read()?;
            change(&mut record)?;
            record.uploads.extend(uploads.iter().cloned());
            if self.folder.join(STARTED_MARKER).replace(&record.text(), &etag)? {
                return Ok(());
            }
        }
        Err(Failure::new(FailureKind::Faults, format!("other attempts keep changing {}", self.folder)).into())
    }

    fn read(&self) -> Result<(Record, String)> {
        let (text, etag) = self.folder.join(STARTED_MARKER).read_version()?;
        let mut lines = text.lines();
        let owner = lines.next().unwrap_or_default();
        if self.header.lines().next() != Some(owner) {
            return Err(Failure::invalid(format!("{} now belongs to {owner:.100}", self.folder)).into());
        }
        let mut record = Record { header: self.header.clone(), ..Record::default() };
        for (key, value) in lines.filter_map(|line| line.split_once(' ')) {
            match key {
                "request" => record.header = format!("{owner}\nrequest {value}\n"),
                "result" => record.result = Some(value.into()),
                "superseded" => _ = record.superseded.insert(value.into()),
                "upload" => {
                    record.uploads.extend(value.split_once(' ').map(|(id, path)| (id.into(), path.into())))
                }
                _ => {}
            }
        }
        Ok((record, etag))
    }

    fn overtaken(&self) -> Error {
        let message = format!(
            "another attempt at this request has taken {} over, with a result of its own. If that one has ended, \
             remove the folder",
            self.folder
        );
        Failure::new(FailureKind::Faults, message).into()
    }
}

impl Record {
    fn text(&self) -> String {
        let result = self.result.iter().map(|hash| format!("result {hash}\n"));
        let superseded = self.superseded.iter().map(|hash| format!("superseded {hash}\n"));
        let uploads = self.uploads.iter().map(|(id, path)| format!("upload {id} {path}\n"));
        [self.header.clone()].into_iter().chain(result).chain(superseded).chain(uploads).collect()
    }
}

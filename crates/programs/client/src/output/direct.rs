//! The client's side of a [`DirectOutput`], whose files the job's own tasks stage.
//!
//! The job's staging area is part of its result, and like a stored result it is shared by all the clients that deliver it. None
//! of them changes it before the output is published: each links the files into a staging folder of its own, or completes
//! the same uploads.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow::datatypes::Schema;
use tidewater_datasource::{FileOpener, decode_schema, encode_schema, prefetch_files};
use tidewater_export::{DirectOutput, Listing, MAX_LISTING_SIZE, StagedData, StagedFile, StagingArea};
use tidewater_s3::S3Url;
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::{Failure, InputFile, TaskError};

use super::files::FileOutput;
use super::origin::{with_records_of, without_records};
use super::s3::for_each_concurrently;
use super::staging::{self, StagingFolder};
use super::tasks::OutputLayout;
use super::{OutputLocation, Storage, checksums};
use crate::{Error, PreparedJob, Result, run_blocking};

/// The description has two more copies of the schema, which must not make a plan too large.
const MAX_SCHEMA_BYTES: usize = 24 << 10;

/// The staging area that this client has made for a job.
pub struct JobStaging {
    output: DirectOutput,
    folder: Option<StagingFolder>,
    /// The folders above it that were created for it, from the innermost on.
    new_parents: Vec<PathBuf>,
}

impl OutputLocation {
    /// Makes the job stage its result here, if that suits it. The result can then only be exported, and only once.
    /// `is_private` says that no other client can come for it.
    pub async fn stage_directly(
        &self,
        job: &mut PreparedJob,
        is_private: bool,
    ) -> Result<Option<JobStaging>> {
        if self.is_complete() {
            return Ok(None);
        }
        let place = match &self.storage {
            Storage::Files(FileOutput::Folder(folder)) => folder.path().into(),
            Storage::Files(FileOutput::S3(folder)) => folder.url().to_string().into(),
            Storage::Delta(table) => table.new_data_folder(),
        };
        let layout_of = |schema: &Schema| self.with_time_zones(&self.layout(schema)?, schema);
        let staging = JobStaging::create(job, place, layout_of, is_private).await?;
        job.plan.destination.is_direct = staging.is_some();
        Ok(staging)
    }
}

impl JobStaging {
    /// Makes the job stage its result for the folder `place`, if that suits it.
    pub(super) async fn create(
        job: &mut PreparedJob,
        place: PathBuf,
        layout_of: impl FnOnce(&Schema) -> Result<OutputLayout, Failure>,
        is_private: bool,
    ) -> Result<Option<Self>> {
        let encoded = &job.plan.result_schema;
        let Some(task_size) = job.direct_task_size else { return Ok(None) };
        if without_records(encoded).len() > MAX_SCHEMA_BYTES {
            return Ok(None);
        }
        let mut schema = decode_schema(encoded)?.as_ref().clone();
        let rewrite = layout_of(&schema)?.rewrite_of(&schema);
        let creating = run_blocking(move || {
            let tag = rand::random();
            let (staging, folder, new_parents) = match S3Url::parse(&place.to_string_lossy())? {
                Some(url) => {
                    let name = DirectOutput::first_name(tag);
                    let upload = url.join(&name.to_string()).start_upload()?.leave_open();
                    (StagingArea::UnclaimedS3 { url: url.to_string(), name, upload }, None, Vec::new())
                }
                None => {
                    let missing = place.ancestors().skip(1).take_while(|it| !it.exists());
                    let new_parents = missing.map(PathBuf::from).collect();
                    let folder =
                        StagingFolder::for_job(&place, is_private).map_err(|it| Error::local(&place, it))?;
                    (StagingArea::Folder(folder.path().into()), Some(folder), new_parents)
                }
            };
            Ok::<_, Error>(JobStaging {
                output: DirectOutput { tag, task_size, rewrite, staging },
                folder,
                new_parents,
            })
        });
        // The storage may work again by the time of the export, which reports it otherwise.
        let Ok(staging) = creating.await else { return Ok(None) };
        staging.output.add_to(&mut schema);
        job.plan.result_schema = with_records_of(&encode_schema(&schema), encoded);
        Ok(Some(staging))
    }

    /// Leaves the staged files for a later client to publish.
    pub fn keep(self) {
        self.folder.into_iter().for_each(StagingFolder::keep);
    }

    /// Removes whatever has not been published.
    pub async fn discard(self) -> Result<()> {
        run_blocking(move || {
            discard(&self.output);
            drop(self.folder);
            _ = self.new_parents.iter().try_for_each(fs::remove_dir);
            Ok(())
        })
        .await
    }
}

/// Removes what has been staged and not published. This blocks, and ignores errors.
pub(super) fn discard(output: &DirectOutput) {
    match &output.staging {
        StagingArea::Folder(path) => staging::remove_for_job(path),
        StagingArea::UnclaimedS3 { url, name, upload } if let Ok(Some(folder)) = S3Url::parse(url) => {
            // A client that writes a Delta table need not be allowed to list uploads.
            let mut uploads = folder.list_uploads().unwrap_or_default();
            uploads.retain(|(url, id)| id != upload && DirectOutput::is_tagged(url.name(), output.tag));
            uploads.push((folder.join(&name.to_string()), upload.clone()));
            _ = for_each_concurrently(&uploads, |(url, id)| {
                url.abort_upload(id);
                Ok(())
            });
        }
        _ => {}
    }
}

/// The URL of the folder that a job's uploads go to.
pub(super) fn s3_folder(output: &DirectOutput) -> Option<&str> {
    if let StagingArea::UnclaimedS3 { url, .. } = &output.staging { Some(url) } else { None }
}

/// Returns for each file of a result what it lists, or `None` if it has rows. This blocks.
pub(super) fn read_listings(
    files: &[InputFile],
    open: Arc<dyn FileOpener>,
) -> Result<Vec<Option<Listing>>, TaskError> {
    let is_small = |file: &InputFile| file.size <= MAX_LISTING_SIZE;
    let open = prefetch_files(&Vec::from_iter(files.iter().filter(|it| is_small(it)).cloned()), open);
    let read = |file: &InputFile| {
        let all = 0..file.size.0;
        let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&all));
        let filled = open.open(file)?.read(all, &mut buffer)?;
        Ok(Listing::decode(&buffer[filled])?)
    };
    files.iter().map(|file| if is_small(file) { read(file) } else { Ok(None) }).collect()
}

/// Gives the staging folder `own` the files that a job has staged in `source`, with their checksums. This blocks.
pub(super) fn link_files(source: &Path, own: &Path, files: &[StagedFile]) -> Result<()> {
    let lost = |error| {
        Failure::data(format!(
            "the job wrote its rows to {}, and they cannot be taken from there ({error}). They are removed once they \
             have been published: run the statement again",
            source.display()
        ))
    };
    let recorded = checksums::recorded(source).map_err(lost)?;
    for_each_concurrently(files, |file| {
        let StagedData::File { attempt } = file.data else { return Ok(()) };
        let checksum = recorded.get(&attempt).map(|&checksum| StagedData::checksum_name(attempt, checksum));
        for name in [StagedData::file_name(attempt)].into_iter().chain(checksum) {
            let (from, to) = (source.join(&name), own.join(&name));
            // Some file systems have no links, and Linux may refuse a link to another user's file.
            fs::hard_link(&from, &to)
                .or_else(|_| fs::copy(&from, &to).and_then(|_| fs::File::open(&to)?.sync_all()))
                .or_else(|error| {
                    if error.kind() == ErrorKind::PermissionDenied {
                        fs::rename(&from, &to)
                    } else {
                        Err(error)
                    }
                })
                .map_err(lost)?;
        }
        Ok(())
    })
}

/// The error for any use of such a result but the export that it was made for.
pub(crate) fn not_stored() -> Failure {
    Failure::invalid(
        "the job wrote its rows straight to its output, and the cluster has no copy. They can only be published there, with \
         the same columns and partitions. Otherwise run the statement again",
    )
}

//! A folder of Parquet files, on a file system or in S3.

use std::path::Path;

use tidewater_datasource::{decode_schema, table_format_above};
use tidewater_export::{DirectOutput, StagedFile, StagingArea};
use tidewater_s3::S3Url;
use tidewater_types::ByteCount;

use super::dispatch::ExportDispatcher;
use super::folder::{LocalFolder, Replaces};
use super::owner::Owner;
use super::permit::{Permit, published_before};
use super::receipts::Receipts;
use super::s3::S3Folder;
use super::staging::StagingFolder;
use super::tasks::{ExportSources, OutputLayout};
use super::{checksums, direct, partitions};
use crate::{Error, Result, run_blocking};

#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "a command has one output")]
pub(super) enum FileOutput {
    Folder(LocalFolder),
    S3(S3Folder),
}

/// An export that has begun, and has published nothing.
#[allow(clippy::large_enum_variant, reason = "a command has one output")]
enum Staging {
    Folder(LocalFolder, StagingFolder),
    S3(S3Folder),
}

impl FileOutput {
    /// See [`LocalFolder::check`]. This blocks.
    pub fn check(path: &Path, owner: Owner, replaces: Replaces) -> Result<Self> {
        let replaces_partitions = replaces == Replaces::Partitions;
        match S3Url::parse(&path.to_string_lossy())? {
            Some(url) if replaces_partitions => {
                Err(partitions::not_atomic(&url, "S3 cannot rename a folder").into())
            }
            Some(url) => S3Folder::check(url, owner).map(Self::S3).map_err(Error::for_now),
            None => LocalFolder::check(path, owner.clone(), replaces).map(Self::Folder).map_err(|failure| {
                let has_swapped = |it: Receipts| it.is_partly_written(&owner) || it.is_complete(&owner);
                if replaces_partitions && Receipts::list(path).is_ok_and(has_swapped) {
                    Error::OutputUnknown(format!(
                        "an earlier attempt with this id has replaced partitions, and {failure}"
                    ))
                } else {
                    failure
                }
            }),
        }
    }

    /// Makes the checks from which the data folder of a Delta commit is exempt, since it is in a table and its name is
    /// never used again. This blocks.
    pub fn checked_as_plain_folder(mut self) -> Result<Self> {
        match &mut self {
            Self::Folder(folder) if !folder.is_complete() => {
                partitions::check_not_table_format([folder.path()])?
            }
            Self::S3(folder) if !folder.is_complete => {
                if let Some((root, format)) = table_format_above(folder.url())? {
                    return Err(partitions::belongs_to_table(&root, format).into());
                }
                folder.expect_earlier_owners()?
            }
            _ => {}
        }
        Ok(self)
    }

    /// Fails unless a job's staged files can be published here with this layout.
    fn expect_files_of(&mut self, job: &DirectOutput, layout: &OutputLayout) -> Result<()> {
        let is_reachable = match self {
            Self::Folder(_) => direct::s3_folder(job).is_none(),
            Self::S3(folder) => {
                folder.job_tag = Some(job.tag);
                direct::s3_folder(job) == Some(&folder.url().to_string())
            }
        };
        let has_layout = job.rewrite.partition_columns == layout.partition_columns
            && decode_schema(&job.rewrite.output_schema)?.fields() == layout.schema.fields();
        if is_reachable && has_layout { Ok(()) } else { Err(direct::not_stored().into()) }
    }

    /// Stages the result and publishes it. Returns its files.
    pub async fn write(
        mut self,
        mut result: ExportSources,
        layout: &OutputLayout,
        dispatcher: &ExportDispatcher<'_>,
        progress: &(dyn Fn(ByteCount) + Sync),
        permit: Permit,
    ) -> Result<Vec<StagedFile>> {
        let (job, mut staged) = match &mut result.staged {
            Some((job, files)) => (Some(job.clone()), std::mem::take(files)),
            None => (None, Vec::new()),
        };
        job.iter().try_for_each(|job| self.expect_files_of(job, layout))?;
        let claiming = run_blocking(move || {
            let staging = match self {
                Self::Folder(folder) => folder.stage().map(|staging| Staging::Folder(folder, staging)),
                // In S3, it is `_STARTED` that an earlier attempt has staged.
                Self::S3(folder) if permit.follows_another()? && !folder.is_claimed()? => {
                    Err(published_before(folder.url()))
                }
                Self::S3(folder) => folder.claim().map(|()| Staging::S3(folder)),
            };
            Ok((staging?, permit))
        });
        let (staging, permit) = claiming.await?;
        let area = match &staging {
            Staging::Folder(_, staging) => StagingArea::Folder(staging.path().into()),
            Staging::S3(folder) => StagingArea::S3(folder.url().to_string()),
        };
        if let (Some(StagingArea::Folder(source)), StagingArea::Folder(own)) =
            (job.map(|it| it.staging), area.clone())
        {
            staged =
                run_blocking(move || direct::link_files(&source, &own, &staged).map(|()| staged)).await?;
        }
        let spool = result.spool.take();
        let (mut files, mut outcome) = dispatcher.run(result.into_tasks(layout, &area), progress).await;
        if let (Some(spool), Ok(())) = (spool, &outcome) {
            outcome = run_blocking(move || spool.verify()).await;
        }
        files.append(&mut staged);
        files.sort_by(|one, other| one.path.cmp(&other.path));
        if let (StagingArea::Folder(folder), Ok(())) = (area, &outcome) {
            let files = files.clone();
            run_blocking(move || checksums::verify(&folder, &files)).await?;
        }
        let layout = layout.clone();
        run_blocking(move || {
            match staging {
                // A staging folder is removed when it is dropped.
                Staging::Folder(folder, staging) => {
                    outcome.and_then(|()| folder.prepare(&staging, &files))?;
                    permit.publish(|permit| folder.commit(staging, &files, &layout, permit))?
                }
                Staging::S3(folder) => {
                    outcome.inspect_err(|_| folder.abort(&files))?;
                    permit.publish(|permit| folder.commit(&files, permit))?
                }
            }
            Ok(files)
        })
        .await
    }
}

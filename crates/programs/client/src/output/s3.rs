//! Output to S3, which cannot rename a folder atomically.
//!
//! Readers follow Hadoop's convention: **a folder is complete once it has `_SUCCESS`**. An export has four steps:
//!
//! 1. Create `_STARTED` unless it exists. It names the folder's only owner. For a job with a request id, a second line
//!    identifies the request, because a request id can be reused. Before that, abort the uploads of any earlier owner.
//! 2. Run the tasks, which upload their files without completing the uploads.
//! 3. Delete any files that this owner left of another result, and complete the uploads of the files that are missing.
//! 4. Check that the folder holds exactly the result's files, and create `_SUCCESS`, which lists them.
//!
//! A file's name determines its rows, so every step is idempotent. An owner that was killed at any point starts again
//! from the first step. The attempts of a request may have different results, so a [`Fence`] guards their last two steps.
//!
//! An operator may remove the folder at any moment. Its owner then stops, and marks any file that it has added since as unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_control::protocol::RequestFingerprint;
use tidewater_datasource::{STARTED_MARKER, SUCCESS_MARKER, is_exported_file_name, is_exported_path};
use tidewater_export::{DirectOutput, StagedData, StagedFile};
use tidewater_s3::{ListedObject, S3Error, S3ErrorKind, S3Url};
use tidewater_types::{Failure, FailureKind};

use super::fence::Fence;
use super::owner::{Digests, OutputRequest, Owner, format_digests, parse_digests};
use super::permit::Permit;
use super::upload_notes::UploadNotes;
use crate::{Error, Result};

const MAX_CONCURRENT_REQUESTS: usize = 32;
/// No upload is completed on an older proof that the folder is still its owner's, such as one from before a pause.
const MAX_CLAIM_AGE: Duration = Duration::from_secs(1);
/// The name of an upload that is never completed. No export ends it as an earlier owner's.
const PROBE_NAME: &str = "_PROBE";
/// Allows plain exports to a store that does not list uploads, such as `s3s-fs`, by keeping [`UploadNotes`]. It is off because
/// those are written outside the folder, and go if the bucket is emptied. See journal/bugs/slow-export-to-a-removed-folder.md.
const ALLOW_UNLISTED_VARIABLE: &str = "TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS";

/// A folder that was empty, or belonged to its owner, when it was checked. Every method blocks.
#[derive(Clone, Debug)]
pub(super) struct S3Folder {
    folder: S3Url,
    pub owner: Owner,
    /// Whether the owner had already finished an export here.
    pub is_complete: bool,
    /// What `_STARTED` held when the folder was checked.
    started: Option<String>,
    /// Whether an export may have had this folder before, and may still be running although the folder was removed.
    may_be_reused: bool,
    /// Whether the store may not list the open uploads.
    needs_notes: bool,
    /// The tag of the uploads that the job has made itself. They are the only copy of its rows, so a retry needs them.
    pub job_tag: Option<u32>,
}

impl S3Folder {
    /// Checks the folder without writing to it, so that a job that fails leaves nothing.
    pub fn check(folder: S3Url, owner: Owner) -> Result<Self> {
        let mut this = Self {
            folder,
            owner,
            is_complete: false,
            started: None,
            may_be_reused: false,
            needs_notes: false,
            job_tag: None,
        };
        let existing = this.list().map_err(S3Error::into_client_failure)?;
        this.is_complete = existing.contains(SUCCESS_MARKER);
        if existing.contains(STARTED_MARKER) {
            let started =
                this.folder.join(STARTED_MARKER).read_text().map_err(S3Error::into_client_failure)?;
            this.check_owner(&started)?;
            this.started = Some(started);
        } else if !existing.is_empty() {
            return Err(this.refuse("is not empty").into());
        }
        Ok(this)
    }

    pub fn url(&self) -> &S3Url {
        &self.folder
    }

    /// See [`super::OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        self.owner.bind(request);
        self.started.as_ref().map_or(Ok(()), |started| self.check_owner(started))
    }

    /// See [`super::OutputLocation::bind_to_own_reader`].
    pub fn bind_to_own_reader(&mut self, without_output: RequestFingerprint) -> bool {
        self.owner.set_lasting_digest(without_output);
        let digests = self.started.as_deref().and_then(|started| parse_started(started).1);
        self.is_complete && self.owner.has_lasting_digest(digests, u64::MAX)
    }

    /// Fails if the uploads of an earlier owner could not be found, so that it could still add files.
    pub fn expect_earlier_owners(&mut self) -> Result<()> {
        self.may_be_reused = true;
        self.needs_notes = std::env::var_os(ALLOW_UNLISTED_VARIABLE).is_some_and(|it| it == "true");
        if self.needs_notes {
            return self.list_uploads().map(drop);
        }
        // A store without the listing may answer with an empty one, so only an upload that is known to be open tells.
        let probe = self.folder.join(PROBE_NAME);
        let id = probe.start_upload()?.leave_open();
        let listed = self.list_uploads();
        probe.abort_upload(&id);
        if listed?.iter().any(|(_, listed)| *listed == id) {
            return Ok(());
        }
        Err(Failure::invalid(format!(
            "the store of {} does not list a folder's open uploads, so an earlier export that was killed could still \
             add a file there. Write a Delta table with --output-format delta. Or, if this client may write to the \
             bucket's .tidewater-uploads, set {ALLOW_UNLISTED_VARIABLE}=true",
            self.folder
        ))
        .into())
    }

    fn list_uploads(&self) -> Result<Vec<(S3Url, String)>> {
        self.folder.list_uploads().map_err(|error| self.unfenced(error))
    }

    fn unfenced(&self, error: S3Error) -> Error {
        if error.kind != S3ErrorKind::Rejected {
            return error.into();
        }
        Failure::invalid(format!(
            "an export to {} must be able to stop the uploads of an earlier one: allow s3:ListBucketMultipartUploads \
             and s3:AbortMultipartUpload, or write a Delta table with --output-format delta. {error}",
            self.folder
        ))
        .into()
    }

    /// Makes the owner the folder's only writer.
    pub fn claim(&self) -> Result<()> {
        // The first check was before the job ran, and another program may have written here since.
        if self.check_again()?.started.is_none() && self.may_be_reused {
            self.end_orphaned_uploads()?;
        }
        let marker = self.folder.join(STARTED_MARKER);
        let started = marker.create(&self.started_header())?;
        self.check_owner(&started)?;
        // Such a store would let two jobs own a folder, and one Delta commit overwrite another.
        if !marker.has_conditional_writes(&started)? {
            let message = format!("the store of {} ignores conditional writes (If-None-Match)", self.folder);
            return Err(
                Failure::invalid(format!("{message}, so nothing can be published there safely")).into()
            );
        }
        Ok(())
    }

    /// Whether an attempt of the owner has claimed the folder, and that has not been removed since.
    pub fn is_claimed(&self) -> Result<bool> {
        Ok(self.check_again()?.started.is_some())
    }

    fn check_again(&self) -> Result<Self> {
        Self::check(self.folder.clone(), self.owner.clone())
    }

    /// Ends the uploads of an export whose folder was removed. Its client may have stalled while it completed one.
    fn end_orphaned_uploads(&self) -> Result<()> {
        let mut notes = UploadNotes::new(&self.folder, self.needs_notes);
        let mut uploads = [self.list_uploads()?, notes.read()?].concat();
        uploads.retain(|(url, _)| is_exported_file_name(url.name()) || url.name() == SUCCESS_MARKER);
        let own = uploads.extract_if(.., |(url, _)| self.is_of_job(url.name())).count();
        // If `_STARTED` is missing now, each of these has no owner, or one that has not claimed the folder before us.
        if uploads.is_empty() || self.check_again()?.started.is_some() {
            return Ok(());
        }
        for_each_concurrently(&uploads, |(url, id)| url.end_upload(id).map_err(|it| self.unfenced(it)))?;
        if own == 0 {
            notes.discard();
        }
        self.check_again().map(drop)
    }

    fn started_header(&self) -> String {
        let request =
            self.owner.digests().map(|digests| format!("request {}\n", format_digests(digests, ' ')));
        format!("{}\n{}", self.owner.name, request.unwrap_or_default())
    }

    /// Publishes the files, which are in the order of their paths.
    pub fn commit(&self, files: &[StagedFile], permit: &mut Permit) -> Result<()> {
        // The fence decides between the attempts that share `_STARTED`.
        if let Err(refusal) = permit.obtain(&self.folder, [0, 0], |_| Ok(true)) {
            self.abort(files);
            let is_finished =
                matches!(refusal, Error::AlreadyPublished(_)) && self.check_again()?.is_complete;
            return if is_finished { Ok(()) } else { Err(refusal) };
        }
        let wanted: BTreeSet<String> = files.iter().map(|file| file.path.clone()).collect();
        let paths: String = wanted.iter().map(|path| format!("{path}\n")).collect();
        // Without a request id, all attempts export one stored result.
        let fence = self.owner.digests().map(|_| Fence::new(&self.folder, self.started_header(), &paths));
        let mut notes = UploadNotes::new(&self.folder, self.needs_notes);
        let outcome =
            self.complete_files(files, &wanted, fence.as_ref(), &mut notes).and_then(|is_finished| {
                match is_finished {
                    true => Ok(()),
                    false => self.create_success_marker(&paths, fence.as_ref(), &mut notes),
                }
            });
        if outcome.is_ok() {
            notes.discard();
            return outcome;
        }
        self.abort(files);
        // The attempt that has overtaken this one may have finished the folder.
        let is_finished = || self.folder.join(SUCCESS_MARKER).head().is_ok() && self.check_claim().is_ok();
        if fence.is_some() && is_finished() { Ok(()) } else { self.mark_leftovers(&wanted).and(outcome) }
    }

    /// Fails if the folder has been removed, and some of these files have appeared there since. Readers would take them for the whole
    /// output, so they get a `_STARTED` that no export owns. Deleting them could hit those of a later export with the same rows.
    fn mark_leftovers(&self, own: &BTreeSet<String>) -> Result<()> {
        let is_unmarked =
            |paths: BTreeSet<String>| !paths.contains(STARTED_MARKER) && !paths.is_disjoint(own);
        if !self.may_be_reused || !self.list().is_ok_and(is_unmarked) {
            return Ok(());
        }
        let owner = format!("{}, which went on after a removal\n", self.owner.name);
        let unmarked = self.folder.join(STARTED_MARKER).create(&owner).err();
        Err(Error::OutputUnknown(format!(
            "{} was removed while it was being written, and has some of the files again: remove it once more{}",
            self.folder,
            unmarked
                .map(|error| format!(". Until then, readers can take them for all ({error})"))
                .unwrap_or_default()
        )))
    }

    /// Leaves exactly the wanted files in the folder, unless it returns that another attempt has finished it.
    fn complete_files(
        &self,
        files: &[StagedFile],
        wanted: &BTreeSet<String>,
        fence: Option<&Fence>,
        notes: &mut UploadNotes,
    ) -> Result<bool> {
        let upload = |file: &StagedFile| Ok((upload_of(file)?.0.clone(), file.path.clone()));
        let uploads = files.iter().map(upload).collect::<Result<Vec<_>>>()?;
        notes.add(&uploads)?;
        let claim_checked = Mutex::new(Instant::now());
        let mut existing = self.list_claimed()?;
        if let Some(fence) = fence.filter(|_| !existing.contains(SUCCESS_MARKER)) {
            fence.take_over(&uploads)?;
            existing = self.list_claimed()?;
            fence.check()?;
        }
        if existing.contains(SUCCESS_MARKER) {
            self.abort(files);
            return Ok(true);
        }
        let stale = self.stale_files(&existing, wanted)?;
        for_each_concurrently(&stale, |path| Ok(self.folder.join_path(path)?.delete()?))?;
        for_each_concurrently(files, |file| {
            self.check_claim_if_due(&mut claim_checked.lock())?;
            self.end_upload(file, !existing.contains(&file.path))
        })?;

        let mut published = self.list_claimed()?;
        if published.contains(SUCCESS_MARKER) {
            return Ok(true);
        }
        published.remove(STARTED_MARKER);
        if published != *wanted {
            fence.map_or(Ok(()), Fence::check)?;
            return Err(self.changed_by_others());
        }
        Ok(false)
    }

    fn create_success_marker(
        &self,
        paths: &str,
        fence: Option<&Fence>,
        notes: &mut UploadNotes,
    ) -> Result<()> {
        let marker = self.folder.join(SUCCESS_MARKER);
        let unknown = |error: S3Error| Error::OutputUnknown(error.to_string());
        // A plain put could not be stopped once the folder is another job's.
        let mut upload = marker.start_upload().map_err(unknown)?;
        upload.append(paths.as_bytes()).map_err(unknown)?;
        let (id, parts) = upload.finish().map_err(unknown)?;
        let upload = (id.clone(), SUCCESS_MARKER.into());
        notes
            .add(std::slice::from_ref(&upload))
            .and_then(|()| fence.map_or_else(|| self.check_claim(), |fence| fence.add(upload)))
            .inspect_err(|_| marker.abort_upload(&id))?;
        marker.complete_upload(&id, &parts).map_err(unknown)?;
        // An upload that the next owner has aborted seems complete once that owner has finished.
        self.check_claim().map_err(|error| Error::OutputUnknown(error.to_string()))
    }

    /// Returns the files of the owner's other results. If the folder has anything that the owner cannot have written,
    /// such as the marker of an export below it, no file is known to be the owner's.
    fn stale_files(&self, existing: &BTreeSet<String>, wanted: &BTreeSet<String>) -> Result<Vec<String>> {
        let stale =
            Vec::from_iter(existing.difference(wanted).filter(|path| *path != STARTED_MARKER).cloned());
        if stale.iter().all(|path| is_exported_path(path)) {
            Ok(stale)
        } else {
            Err(self.changed_by_others())
        }
    }

    fn changed_by_others(&self) -> Error {
        self.refuse("was changed by someone else while it was being written").into()
    }

    /// Discards the uploads, whose parts would otherwise be billed. Errors are ignored.
    pub fn abort(&self, files: &[StagedFile]) {
        let own = Vec::from_iter(files.iter().filter(|file| !self.is_of_job(&file.path)));
        let _ = for_each_concurrently(&own, |file| self.end_upload(file, false));
    }

    fn is_of_job(&self, path: &str) -> bool {
        self.job_tag.is_some_and(|tag| DirectOutput::is_tagged(path, tag))
    }

    fn end_upload(&self, file: &StagedFile, is_wanted: bool) -> Result<()> {
        let (id, parts) = upload_of(file)?;
        let url = self.folder.join_path(&file.path)?;
        if is_wanted {
            match url.complete_upload(id, parts) {
                Err(error) if self.is_of_job(&file.path) && is_completed_by_another(&url, &error) => {}
                outcome => outcome?,
            }
        } else {
            url.abort_upload(id);
        }
        Ok(())
    }

    /// Lists the paths in the folder, without the empty object that some tools create for the folder itself.
    fn list(&self) -> tidewater_s3::Result<BTreeSet<String>> {
        let path = |listed: ListedObject| {
            let path = listed.url.key().strip_prefix(self.folder.key())?.trim_start_matches('/');
            (!path.is_empty()).then(|| path.into())
        };
        Ok(self.folder.list()?.into_iter().filter_map(path).collect())
    }

    /// Like [`Self::list`], but fails if the folder has been removed since it was claimed. It may be another job's by now.
    fn list_claimed(&self) -> Result<BTreeSet<String>> {
        let paths = self.list()?;
        self.check_claim().map(|()| paths)
    }

    fn check_claim_if_due(&self, checked: &mut Instant) -> Result<()> {
        if checked.elapsed() > MAX_CLAIM_AGE {
            let started = Instant::now();
            self.check_claim()?;
            *checked = started;
        }
        Ok(())
    }

    fn check_claim(&self) -> Result<()> {
        self.check_owner(&self.folder.join(STARTED_MARKER).read_version()?.0)
    }

    fn check_owner(&self, started: &str) -> Result<()> {
        let (owner, digests) = parse_started(started);
        if owner != self.owner.name {
            let state = if self.is_complete { "" } else { "unfinished " };
            return Err(self
                .refuse(&format!("is not empty, as it holds the {state}output of {owner:.100}"))
                .into());
        }
        self.owner.check(&format_args!("the output folder {}", self.folder), digests)
    }

    fn refuse(&self, why: &str) -> Failure {
        Failure::invalid(format!("the output folder {} {why}: remove it, or choose another", self.folder))
    }
}

/// Waits for the object of a job's upload that the store has refused to complete. All clients of the job share the upload,
/// and a store may forget it as soon as one of them asks for its completion, before the object appears.
fn is_completed_by_another(url: &S3Url, refusal: &S3Error) -> bool {
    /// A missing permission can look the same, and is reported this much later.
    const PATIENCE: Duration = Duration::from_secs(10);
    let started = Instant::now();
    let may_appear = |error: &S3Error| error.kind == S3ErrorKind::NotFound && started.elapsed() < PATIENCE;
    refusal.kind != S3ErrorKind::Unavailable && tidewater_s3::retry_while(may_appear, || url.head()).is_ok()
}

/// Gives the files the sizes that they have in a folder. Another attempt may have published its own encoding of their rows.
pub(super) fn with_published_sizes(folder: &S3Url, mut files: Vec<StagedFile>) -> Result<Vec<StagedFile>> {
    let sizes = BTreeMap::from_iter(folder.list()?.into_iter().map(|it| (it.url.key().to_owned(), it.size)));
    for file in &mut files {
        let url = folder.join_path(&file.path)?;
        file.size.0 =
            *sizes.get(url.key()).ok_or_else(|| Failure::data(format!("{url} has been removed")))?;
    }
    Ok(files)
}

/// Returns the owner that `_STARTED` names, and the digests of its request.
fn parse_started(started: &str) -> (&str, Option<Digests>) {
    let (owner, request) = started.split_once("\nrequest ").unwrap_or((started, ""));
    (owner.trim_end(), request.lines().next().and_then(|line| parse_digests(line, ' ')))
}

/// Returns the id and the parts of a file's upload.
fn upload_of(file: &StagedFile) -> Result<(&String, &[String])> {
    match &file.data {
        StagedData::Upload { id, parts } => Ok((id, parts)),
        StagedData::File { .. } => {
            Err(Failure::internal(format!("{} was not staged in S3", file.path)).into())
        }
    }
}

impl From<S3Error> for Error {
    fn from(error: S3Error) -> Self {
        let kind =
            if error.kind == S3ErrorKind::Unavailable { FailureKind::Faults } else { FailureKind::Data };
        Failure::new(kind, error.to_string()).into()
    }
}

pub(super) fn for_each_concurrently<T: Sync>(
    items: &[T],
    call: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    let chunks = items.chunks(items.len().div_ceil(MAX_CONCURRENT_REQUESTS).max(1));
    thread::scope(|scope| {
        let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| chunk.iter().try_for_each(&call))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
    })
}

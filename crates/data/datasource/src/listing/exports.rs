//! Refuses the files of an unfinished export to S3: one whose root has `_STARTED`, and no `_SUCCESS`.
//!
//! The nearest `_STARTED` above a file decides, so a finished export stays readable inside an unfinished one.
//! A finished export is refused if it has a file of another, which a stalled client can leave there.

use std::collections::{BTreeMap, HashMap, HashSet};

use tidewater_s3::{FolderListing, ListedObject, S3Error, S3ErrorKind, S3Url};
use tidewater_types::Failure;

use super::names::{STARTED_MARKER, SUCCESS_MARKER, exported_paths, is_exported_path};
use super::objects::folders_of;
use crate::parallel::parallel_map_with;

/// The roots of the exports that a listing may reach into, and whether each has finished.
#[derive(Default)]
pub(super) struct ExportRoots(HashMap<String, bool>);

impl ExportRoots {
    pub fn in_listing(listed: &[ListedObject]) -> Self {
        let folders_with = |name| {
            let markers = listed.iter().filter(move |listed| listed.url.name() == name);
            markers.filter_map(move |listed| listed.url.key().strip_suffix(name))
        };
        let finished: HashSet<&str> = folders_with(SUCCESS_MARKER).collect();
        Self(folders_with(STARTED_MARKER).map(|root| (root.into(), finished.contains(root))).collect())
    }

    /// Returns whether the export at a folder has finished, if there is one. `all_children` is the folder's complete
    /// listing. Without that, a marker that the credentials may not read counts as absent.
    pub fn look_up(
        url: &S3Url,
        folder: &str,
        all_children: Option<&FolderListing>,
    ) -> Result<Option<bool>, Failure> {
        let has = |name: &str| {
            if let Some(children) = all_children {
                return Ok(children.names.iter().any(|child| child == name));
            }
            match marker_at(url, folder, name)?.head() {
                Err(error) if error.kind == S3ErrorKind::Unavailable => Err(error.into_client_failure()),
                found => Ok(found.is_ok()),
            }
        };
        has(STARTED_MARKER)?.then(|| has(SUCCESS_MARKER)).transpose()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, root: &str, is_finished: bool) {
        self.0.insert(root.into(), is_finished);
    }

    /// `listed` has the keys of the listing of `prefix`, from which `matched` was chosen.
    pub fn check(
        &self,
        url: &S3Url,
        prefix: &str,
        listed: &HashSet<String>,
        is_sequential: bool,
        matched: &[ListedObject],
    ) -> Result<(), Failure> {
        let refuse = |part: &S3Url| {
            Failure::invalid(format!(
                "{part} is part of an output that is not whole: it had no {SUCCESS_MARKER} yet when it was listed"
            ))
        };
        let mut unconfirmed = HashSet::new();
        let mut exported = BTreeMap::<_, Vec<_>>::new();
        for ListedObject { url: part, .. } in matched {
            let Some((root, &is_finished)) = self.root_of(part) else { continue };
            if !is_finished {
                return Err(refuse(part));
            }
            if root.len() > prefix.len() && is_data_folder(root) {
                return Err(Failure::invalid(format!(
                    "{part} was written for a Delta or an Iceberg table, and no commit here says that it belongs to one: \
                     repeat the table's first write, or remove that folder"
                )));
            }
            // If keys are listed in sequence, only those that follow `_SUCCESS` were surely listed after it appeared.
            if !is_sequential || root.len() < prefix.len() || &part.key()[root.len()..] < SUCCESS_MARKER {
                unconfirmed.insert(root);
            }
            if is_exported_path(&part.key()[root.len()..]) {
                exported.entry(root).or_default().push(part);
            }
        }
        parallel_map_with(
            &Vec::from_iter(exported),
            || (),
            |(root, parts), ()| check_listed(url, root, parts),
        )?;
        if unconfirmed.is_empty() {
            return Ok(());
        }
        let again = url.list_prefix(prefix).map_err(S3Error::into_client_failure)?;
        let is_unconfirmed =
            |part: &S3Url| self.root_of(part).is_some_and(|(root, _)| unconfirmed.contains(root));
        let is_missed = |part: &&S3Url| is_unconfirmed(part) && !listed.contains(part.key());
        again.iter().map(|listed| &listed.url).find(is_missed).map_or(Ok(()), |part| Err(refuse(part)))
    }

    fn root_of(&self, part: &S3Url) -> Option<(&String, &bool)> {
        folders_of(part.key()).filter_map(|folder| self.0.get_key_value(folder)).last()
    }
}

/// Refuses a part that the export at `root` does not list. A marker that the credentials may not read refuses nothing.
fn check_listed(url: &S3Url, root: &str, parts: &[&S3Url]) -> Result<(), Failure> {
    // A root that is no valid location cannot have been written by an export.
    let Ok(marker) = marker_at(url, root, SUCCESS_MARKER) else { return Ok(()) };
    let text = match marker.read_version() {
        // An export writes its marker as a multipart upload, whose ETag ends in `-` and the number of parts. Any other
        // marker is an older release's or a copy, and copying several exports into one folder leaves only the last list.
        Ok((text, etag)) if etag.contains('-') => text,
        Err(error) if error.kind == S3ErrorKind::Unavailable => return Err(error.into_client_failure()),
        _ => return Ok(()),
    };
    let Some(paths) = exported_paths(&text) else { return Ok(()) };
    parts.iter().find(|part| !paths.contains(&part.key()[root.len()..])).map_or(Ok(()), |part| {
        Err(Failure::invalid(format!(
            "{part} is not listed in {marker}, so another export may have left it there: remove the file, or remove \
             {STARTED_MARKER} if it belongs there"
        )))
    })
}

/// Whether an export's root is named as those in a lake table are. S3 has no empty `_delta_log` to show a table before its first commit.
fn is_data_folder(root: &str) -> bool {
    const DIGITS: usize = 16;
    let digits =
        root.trim_end_matches('/').rsplit('/').next().and_then(|name| name.strip_prefix("tidewater-"));
    digits.is_some_and(|it| {
        it.len() == DIGITS && it.bytes().all(|it| it.is_ascii_digit() || it.is_ascii_lowercase())
    })
}

/// The location of a marker in a folder of the bucket of `url`.
fn marker_at(url: &S3Url, folder: &str, name: &str) -> Result<S3Url, Failure> {
    let location = url.to_string();
    let bucket = location.strip_suffix(url.key()).expect("a location ends in its key");
    Ok(S3Url::parse(&format!("{bucket}{folder}"))?.expect("it is in S3").join(name))
}

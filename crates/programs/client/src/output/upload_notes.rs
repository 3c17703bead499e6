//! A list of a folder's open uploads, for a store that cannot give one.
//!
//! Only an abort stops a completion that has been sent, and that takes the upload's id. So an export notes its uploads before it
//! completes them, in a place that outlasts the folder's removal, and deletes the note once all have ended.
//!
//! ```text
//! BUCKET/.tidewater-uploads/HASH-NONCE    lines of `ID PATH`, for the folder whose key has this hash
//! ```

use tidewater_s3::{S3ErrorKind, S3Url};
use xxhash_rust::xxh3::xxh3_128;

use super::fence::Upload;
use crate::Result;

const NOTES_FOLDER: &str = ".tidewater-uploads";

/// The notes about one folder that this client has written or read.
pub(super) struct UploadNotes<'a> {
    folder: &'a S3Url,
    known: Vec<S3Url>,
    is_used: bool,
}

impl<'a> UploadNotes<'a> {
    /// Nothing outlasts the removal of a folder that is the whole bucket.
    pub fn new(folder: &'a S3Url, is_needed: bool) -> Self {
        Self { folder, known: Vec::new(), is_used: is_needed && !folder.key().is_empty() }
    }

    fn named(&self, nonce: &str) -> S3Url {
        let hash = xxh3_128(self.folder.key().as_bytes());
        self.folder.bucket_root().join(NOTES_FOLDER).join(&format!("{hash:032x}-{nonce}"))
    }

    /// The folder must be found to be still this export's after this, and before any of the uploads is completed.
    pub fn add(&mut self, uploads: &[Upload]) -> Result<()> {
        if self.is_used && !uploads.is_empty() {
            let note = self.named(&format!("{:016x}", rand::random::<u64>()));
            let lines: String = uploads.iter().map(|(id, path)| format!("{id} {path}\n")).collect();
            note.create_unique(lines.as_bytes())?;
            self.known.push(note);
        }
        Ok(())
    }

    /// Returns the object and the id of each upload that any export to the folder has noted.
    pub fn read(&mut self) -> Result<Vec<(S3Url, String)>> {
        let mut uploads = Vec::new();
        let notes = self.is_used.then(|| self.folder.list_prefix(self.named("").key())).transpose()?;
        for note in notes.into_iter().flatten() {
            let text = match note.url.read_version() {
                Err(error) if error.kind == S3ErrorKind::NotFound => continue,
                read => read?.0,
            };
            for (id, path) in text.lines().filter_map(|line| line.split_once(' ')) {
                uploads.push((self.folder.join_path(path)?, id.into()));
            }
            self.known.push(note.url);
        }
        Ok(uploads)
    }

    /// Call this once none of the uploads can be completed. A note that stays is deleted by the folder's next export.
    pub fn discard(self) {
        self.known.iter().for_each(|note| _ = note.delete());
    }
}

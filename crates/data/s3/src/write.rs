//! Writing and removing objects. An object appears whole or not at all, however it was sent.

use std::collections::VecDeque;

use object_store::aws::AmazonS3;
use object_store::multipart::{MultipartStore, PartId};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tokio::task::JoinHandle;

use crate::bucket::TransferDirection;
use crate::error::{Result, S3Error, S3ErrorKind};
use crate::retry::retry_unavailable;
use crate::url::S3Url;

/// The smallest part that S3 allows.
const PART_BYTES: usize = 5 << 20;
const MAX_PARTS: usize = 10_000;

impl S3Url {
    /// Creates a small object unless it exists, and returns the content that the object now has.
    pub fn create(&self, text: &str) -> Result<String> {
        // This call may have created the object itself, if the response to its first attempt was lost.
        if self.put_if(text, PutMode::Create)? { Ok(text.into()) } else { self.read_text() }
    }

    /// Creates an object whose name nobody else uses.
    pub fn create_unique(&self, bytes: &[u8]) -> Result<()> {
        self.put_if(bytes, PutMode::Create).map(drop)
    }

    /// Returns whether the store refuses to create this object again. It must exist, with this content.
    pub fn has_conditional_writes(&self, text: &str) -> Result<bool> {
        Ok(!self.put_if(text, PutMode::Create)?)
    }

    /// Replaces an object if it still has this ETag, and returns whether it had.
    pub fn replace(&self, text: &str, etag: &str) -> Result<bool> {
        self.put_if(text, PutMode::Update(UpdateVersion { e_tag: Some(etag.into()), version: None }))
    }

    /// Reads a whole object that others may be replacing, and returns its text and its ETag.
    pub fn read_version(&self) -> Result<(String, String)> {
        let get = async |store: AmazonS3| {
            let object = store.get(&self.key).await?;
            let etag = object.meta.e_tag.clone().unwrap_or_default();
            Ok((String::from_utf8_lossy(&object.bytes().await?).into_owned(), etag))
        };
        retry_unavailable(|| self.call(TransferDirection::Download, get))
    }

    /// Returns false if the condition did not hold.
    fn put_if(&self, content: impl AsRef<[u8]>, condition: PutMode) -> Result<bool> {
        let put = || {
            let body = content.as_ref().to_vec().into();
            self.call(TransferDirection::Upload, async |store| {
                store.put_opts(&self.key, body, condition.clone().into()).await
            })
        };
        match retry_unavailable(put) {
            Ok(_) => Ok(true),
            Err(error) if error.kind == S3ErrorKind::Changed => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Reads a small object, or the start of a large one, as text.
    pub fn read_text(&self) -> Result<String> {
        let object = self.head()?;
        let mut bytes = vec![0; object.size.min(PART_BYTES as u64) as usize];
        match object.read(0, &mut bytes) {
            Err(error) if error.kind == S3ErrorKind::Changed => Ok(self.read_version()?.0),
            read => read.map(|()| String::from_utf8_lossy(&bytes).into_owned()),
        }
    }

    /// Starts a multipart upload. The object appears only when some process calls [`S3Url::complete_upload`].
    pub fn start_upload(&self) -> Result<MultipartWriter> {
        let id = retry_unavailable(|| {
            self.call(TransferDirection::Upload, async |store| store.create_multipart(&self.key).await)
        })?;
        Ok(MultipartWriter {
            url: self.clone(),
            id: Some(id),
            parts: Vec::new(),
            part_bytes: PART_BYTES,
            expected_bytes: 0,
            buffer: Vec::new(),
            sending: VecDeque::new(),
            memory: 0,
        })
    }

    /// Fails unless this process can add parts to the upload, which is useless afterwards.
    pub fn probe_upload(&self, id: &String) -> Result<()> {
        // Some stores refuse concurrent requests for one part.
        let part = std::process::id() as usize % MAX_PARTS;
        let put = async |store: AmazonS3| store.put_part(&self.key, id, part, "probe".into()).await;
        self.call(TransferDirection::Upload, put).map(drop)
    }

    /// Makes an upload's object appear, unless it exists. The arguments come from [`MultipartWriter::finish`].
    pub fn complete_upload(&self, id: &String, parts: &[String]) -> Result<()> {
        let complete = async |store: AmazonS3| {
            let parts = parts.iter().map(|etag| PartId { content_id: etag.clone() }).collect();
            store.complete_multipart(&self.key, id, parts).await
        };
        match retry_unavailable(|| self.call(TransferDirection::Upload, complete)) {
            // If a response was lost, the repeated request finds that the upload no longer exists.
            Err(error) if error.kind == S3ErrorKind::Unavailable || self.head().is_err() => Err(error),
            _ => Ok(()),
        }
    }

    /// Discards an upload's parts, which appear in no listing but are billed. Errors are ignored.
    pub fn abort_upload(&self, id: &String) {
        let _ = self.send_abort(id);
    }

    /// Makes sure that an upload can no longer be completed. It may have been completed already.
    pub fn end_upload(&self, id: &String) -> Result<()> {
        match self.send_abort(id) {
            Err(error) if error.kind == S3ErrorKind::NotFound => Ok(()),
            // Some stores answer for an upload that has ended as they do for a missing permission. Aborting a new
            // upload tells the two apart.
            Err(error) if error.kind == S3ErrorKind::Rejected => {
                let probe = self.start_upload()?.leave_open();
                self.send_abort(&probe)
            }
            outcome => outcome,
        }
    }

    fn send_abort(&self, id: &String) -> Result<()> {
        self.call(TransferDirection::Download, async |store| store.abort_multipart(&self.key, id).await)
    }

    pub fn delete(&self) -> Result<()> {
        match self.call(TransferDirection::Upload, async |store| store.delete(&self.key).await) {
            Err(error) if error.kind != S3ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

/// Uploads the parts of one object. The upload is aborted if this is dropped before it is finished.
pub struct MultipartWriter {
    url: S3Url,
    id: Option<String>,
    parts: Vec<String>,
    /// Some stores want all parts but the last to have one size.
    part_bytes: usize,
    expected_bytes: usize,
    buffer: Vec<u8>,
    /// The parts that follow `parts`, while they are being sent.
    sending: VecDeque<JoinHandle<Result<PartId>>>,
    memory: usize,
}

impl MultipartWriter {
    pub const MIN_MEMORY: usize = PART_BYTES;

    /// Returns the upload's id, and neither sends a part nor aborts it.
    pub fn leave_open(mut self) -> String {
        self.id.take().expect("it is not finished")
    }

    /// Makes the parts large enough for an object of twice this size. Call it before [`Self::append`].
    pub fn expecting(mut self, bytes: u64) -> Self {
        self.part_bytes = part_bytes_for(bytes);
        self.expected_bytes = bytes as usize;
        self
    }

    /// Sends as many parts at once as fit in this memory. Without this, they are sent one at a time.
    pub fn with_memory(mut self, bytes: usize) -> Self {
        self.memory = bytes;
        self
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            if self.buffer.len() == self.part_bytes {
                self.send_part()?;
            }
            let (now, later) = bytes.split_at(bytes.len().min(self.part_bytes - self.buffer.len()));
            // Growing by doubling would overshoot. Pages that are never written take no memory.
            let is_expected = self.buffer.len() + now.len() <= self.expected_bytes;
            let capacity =
                if is_expected { self.part_bytes.min(self.expected_bytes) } else { self.part_bytes };
            self.buffer.reserve_exact(capacity - self.buffer.len());
            self.buffer.extend_from_slice(now);
            bytes = later;
        }
        Ok(())
    }

    pub fn bytes_sent_at_once(&self) -> usize {
        (self.memory / self.part_bytes).max(1) * self.part_bytes
    }

    /// Sends every part that is full, and so frees its memory.
    pub fn flush(&mut self) -> Result<()> {
        if self.buffer.len() == self.part_bytes {
            self.send_part()?;
        }
        self.wait_until_sending(0)
    }

    /// Sends the last part, and returns the upload's id and the ETags of its parts.
    pub fn finish(mut self) -> Result<(String, Vec<String>)> {
        self.send_part()?;
        self.wait_until_sending(0)?;
        Ok((self.id.take().expect("it is finished once"), std::mem::take(&mut self.parts)))
    }

    fn send_part(&mut self) -> Result<()> {
        let number = self.parts.len() + self.sending.len();
        if number == MAX_PARTS {
            let detail = format!("it needs over {MAX_PARTS} parts of {} bytes", self.part_bytes);
            return Err(S3Error::new(S3ErrorKind::Rejected, &self.url, &detail));
        }
        let id = self.id.clone().expect("it is not finished");
        let url = self.url.clone();
        let store = url.client(TransferDirection::Upload)?;
        let body = std::mem::take(&mut self.buffer).into();
        self.sending.push_back(self.url.runtime()?.spawn(async move {
            url.with_deadline(TransferDirection::Upload, store.put_part(&url.key, &id, number, body)).await
        }));
        self.wait_until_sending((self.memory / self.part_bytes).saturating_sub(1))
    }

    fn wait_until_sending(&mut self, max_parts: usize) -> Result<()> {
        while self.sending.len() > max_parts {
            let oldest = self.sending.pop_front().expect("there is one");
            let part = self.url.runtime()?.block_on(oldest).expect("a panic ends the process")?;
            self.parts.push(part.content_id);
        }
        Ok(())
    }
}

impl Drop for MultipartWriter {
    fn drop(&mut self) {
        // A part that arrives after the abort might be kept, and billed.
        while self.wait_until_sending(0).is_err() {}
        if let Some(id) = &self.id {
            self.url.abort_upload(id);
        }
    }
}

fn part_bytes_for(expected_bytes: u64) -> usize {
    PART_BYTES.max(2 * (expected_bytes as usize).div_ceil(MAX_PARTS))
}

#[test]
fn parts_grow_only_for_an_object_that_needs_it() {
    assert_eq!(part_bytes_for(20 << 30), PART_BYTES);
    assert!(part_bytes_for(60 << 30) * MAX_PARTS >= 120 << 30);
}

//! Writing and removing objects. An object appears whole or not at all, however it was sent.

use object_store::{ObjectStore, ObjectStoreExt, PutMode};

use crate::bucket::Direction;
use crate::read::retry_unavailable;
use crate::{Result, S3Error, S3ErrorKind, S3Url};

/// The size of a multipart upload's parts, which are held in memory. Parts are larger if there would be more than S3
/// allows.
const PART_BYTES: u64 = 8 << 20;
const MAX_PARTS: u64 = 10_000;
/// The library does not repeat a request to create an object, if it may have arrived.
const CREATE_ATTEMPTS: usize = 3;

impl S3Url {
    /// Creates a small object unless it exists, and returns the content that the object now has.
    pub fn create(&self, text: &str) -> Result<String> {
        let put = || {
            let body = text.to_owned().into();
            self.call(Direction::Upload, async |store| {
                store.put_opts(&self.key, body, PutMode::Create.into()).await
            })
        };
        match retry_unavailable(CREATE_ATTEMPTS, put) {
            Ok(_) => Ok(text.into()),
            // This call may have created the object itself, if the response to its first attempt was lost.
            Err(error) if error.kind == S3ErrorKind::Changed => self.read_text(),
            Err(error) => Err(error),
        }
    }

    /// Reads a small object, or the start of a large one, as text.
    pub fn read_text(&self) -> Result<String> {
        let object = self.head()?;
        let mut bytes = vec![0; object.size.min(PART_BYTES) as usize];
        object.read(0, &mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    /// Writes an object of `size` bytes. `source` is called with an offset and a length, and returns those bytes.
    pub fn upload<E: From<S3Error>>(
        &self,
        size: u64,
        source: impl Fn(u64, usize) -> Result<Vec<u8>, E>,
    ) -> Result<(), E> {
        let part_bytes = PART_BYTES.max(size.div_ceil(MAX_PARTS));
        if size <= part_bytes {
            let body = source(0, size as usize)?.into();
            self.call(Direction::Upload, async |store| store.put(&self.key, body).await)?;
            return Ok(());
        }
        let mut upload = self.call(Direction::Upload, async |store| store.put_multipart(&self.key).await)?;
        let sent = (0..size).step_by(part_bytes as usize).try_for_each(|offset| {
            let body = source(offset, part_bytes.min(size - offset) as usize)?.into();
            Ok(self.call(Direction::Upload, async |_| upload.put_part(body).await)?)
        });
        let result = sent
            .and_then(|()| Ok(self.call(Direction::Upload, async |_| upload.complete().await).map(drop)?));
        if result.is_err() {
            // The parts of an unfinished upload appear in no listing, but they are billed.
            let _ = self.call(Direction::Upload, async |_| upload.abort().await);
        }
        result
    }

    pub fn delete(&self) -> Result<()> {
        match self.call(Direction::Upload, async |store| store.delete(&self.key).await) {
            Err(error) if error.kind != S3ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

//! Requests for scratch objects, whose owner can make them again. It chooses the timeouts, and no write has a condition.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutPayload};

use crate::bucket::TransferDirection;
use crate::error::{Result, S3Error, S3ErrorKind};
use crate::hedge::hedged;
use crate::url::S3Url;

impl S3Url {
    /// Creates or replaces this object.
    pub fn put_scratch(&self, content: impl Into<PutPayload>, timeout: Duration) -> Result<()> {
        let put = async |store: AmazonS3| store.put(&self.key, content.into()).await.map(drop);
        self.call_within(TransferDirection::Upload, timeout, put)
    }

    /// Fills `buffer` with the bytes from `offset` on, as far as the object goes. Returns how many there were.
    pub fn read_scratch(&self, offset: u64, buffer: &mut [u8], timeout: Duration) -> Result<usize> {
        let range = Some((offset..offset + buffer.len() as u64).into());
        let options = GetOptions { range, ..GetOptions::default() };
        let read = async |store: AmazonS3| {
            let mut body = hedged(|| store.get_opts(&self.key, options.clone())).await?.into_stream();
            let mut filled = 0;
            while let Some(chunk) = body.try_next().await? {
                let count = chunk.len().min(buffer.len() - filled);
                buffer[filled..][..count].copy_from_slice(&chunk[..count]);
                filled += count;
            }
            Ok(filled)
        };
        self.call_within(TransferDirection::Download, timeout, read)
    }

    /// Deletes these objects of this folder, up to a thousand with each request.
    pub fn delete_scratch(&self, names: &[String], timeout: Duration) -> Result<()> {
        let keys = Vec::from_iter(names.iter().map(|name| Ok(self.join(name).key)));
        let delete = async |store: AmazonS3| {
            let mut outcomes = store.delete_stream(futures::stream::iter(keys).boxed());
            while let Some(outcome) = outcomes.next().await {
                if !matches!(outcome, Err(object_store::Error::NotFound { .. })) {
                    outcome?;
                }
            }
            Ok(())
        };
        self.call_within(TransferDirection::Upload, timeout, delete)
    }

    fn call_within<T>(
        &self,
        direction: TransferDirection,
        timeout: Duration,
        call: impl AsyncFnOnce(AmazonS3) -> object_store::Result<T>,
    ) -> Result<T> {
        let timed = async |store| tokio::time::timeout(timeout, call(store)).await.ok().transpose();
        let late = || S3Error::new(S3ErrorKind::Unavailable, self, &format!("no answer in {timeout:?}"));
        self.call(direction, timed)?.ok_or_else(late)
    }
}

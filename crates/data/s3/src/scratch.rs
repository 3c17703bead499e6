//! Requests for scratch objects, whose owner can make them again. It chooses the timeouts, and no write has a condition.

use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3;
use object_store::list::PaginatedListOptions;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutPayload};

use crate::bucket::TransferDirection;
use crate::error::{Result, S3Error, S3ErrorKind};
use crate::hedge::hedged;
use crate::sending::UploadProgress;
use crate::url::S3Url;

/// How often the owner of a request that has not ended is asked whether to wait for it.
pub const PATIENCE_INTERVAL: Duration = Duration::from_secs(1);
const TIME_TO_CONNECT: Duration = Duration::from_secs(10);

/// Is told how many further bytes a request has moved, and returns whether to go on waiting for it.
pub type Patience<'a> = &'a mut dyn FnMut(u64) -> bool;

impl S3Url {
    /// Creates or replaces this object.
    pub fn put_scratch(&self, content: impl Into<PutPayload>, patience: Patience) -> Result<()> {
        let content = content.into();
        let mut progress = UploadProgress::new(content.content_length(), TIME_TO_CONNECT);
        let put = async |store: AmazonS3| store.put(&self.key, content).await.map(drop);
        self.call_while(TransferDirection::Upload, || patience(progress.advance()), put)
    }

    /// Fills `buffer` with the bytes from `offset` on, as far as the object goes. Returns how many there were.
    pub fn read_scratch(&self, offset: u64, buffer: &mut [u8], patience: Patience) -> Result<usize> {
        let range = Some((offset..offset + buffer.len() as u64).into());
        let options = GetOptions { range, ..GetOptions::default() };
        let moved = Cell::new(0);
        let read = async |store: AmazonS3| {
            let response = hedged(|| store.get_opts(&self.key, options.clone())).await;
            // Keys that may list only below some prefix are not told that an object is absent.
            if let Err(object_store::Error::PermissionDenied { .. }) = response
                && self.is_unlisted(&store).await
            {
                let source = "it is not listed".into();
                return Err(object_store::Error::NotFound { path: self.key().into(), source });
            }
            let mut body = response?.into_stream();
            let mut filled = 0;
            while let Some(chunk) = body.try_next().await? {
                let count = chunk.len().min(buffer.len() - filled);
                buffer[filled..][..count].copy_from_slice(&chunk[..count]);
                filled += count;
                moved.set(moved.get() + count as u64);
            }
            Ok(filled)
        };
        self.call_while(TransferDirection::Download, || patience(moved.take()), read)
    }

    async fn is_unlisted(&self, store: &AmazonS3) -> bool {
        use object_store::list::PaginatedListStore;
        let listing = store.list_paginated(Some(self.key()), PaginatedListOptions::default()).await;
        listing.is_ok_and(|page| page.result.objects.iter().all(|object| object.location != self.key))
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
        let began = Instant::now();
        self.call_while(TransferDirection::Upload, || began.elapsed() < timeout, delete)
    }

    fn call_while<T>(
        &self,
        direction: TransferDirection,
        mut may_go_on: impl FnMut() -> bool,
        call: impl AsyncFnOnce(AmazonS3) -> object_store::Result<T>,
    ) -> Result<T> {
        let (began, client) = (Instant::now(), self.client(direction)?);
        self.runtime()?.block_on(async {
            let mut call = pin!(call(client));
            loop {
                match tokio::time::timeout(PATIENCE_INTERVAL, &mut call).await {
                    Ok(outcome) => return outcome.map_err(|error| S3Error::from_store(&error, self)),
                    Err(_) if may_go_on() => {}
                    Err(_) => {
                        let detail = format!("no answer in {} s", began.elapsed().as_secs());
                        return Err(S3Error::new(S3ErrorKind::Unavailable, self, &detail));
                    }
                }
            }
        })
    }
}

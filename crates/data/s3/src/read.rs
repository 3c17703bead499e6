//! Listing objects, and reading ranges of the versions that were listed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::TryStreamExt;
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;

use crate::bucket::TransferDirection;
use crate::error::{Result, S3Error, S3ErrorKind};
use crate::hedge::hedged;
use crate::listing::Cursor;
use crate::listing_page::PageNotes;
use crate::retry::{RETRY_WINDOW, retry_unavailable};
use crate::settings::has_one_bucket;
use crate::url::S3Url;

/// The limit on a listing that is not packed, which bounds the client's memory.
const MAX_LISTED_OBJECTS: usize = 2_000_000;
/// A look at a folder ends with this many names, which is one full page.
const MAX_CHILDREN: usize = 1000;

#[derive(Clone, Debug)]
pub struct ListedObject {
    pub url: S3Url,
    pub size: u64,
    /// Some stores omit the ETag from a listing. [`S3Url::head`] then returns it.
    pub etag: Option<String>,
}

/// The names of the objects and folders that are directly in a folder.
#[derive(Clone, Debug)]
pub struct FolderListing {
    pub names: Vec<String>,
    /// False if the folder has more children than these.
    pub is_complete: bool,
}

/// One version of an object.
#[derive(Clone, Debug)]
pub struct S3Object {
    pub url: S3Url,
    pub size: u64,
    /// If this is empty, any version of that size is read.
    pub etag: String,
}

impl S3Url {
    /// The objects in this folder and below, in the order of their keys.
    pub fn list(&self) -> Result<Vec<ListedObject>> {
        self.list_prefix(&if self.key().is_empty() { String::new() } else { format!("{}/", self.key) })
    }

    /// The objects in this bucket whose keys start with `prefix`, which may end in the middle of a name.
    pub fn list_prefix(&self, prefix: &str) -> Result<Vec<ListedObject>> {
        self.list_needed(prefix, |_| true)
    }

    /// Like [`Self::list_prefix`], but an object that cannot be read because its key is like `a//b` fails the listing
    /// only if that key `is_needed`.
    pub fn list_needed(&self, prefix: &str, is_needed: impl Fn(&str) -> bool) -> Result<Vec<ListedObject>> {
        let mut listed = Vec::new();
        let mut cursor = Cursor::default();
        while !cursor.has_ended {
            if cursor.keys > MAX_LISTED_OBJECTS {
                return Err(self.too_many_objects());
            }
            listed.extend(self.next_page(prefix, &mut cursor, &is_needed)?);
        }
        // Not every store lists in this order.
        listed.sort_by(|a, b| a.url.key().cmp(b.url.key()));
        Ok(listed)
    }

    /// Lists the first children of a folder of this bucket. `folder` is empty, or ends in a slash.
    pub fn list_children(&self, folder: &str) -> Result<FolderListing> {
        assert!(folder.is_empty() || folder.ends_with('/'), "{folder} is not a folder's prefix");
        let mut names = Vec::new();
        let mut page_token = None;
        // Any page may be short or empty, as where many objects of a versioned bucket have been deleted.
        for _ in 0..MAX_LISTED_OBJECTS {
            let options =
                PaginatedListOptions { delimiter: Some("/".into()), page_token, ..Default::default() };
            let (page, notes) = self.list_page(folder, options)?;
            let objects = page.result.objects.iter().map(|object| &object.location);
            let keys = objects.chain(&page.result.common_prefixes);
            let children = keys.filter_map(|key| key.as_ref().strip_prefix(folder)?.split('/').next());
            names.extend(children.map(String::from));
            page_token = page.page_token;
            if page_token.is_none() || notes.lacks_token || names.len() >= MAX_CHILDREN {
                return Ok(FolderListing { names, is_complete: page_token.is_none() && !notes.lacks_token });
            }
        }
        Err(S3Error::new(S3ErrorKind::Unavailable, self, "its listing does not end"))
    }

    pub(crate) fn list_page(
        &self,
        prefix: &str,
        mut options: PaginatedListOptions,
    ) -> Result<(PaginatedListResult, PageNotes)> {
        let notes = Arc::new(Mutex::new(PageNotes::default()));
        options.extensions.insert(notes.clone());
        let mut page = retry_unavailable(|| {
            self.call(TransferDirection::Download, async |store| {
                store.list_paginated(Some(prefix), options.clone()).await
            })
        })?;
        let mut notes = std::mem::take(&mut *notes.lock());
        // A host such as `scans.archive.example` seems to name two buckets, and only the store knows which it does.
        if let Some(other) = notes.bucket.as_ref().filter(|&it| *it != self.bucket && has_one_bucket()) {
            return Err(S3Error::new(
                S3ErrorKind::Rejected,
                self,
                &format!("the endpoint is that of the bucket {other}"),
            ));
        }
        page.page_token.take_if(|_| notes.is_last);
        if page.page_token.is_some() && page.page_token == options.page_token {
            return Err(S3Error::new(S3ErrorKind::Unavailable, self, "its listing does not end"));
        }
        // Some stores list keys outside the prefix. The empty object that marks a folder has lost its final slash here.
        page.result.objects.retain(|object| {
            let key = object.location.as_ref();
            key.starts_with(prefix) || object.size == 0 && prefix.strip_suffix('/') == Some(key)
        });
        // These keys are still escaped for XML, so only the text before the first escape can be compared.
        notes.unreadable_keys.retain(|key| {
            key.starts_with(prefix) || key.split_once('&').is_some_and(|(start, _)| prefix.starts_with(start))
        });
        Ok((page, notes))
    }

    /// Returns the object's current version.
    pub fn head(&self) -> Result<S3Object> {
        let found = self.call(TransferDirection::Download, async |store| store.head(&self.key).await)?;
        let etag = found.e_tag.ok_or_else(|| S3Error::new(S3ErrorKind::Rejected, self, "it has no ETag"))?;
        Ok(S3Object { url: self.clone(), size: found.size, etag })
    }

    /// Like [`Self::head`], for sorted locations. Where many are in one folder, a page of a listing has up to 1,000.
    pub fn head_all(mut urls: &[Self]) -> Result<Vec<S3Object>> {
        /// A page takes about as long as this many requests for one object each.
        const HEADS_PER_PAGE: usize = 8;
        let mut found = Vec::with_capacity(urls.len());
        let mut may_list = true;
        while let Some(first) = urls.split_off_first() {
            found.push(first.head()?);
            let folder = first.key().strip_suffix(first.name()).expect("a key ends in its name");
            let is_near = |other: &Self| other.bucket == first.bucket && other.key().starts_with(folder);
            if !may_list || !urls.get(HEADS_PER_PAGE).is_some_and(is_near) {
                continue;
            }
            let after_first = PaginatedListOptions { offset: Some(first.key().into()), ..Default::default() };
            let listed = match first.list_page(folder, after_first) {
                Err(error) if error.kind == S3ErrorKind::Rejected => Vec::new(),
                page => page?.0.result.objects,
            };
            let before = found.len();
            for object in listed {
                let url = first.at(object.location);
                if let Some(etag) = object.e_tag.filter(|_| urls.first() == Some(&url)) {
                    found.push(S3Object { url, size: object.size, etag });
                    urls = &urls[1..];
                }
            }
            // Some credentials may not list, and some stores list no ETags.
            may_list = found.len() > before;
        }
        Ok(found)
    }
}

impl ListedObject {
    pub fn into_object(self) -> Result<S3Object> {
        match self.etag {
            Some(etag) => Ok(S3Object { url: self.url, size: self.size, etag }),
            None => self.url.head(),
        }
    }
}

impl From<S3Object> for ListedObject {
    fn from(S3Object { url, size, etag }: S3Object) -> Self {
        Self { url, size, etag: Some(etag) }
    }
}

impl S3Object {
    /// Fills `buffer` with the bytes from `offset` on.
    pub fn read(&self, offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        self.url.runtime()?.block_on(self.stream(offset..offset + buffer.len() as u64, |chunk| {
            buffer.split_off_mut(..chunk.len()).expect("no more than was asked for").copy_from_slice(chunk);
            Ok(())
        }))
    }

    /// Reads in the background. It passes the bytes to `consume` as they arrive, and then the outcome to `finish`.
    pub fn download<S: Send + 'static, E: From<S3Error> + Send + 'static>(
        self: Arc<Self>,
        bytes: Range<u64>,
        mut sink: S,
        consume: fn(&mut S, &[u8]) -> Result<(), E>,
        finish: fn(S, Result<(), E>),
    ) {
        match self.url.runtime() {
            Ok(runtime) => drop(runtime.spawn(async move {
                let outcome = self.stream(bytes, |chunk| consume(&mut sink, chunk)).await;
                finish(sink, outcome);
            })),
            Err(error) => finish(sink, Err(error.into())),
        }
    }

    /// Passes exactly these bytes to `consume` as they arrive, however slowly. It takes one request, unless the response
    /// is interrupted.
    async fn stream<E: From<S3Error>>(
        &self,
        mut bytes: Range<u64>,
        mut consume: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let unavailable = |detail| S3Error::new(S3ErrorKind::Unavailable, &self.url, detail);
        while !bytes.is_empty() {
            let requested = Instant::now();
            let mut last_arrival = requested;
            let mut body = self.request(bytes.clone()).await?.into_stream();
            let outcome = loop {
                match self.url.with_deadline(TransferDirection::Download, body.try_next()).await {
                    Ok(Some(chunk)) if chunk.len() as u64 > bytes.end - bytes.start => {
                        return Err(unavailable("the answer is too long").into());
                    }
                    Ok(Some(chunk)) => {
                        (bytes.start, last_arrival) = (bytes.start + chunk.len() as u64, Instant::now());
                        crate::traffic::count_bytes(chunk.len());
                        consume(&chunk)?;
                    }
                    Ok(None) if bytes.is_empty() => break Ok(()),
                    Ok(None) => break Err(unavailable("the answer is too short")),
                    Err(error) => break Err(error),
                }
            };
            // The library resumes a response only within its retry window, which a slow transfer uses up.
            let was_slow = last_arrival > requested + RETRY_WINDOW / 4;
            match outcome {
                Err(error) if error.kind == S3ErrorKind::Unavailable && was_slow => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Returns once the response has begun.
    async fn request(&self, bytes: Range<u64>) -> Result<GetResult> {
        let options = GetOptions {
            if_match: Some(self.etag.clone()).filter(|etag| !etag.is_empty()),
            range: Some(bytes.into()),
            ..GetOptions::default()
        };
        let store = self.url.client(TransferDirection::Download)?;
        let response = hedged(|| store.get_opts(&self.url.key, options.clone()));
        let response = self.url.with_deadline(TransferDirection::Download, response).await?;
        // Not every store honours `If-Match`.
        let etag = response.meta.e_tag.as_deref().map(|etag| etag.trim_matches('"'));
        let has_same_etag = self.etag.is_empty() || etag == Some(self.etag.trim_matches('"'));
        if response.meta.size != self.size || !has_same_etag {
            return Err(S3Error::new(S3ErrorKind::Changed, &self.url, "it has another size or ETag"));
        }
        Ok(response)
    }
}

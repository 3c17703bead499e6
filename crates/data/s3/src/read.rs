//! Listing objects, and reading ranges of the versions that were listed.

use std::ops::Range;

use futures::TryStreamExt;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::{GetOptions, ObjectStore, ObjectStoreExt};

use crate::bucket::Way;
use crate::{Error, ErrorKind, Result, Url};

/// A longer listing would not fit a job's plan many times over.
const MOST_LISTED: usize = 2_000_000;
/// The library retries a request, but not a listing whose body is cut short.
const TRIES_OF_A_PAGE: usize = 2;

#[derive(Clone, Debug)]
pub struct Listed {
    pub url: Url,
    pub size: u64,
    /// Some stores leave it out of a listing. [`Url::head`] then gives it.
    pub etag: Option<String>,
}

/// The names of the objects and folders that are directly in a folder.
#[derive(Clone, Debug)]
pub struct Children {
    pub names: Vec<String>,
    /// False if the folder has more children than one page of a listing holds.
    pub is_complete: bool,
}

/// One version of an object.
#[derive(Clone, Debug)]
pub struct Object {
    pub url: Url,
    pub size: u64,
    pub etag: String,
}

impl Url {
    /// The objects in this folder and below, in the order of their keys.
    pub fn list(&self) -> Result<Vec<Listed>> {
        self.list_from(&if self.key().is_empty() { String::new() } else { format!("{}/", self.key) })
    }

    /// The objects in this bucket whose keys start with `prefix`, which may end in the middle of a name.
    pub fn list_from(&self, prefix: &str) -> Result<Vec<Listed>> {
        let (mut listed, mut page_token) = (Vec::new(), None);
        for _ in 0..MOST_LISTED {
            let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
            let page = persist(TRIES_OF_A_PAGE, || {
                self.call(Way::Down, async |store| store.list_paginated(Some(prefix), options.clone()).await)
            })?;
            listed.extend(page.result.objects.into_iter().map(|object| Listed {
                url: self.at(object.location),
                size: object.size,
                etag: object.e_tag,
            }));
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(listed);
            } else if listed.len() > MOST_LISTED {
                break;
            }
        }
        Err(Error::new(ErrorKind::Unavailable, self, "it has too many objects to list: name fewer"))
    }

    /// Lists one page of a folder of this bucket. `folder` is empty, or ends in a slash.
    pub fn first_children(&self, folder: &str) -> Result<Children> {
        assert!(folder.is_empty() || folder.ends_with('/'), "{folder} is not a folder's prefix");
        let options = PaginatedListOptions { delimiter: Some("/".into()), ..PaginatedListOptions::default() };
        let page = persist(TRIES_OF_A_PAGE, || {
            self.call(Way::Down, async |store| store.list_paginated(Some(folder), options.clone()).await)
        })?;
        let objects = page.result.objects.iter().map(|object| &object.location);
        let keys = objects.chain(&page.result.common_prefixes);
        let names = keys.filter_map(|key| key.as_ref().strip_prefix(folder)?.split('/').next());
        Ok(Children { names: names.map(String::from).collect(), is_complete: page.page_token.is_none() })
    }

    /// The object as it is now.
    pub fn head(&self) -> Result<Object> {
        let found = self.call(Way::Down, async |store| store.head(&self.key).await)?;
        let etag = found.e_tag.ok_or_else(|| Error::new(ErrorKind::Refused, self, "it has no ETag"))?;
        Ok(Object { url: self.clone(), size: found.size, etag })
    }
}

impl Listed {
    pub fn pin(self) -> Result<Object> {
        match self.etag {
            Some(etag) => Ok(Object { url: self.url, size: self.size, etag }),
            None => self.url.head(),
        }
    }
}

impl From<Object> for Listed {
    fn from(Object { url, size, etag }: Object) -> Self {
        Self { url, size, etag: Some(etag) }
    }
}

impl Object {
    /// Fills `buffer` with the bytes from `offset` on.
    pub fn read(&self, offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        self.pour(offset..offset + buffer.len() as u64, |piece| {
            buffer.split_off_mut(..piece.len()).expect("no more than was asked for").copy_from_slice(piece);
            Ok(())
        })
    }

    /// Hands over exactly these bytes, as they arrive. One request does it, unless that is cut short.
    pub fn pour<E: From<Error>>(
        &self,
        bytes: Range<u64>,
        mut take: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        if bytes.is_empty() {
            return Ok(());
        }
        let mut left = bytes.end - bytes.start;
        let options = GetOptions {
            if_match: Some(self.etag.clone()),
            range: Some(bytes.into()),
            ..GetOptions::default()
        };
        let fail = |kind, detail| Ok(Err(Error::new(kind, &self.url, detail).into()));
        self.url.call(Way::Down, async |store| {
            let answer = store.get_opts(&self.url.key, options).await?;
            // Not every store heeds If-Match.
            let etag = answer.meta.e_tag.as_deref().map(|etag| etag.trim_matches('"'));
            if (answer.meta.size, etag) != (self.size, Some(self.etag.trim_matches('"'))) {
                return fail(ErrorKind::Changed, "it has another size or ETag");
            }
            let mut body = answer.into_stream();
            while let Some(piece) = body.try_next().await? {
                if piece.len() as u64 > left {
                    return fail(ErrorKind::Unavailable, "the answer is too long");
                }
                left -= piece.len() as u64;
                if let Err(error) = take(&piece) {
                    return Ok(Err(error));
                }
            }
            if left == 0 { Ok(Ok(())) } else { fail(ErrorKind::Unavailable, "the answer is too short") }
        })?
    }
}

/// Calls again while the store is unavailable, up to this many times in all.
pub(crate) fn persist<T>(tries: usize, mut call: impl FnMut() -> Result<T>) -> Result<T> {
    for _ in 1..tries {
        match call() {
            Err(error) if error.kind == ErrorKind::Unavailable => {}
            ended => return ended,
        }
    }
    call()
}

//! Lists a prefix page by page, and a long one in several ranges of keys at once.
//!
//! A page takes a round trip, so 800,000 keys take half a minute in sequence. The keys ahead are unknown, so a range is cut
//! where a name of its latest page would change next: after `day=17/part-…`, at `day=18` and at `day=2`.
//!
//! Stores differ in their order and in what `start-after` hides, so no range is believed until it is shown to *join* the one
//! before it. That one reads on by its tokens, and must meet exactly the keys of the range's first page, and then get the same
//! token. By induction the ranges are then the pages of one listing in sequence. If any does not join, the store is listed so.

use std::hash::{DefaultHasher, Hash, Hasher};

use object_store::list::PaginatedListOptions;
use parking_lot::{Condvar, Mutex};

use crate::error::{Result, S3Error, S3ErrorKind};
use crate::listing_page::LACKS_TOKEN;
use crate::read::ListedObject;
use crate::settings::is_amazon;
use crate::url::S3Url;

/// Ranges are used only after this many keys have come in order.
const KEYS_IN_SEQUENCE: usize = 8000;
const THREADS: usize = 16;
/// This ends a listing that never would. Its keys take a few GB even when packed.
const MAX_KEYS: usize = 20_000_000;

/// The pages of a listing, in the store's order.
pub struct Pages<T> {
    pub pages: Vec<T>,
    /// Whether each page was requested only after the one before it had arrived.
    pub is_sequential: bool,
}

/// A position in a listing.
#[derive(Clone, Default)]
pub(crate) struct Cursor {
    /// The key after which this range begins.
    start: String,
    /// The latest key, or the one after which the listing begins.
    after: String,
    token: Option<String>,
    /// The last key that belongs to this range.
    until: Option<String>,
    /// The keys so far. An empty page counts as one.
    pub keys: usize,
    /// The keys that it has seen beyond `until`.
    beyond: Digest,
    /// The keys of its first page, and the token that came with them.
    first_page: Option<(Digest, Option<String>)>,
    /// The size of the next page, if it is not the store's choice.
    max_keys: Option<usize>,
    is_out_of_order: bool,
    pub has_ended: bool,
}

/// Stands for a sequence of keys.
#[derive(Clone, Default)]
struct Digest {
    keys: usize,
    hasher: DefaultHasher,
}

impl Digest {
    fn add(&mut self, object: &ListedObject) {
        self.keys += 1;
        object.url.key().hash(&mut self.hasher);
    }
}

impl PartialEq for Digest {
    fn eq(&self, other: &Self) -> bool {
        (self.keys, self.hasher.finish()) == (other.keys, other.hasher.finish())
    }
}

impl S3Url {
    /// Like [`Self::list_needed`], but keeps only what `pack` makes of each page.
    pub fn list_pages<T: Send>(
        &self,
        prefix: &str,
        is_needed: impl Fn(&str) -> bool + Sync,
        pack: impl Fn(Vec<ListedObject>) -> T + Sync,
    ) -> Result<Pages<T>> {
        let next_page = |cursor: &mut Cursor| self.next_page(prefix, cursor, &is_needed);
        let mut cursor = Cursor::default();
        let mut pages = Vec::new();
        let mut may_use_ranges = true;
        while !cursor.has_ended {
            if cursor.keys > MAX_KEYS {
                return Err(self.too_many_objects());
            }
            if cursor.keys >= KEYS_IN_SEQUENCE
                && !cursor.is_out_of_order
                && std::mem::take(&mut may_use_ranges)
            {
                let store = Store { next_page: &next_page, has_trusted_tokens: is_amazon() };
                match list_ranges(cursor.clone(), prefix.len(), &store, &pack) {
                    Err(RangeError::Failed(error)) if error.kind != S3ErrorKind::Rejected => {
                        return Err(error);
                    }
                    Err(RangeError::TooLong) => return Err(self.too_many_objects()),
                    Err(_) => {}
                    Ok(rest) => {
                        pages.extend(rest);
                        return Ok(Pages { pages, is_sequential: false });
                    }
                }
            }
            pages.push(pack(next_page(&mut cursor)?));
        }
        Ok(Pages { pages, is_sequential: true })
    }

    pub(crate) fn next_page(
        &self,
        prefix: &str,
        cursor: &mut Cursor,
        is_needed: impl Fn(&str) -> bool,
    ) -> Result<Vec<ListedObject>> {
        let page_token = cursor.token.take();
        let offset = Some(cursor.after.clone()).filter(|after| page_token.is_none() && !after.is_empty());
        let options =
            PaginatedListOptions { page_token, offset, max_keys: cursor.max_keys, ..Default::default() };
        let (page, notes) = self.list_page(prefix, options)?;
        if notes.lacks_token {
            return Err(S3Error::new(S3ErrorKind::Unavailable, self, LACKS_TOKEN));
        }
        if let Some(key) = notes.unreadable_keys.iter().find(|key| is_needed(key)) {
            let detail = format!(
                "the key {key} has two slashes in a row, a folder named . or .., or a control character. Rename it"
            );
            return Err(S3Error::new(S3ErrorKind::Unsupported, self, &detail));
        }
        let objects = page.result.objects.into_iter();
        let objects =
            objects.map(|it| ListedObject { url: self.at(it.location), size: it.size, etag: it.e_tag });
        Ok(cursor.advance(objects.collect(), page.page_token))
    }

    pub(crate) fn too_many_objects(&self) -> S3Error {
        S3Error::new(S3ErrorKind::Unavailable, self, "it has too many objects to list: name fewer")
    }
}

impl Cursor {
    /// Returns the objects of a page that belong to this range.
    fn advance(&mut self, mut page: Vec<ListedObject>, token: Option<String>) -> Vec<ListedObject> {
        // The empty object that marks a folder has lost its final slash, so the range before this one may have had it.
        if self.keys == 0 && page.first().is_some_and(|it| it.size == 0 && it.url.key() == self.after) {
            page.remove(0);
        }
        let keys = [self.after.as_str()].into_iter().chain(page.iter().map(|it| it.url.key()));
        self.is_out_of_order |= !keys.is_sorted_by(|one, next| one < next);
        if let Some(last) = page.last() {
            self.after = last.url.key().into();
        }
        self.first_page.get_or_insert_with(|| {
            let mut keys = Digest::default();
            page.iter().for_each(|it| keys.add(it));
            (keys, token.clone())
        });
        let is_beyond =
            |it: &mut ListedObject| self.until.as_deref().is_some_and(|until| it.url.key() > until);
        page.extract_if(.., is_beyond).for_each(|it| self.beyond.add(&it));
        self.keys += page.len().max(1);
        self.has_ended = token.is_none() || self.beyond.keys > 0;
        self.token = token;
        page
    }

    /// Gives away up to `count` ranges from the far end of this one, whose latest page began with `first`.
    fn cut(&mut self, first: &str, fixed_bytes: usize, count: usize) -> Vec<Self> {
        let common = first.bytes().zip(self.after.bytes()).take_while(|(one, other)| one == other).count();
        let mut ranges = Vec::new();
        // A cut at the last common byte would leave a range of about one page.
        for at in fixed_bytes..common.saturating_sub(1) {
            let byte = self.after.as_bytes()[at];
            if !byte.is_ascii_alphanumeric() || ranges.len() == count {
                continue;
            }
            let bound = format!("{}{}", &self.after[..at], char::from(byte + 1));
            if self.until.as_ref().is_none_or(|until| bound < *until) {
                ranges.push(self.split_off(bound));
            }
        }
        ranges
    }

    /// Ends this range at `bound`, and returns the rest.
    fn split_off(&mut self, bound: String) -> Self {
        let until = self.until.replace(bound.clone());
        Self { start: bound.clone(), after: bound, until, ..Self::default() }
    }
}

enum RangeError {
    Failed(S3Error),
    /// The ranges may differ from a listing in sequence.
    Unproven,
    TooLong,
}

struct Store<'a> {
    next_page: &'a (dyn Fn(&mut Cursor) -> Result<Vec<ListedObject>> + Sync),
    /// Amazon's tokens differ from one request to the next, but it specifies that they hold only a position.
    has_trusted_tokens: bool,
}

impl Store<'_> {
    /// Reads on from the end of `range`, as far as the first page of `next` went.
    fn check_join(&self, mut range: Cursor, next: &Cursor) -> Result<(), RangeError> {
        let (keys, token) = next.first_page.as_ref().expect("it has been listed");
        // If that page was the last, so must this range's be.
        let wanted = keys.keys + usize::from(token.is_none());
        let own_keys = range.keys;
        while range.beyond.keys < wanted && range.token.is_some() && range.keys <= own_keys + wanted {
            range.max_keys = Some(wanted - range.beyond.keys);
            // A key of the range's own has come after its end.
            if !(self.next_page)(&mut range).map_err(RangeError::Failed)?.is_empty() {
                return Err(RangeError::Unproven);
            }
        }
        let goes_on_alike =
            range.token == *token || self.has_trusted_tokens && range.token.is_some() && token.is_some();
        let joins = range.beyond == *keys && goes_on_alike && !range.is_out_of_order;
        if joins { Ok(()) } else { Err(RangeError::Unproven) }
    }

    /// Tries one join, so that a store whose ranges can never be proven is not listed twice.
    fn try_join(&self, mut range: Cursor) -> Result<(), RangeError> {
        let mut next = range.split_off(range.after.clone());
        (self.next_page)(&mut next).map_err(RangeError::Failed)?;
        self.check_join(range, &next)
    }

    fn check_joins(&self, mut ranges: Vec<Cursor>) -> Result<(), RangeError> {
        ranges.sort_unstable_by(|one, other| one.start.cmp(&other.start));
        let pairs = Vec::from_iter(ranges.windows(2));
        std::thread::scope(|scope| {
            let check =
                |pairs: &[&[Cursor]]| pairs.iter().try_for_each(|it| self.check_join(it[0].clone(), &it[1]));
            let shares = pairs.chunks(pairs.len().div_ceil(THREADS).max(1));
            let threads = Vec::from_iter(shares.map(|pairs| scope.spawn(move || check(pairs))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
        })
    }
}

struct Ranges<T> {
    waiting: Vec<Cursor>,
    ended: Vec<Cursor>,
    running: usize,
    keys: usize,
    /// Each page that has keys, with the first of them.
    pages: Vec<(String, T)>,
    error: Option<RangeError>,
}

/// Lists all that follows `start`. Every key begins with the same `fixed_bytes`.
fn list_ranges<T: Send>(
    start: Cursor,
    fixed_bytes: usize,
    store: &Store,
    pack: &(impl Fn(Vec<ListedObject>) -> T + Sync),
) -> Result<Vec<T>, RangeError> {
    store.try_join(start.clone())?;
    let shared = Mutex::new(Ranges {
        waiting: vec![start],
        ended: Vec::new(),
        running: 0,
        keys: 0,
        pages: Vec::new(),
        error: None,
    });
    let changed = Condvar::new();
    let work = || {
        let mut ranges = shared.lock();
        loop {
            changed.wait_while(&mut ranges, |it| it.waiting.is_empty() && it.running > 0);
            let Some(mut cursor) = ranges.waiting.pop().filter(|_| ranges.error.is_none()) else { return };
            ranges.running += 1;
            let page = parking_lot::MutexGuard::unlocked(&mut ranges, || {
                let page = (store.next_page)(&mut cursor)?;
                Ok((page.len(), page.first().map(|it| it.url.key().to_owned()), pack(page)))
            });
            ranges.running -= 1;
            match page {
                Err(error) => ranges.error = Some(RangeError::Failed(error)),
                Ok(_) if cursor.is_out_of_order => ranges.error = Some(RangeError::Unproven),
                Ok(_) if ranges.keys > MAX_KEYS => ranges.error = Some(RangeError::TooLong),
                Ok((keys, first, page)) => {
                    ranges.keys += keys.max(1);
                    if let Some(first) = first {
                        let idle = THREADS.saturating_sub(1 + ranges.running + ranges.waiting.len());
                        let count = if cursor.has_ended { 0 } else { idle };
                        ranges.waiting.extend(cursor.cut(&first, fixed_bytes, count));
                        ranges.pages.push((first, page));
                    }
                    if cursor.has_ended { &mut ranges.ended } else { &mut ranges.waiting }.push(cursor);
                }
            }
            changed.notify_all();
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(work))));
    let Ranges { mut pages, ended, error, .. } = shared.into_inner();
    error.map_or_else(|| store.check_joins(ended), Err)?;
    pages.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    Ok(pages.into_iter().map(|(_, page)| page).collect())
}

#[cfg(test)]
mod tests;

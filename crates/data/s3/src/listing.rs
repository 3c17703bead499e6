//! Lists a prefix page by page, and a long one in several ranges of keys at once.
//!
//! A page takes a round trip, so 800,000 keys take half a minute in sequence. The keys ahead are unknown, so a range is cut
//! where a name of its latest page would change next: after `day=17/part-…`, at `day=18` and at `day=2`.
//!
//! That relies on S3's order of keys, so the order is checked throughout. A range's first page shows only the keys after its
//! start, and would hide one that is out of place. So the range before it reads on for a whole page past its own end. A store
//! whose pages show any other order, or that ignores `start-after`, is listed in sequence.

use object_store::list::PaginatedListOptions;
use parking_lot::{Condvar, Mutex};

use crate::error::{Result, S3Error, S3ErrorKind};
use crate::listing_page::LACKS_TOKEN;
use crate::read::ListedObject;
use crate::url::S3Url;

/// Ranges are used only after this many keys have come in order.
const KEYS_IN_SEQUENCE: usize = 8000;
/// No page has more keys.
const MAX_PAGE_KEYS: usize = 1000;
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
    /// The latest key, or the one after which the listing begins.
    after: String,
    token: Option<String>,
    /// The last key that belongs to this range.
    until: Option<String>,
    /// The keys so far. An empty page counts as one.
    pub keys: usize,
    /// How many keys it has seen beyond `until`, only to check their order.
    keys_beyond: usize,
    is_out_of_order: bool,
    pub has_ended: bool,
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
                match list_ranges(cursor.clone(), prefix.len(), &next_page, &pack) {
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
        let (page, notes) =
            self.list_page(prefix, PaginatedListOptions { page_token, offset, ..Default::default() })?;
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
        let listed = page.len();
        page.retain(|it| self.until.as_deref().is_none_or(|until| it.url.key() <= until));
        self.keys_beyond += listed - page.len();
        self.keys += page.len().max(1);
        self.has_ended = token.is_none() || self.keys_beyond >= MAX_PAGE_KEYS;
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
                let until = self.until.replace(bound.clone());
                ranges.push(Self { after: bound, until, ..Self::default() });
            }
        }
        ranges
    }
}

enum RangeError {
    Failed(S3Error),
    OutOfOrder,
    TooLong,
}

struct Ranges<T> {
    waiting: Vec<Cursor>,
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
    next_page: &(impl Fn(&mut Cursor) -> Result<Vec<ListedObject>> + Sync),
    pack: &(impl Fn(Vec<ListedObject>) -> T + Sync),
) -> Result<Vec<T>, RangeError> {
    let shared =
        Mutex::new(Ranges { waiting: vec![start], running: 0, keys: 0, pages: Vec::new(), error: None });
    let changed = Condvar::new();
    let work = || {
        let mut ranges = shared.lock();
        loop {
            changed.wait_while(&mut ranges, |it| it.waiting.is_empty() && it.running > 0);
            let Some(mut cursor) = ranges.waiting.pop().filter(|_| ranges.error.is_none()) else { return };
            ranges.running += 1;
            let page = parking_lot::MutexGuard::unlocked(&mut ranges, || {
                let page = next_page(&mut cursor)?;
                Ok((page.len(), page.first().map(|it| it.url.key().to_owned()), pack(page)))
            });
            ranges.running -= 1;
            match page {
                Err(error) => ranges.error = Some(RangeError::Failed(error)),
                Ok(_) if cursor.is_out_of_order => ranges.error = Some(RangeError::OutOfOrder),
                Ok(_) if ranges.keys > MAX_KEYS => ranges.error = Some(RangeError::TooLong),
                Ok((keys, first, page)) => {
                    ranges.keys += keys.max(1);
                    if let Some(first) = first {
                        let idle = THREADS.saturating_sub(1 + ranges.running + ranges.waiting.len());
                        let count = if cursor.has_ended || cursor.keys_beyond > 0 { 0 } else { idle };
                        ranges.waiting.extend(cursor.cut(&first, fixed_bytes, count));
                        ranges.pages.push((first, page));
                    }
                    ranges.waiting.extend((!cursor.has_ended).then_some(cursor));
                }
            }
            changed.notify_all();
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(work))));
    let Ranges { mut pages, error, .. } = shared.into_inner();
    pages.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    error.map_or_else(|| Ok(pages.into_iter().map(|(_, page)| page).collect()), Err)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    const PAGE: usize = 50;

    /// Lists these keys as a store that has them in this order would. It also returns how many ranges were begun.
    fn list(keys: &[String], honours_start: bool) -> Option<(Vec<String>, usize)> {
        let bucket = S3Url::parse("s3://lake").unwrap().unwrap();
        let ranges = AtomicUsize::new(0);
        let next_page = |cursor: &mut Cursor| {
            let start = cursor.after.clone();
            let is_hidden = |key: &&String| honours_start && **key <= start;
            let is_first_page = cursor.token.is_none();
            let first = cursor.token.take().map(|token| token.parse().unwrap()).unwrap_or_else(|| {
                ranges.fetch_add(1, Relaxed);
                keys.iter().take_while(is_hidden).count()
            });
            let object =
                |key: &String| ListedObject { url: bucket.join_path(key).unwrap(), size: 1, etag: None };
            let token = (first + PAGE < keys.len()).then(|| (first + PAGE).to_string());
            let page = keys[first..].iter().take(PAGE).filter(|key| !(is_first_page && is_hidden(key)));
            Ok(cursor.advance(page.map(object).collect(), token))
        };
        let names = |page: Vec<ListedObject>| Vec::from_iter(page.iter().map(|it| it.url.key().to_owned()));
        let pages = list_ranges(Cursor::default(), "t/".len(), &next_page, &names).ok()?;
        Some((pages.concat(), ranges.into_inner()))
    }

    #[test]
    fn ranges_have_every_key_once_whatever_the_names() {
        let layouts: [fn(usize) -> String; 4] = [
            |n| format!("t/day={}/part-{n:06}.parquet", n / 70),
            |n| format!("t/{n}"),
            |n| format!("t/{:016x}", (n as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            |n| format!("t/région={}/z{}é", ["Åre", "Zug", "z", "z-9"][n % 4], n),
        ];
        for name in layouts {
            let mut keys = Vec::from_iter((0..30_000).map(name));
            keys.sort();
            let (listed, ranges) = list(&keys, true).unwrap();
            assert!(
                listed == keys && ranges > 8,
                "{} keys like {} in {ranges} ranges",
                listed.len(),
                keys[0]
            );
        }
    }

    #[test]
    fn ranges_are_given_up_in_a_store_that_does_not_keep_the_order() {
        let mut keys = Vec::from_iter((0..5000).map(|n| format!("t/part-{n:06}")));
        assert_eq!(list(&keys, false), None);
        keys.swap(3000, 4000);
        assert_eq!(list(&keys, true), None);
    }

    #[test]
    fn a_key_that_is_listed_late_is_not_hidden_by_the_start_of_a_range() {
        let sorted = Vec::from_iter((0..9000).map(|n| format!("t/day={}/{n:06}", n / 990)));
        for late in (990..8000).step_by(990).map(|cut| cut + PAGE - 1) {
            let mut keys = sorted.clone();
            keys.insert(late, "t/day=0/000000-late".into());
            assert!(list(&keys, true).is_none(), "a key at {late} went unnoticed");
        }
    }
}

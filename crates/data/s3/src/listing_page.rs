//! Checks each page of a listing before `object_store` parses it.
//!
//! That library takes any XML for a listing, takes any page without a continuation token for the last one, and fails a
//! whole page for one key that it has no path for, such as `a//b`.

use std::io;
use std::sync::Arc;

use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use parking_lot::Mutex;

pub(crate) const LACKS_TOKEN: &str =
    "a listing is truncated and has no continuation token: the store must support ListObjectsV2";

/// What the library's result does not say about a page.
#[derive(Default)]
pub(crate) struct PageNotes {
    /// Whether more pages follow, and cannot be asked for.
    pub lacks_token: bool,
    /// Whether the page says that none follows. Some stores send a token even then.
    pub is_last: bool,
    /// The bucket that the store says it has listed.
    pub bucket: Option<String>,
    /// The keys of the objects with content that were left out because no request can name them.
    pub unreadable_keys: Vec<String>,
}

/// Returns the page for the library to parse. `notes` is an extension of the request, if its caller wants them.
pub(crate) fn check(page: &str, notes: Option<Arc<Mutex<PageNotes>>>) -> Result<String, HttpError> {
    let fail = |kind, message: &str| Err(HttpError::new(kind, io::Error::other(message)));
    let is_truncated = text_of(page, "IsTruncated").map(|text| text.trim() == "true");
    if is_truncated.is_none() && !page.contains("<ListBucketResult") {
        // The library retries this kind of error.
        return fail(HttpErrorKind::Interrupted, "the answer to a listing is not a listing");
    }
    let lacks_token = is_truncated == Some(true)
        && text_of(page, "NextContinuationToken").is_none_or(|token| token.trim().is_empty());
    let mut unreadable_keys = Vec::new();
    let page = without_unreadable(page, "CommonPrefixes", "Prefix", |_, _| {});
    let page = without_unreadable(&page, "Contents", "Key", |key, entry| {
        unreadable_keys.extend((text_of(entry, "Size") != Some("0")).then(|| key.to_owned()))
    });
    match notes {
        Some(notes) => {
            *notes.lock() = PageNotes {
                lacks_token,
                is_last: is_truncated == Some(false),
                bucket: text_of(&page, "Name").map(String::from),
                unreadable_keys,
            }
        }
        None if lacks_token => return fail(HttpErrorKind::Decode, LACKS_TOKEN),
        None => {}
    }
    Ok(page)
}

/// A `<` in a key is escaped, so the page can be searched as text.
pub(crate) fn text_of<'a>(xml: &'a str, element: &str) -> Option<&'a str> {
    xml.split_once(&format!("<{element}>"))?.1.split('<').next()
}

/// Removes each `element` whose `field` is no valid path, and passes that field and the element to `removed`.
fn without_unreadable(page: &str, element: &str, field: &str, mut removed: impl FnMut(&str, &str)) -> String {
    let start = format!("<{element}>");
    let end = format!("</{element}>");
    let mut kept = String::with_capacity(page.len());
    for piece in page.split_inclusive(&end) {
        if let Some((before, entry)) = piece.split_once(&start)
            && let Some(key) = text_of(entry, field).filter(|key| !is_path(key))
        {
            removed(key, entry);
            kept.push_str(before);
        } else {
            kept.push_str(piece);
        }
    }
    kept
}

/// A control character is escaped by its number, as in `&#13;` or `&#xD;`.
fn is_path(escaped_key: &str) -> bool {
    let number = |text: &str| text.strip_prefix('x').map_or(text.parse(), |hex| u8::from_str_radix(hex, 16));
    let mut escaped = escaped_key.split("&#").skip(1).filter_map(|rest| number(rest.split_once(';')?.0).ok());
    Path::parse(escaped_key).is_ok() && !escaped.any(|byte| byte.is_ascii_control())
}

//! Ranges in stores that keep the protocol, and in those that do not.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::*;

const PAGE: usize = 50;

#[derive(Clone, Copy, PartialEq)]
enum Quirk {
    None,
    IgnoresStart,
    /// A start that names a folder hides that folder, as in SeaweedFS.
    SkipsNamedFolder,
    /// The tokens go on hiding what the start hid.
    TokensKeepStart,
    /// No two tokens are equal, as at Amazon.
    RandomTokens {
        is_trusted: bool,
    },
}

struct Listed {
    /// It is `None` if the ranges were given up.
    keys: Option<Vec<String>>,
    ranges: usize,
}

/// Lists these keys as a store that has them in this order would: one page in sequence, and the rest in ranges.
fn list(keys: &[String], quirk: Quirk) -> Listed {
    let bucket = S3Url::parse("s3://lake").unwrap().unwrap();
    let (ranges, requests) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let next_page = |cursor: &mut Cursor| {
        let token = cursor.token.take();
        let (position, start) = match &token {
            Some(token) => token.split_once(' ').map(|(at, rest)| (at.parse().unwrap(), rest)).unwrap(),
            None => (0, cursor.after.as_str()),
        };
        ranges.fetch_add(usize::from(token.is_none()), Relaxed);
        let uses_start =
            if token.is_some() { quirk == Quirk::TokensKeepStart } else { quirk != Quirk::IgnoresStart };
        let folder = format!("{start}/");
        let is_hidden = |key: &str| {
            uses_start && (key <= start || quirk == Quirk::SkipsNamedFolder && key.starts_with(&folder))
        };
        let mut shown = (position..keys.len()).filter(|&at| !is_hidden(&keys[at]));
        let page = Vec::from_iter(shown.by_ref().take(cursor.max_keys.unwrap_or(PAGE).min(PAGE)));
        let rest = match quirk {
            Quirk::TokensKeepStart => start.into(),
            Quirk::RandomTokens { .. } => requests.fetch_add(1, Relaxed).to_string(),
            _ => String::new(),
        };
        let token = shown.next().map(|_| format!("{} {rest}", page[page.len() - 1] + 1));
        let object =
            |&at: &usize| ListedObject { url: bucket.join_path(&keys[at]).unwrap(), size: 1, etag: None };
        Ok(cursor.advance(page.iter().map(object).collect(), token))
    };
    let names = |page: Vec<ListedObject>| Vec::from_iter(page.iter().map(|it| it.url.key().to_owned()));
    let store = Store {
        next_page: &next_page,
        has_trusted_tokens: quirk == Quirk::RandomTokens { is_trusted: true },
    };
    let mut cursor = Cursor::default();
    let first = names(next_page(&mut cursor).unwrap());
    let rest = list_ranges(cursor, "t/".len(), &store, &names).ok();
    Listed { keys: rest.map(|rest| [first, rest.concat()].concat()), ranges: ranges.into_inner() }
}

fn days() -> Vec<String> {
    Vec::from_iter((0..9000).map(|n| format!("t/day={}/{n:06}", n / 990)))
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
        for quirk in [Quirk::None, Quirk::RandomTokens { is_trusted: true }] {
            let Listed { keys: listed, ranges } = list(&keys, quirk);
            assert!(listed.as_ref() == Some(&keys) && ranges > 8, "keys like {} in {ranges} ranges", keys[0]);
        }
    }
}

#[test]
fn ranges_are_given_up_in_a_store_that_does_not_keep_the_order() {
    let mut keys = Vec::from_iter((0..5000).map(|n| format!("t/part-{n:06}")));
    assert_eq!(list(&keys, Quirk::IgnoresStart).keys, None);
    keys.swap(3000, 4000);
    assert_eq!(list(&keys, Quirk::None).keys, None);
}

#[test]
fn a_key_that_is_listed_late_is_not_hidden_by_the_start_of_a_range() {
    for cut in (990..8000).step_by(990) {
        for late in [cut, cut + 1, cut + PAGE - 1, cut + PAGE, cut + 10 * PAGE] {
            let mut keys = days();
            keys.insert(late, "t/day=0/000000-late".into());
            for quirk in [Quirk::None, Quirk::TokensKeepStart] {
                assert!(list(&keys, quirk).keys.is_none(), "a key at {late} went unnoticed");
            }
        }
    }
}

#[test]
fn a_folder_that_the_start_of_a_range_names_is_not_lost() {
    let keys = days();
    assert_eq!(list(&keys, Quirk::None).keys.as_ref(), Some(&keys));
    assert!(list(&keys, Quirk::SkipsNamedFolder).keys.is_none_or(|listed| listed == keys));
}

#[test]
fn a_store_whose_tokens_prove_nothing_is_given_up_after_one_range() {
    let Listed { keys, ranges } = list(&days(), Quirk::RandomTokens { is_trusted: false });
    assert_eq!((keys, ranges), (None, 2));
}

//! Spark's `parse_url`, which has the rules of Java's `URI`: RFC 2396, with IPv6 addresses and letters beyond ASCII.
//!
//! The libraries follow the WHATWG standard. They would lower a host's case, add a path of `/`, and accept spaces.

use std::net::Ipv6Addr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder};
use arrow::datatypes::DataType;
use datafusion_common::{Result, exec_err};

use super::convert;

/// What each part may have besides letters, digits, marks and escapes.
const OF_QUERY: &str = ";/?:@&=+$,[]";
const OF_PATH: &str = ":@&=+$,;/";
const OF_USER: &str = ";:&=+$,";
const OF_REGISTRY: &str = "$,;:@&=+";

#[derive(Default)]
struct Uri<'a> {
    scheme: Option<&'a str>,
    authority: Option<&'a str>,
    user: Option<&'a str>,
    host: Option<&'a str>,
    path: Option<&'a str>,
    query: Option<&'a str>,
    /// The path with the query.
    file: Option<&'a str>,
    fragment: Option<&'a str>,
}

/// Takes the URL, the name of a part, and whether a URL that is not valid fails. Otherwise it gives NULL.
pub fn parse_url(operands: &[ArrayRef]) -> Result<ArrayRef> {
    let urls = convert(&operands[0], &DataType::Utf8)?;
    let parts = convert(&operands[1], &DataType::Utf8)?;
    let is_strict = convert(&operands[2], &DataType::Boolean)?.as_boolean().true_count() > 0;
    let mut results = StringBuilder::with_capacity(urls.len(), 0);
    for (url, part) in urls.as_string::<i32>().iter().zip(parts.as_string::<i32>()) {
        results.append_option(match url.zip(part).map(|(url, part)| (url, Uri::parse(url), part)) {
            Some((_, Some(uri), part)) => uri.part(part),
            Some((url, None, _)) if is_strict => {
                return exec_err!("'{url:.200}' is not a valid URL: use try_parse_url");
            }
            _ => None,
        });
    }
    Ok(Arc::new(results.finish()))
}

fn split(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(before, after)| (before, Some(after)))
}

fn has_only(text: &str, symbols: &str) -> bool {
    text.char_indices().all(|(at, it)| match it {
        '%' => text.get(at + 1..at + 3).is_some_and(|digits| digits.bytes().all(|it| it.is_ascii_hexdigit())),
        _ if it.is_ascii() => it.is_ascii_alphanumeric() || "_-!.~'()*".contains(it) || symbols.contains(it),
        _ => !it.is_whitespace() && !it.is_control(),
    })
}

impl<'a> Uri<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let (mut rest, fragment) = split(text, '#');
        let mut uri = Self { fragment, ..Self::default() };
        has_only(fragment.unwrap_or_default(), OF_QUERY).then_some(())?;
        if let Some((scheme, after)) = rest.split_once(':').filter(|it| !it.0.contains(['/', '?'])) {
            let is_of_scheme = |it: char| it.is_ascii_alphanumeric() || "+-.".contains(it);
            (scheme.starts_with(|it: char| it.is_ascii_alphabetic()) && scheme.chars().all(is_of_scheme))
                .then_some(())?;
            uri.scheme = Some(scheme);
            if !after.starts_with('/') {
                return (!after.is_empty() && has_only(after, OF_QUERY)).then_some(uri);
            }
            rest = after;
        }
        if let Some(after) = rest.strip_prefix("//") {
            let authority;
            (authority, rest) = after.split_at(after.find(['/', '?']).unwrap_or(after.len()));
            match authority {
                "" => (!rest.is_empty() || fragment.is_some()).then_some(())?,
                _ => uri.set_authority(authority)?,
            }
        }
        let (path, query) = split(rest, '?');
        let is_valid = has_only(path, OF_PATH) && has_only(query.unwrap_or_default(), OF_QUERY);
        is_valid.then_some(Self { path: Some(path), query, file: Some(rest), ..uri })
    }

    /// An authority that does not name a server, such as `a_b.org`, has no host.
    fn set_authority(&mut self, authority: &'a str) -> Option<()> {
        self.authority = Some(authority);
        let (user, server) =
            authority.split_once('@').map_or((None, authority), |(user, server)| (Some(user), server));
        let (host, port) =
            server.split_at(server.find(']').map(|it| it + 1).or(server.find(':')).unwrap_or(server.len()));
        let is_port = |digits: &str| {
            digits.is_empty() || digits.bytes().all(|it| it.is_ascii_digit()) && digits.parse::<i32>().is_ok()
        };
        if is_host(host)
            && has_only(user.unwrap_or_default(), OF_USER)
            && (port.is_empty() || port.strip_prefix(':').is_some_and(is_port))
        {
            (self.user, self.host) = (user, Some(host));
            return Some(());
        }
        has_only(authority, OF_REGISTRY).then_some(())
    }

    fn part(&self, name: &str) -> Option<&'a str> {
        match name {
            "PROTOCOL" => self.scheme,
            "AUTHORITY" => self.authority,
            "USERINFO" => self.user,
            "HOST" => self.host,
            "PATH" => self.path,
            "QUERY" => self.query,
            "FILE" => self.file,
            "REF" => self.fragment,
            _ => None,
        }
    }
}

fn is_host(host: &str) -> bool {
    if let Some(address) = host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
        let (address, scope) = split(address, '%');
        let is_scope =
            |it: &str| !it.is_empty() && it.chars().all(|it| it.is_ascii_alphanumeric() || "_.".contains(it));
        return address.parse::<Ipv6Addr>().is_ok() && scope.is_none_or(is_scope);
    }
    let is_byte = |it: &str| it.bytes().all(|it| it.is_ascii_digit()) && it.parse::<u8>().is_ok();
    if host.split('.').count() == 4 && host.split('.').all(is_byte) {
        return true;
    }
    let name = host.strip_suffix('.').unwrap_or(host);
    let is_label = |it: &str| {
        !it.is_empty()
            && it.trim_matches('-') == it
            && it.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
    };
    let ends_in_word =
        name.rsplit_once('.').is_none_or(|it| it.1.starts_with(|it: char| it.is_ascii_alphabetic()));
    name.split('.').all(is_label) && ends_in_word
}

//! A bearer token. It is read from a file, so that process lists do not show it, and it does not implement `Debug`, so
//! that logs do not either.

use std::path::Path;
use std::sync::Arc;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, HeaderValue};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use subtle::ConstantTimeEq;
use tidewater_types::Failure;

#[derive(Clone)]
pub struct BearerToken(Arc<str>);

impl BearerToken {
    /// Reads the token from a file, and ignores white space around it.
    pub fn read(path: &Path) -> Result<Self, Failure> {
        let refuse = |why: &str| {
            let path = path.display();
            Failure::invalid(format!(
                "{path}: {why}. Make a token with: (umask 077; head -c 24 /dev/urandom | base64 > {path})"
            ))
        };
        let text = std::fs::read_to_string(path).map_err(|error| refuse(&error.to_string()))?;
        Self::new(&text).map_err(refuse)
    }

    pub fn new(text: &str) -> Result<Self, &'static str> {
        match text.trim() {
            "" => Err("it is empty"),
            token if token.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) => {
                Ok(Self(token.into()))
            }
            _ => Err("a token is one line of plain ASCII"),
        }
    }

    pub(crate) fn equals(&self, other: &Self) -> bool {
        self.matches(other.0.as_bytes())
    }

    /// Compares in constant time, so that timing does not reveal how much of `offered` is right.
    pub fn matches(&self, offered: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(offered).into()
    }

    pub(crate) fn as_bearer(&self) -> HeaderValue {
        let mut value = HeaderValue::try_from(format!("Bearer {}", self.0)).expect("plain ASCII");
        value.set_sensitive(true);
        value
    }
}

/// Returns what a request offers as a token: a bearer token, or the password of any user name.
pub(crate) fn offered_tokens(headers: &HeaderMap) -> impl Iterator<Item = Vec<u8>> {
    headers.get_all(AUTHORIZATION).iter().filter_map(|offer| secret_in(offer.to_str().ok()?))
}

fn secret_in(authorization: &str) -> Option<Vec<u8>> {
    let (scheme, value) = authorization.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(value.trim().into()),
        "basic" => {
            // Arrow's Go client leaves the padding off.
            let pair = STANDARD_NO_PAD.decode(value.trim().trim_end_matches('=')).ok()?;
            pair.splitn(2, |&byte| byte == b':').nth(1).map(Vec::from)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_token_authenticates() {
        let authenticates = |offer: &str| {
            let headers = HeaderMap::from_iter([(AUTHORIZATION, offer.parse().unwrap())]);
            offered_tokens(&headers).any(|offered| BearerToken("se:cret".into()).matches(&offered))
        };
        for offer in ["Bearer se:cret", "bearer  se:cret", "Basic YW5uOnNlOmNyZXQ=", "Basic YW5uOnNlOmNyZXQ"]
        {
            assert!(authenticates(offer), "{offer}");
        }
        for offer in
            ["", "se:cret", "Bearer ", "Bearer se:cre", "Bearer se:crets", "Basic c2U6Y3JldA==", "Basic !"]
        {
            assert!(!authenticates(offer), "{offer}");
        }
        assert_eq!(offered_tokens(&HeaderMap::new()).count(), 0);
    }
}

//! The gateway's bearer token. It is read from a file, so that process lists do not show it, and it does not
//! implement `Debug`, so that logs do not either.

use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::hmac;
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
        match text.trim() {
            "" => Err(refuse("it is empty")),
            token if token.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) => {
                Ok(Self(token.into()))
            }
            _ => Err(refuse("a token is one line of plain ASCII")),
        }
    }

    /// Compares in constant time, so that timing does not reveal how much of `offered` is right.
    pub fn matches(&self, offered: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(offered).into()
    }

    /// Returns the HMAC-SHA256 of a message, with the token as the key.
    pub(crate) fn sign(&self, message: &str) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes());
        STANDARD_NO_PAD.encode(hmac::sign(&key, message.as_bytes()))
    }

    pub(crate) fn as_bearer(&self) -> HeaderValue {
        let mut value = HeaderValue::try_from(format!("Bearer {}", self.0)).expect("plain ASCII");
        value.set_sensitive(true);
        value
    }

    /// Whether a request has the token: as a bearer token, or as the password of any user.
    pub fn authenticates(&self, headers: &HeaderMap) -> bool {
        let offers = headers.get_all(AUTHORIZATION).iter();
        offers.filter_map(|offer| secret_in(offer.to_str().ok()?)).any(|secret| self.matches(&secret))
    }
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
            BearerToken("se:cret".into())
                .authenticates(&HeaderMap::from_iter([(AUTHORIZATION, offer.parse().unwrap())]))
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
        assert!(!BearerToken("secret".into()).authenticates(&HeaderMap::new()));
    }
}

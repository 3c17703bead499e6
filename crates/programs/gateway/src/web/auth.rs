//! Authentication: programs send the bearer token, and browsers sign in with it once and get a session
//! cookie.
//!
//! A browser sends its cookies to every port of a host, so the cookie must not be the token. It is an expiry
//! time signed with the token, and is accepted only on this read-only port. The gateway stores no sessions,
//! so they survive a restart and work on any gateway with the same token. Changing the token ends them all.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{SHA256, digest};
use axum::Form;
use axum::extract::{FromRequest, Request, State};
use axum::http::header::{
    ACCEPT, CONTENT_SECURITY_POLICY, CONTENT_TYPE, COOKIE, ORIGIN, SET_COOKIE, WWW_AUTHENTICATE,
};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Redirect, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use subtle::ConstantTimeEq;
use tidewater_client::unix_ms;

use crate::BearerToken;

pub const SIGN_OUT: &str = "/sign-out";
const SESSION_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// `SameSite=Lax` lets a link in an alert open the job instead of the form. No GET request changes anything.
const COOKIE_ATTRIBUTES: &str = "Path=/; HttpOnly; SameSite=Lax";
const COOKIE_NAME: &str = "tidewater_session=";

/// The form's style is inline, since every route needs the token. Its content security policy allows it by
/// hash.
const FORM_STYLE: &str = concat!(include_str!("page/theme.css"), include_str!("page/sign-in.css"));
static FORM_POLICY: LazyLock<String> = LazyLock::new(|| {
    let hash = BASE64_STANDARD.encode(digest(&SHA256, FORM_STYLE.as_bytes()));
    format!(
        "default-src 'none'; style-src 'sha256-{hash}'; img-src data:; form-action 'self'; base-uri 'none'; \
         frame-ancestors 'none'"
    )
});

#[derive(serde::Deserialize)]
struct SignIn {
    token: String,
}

/// The form is posted to whatever address showed it, so that a link to a job survives signing in.
pub async fn authenticate(State(token): State<BearerToken>, request: Request, next: Next) -> Response {
    let headers = request.headers();
    if request.method() == Method::POST && request.uri().path() != SIGN_OUT {
        sign_in(&token, request).await
    } else if token.authenticates(headers) || has_session(&token, headers, unix_ms(SystemTime::now())) {
        next.run(request).await
    } else if header_contains(headers, ACCEPT, "text/html") {
        form("")
    } else {
        let advice = "this needs the gateway's token, as 'Authorization: Bearer TOKEN'\n";
        (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], advice).into_response()
    }
}

pub async fn sign_out() -> impl IntoResponse {
    ([(SET_COOKIE, format!("{COOKIE_NAME}; Max-Age=0; {COOKIE_ATTRIBUTES}"))], Redirect::to("/"))
}

async fn sign_in(token: &BearerToken, request: Request) -> Response {
    // The browser knows whether it speaks TLS, even to a proxy in front of the gateway.
    let secure = if header_contains(request.headers(), ORIGIN, "https://") { "; Secure" } else { "" };
    let offer = Form::<SignIn>::from_request(only_the_form(request).await, &()).await;
    if !offer.is_ok_and(|offer| token.matches(offer.token.trim().as_bytes())) {
        tracing::warn!("refused a sign-in with the wrong token");
        return form("That is not this gateway’s token.");
    }
    let session = session(token, unix_ms(SystemTime::now() + SESSION_LIFETIME));
    let cookie = format!(
        "{COOKIE_NAME}{session}; Max-Age={}; {COOKIE_ATTRIBUTES}{secure}",
        SESSION_LIFETIME.as_secs()
    );
    ([(SET_COOKIE, cookie)], Redirect::to("/")).into_response()
}

/// Waits for a form's body, and holds nothing else meanwhile. A header takes far more memory than bytes, and a chunk of
/// even one byte keeps the whole buffer that it was received in. A body that fails or is too long counts as empty.
async fn only_the_form(request: Request) -> Request {
    let kind = request.headers().get(CONTENT_TYPE).map(|kind| HeaderValue::from_bytes(kind.as_bytes()));
    let copy = request.into_body().into_data_stream().try_fold(Vec::new(), async |mut copy, chunk| {
        copy.extend_from_slice(&chunk);
        Ok(copy)
    });
    let mut form = Request::new(copy.await.unwrap_or_default().into());
    *form.method_mut() = Method::POST;
    form.headers_mut().extend(kind.and_then(Result::ok).map(|kind| (CONTENT_TYPE, kind)));
    form
}

fn form(error_message: &'static str) -> Response {
    let page = format!(
        include_str!("page/sign-in.html"),
        style = FORM_STYLE,
        icon = include_str!("page/icon.svg"),
        error_message = error_message
    );
    let headers = [(WWW_AUTHENTICATE, "Bearer"), (CONTENT_SECURITY_POLICY, FORM_POLICY.as_str())];
    (StatusCode::UNAUTHORIZED, headers, Html(page)).into_response()
}

fn session(token: &BearerToken, expiry_ms: u64) -> String {
    format!("{expiry_ms}.{}", token.sign(&format!("a browser's session until {expiry_ms}")))
}

fn has_session(token: &BearerToken, headers: &HeaderMap, now_ms: u64) -> bool {
    let cookies = headers.get_all(COOKIE).iter().filter_map(|header| header.to_str().ok());
    let mut offers =
        cookies.flat_map(|all| all.split(';')).filter_map(|it| it.trim().strip_prefix(COOKIE_NAME));
    offers.any(|offer| {
        let expiry_ms = offer.split_once('.').and_then(|(expiry_ms, _)| expiry_ms.parse().ok()).unwrap_or(0);
        now_ms < expiry_ms && bool::from(session(token, expiry_ms).as_bytes().ct_eq(offer.as_bytes()))
    })
}

pub fn header_contains(headers: &HeaderMap, name: HeaderName, word: &str) -> bool {
    headers.get(name).and_then(|value| value.to_str().ok()).is_some_and(|value| value.contains(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn token(text: &str) -> BearerToken {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        BearerToken::read(file.path()).unwrap()
    }

    #[test]
    fn a_session_cannot_be_forged_or_prolonged() {
        let ours = token("our-token-of-some-length");
        let theirs = token("their-token-of-some-length");
        let authenticates = |session: &str, now_ms| {
            let cookie = format!("other=1; {COOKIE_NAME}{session}").parse().unwrap();
            has_session(&ours, &HeaderMap::from_iter([(COOKIE, cookie)]), now_ms)
        };
        assert!(authenticates(&session(&ours, 5000), 4999));
        assert!(!authenticates(&session(&ours, 5000), 5000));
        assert!(!authenticates(&session(&ours, 5000).replacen("5000", "9000", 1), 4999));
        assert!(!authenticates(&session(&theirs, 5000), 4999));
        for garbage in ["", ".", "5000", "5000.", "our-token-of-some-length"] {
            assert!(!authenticates(garbage, 0), "{garbage}");
        }
    }
}

//! Authentication: programs send the bearer token, and browsers sign in with it once and get a session
//! cookie.
//!
//! A browser sends its cookies to every port of a host, so the cookie must not be the token. It is a random number, and is
//! accepted only on this port. The gateway keeps its sessions in memory, so signing out ends a session for
//! every copy of its cookie, and a restart ends them all.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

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
use parking_lot::Mutex;

use crate::{User, Users};

const SIGN_OUT: &str = "/sign-out";
/// The page and the metrics show every statement and table.
const NOT_FOR_GRANTS: &str = "A user who is limited to some schemas cannot use the page.";
const SESSION_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A further sign-in ends the oldest session.
const MAX_SESSIONS: usize = 4096;
/// `SameSite=Lax` lets a link in an alert open the job instead of the form. No GET request changes anything,
/// and a browser lets no other origin send a DELETE.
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

pub struct Sessions {
    users: Users,
    /// Oldest first.
    open: Mutex<VecDeque<Session>>,
}

struct Session {
    /// The hash of its cookie, so that comparing one reveals nothing.
    hash: Vec<u8>,
    expiry: Instant,
    user: Arc<User>,
}

fn hash(cookie: &str) -> Vec<u8> {
    digest(&SHA256, cookie.as_bytes()).as_ref().into()
}

impl Sessions {
    pub fn new(users: Users) -> Arc<Self> {
        Arc::new(Self { users, open: Mutex::default() })
    }

    /// Returns the value for the cookie.
    fn begin(&self, user: Arc<User>, now: Instant) -> String {
        let session = format!("{:032x}", rand::random::<u128>());
        let mut open = self.open.lock();
        if open.len() == MAX_SESSIONS {
            open.pop_front();
        }
        open.push_back(Session { hash: hash(&session), expiry: now + SESSION_LIFETIME, user });
        session
    }

    fn user_of(&self, headers: &HeaderMap, now: Instant) -> Option<Arc<User>> {
        let offered = self.offered(headers);
        self.open
            .lock()
            .iter()
            .find(|it| now < it.expiry && offered.contains(&it.hash))
            .map(|it| it.user.clone())
    }

    fn end(&self, headers: &HeaderMap) {
        let offered = self.offered(headers);
        self.open.lock().retain(|session| !offered.contains(&session.hash));
    }

    fn offered(&self, headers: &HeaderMap) -> HashSet<Vec<u8>> {
        let cookies = headers.get_all(COOKIE).iter().filter_map(|header| header.to_str().ok());
        let offers =
            cookies.flat_map(|all| all.split(';')).filter_map(|it| it.trim().strip_prefix(COOKIE_NAME));
        offers.map(hash).collect()
    }
}

/// The form is posted to whatever address showed it, so that a link to a job survives signing in.
pub async fn authenticate(
    State(sessions): State<Arc<Sessions>>,
    mut request: Request,
    next: Next,
) -> Response {
    let signed_in = sessions.user_of(request.headers(), Instant::now());
    let has_session = signed_in.map(|user| request.extensions_mut().insert(user)).is_some();
    let headers = request.headers();
    if request.method() == Method::POST && request.uri().path() == SIGN_OUT && has_session {
        sessions.end(headers);
        ([(SET_COOKIE, format!("{COOKIE_NAME}; Max-Age=0; {COOKIE_ATTRIBUTES}"))], Redirect::to("/"))
            .into_response()
    } else if request.method() == Method::POST {
        sign_in(&sessions, request).await
    } else if let Some(user) = request.extensions().get::<Arc<User>>() {
        match user.grants {
            Some(_) => (StatusCode::FORBIDDEN, NOT_FOR_GRANTS).into_response(),
            None => next.run(request).await,
        }
    } else if header_contains(headers, ACCEPT, "text/html") {
        form("")
    } else {
        let advice = "this needs the gateway's token, as 'Authorization: Bearer TOKEN'\n";
        (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Bearer")], advice).into_response()
    }
}

async fn sign_in(sessions: &Sessions, request: Request) -> Response {
    // The browser knows whether it speaks TLS, even to a proxy in front of the gateway.
    let secure = if header_contains(request.headers(), ORIGIN, "https://") { "; Secure" } else { "" };
    // Signing out of a session that has ended already offers no token.
    let Ok(offer) = Form::<SignIn>::from_request(only_the_form(request).await, &()).await else {
        return form("");
    };
    let Some(user) = sessions.users.with_token(offer.token.trim().as_bytes()) else {
        tracing::warn!("refused a sign-in with the wrong token");
        return form("That is not this gateway’s token.");
    };
    if user.grants.is_some() {
        return form(NOT_FOR_GRANTS);
    }
    let session = sessions.begin(user, Instant::now());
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

pub fn header_contains(headers: &HeaderMap, name: HeaderName, word: &str) -> bool {
    headers.get(name).and_then(|value| value.to_str().ok()).is_some_and(|value| value.contains(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_cannot_be_forged_or_prolonged() {
        let token = crate::BearerToken::new("our-token-of-some-length").unwrap();
        let users = Users::new(vec![User {
            name: None,
            token,
            may_write: true,
            grants: None,
            max_priority: Default::default(),
        }])
        .unwrap();
        let user = || users.with_token(b"our-token-of-some-length").unwrap();
        let [ours, theirs] = [(); 2].map(|()| Sessions::new(users.clone()));
        let is_open = |headers: &HeaderMap, now| ours.user_of(headers, now).is_some();
        let with = |session: &str| {
            HeaderMap::from_iter([(COOKIE, format!("other=1; {COOKIE_NAME}{session}").parse().unwrap())])
        };
        let now = Instant::now();
        let [first, second] = [(); 2].map(|()| with(&ours.begin(user(), now)));
        assert!(is_open(&first, now + SESSION_LIFETIME / 2));
        assert!(!is_open(&first, now + SESSION_LIFETIME));
        for garbage in ["", ".", "our-token-of-some-length", &theirs.begin(user(), now)] {
            assert!(!is_open(&with(garbage), now), "{garbage}");
        }
        ours.end(&first);
        assert!(!is_open(&first, now) && is_open(&second, now));
    }
}

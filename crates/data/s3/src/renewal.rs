//! Repeats a request whose temporary keys the store has refused, signed with new ones.
//!
//! A refused request has had no effect, so this is safe for writes too.

use std::time::{Duration, Instant};

use async_trait::async_trait;
use http::header::AUTHORIZATION;
use http::{Method, StatusCode};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};

use crate::role::{MIN_FETCH_INTERVAL, Role};
use crate::signing::sign_again;

/// It is shorter than a call's deadline, so that the caller hears the store's reason.
const RENEWAL_WINDOW: Duration = Duration::from_secs(40);
const TOKEN_HEADER: &str = "x-amz-security-token";
const STALE_KEY_CODES: [&str; 4] =
    ["ExpiredToken", "InvalidToken", "TokenRefreshRequired", "InvalidAccessKeyId"];

#[derive(Debug)]
pub(crate) struct RenewingClient {
    pub inner: HttpClient,
    pub role: Role,
}

#[async_trait]
impl HttpService for RenewingClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let started = Instant::now();
        let mut is_repeated = false;
        loop {
            let response = self.inner.execute(request.clone()).await?;
            // The header has `Credential=key/date/region/s3/aws4_request`.
            let region =
                header(&request, AUTHORIZATION.as_str()).rsplit('/').nth(2).unwrap_or_default().to_owned();
            let is_refused = matches!(response.status(), StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN);
            if !is_refused
                || !request.headers().contains_key(TOKEN_HEADER)
                || started.elapsed() > RENEWAL_WINDOW
            {
                return Ok(response);
            }
            let (head, body) = response.into_parts();
            let body = body.bytes().await?;
            // The response to a HEAD has no code, and its 403 usually has another reason than the keys.
            let may_be_stale = match request.method() == Method::HEAD {
                true => head.status == StatusCode::BAD_REQUEST || !is_repeated,
                false => STALE_KEY_CODES
                    .iter()
                    .any(|code| String::from_utf8_lossy(&body).contains(&format!("<Code>{code}"))),
            };
            if !may_be_stale {
                return Ok(HttpResponse::from_parts(head, body.into()));
            }
            if std::mem::replace(&mut is_repeated, true) {
                tokio::time::sleep(MIN_FETCH_INTERVAL).await;
            }
            let refused =
                Role::latest_keys().filter(|it| it.token.as_deref() == Some(header(&request, TOKEN_HEADER)));
            if refused.is_some() {
                // Without new keys the old ones are tried again, since the store may have been wrong.
                let _ = self.role.renew(refused).await;
            }
            if let Some(keys) = Role::latest_keys() {
                sign_again(&mut request, &keys, &region)?;
            }
        }
    }
}

fn header<'a>(request: &'a HttpRequest, name: &str) -> &'a str {
    request.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

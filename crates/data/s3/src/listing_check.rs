//! Checks each page of a listing before `object_store` parses it.
//!
//! That library takes any XML for a listing, and takes any page without a continuation token for the last one. The
//! check is in its HTTP client, so that it also covers the listings of Delta's kernel.

use std::io;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

#[derive(Debug)]
pub(crate) struct CheckedConnector;

impl HttpConnector for CheckedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckedClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct CheckedClient(HttpClient);

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing =
            request.uri().query().is_some_and(|query| query.split('&').any(|it| it == "list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let page = body.bytes().await?;
        check_page(&String::from_utf8_lossy(&page))?;
        Ok(HttpResponse::from_parts(parts, page.into()))
    }
}

/// A `<` in a key is escaped, so the page can be searched as text.
fn check_page(page: &str) -> Result<(), HttpError> {
    let text_of = |name: &str| Some(page.split_once(&format!("<{name}>"))?.1.split('<').next()?.trim());
    let fail = |kind, message: &str| Err(HttpError::new(kind, io::Error::other(message)));
    match text_of("IsTruncated") {
        // The library retries this kind of error.
        None if !page.contains("<ListBucketResult") => {
            fail(HttpErrorKind::Interrupted, "the answer to a listing is not a listing")
        }
        Some("true") if text_of("NextContinuationToken").is_none_or(str::is_empty) => fail(
            HttpErrorKind::Decode,
            "a listing is truncated and has no continuation token: the store must support ListObjectsV2",
        ),
        _ => Ok(()),
    }
}

//! Checks each page of a listing before `object_store` parses it.
//!
//! That library takes any XML for a listing, and takes any page without a continuation token for the last one. The
//! check is in its HTTP client, so that it also covers the listings of Delta's kernel.

use std::io;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector, SpawnedReqwestConnector,
};
use tokio::runtime::Handle;

#[derive(Debug)]
pub(crate) struct CheckedConnector {
    /// The runtime that runs each request, if the caller's own does not.
    pub runtime: Option<Handle>,
}

impl HttpConnector for CheckedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = match &self.runtime {
            Some(runtime) => SpawnedReqwestConnector::new(runtime.clone()).connect(options)?,
            None => ReqwestConnector::default().connect(options)?,
        };
        Ok(HttpClient::new(CheckedClient(client)))
    }
}

#[derive(Debug)]
struct CheckedClient(HttpClient);

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing =
            request.uri().query().is_some_and(|query| query.split('&').any(|it| it == "list-type=2"));
        let is_one_page = request.extensions().get::<FirstPageOnly>().is_some();
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        // The library retries this kind of error, but not one in a body that it reads itself.
        let page = body.bytes().await.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))?;
        let text = String::from_utf8_lossy(&page);
        if is_one_page && lacks_token(&text) {
            return Ok(HttpResponse::from_parts(parts, with_placeholder_token(&text).into()));
        }
        check_page(&text)?;
        Ok(HttpResponse::from_parts(parts, page.into()))
    }
}

/// Marks a listing whose caller reads one page, and only asks whether there are more.
#[derive(Clone)]
pub(crate) struct FirstPageOnly;

/// A `<` in a key is escaped, so the page can be searched as text.
fn text_of<'a>(page: &'a str, element: &str) -> Option<&'a str> {
    Some(page.split_once(&format!("<{element}>"))?.1.split('<').next()?.trim())
}

fn lacks_token(page: &str) -> bool {
    text_of(page, "IsTruncated") == Some("true")
        && text_of(page, "NextContinuationToken").is_none_or(str::is_empty)
}

/// Makes the library see that a page of a store which has no continuation tokens is not the last.
fn with_placeholder_token(page: &str) -> String {
    page.replacen("<IsTruncated>", "<NextContinuationToken>none</NextContinuationToken><IsTruncated>", 1)
}

fn check_page(page: &str) -> Result<(), HttpError> {
    let fail = |kind, message: &str| Err(HttpError::new(kind, io::Error::other(message)));
    if text_of(page, "IsTruncated").is_none() && !page.contains("<ListBucketResult") {
        // The library retries this kind of error.
        return fail(HttpErrorKind::Interrupted, "the answer to a listing is not a listing");
    }
    if lacks_token(page) {
        return fail(
            HttpErrorKind::Decode,
            "a listing is truncated and has no continuation token: the store must support ListObjectsV2",
        );
    }
    Ok(())
}

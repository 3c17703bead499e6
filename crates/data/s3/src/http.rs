//! The HTTP client under `object_store`. It times out silent requests, and corrects the responses that the library
//! would misread. It is at this level so that it also covers the requests of Delta's kernel.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use http::StatusCode;
use http_body::{Body, Frame};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService, ReqwestConnector, SpawnedReqwestConnector,
};
use tokio::runtime::Handle;
use tokio::time::{Sleep, sleep, timeout};

use crate::bucket::TransferDirection;
use crate::region::{RegionClient, Signing};
use crate::renewal::RenewingClient;
use crate::role::Role;
use crate::sending::unless_silent;
use crate::{deletion_reply, listing_page};

#[derive(Clone, Debug)]
pub(crate) struct Connector {
    /// The runtime that runs each request, if the caller's own does not.
    pub runtime: Option<Handle>,
    pub direction: TransferDirection,
    /// The source of new keys, unless the keys are fixed.
    pub role: Option<Role>,
    /// It is `None` for the requests that fetch keys.
    pub signing: Option<Signing>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let inner = match &self.runtime {
            Some(runtime) => SpawnedReqwestConnector::new(runtime.clone()).connect(options)?,
            None => ReqwestConnector::default().connect(options)?,
        };
        let mut inner = HttpClient::new(Client { inner, direction: self.direction });
        if let Some(signing) = self.signing.clone() {
            inner = HttpClient::new(RegionClient { inner, signing });
        }
        Ok(match self.role.clone() {
            Some(role) => HttpClient::new(RenewingClient { inner, role }),
            None => inner,
        })
    }
}

#[derive(Debug)]
struct Client {
    inner: HttpClient,
    direction: TransferDirection,
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // No upload replaces an object, and a bucket may refuse any write without a condition. The library cannot set
        // one on the completion of an upload, and this header need not be signed.
        if request.method() == http::Method::POST
            && request.uri().query().is_some_and(|it| it.starts_with("uploadId="))
        {
            request.headers_mut().insert(http::header::IF_NONE_MATCH, http::HeaderValue::from_static("*"));
        }
        let (&longest, shorter) = self.direction.read_timeouts().split_last().expect("there is a timeout");
        // Each of our own writes allows for a repetition. Another, such as a commit of Delta's kernel, gets one attempt.
        if request.method().is_safe() || self.direction == TransferDirection::Upload {
            for &max_silence in shorter {
                match self.attempt(request.clone(), max_silence).await {
                    Err(error) if error.kind() == HttpErrorKind::Timeout => {}
                    outcome => return outcome,
                }
            }
        }
        self.attempt(request, longest).await
    }
}

impl Client {
    async fn attempt(&self, request: HttpRequest, max_silence: Duration) -> Result<HttpResponse, HttpError> {
        let is_listing =
            request.uri().query().is_some_and(|query| query.split('&').any(|it| it == "list-type=2"));
        let is_deletion = request.method() == http::Method::POST && request.uri().query() == Some("delete");
        let notes = request.extensions().get().cloned();
        crate::pace::turn().await;
        if request.method() == http::Method::GET && request.headers().contains_key(http::header::RANGE) {
            crate::traffic::count_request();
        }
        let response = match request.body().content_length() {
            0 => timeout(max_silence, self.inner.execute(request)).await.ok(),
            bytes => unless_silent(self.inner.execute(request), bytes, max_silence).await,
        };
        let (mut head, body) = response.ok_or_else(|| silent_for(max_silence))??.into_parts();
        crate::pace::record(head.status);
        let mut body = HttpResponseBody::new(TimedBody { body, max_silence, timer: None });

        // The library fails at a header that is not ASCII, such as a file name in `Content-Disposition`.
        let not_ascii = head.headers.iter().filter(|(_, value)| value.to_str().is_err());
        for name in Vec::from_iter(not_ascii.map(|(name, _)| name.clone())) {
            head.headers.remove(name);
        }
        // The library retries this kind of error, but not one in a body that it reads itself.
        let interrupted = |error: HttpError| match error.kind() {
            HttpErrorKind::Timeout => error,
            _ => HttpError::new(HttpErrorKind::Interrupted, error),
        };
        if !head.status.is_success() {
            let text = body.bytes().await.map_err(interrupted)?;
            // S3 reports a stalled request with a status that the library does not retry.
            if head.status == StatusCode::BAD_REQUEST
                && String::from_utf8_lossy(&text).contains("<Code>RequestTimeout</Code>")
            {
                head.status = StatusCode::REQUEST_TIMEOUT;
            }
            body = text.into();
        } else if is_listing {
            let page = body.bytes().await.map_err(interrupted)?;
            body = listing_page::check(&String::from_utf8_lossy(&page), notes)?.into();
        } else if is_deletion {
            // The library repeats a POST after a server's error, but not after a broken connection.
            let (status, reply) = match body.bytes().await {
                Ok(reply) => deletion_reply::check(String::from_utf8_lossy(&reply).into()),
                Err(_) => (StatusCode::BAD_GATEWAY, "<Error><Code>IncompleteReply</Code></Error>".into()),
            };
            (head.status, body) = (status, reply.into());
        }
        Ok(HttpResponse::from_parts(head, body))
    }
}

fn silent_for(time: Duration) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, io::Error::other(format!("no answer in {time:?}")))
}

/// A body that fails when its reader has waited too long for the next bytes.
struct TimedBody {
    body: HttpResponseBody,
    max_silence: Duration,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Body for TimedBody {
    type Data = <HttpResponseBody as Body>::Data;
    type Error = HttpError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Self::Data>, HttpError>>> {
        let Self { body, max_silence, timer } = self.get_mut();
        if let Poll::Ready(frame) = Pin::new(body).poll_frame(context) {
            *timer = None;
            return Poll::Ready(frame);
        }
        ready!(timer.get_or_insert_with(|| Box::pin(sleep(*max_silence))).as_mut().poll(context));
        Poll::Ready(Some(Err(silent_for(*max_silence))))
    }
}

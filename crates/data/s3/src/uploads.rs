//! Lists the multipart uploads that have not ended. `object_store` has no call for that, but can sign one.

use std::time::Duration;

use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::signer::{Method, SignedUrlOptions, Signer};

use crate::bucket::{TransferDirection, connect_with_http, is_anonymous};
use crate::error::{Result, S3Error, S3ErrorKind};
use crate::retry::retry_unavailable;
use crate::settings::client_options;
use crate::signing::sign_again;
use crate::url::S3Url;

const SIGNATURE_LIFETIME: Duration = Duration::from_secs(900);
/// A page has up to 1,000 uploads.
const MAX_PAGES: usize = 1000;

impl S3Url {
    /// Returns the object and the id of each open upload below this folder. A store that has no such call
    /// gives none.
    pub fn list_uploads(&self) -> Result<Vec<(S3Url, String)>> {
        let prefix = if self.key().is_empty() { String::new() } else { format!("{}/", self.key()) };
        let mut uploads = Vec::new();
        let mut markers = Vec::new();
        for _ in 0..MAX_PAGES {
            let query = [("uploads", String::new()), ("prefix", prefix.clone())].into_iter().chain(markers);
            let options = SignedUrlOptions::new().with_query(query);
            let page = retry_unavailable(|| self.uploads_page(&options))?;
            for upload in page.split("<Upload>").skip(1) {
                let key = text_of(upload, "Key").filter(|key| key.starts_with(&prefix));
                let url = key.and_then(|key| Path::parse(key).ok()).map(|key| self.at(key));
                uploads.extend(url.zip(text_of(upload, "UploadId")));
            }
            if text_of(&page, "IsTruncated").as_deref() != Some("true") {
                return Ok(uploads);
            }
            let next = |name| text_of(&page, name).unwrap_or_default();
            markers =
                vec![("key-marker", next("NextKeyMarker")), ("upload-id-marker", next("NextUploadIdMarker"))];
        }
        Err(S3Error::new(S3ErrorKind::Rejected, self, "the list of its uploads does not end"))
    }

    fn uploads_page(&self, options: &SignedUrlOptions) -> Result<String> {
        let (store, connector) = connect_with_http(&self.bucket, TransferDirection::Download, None)
            .map_err(|error| S3Error::new(S3ErrorKind::Rejected, self, &error.to_string()))?;
        let get = async {
            // Only the address is taken from this URL. A signature in the headers can be made again with new keys.
            let mut url =
                store.signed_url_opts(Method::GET, &Path::default(), SIGNATURE_LIFETIME, options).await?;
            let pairs = url.query().unwrap_or_default().split('&');
            let unsigned = Vec::from_iter(pairs.filter(|pair| !pair.starts_with("X-Amz-"))).join("&");
            url.set_query(Some(&unsigned));
            let client = connector.connect(&client_options().with_allow_http(url.scheme() == "http"))?;
            let keys = store.credentials().get_credential().await?;
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            let answer = async {
                *request.uri_mut() = url.as_str().parse().ok()?;
                if !is_anonymous() {
                    sign_again(&mut request, &keys, &connector.signing.as_ref()?.region).ok()?;
                }
                let (head, body) = client.execute(request).await.ok()?.into_parts();
                Some((head.status.as_u16(), body.bytes().await.ok()?))
            };
            Ok(answer.await)
        };
        match self.runtime()?.block_on(self.with_deadline(TransferDirection::Download, get))? {
            Some((200, page)) => Ok(String::from_utf8_lossy(&page).into()),
            Some((408 | 429 | 500 | 502.., _)) | None => {
                Err(S3Error::new(S3ErrorKind::Unavailable, self, "its uploads cannot be listed"))
            }
            Some((501, _)) => Ok(String::new()),
            Some((status, _)) => Err(S3Error::new(S3ErrorKind::Rejected, self, &format!("status {status}"))),
        }
    }
}

/// Returns the text of the first element of this name.
fn text_of(xml: &str, name: &str) -> Option<String> {
    let escaped = xml.split_once(&format!("<{name}>"))?.1.split('<').next()?;
    let entities = [
        ("&lt;", "<"),
        ("&gt;", ">"),
        ("&quot;", "\""),
        ("&#34;", "\""),
        ("&apos;", "'"),
        ("&#39;", "'"),
        ("&amp;", "&"),
    ];
    Some(entities.iter().fold(escaped.into(), |text, (entity, letter)| text.replace(entity, letter)))
}

//! Learns a bucket's region from S3's refusal, and from then on signs its requests for that region.
//!
//! A refused request has had no effect, so repeating it is safe for writes too.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use http::header::AUTHORIZATION;
use http::{StatusCode, Uri};
use object_store::aws::AwsCredential;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;

use crate::role::Role;
use crate::signing::sign_again;

const REGION_HEADER: &str = "x-amz-bucket-region";

/// The region of each bucket that is not in that of `AWS_REGION`.
static REGIONS: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

pub(crate) fn learnt_region(bucket: &str) -> Option<String> {
    REGIONS.lock().get(bucket).cloned()
}

/// What a client of one bucket signs its requests with.
#[derive(Clone)]
pub(crate) struct Signing {
    pub bucket: String,
    pub region: String,
    /// It is `None` if they are a role's.
    pub fixed_keys: Option<Arc<AwsCredential>>,
}

impl std::fmt::Debug for Signing {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} in {}", self.bucket, self.region)
    }
}

#[derive(Debug)]
pub(crate) struct RegionClient {
    pub inner: HttpClient,
    pub signing: Signing,
}

#[async_trait]
impl HttpService for RegionClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let assumed = learnt_region(&self.signing.bucket).unwrap_or_else(|| self.signing.region.clone());
        let response = self.inner.execute(self.for_region(request.clone(), &assumed)?).await?;
        // The name becomes a part of a host's.
        let is_plain =
            |name: &&str| !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        let stated = response.headers().get(REGION_HEADER).and_then(|it| it.to_str().ok()).filter(is_plain);
        match (response.status(), stated) {
            (StatusCode::MOVED_PERMANENTLY | StatusCode::BAD_REQUEST, Some(region)) if region != assumed => {
                REGIONS.lock().insert(self.signing.bucket.clone(), region.into());
                // A later client then signs for the region itself, which a signed URL needs.
                crate::close_idle_connections();
                self.inner.execute(self.for_region(request, region)?).await
            }
            _ => Ok(response),
        }
    }
}

impl RegionClient {
    fn for_region(&self, mut request: HttpRequest, region: &str) -> Result<HttpRequest, HttpError> {
        if region == self.signing.region {
            return Ok(request);
        }
        if let Some(uri) = in_region(request.uri(), &self.signing.region, region) {
            *request.uri_mut() = uri;
        }
        let keys = self.signing.fixed_keys.clone().or_else(Role::latest_keys);
        if let Some(keys) = keys.filter(|_| request.headers().contains_key(AUTHORIZATION)) {
            sign_again(&mut request, &keys, region)?;
        }
        Ok(request)
    }
}

/// Only Amazon's own hosts have the region in their names.
fn in_region(uri: &Uri, from: &str, to: &str) -> Option<Uri> {
    let start = uri.host()?.strip_suffix(&format!("s3.{from}.amazonaws.com"))?;
    let mut parts = uri.clone().into_parts();
    parts.authority = Some(format!("{start}s3.{to}.amazonaws.com").parse().ok()?);
    Uri::from_parts(parts).ok()
}

#[test]
fn only_a_host_of_amazon_changes_with_the_region() {
    let moved =
        |uri: &str| in_region(&uri.parse().unwrap(), "us-east-1", "eu-west-1").map(|it| it.to_string());
    assert_eq!(
        moved("https://s3.us-east-1.amazonaws.com/b/k?a=1").unwrap(),
        "https://s3.eu-west-1.amazonaws.com/b/k?a=1"
    );
    assert_eq!(
        moved("https://b.s3.us-east-1.amazonaws.com/k").unwrap(),
        "https://b.s3.eu-west-1.amazonaws.com/k"
    );
    assert_eq!(moved("http://127.0.0.1:9000/s3.us-east-1.amazonaws.com"), None);
}

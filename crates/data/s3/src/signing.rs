//! Signs a request again, for another region or with other keys.

use http::header::AUTHORIZATION;
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest};

/// The library cannot hash the body of a PUT again, so the digest that was signed is passed on.
pub(crate) fn sign_again(
    request: &mut HttpRequest,
    keys: &AwsCredential,
    region: &str,
) -> Result<(), HttpError> {
    let signed =
        request.headers().get("x-amz-content-sha256").and_then(|it| it.to_str().ok()).unwrap_or_default();
    let byte_at = |at| u8::from_str_radix(signed.get(at..at + 2)?, 16).ok();
    let digest: Option<Vec<u8>> = (0..64).step_by(2).map(byte_at).collect();
    let signer = AwsAuthorizer::new(keys, "s3", region).with_sign_payload(signed != "UNSIGNED-PAYLOAD");
    request.headers_mut().remove(AUTHORIZATION);
    signer
        .try_authorize(request, digest.as_deref())
        .map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))
}

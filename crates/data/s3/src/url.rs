//! Parses and validates `s3://bucket/key` locations.

use std::fmt;

use object_store::path::Path;
use tidewater_types::Failure;

use crate::redact::without_passwords;

const SCHEME: &str = "s3://";

/// The location of an object or a folder. The key is used as written, with no unescaping.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct S3Url {
    pub(crate) bucket: String,
    /// The key has no empty, `.` or `..` segment, so a prefix check on its text is also valid for the request.
    pub(crate) key: Path,
}

impl S3Url {
    /// Returns `None` for text that is not a URL, such as a local path.
    pub fn parse(text: &str) -> Result<Option<Self>, Failure> {
        let refuse = |why: String| {
            Failure::invalid(format!("{} is not like s3://bucket/key: {why}", without_passwords(text)))
        };
        let Some(rest) = text.strip_prefix(SCHEME) else {
            let is_url = text.split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/'));
            return if is_url { Err(refuse("no other scheme is supported".into())) } else { Ok(None) };
        };
        let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.contains('@') {
            // The text is not repeated, since it may hold a secret.
            return Err(Failure::invalid("an s3:// location takes no credentials: set AWS_ACCESS_KEY_ID"));
        }
        // The name becomes part of a request's address.
        let is_plain = bucket.chars().all(|letter| letter.is_ascii_alphanumeric() || "._-".contains(letter));
        if !is_plain || !bucket.starts_with(|first: char| first.is_ascii_alphanumeric()) {
            return Err(refuse("a bucket's name is made of letters, digits, dots and hyphens".into()));
        }
        let key = Path::parse(key).map_err(|error| refuse(error.to_string()))?;
        Ok(Some(Self { bucket: bucket.into(), key }))
    }

    /// Returns the key, with no slash at either end.
    pub fn key(&self) -> &str {
        self.key.as_ref()
    }

    /// The key's last part.
    pub fn name(&self) -> &str {
        self.key.filename().unwrap_or_default()
    }

    /// Returns the location of the object `name` in this folder.
    pub fn join(&self, name: &str) -> Self {
        self.at(self.key.clone().join(name))
    }

    /// Returns the location of a relative path in this folder. Unlike [`S3Url::join`], it escapes nothing.
    pub fn join_path(&self, path: &str) -> Result<Self, Failure> {
        let key = Path::parse(format!("{}/{path}", self.key));
        Ok(self.at(key.map_err(|error| Failure::data(format!("{path} is not a valid key: {error}")))?))
    }

    pub fn bucket_root(&self) -> Self {
        self.at(Path::default())
    }

    pub(crate) fn at(&self, key: Path) -> Self {
        Self { bucket: self.bucket.clone(), key }
    }
}

impl fmt::Display for S3Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}{}/{}", self.bucket, self.key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_cannot_leave_its_bucket_or_its_prefix() {
        let text = |given| S3Url::parse(given).unwrap().map(|url| url.to_string());
        assert_eq!(text("s3://lake/city=A%2FB/").as_deref(), Some("s3://lake/city=A%2FB"));
        assert_eq!(text("s3://lake").as_deref(), Some("s3://lake/"));
        assert_eq!(text("scans/s3://x"), None);
        for bad in ["s3://", "s3://../a", "s3://a?b/c", "s3://a/b/../c", "s3://a/b//c", "s3a://a/b"] {
            assert!(S3Url::parse(bad).is_err(), "{bad}");
        }
        for secret in ["s3://key:hush@lake/a", "s3a://key:hush@lake/a", "s3://key:hush/hush@lake/a"] {
            assert!(!S3Url::parse(secret).unwrap_err().message.contains("hush"));
        }
    }
}

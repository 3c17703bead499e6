//! Removes secrets from text that is to become part of an error.

const REDACTED: &str = "***";
/// A shorter value is a placeholder for a test server, and may well be part of an ordinary word.
const MIN_SECRET_BYTES: usize = 8;

/// Replaces the user and the password of each URL in the text.
pub fn without_passwords(text: &str) -> String {
    let redact = |word: &str| {
        let (scheme, rest) = word.split_once("://")?;
        // A password may contain an unescaped slash, as Amazon's secret keys do.
        let has_user = rest.split('/').next()?.contains([':', '@']);
        let (_, host) = rest.rsplit_once('@').filter(|_| has_user)?;
        Some(format!("{scheme}://{REDACTED}@{host}"))
    };
    text.split_inclusive(char::is_whitespace)
        .map(|word| redact(word).unwrap_or_else(|| word.into()))
        .collect()
}

/// Like [`without_passwords`], but also replaces the values of these environment variables, and each side of one that
/// is like `id:secret`. It is for text that comes from a server, which may quote the request.
pub fn without_secrets(text: &str, variables: &[&str]) -> String {
    let values = Vec::from_iter(variables.iter().filter_map(|name| std::env::var(name).ok()));
    let secrets = values.iter().flat_map(|value| value.trim().splitn(2, ':'));
    secrets
        .filter(|secret| secret.len() >= MIN_SECRET_BYTES)
        .fold(without_passwords(text), |text, secret| text.replace(secret, REDACTED))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_users_and_passwords_are_removed() {
        assert_eq!(without_passwords("at s3a://key:hu/sh@lake/a now"), "at s3a://***@lake/a now");
        assert_eq!(without_passwords("t#catalog=https://ann:h@sh@host"), "t#catalog=https://***@host");
        for plain in ["s3://lake/who=ann@example.com", "http://host:80/a and ann@example.com", "a@b"] {
            assert_eq!(without_passwords(plain), plain);
        }
    }
}

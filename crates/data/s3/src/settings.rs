//! The `AWS_*` variables. An empty one counts as unset, since Compose, Helm and CI pass on an unset one that way.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use http::Uri;
use object_store::ClientOptions;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{DnsFuture, DnsResolver};

pub(crate) fn builder_from_env() -> AmazonS3Builder {
    let builder = AmazonS3Builder::new().with_client_options(client_options());
    variables().fold(builder, |builder, (key, value)| builder.with_config(key, value))
}

/// The settings for proxies, certificates and names.
pub(crate) fn client_options() -> ClientOptions {
    let options = ClientOptions::new().with_dns_resolver(Arc::new(Resolver));
    variables().fold(options, |options, (key, value)| match key {
        AmazonS3ConfigKey::Client(key) => options.with_config(key, value),
        _ => options,
    })
}

pub(crate) fn endpoint_of(builder: &AmazonS3Builder) -> Option<String> {
    [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|key| builder.get_config_value(key))
}

pub(crate) fn is_on(builder: &AmazonS3Builder, key: AmazonS3ConfigKey) -> bool {
    let setting = builder.get_config_value(&key);
    setting.is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&it.to_ascii_lowercase().as_str()))
}

/// Whether requests go to Amazon's own S3.
pub(crate) fn is_amazon() -> bool {
    let is_amazons = |host: &str| host.ends_with(".amazonaws.com") || host.ends_with(".amazonaws.com.cn");
    // The name of a rented machine or a load balancer ends in the same way.
    let is_s3 = |host: &str| host.split('.').any(|label| label == "s3" || label.starts_with("s3-"));
    endpoint_of(&builder_from_env()).is_none_or(|endpoint| {
        let uri = endpoint.parse::<Uri>();
        uri.is_ok_and(|uri| uri.host().is_some_and(|host| is_amazons(host) && is_s3(host)))
    })
}

/// Whether nothing but the endpoint tells the store which bucket is meant.
pub(crate) fn has_one_bucket() -> bool {
    let builder = builder_from_env();
    is_on(&builder, AmazonS3ConfigKey::VirtualHostedStyleRequest) && endpoint_of(&builder).is_some()
}

/// Whether an endpoint is that of this one bucket.
pub(crate) fn names_bucket(endpoint: &str, bucket: &str) -> bool {
    endpoint.parse::<Uri>().is_ok_and(|uri| match uri.path().trim_matches('/') {
        "" => format!("{}.", uri.host().unwrap_or_default()).starts_with(&format!("{bucket}.")),
        path => path.rsplit('/').next() == Some(bucket),
    })
}

fn variables() -> impl Iterator<Item = (AmazonS3ConfigKey, String)> {
    std::env::vars_os().filter_map(|(name, value)| {
        let key = name.to_str().filter(|name| name.starts_with("AWS_"))?.to_ascii_lowercase().parse().ok()?;
        Some((key, value.into_string().ok().filter(|value| !value.is_empty())?))
    })
}

#[derive(Debug)]
struct Resolver;

impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut addresses = tidewater_sys::dns::resolve(&host).await?;
            // A random order spreads the connections over the store's servers.
            let order = RandomState::new();
            addresses.sort_by_key(|address| order.hash_one(address));
            Ok(addresses)
        })
    }
}

#[test]
fn an_endpoint_names_only_its_own_bucket() {
    for endpoint in ["https://lake.store.test", "http://lake:9000/", "https://archive.test/s3/lake"] {
        assert!(names_bucket(endpoint, "lake"), "{endpoint}");
        assert!(
            ["archive", "la", "store", "s3"].iter().all(|other| !names_bucket(endpoint, other)),
            "{endpoint}"
        );
    }
}

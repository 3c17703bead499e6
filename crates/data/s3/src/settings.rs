//! The `AWS_*` variables. An empty one counts as unset, since Compose, Helm and CI pass on an unset one that way.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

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

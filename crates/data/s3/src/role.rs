//! The temporary keys of a role: fetched once for all of a worker's executors, and renewed.
//!
//! Keys are renewed by age, and at once if the store refuses them. While no new ones can be had, the old ones stay in use.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::{CredentialProvider, RetryConfig};
use parking_lot::Mutex;
use tidewater_sys::sibling_cache::SiblingCache;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::error::{NO_KEYS, NO_ROLE};
use crate::retry::{REQUEST_RETRIES, RETRY_WINDOW};

/// Amazon's services give out keys that last for at least five more minutes.
const RENEWAL_AGE: Duration = Duration::from_secs(240);
/// A worker calls the service at most this often, whatever the outcome.
pub(crate) const MIN_FETCH_INTERVAL: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// A machine that has no role never answers, and its user should soon hear that the keys are missing.
const NO_ROLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The latest keys, and when they were fetched.
static KEYS: Mutex<Option<(SystemTime, Arc<AwsCredential>)>> = Mutex::new(None);
/// It is locked during a renewal.
static LAST_FETCH: tokio::sync::Mutex<Option<Fetch>> = tokio::sync::Mutex::const_new(None);

/// When a call to the service ended, and how.
type Fetch = (SystemTime, Result<(), String>);
/// The last fetch of any executor, and the time, id, secret and token of the latest keys.
type SharedState = (Option<Fetch>, Option<(SystemTime, String, String, Option<String>)>);

#[derive(Clone, Debug)]
pub(crate) struct Role {
    /// The library chooses the service from these settings.
    pub settings: Arc<AmazonS3Builder>,
    pub runtime: Handle,
}

#[async_trait]
impl CredentialProvider for Role {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let started = Instant::now();
        loop {
            let latest = KEYS.lock().clone();
            if let Some((fetched, keys)) = latest {
                let may_fetch = || LAST_FETCH.try_lock().is_ok_and(|last| !is_recent(last.as_ref()));
                if is_older(fetched, RENEWAL_AGE) && may_fetch() {
                    self.runtime.spawn(self.clone().replace(Some(keys.clone())));
                }
                return Ok(keys);
            }
            let Err(error) = self.renew(None).await else { continue };
            let has_no_service = error.contains("/latest/api/token") && !error.contains("status code: ");
            let (summary, limit) =
                if has_no_service { (NO_ROLE, NO_ROLE_TIMEOUT) } else { (NO_KEYS, RETRY_WINDOW) };
            if started.elapsed() >= limit {
                return Err(object_store::Error::Generic {
                    store: "S3",
                    source: format!("{summary}: {error}").into(),
                });
            }
            let _ = self.runtime.spawn(async { sleep(MIN_FETCH_INTERVAL).await }).await;
        }
    }
}

impl Role {
    pub fn latest_keys() -> Option<Arc<AwsCredential>> {
        KEYS.lock().as_ref().map(|(_, keys)| keys.clone())
    }

    /// Tries once to get other keys than `old`. That goes on even if the caller gives up.
    pub async fn renew(&self, old: Option<Arc<AwsCredential>>) -> Result<(), String> {
        self.runtime.spawn(self.clone().replace(old)).await.map_err(|error| error.to_string())?
    }

    async fn replace(self, old: Option<Arc<AwsCredential>>) -> Result<(), String> {
        let mut last = LAST_FETCH.lock().await;
        let mut cache = SiblingCache::lock(FETCH_TIMEOUT).await;
        let mut latest = KEYS.lock().clone();
        let known = latest.clone();
        if let Some((fetch, keys)) = cache.as_mut().and_then(SiblingCache::get::<SharedState>) {
            *last = fetch;
            let keys = keys.map(|(at, key_id, secret_key, token)| {
                (at, AwsCredential { key_id, secret_key, token }.into())
            });
            latest = keys.or(latest);
        }
        let is_replaced = latest != known || latest.as_ref().map(|(_, keys)| keys) != old.as_ref();
        if !is_replaced && !is_recent(last.as_ref()) {
            let outcome = self.fetch().await.map(|keys| latest = Some((SystemTime::now(), keys)));
            *last = Some((SystemTime::now(), outcome));
            if let Some(cache) = &mut cache {
                let keys = latest
                    .as_ref()
                    .map(|(at, it)| (*at, it.key_id.clone(), it.secret_key.clone(), it.token.clone()));
                cache.set::<SharedState>(&(last.clone(), keys));
            }
        }
        *KEYS.lock() = latest;
        last.as_ref().filter(|_| !is_replaced).map_or(Ok(()), |(_, outcome)| outcome.clone())
    }

    /// Uses a new provider each time, because the library's own cache cannot be told that its keys were refused.
    async fn fetch(&self) -> Result<Arc<AwsCredential>, String> {
        let settings = (*self.settings).clone().with_retry(RetryConfig { max_retries: 0, ..REQUEST_RETRIES });
        let call = async { settings.build()?.credentials().get_credential().await };
        let outcome =
            timeout(FETCH_TIMEOUT, call).await.map_err(|_| format!("no answer in {FETCH_TIMEOUT:?}"))?;
        outcome.map_err(|error| error.to_string())
    }
}

fn is_recent(fetch: Option<&Fetch>) -> bool {
    fetch.is_some_and(|(at, _)| !is_older(*at, MIN_FETCH_INTERVAL))
}

/// This is also true if the clock has been set back.
fn is_older(time: SystemTime, age: Duration) -> bool {
    !time.elapsed().is_ok_and(|elapsed| elapsed < age)
}

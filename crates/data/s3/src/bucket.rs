//! The connections to a bucket, the runtime that drives them, and all timeouts.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use object_store::ClientConfigKey;
use object_store::aws::{AmazonS3, AmazonS3ConfigKey, AwsCredential};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::error::{Result, S3Error, S3ErrorKind};
use crate::http::Connector;
use crate::region::{Signing, learnt_region};
use crate::retry::REQUEST_RETRIES;
use crate::role::Role;
use crate::settings::{builder_from_env, endpoint_of, has_one_bucket, is_on, names_bucket};
use crate::url::S3Url;

/// The library's own default.
const DEFAULT_REGION: &str = "us-east-1";
/// Each client holds its own connections and its own copy of the trusted certificates.
const MAX_CLIENTS: usize = 2;
/// One thread can decrypt the input of about this many tasks.
const CORES_PER_THREAD: usize = 4;
static MAX_THREADS: AtomicUsize = AtomicUsize::new(8);
/// An idle connection keeps its buffers, and the stages after the map stage need that memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// This only ends a transfer that trickles for ever. A silent one ends far sooner.
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(3600);

/// Uploads and downloads have different timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransferDirection {
    Download,
    Upload,
}

impl TransferDirection {
    /// How long a transfer may be silent before the request is retried. The first timeout gets past a dead connection
    /// soon, and the later ones wait for a store that is slow.
    pub fn read_timeouts(self) -> &'static [Duration] {
        match self {
            Self::Download => {
                &const { [Duration::from_secs(5), Duration::from_secs(10), Duration::from_secs(30)] }
            }
            Self::Upload => &const { [Duration::from_secs(60); 2] },
        }
    }

    /// The timeout for a call with all its retries. A download of a range has this long for each of its chunks.
    fn deadline(self) -> Duration {
        if self == Self::Download { Duration::from_secs(50) } else { MAX_TRANSFER_TIME }
    }
}

static RUNTIME: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.div_ceil(CORES_PER_THREAD).min(MAX_THREADS.load(Relaxed));
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("s3").worker_threads(threads).max_blocking_threads(threads).enable_all().build()
});

static CLIENTS: Mutex<VecDeque<(String, TransferDirection, AmazonS3)>> = Mutex::new(VecDeque::new());

impl S3Url {
    /// Makes one call to this bucket, and blocks until it returns or times out.
    pub(crate) fn call<T>(
        &self,
        direction: TransferDirection,
        call: impl AsyncFnOnce(AmazonS3) -> object_store::Result<T>,
    ) -> Result<T> {
        let client = self.client(direction)?;
        self.runtime()?.block_on(self.with_deadline(direction, call(client)))
    }

    pub(crate) async fn with_deadline<T>(
        &self,
        direction: TransferDirection,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let deadline = direction.deadline();
        let late = |_| S3Error::new(S3ErrorKind::Unavailable, self, &format!("no answer in {deadline:?}"));
        let response = tokio::time::timeout(deadline, call).await.map_err(late)?;
        response.map_err(|error| S3Error::from_store(&error, self))
    }

    pub(crate) fn runtime(&self) -> Result<&'static Runtime> {
        let no_thread = |error| S3Error::new(S3ErrorKind::Unavailable, self, &format!("no thread: {error}"));
        RUNTIME.as_ref().map_err(no_thread)
    }

    /// Returns a new client of this bucket, for a library that has a runtime of its own. The requests still run on
    /// ours, because a connection panics if it is dropped outside any runtime, as that library may do after an error.
    pub fn object_store(&self) -> Result<AmazonS3> {
        let runtime = self.runtime()?.handle().clone();
        let client = connect(&self.bucket, TransferDirection::Download, Some(runtime));
        client.map_err(|error| S3Error::new(S3ErrorKind::Rejected, self, &error.to_string()))
    }

    pub(crate) fn client(&self, direction: TransferDirection) -> Result<AmazonS3> {
        let mut clients = CLIENTS.lock();
        if let Some((.., client)) = clients.iter().find(|it| (&it.0, it.1) == (&self.bucket, direction)) {
            return Ok(client.clone());
        }
        let client = connect(&self.bucket, direction, None);
        let client = client.map_err(|error| S3Error::new(S3ErrorKind::Rejected, self, &error.to_string()))?;
        clients.truncate(MAX_CLIENTS - 1);
        clients.push_front((self.bucket.clone(), direction, client.clone()));
        Ok(client)
    }
}

/// Call this before any request, in a process that runs one task at a time. More threads would only pass each chunk
/// of a response from one core to another.
pub fn use_one_thread() {
    MAX_THREADS.store(1, Relaxed);
}

/// Frees the buffers of all connections that no request uses. The next request makes a new client.
pub fn close_idle_connections() {
    CLIENTS.lock().clear();
}

/// Whether requests are sent without a signature, as to a public bucket.
pub(crate) fn is_anonymous() -> bool {
    is_on(&builder_from_env(), AmazonS3ConfigKey::SkipSignature)
}

fn connect(
    bucket: &str,
    direction: TransferDirection,
    runtime: Option<Handle>,
) -> object_store::Result<AmazonS3> {
    Ok(connect_with_http(bucket, direction, runtime)?.0)
}

/// Also returns the source of the client's connections, for a request that the library cannot make.
pub(crate) fn connect_with_http(
    bucket: &str,
    direction: TransferDirection,
    runtime: Option<Handle>,
) -> object_store::Result<(AmazonS3, Connector)> {
    let mut builder = builder_from_env().with_bucket_name(bucket);
    if is_anonymous() {
        // No request uses these. The library gives out a URL only with a signature, which the caller then removes.
        builder = builder.with_access_key_id("anonymous").with_secret_access_key("anonymous");
    }
    let endpoint = endpoint_of(&builder);
    if endpoint.as_ref().is_some_and(|it| !it.starts_with("http://") && !it.starts_with("https://")) {
        let source = "the endpoint must start with https:// or http://".into();
        return Err(object_store::Error::Generic { store: "S3", source });
    }
    if has_one_bucket() && endpoint.as_ref().is_some_and(|it| !names_bucket(it, bucket)) {
        let source = format!(
            "with AWS_VIRTUAL_HOSTED_STYLE_REQUEST, only the bucket that the endpoint names can be used, which is not {bucket}"
        );
        return Err(object_store::Error::Generic { store: "S3", source: source.into() });
    }
    let timeouts =
        [(ClientConfigKey::Timeout, MAX_TRANSFER_TIME), (ClientConfigKey::PoolIdleTimeout, IDLE_TIMEOUT)];
    let timed = timeouts.into_iter().fold(builder, |builder, (key, time)| {
        builder.with_config(AmazonS3ConfigKey::Client(key), format!("{}s", time.as_secs()))
    });
    let mut builder = timed
        .with_allow_http(endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")))
        .with_http_connector(Connector {
            runtime: None,
            direction: TransferDirection::Download,
            role: None,
            signing: None,
        });
    let mut role = None;
    let fixed_keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    if fixed_keys.iter().all(|key| builder.get_config_value(key).is_none()) {
        let no_thread = |error| object_store::Error::Generic { store: "S3", source: Box::new(error) };
        let runtime = RUNTIME.as_ref().map_err(no_thread)?.handle().clone();
        let role = role.insert(Role { settings: Arc::new(builder.clone()), runtime });
        builder = builder.with_credentials(Arc::new(role.clone()));
    }
    if let Some(region) = learnt_region(bucket) {
        builder = builder.with_region(region);
    }
    let setting = |key| builder.get_config_value(&key);
    let [key_id, secret_key] = fixed_keys.map(setting);
    let token = setting(AmazonS3ConfigKey::Token);
    let signing = Some(Signing {
        bucket: bucket.into(),
        region: setting(AmazonS3ConfigKey::Region).unwrap_or(DEFAULT_REGION.into()),
        fixed_keys: key_id
            .zip(secret_key)
            .map(|(key_id, secret_key)| AwsCredential { key_id, secret_key, token }.into()),
    });
    let connector = Connector { runtime, direction, role, signing };
    Ok((builder.with_http_connector(connector.clone()).with_retry(REQUEST_RETRIES).build()?, connector))
}

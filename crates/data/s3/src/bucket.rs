//! Connections to a bucket, the threads that drive them, and every deadline.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{BackoffConfig, ClientConfigKey, RetryConfig};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::{Error, ErrorKind, Result, Url};

/// Each holds its own connections and its own copy of the trusted certificates.
const MOST_CLIENTS: usize = 2;
/// One thread decrypts about as much as this many tasks can use.
const CORES_PER_THREAD: usize = 4;
const MOST_THREADS: usize = 8;
const MOST_RETRIES: usize = 10;
const BACKOFF: BackoffConfig =
    BackoffConfig { init_backoff: Duration::from_millis(50), max_backoff: Duration::from_secs(2), base: 3.0 };
/// An idle connection keeps its buffers, which the stages after the map would rather have.
const IDLE: Duration = Duration::from_secs(2);

/// Which way the bytes go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Way {
    Down,
    Up,
}

impl Way {
    /// How long the store may say nothing before the request is made again. It is silent for the whole
    /// of an upload.
    fn silence(self) -> Duration {
        Duration::from_secs(if self == Self::Down { 5 } else { 60 })
    }

    /// For a call with all its retries. A read ends before the scan that waits for it gives up.
    fn deadline(self) -> Duration {
        Duration::from_secs(if self == Self::Down { 45 } else { 180 })
    }
}

static RUNTIME: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.div_ceil(CORES_PER_THREAD).min(MOST_THREADS);
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("s3").worker_threads(threads).max_blocking_threads(threads).enable_all().build()
});

static CLIENTS: Mutex<VecDeque<(String, Way, AmazonS3)>> = Mutex::new(VecDeque::new());

impl Url {
    /// Makes one call to this bucket, and waits for it until the deadline.
    pub(crate) fn call<T>(
        &self,
        way: Way,
        call: impl AsyncFnOnce(AmazonS3) -> object_store::Result<T>,
    ) -> Result<T> {
        let unavailable = |detail: String| Error::new(ErrorKind::Unavailable, self, &detail);
        let runtime = RUNTIME.as_ref().map_err(|error| unavailable(format!("no thread: {error}")))?;
        let client = self.client(way)?;
        let answer = runtime.block_on(async { tokio::time::timeout(way.deadline(), call(client)).await });
        let answer = answer.map_err(|_| unavailable(format!("no answer in {:?}", way.deadline())))?;
        answer.map_err(|error| Error::of(&error, self))
    }

    fn client(&self, way: Way) -> Result<AmazonS3> {
        let mut clients = CLIENTS.lock();
        if let Some((.., client)) = clients.iter().find(|it| (&it.0, it.1) == (&self.bucket, way)) {
            return Ok(client.clone());
        }
        let client = connect(&self.bucket, way);
        let client = client.map_err(|error| Error::new(ErrorKind::Refused, self, &error.to_string()))?;
        clients.truncate(MOST_CLIENTS - 1);
        clients.push_front((self.bucket.clone(), way, client.clone()));
        Ok(client)
    }
}

fn connect(bucket: &str, way: Way) -> object_store::Result<AmazonS3> {
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = endpoints.iter().find_map(|key| builder.get_config_value(key));
    if endpoint.as_ref().is_some_and(|it| !it.starts_with("http://") && !it.starts_with("https://")) {
        let source = "the endpoint must start with https:// or http://".into();
        return Err(object_store::Error::Generic { store: "S3", source });
    }
    let times = [
        (ClientConfigKey::ReadTimeout, way.silence()),
        (ClientConfigKey::Timeout, way.deadline()),
        (ClientConfigKey::PoolIdleTimeout, IDLE),
    ];
    let timed = times.into_iter().fold(builder, |builder, (key, time)| {
        builder.with_config(AmazonS3ConfigKey::Client(key), format!("{}s", time.as_secs()))
    });
    let retry_timeout = way.deadline() - way.silence() - BACKOFF.max_backoff;
    timed
        .with_allow_http(endpoint.is_some_and(|endpoint| endpoint.starts_with("http://")))
        .with_retry(RetryConfig { backoff: BACKOFF, max_retries: MOST_RETRIES, retry_timeout })
        .build()
}

//! The division of a scan's [memory for downloads](crate::OperatorBudgets::downloads).

/// The limits on the requests that a scan makes to an object store ahead of its readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DownloadBudget {
    /// The memory for bytes that have arrived. Any more are spilled.
    pub memory: usize,
    /// How many bytes may be requested before the readers need them.
    pub ahead_bytes: usize,
    /// This many requests are made ahead of the readers even if their bytes will be spilled.
    pub min_requests_ahead: usize,
    /// The most requests in flight.
    pub requests: usize,
    /// The most that one request fetches, however many columns are read.
    pub request_bytes: usize,
    /// The most that one fetches of adjacent ranges, or of the ranges of few columns.
    pub large_request_bytes: usize,
}

/// The S3 client's own memory pays for this many connections, and for this much of what they download.
const FREE_REQUESTS: usize = 6;
const FREE_BYTES: usize = 2 << 20;
/// The buffers of HTTP and TLS, and the block that is being received.
const CONNECTION_BYTES: usize = 640 << 10;
/// More connections gain nothing.
const MAX_MORE_REQUESTS: usize = 51;
/// Large requests need at least this memory, and each takes up to a sixth of it.
const MIN_MEMORY_FOR_LARGE_REQUESTS: usize = 96 << 20;
const MAX_REQUEST_BYTES: usize = 32 << 20;

impl DownloadBudget {
    pub fn new(bytes: usize) -> Self {
        let more_requests = (bytes / 3 / CONNECTION_BYTES).min(MAX_MORE_REQUESTS);
        let memory = FREE_BYTES + bytes - more_requests * CONNECTION_BYTES;
        let request_bytes = (memory / 24).clamp(2 << 20, 4 << 20);
        let is_large = memory >= MIN_MEMORY_FOR_LARGE_REQUESTS;
        Self {
            memory,
            ahead_bytes: memory,
            min_requests_ahead: 2,
            requests: FREE_REQUESTS + more_requests,
            request_bytes,
            large_request_bytes: if is_large { (memory / 6).min(MAX_REQUEST_BYTES) } else { request_bytes },
        }
    }

    /// Returns the limits for a reader that stops after the first rows, and so reads nothing ahead.
    pub fn for_sampling() -> Self {
        Self {
            memory: FREE_BYTES,
            ahead_bytes: 0,
            min_requests_ahead: 0,
            requests: 8,
            request_bytes: 512 << 10,
            large_request_bytes: 512 << 10,
        }
    }
}

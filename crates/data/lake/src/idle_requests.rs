//! The receipts of requests that found no table to drop, and so no log to record them in.
//!
//! Each is an empty file in a folder of Delta tables, named by its request's digest, so that none can be half written.

use tidewater_datasource::AllowedPaths;
use tidewater_types::{Failure, JobId};

use crate::{LakeCatalog, storage};

fn folder_of(request: JobId) -> String {
    format!("_tidewater_requests/{request}")
}

impl LakeCatalog {
    /// Returns the digest that was recorded for this request. A REST catalog has none, since no request with an id drops its tables.
    pub fn idle_request(&self, allowed: &AllowedPaths, request: JobId) -> Result<Option<i64>, Failure> {
        let Self::Folder(root) = self else { return Ok(None) };
        Ok(storage::all_names(allowed, root, &folder_of(request))?.iter().find_map(|name| name.parse().ok()))
    }

    pub fn record_idle_request(
        &self,
        allowed: &AllowedPaths,
        request: JobId,
        digest: i64,
    ) -> Result<(), Failure> {
        let Self::Folder(root) = self else { return Ok(()) };
        let receipt = format!("{root}/{}/{digest}", folder_of(request));
        allowed.check(&receipt)?;
        match storage::create(&receipt, &[]) {
            // Another attempt was faster.
            Err(_) if self.idle_request(allowed, request)? == Some(digest) => Ok(()),
            outcome => outcome,
        }
    }
}

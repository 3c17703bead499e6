//! The receipts of requests that found nothing to do, and so made no commit that could record them.
//!
//! Each is an empty file, named by its request's digest, so that none can be half written. A drop that found no table leaves it in
//! its folder of Delta tables. A creation that found its table leaves it in that table's folder, which outlasts a DROP.

use tidewater_datasource::AllowedPaths;
use tidewater_types::{Failure, JobId};

use crate::{LakeCatalog, LakeWriter, storage};

fn folder_of(request: &str) -> String {
    format!("_tidewater_requests/{}", request.replace(' ', "-"))
}

fn find(allowed: &AllowedPaths, root: &str, request: &str) -> Result<Option<i64>, Failure> {
    Ok(storage::all_names(allowed, root, &folder_of(request))?.iter().find_map(|name| name.parse().ok()))
}

fn record(allowed: &AllowedPaths, root: &str, request: &str, digest: i64) -> Result<(), Failure> {
    let receipt = format!("{root}/{}/{digest}", folder_of(request));
    allowed.check(&receipt)?;
    match storage::create(&receipt, &[]) {
        // Another attempt was faster.
        Err(_) if find(allowed, root, request)? == Some(digest) => Ok(()),
        outcome => outcome,
    }
}

impl LakeCatalog {
    /// Returns the digest that was recorded for this request. A REST catalog has none, since no request with an id drops its tables.
    pub fn idle_request(&self, allowed: &AllowedPaths, request: JobId) -> Result<Option<i64>, Failure> {
        let Self::Folder(root) = self else { return Ok(None) };
        find(allowed, root, &request.to_string())
    }

    pub fn record_idle_request(
        &self,
        allowed: &AllowedPaths,
        request: JobId,
        digest: i64,
    ) -> Result<(), Failure> {
        let Self::Folder(root) = self else { return Ok(()) };
        record(allowed, root, &request.to_string(), digest)
    }
}

impl LakeWriter {
    /// Keeps a creation with this commit id, which has found the table, from making it again after a DROP.
    pub fn record_idle_creation(&self, id: &str, digest: i64) -> Result<(), Failure> {
        let (allowed, root) = self.root()?;
        record(allowed, &root, id, digest)
    }

    /// The table must exist, or its creation must have been prepared.
    pub(crate) fn idle_creation(&self, id: &str) -> Result<Option<i64>, Failure> {
        let (allowed, root) = self.root()?;
        find(allowed, &root, id)
    }

    fn root(&self) -> Result<(&AllowedPaths, String), Failure> {
        match self {
            Self::Delta(table) => Ok((table.allowed(), table.folder()?)),
            Self::Iceberg(table) => Ok((&table.allowed, table.folder()?)),
        }
    }
}

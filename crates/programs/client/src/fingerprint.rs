//! Fingerprints a request, so that the cluster can tell a retry from a reused request id.
//!
//! A fingerprint covers what the job computes and saves. It leaves out how the client delivers the result
//! (`--output`, `--format`), because each attempt delivers the job's result itself.

use std::io::ErrorKind;
use std::path::{self, PathBuf};

use tidewater_control::protocol::{ClientReply, ClientRequest, InputFingerprint, RequestFingerprint};
use tidewater_planner::PlanOverrides;
use tidewater_s3::S3Url;
use tidewater_types::{InputFile, JobId};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::table_names::{find, find_path};
use crate::{CheckedQuery, Client, JobOptions, Planner, Result, run_blocking, unexpected_reply};

const WILDCARDS: [char; 3] = ['*', '?', '['];

impl Client {
    /// Returns whether the cluster has accepted this request before. It fails if another request has the id.
    pub async fn recognize(&self, id: JobId, fingerprint: RequestFingerprint) -> Result<bool> {
        match self.leader.call(&ClientRequest::CheckRetry { id, fingerprint }).await? {
            ClientReply::Done => Ok(true),
            ClientReply::NotFound => Ok(false),
            _ => Err(unexpected_reply()),
        }
    }

    /// Fingerprints a request that could not be planned. The request may still be a retry, because its input
    /// may have been removed, or replaced by the job's own result.
    pub async fn fingerprint_unplanned(
        &self,
        sql: &str,
        paths: &[(String, String)],
        options: &JobOptions,
        planner: Planner,
    ) -> Result<RequestFingerprint> {
        let Ok(table) = planner.table_name(sql).await else {
            return Ok(fingerprint(sql, None, InputFingerprint::Unreadable, options));
        };
        let path = find_path(paths, &table)?.map(String::from);
        let input = match path.clone() {
            None => find(&self.tables().await?, &table, |summary| &summary.name)?
                .map_or(InputFingerprint::Absent, |summary| InputFingerprint::Table(summary.version)),
            Some(path) => match CheckedQuery::check(sql.into(), paths.to_vec(), planner).await {
                Ok(query) => query.files().expect("its table is given by a path"),
                Err(_) if run_blocking(move || Ok(is_known_empty(&path))).await? => InputFingerprint::Absent,
                Err(_) => InputFingerprint::Unreadable,
            },
        };
        Ok(fingerprint(sql, path.as_deref(), input, options))
    }
}

pub(crate) fn fingerprint(
    sql: &str,
    path: Option<&str>,
    input: InputFingerprint,
    options: &JobOptions,
) -> RequestFingerprint {
    let digest = |bytes: &[u8]| xxh3_64(bytes) as u32;
    let PlanOverrides { fan_in, levels, merge_on_reducers, task_memory, split_size, compress, .. } =
        options.overrides;
    let overrides = (fan_in, levels, merge_on_reducers, task_memory, split_size, compress);
    RequestFingerprint {
        sql: digest(sql.trim().as_bytes()),
        destination: digest(&postcard::to_stdvec(&options.destination).expect("plain data")),
        options: digest(&postcard::to_stdvec(&overrides).expect("plain data")),
        path: path.map_or(0, |path| digest(normalized(path).as_os_str().as_encoded_bytes())),
        input,
    }
}

/// Returns two digests for the marker of an export. Attempts of one request agree on at least one of them, by
/// the same rule that the cluster applies to input files.
pub(crate) fn request_digests(fingerprint: RequestFingerprint) -> [u64; 2] {
    let inputs = match fingerprint.input {
        InputFingerprint::Files { listed, read } => {
            [InputFingerprint::Files { listed, read: 0 }, InputFingerprint::Files { listed: 0, read }]
        }
        other => [other; 2],
    };
    inputs.map(|input| {
        let bytes = postcard::to_stdvec(&RequestFingerprint { input, ..fingerprint }).expect("plain data");
        xxh3_64(&bytes)
    })
}

/// Hashes each file's name, size, and modification time or ETag.
pub(crate) fn digest_files(files: &[InputFile]) -> u64 {
    let mut hasher = Xxh3::new();
    for file in files {
        hasher.update(&postcard::to_stdvec(file).expect("plain data"));
    }
    hasher.digest()
}

/// Normalizes a path, so that `day`, `./day/` and the folder's absolute path are equal.
fn normalized(path: &str) -> PathBuf {
    let absolute = if path.contains("://") { None } else { path::absolute(path).ok() };
    absolute.unwrap_or_else(|| path.into()).components().collect()
}

/// Returns whether a path certainly has no files. For a glob, the folder before its first wildcard must be
/// empty. This blocks.
fn is_known_empty(path: &str) -> bool {
    let folder = match path.find(WILDCARDS) {
        Some(wildcard) => path[..wildcard].rsplit_once('/').map_or(".", |(folder, _)| folder),
        None => path,
    };
    match S3Url::parse(folder) {
        Ok(Some(url)) => {
            url.list().is_ok_and(|listed| listed.is_empty())
                && url.head().is_err_and(|error| error.kind != tidewater_s3::S3ErrorKind::Unavailable)
        }
        Ok(None) => match std::fs::read_dir(folder) {
            Ok(mut entries) => entries.next().is_none(),
            Err(error) => error.kind() == ErrorKind::NotFound,
        },
        Err(_) => false,
    }
}

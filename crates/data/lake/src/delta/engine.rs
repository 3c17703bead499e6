//! Connects the kernel to a table on a local disk or in S3.

use std::path;
use std::sync::Arc;

use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::{
    Engine, EvaluationHandler, JsonHandler, KernelError, ParquetHandler, Snapshot, StorageHandler,
};
use delta_kernel_default_engine::DefaultEngineBuilder;
use object_store::ObjectStore;
use object_store::local::LocalFileSystem;
use percent_encoding::percent_decode_str;
use tidewater_datasource::AllowedPaths;
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::{Failure, FailureKind};
use url::Url;

use super::counted_commits::CountedCommits;
use super::escaped_listing::EscapingStorage;
use super::int96::MicrosecondReader;
use super::restricted_store::RestrictedStore;
use crate::storage;

#[derive(Clone)]
pub(crate) struct DeltaEngine {
    /// The table's path, as the user gave it.
    pub name: String,
    pub url: Url,
    pub engine: Arc<dyn Engine>,
    pub allowed: AllowedPaths,
    s3: Option<S3Url>,
}

struct CorrectedEngine {
    default: Arc<dyn Engine>,
    has_escapes: bool,
}

impl Engine for CorrectedEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        self.default.evaluation_handler()
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        let storage = self.default.storage_handler();
        if self.has_escapes { Arc::new(EscapingStorage(storage)) } else { storage }
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        self.default.json_handler()
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(MicrosecondReader(self.default.clone()))
    }
}

impl DeltaEngine {
    pub fn open(name: &str, allowed: &AllowedPaths) -> Result<Self, Failure> {
        let invalid = || Failure::invalid(format!("{name} is not a valid path for a Delta table"));
        let s3 = S3Url::parse(name)?;
        let (url, store): (_, Arc<dyn ObjectStore>) = match &s3 {
            Some(s3) => {
                let mut url = Url::parse(&s3.to_string()).map_err(|_| invalid())?;
                // The key is literal, so a `#`, a `?` or a `%` in it must be escaped.
                url.set_query(None);
                url.set_fragment(None);
                url.path_segments_mut()
                    .map_err(|()| invalid())?
                    .clear()
                    .extend(s3.key().split_terminator('/'))
                    .push("");
                (url, Arc::new(s3.object_store().map_err(S3Error::into_client_failure)?))
            }
            None => {
                let path =
                    std::fs::canonicalize(name).or_else(|_| path::absolute(name)).map_err(|_| invalid())?;
                let url = Url::from_directory_path(path).map_err(|()| invalid())?;
                (url, Arc::new(LocalFileSystem::new().with_fsync(true)))
            }
        };
        if url.path().to_ascii_uppercase().contains("%5C") {
            // The kernel would take it for a separator, and read another folder's log.
            return Err(Failure::invalid(format!(
                "the Delta table {name} has a backslash in its path, which is not supported: rename that folder"
            )));
        }
        let inner = RestrictedStore::wrap(store, s3.as_ref(), allowed);
        let store = Arc::new(CountedCommits { inner, is_in_s3: s3.is_some() });
        let default = Arc::new(DefaultEngineBuilder::new(store).build());
        let engine = Arc::new(CorrectedEngine { default, has_escapes: url.path().contains("%25") });
        Ok(Self { name: name.into(), url, engine, allowed: allowed.clone(), s3 })
    }

    pub fn folder(&self) -> Result<String, Failure> {
        Ok(self.locate(".")?.trim_end_matches('/').into())
    }

    pub fn is_in_s3(&self) -> bool {
        self.s3.is_some()
    }

    /// Returns the latest version, or `None` if the table has none.
    pub fn latest_snapshot(&self) -> Result<Option<SnapshotRef>, Failure> {
        if self.url.to_file_path().is_ok_and(|path| {
            self.s3.is_none() && path.join(super::LOG_FOLDER).try_exists().is_ok_and(|it| !it)
        }) {
            return Ok(None);
        }
        match Snapshot::builder_for(self.url.as_str()).build(&*self.engine) {
            Ok(snapshot) => self.check_complete(snapshot).map(Some),
            Err(error) if matches!(cause(&error), KernelError::EmptyLog) => Ok(None),
            Err(error) => Err(self.failure(error)),
        }
    }

    pub fn snapshot_at(&self, version: u64) -> Result<SnapshotRef, Failure> {
        let builder = Snapshot::builder_for(self.url.as_str()).at_version(version);
        self.check_complete(builder.build(&*self.engine).map_err(|error| self.failure(error))?)
    }

    /// The kernel refuses a gap between commits, but replays a log that lacks its first ones, or has an empty one.
    fn check_complete(&self, snapshot: SnapshotRef) -> Result<SnapshotRef, Failure> {
        let log = snapshot.log_segment();
        if let Some(empty) = log.listed.ascending_commit_files.iter().find(|commit| commit.location.size == 0)
        {
            return Err(Failure::invalid(format!(
                "the Delta table {}: the file of commit {} is empty, so its changes may have been lost. Restore it, \
                 or write {{\"commitInfo\":{{}}}} into it to go on without them",
                self.name, empty.version
            )));
        }
        let first_commit = log.listed.ascending_commit_files.first().map(|commit| commit.version);
        if log.checkpoint_version.is_some() || first_commit == Some(0) {
            return Ok(snapshot);
        }
        Err(Failure::invalid(format!(
            "the Delta table {}: version {} cannot be rebuilt, because its log has neither commit 0 nor a checkpoint \
             at or before that version",
            self.name,
            snapshot.version()
        )))
    }

    /// Refuses a table in which one of these settings may be on, but is not spelled as the kernel requires. Spark
    /// accepts any case, while the kernel takes such a setting for one that is absent.
    pub fn check_settings(&self, snapshot: &Snapshot, keys: &[&str]) -> Result<(), Failure> {
        let is_off = |value: &str| ["false", "none"].iter().any(|off| value.eq_ignore_ascii_case(off));
        for (key, value) in snapshot.metadata_configuration() {
            let is_parsed = keys.contains(&key.as_str()) && ["true", "name", "id"].contains(&value.as_str());
            if keys.iter().any(|it| it.eq_ignore_ascii_case(key)) && !is_parsed && !is_off(value) {
                return Err(Failure::invalid(format!(
                    "the Delta table {} sets {key} to \"{value}\", which Tidewater cannot honor: set it in lower case",
                    self.name
                )));
            }
        }
        Ok(())
    }

    /// Returns the local path or the `s3://` location of a data file, whose path in the log is a URL reference.
    pub fn locate(&self, path: &str) -> Result<String, Failure> {
        let invalid =
            || Failure::data(format!("the Delta table {} lists the invalid path {path}", self.name));
        let url = self.url.join(path).map_err(|_| invalid())?;
        storage::normalize(&percent_decode_str(url.as_str()).decode_utf8().map_err(|_| invalid())?)
    }

    /// Converts an error of the kernel. A storage error gets the kind [`FailureKind::Faults`].
    pub fn failure(&self, error: KernelError) -> Failure {
        let (kind, detail) = match (cause(&error), &self.s3) {
            (KernelError::ObjectStore(object_store::Error::Generic { source, .. }), _)
                if source.is::<Failure>() =>
            {
                (FailureKind::Data, source.to_string())
            }
            // S3's own message may quote the session token.
            (KernelError::ObjectStore(error), Some(s3)) => {
                (FailureKind::Faults, S3Error::from_store(error, s3).to_string())
            }
            // The readers of Parquet and JSON wrap the store's error.
            (error, Some(s3)) if let Some(error) = S3Error::find_in(error, s3) => {
                (FailureKind::Faults, error.to_string())
            }
            (error @ (KernelError::ObjectStore(_) | KernelError::IOError(_)), _) => {
                (FailureKind::Faults, error.to_string())
            }
            (error, _) => (FailureKind::Invalid, error.to_string()),
        };
        Failure::new(kind, format!("the Delta table {}: {detail}", self.name))
    }
}

fn cause(error: &KernelError) -> &KernelError {
    match error {
        KernelError::Backtraced { source, .. } => cause(source),
        error => error,
    }
}

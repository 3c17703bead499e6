//! Restricts the files that a job may read (`--allow-path`).
//!
//! A plan names its input files, and it comes from a client that the worker may not trust. So the worker checks each
//! file when it opens it. It first opens the path with `O_PATH`, which has no side effects, then checks where that
//! descriptor really points, and finally reads through the same descriptor. A symbolic link or `..` therefore cannot
//! escape, even if it is changed between the check and the read.

use std::fmt::Display;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{self, Component, Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::thread;

use serde::{Deserialize, Serialize};
use tidewater_fileio::{FileOpener, ReadAt};
use tidewater_types::{Failure, FileLocation, InputFile, TaskError};

use crate::listing::WILDCARDS;
use crate::open::{open_unchanged, unreadable};
use crate::secret_file::SecretFile;
use crate::spec::TableSpec;

const S3_SCHEME: &str = "s3://";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AllowedPaths {
    /// `None` allows every path that is not denied.
    prefixes: Option<Vec<Prefix>>,
    denied: Vec<Folder>,
    secrets: Vec<SecretFile>,
    /// The names of folders that are denied wherever they are, each with a file that must lie beside it.
    denied_beside_marker: Vec<(PathBuf, PathBuf)>,
    /// The addresses of the REST catalogs that may be called, and so be sent credentials. `None` allows any.
    catalogs: Option<Vec<String>>,
    /// Whether [`Self::for_table`] narrows the prefixes to a table's own path.
    confines_tables: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Prefix {
    Folder(Folder),
    /// A bucket, and perhaps the first segments of a key.
    Objects(PathBuf),
}

/// A folder that may be on a mount that hangs, or that has not arrived yet. So its real path is looked up only when it
/// is needed. The first one that is found is kept, so that replacing the folder with a link allows nothing more.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "(PathBuf, Option<PathBuf>)", into = "(PathBuf, Option<PathBuf>)")]
struct Folder {
    given: PathBuf,
    real: Arc<OnceLock<PathBuf>>,
}

impl Folder {
    /// Blocks for as long as the folder's mount hangs.
    fn resolve(&self) -> Option<&PathBuf> {
        self.real.get().or_else(|| {
            let real = self.given.canonicalize().ok()?;
            Some(self.real.get_or_init(|| real))
        })
    }
}

impl From<(PathBuf, Option<PathBuf>)> for Folder {
    fn from((given, real): (PathBuf, Option<PathBuf>)) -> Self {
        Self { given, real: Arc::new(real.map_or_else(OnceLock::new, OnceLock::from)) }
    }
}

impl From<Folder> for (PathBuf, Option<PathBuf>) {
    fn from(folder: Folder) -> Self {
        (folder.given, folder.real.get().cloned())
    }
}

impl AllowedPaths {
    pub fn unrestricted() -> Self {
        Self::default()
    }

    /// Each prefix is a folder or an `s3://` URL, and matches whole names: `/data` does not allow `/database`.
    /// `s3://*` allows every bucket.
    pub fn only(prefixes: &[String]) -> Result<Self, Failure> {
        let parse = |prefix: &String| match prefix.strip_prefix(S3_SCHEME).map(Path::new) {
            Some(key) if key == Path::new("*") => Ok(Prefix::Objects(PathBuf::new())),
            Some(key) if key.file_name().is_some() && has_no_parent_component(key) => {
                Ok(Prefix::Objects(key.into()))
            }
            None if !prefix.contains("://") && !prefix.is_empty() => {
                let given = path::absolute(prefix).unwrap_or_else(|_| prefix.into());
                Ok(Prefix::Folder(Folder { given, real: Arc::default() }))
            }
            _ => {
                let prefix = tidewater_s3::without_passwords(prefix);
                Err(Failure::invalid(format!("--allow-path {prefix}: give a folder, or s3://bucket/prefix")))
            }
        };
        Ok(Self { prefixes: Some(prefixes.iter().map(parse).collect::<Result<_, _>>()?), ..Self::default() })
    }

    /// Allows each table only the files below its own path, so that no link or log in its folder leads elsewhere.
    pub fn confine_tables(self) -> Self {
        Self { confines_tables: true, ..self }
    }

    /// Returns the rules for the files of one table. A catalog, a list or a metadata file names no folder to stay in.
    pub fn for_table(self, table: &str) -> Result<Self, Failure> {
        let spec = TableSpec::parse(table)?;
        let path = spec.path.as_str();
        let has_no_folder =
            spec.get("catalog").is_some() || path.starts_with('@') || path.contains(".metadata.json");
        if !self.confines_tables || has_no_folder {
            return Ok(self);
        }
        let root = if Path::new(path).exists() { path } else { before_wildcards(path) };
        Ok(Self { prefixes: Self::only(&[root.into()])?.prefixes, ..self })
    }

    /// Allows only the REST catalogs at these addresses.
    pub fn only_catalogs(self, addresses: Vec<String>) -> Self {
        Self { catalogs: Some(addresses), ..self }
    }

    /// Refuses a REST catalog that may not be called.
    pub fn check_catalog(&self, address: &str) -> Result<(), Failure> {
        let is_same = |named: &String| named.trim_end_matches('/') == address.trim_end_matches('/');
        if self.catalogs.as_ref().is_none_or(|named| named.iter().any(is_same)) {
            return Ok(());
        }
        let address = tidewater_s3::without_passwords(address);
        Err(Failure::data(format!(
            "the catalog {address} may not be called: it was not given to --allow-catalog"
        )))
    }

    /// Refuses an `s3://` location or glob whose listing could name an object that is not allowed.
    pub(crate) fn check_listable(&self, url: &str) -> Result<(), Failure> {
        let is_allowed = self.allows_object(before_wildcards(url).trim_end_matches('/'));
        is_allowed.then_some(()).ok_or_else(|| refusal(url))
    }

    /// Refuses files outside the prefixes, for a process that leaves opening them to others.
    pub fn check_files(&self, files: &[InputFile]) -> Result<(), Failure> {
        files.iter().filter(|_| self.prefixes.is_some()).try_for_each(|file| self.check(file.name()))
    }

    /// Looks up the real path of each folder, on a thread of its own. A server calls this when it starts, so
    /// that its child processes are given those paths.
    pub fn resolve_in_background(&self) {
        for folder in self.folders().chain(&self.denied) {
            let folder = folder.clone();
            // Without the thread, each child process looks the path up for itself.
            let _ = thread::Builder::new().name("allow-path".into()).spawn(move || _ = folder.resolve());
        }
    }

    /// Denies a folder, even if it is under an allowed prefix.
    pub fn deny(mut self, folder: &Path) -> Self {
        self.denied.push((resolve(folder), None).into());
        self
    }

    /// Denies a folder whose mount may hang. Its real path is denied too, once [`Self::resolve_in_background`] has found it.
    pub fn deny_mount(mut self, folder: &Path) -> Self {
        self.denied.push((folder.into(), None).into());
        self
    }

    /// Denies every folder of this name that has a file named `marker` beside it.
    pub fn deny_beside_marker(mut self, name: &str, marker: &str) -> Self {
        self.denied_beside_marker.push((name.into(), marker.into()));
        self
    }

    /// Denies a folder of credentials, and each of its files wherever that really is.
    pub fn deny_secrets_in(self, folder: &Path) -> Self {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.fold(self.deny(folder), |allowed, entry| allowed.deny_secret(&entry.path()))
    }

    /// Denies one file, under any of its names.
    pub fn deny_secret(mut self, path: &Path) -> Self {
        self.secrets.extend(SecretFile::at(path));
        self
    }

    /// Returns an opener that enforces these rules. It opens local paths itself, and passes other allowed files to
    /// `inner`.
    pub fn wrap(self, inner: Arc<dyn FileOpener>) -> Arc<dyn FileOpener> {
        Arc::new(RestrictedOpener { allowed: self, inner })
    }

    pub fn is_unrestricted(&self) -> bool {
        self.prefixes.is_none()
            && self.denied.is_empty()
            && self.secrets.is_empty()
            && self.denied_beside_marker.is_empty()
    }

    /// Calls `read` with a path that leads to the very file or folder that was checked. This is for what describes a
    /// table, such as its log. The inner error is that of the file system.
    pub fn with_path<T>(
        &self,
        path: &Path,
        read: impl FnOnce(&Path) -> io::Result<T>,
    ) -> Result<io::Result<T>, Failure> {
        if self.is_unrestricted() {
            return Ok(read(path));
        }
        match self.look_up(path).transpose() {
            Some(found) => Ok(found.and_then(|(handle, _)| read(&proc_fd_path(&handle)))),
            None => Err(refusal(path.display())),
        }
    }

    /// Refuses a local path or an `s3://` location that is not allowed. It need not exist.
    pub fn check(&self, location: impl AsRef<Path>) -> Result<(), Failure> {
        match location.as_ref().to_str().filter(|text| text.starts_with(S3_SCHEME)) {
            Some(url) if self.allows_object(url) => Ok(()),
            Some(url) => Err(refusal(url)),
            None => self.with_path(location.as_ref(), |_| Ok(())).map(drop),
        }
    }

    /// Refuses a folder that a glob may not search. One that is above an allowed folder may be searched for it.
    pub(crate) fn check_searchable(&self, folder: &Path) -> Result<(), Failure> {
        self.check(folder).or_else(|refusal| {
            let is_above = |real: PathBuf| self.has_folder(folder, |allowed| allowed.starts_with(&real));
            if self.prefixes.is_some() && folder.canonicalize().is_ok_and(is_above) {
                Ok(())
            } else {
                Err(refusal)
            }
        })
    }

    /// Opens a folder to write in, if it is allowed, and returns its real path too.
    pub fn open_folder(&self, path: &Path) -> Option<(File, PathBuf)> {
        let folder =
            File::options().read(true).custom_flags(libc::O_PATH | libc::O_DIRECTORY).open(path).ok()?;
        let real = fs::read_link(proc_fd_path(&folder)).ok()?;
        self.allows_file(path, &real).then_some((folder, real))
    }

    /// Checks that the file is allowed. For a local path, returns the descriptor that was checked.
    fn authorize(&self, file: &InputFile) -> Result<Option<File>, TaskError> {
        match &file.location {
            FileLocation::Stored { .. } => Ok(None),
            FileLocation::Object { url, .. } if self.allows_object(url) => Ok(None),
            FileLocation::Object { url, .. } => Err(access_denied(url)),
            FileLocation::Path { path, .. } => self.resolve_and_check(path).map(Some),
        }
    }

    fn resolve_and_check(&self, path: &str) -> Result<File, TaskError> {
        match self.look_up(Path::new(path)) {
            Ok(Some((handle, metadata))) if metadata.is_file() => Ok(handle),
            // Opening a pipe would block forever.
            Ok(Some(_)) => Err(TaskError::UnsuitableWorker(Failure::data(format!("{path} is not a file")))),
            Ok(None) => Err(access_denied(path)),
            Err(error) => Err(unreadable(path, &error)),
        }
    }

    /// Opens a path with `O_PATH`. Returns `None` if it is not allowed.
    fn look_up(&self, path: &Path) -> io::Result<Option<(File, Metadata)>> {
        let resolved = File::options().read(true).custom_flags(libc::O_PATH).open(path).and_then(|handle| {
            let real = fs::read_link(proc_fd_path(&handle))?;
            let metadata = handle.metadata()?;
            Ok((handle, real, metadata))
        });
        match resolved {
            Ok((handle, real, metadata)) => {
                let is_secret = self.secrets.iter().any(|secret| secret.is(&real, &metadata))
                    || (!self.is_unrestricted() && belongs_to_a_process(path, &real, &metadata));
                Ok((!is_secret && self.allows_file(path, &real)).then_some((handle, metadata)))
            }
            // An error must not reveal whether a path outside the allowed prefixes exists.
            Err(error) if self.may_reveal_error(&path::absolute(path)?) => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Whether the failed lookup stopped inside an allowed folder, or at an allowed folder that is not mounted.
    fn may_reveal_error(&self, path: &Path) -> bool {
        if self.prefixes.is_none() {
            return true;
        }
        let reached = path.ancestors().find_map(|part| Some((part, part.canonicalize().ok()?)));
        let Some((part, real)) = reached.filter(|_| has_no_parent_component(path)) else { return false };
        let next = path.ancestors().take_while(|longer| *longer != part).last();
        let is_unmounted = |folder: &Folder| path.starts_with(&folder.given) && !folder.given.exists();
        self.folders().any(is_unmounted)
            || self.allows_file(part, &real) && !next.is_some_and(Path::is_symlink)
    }

    /// `real` is where the path `named` leads.
    fn allows_file(&self, named: &Path, real: &Path) -> bool {
        let is_denied = self
            .denied
            .iter()
            .flat_map(|it| [Some(&it.given), it.real.get()])
            .flatten()
            .any(|folder| real.starts_with(folder));
        let is_marked = |(name, marker): &(PathBuf, PathBuf)| {
            real.ancestors().any(|folder| folder.ends_with(name) && folder.with_file_name(marker).exists())
        };
        !is_denied
            && !self.is_in_spill_store(&real.to_string_lossy())
            && !self.denied_beside_marker.iter().any(is_marked)
            && self.has_folder(named, |folder| real.starts_with(folder))
    }

    /// Whether an allowed folder passes a test. Those that `named` does not go through are looked up last, so that a
    /// mount that hangs holds up no file on another.
    fn has_folder(&self, named: &Path, test: impl Fn(&PathBuf) -> bool) -> bool {
        let is_named = |folder: &&Folder| named.starts_with(&folder.given);
        let mut in_order = self.folders().filter(is_named).chain(self.folders().filter(|it| !is_named(it)));
        self.prefixes.is_none()
            || self.folders().any(|folder| test(&folder.given) || folder.real.get().is_some_and(&test))
            || in_order.any(|folder| folder.resolve().is_some_and(&test))
    }

    fn folders(&self) -> impl Iterator<Item = &Folder> {
        self.prefixes.iter().flatten().filter_map(|prefix| match prefix {
            Prefix::Folder(folder) => Some(folder),
            Prefix::Objects(_) => None,
        })
    }

    /// A spill store holds the rows of other jobs. It is known by its names, so a process need not use it to deny it.
    fn is_in_spill_store(&self, location: &str) -> bool {
        let names = || location.split(['/', '\\']);
        let is_cluster = |name: &str| name.len() == 16 && name.bytes().all(|it| it.is_ascii_hexdigit());
        !self.is_unrestricted()
            && names()
                .zip(names().skip(1))
                .any(|(root, below)| root == tidewater_types::SPILL_STORE_ROOT && is_cluster(below))
    }

    pub fn allows_object(&self, url: &str) -> bool {
        if self.is_in_spill_store(url) {
            return false;
        }
        let Some(prefixes) = &self.prefixes else { return true };
        let key = url.strip_prefix(S3_SCHEME).unwrap_or_default();
        let contains =
            |prefix: &Prefix| matches!(prefix, Prefix::Objects(start) if Path::new(key).starts_with(start));
        // A server may resolve these segments as `..` or ignore them, and `Path` drops some of them.
        key.split(['/', '\\']).all(|segment| !matches!(segment, "" | "." | ".."))
            && prefixes.iter().any(contains)
    }
}

struct RestrictedOpener {
    allowed: AllowedPaths,
    inner: Arc<dyn FileOpener>,
}

impl FileOpener for RestrictedOpener {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        match self.allowed.authorize(file)? {
            Some(handle) => open_unchanged(file, &proc_fd_path(&handle)),
            None => self.inner.open(file),
        }
    }
}

/// Whether a file is one of `/proc`, or has no name and was reached through a process's descriptor there. Those hold
/// environments, shared memory and spilled rows.
fn belongs_to_a_process(named: &Path, real: &Path, metadata: &Metadata) -> bool {
    let has_no_name = metadata.nlink() == 0 && real.as_os_str().as_encoded_bytes().ends_with(b" (deleted)");
    // An input file that was deleted just after it was opened is no longer at the path that named it.
    real.starts_with("/proc")
        || (has_no_name && named.metadata().is_ok_and(|now| now.ino() == metadata.ino()))
}

/// Returns a path that reopens exactly the file that `handle` refers to.
fn proc_fd_path(handle: &File) -> PathBuf {
    format!("/proc/self/fd/{}", handle.as_raw_fd()).into()
}

/// Returns a folder's canonical path, or its absolute path if it has not been created or mounted yet.
fn resolve(folder: &Path) -> PathBuf {
    folder.canonicalize().or_else(|_| path::absolute(folder)).unwrap_or_else(|_| folder.into())
}

/// Returns the folder in which a glob starts, or all of a path that has no wildcard.
fn before_wildcards(path: &str) -> &str {
    let Some(wildcard) = path.find(WILDCARDS) else { return path };
    path[..wildcard].rfind('/').map_or(".", |slash| &path[..=slash])
}

fn has_no_parent_component(path: &Path) -> bool {
    path.components().all(|component| component != Component::ParentDir)
}

fn access_denied(path: &str) -> TaskError {
    TaskError::UnsuitableWorker(refusal(path))
}

fn refusal(path: impl Display) -> Failure {
    Failure::data(format!("{path} may not be read: it is not under a path given to --allow-path"))
}

//! The paths that a job may read.
//!
//! A plan names its input, and comes from a client. So each worker decides for itself, each time that it
//! opens a file, and by where the file really is: the path is resolved first, with no side effect, and
//! what was found there is judged and then read. No link or `..` leads out, even one that is changed meanwhile.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Component, Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, InputFile, Location, TaskError};

use crate::open::{open_pinned, unreadable};
use crate::{Open, ReadAt};

const S3: &str = "s3://";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Allowed {
    /// With none, anything goes that is not `barred`.
    prefixes: Option<Vec<Prefix>>,
    barred: Vec<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Prefix {
    Folder(PathBuf),
    /// A bucket, and perhaps the first segments of a key.
    Objects(PathBuf),
}

impl Allowed {
    pub fn anything() -> Self {
        Self { prefixes: None, barred: Vec::new() }
    }

    /// Each prefix is a folder or an `s3://` URL, and matches whole names: `/data` does not allow `/database`.
    pub fn only(prefixes: &[String]) -> Result<Self, Failure> {
        let parse = |prefix: &String| match prefix.strip_prefix(S3).map(Path::new) {
            Some(key) if key.file_name().is_some() && is_plain(key) => Ok(Prefix::Objects(key.into())),
            None if !prefix.contains("://") && !prefix.is_empty() => {
                Ok(Prefix::Folder(resolve(Path::new(prefix))))
            }
            _ => {
                Err(Failure::invalid(format!("--allow-path {prefix}: give a folder, or s3://bucket/prefix")))
            }
        };
        Ok(Self { prefixes: Some(prefixes.iter().map(parse).collect::<Result<_, _>>()?), barred: Vec::new() })
    }

    /// Bars a folder, whatever prefix it is under.
    pub fn except(mut self, folder: &Path) -> Self {
        self.barred.push(resolve(folder));
        self
    }

    /// Opens paths itself, and leaves to `others` the rest of what is allowed.
    pub fn guard(self, others: Arc<dyn Open>) -> Arc<dyn Open> {
        Arc::new(Guard { allowed: self, others })
    }

    /// For a path, gives a handle on the file that was judged.
    fn admit(&self, file: &InputFile) -> Result<Option<File>, TaskError> {
        match &file.location {
            Location::Stored { .. } => Ok(None),
            Location::Object { url, .. } if self.has_object(url) => Ok(None),
            Location::Object { url, .. } => Err(refusal(url)),
            Location::Path { path, .. } => self.find(path).map(Some),
        }
    }

    fn find(&self, path: &str) -> Result<File, TaskError> {
        let finding = File::options().read(true).custom_flags(libc::O_PATH).open(path).and_then(|handle| {
            let (real, is_file) = (fs::read_link(through(&handle))?, handle.metadata()?.is_file());
            Ok((handle, real, is_file))
        });
        match finding {
            Ok((_, real, _)) if !self.has_file(&real) => Err(refusal(path)),
            Ok((handle, _, true)) => Ok(handle),
            // Opening a pipe would wait for ever.
            Ok(_) => Err(TaskError::Unfit(Failure::data(format!("{path} is not a file")))),
            // Whether something exists elsewhere is not given away.
            Err(error) if self.may_explain(Path::new(path)) => Err(unreadable(path, &error)),
            Err(_) => Err(refusal(path)),
        }
    }

    /// Whether the search for a file ended at a place that is allowed, or on the way to one.
    fn may_explain(&self, path: &Path) -> bool {
        let Some(prefixes) = &self.prefixes else { return true };
        let reached = path.ancestors().find_map(|part| Some((part, part.canonicalize().ok()?)));
        let Some((part, real)) = reached.filter(|_| is_plain(path)) else { return false };
        let next = path.ancestors().take_while(|longer| *longer != part).last();
        let is_unmounted =
            |prefix: &Prefix| matches!(prefix, Prefix::Folder(it) if path.starts_with(it) && !it.exists());
        self.has_file(&real) && !next.is_some_and(Path::is_symlink) || prefixes.iter().any(is_unmounted)
    }

    fn has_file(&self, real: &Path) -> bool {
        let holds = |prefix: &Prefix| matches!(prefix, Prefix::Folder(folder) if real.starts_with(folder));
        let is_barred = self.barred.iter().any(|folder| real.starts_with(folder));
        !is_barred && self.prefixes.as_ref().is_none_or(|prefixes| prefixes.iter().any(holds))
    }

    fn has_object(&self, url: &str) -> bool {
        let Some(prefixes) = &self.prefixes else { return true };
        let key = url.strip_prefix(S3).unwrap_or_default();
        let holds =
            |prefix: &Prefix| matches!(prefix, Prefix::Objects(start) if Path::new(key).starts_with(start));
        // A server may take any of these for a step up, or for none, and `Path` passes over some of them.
        key.split(['/', '\\']).all(|segment| !matches!(segment, "" | "." | ".."))
            && prefixes.iter().any(holds)
    }
}

struct Guard {
    allowed: Allowed,
    others: Arc<dyn Open>,
}

impl Open for Guard {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        match self.allowed.admit(file)? {
            Some(handle) => open_pinned(file, &through(&handle)),
            None => self.others.open(file),
        }
    }
}

/// A path to the very file that the handle is on.
fn through(handle: &File) -> PathBuf {
    format!("/proc/self/fd/{}", handle.as_raw_fd()).into()
}

/// Where a folder really is. It may not have been made or mounted yet.
fn resolve(folder: &Path) -> PathBuf {
    folder.canonicalize().or_else(|_| path::absolute(folder)).unwrap_or_else(|_| folder.into())
}

fn is_plain(path: &Path) -> bool {
    path.components().all(|component| component != Component::ParentDir)
}

fn refusal(path: &str) -> TaskError {
    let message = format!("{path} may not be read: it is not under a path given to --allow-path");
    TaskError::Unfit(Failure::data(message))
}

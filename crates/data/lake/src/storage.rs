//! Reads and creates a table's metadata files, on a local disk or in S3.
//!
//! A file or a folder is absent only if the storage says that it was not found. Any other error is returned.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{self, Path};

use object_store::ObjectStore;
use tidewater_datasource::AllowedPaths;
use tidewater_s3::{S3Error, S3ErrorKind, S3Url};
use tidewater_types::{ByteCount, Failure, FailureKind, FileLocation, InputFile};

/// Converts a location as table formats write it to a local path or an `s3://` location. Nothing is unescaped.
pub(crate) fn normalize(location: &str) -> Result<String, Failure> {
    match location.split_once(':').filter(|(scheme, rest)| rest.starts_with('/') && !scheme.contains('/')) {
        Some(("s3" | "s3a" | "s3n", rest)) => Ok(format!("s3:{rest}")),
        Some(("file", rest)) if !rest.starts_with("//") || rest.starts_with("///") => {
            Ok(format!("/{}", rest.trim_start_matches('/')))
        }
        Some(_) => {
            let location = tidewater_s3::without_passwords(location);
            Err(Failure::invalid(format!("{location} is not supported: a table must be on a disk or in S3")))
        }
        // Workers do not share the client's working folder.
        None => match path::absolute(location) {
            Ok(path) => Ok(path.to_string_lossy().into()),
            Err(error) => Err(unreadable(location, &error)),
        },
    }
}

/// Returns a file that a table's metadata lists. Such a file is never rewritten.
pub(crate) fn data_file(location: &str, size: u64) -> Result<InputFile, Failure> {
    Ok(InputFile::new(FileLocation::unversioned(normalize(location)?), ByteCount(size)))
}

/// Reads a range of a file, or all of it.
pub(crate) fn read(
    allowed: &AllowedPaths,
    location: &str,
    range: Option<Range<u64>>,
) -> Result<Vec<u8>, Failure> {
    read_if_exists(allowed, location, range)?.ok_or_else(|| missing(location))
}

pub(crate) fn missing(location: &str) -> Failure {
    Failure::invalid(format!("cannot read {location}: it does not exist"))
}

/// Like [`read`], but returns `None` if the storage says that there is no such file.
pub(crate) fn read_if_exists(
    allowed: &AllowedPaths,
    location: &str,
    range: Option<Range<u64>>,
) -> Result<Option<Vec<u8>>, Failure> {
    let path = normalize(location)?;
    let buffer_for = |size: u64| match range.unwrap_or(0..size) {
        Range { start, end } if start <= end && end <= size => Ok((start, vec![0; (end - start) as usize])),
        _ => Err(Failure::data(format!("{path} is shorter than its table's metadata says"))),
    };
    if let Some(url) = S3Url::parse(&path)? {
        allowed.check(url.to_string())?;
        let Some(object) = if_in_s3(url.head())? else { return Ok(None) };
        let (offset, mut bytes) = buffer_for(object.size)?;
        return if_in_s3(object.read(offset, &mut bytes).map(|()| bytes));
    }
    let failed = |error| unreadable(&path, &error);
    let opened = allowed.with_path(Path::new(&path), |path| File::open(path))?;
    let Some(file) = if_on_disk(opened, &path)? else { return Ok(None) };
    let (offset, mut bytes) = buffer_for(file.metadata().map_err(failed)?.len())?;
    file.read_exact_at(&mut bytes, offset).map(|()| Some(bytes)).map_err(failed)
}

pub(crate) fn exists(allowed: &AllowedPaths, location: &str) -> Result<bool, Failure> {
    let path = normalize(location)?;
    allowed.check(&path)?;
    Ok(match S3Url::parse(&path)? {
        Some(url) => if_in_s3(url.head())?.is_some(),
        None => if_on_disk(fs::metadata(&path), &path)?.is_some(),
    })
}

pub(crate) fn if_in_s3<T>(outcome: Result<T, S3Error>) -> Result<Option<T>, Failure> {
    match outcome {
        Err(error) if error.kind == S3ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).map_err(S3Error::into_client_failure),
    }
}

/// Nothing can be below a file, or have a name that is too long.
pub(crate) fn if_on_disk<T>(outcome: io::Result<T>, path: impl AsRef<Path>) -> Result<Option<T>, Failure> {
    use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | InvalidFilename) => Ok(None),
        outcome => outcome.map(Some).map_err(|error| unreadable(&path.as_ref().to_string_lossy(), &error)),
    }
}

/// A random UUID, of version 4.
pub(crate) fn new_uuid() -> String {
    let digits = format!("{:032x}", rand::random::<u128>());
    format!("{}-{}-4{}-a{}-{}", &digits[..8], &digits[8..12], &digits[13..16], &digits[17..20], &digits[20..])
}

/// Runs a library's work, which needs a runtime for its timers.
pub(crate) fn block_on<T>(work: impl Future<Output = T>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    Ok(runtime
        .map_err(|error| Failure::new(FailureKind::Faults, format!("no thread: {error}")))?
        .block_on(work))
}

/// S3 has no empty folders.
pub(crate) fn create_folder(allowed: &AllowedPaths, path: &str) -> Result<(), Failure> {
    allowed.check(path)?;
    match S3Url::parse(path)? {
        Some(_) => Ok(()),
        None => fs::create_dir_all(path)
            .map_err(|error| Failure::invalid(format!("cannot create {path}: {error}"))),
    }
}

/// Returns the names of the folders in a folder, which need not exist.
pub(crate) fn subfolders(allowed: &AllowedPaths, path: &str) -> Result<Vec<String>, Failure> {
    allowed.check(path)?;
    let Some(url) = S3Url::parse(path)? else {
        let if_folder = |name: String| {
            let entry = Path::new(path).join(&name);
            Ok(if_on_disk(fs::metadata(&entry), &entry)?.is_some_and(|it| it.is_dir()).then_some(name))
        };
        return all_names(allowed, path, ".")?
            .into_iter()
            .filter_map(|it| if_folder(it).transpose())
            .collect();
    };
    let store = url.object_store().map_err(S3Error::into_client_failure)?;
    let folder = object_store::path::Path::parse(url.key()).expect("the key has been parsed before");
    let listed = block_on(store.list_with_delimiter(Some(&folder)))?;
    let listed = listed.map_err(|error| S3Error::from_store(&error, &url).into_client_failure())?;
    Ok(listed.common_prefixes.iter().filter_map(|it| Some(it.filename()?.into())).collect())
}

/// Durably creates a file whose name nobody else uses.
pub(crate) fn create(location: &str, bytes: &[u8]) -> Result<(), Failure> {
    let path = normalize(location)?;
    if let Some(url) = S3Url::parse(&path)? {
        return url.create_unique(bytes).map_err(S3Error::into_client_failure);
    }
    let write = || {
        let folders = Vec::from_iter(Path::new(&path).ancestors().skip(1));
        let missing = folders.iter().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(folders[0])?;
        let file = File::create_new(&path)?;
        file.write_all_at(bytes, 0)?;
        file.sync_all()?;
        folders.iter().take(missing + 1).try_for_each(|folder| File::open(folder)?.sync_all())
    };
    write().map_err(|error| Failure::new(FailureKind::Faults, format!("cannot write {path}: {error}")))
}

/// Returns some of the names in a subfolder of `root`, or none if there is no such folder. `root` may be a file or a glob.
///
/// A `root` outside the allowed paths has none either, and whatever reads it refuses it.
pub(crate) fn first_names(allowed: &AllowedPaths, root: &str, folder: &str) -> Result<Vec<String>, Failure> {
    let Some(url) = S3Url::parse(root)? else {
        let path = Path::new(root).join(folder);
        // A link that leads out of the allowed paths is an error, because the table's format then stays unknown.
        let is_outside = !path.is_symlink() && allowed.check(&path).is_err();
        return if is_outside { Ok(Vec::new()) } else { all_names(allowed, root, folder) };
    };
    if !allowed.allows_object(&url.join(folder).to_string()) {
        return Ok(Vec::new());
    }
    match url.list_children(&format!("{}/", url.join(folder).key())) {
        Ok(listing) if listing.names.is_empty() && !listing.is_complete => Err(Failure::data(format!(
            "the listing of {} is truncated and has no continuation token",
            url.join(folder)
        ))),
        // One object can be read without the right to list anything.
        Err(error) if error.kind == S3ErrorKind::Rejected && url.head().is_ok_and(|it| it.size > 0) => {
            Ok(Vec::new())
        }
        listed => Ok(if_in_s3(listed)?.map_or(Vec::new(), |listing| listing.names)),
    }
}

/// Returns the names of the files in a subfolder of `root`, or none if there is no such folder.
pub(crate) fn all_names(allowed: &AllowedPaths, root: &str, folder: &str) -> Result<Vec<String>, Failure> {
    if let Some(url) = S3Url::parse(root)? {
        allowed.check(url.join(folder).to_string())?;
        let listed = url.join(folder).list().map_err(S3Error::into_client_failure)?;
        return Ok(listed.iter().map(|object| object.url.name().into()).collect());
    }
    let path = format!("{root}/{folder}");
    let names =
        |entries: fs::ReadDir| entries.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect();
    let listed = allowed.with_path(Path::new(&path), |path| fs::read_dir(path).and_then(names))?;
    Ok(if_on_disk(listed, &path)?.unwrap_or_default())
}

fn unreadable(path: &str, error: &io::Error) -> Failure {
    Failure::invalid(format!("cannot read {path}: {error}"))
}

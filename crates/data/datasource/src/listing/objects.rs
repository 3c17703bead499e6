//! Lists the data files of a location in S3.

use std::collections::{HashMap, HashSet};

use glob::Pattern;
use tidewater_parquet::MAGIC;
use tidewater_s3::{FolderListing, ListedObject, Pages, S3ErrorKind, S3Url};
use tidewater_types::{ByteCount, Failure, FileList, FileLocation, InputFile, InputFormat};

use super::databricks::{COMMITTED, split};
use super::exports::ExportRoots;
use super::found::FoundFiles;
use super::names::{
    ListedFile, STARTED_MARKER, SUCCESS_MARKER, WILDCARDS, format_by_suffix, format_of, format_of_upload,
    is_hidden, is_hidden_file, matches_name, parse_glob_part, skips_file,
};
use super::table_format::{self, MARKERS, SNAPSHOT_PREFIX, TableMarker};
use crate::parallel::{THREADS, parallel_map, parallel_map_with};

/// If the location `ends_with_slash`, a glob matches only folders.
pub(super) fn list(
    url: &S3Url,
    ends_with_slash: bool,
    stated: Option<InputFormat>,
) -> Result<FoundFiles, Failure> {
    let key = url.key();
    let prefix = match key.find(WILDCARDS) {
        Some(wildcard) => key[..wildcard].to_owned(),
        None if key.is_empty() => String::new(),
        None => format!("{key}/"),
    };
    let globs = [key, &Pattern::escape(key)].map(|glob| parse_glob(url, glob));
    let is_needed = |key: &str| {
        // As on a disk, `a//b` may be meant as `a/b`.
        let names = Vec::from_iter(key.split('/').filter(|name| !matches!(*name, "" | "." | "..")));
        globs.iter().flatten().any(|parts| reaches(parts, &names, ends_with_slash))
    };
    let listed = url.list_pages(&prefix, is_needed, |objects| Page::new(objects, key));
    // The key of a single object lists nothing, and some credentials may read an object but not list its bucket.
    let may_be_an_object = match &listed {
        Ok(listed) => listed.pages.iter().all(|page| page.objects.is_empty()),
        Err(error) => error.kind == S3ErrorKind::Rejected,
    };
    if may_be_an_object && !key.is_empty() {
        match url.head() {
            Ok(object) => {
                return Ok(FoundFiles::from_iter(listed_object(
                    object.into(),
                    stated,
                    stated.or(Some(InputFormat::Csv)),
                )?));
            }
            Err(error) if error.kind == S3ErrorKind::Unavailable => return Err(error.into_client_failure()),
            Err(_) => {}
        }
    }
    let Pages { mut pages, is_sequential } = listed.map_err(tidewater_s3::S3Error::into_client_failure)?;
    let notable = Vec::from_iter(pages.iter_mut().flat_map(|page| std::mem::take(&mut page.notable)));
    let all_objects = || pages.iter().flat_map(Page::objects);
    // As on a disk, a name that exists is not a glob, whatever characters it has.
    let is_folder = pages.iter().any(|page| page.is_in_folder);
    let is_named = |listed: &&ListedObject| !is_folder && key.contains(WILDCARDS) && listed.url.key() == key;
    if let Some(object) = notable.iter().find(is_named) {
        return Ok(FoundFiles::from_iter(listed_object(
            object.clone(),
            stated,
            stated.or(Some(InputFormat::Csv)),
        )?));
    }
    let mut exports = ExportRoots::in_listing(&notable);
    let table_roots = table_roots(url, &prefix, &notable, &mut exports)?;
    let parts = parse_glob(url, &if is_folder { Pattern::escape(key) } else { key.to_owned() })?;
    // Some tools represent a folder by an empty object. Any other empty Parquet file is a truncated one.
    let mut truncated =
        HashSet::<&str>::from_iter(notable.iter().filter(|it| is_empty_parquet(it)).map(|it| it.url.key()));
    if !truncated.is_empty() {
        for object in all_objects() {
            folders_of(object.url.key())
                .for_each(|folder| _ = truncated.remove(folder.trim_end_matches('/')));
        }
    }
    let is_matched = |ListedObject { url: object, size, .. }: &ListedObject| {
        let key = object.key();
        (*size > 0 || truncated.contains(key))
            && reaches(&parts, &Vec::from_iter(key.split('/')), ends_with_slash)
    };
    if !exports.is_empty() {
        let matched = Vec::from_iter(all_objects().filter(is_matched));
        matched.iter().try_for_each(|listed| check_not_table_format(&listed.url, &table_roots))?;
        let keys = all_objects().map(|listed| listed.url.key().into()).collect();
        exports.check(url, &prefix, &keys, is_sequential, &matched)?;
    }
    let markers = notable.iter().filter(|it| it.url.name().starts_with(COMMITTED));
    let mut with_commits =
        HashSet::<String>::from_iter(markers.map(|it| split(&it.url.to_string()).0.into()));
    // A prefix such as `t/part-` hides the markers beside the files that it matches.
    let spelled = url.to_string().strip_suffix(&key[prefix.len().min(key.len())..]).map(String::from);
    with_commits.extend(spelled.filter(|_| !split(&prefix).1.is_empty()).map(|it| split(&it).0.into()));
    let file_of = |listed: &ListedObject, (): &mut ()| {
        if !is_matched(listed) {
            return Ok(None);
        }
        check_not_table_format(&listed.url, &table_roots)?;
        let mark = |file: ListedFile| ListedFile {
            may_be_beside_commits: with_commits.contains(split(&file.path).0),
            ..file
        };
        Ok::<_, Failure>(listed_object(listed.clone(), stated, None)?.map(mark))
    };
    let mut found = FoundFiles::default();
    let mut pages = pages.into_iter();
    let files_of_page = |page: Page| {
        let files = page.objects().filter_map(|listed| file_of(&listed, &mut ()).transpose());
        let mut files = files.collect::<Result<FoundFiles, _>>()?;
        files.pack();
        Ok::<_, Failure>(files)
    };
    while pages.len() >= THREADS {
        parallel_map(pages.by_ref().take(THREADS), files_of_page)?
            .into_iter()
            .for_each(|it| found.append(it));
    }
    // An object may need requests of its own, so even one page keeps all threads busy.
    for page in pages {
        found.extend(
            parallel_map_with(&Vec::from_iter(page.objects()), || (), file_of)?.into_iter().flatten(),
        );
    }
    Ok(found)
}

fn parse_glob(url: &S3Url, glob: &str) -> Result<Vec<Pattern>, Failure> {
    let parts: Result<Vec<_>, _> = glob.split_terminator('/').map(parse_glob_part).collect();
    let mut parts = parts.map_err(|error| Failure::invalid(format!("{url}: {error}")))?;
    parts.dedup_by(|one, other| one.as_str() == "**" && one == other);
    Ok(parts)
}

/// One page of a listing.
struct Page {
    /// An object whose ETag was not listed has an empty one here.
    objects: FileList,
    /// Those that can change what other keys mean, such as markers.
    notable: Vec<ListedObject>,
    /// Whether any key is below the listed location, taken as a folder.
    is_in_folder: bool,
}

impl Page {
    fn new(objects: Vec<ListedObject>, listed_key: &str) -> Self {
        let is_notable = |object: &&ListedObject| {
            let name = object.url.name();
            [STARTED_MARKER, SUCCESS_MARKER].contains(&name)
                || name.starts_with(COMMITTED)
                || object.url.key() == listed_key
                || is_empty_parquet(object)
                || markers_in(object.url.key()).next().is_some()
        };
        let is_below = |key: &str| key.strip_prefix(listed_key).is_some_and(|rest| rest.starts_with('/'));
        let packed = |ListedObject { url, size, etag }| {
            let location =
                FileLocation::Object { url: url.to_string().into(), etag: etag.unwrap_or_default().into() };
            InputFile::new(location, ByteCount(size))
        };
        Self {
            notable: objects.iter().filter(is_notable).cloned().collect(),
            is_in_folder: objects.iter().any(|object| is_below(object.url.key())),
            objects: objects.into_iter().map(packed).collect(),
        }
    }

    fn objects(&self) -> impl Iterator<Item = ListedObject> {
        self.objects.iter().map(|file| {
            let FileLocation::Object { url, etag } = file.location else {
                unreachable!("it was packed as one")
            };
            let url = S3Url::parse(&url).ok().flatten().expect("it was listed");
            ListedObject { url, size: file.size.0, etag: (!etag.is_empty()).then(|| etag.into()) }
        })
    }
}

fn is_empty_parquet(object: &ListedObject) -> bool {
    object.size == 0 && format_by_suffix(object.url.key()) == Some(InputFormat::Parquet)
}

/// The roots of the table formats whose metadata this key is part of.
fn markers_in(key: &str) -> impl Iterator<Item = (&str, &'static TableMarker)> {
    folders_of(key).filter_map(|root| {
        let (folder, name) = key[root.len()..].split_once('/')?;
        Some((root, MARKERS.iter().find(|marker| marker.folder == folder && marker.is_confirmed_by(name))?))
    })
}

/// Whether the parts of a glob match a key's names, or those of a folder above it, as they would on a disk.
fn reaches(parts: &[Pattern], names: &[&str], only_folders: bool) -> bool {
    match (parts, names) {
        ([], []) => !only_folders,
        ([], [folders @ .., file]) => !folders.iter().any(|name| is_hidden(name)) && !is_hidden_file(file),
        ([part, ..], [file]) if skips_file(part.as_str(), file) && part.as_str() != "**" => false,
        (_, []) => false,
        ([part, more @ ..], [name, below @ ..]) if part.as_str() == "**" => {
            reaches(more, names, only_folders) || (!is_hidden(name) && reaches(parts, below, only_folders))
        }
        ([part, more @ ..], [name, below @ ..]) => {
            matches_name(part, name) && reaches(more, below, only_folders)
        }
    }
}

/// `otherwise` is the format to assume if neither the name nor the content shows one.
fn listed_object(
    listed: ListedObject,
    stated: Option<InputFormat>,
    otherwise: Option<InputFormat>,
) -> Result<Option<ListedFile>, Failure> {
    let object = listed.into_object().map_err(tidewater_s3::S3Error::into_client_failure)?;
    let path = object.url.to_string();
    let format = format_of(&path, object.size, stated, || {
        let mut start = vec![0; object.size.min(MAGIC.len() as u64) as usize];
        match object.read(0, &mut start) {
            // An archived object fails only the queries that do not prune it.
            Err(error) if error.kind == S3ErrorKind::Rejected && otherwise.is_none() => Ok(MAGIC.to_vec()),
            read => read.map(|()| start).map_err(tidewater_s3::S3Error::into_client_failure),
        }
    })?;
    let (format, refusal) = if let Some(format) = format.or(otherwise) {
        (format, None)
    } else if let Some((format, refusal)) = format_of_upload(&path, object.size)? {
        (format, Some(refusal))
    } else {
        return Ok(None);
    };
    let location = FileLocation::Object { url: path.as_str().into(), etag: object.etag.into() };
    let file = InputFile::new(location, ByteCount(object.size));
    Ok(Some(ListedFile { format, file, path, may_be_beside_commits: false, refusal }))
}

/// The folders that hold a key, from the bucket's root (`""`) inwards. Each but the root ends in a slash.
pub(super) fn folders_of(key: &str) -> impl Iterator<Item = &str> {
    [""].into_iter().chain(key.match_indices('/').map(|(slash, _)| &key[..=slash]))
}

/// The roots of table formats that a listing of `prefix` may reach into, with the marker of each. The exports
/// above the prefix are found by the same requests, and are added to `exports`.
fn table_roots(
    url: &S3Url,
    prefix: &str,
    listed: &[ListedObject],
    exports: &mut ExportRoots,
) -> Result<HashMap<String, &'static TableMarker>, Failure> {
    let markers = listed.iter().flat_map(|listed| markers_in(listed.url.key()));
    let mut roots = HashMap::from_iter(markers.map(|(root, marker)| (root.to_owned(), marker)));
    // The listing shows nothing else of the folders above the prefix, so each is asked for its markers.
    let above: Vec<&str> = folders_of(prefix).filter(|folder| *folder != prefix).collect();
    for folders in above.chunks(THREADS) {
        let markers = parallel_map(folders.iter(), |folder| {
            let all_children = children_of(url, folder)?.filter(|children| children.is_complete);
            let export = ExportRoots::look_up(url, folder, all_children.as_ref())?;
            Ok((find_marker(url, folder, all_children.as_ref())?, export))
        })?;
        for (folder, (marker, export)) in folders.iter().zip(markers) {
            roots.extend(marker.map(|marker| ((*folder).to_owned(), marker)));
            if let Some(is_finished) = export {
                exports.insert(folder, is_finished);
            }
        }
    }
    Ok(roots)
}

/// Returns `None` for a folder that the credentials may not list, because a policy that allows only one prefix is common.
fn children_of(url: &S3Url, folder: &str) -> Result<Option<FolderListing>, Failure> {
    match url.list_children(folder) {
        Ok(children) => Ok(Some(children)),
        // Keys that have expired say nothing about the policy.
        Err(error)
            if error.kind == S3ErrorKind::Rejected && error.to_string().contains(": AccessDenied)") =>
        {
            Ok(None)
        }
        Err(error) => Err(error.into_client_failure()),
    }
}

/// Usually makes no request, if it has all of the folder's children. A folder that the credentials may not list
/// counts as having no marker.
fn find_marker(
    url: &S3Url,
    folder: &str,
    all_children: Option<&FolderListing>,
) -> Result<Option<&'static TableMarker>, Failure> {
    for marker in &MARKERS {
        if all_children.is_some_and(|all| !all.names.iter().any(|name| name == marker.folder)) {
            continue;
        }
        let inside = children_of(url, &format!("{folder}{}/", marker.folder))?;
        let Some(inside) = inside else { continue };
        if inside.names.is_empty() && !inside.is_complete {
            return Err(Failure::data(format!(
                "{url} may be part of {}: the listing of {folder}{} is truncated and has no continuation token",
                marker.format, marker.folder
            )));
        }
        if inside.names.iter().any(|name| marker.is_confirmed_by(name)) {
            return Ok(Some(marker));
        }
        if !inside.is_complete {
            let snapshots = url.list_prefix(&format!("{folder}{}/{SNAPSHOT_PREFIX}", marker.folder));
            let snapshots = snapshots.map_err(tidewater_s3::S3Error::into_client_failure)?;
            if snapshots.iter().any(|listed| marker.is_confirmed_by(listed.url.name())) {
                return Ok(Some(marker));
            }
        }
    }
    Ok(None)
}

fn check_not_table_format(
    object: &S3Url,
    table_roots: &HashMap<String, &TableMarker>,
) -> Result<(), Failure> {
    let location = object.to_string();
    let bucket = location.strip_suffix(object.key()).expect("a location ends in its key");
    match folders_of(object.key()).find_map(|folder| table_roots.get_key_value(folder)) {
        Some((root, marker)) => {
            Err(table_format::refusal(format!("{bucket}{root}").trim_end_matches('/'), marker.format))
        }
        None => table_format::check_data_file(&location),
    }
}

/// Finds the root and the format of a table that this folder is, or lies in.
pub fn table_format_above(folder: &S3Url) -> Result<Option<(String, &'static str)>, Failure> {
    let location = folder.to_string();
    let bucket = location.strip_suffix(folder.key()).expect("a location ends in its key");
    let key = format!("{}/", folder.key());
    let roots = Vec::from_iter(folders_of(key.trim_start_matches('/')));
    let tables = parallel_map_with(
        &roots,
        || (),
        |root, ()| {
            let all_children = children_of(folder, root)?.filter(|children| children.is_complete);
            let marker = find_marker(folder, root, all_children.as_ref())?;
            Ok::<_, Failure>(
                marker.map(|marker| (format!("{bucket}{root}").trim_end_matches('/').into(), marker.format)),
            )
        },
    )?;
    Ok(tables.into_iter().flatten().next())
}

//! Lists the data files of a path on this machine.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io::Read;
use std::path::{Path, PathBuf};

use tidewater_parquet::MAGIC;
use tidewater_types::{ByteCount, Failure, FileLocation, InputFile, InputFormat};
use xxhash_rust::xxh3::xxh3_128;

use super::databricks::COMMITTED;
use super::folder::{check_depth, unreadable};
use super::found::FoundFiles;
use super::names::{ListedFile, WILDCARDS, format_of, format_of_upload, is_hidden, is_hidden_file};
use super::table_format::{self, MARKERS, TableMarker};
use super::wildcards;
use crate::AllowedPaths;
use crate::file_stamp::ListingTime;
use crate::open::modified_ns;
use crate::parallel::parallel_map_with;

pub(super) fn list(
    given: &str,
    stated: Option<InputFormat>,
    allowed: &AllowedPaths,
) -> Result<FoundFiles, Failure> {
    let path = Path::new(given);
    let is_glob = given.contains(WILDCARDS) && !path.exists();
    if !is_glob {
        allowed.check(path)?;
    }
    if path.is_file() {
        let metadata = metadata(path)?;
        return Ok(FoundFiles::from_iter([listed_file(
            path,
            &metadata,
            format_of_file(path, &metadata, stated)?.or(stated).unwrap_or(InputFormat::Csv),
            ListingTime::default(),
        )?]));
    }
    let mut walker = Walker { stated, allowed: allowed.clone(), ..Walker::default() };
    if !is_glob {
        walker.visit(path, &canonical(path)?, &metadata(path)?, 0)?;
        if walker.found.is_empty() && walker.has_skipped_files {
            return Err(Failure::invalid(format!("{given} holds no Parquet, CSV or JSON file")));
        }
    } else {
        for entry in wildcards::expand(given, allowed)? {
            allowed.check(&entry)?;
            walker.visit(&entry, &canonical(&entry)?, &metadata(&entry)?, 0)?;
        }
        if walker.found.is_empty() {
            return Err(Failure::invalid(format!("no Parquet, CSV or JSON file matches {given}")));
        }
    }
    Ok(walker.found)
}

#[derive(Default)]
struct Walker {
    stated: Option<InputFormat>,
    allowed: AllowedPaths,
    started: ListingTime,
    found: FoundFiles,
    /// The position in `found` of each file, by a hash of its canonical path.
    positions: HashMap<[u64; 2], usize>,
    /// The canonical paths of folders that are known not to be in a table format, nor below one.
    plain_folders: HashSet<PathBuf>,
    has_skipped_files: bool,
}

impl Walker {
    /// Adds the data files at or below `path`, whose canonical form is `canonical_path`.
    fn visit(
        &mut self,
        path: &Path,
        canonical_path: &Path,
        metadata: &Metadata,
        depth: u32,
    ) -> Result<(), Failure> {
        if !metadata.is_dir() {
            return self.visit_file(path, canonical_path, metadata, true);
        }
        check_depth(path, depth)?;
        let mut entries = super::folder::entries(path)?;
        // The listing shows which markers could be here, which saves a failed lookup for each of the others.
        let names = Vec::from_iter(entries.iter().map(fs::DirEntry::file_name));
        let has_entry =
            |marker: &TableMarker| names.iter().any(|name| name.eq_ignore_ascii_case(marker.folder));
        self.check_not_table_format(canonical_path, has_entry)?;
        let has_commits = names.iter().any(|name| name.to_string_lossy().starts_with(COMMITTED));
        entries.retain(|entry| !is_hidden(&entry.file_name().to_string_lossy()));
        // Sorting makes the same folder always give the same error.
        entries.sort_by_cached_key(fs::DirEntry::file_name);
        // A regular file is checked when it is opened. Anything else may lead out of the allowed paths.
        let mut others = entries.iter().filter(|entry| !entry.file_type().is_ok_and(|kind| kind.is_file()));
        others.try_for_each(|entry| self.allowed.check(entry.path()))?;
        for (entry, metadata) in entries.iter().zip(metadata_of_all(&entries)?) {
            if !metadata.is_dir() && is_hidden_file(&entry.file_name().to_string_lossy()) {
                continue;
            }
            let child = entry.path();
            let is_link = entry.file_type().map_err(|error| unreadable(&child, &error))?.is_symlink();
            let canonical_child =
                if is_link { canonical(&child)? } else { canonical_path.join(entry.file_name()) };
            match metadata.is_dir() {
                true => self.visit(&child, &canonical_child, &metadata, depth + 1)?,
                false => self.visit_file(&child, &canonical_child, &metadata, has_commits)?,
            }
        }
        Ok(())
    }

    fn visit_file(
        &mut self,
        path: &Path,
        canonical_path: &Path,
        metadata: &Metadata,
        may_be_beside_commits: bool,
    ) -> Result<(), Failure> {
        if !metadata.is_file() {
            return Err(Failure::invalid(format!("{} is not a regular file", path.display())));
        }
        self.check_not_table_format(canonical_path.parent().expect("a file is in a folder"), |_| true)?;
        table_format::check_data_file(&canonical_path.to_string_lossy())?;
        let (format, refusal) = if let Some(format) = format_of_file(path, metadata, self.stated)? {
            (format, None)
        } else if let Some((format, refusal)) = format_of_upload(&path.to_string_lossy(), metadata.len())? {
            (format, Some(refusal))
        } else {
            self.has_skipped_files = true;
            return Ok(());
        };
        let found = ListedFile {
            refusal,
            may_be_beside_commits,
            ..listed_file(path, metadata, format, self.started)?
        };
        let hash = xxh3_128(canonical_path.as_os_str().as_encoded_bytes());
        let identity = [hash as u64, (hash >> 64) as u64];
        match self.positions.get(&identity) {
            // A glob such as `**/*` matches a file both by itself and through its folder.
            Some(&earlier) if self.found.file(earlier).name() == found.file.name() => Ok(()),
            Some(&earlier) => Err(Failure::invalid(format!(
                "{} and {} are the same file, whose rows would count twice: leave one out with a glob",
                self.found.iter().nth(earlier).expect("it was found").path,
                found.path
            ))),
            None => {
                self.positions.insert(identity, self.found.len());
                self.found.push(found);
                Ok(())
            }
        }
    }

    /// Refuses a folder that is the root of a table format, or lies below one. `may_have` says which markers
    /// to look for in the folder itself.
    fn check_not_table_format(
        &mut self,
        canonical_path: &Path,
        may_have: impl Fn(&TableMarker) -> bool,
    ) -> Result<(), Failure> {
        for folder in canonical_path.ancestors() {
            if self.plain_folders.contains(folder) {
                break;
            }
            let mut markers = MARKERS.iter().filter(|marker| folder != canonical_path || may_have(marker));
            if let Some(marker) = markers.find(|marker| has_marker(folder, marker)) {
                return Err(table_format::refusal(folder.display(), marker.format));
            }
            self.plain_folders.insert(folder.into());
        }
        Ok(())
    }
}

/// An unreadable folder with an ordinary name is no marker, since it may be anybody's, far above the input.
fn has_marker(root: &Path, marker: &TableMarker) -> bool {
    let folder = root.join(marker.folder);
    if marker.required_file.is_none() {
        return folder.is_dir();
    }
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.any(|entry| marker.is_confirmed_by(&entry.file_name().to_string_lossy()))
}

/// On a network file system each lookup is a round trip, so those of a large folder are made concurrently.
fn metadata_of_all(entries: &[fs::DirEntry]) -> Result<Vec<Metadata>, Failure> {
    const MIN_CONCURRENT_LOOKUPS: usize = 256;
    if entries.len() < MIN_CONCURRENT_LOOKUPS {
        return entries.iter().map(|entry| metadata(&entry.path())).collect();
    }
    parallel_map_with(entries, || (), |entry, ()| metadata(&entry.path()))
}

pub(super) fn metadata(path: &Path) -> Result<Metadata, Failure> {
    fs::metadata(path).map_err(|error| unreadable(path, &error))
}

pub(super) fn canonical(path: &Path) -> Result<PathBuf, Failure> {
    path.canonicalize().map_err(|error| unreadable(path, &error))
}

fn format_of_file(
    path: &Path,
    metadata: &Metadata,
    stated: Option<InputFormat>,
) -> Result<Option<InputFormat>, Failure> {
    format_of(&path.to_string_lossy(), metadata.len(), stated, || {
        let mut start = Vec::new();
        let read = File::open(path).and_then(|file| file.take(MAGIC.len() as u64).read_to_end(&mut start));
        read.map(|_| start).map_err(|error| unreadable(path, &error))
    })
}

pub(super) fn listed_file(
    path: &Path,
    metadata: &Metadata,
    format: InputFormat,
    listing: ListingTime,
) -> Result<ListedFile, Failure> {
    // Workers do not share the client's working folder.
    let absolute: PathBuf = std::path::absolute(path).map_err(|error| unreadable(path, &error))?;
    let name =
        absolute.to_str().ok_or_else(|| Failure::invalid(format!("{} is not UTF-8", path.display())))?;
    let location = FileLocation::Path { path: name.into(), modified_ns: modified_ns(metadata) };
    let file =
        InputFile { stamp: listing.stamp(metadata), ..InputFile::new(location, ByteCount(metadata.len())) };
    Ok(ListedFile {
        format,
        file,
        path: path.to_string_lossy().into(),
        may_be_beside_commits: true,
        refusal: None,
    })
}

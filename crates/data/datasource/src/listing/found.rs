//! The files that a listing has found, packed as they come, since a million [`ListedFile`]s would take 600 MB.

use tidewater_types::{FileList, InputFile};

use super::databricks::{split, write_of};
use super::names::ListedFile;

const FILES_PER_CHUNK: usize = 4096;

#[derive(Default)]
pub(super) struct FoundFiles {
    /// Each with the number of files before it.
    chunks: Vec<(usize, FileList)>,
    /// The files after those.
    latest: Vec<InputFile>,
    /// The first file and the length of each sequence of files that are in one folder, and alike.
    groups: Vec<(ListedFile, usize)>,
    last_name: String,
    is_unsorted: bool,
}

impl FoundFiles {
    pub fn push(&mut self, mut found: ListedFile) {
        let name = found.file.name();
        self.is_unsorted |= name < self.last_name;
        self.last_name = name;
        let (folder, name) = split(&found.path);
        found.may_be_beside_commits |= write_of(name).is_some();
        let is_alike = |first: &ListedFile| {
            (first.format, first.may_be_beside_commits) == (found.format, found.may_be_beside_commits)
                && first.refusal.is_none()
                && found.refusal.is_none()
                && split(&first.path).0 == folder
        };
        match self.groups.last_mut().filter(|(first, _)| is_alike(first)) {
            Some((_, files)) => *files += 1,
            None => self.groups.push((found.clone(), 1)),
        }
        self.latest.push(found.file);
        if self.latest.len() == FILES_PER_CHUNK {
            self.pack();
        }
    }

    /// Packs the files that still wait for a full chunk.
    pub fn pack(&mut self) {
        if !self.latest.is_empty() {
            self.chunks.push((self.packed_len(), std::mem::take(&mut self.latest).into()));
        }
    }

    pub fn append(&mut self, other: Self) {
        let Some((first, _)) = other.groups.first() else { return };
        self.is_unsorted |= other.is_unsorted || first.file.name() < self.last_name;
        self.pack();
        let before = self.len();
        self.chunks.extend(other.chunks.into_iter().map(|(start, chunk)| (before + start, chunk)));
        self.groups.extend(other.groups);
        (self.latest, self.last_name) = (other.latest, other.last_name);
    }

    fn packed_len(&self) -> usize {
        self.chunks.last().map_or(0, |(start, chunk)| start + chunk.len())
    }

    pub fn len(&self) -> usize {
        self.packed_len() + self.latest.len()
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// One file of each sequence that differs only in the files' own names. It has every file with a refusal.
    pub fn representatives(&self) -> impl Iterator<Item = &ListedFile> + Clone {
        self.groups.iter().map(|(first, _)| first)
    }

    pub fn file(&self, position: usize) -> InputFile {
        if let Some(within) = position.checked_sub(self.packed_len()) {
            return self.latest[within].clone();
        }
        let (start, chunk) = &self.chunks[self.chunks.partition_point(|(start, _)| *start <= position) - 1];
        chunk.get((position - start) as u32)
    }

    pub fn iter(&self) -> impl Iterator<Item = ListedFile> {
        let files = self.chunks.iter().flat_map(|(_, chunk)| chunk.iter()).chain(self.latest.iter().cloned());
        let firsts = self.groups.iter().flat_map(|(first, files)| std::iter::repeat_n(first, *files));
        files.zip(firsts).map(|(file, first)| ListedFile {
            path: format!("{}{}", split(&first.path).0, split(&file.name()).1),
            file,
            refusal: first.refusal.clone(),
            ..*first
        })
    }

    pub fn sort_by_name(&mut self) {
        if self.is_unsorted {
            let mut all = Vec::from_iter(std::mem::take(self).iter());
            all.sort_by_cached_key(|found| found.file.name());
            self.extend(all);
        }
    }

    pub fn into_list(mut self) -> FileList {
        self.pack();
        let is_long = self.len() > 16 * FILES_PER_CHUNK;
        // The listing's freed memory would otherwise stay resident beside two copies of the list.
        let release = || is_long.then(tidewater_sys::process::release_free_memory);
        release();
        let list = FileList::concat(self.chunks.into_iter().map(|(_, chunk)| chunk).collect());
        release();
        list
    }
}

impl Extend<ListedFile> for FoundFiles {
    fn extend<T: IntoIterator<Item = ListedFile>>(&mut self, files: T) {
        files.into_iter().for_each(|file| self.push(file));
    }
}

impl FromIterator<ListedFile> for FoundFiles {
    fn from_iter<T: IntoIterator<Item = ListedFile>>(files: T) -> Self {
        let mut found = Self::default();
        found.extend(files);
        found
    }
}

//! A job's list of input files, stored with delta encoding in memory and on the wire.
//!
//! Every worker holds the list of every open job, and 30,000 paths would take 5 MiB in a vector. Consecutive
//! entries differ in few bytes, so each is stored as its differences from the previous one. As in a LevelDB block,
//! *restart points* let a lookup begin near its target, so it takes about a microsecond.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format::{self, FormatVersion};
use crate::{ByteCount, InputFile};

/// Skipping fewer equal bytes than this takes more space than repeating them.
const MIN_SKIP_BYTES: usize = 3;
/// The packed bytes between two restart points take at least this many times the size of a restart point.
const RESTART_SPACING: usize = 4;
/// Only a client has a list that is long enough for this to matter, and it reads that in order.
const MAX_RESTART_POINTS: usize = 8192;
/// A few packed bytes can expand to a long entry, so this limit bounds the work of reading a hostile list.
const MAX_EXPANSION: usize = 64;
/// A list may always unpack to this size.
const MIN_UNPACKED_LIMIT: usize = 256 << 20;

thread_local! {
    /// The message that [`FileList::sharing`] is decoding.
    static MESSAGE: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileList {
    /// Each entry is its length, followed by pairs of a number of bytes to keep and a string of bytes to replace.
    packed: Bytes,
    restart_points: Arc<Vec<ListCursor>>,
    len: usize,
    size: ByteCount,
    has_objects: bool,
    has_holders: bool,
    /// The newest version of any entry. Each has the oldest version that can hold it.
    version: FormatVersion,
}

/// A position between two entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct ListCursor {
    file: usize,
    offset: usize,
    /// The serialized form of the previous entry.
    entry: Vec<u8>,
}

impl ListCursor {
    /// Advances over one entry, and leaves its serialized form in `entry`.
    fn advance(&mut self, packed: &[u8]) -> Option<()> {
        let (len, mut rest) = postcard::take_from_bytes::<usize>(&packed[self.offset..]).ok()?;
        self.entry.resize(Some(len).filter(|&len| len <= self.entry.len() + rest.len())?, 0);
        let mut at = 0usize;
        while at < len {
            let ((skip, put), after) = postcard::take_from_bytes::<(usize, &[u8])>(rest).ok()?;
            let start = at.checked_add(skip)?;
            self.entry.get_mut(start..)?.get_mut(..put.len())?.copy_from_slice(put);
            (at, rest) = (start + put.len(), after);
        }
        (self.file, self.offset) = (self.file + 1, packed.len() - rest.len());
        Some(())
    }

    fn decode(&self) -> Option<InputFile> {
        format::decode(&self.entry).ok()
    }
}

impl FileList {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the total size of the files.
    pub fn size(&self) -> ByteCount {
        self.size
    }

    /// Whether any of the files is in an object store.
    pub fn has_objects(&self) -> bool {
        self.has_objects
    }

    /// Whether any of the files is on workers' own disks.
    pub fn has_holders(&self) -> bool {
        self.has_holders
    }

    pub fn to_vec(&self) -> Vec<InputFile> {
        self.iter().collect()
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&InputFile) -> bool) {
        *self = self.iter().filter(is_kept).collect();
    }

    /// Decodes a message whose lists then share its memory, where they would otherwise be copies.
    pub fn sharing<T: serde::de::DeserializeOwned>(message: &Bytes) -> postcard::Result<T> {
        MESSAGE.set(Some(message.clone()));
        let decoded = postcard::from_bytes(message);
        MESSAGE.set(None);
        decoded
    }

    /// Joins lists without packing them again. A list's first entry is stored whole, so it can follow any other.
    pub fn concat(lists: Vec<Self>) -> Self {
        let mut packed = Vec::with_capacity(lists.iter().map(|list| list.packed.len()).sum());
        lists.into_iter().for_each(|list| packed.extend_from_slice(&list.packed));
        Self::index(packed.into(), usize::MAX).expect("each part is valid")
    }

    /// Returns the size of the encoded list.
    pub fn packed_size(&self) -> ByteCount {
        ByteCount(self.packed.len() as u64)
    }

    pub fn get(&self, file: u32) -> InputFile {
        self.starting_at(file).next().expect("a position in the list")
    }

    pub fn iter(&self) -> impl Iterator<Item = InputFile> + '_ {
        self.starting_at(0)
    }

    pub fn starting_at(&self, file: u32) -> impl Iterator<Item = InputFile> + '_ {
        let before =
            &self.restart_points[..self.restart_points.partition_point(|point| point.file <= file as usize)];
        let mut cursor = before.last().cloned().unwrap_or_default();
        while cursor.file < file as usize && cursor.advance(&self.packed).is_some() {}
        std::iter::from_fn(move || cursor.advance(&self.packed).and_then(|()| cursor.decode()))
    }

    /// Stores each encoded entry as its differences from the one before.
    pub fn pack(entries: impl Iterator<Item = Vec<u8>>) -> Bytes {
        let mut packed = Vec::new();
        let mut before = Vec::new();
        for entry in entries {
            let is_same = |at: usize| before.get(at) == entry.get(at);
            let is_skipped = |at: usize| (at..entry.len().min(at + MIN_SKIP_BYTES)).all(is_same);
            packed = append(packed, &entry.len());
            let mut at = 0;
            while at < entry.len() {
                let start = (at..entry.len()).find(|&at| !is_same(at)).unwrap_or(entry.len());
                let end = (start..entry.len()).find(|&at| is_skipped(at)).unwrap_or(entry.len());
                packed = append(packed, &(start - at, &entry[start..end]));
                at = end;
            }
            before = entry;
        }
        packed.into_boxed_slice().into()
    }

    /// Builds the restart points. It decodes every entry once, so later reads cannot fail.
    fn index(packed: Bytes, max_unpacked_bytes: usize) -> Option<Self> {
        let mut list = Self::default();
        let mut cursor = ListCursor::default();
        let mut restart_points = Vec::<ListCursor>::new();
        let mut unpacked = 0;
        while cursor.offset < packed.len() {
            cursor.advance(&packed)?;
            unpacked = Some(unpacked + cursor.entry.len()).filter(|&bytes| bytes <= max_unpacked_bytes)?;
            let file = cursor.decode()?;
            list.size.0 = list.size.0.checked_add(file.size.0)?;
            list.has_objects |= file.is_object_store();
            list.has_holders |= !file.holders().is_empty();
            list.version = list.version.max(format::version_of(&cursor.entry).ok()?);
            let since = cursor.offset - restart_points.last().map_or(0, |point| point.offset);
            let spacing = RESTART_SPACING * (size_of::<ListCursor>() + cursor.entry.len());
            if since >= spacing.max(packed.len() / MAX_RESTART_POINTS) {
                restart_points.push(cursor.clone());
            }
        }
        restart_points.shrink_to_fit();
        Some(Self { packed, len: cursor.file, restart_points: restart_points.into(), ..list })
    }
}

impl From<Vec<InputFile>> for FileList {
    fn from(files: Vec<InputFile>) -> Self {
        files.into_iter().collect()
    }
}

impl FromIterator<InputFile> for FileList {
    fn from_iter<T: IntoIterator<Item = InputFile>>(files: T) -> Self {
        let packed = Self::pack(files.into_iter().map(|file| format::encode_oldest(&file)));
        Self::index(packed, usize::MAX).expect("it was packed just now")
    }
}

fn append(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("plain data can be encoded")
}

impl Serialize for FileList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        format::check_nested(self.version)?;
        self.packed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FileList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = match MESSAGE.with_borrow(Clone::clone) {
            Some(message) => {
                // A list may be in a nested value, which is decoded from a copy.
                let packed = <&[u8]>::deserialize(deserializer)?;
                let is_inside = message.as_ptr_range().contains(&packed.as_ptr());
                if is_inside { message.slice_ref(packed) } else { Bytes::copy_from_slice(packed) }
            }
            None => Bytes::deserialize(deserializer)?,
        };
        let limit = MIN_UNPACKED_LIMIT.max(MAX_EXPANSION * packed.len());
        Self::index(packed, limit).ok_or_else(|| serde::de::Error::custom("a list of files is malformed"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::FileLocation;

    fn file(path: String, size: u64) -> InputFile {
        let location = FileLocation::Path { path, modified_ns: (1 << 60) + size as i64 };
        InputFile::new(location, ByteCount(size))
    }

    proptest! {
        #[test]
        fn every_file_is_found_again(files in prop::collection::vec(("[ab]{0,40}", 0u64..1 << 40), 0..300)) {
            let files: Vec<_> = files.into_iter().map(|(path, size)| file(path, size)).collect();
            let sent = append(Vec::new(), &files.iter().cloned().collect::<FileList>());
            let list: FileList = postcard::from_bytes(&sent).unwrap();
            prop_assert_eq!(list.iter().collect::<Vec<_>>(), files.clone());
            let parts = files.chunks(70).map(|part| part.to_vec().into()).collect();
            prop_assert_eq!(FileList::concat(parts).to_vec(), files.clone());
            prop_assert_eq!((0..list.len() as u32).map(|at| list.get(at)).collect::<Vec<_>>(), files);
        }

        #[test]
        fn a_corrupt_list_is_rejected_or_readable(at in 0usize..200, byte: u8) {
            let list: FileList = (0..40).map(|n| file(format!("/scans/{n}"), n * 999)).collect();
            let mut sent = append(Vec::new(), &list);
            sent[at] = byte;
            if let Ok(list) = postcard::from_bytes::<FileList>(&sent) {
                prop_assert_eq!(list.iter().count(), list.len());
            }
        }
    }

    #[test]
    fn a_folder_written_by_spark_takes_a_few_bytes_a_file() {
        let name = |n| format!("/data/scans/part-{n:05}-7b0c1f6e-52d3-4a8e-9c41-0d6f3e2a9b17-c000.parquet");
        let list: FileList = (0..30_000).map(|n| file(name(n), (1 << 30) + n * 7919 % 99_991)).collect();
        assert!(list.packed_size() < ByteCount(30_000 * 20), "{}", list.packed_size());
    }
}

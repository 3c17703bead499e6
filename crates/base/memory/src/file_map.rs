//! The map in which a worker keeps something for each of its replicas.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::ops::{Deref, DerefMut};

use tidewater_types::FileId;

/// This is one allocation. A tree's nodes would lie among the records of the job that wrote the files, and keep all their
/// pages after its end. The order is arbitrary, but the same in every run.
pub struct FileMap<V>(Table<V>);

type Table<V> = HashMap<FileId, V, BuildHasherDefault<DefaultHasher>>;

impl<V> FileMap<V> {
    /// Also frees the table's memory once most of it is unused, since tasks pay only for the files that are held.
    pub fn remove(&mut self, file: &FileId) -> Option<V> {
        let removed = self.0.remove(file);
        if self.0.len() < self.0.capacity() / 3 {
            self.0.shrink_to(self.0.len() / 8 * 9);
        }
        removed
    }
}

impl<V> Default for FileMap<V> {
    fn default() -> Self {
        Self(Table::default())
    }
}

impl<V> Deref for FileMap<V> {
    type Target = Table<V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<V> DerefMut for FileMap<V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

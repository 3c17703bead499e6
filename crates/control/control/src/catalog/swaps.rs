//! The history of the tables whose files have been swapped, for as long as somebody may read it.
//!
//! Every file belongs to exactly one version, which lists its holders. So a swap *moves* the files that it keeps to the
//! new version, and the retired one is left with those that were removed. Its readers still need the others, so a
//! version that is purged hands back the files that it took from one that is still there.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_types::FilePositions;

use crate::protocol::CatalogVersion;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Swaps {
    /// By the version that each has retired, until that is purged.
    retired: BTreeMap<CatalogVersion, Swap>,
    /// For each version that a swap has made, the one with which its table was created.
    origins: BTreeMap<CatalogVersion, CatalogVersion>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Swap {
    /// The files that were kept are the first of this version, in their old order.
    pub into: CatalogVersion,
    /// How many files the table had before.
    pub files: u32,
    pub removed: FilePositions,
}

impl Swaps {
    pub fn record(&mut self, old: CatalogVersion, swap: Swap) {
        self.origins.insert(swap.into, self.origin_of(old));
        self.retired.insert(old, swap);
    }

    pub fn forget(&mut self, version: CatalogVersion) {
        self.retired.remove(&version);
        self.origins.remove(&version);
    }

    pub fn predecessor_of(&self, version: CatalogVersion) -> Option<CatalogVersion> {
        let mut earlier = self.retired.range(self.origin_of(version)..version);
        earlier.rfind(|(_, swap)| swap.into == version).map(|(&old, _)| old)
    }

    /// Takes the version after `old` out of the history. Given the files that each of the two has now, it returns those that
    /// `old` must have from now on.
    pub fn absorb_next<T>(&mut self, old: CatalogVersion, own: Box<[T]>, of_next: Box<[T]>) -> Box<[T]> {
        let first = self.retired.remove(&old).expect("a swap has retired it");
        let second = self.retired.remove(&first.into);
        let (removed, kept): (Vec<u32>, Vec<u32>) =
            (0..first.files).partition(|&at| first.removed.contains(at));
        // The kept files are the first of the next version, so they are also the first of those that it still has.
        let is_in_next = |&(at, _): &(u32, u32)| second.as_ref().is_none_or(|it| it.removed.contains(at));
        let returned = (0..).zip(kept).filter(is_in_next).map(|(_, position)| position);
        let files = BTreeMap::from_iter(removed.into_iter().zip(own).chain(returned.zip(of_next)));
        if let Some(Swap { into, .. }) = second {
            self.retired
                .insert(old, Swap { into, files: first.files, removed: files.keys().copied().collect() });
        }
        files.into_values().collect()
    }

    pub fn origin_of(&self, version: CatalogVersion) -> CatalogVersion {
        self.origins.get(&version).copied().unwrap_or(version)
    }

    pub fn retired_at(&self, version: CatalogVersion) -> Option<CatalogVersion> {
        self.retired.get(&version).map(|swap| swap.into)
    }

    /// Returns what swaps have made of a version that has not been purged.
    pub fn latest_of(&self, version: CatalogVersion) -> CatalogVersion {
        self.since(version).last().map_or(version, |(_, swap)| swap.into)
    }

    fn since(&self, version: CatalogVersion) -> impl Iterator<Item = (&CatalogVersion, &Swap)> {
        let first = self.retired.get_key_value(&version);
        std::iter::successors(first, |(_, swap)| self.retired.get_key_value(&swap.into))
    }

    /// Returns the files that a reader of the version was given, in their order. `own` lists those that one has now.
    pub fn files_of<'a, T>(
        &self,
        version: CatalogVersion,
        own: impl Fn(CatalogVersion) -> &'a [T],
    ) -> Vec<&'a T> {
        let undo = |later: Vec<&'a T>, (&old, swap): (_, &Swap)| {
            let mut kept = later.into_iter();
            let mut removed = own(old).iter();
            let next = |position| if swap.removed.contains(position) { removed.next() } else { kept.next() };
            (0..swap.files).map(next).collect::<Option<_>>().expect("a swap loses no file")
        };
        let latest = Vec::from_iter(own(self.latest_of(version)));
        Vec::from_iter(self.since(version)).into_iter().rfold(latest, undo)
    }

    /// Returns the versions that have files of one that `is_needed`.
    pub fn heirs(&self, is_needed: impl Fn(CatalogVersion) -> bool) -> BTreeSet<CatalogVersion> {
        let mut heirs = BTreeSet::new();
        for (&old, swap) in &self.retired {
            if heirs.contains(&old) || is_needed(old) {
                heirs.insert(swap.into);
            }
        }
        heirs
    }
}

//! Recovery epochs, which tell a restart of a worker's process from the return of an old disk.
//!
//! A *recovery epoch* is a period in which a worker has forgotten nothing that it wrote to its log. An epoch
//! continues across a restart if the machine's restart marker shows that the log is the last one written
//! there (see [`crate::WriteId`]). Any other start begins a new epoch, which a recovery quorum records before
//! the worker may vote. Only a disk that an operator trusts votes first, and has its epoch recorded afterwards.
//!
//! The restart marker cannot show that a copy of the data folder has run on another machine in the meantime.
//! But that copy began a new epoch, and every majority has a member that recorded it. So a restarted worker
//! only *claims* to continue its epoch, and votes once a majority knows of no later one.
//!
//! The records are the crash vectors of Michael et al., "Recovering Shared Objects Without Stable Storage"
//! (DISC 2017), where an epoch is called an incarnation. They travel only with recovery queries, and not with
//! every vote, because two processes with one id are assumed never to run at the same time.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::WorkerId;

use crate::Membership;
use crate::membership::IncarnationId;

/// A worker's later epochs compare greater. The default is the epoch in which the worker was admitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RecoveryEpoch {
    /// This field is compared first, because newer members may not know the epochs from before they joined.
    membership_version: u64,
    number: u32,
    incarnation: IncarnationId,
}

impl RecoveryEpoch {
    /// Counting never reaches this number. An epoch that a trusted disk begins jumps to it, so later ones exceed it too.
    const FIRST_TRUSTED_NUMBER: u32 = 1 << 31;

    pub fn trusted(self) -> Self {
        Self { number: self.number.max(Self::FIRST_TRUSTED_NUMBER), ..self }
    }

    /// Whether this epoch or an earlier one began without a recovery quorum.
    pub fn follows_trust(self) -> bool {
        self.number >= Self::FIRST_TRUSTED_NUMBER
    }
}

/// The latest known epoch of each worker that has had more than one.
#[derive(Default)]
pub(crate) struct CrashVector {
    latest: BTreeMap<WorkerId, RecoveryEpoch>,
    /// `latest` in encoded form. Log writes and messages share this buffer.
    encoded: Bytes,
}

impl CrashVector {
    pub fn encode(entries: &BTreeMap<WorkerId, RecoveryEpoch>) -> Bytes {
        if entries.is_empty() {
            return Bytes::new();
        }
        postcard::to_stdvec(entries).expect("epochs can be encoded").into()
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Lets two workers find out that their vectors are equal without sending them.
    pub fn checksum(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.encoded)
    }

    pub fn latest(&self, worker: WorkerId) -> RecoveryEpoch {
        self.latest.get(&worker).copied().unwrap_or_default()
    }

    /// Returns the epoch to record for a process that cannot continue an earlier one.
    pub fn propose(
        &self,
        worker: WorkerId,
        incarnation: IncarnationId,
        membership: &Membership,
    ) -> RecoveryEpoch {
        let latest = self.latest(worker);
        if latest.incarnation == incarnation && latest.membership_version >= membership.version() {
            return latest;
        }
        let membership_version = latest.membership_version.max(membership.version());
        RecoveryEpoch { membership_version, number: latest.number.saturating_add(1), incarnation }
    }

    /// Merges entries that [`Self::encode`] produced, and drops former members. Returns whether anything
    /// changed.
    pub fn merge(&mut self, encoded: &[u8], membership: &Membership) -> bool {
        let mut has_changed =
            self.latest.extract_if(.., |&worker, _| membership.has_removed(worker)).count() > 0;
        let entries: Vec<(WorkerId, RecoveryEpoch)> = postcard::from_bytes(encoded).unwrap_or_default();
        for (worker, epoch) in entries {
            if epoch > self.latest(worker) && !membership.has_removed(worker) {
                self.latest.insert(worker, epoch);
                has_changed = true;
            }
        }
        if has_changed {
            self.encoded = Self::encode(&self.latest);
        }
        has_changed
    }
}

//! Telling a restart of a worker's process from the return of an old disk.
//!
//! An *incarnation* is a stretch of a worker's life in which it has forgotten nothing. It lasts across a restart
//! if the machine's memory shows that the log is the last one written there (see [`crate::WriteId`]). Any other
//! start begins a new incarnation, which is recorded on a recovery quorum before it may vote.
//!
//! The machine's memory cannot know that a copy of the folder has run elsewhere meanwhile. But that copy began
//! a new incarnation, and every majority has a member that recorded it. So a restarted worker only *claims* to
//! continue its incarnation, and votes once a majority knows of no later one. The records are the crash vectors
//! of Michael et al., "Recovering Shared Objects Without Stable Storage" (DISC 2017). They travel only with
//! surveys, and not with every vote, because two processes with one id are assumed never to run at once.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::WorkerId;

use crate::Membership;
use crate::membership::IncarnationId;
use crate::state::LogPosition;

/// A later incarnation of a worker is greater. The default is the one in which it was admitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RecoveryEpoch {
    /// It comes first, because later members may never have heard of the incarnations before their time.
    membership_version: u64,
    number: u32,
    incarnation: IncarnationId,
}

/// What a worker that may vote keeps in its log, to carry on from after a restart of its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ContinuityClaim {
    pub epoch: RecoveryEpoch,
    /// The claim lapses when the members change. A majority of the new ones need not meet the quorum that
    /// recorded a later incarnation.
    pub membership_version: u64,
    pub min_position: LogPosition,
}

/// The latest incarnation known of each worker that has had more than one.
#[derive(Default)]
pub(crate) struct CrashVector {
    latest: BTreeMap<WorkerId, RecoveryEpoch>,
    /// The same, in one buffer that the disk and all messages share.
    encoded: Bytes,
}

impl CrashVector {
    pub fn encode(entries: &BTreeMap<WorkerId, RecoveryEpoch>) -> Bytes {
        if entries.is_empty() {
            return Bytes::new();
        }
        postcard::to_stdvec(entries).expect("incarnations are plain data").into()
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Lets two workers find out that they know the same, without sending it.
    pub fn checksum(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.encoded)
    }

    pub fn latest(&self, worker: WorkerId) -> RecoveryEpoch {
        self.latest.get(&worker).copied().unwrap_or_default()
    }

    /// The incarnation to record for a process that cannot continue an earlier one.
    pub fn propose(&self, worker: WorkerId, incarnation: IncarnationId, membership: &Membership) -> RecoveryEpoch {
        let latest = self.latest(worker);
        if latest.incarnation == incarnation && latest.membership_version >= membership.version() {
            return latest;
        }
        let membership_version = latest.membership_version.max(membership.version());
        RecoveryEpoch { membership_version, number: latest.number.saturating_add(1), incarnation }
    }

    /// Takes in what [`Self::encode`] gave, and forgets former members. Returns whether anything changed.
    pub fn merge(&mut self, encoded: &[u8], membership: &Membership) -> bool {
        let mut has_changed = self.latest.extract_if(.., |&worker, _| membership.has_removed(worker)).count() > 0;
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

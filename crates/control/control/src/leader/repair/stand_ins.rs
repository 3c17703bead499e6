//! The replicas that stand in for those of absent holders, which may return.
//!
//! Repair cannot know that an absence will be short. If it is, the returning holder would delete its replicas as surplus, and the
//! others would stay fuller by all that they took. So the leader remembers whom each copy replaces, and undoes it: a move that has
//! not finished is called off, and one that has is reversed. Neither copies anything while the holder still has its replica.
//!
//! A later leader knows only of the moves that have not finished. The rest is then left to rebalancing.

use std::collections::BTreeMap;

use tidewater_types::{ByteCount, FileId, WorkerId};

use crate::catalog::{FileRef, ReplicaMove, TableFile};
use crate::context::ControlContext;
use crate::leader::sessions::Sessions;
use crate::protocol::CatalogVersion;

/// This bounds the leader's memory.
const MAX_STAND_INS: usize = 16_384;

/// For each file and the worker that stands in, the holder that it replaces.
#[derive(Default)]
pub(super) struct StandIns(BTreeMap<(FileId, WorkerId), WorkerId>);

impl StandIns {
    pub fn record(&mut self, file: FileId, stand_in: WorkerId, absent: WorkerId) {
        if self.0.len() < MAX_STAND_INS {
            self.0.insert((file, stand_in), absent);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives up the return of a file to a holder that could neither read nor fetch it. Returns whether its move was one.
    pub fn give_up(&mut self, sessions: &Sessions, file: FileId, planned: &ReplicaMove) -> bool {
        let has_failed = sessions.get(planned.to).is_some_and(|it| it.is_missing(file));
        let key = planned.from.map(|stand_in| (file, stand_in));
        key.filter(|key| has_failed && self.0.get(key) == Some(&planned.to))
            .and_then(|key| self.0.remove(&key))
            .is_some()
    }

    /// Forgets those that are gone or are needed for good, and returns the bytes that each worker has taken for the rest.
    pub fn review(
        &mut self,
        cx: &ControlContext,
        may_return: impl Fn(WorkerId) -> bool,
    ) -> BTreeMap<WorkerId, ByteCount> {
        let earlier = Self(std::mem::take(&mut self.0));
        let mut taken = BTreeMap::<WorkerId, ByteCount>::new();
        for (_, _, file) in cx.catalog.tables.files().take_while(|_| !earlier.is_empty()) {
            let target = cx.catalog.tables.move_of(file.id).map(|planned| planned.to);
            for (stand_in, absent) in earlier.of(file.id).filter(|&(_, absent)| may_return(absent)) {
                if target == Some(stand_in) || file.is_held_by(stand_in) && !file.is_held_by(absent) {
                    self.0.insert((file.id, stand_in), absent);
                    taken.entry(stand_in).or_default().0 += file.size.0;
                }
            }
        }
        taken
    }

    /// Returns the move that undoes the replacement of a holder that `is_back`. The file must have all its replicas.
    pub fn undo(
        &self,
        cx: &ControlContext,
        sessions: &Sessions,
        at: FileRef,
        file: &TableFile,
        is_back: impl Fn(WorkerId) -> bool,
    ) -> Option<ReplicaMove> {
        let domain = |worker| cx.catalog.members.get(worker).map(|member| &member.failure_domain);
        let planned = CatalogVersion::default();
        let mut returned =
            self.of(file.id).filter(|&(_, holder)| is_back(holder) && sessions.has_replica(holder, file.id));
        returned.find_map(|(stand_in, holder)| match cx.catalog.tables.move_of(file.id) {
            // A move to a holder replaces the file's other move, and changes nothing.
            Some(moving) => (moving.to == stand_in && file.is_held_by(holder) && !file.is_held_by(stand_in))
                .then_some(ReplicaMove { file: at, from: None, to: holder, planned }),
            None => {
                let is_apart =
                    file.holders().all(|other| other == stand_in || domain(other) != domain(holder));
                let has_room = sessions.get(holder).is_some_and(|it| it.room_for_replicas() > file.size);
                (is_apart && has_room).then_some(ReplicaMove {
                    file: at,
                    from: Some(stand_in),
                    to: holder,
                    planned,
                })
            }
        })
    }

    fn of(&self, file: FileId) -> impl Iterator<Item = (WorkerId, WorkerId)> {
        let entries = self.0.range((file, WorkerId(0))..=(file, WorkerId(u64::MAX)));
        entries.map(|(&(_, stand_in), &absent)| (stand_in, absent))
    }
}

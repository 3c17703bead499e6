//! Lets only one attempt at a request publish to its output, however many deliver its result.
//!
//! An attempt stages its files durably, and then asks the cluster to record a [`Ticket`] that names them. Publishing uses those files
//! up. So a retry that finds no receipt looks for them. If they are still staged, nothing was published, and it takes the ticket over.
//! Otherwise the rows were published and have been removed since, and it refuses.

use std::fmt::Display;

use bytes::Bytes;
use tidewater_control::protocol::{RequestPhase, RequestRecord};

use crate::{Error, Permission, PublicationRecord, Result};

/// The cluster stores this, so its layout never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ticket {
    /// The digest of the output's path.
    destination: u64,
    /// The random number in the name of the folder that has the files.
    pub folder: u64,
    /// On a file system, the inode that the publishing rename moves.
    pub inode: u64,
}

/// Every method blocks. The default asks nobody.
#[derive(Default)]
pub(super) struct Permit {
    record: PublicationRecord,
    destination: u64,
    /// Whether the request's own output is another. A copy has no ticket, and is recorded once it has been published.
    is_copy: bool,
    is_granted: bool,
    has_taken_over: bool,
}

impl Ticket {
    fn encode(self) -> Vec<u8> {
        [self.destination, self.folder, self.inode].map(u64::to_le_bytes).concat()
    }

    /// An export that began before the cluster had tickets has an empty one.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let numbers: [[u8; 8]; 3] = bytes.as_chunks().0.try_into().ok()?;
        let [destination, folder, inode] = numbers.map(u64::from_le_bytes);
        Some(Self { destination, folder, inode })
    }
}

impl Permit {
    pub fn new(record: PublicationRecord, destination: u64, is_copy: bool) -> Self {
        Self { record, destination, is_copy, ..Self::default() }
    }

    /// Whether a cluster may keep this attempt's ticket.
    pub fn is_recorded(&self) -> bool {
        self.record.has_claim() && !self.is_copy
    }

    pub fn has_taken_over(&self) -> bool {
        self.has_taken_over
    }

    /// Whether another attempt has been allowed to publish to this output.
    pub fn follows_another(&self) -> Result<bool> {
        Ok(self.record.recorded()?.is_some_and(|record| self.ticket_in(&record).is_some()))
    }

    /// The record's ticket, unless that is known to be for another output.
    fn ticket_in(&self, record: &RequestRecord) -> Option<Bytes> {
        let is_own = |it: &Bytes| Ticket::decode(it).is_none_or(|it| it.destination == self.destination);
        record.staged.clone().filter(|it| !self.is_copy && is_own(it))
    }

    /// Asks to publish the files that are staged in this folder and inode. `revoke` is given an earlier attempt's ticket. It returns true
    /// only if that attempt has not published, and cannot do so beside this one.
    pub fn obtain(
        &mut self,
        output: &dyn Display,
        [folder, inode]: [u64; 2],
        mut revoke: impl FnMut(Ticket) -> Result<bool>,
    ) -> Result<()> {
        let own = Ticket { destination: self.destination, folder, inode }.encode();
        let mut replaced = None::<Bytes>;
        // Each further round means that another attempt has been allowed to publish.
        while !self.is_copy {
            let Permission::Taken(record) = self.record.ask_to_publish(&own, replaced.as_deref())? else {
                self.is_granted = true;
                return Ok(());
            };
            let Some(earlier) = self.ticket_in(&record) else { break };
            match Ticket::decode(&earlier) {
                Some(ticket) if record.phase == RequestPhase::Publishing && revoke(ticket)? => {}
                _ => return Err(published_before(output)),
            }
            (replaced, self.has_taken_over) = (Some(earlier), true);
        }
        if self.record.of_copy(self.destination).recorded()?.is_some() {
            return Err(published_before(output));
        }
        self.record.ask_to_copy()
    }

    /// Runs the step that obtains the permit and publishes. It returns [`Error::Failed`] only if it has changed nothing.
    pub fn publish(mut self, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let outcome = self.record.clone().publish(|| step(&mut self));
        // In both cases, the output has shown another attempt's receipt, or this attempt has written a copy.
        if matches!((&outcome, self.is_granted), (Ok(()), false) | (Err(Error::AlreadyPublished(_)), true)) {
            self.confirm();
        }
        outcome
    }

    /// Tells the cluster that the output has the request's receipt. If that fails, the next retry does it.
    pub fn confirm(&self) {
        let Ok(Some(record)) = self.record.recorded() else { return };
        if self.ticket_in(&record).is_none() {
            _ = self.record.of_copy(self.destination).confirm();
        } else if record.phase == RequestPhase::Publishing {
            _ = self.record.confirm();
        }
    }
}

/// Copies of `examples/nightly.sh` start a new request when they read "has been fetched or replaced".
pub(super) fn published_before(output: &dyn Display) -> Error {
    Error::AlreadyPublished(format!(
        "an earlier attempt at this request has written to {output}, or had begun to. What it wrote has been fetched or \
         replaced, or removed, and what is there now may be newer, so nothing was written. To write the rows again, run the \
         statement again, with a new request id if it has one"
    ))
}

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
    /// Whether the request's own output is another. The ticket of a copy is in a record of its own.
    is_copy: bool,
    granted: Option<Grant>,
    has_taken_over: bool,
}

/// Which record has this attempt's ticket.
#[derive(Clone, Copy, PartialEq)]
enum Grant {
    OfRequest,
    OfCopy,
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
        if self.is_copy { self.has_request_id() } else { self.record.has_claim() }
    }

    pub fn has_request_id(&self) -> bool {
        self.record.has_request_id()
    }

    fn record_of_copy(&self) -> PublicationRecord {
        self.record.of_copy(self.destination)
    }

    pub fn has_taken_over(&self) -> bool {
        self.has_taken_over
    }

    /// Whether another attempt has been allowed to publish to this output.
    pub fn follows_another(&self) -> Result<bool> {
        let Some(record) = self.record.recorded()? else { return Ok(false) };
        let may_be_copy = self.is_copy || record.staged.is_some();
        Ok(self.ticket_in(&record).is_some()
            || may_be_copy && self.record_of_copy().recorded()?.is_some_and(|it| it.staged.is_some()))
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
        let mut take = |permit: &mut Self, grant: Grant| {
            let record = if grant == Grant::OfCopy { permit.record_of_copy() } else { permit.record.clone() };
            let mut replaced = None::<Bytes>;
            // Each further round means that another attempt has been allowed to publish.
            while let Permission::Taken(taken) = record.ask_to_publish(&own, replaced.as_deref())? {
                let earlier = if grant == Grant::OfCopy { taken.staged } else { permit.ticket_in(&taken) };
                match earlier.as_deref().map(Ticket::decode) {
                    None if grant == Grant::OfRequest => return Ok(false),
                    Some(Some(ticket)) if taken.phase == RequestPhase::Publishing && revoke(ticket)? => {}
                    _ => return Err(published_before(output)),
                }
                (replaced, permit.has_taken_over) = (earlier, true);
            }
            permit.granted = Some(grant);
            Ok(true)
        };
        if !self.is_copy && take(self, Grant::OfRequest)? {
            return Ok(());
        }
        self.record.ask_to_copy()?;
        if self.record_of_copy().enlist()? {
            take(self, Grant::OfCopy)?;
        }
        Ok(())
    }

    /// Runs the step that obtains the permit and publishes. It returns [`Error::Failed`] only if it has changed nothing.
    pub fn publish(mut self, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let outcome = self.record.clone().publish(|| step(&mut self));
        // The report of the statement settles the request's own ticket, unless the output has shown another attempt's receipt.
        match (&outcome, self.granted) {
            (Ok(()), None | Some(Grant::OfCopy)) | (Err(Error::AlreadyPublished(_)), Some(_)) => {
                self.confirm()
            }
            (Err(Error::Failed(_)), Some(Grant::OfCopy)) => _ = self.record_of_copy().leave(),
            _ => {}
        }
        outcome
    }

    /// Tells the cluster that the output has the request's receipt. If that fails, the next retry does it.
    pub fn confirm(&self) {
        let Ok(Some(record)) = self.record.recorded() else { return };
        if self.ticket_in(&record).is_none() {
            _ = self.record_of_copy().confirm();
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

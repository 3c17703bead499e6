//! The holders that one read can still try, and why it has given up on the others.

use tidewater_types::{FileId, TaskError, WorkerId};

use crate::transfer::TransferError;

pub(crate) struct Candidates {
    pub file: FileId,
    pub holders: Vec<WorkerId>,
    failures: Vec<HolderFailure>,
}

struct HolderFailure {
    holder: WorkerId,
    message: String,
    /// Whether the holder may be overloaded, and may serve the same range later.
    is_disconnection: bool,
    /// Whether the holder may have a bad page, and may serve a part of the range.
    may_be_bad_page: bool,
}

impl Candidates {
    pub fn new(file: FileId, holders: &[WorkerId]) -> Self {
        Self { file, holders: holders.to_vec(), failures: Vec::new() }
    }

    /// Removes a holder that did not start to send the range.
    pub fn request_failed(&mut self, holder: WorkerId, error: &TransferError) {
        self.remove(holder, error, matches!(error, TransferError::Peer(_)));
    }

    /// Removes a holder that did not finish sending the range. It can report a bad page only by closing the connection.
    pub fn body_failed(&mut self, holder: WorkerId, error: &TransferError) {
        self.remove(holder, error, error.is_disconnection());
    }

    fn remove(&mut self, holder: WorkerId, error: &TransferError, may_be_bad_page: bool) {
        self.holders.retain(|&other| other != holder);
        let is_disconnection = error.is_disconnection();
        self.failures.push(HolderFailure {
            holder,
            message: error.to_string(),
            is_disconnection,
            may_be_bad_page,
        });
    }

    pub fn may_have_met_bad_page(&self) -> bool {
        self.failures.iter().any(|failure| failure.may_be_bad_page)
    }

    pub fn was_disconnected(&self) -> bool {
        self.failures.iter().any(|failure| failure.is_disconnection)
    }

    /// Takes back the holders that may serve another request. Those that are dead or silent stay out.
    pub fn restore(&mut self) {
        let restored = self.failures.extract_if(.., |it| it.is_disconnection || it.may_be_bad_page);
        self.holders.extend(restored.map(|failure| failure.holder));
    }

    pub fn exhausted(&self) -> TaskError {
        let errors = Vec::from_iter(self.failures.iter().map(|it| format!("{}: {}", it.holder, it.message)));
        let detail = if errors.is_empty() { "it has no holder".into() } else { errors.join("; ") };
        TaskError::FileUnreadable { file: self.file, detail }
    }
}

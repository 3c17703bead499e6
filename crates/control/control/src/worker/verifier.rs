//! Has other members verify their replicas of a file, and verifies this worker's for them.
//!
//! Requests and answers go through the leader, which every live member reaches. One is lost if either session ends, so a request
//! is repeated until it is answered.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidewater_types::{ByteCount, FileId, StoredFile, WorkerId};

use crate::channel::Channel;
use crate::context::ControlContext;
use crate::event::ControlAction;
use crate::message::{Verification, VerificationStep, WorkerEvent};

const REPEAT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Verifier {
    last_ticket: u64,
    inquiry: Option<Inquiry>,
    /// Each member asks about one file at a time, and has at most one request here.
    requests: VecDeque<(Verification, ByteCount)>,
    /// The request whose replica the driver is reading.
    running: Option<Verification>,
}

struct Inquiry {
    /// Its holders are those that have yet to answer.
    file: StoredFile,
    are_intact: bool,
    ask_at: Duration,
}

impl Verifier {
    /// Tickets start at a random number, so that an answer to an earlier process matches none.
    pub fn new(incarnation: u64) -> Self {
        Self { last_ticket: incarnation.rotate_left(u64::BITS / 2), ..Self::default() }
    }

    /// Starts an inquiry of the file's holders. Call it again only after [`Self::take_outcome`] has returned this one's.
    pub fn ask_holders(&mut self, file: StoredFile) {
        self.last_ticket = self.last_ticket.wrapping_add(1);
        self.inquiry = Some(Inquiry { file, are_intact: true, ask_at: Duration::ZERO });
    }

    /// Makes the inquiry fail, because the answers so far may be old.
    pub fn begin_session(&mut self) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.record(|_| true, false);
        }
    }

    /// Every live holder is heard out, so that all of them find their damage at once.
    pub fn take_outcome(&mut self, cx: &ControlContext, down: &BTreeSet<WorkerId>) -> Option<(FileId, bool)> {
        let is_gone = |holder: &WorkerId| down.contains(holder) || cx.catalog.members.get(*holder).is_none();
        let Inquiry { file, are_intact, .. } =
            self.inquiry.take_if(|it| it.file.holders.iter().all(is_gone))?;
        Some((file.id, are_intact && file.holders.is_empty()))
    }

    pub fn handle_message(&mut self, message: Verification) {
        let Verification { peer, ticket, file, step } = message;
        if let VerificationStep::Request(size) = step {
            if self.running.is_some_and(|it| (it.peer, it.ticket) == (peer, ticket)) {
                return;
            }
            match self.requests.iter_mut().find(|(request, _)| request.peer == peer) {
                Some(earlier) => *earlier = (message, size),
                None => self.requests.push_back((message, size)),
            }
        } else if let Some(inquiry) = &mut self.inquiry
            && (ticket, file) == (self.last_ticket, inquiry.file.id)
        {
            inquiry.record(|holder| holder == peer, matches!(step, VerificationStep::Intact));
        }
    }

    pub fn driver_task_ended(&mut self, events: &mut Channel<WorkerEvent>, are_intact: bool) {
        if let Some(request) = self.running.take() {
            let step = if are_intact { VerificationStep::Intact } else { VerificationStep::Failed };
            events.push(WorkerEvent::Verification(Verification { step, ..request }));
        }
    }

    pub fn advance(&mut self, cx: &mut ControlContext, events: &mut Channel<WorkerEvent>) {
        let ticket = self.last_ticket;
        if let Some(Inquiry { file, ask_at, .. }) = self.inquiry.as_mut().filter(|it| cx.uptime >= it.ask_at)
        {
            *ask_at = cx.uptime + REPEAT_INTERVAL;
            let step = VerificationStep::Request(file.size);
            for &peer in &file.holders {
                events.push(WorkerEvent::Verification(Verification { peer, ticket, file: file.id, step }));
            }
        }
        if self.running.is_none()
            && let Some((request, size)) = self.requests.pop_front()
        {
            self.running = Some(request);
            cx.act(ControlAction::VerifyReplica { file: request.file, size });
        }
    }
}

impl Inquiry {
    fn record(&mut self, has_answered: impl Fn(WorkerId) -> bool, are_intact: bool) {
        self.file.holders.retain(|&holder| !has_answered(holder));
        self.are_intact &= are_intact;
    }
}

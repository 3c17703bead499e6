//! Fetching large plans for an elastic worker, and serving them to others.
//!
//! A plan lists the job's files, so it grows with the fleet, and one sender would send the square of the fleet. The
//! leader therefore arranges a job's elastic workers in a tree, and each fetches from its parent. The first ones, and
//! any whose parent is silent, fetch from the members.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use tidewater_types::{JobId, WorkerId};

use crate::context::ControlContext;
use crate::message::{ElasticMessage, JobBrief, PlanPart};
use crate::protocol::CatalogVersion;

/// One chunk is requested at a time, so a heartbeat never waits behind more than this for each fetch.
const CHUNK_BYTES: usize = 64 << 10;
/// The wait for a chunk. It doubles with each source that is given up.
const MIN_CHUNK_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: usize = 3;
const MAX_EARLY_REQUESTS: usize = 64;

#[derive(Default)]
pub(crate) struct PlanTransfers {
    fetches: BTreeMap<JobId, Fetch>,
    /// The latest requests for plans that this worker did not have. It is probably about to.
    early_requests: VecDeque<(PlanPart, String)>,
}

struct Fetch {
    accepted: CatalogVersion,
    size: usize,
    received: Vec<u8>,
    source: Option<String>,
    timeouts: usize,
    deadline: Duration,
}

impl PlanTransfers {
    pub(super) fn fetch(&mut self, cx: &mut ControlContext, brief: &JobBrief, down: &BTreeSet<WorkerId>) {
        let mut fetch = Fetch {
            accepted: brief.accepted,
            size: brief.plan_bytes,
            received: Vec::new(),
            source: brief.plan_source.clone().or_else(|| live_member(cx, down, 0)),
            timeouts: 0,
            deadline: cx.uptime,
        };
        fetch.request_chunk(cx, brief.id);
        self.fetches.insert(brief.id, fetch);
    }

    pub(super) fn tick(&mut self, cx: &mut ControlContext, down: &BTreeSet<WorkerId>) {
        self.drop_needless_fetches(cx);
        for (&job, fetch) in &mut self.fetches {
            if cx.uptime >= fetch.deadline {
                fetch.timeouts += 1;
                fetch.source = live_member(cx, down, fetch.timeouts);
                fetch.request_chunk(cx, job);
            }
        }
    }

    pub fn handle_request(&mut self, cx: &mut ControlContext, part: PlanPart, reply_to: String) {
        let plan = cx.known_jobs().plan(part.job, part.accepted).filter(|_| part.cluster == cx.cluster);
        let Some(plan) = plan.filter(|plan| part.offset < plan.len()) else {
            self.early_requests.push_front((part, reply_to));
            return self.early_requests.truncate(MAX_EARLY_REQUESTS);
        };
        let bytes = plan.slice(part.offset..plan.len().min(part.offset + CHUNK_BYTES));
        cx.send_outside_session(reply_to, ElasticMessage::PlanChunk { part, bytes });
    }

    pub fn handle_chunk(&mut self, cx: &mut ControlContext, part: PlanPart, bytes: &[u8]) {
        self.drop_needless_fetches(cx);
        let Some(fetch) =
            self.fetches.get_mut(&part.job).filter(|fetch| fetch.next_part(cx, part.job) == part)
        else {
            return;
        };
        fetch.received.extend_from_slice(bytes);
        if fetch.received.len() < fetch.size {
            return fetch.request_chunk(cx, part.job);
        }
        cx.job_copies.set_plan(part.job, mem::take(&mut fetch.received).into_boxed_slice().into());
        self.answer_early_requests(cx);
    }

    /// Call this when a plan has arrived.
    pub(super) fn answer_early_requests(&mut self, cx: &mut ControlContext) {
        for (part, reply_to) in mem::take(&mut self.early_requests).into_iter().rev() {
            self.handle_request(cx, part, reply_to);
        }
    }

    /// Drops the fetches that are complete, and those whose jobs have no copy any more.
    fn drop_needless_fetches(&mut self, cx: &ControlContext) {
        self.fetches.retain(|&job, fetch| !cx.known_jobs().has_caught_up_with(job, fetch.accepted));
    }
}

impl Fetch {
    fn next_part(&self, cx: &ControlContext, job: JobId) -> PlanPart {
        PlanPart { cluster: cx.cluster, job, accepted: self.accepted, offset: self.received.len() }
    }

    fn request_chunk(&mut self, cx: &mut ControlContext, job: JobId) {
        self.deadline = cx.uptime + MIN_CHUNK_TIMEOUT * (1 << self.timeouts.min(MAX_DOUBLINGS));
        if let Some(source) = self.source.clone() {
            let request =
                ElasticMessage::PlanRequest { part: self.next_part(cx, job), reply_to: cx.address.clone() };
            cx.send_outside_session(source, request);
        }
    }
}

/// Returns the address of the member whose `turn` it is. Each worker begins with another.
fn live_member(cx: &ControlContext, down: &BTreeSet<WorkerId>, turn: usize) -> Option<String> {
    let live = Vec::from_iter(cx.catalog.members.iter().filter(|member| !down.contains(&member.id)));
    Some(live[(cx.me.0 as usize + turn).checked_rem(live.len())?].address.clone())
}

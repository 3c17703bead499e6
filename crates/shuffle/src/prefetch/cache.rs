//! What a worker has prefetched for one exchange, and what it should request next. There is no I/O here.
//!
//! Requests go earliest deadline first: the range that will be reduced soonest is fetched from every known
//! run before any later range is. The ranges that other workers may steal are therefore fetched last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tidewater_machine::Reservation;
use tidewater_model::{AttemptId, Ranges, RunSet, WorkerId};
use tidewater_run::{RunMemory, Stretch};
use tokio::time::Instant;

use crate::protocol::RunIndex;

/// A transfer takes in more ranges until it is this large.
const MIN_TRANSFER_BYTES: u64 = 1 << 20;
/// It takes in no more runs once it is this large, because a task may have to wait for it.
const MAX_TRANSFER_BYTES: u64 = 4 << 20;
/// Each peer is asked for its new runs this often, for each peer that there is. A worker thus sends at most
/// 100 such requests a second in a cluster of any size.
const POLL_INTERVAL_PER_PEER: Duration = Duration::from_millis(10);
const MAX_POLLS_IN_FLIGHT: usize = 2;
/// A peer that hangs must not take all the streams.
const MAX_TRANSFERS_PER_PEER: usize = 2;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct ExchangeCache {
    /// The ranges that this worker is meant to reduce, in that order.
    owned: Ranges,
    exchange_ranges: u32,
    /// The ranges before this one have been started by tasks, which fetch the rest of them themselves.
    first_unstarted: u32,
    peers: Vec<Peer>,
    /// Where the search for the next request begins, so that peers take turns. At first it is after this worker.
    next_peer: usize,
}

struct Peer {
    id: WorkerId,
    runs: BTreeMap<AttemptId, CachedRun>,
    /// The buckets of each transfer that is under way.
    in_flight: Vec<Range<u32>>,
    poll_at: Instant,
    /// After a failure, nothing is requested before this.
    retry_at: Instant,
    is_polling: bool,
    is_discarded: bool,
    has_cached_data: bool,
}

struct CachedRun {
    index: RunIndex,
    /// Each holds some buckets of one spill after another.
    segments: Vec<Segment>,
    /// The first range that is yet to be requested.
    next_range: u32,
    _memory: Reservation,
}

type Segment = (Range<u32>, Stretch);

pub enum Step {
    Poll { peer: WorkerId, ranges: Ranges, exchange_ranges: u32, known: RunSet },
    Transfer(PlannedTransfer),
}

pub struct PlannedTransfer {
    pub peer: WorkerId,
    ranges: Ranges,
    pub buckets: Range<u32>,
    /// With the bytes that each holds of those buckets.
    pub runs: Vec<(AttemptId, u64)>,
}

impl PlannedTransfer {
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|&(_, bytes)| bytes).sum()
    }
}

/// The cached bytes of a selection's first runs.
#[derive(Default)]
pub struct CachedPrefix {
    pub stretches: Vec<(AttemptId, Stretch)>,
    /// Whether those are all of its runs.
    pub is_complete: bool,
}

impl ExchangeCache {
    pub fn new(
        owned: Ranges,
        exchange_ranges: u32,
        me: WorkerId,
        peers: impl Iterator<Item = WorkerId>,
        now: Instant,
    ) -> Self {
        let peers: BTreeSet<_> = peers.collect();
        let next_peer = peers.range(..me).count();
        let peer = |id| Peer {
            id,
            runs: BTreeMap::new(),
            in_flight: Vec::new(),
            poll_at: now,
            retry_at: now,
            is_polling: false,
            is_discarded: false,
            has_cached_data: false,
        };
        Self {
            owned,
            exchange_ranges,
            first_unstarted: owned.start,
            peers: peers.into_iter().filter(|&id| id != me).map(peer).collect(),
            next_peer,
        }
    }

    /// A reduce task for these ranges has started on this worker.
    pub fn task_started(&mut self, ranges: Ranges) {
        if self.owned.contains(ranges) {
            self.first_unstarted = self.first_unstarted.max(ranges.end);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.first_unstarted >= self.owned.end
    }

    /// The caller must end the step with [`ExchangeCache::end_poll`] or [`ExchangeCache::end_transfer`].
    pub fn next_step(&mut self, now: Instant) -> Option<Step> {
        if self.is_finished() { None } else { self.next_poll(now).or_else(|| self.next_transfer(now)) }
    }

    /// Polls are slow on a busy link, so without a limit they would take all the streams.
    fn next_poll(&mut self, now: Instant) -> Option<Step> {
        if self.peers.iter().filter(|peer| peer.is_polling).count() >= MAX_POLLS_IN_FLIGHT {
            return None;
        }
        let is_due = |peer: &&mut Peer| peer.is_available(now) && !peer.is_polling && peer.poll_at <= now;
        let peer = self.peers.iter_mut().filter(is_due).min_by_key(|peer| peer.poll_at)?;
        peer.is_polling = true;
        let known = peer.runs.keys().copied().collect();
        Some(Step::Poll { peer: peer.id, ranges: self.owned, exchange_ranges: self.exchange_ranges, known })
    }

    fn next_transfer(&mut self, now: Instant) -> Option<Step> {
        let count = self.peers.len();
        let wanted = Ranges { start: self.first_unstarted, end: self.owned.end };
        let (at, start) = (0..count)
            .map(|offset| (self.next_peer + offset) % count)
            .filter(|&at| {
                self.peers[at].is_available(now) && self.peers[at].in_flight.len() < MAX_TRANSFERS_PER_PEER
            })
            .filter_map(|at| Some((at, self.peers[at].first_missing_range(wanted)?)))
            .min_by_key(|&(at, start)| (self.peers[at].in_flight.len(), start))?;
        self.next_peer = at + 1;
        let peer = &mut self.peers[at];
        let transfer = peer.plan_transfer(Ranges { start, ..wanted });
        peer.in_flight.push(transfer.buckets.clone());
        for (run, _) in &transfer.runs {
            peer.runs.get_mut(run).expect("it was just chosen").next_range = transfer.ranges.end;
        }
        Some(Step::Transfer(transfer))
    }

    /// A run whose index there is no memory for is left to the tasks.
    pub fn end_poll(&mut self, id: WorkerId, indexes: Vec<RunIndex>, memory: &RunMemory, now: Instant) {
        let owned = self.owned;
        let interval = POLL_INTERVAL_PER_PEER * self.peers.len() as u32;
        let peer = self.peer(id);
        peer.is_polling = false;
        peer.poll_at = now + interval;
        if peer.is_discarded {
            return;
        }
        for index in indexes.into_iter().filter(|index| index.is_of(owned)) {
            let max_segments = owned.count() as usize;
            let bytes = size_of::<CachedRun>() + index.heap_bytes() + max_segments * size_of::<Segment>();
            let Some(_memory) = memory.reserve_index(bytes) else {
                peer.poll_at = now + interval.max(RETRY_INTERVAL);
                return;
            };
            let segments = Vec::with_capacity(max_segments);
            peer.runs.insert(index.run, CachedRun { index, segments, next_range: owned.start, _memory });
        }
    }

    /// With no data, the transfer has failed. It is not tried again: the tasks fetch those bytes.
    pub fn end_transfer(&mut self, transfer: &PlannedTransfer, data: Option<&Stretch>) {
        let peer = self.peer(transfer.peer);
        let position = peer.in_flight.iter().position(|buckets| *buckets == transfer.buckets);
        peer.in_flight.swap_remove(position.expect("a transfer ends once"));
        let Some(data) = data.filter(|_| !peer.is_discarded) else { return };
        assert_eq!(data.bytes(), transfer.bytes());
        peer.has_cached_data = true;
        let mut offset = 0;
        for &(id, bytes) in &transfer.runs {
            let run = peer.runs.get_mut(&id).expect("runs are kept until their peer is discarded");
            let mut segment = data.clone();
            segment.narrow(offset..offset + bytes);
            run.segments.push((transfer.buckets.clone(), segment));
            offset += bytes;
        }
    }

    /// The peer no longer holds this run.
    pub fn skip_run(&mut self, id: WorkerId, run: AttemptId) {
        self.peer(id).runs.entry(run).and_modify(|run| run.next_range = u32::MAX);
    }

    /// The peer did not answer properly.
    pub fn back_off(&mut self, id: WorkerId, now: Instant) {
        self.peer(id).retry_at = now + RETRY_INTERVAL;
    }

    fn peer(&mut self, id: WorkerId) -> &mut Peer {
        self.peers.iter_mut().find(|peer| peer.id == id).expect("steps name only known peers")
    }

    /// Whether a transfer from this peer that includes these buckets is under way.
    pub fn is_transferring(&self, id: WorkerId, buckets: &Range<u32>) -> bool {
        let peer = self.peers.iter().find(|peer| peer.id == id && !peer.is_discarded);
        peer.is_some_and(|peer| peer.in_flight.iter().any(|in_flight| in_flight.contains(&buckets.start)))
    }

    /// What the peer would send first for these runs and buckets, as far as it is here.
    pub fn find(&self, id: WorkerId, runs: &RunSet, buckets: &Range<u32>) -> CachedPrefix {
        let mut prefix = CachedPrefix::default();
        let Some(peer) = self.peers.iter().find(|peer| peer.id == id) else { return prefix };
        for run in runs.iter() {
            let Some(stretches) = peer.runs.get(&run).and_then(|cached| cached.stretches(buckets)) else {
                return prefix;
            };
            prefix.stretches.extend(stretches.into_iter().map(|stretch| (run, stretch)));
        }
        CachedPrefix { is_complete: true, ..prefix }
    }

    /// Forgets what came from a peer, and fetches no more from it. Returns whether anything had ever come.
    pub fn discard(&mut self, id: WorkerId) -> bool {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == id) else { return false };
        peer.discard();
        peer.has_cached_data
    }

    /// Forgets everything, and fetches no more. Dropping the result removes the files, which may block.
    pub fn finish(&mut self) -> impl Send + use<> {
        self.first_unstarted = self.owned.end;
        self.peers.iter_mut().map(Peer::discard).collect::<Vec<_>>()
    }
}

impl Peer {
    fn is_available(&self, now: Instant) -> bool {
        !self.is_discarded && self.retry_at <= now
    }

    fn discard(&mut self) -> BTreeMap<AttemptId, CachedRun> {
        self.is_discarded = true;
        std::mem::take(&mut self.runs)
    }

    fn first_missing_range(&self, wanted: Ranges) -> Option<u32> {
        let first = self.runs.values().map(|run| run.next_range).min()?.max(wanted.start);
        (first < wanted.end).then_some(first)
    }

    /// Takes the runs that lack the first of `wanted`. The transfer stops where it catches up with other
    /// runs, so that later transfers can take them all together.
    fn plan_transfer(&self, wanted: Ranges) -> PlannedTransfer {
        let next_ranges = self.runs.values().map(|run| run.next_range);
        let limit = next_ranges.filter(|&next| next > wanted.start).fold(wanted.end, u32::min);
        let mut ranges = Ranges::one(wanted.start);
        let mut runs = Vec::new();
        let mut bytes = 0;
        for run in self.runs.values().filter(|run| run.next_range <= wanted.start) {
            if bytes >= MAX_TRANSFER_BYTES {
                break;
            }
            bytes += run.index.bytes_in(ranges);
            runs.push(&run.index);
        }
        while bytes < MIN_TRANSFER_BYTES && ranges.end < limit {
            bytes += runs.iter().map(|run| run.bytes_in(Ranges::one(ranges.end))).sum::<u64>();
            ranges.end += 1;
        }
        PlannedTransfer {
            peer: self.id,
            ranges,
            buckets: runs[0].buckets_of(ranges),
            runs: runs.iter().map(|index| (index.run, index.bytes_in(ranges))).collect(),
        }
    }
}

impl CachedRun {
    /// The same stretches that the run itself would give, if one segment has all of these buckets.
    fn stretches(&self, buckets: &Range<u32>) -> Option<Vec<Stretch>> {
        let (held, data) = self.segments.iter().find(|(held, _)| held.contains(&buckets.start))?;
        if buckets.is_empty() || buckets.end > held.end {
            return None;
        }
        let mut stretches = Vec::new();
        let mut spill_start = 0;
        for (segment, wanted) in self.index.spill_bytes(held).zip(self.index.spill_bytes(buckets)) {
            let start = spill_start + wanted.start - segment.start;
            let mut stretch = data.clone();
            stretch.narrow(start..start + wanted.end - wanted.start);
            stretches.extend((!wanted.is_empty()).then_some(stretch));
            spill_start += segment.end - segment.start;
        }
        Some(stretches)
    }
}

impl RunIndex {
    fn is_of(&self, ranges: Ranges) -> bool {
        let buckets = u64::from(ranges.count()) * u64::from(self.buckets_per_range);
        u64::from(self.first_bucket) == u64::from(ranges.start) * u64::from(self.buckets_per_range)
            && self.spills.iter().all(|bounds| bounds.len() as u64 == buckets + 1 && bounds.is_sorted())
    }

    fn heap_bytes(&self) -> usize {
        self.spills.iter().map(|bounds| size_of_val(bounds) + size_of_val(&bounds[..])).sum()
    }

    fn buckets_of(&self, ranges: Ranges) -> Range<u32> {
        ranges.start * self.buckets_per_range..ranges.end * self.buckets_per_range
    }

    /// Where these buckets lie in each spill.
    fn spill_bytes(&self, buckets: &Range<u32>) -> impl Iterator<Item = Range<u64>> {
        let start = (buckets.start - self.first_bucket) as usize;
        let end = (buckets.end - self.first_bucket) as usize;
        self.spills.iter().map(move |bounds| u64::from(bounds[start])..u64::from(bounds[end]))
    }

    fn bytes_in(&self, ranges: Ranges) -> u64 {
        self.spill_bytes(&self.buckets_of(ranges)).map(|bytes| bytes.end - bytes.start).sum()
    }
}

//! Fetching the input of a task while the one before it still runs.

use std::ops::Range;

use super::*;

const MEMORY: usize = 3000;
const NEXT_SPANS: [Range<u32>; 2] = [2..3, 3..4];

impl Cluster {
    /// Reads the first two buckets with the sizes up to `ahead`, and returns what was begun for the task of the other two.
    fn run_first_task(
        &self,
        splits: u32,
        ahead: u32,
        fetched: &mut Contents,
    ) -> (TaskDescription, EarlyFetcher) {
        let (shuffle, task, attempt) = (&self.workers[0], self.task(splits, 0), AttemptHandle::default());
        let next = TaskDescription {
            attempt: AttemptId { term: 2, serial: 2 },
            ranges: HashRanges { start: 1, end: 2 },
            ..task.clone()
        };
        *attempt.successor.lock() = Some(next.clone().into());
        let stats = shuffle.map_output_stats(&task, 0..2, ahead, usize::MAX, &attempt, None).unwrap();
        let mut fetcher = shuffle.fetch_spans(&task, &stats, vec![0..1, 1..2], buffers(MEMORY), &attempt);
        fetcher.look_ahead(&stats, 0);
        (0..2).for_each(|bucket| read_span(&mut fetcher, bucket, fetched).unwrap());
        // The next task's sizes may still be on their way.
        while !fetcher.is_fetching_ahead() {
            assert!(fetcher.next(&mut TaskStats::default()).unwrap().is_none());
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let early = fetcher.into_successor().unwrap();
        assert!(early.is_for(&next) && !early.is_for(&task));
        (next, early)
    }

    fn next_stats(
        &self,
        next: &TaskDescription,
        attempt: &AttemptHandle,
        early: &EarlyFetcher,
    ) -> MapOutputStats {
        self.workers[0].map_output_stats(next, 2..4, 4, usize::MAX, attempt, Some(early)).unwrap()
    }
}

#[test]
fn the_next_task_gets_every_byte_once() {
    for ahead in [2, BUCKETS] {
        let mut cluster = Cluster::start(3);
        for split in 0..6 {
            cluster.add_run(u64::from(split % 3 + 1), split, [1, 700, 30_000, 5][split as usize % 4]);
        }
        let (mut fetched, attempt) = (Contents::new(), AttemptHandle::default());
        let (next, early) = cluster.run_first_task(6, ahead, &mut fetched);
        let stats = cluster.next_stats(&next, &attempt, &early);
        let mut fetcher = early.resume(&stats, &NEXT_SPANS, MEMORY, &attempt).unwrap();
        (2..4).for_each(|bucket| read_span(&mut fetcher, bucket, &mut fetched).unwrap());
        assert!(fetched == cluster.contents && fetcher.coverage() == Ok(&next.coverage));
    }
}

#[test]
fn a_task_with_other_spans_memory_or_sources_starts_afresh() {
    let mut cluster = Cluster::start(3);
    let old = cluster.add_run(2, 0, 100);
    let new = cluster.add_run(3, 0, 100);
    cluster.sources.pop();
    let one_span = Vec::from_iter(std::iter::once(2..4));
    for (spans, memory, has_moved) in
        [(&one_span[..], MEMORY, false), (&NEXT_SPANS, MEMORY / 2, false), (&NEXT_SPANS, MEMORY, true)]
    {
        let (next, early) = cluster.run_first_task(1, BUCKETS, &mut Contents::new());
        let attempt = AttemptHandle::default();
        if has_moved {
            attempt.redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
        }
        let stats = cluster.next_stats(&next, &attempt, &early);
        assert!(early.resume(&stats, spans, memory, &attempt).is_none());
    }
}

#[test]
fn a_run_that_an_early_request_missed_is_reported_by_its_attempt() {
    let mut cluster = Cluster::start(3);
    let old = cluster.add_run(2, 0, 100);
    let new = cluster.add_run(3, 0, 100);
    cluster.sources.pop();
    let (shuffle, task, first) = (&cluster.workers[0], cluster.task(1, 0), AttemptHandle::default());
    let next = TaskDescription { ranges: HashRanges { start: 1, end: 2 }, ..task.clone() };
    let stats = shuffle.map_output_stats(&task, 0..2, BUCKETS, usize::MAX, &first, None).unwrap();
    let mut fetcher = shuffle.fetch_spans(&task, &stats, vec![0..1, 1..2], buffers(MEMORY), &first);
    (0..2).for_each(|bucket| read_span(&mut fetcher, bucket, &mut Contents::new()).unwrap());
    cluster.workers[1].runs().remove(JOB, |_| true);
    *first.successor.lock() = Some(next.clone().into());
    fetcher.look_ahead(&stats, 0);
    let early = fetcher.into_successor().unwrap();

    let mut attempt = AttemptHandle::default();
    let redirects = attempt.redirects.clone();
    attempt.report_lost_run = Some(Arc::new(move |_| {
        redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
    }));
    let stats = cluster.next_stats(&next, &attempt, &early);
    let mut fetcher = early.resume(&stats, &NEXT_SPANS, MEMORY, &attempt).unwrap();
    let mut fetched = Contents::new();
    (2..4).for_each(|bucket| read_span(&mut fetcher, bucket, &mut fetched).unwrap());
    assert!(fetched.keys().eq([&(new, 2), &(new, 3)]));
}

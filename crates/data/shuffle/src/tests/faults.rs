//! Sources that break connections, restart, misreport sizes, or are replaced part-way through.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewater_rpc::Connection;

use super::*;
use crate::protocol::{MAX_MESSAGE_BYTES, ServeError, TransferHeader};

const SOURCE: WorkerId = WorkerId(2);
/// Each transfer then has at most 1,000 bytes.
const BUFFER_BYTES: usize = 3000;

impl Cluster {
    /// Gives the first worker's connections to [`SOURCE`] to `serve`, with the runs that it holds.
    fn intercept<F>(&self, serve: impl Fn(Arc<RunStore>, Connection) -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        self.dialers[0].set_address(SOURCE, &listener.address().unwrap().to_string());
        let runs = self.workers[1].runs().clone();
        self.runtime.spawn(listener.serve(self.dialers[1].clone(), move |arrival| {
            tokio::spawn(serve(runs.clone(), arrival.open().unwrap()));
        }));
    }

    /// Starts fetching each bucket as a span of its own.
    fn fetcher(&self, task: &TaskDescription, attempt: &AttemptHandle) -> ShuffleFetcher {
        let stats =
            self.workers[0].map_output_stats(task, 0..BUCKETS, BUCKETS, usize::MAX, attempt, None).unwrap();
        let spans = (0..BUCKETS).map(|bucket| bucket..bucket + 1).collect();
        self.workers[0].fetch_spans(task, &stats, spans, buffers(BUFFER_BYTES), attempt)
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn a_broken_connection_is_retried_once() {
    for estimate in [None, Some(100)] {
        for (resets, is_survived) in [(1, true), (2, false)] {
            let mut cluster = Cluster::start(2);
            cluster.add_run(2, 0, 100);
            let connections = AtomicUsize::new(0);
            cluster.intercept(move |runs, connection| {
                let is_reset = connections.fetch_add(1, Relaxed) < resets;
                async move {
                    if !is_reset {
                        runs.serve(connection).await;
                    }
                }
            });
            match cluster.fetch(1, BUFFER_BYTES, estimate) {
                Ok(fetched) => assert!(is_survived && fetched == cluster.contents),
                Err(error) => assert!(!is_survived && matches!(error, TaskError::Peer { .. }), "{error}"),
            }
        }
    }
}

#[test]
fn a_reader_reports_a_lost_run_and_goes_on_with_its_recomputation() {
    let mut cluster = Cluster::start(3);
    let old = cluster.add_run(2, 0, 100);
    let task = cluster.task(1, 100);
    let new = cluster.add_run(3, 0, 100);
    cluster.workers[1].runs().remove(JOB, |_| true);
    let mut attempt = AttemptHandle::default();
    let redirects = attempt.redirects.clone();
    attempt.report_lost_run = Some(Arc::new(move |error| {
        assert!(matches!(error, TaskError::RunLost { holder: SOURCE, run, .. } if run == old));
        redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
    }));
    let mut fetcher = cluster.workers[0].fetch_all(&task, 0..1, buffers(BUFFER_BYTES), &attempt);
    let mut fetched = Contents::new();
    read_span(&mut fetcher, 0, &mut fetched).unwrap();
    assert!(fetched.keys().eq([&(new, 0)]));
}

#[test]
fn a_suspended_reader_waits_for_as_long_as_the_runs_of_a_restarted_source_take_to_recompute() {
    let mut cluster = Cluster::start(3);
    let old = cluster.add_run(2, 0, 100);
    let task = cluster.task(1, 100);
    let new = cluster.add_run(3, 0, 100);
    cluster.workers[1].runs().remove(JOB, |_| true);
    let attempt = AttemptHandle::default();
    let mut fetcher = cluster.workers[0].fetch_all(&task, 0..1, buffers(BUFFER_BYTES), &attempt);
    let mut fetched = Contents::new();
    std::thread::scope(|scope| {
        attempt.redirects.add(Redirect::Wait([SOURCE].into()));
        scope.spawn(|| read_span(&mut fetcher, 0, &mut fetched).unwrap());
        std::thread::sleep(crate::retry::LOSS_NOTICE_TIMEOUT + Duration::from_secs(1));
        attempt.redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
    });
    assert!(fetched.keys().eq([&(new, 0)]));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn a_source_that_misreports_its_size_fails_the_attempt_and_takes_no_memory() {
    for claimed_bytes in [1500, u64::MAX] {
        let mut cluster = Cluster::start(2);
        cluster.add_run(2, 0, 2000);
        cluster.intercept(move |runs, mut connection| async move {
            if let Ok(ShuffleRequest::Transfer(_, TransferExtent::AllIfAtMost(_))) =
                connection.receive_message(MAX_MESSAGE_BYTES).await
            {
                let coverage = vec![Coverage::one(0)];
                let header =
                    TransferHeader { segments: Vec::new(), selection_bytes: claimed_bytes, coverage };
                connection.send_message(&Ok::<_, ServeError>(header)).await.unwrap();
                connection.send_message(&Ok::<_, ServeError>(())).await.unwrap();
                runs.serve(connection).await;
            }
        });
        let outcome = cluster.fetch(1, BUFFER_BYTES, Some(1 << 20));
        assert!(matches!(outcome, Err(TaskError::Peer { .. })), "{claimed_bytes}");
    }
}

/// One of two sources is redirected after each number of transfers in turn. The new run has the same rows in
/// other bytes, so a bucket must come whole from one run or the other, or the attempt must start again.
#[test]
fn a_reader_that_is_redirected_part_way_through_a_source_reads_no_row_twice() {
    let mut cluster = Cluster::start(4);
    let kept = cluster.add_run(4, 0, 2500);
    let old = cluster.add_run(2, 1, 2500);
    let task = cluster.task(2, 0);
    let new = cluster.add_run(3, 1, 2100);
    let mut restarts = 0;
    for redirect_after in 1..=6 * BUCKETS {
        let attempt = AttemptHandle::default();
        let mut fetcher = cluster.fetcher(&task, &attempt);
        let mut fetched = Contents::new();
        let mut transfers = 0;
        let mut is_inside_lost_source = false;
        let outcome = (0..BUCKETS).try_for_each(|bucket| {
            while let Some(transfer) = fetcher.next(&mut TaskStats::default())? {
                let [RunSegment { run, bytes, .. }] = transfer.segments[..] else {
                    panic!("each source has one run")
                };
                fetched.entry((run, bucket)).or_default().extend(&transfer.data[..bytes as usize]);
                transfers += 1;
                if transfers == redirect_after {
                    is_inside_lost_source = transfer.holder == SOURCE && !transfer.is_last_of_source;
                    attempt
                        .redirects
                        .add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
                }
            }
            Ok(())
        });
        if is_inside_lost_source {
            assert_eq!(outcome, Err(TaskError::Cancelled));
            restarts += 1;
            continue;
        }
        assert_eq!((outcome, fetcher.coverage()), (Ok(()), Ok(&Coverage::all(2))));
        assert!(fetched.iter().all(|(key, bytes)| cluster.contents[key] == *bytes));
        for bucket in 0..BUCKETS {
            let has = |run| fetched.contains_key(&(run, bucket));
            assert!(has(kept) && has(old) != has(new), "bucket {bucket}, after {redirect_after} transfers");
        }
    }
    assert!(restarts > 0);
}

#[test]
fn a_reader_goes_on_with_the_same_run_on_another_holder() {
    let mut cluster = Cluster::start(3);
    let run = cluster.add_run(2, 0, 100);
    let task = cluster.task(1, 100);
    let stored = cluster.workers[1].runs().get(JOB, run).unwrap();
    cluster.workers[1].runs().remove(JOB, |_| true);
    cluster.workers[2].runs().insert(JOB, run, Arc::into_inner(stored).unwrap());
    let attempt = AttemptHandle::default();
    let mut fetcher = cluster.workers[0].fetch_all(&task, 0..1, buffers(BUFFER_BYTES), &attempt);
    attempt.redirects.add(Redirect::Moved([RunRedirect { old: run, new: run, holder: WorkerId(3) }].into()));
    let mut fetched = Contents::new();
    read_span(&mut fetcher, 0, &mut fetched).unwrap();
    assert_eq!(fetched[&(run, 0)], cluster.contents[&(run, 0)]);
}

#[test]
fn a_merge_ends_without_a_skipped_source_unless_that_is_replaced_first() {
    let mut cluster = Cluster::start(4);
    let kept = cluster.add_run(4, 0, 2500);
    let old = cluster.add_run(2, 1, 2500);
    let task = cluster.task(2, 0);
    let new = cluster.add_run(3, 1, 2100);
    cluster.intercept(|_, connection| async move {
        let _open = connection;
        std::future::pending().await
    });
    for is_replaced in [false, true] {
        let attempt = AttemptHandle::default();
        let mut fetcher = cluster.workers[0].fetch_all(&task, 0..1, buffers(BUFFER_BYTES), &attempt);
        attempt.redirects.add(Redirect::Skip([SOURCE].into()));
        if is_replaced {
            attempt.redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
        }
        let mut fetched = Contents::new();
        read_span(&mut fetcher, 0, &mut fetched).unwrap();
        assert!(fetched.keys().map(|&(run, _)| run).eq([kept].into_iter().chain(is_replaced.then_some(new))));
        assert_eq!(fetcher.coverage(), Ok(&Coverage::all(1 + u32::from(is_replaced))));
    }
}

/// The first source loses its run once it has answered, so the reader would fail if it asked again.
#[test]
fn a_reader_keeps_the_sizes_that_it_has_across_a_redirect() {
    let mut cluster = Cluster::start(3);
    cluster.add_run(1, 0, 100);
    let old = cluster.add_run(2, 1, 100);
    let task = cluster.task(2, 0);
    let new = cluster.add_run(3, 1, 100);
    cluster.intercept(|_, connection| async move {
        let _open = connection;
        std::future::pending().await
    });
    let attempt = AttemptHandle::default();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            cluster.workers[0]
                .map_output_stats(&task, 0..BUCKETS, BUCKETS, usize::MAX, &attempt, None)
                .map(drop)
                .unwrap()
        });
        std::thread::sleep(Duration::from_secs(2));
        cluster.workers[0].runs().remove(JOB, |_| true);
        attempt.redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
    });
}

/// The lost source would fill all the buffers. The leader recomputes it only when the reader has stalled.
#[test]
fn a_reader_reads_the_other_sources_before_it_stalls_and_checks_the_replacement() {
    for (is_lost_at_start, split) in [(true, 4), (false, 4), (true, 5), (false, 5)] {
        let mut cluster = Cluster::start(4);
        (0..4).for_each(|split| _ = cluster.add_run(4, split, 700));
        let old = cluster.add_run(2, 4, 5000);
        let task = cluster.task(5, 0);
        let new = cluster.add_run(3, split, 2100);
        let mut attempt = AttemptHandle::default();
        let redirects = attempt.redirects.clone();
        let delivered = Arc::new(AtomicUsize::new(0));
        let before_stall = delivered.clone();
        attempt.report_stall = Some(Arc::new(move || {
            assert_eq!(before_stall.load(Relaxed), 4 * 700);
            redirects.add(Redirect::Moved([RunRedirect { old, new, holder: WorkerId(3) }].into()));
        }));
        let stats = || {
            cluster.workers[0]
                .map_output_stats(&task, 0..BUCKETS, BUCKETS, usize::MAX, &attempt, None)
                .unwrap()
        };
        let early = (!is_lost_at_start).then(stats);
        cluster.workers[1].runs().remove(JOB, |_| true);
        attempt.redirects.add(Redirect::Wait([SOURCE].into()));
        let stats = early.unwrap_or_else(stats);
        assert_eq!((stats.is_extrapolated(), stats.estimated_rows), (is_lost_at_start, 5));

        let mut fetcher =
            cluster.workers[0].fetch_spans(&task, &stats, vec![0..1, 1..2], buffers(BUFFER_BYTES), &attempt);
        let first_span = loop {
            match fetcher.next(&mut TaskStats::default()) {
                Ok(Some(transfer)) => {
                    delivered.fetch_add(transfer.segments.iter().map(|it| it.bytes as usize).sum(), Relaxed)
                }
                end => break end.map(drop),
            };
        };
        assert_eq!(first_span.is_ok(), split == 4, "{first_span:?}");
        if first_span.is_ok() {
            assert_eq!(delivered.load(Relaxed), 4 * 700 + 2100);
            let mut fetched = Contents::new();
            read_span(&mut fetcher, 1, &mut fetched).unwrap();
            cluster.contents.retain(|&(run, bucket), _| run != old && bucket == 1);
            assert!(fetched == cluster.contents && fetcher.coverage() == Ok(&Coverage::all(5)));
        }
    }
}

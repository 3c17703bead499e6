//! The memory that a scheduler takes on its leader, with 1,000 workers and 320,000 splits.

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use common::{exchange, member, plan, succeed, table};
use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{
    ByteCount, Exchange, Failure, FileId, FileLocation, InputFile, JobId, JobPlan, Member, TaskStats,
    WorkerId,
};

static IN_USE: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(IN_USE.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        IN_USE.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The cases share one test, because they share the allocator's counters.
#[test]
fn the_largest_job_fits_in_a_leader() {
    check_peak("a grid", exchange(31 * 640, &[(31, 31, 640)]), ByteCount::mib(10));
    // There are 36 sets of 28 sources. Their batches all stay open until the map stage ends, which takes most memory.
    let merge = exchange(1000 * 20, &[(1000, 28, 320_000 / 36)]);
    // It has 410,000 tasks to the grid's 362,000, so this limit allows it slightly less for each.
    let merge = Exchange { is_reduce_side_merge: true, is_splittable: true, ..merge };
    check_peak("a reduce-side merge", merge, ByteCount::mib(11));
    check_peak_with_many_sets_of_holders();
    check_estimates();
    check_records_of_workers();
    check_estimate_when_all_runs_are_lost();
    check_peak_with_too_many_files();
}

fn check_peak_with_too_many_files() {
    let members: Vec<_> = (0..1000).map(|id| member(id, id, 1)).collect();
    let plan = plan(table(&members, 40_000, 8, ByteCount::mib(128)), Vec::new());
    let (peak, outcome) = run("a file for each split", plan, &members);
    assert!(peak < ByteCount::mib(28), "{peak}");
    assert!(outcome.unwrap_err().message.contains("--split-size"));
}

/// The queue starts as many jobs as fit by these estimates.
fn check_estimates() {
    for workers in [3, 100, 1000, 3000] {
        let members: Vec<_> = (0..workers).map(|id| member(id, id, 1)).collect();
        for (splits, ranges) in [(1, 1), (30, 4), (workers, workers), (8 * workers, 2 * workers)] {
            for exchanges in [0, 1, 3] {
                let exchanges = vec![exchange(ranges as u32, &[]); exchanges];
                let name = format!("{workers} workers, {splits} splits, {} exchanges", exchanges.len());
                let plan = plan(table(&members, splits, 1, ByteCount::mib(1)), exchanges);
                let (estimate, _) = JobScheduler::estimate_size(&plan, &members);
                let peak = peak_of(&name, plan, &members);
                assert!(peak.0 <= estimate.0 / 4 * 5, "{name}: {peak} against an estimate of {estimate}");
            }
        }
    }
}

/// Many small jobs take little besides these. A failure domain is as long as the default one, and the last worker joins late.
fn check_records_of_workers() {
    for workers in [257, 513, 1025, 2049, 3000] {
        let member = |id| Member { failure_domain: format!("{id:036}"), ..member(id, id, 1) };
        let members = Vec::from_iter((0..workers).map(member));
        let plan = plan(table(&members, 1, 1, ByteCount::mib(1)), Vec::new());
        let (estimate, _) = JobScheduler::estimate_size(&plan, &members);
        let (late, others) = members.split_last().unwrap();
        let before = IN_USE.load(Relaxed);
        let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), others, Duration::ZERO);
        scheduler.worker_up(late, Duration::ZERO);
        assert!(members.iter().any(|it| scheduler.next_task(it.id, false, Duration::ZERO).is_some()));
        let held = (IN_USE.load(Relaxed) - before) as u64;
        assert!(held <= estimate.0, "{workers} workers: {held} bytes against an estimate of {estimate}");
    }
}

/// Many large jobs may run together, and one outage takes the runs of them all.
fn check_estimate_when_all_runs_are_lost() {
    let members: Vec<_> = (0..20).map(|id| member(id, id, 1)).collect();
    let plan = plan(table(&members, 100, 500, ByteCount::mib(1)), vec![exchange(100, &[])]);
    let (estimate, _) = JobScheduler::estimate_size(&plan, &members);
    let before = IN_USE.load(Relaxed);
    PEAK.store(0, Relaxed);
    let now = Duration::ZERO;
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, now);
    for worker in members.iter().map(|member| member.id).cycle().take(60_000) {
        if let Some(task) = scheduler.next_task(worker, false, now).filter(|task| task.sources.is_empty()) {
            scheduler.attempt_succeeded(worker, succeed(worker, task, TaskStats::default()), now);
        }
        while scheduler.poll_action().is_some() {}
    }
    members[1..].iter().for_each(|member| scheduler.worker_suspected(member.id, now));
    scheduler.tick(now);
    assert!(scheduler.ready_tasks() > 45_000);
    let peak = (PEAK.load(Relaxed) - before) as u64;
    assert!(peak <= estimate.0, "{peak} bytes against an estimate of {estimate}");
}

/// A client chooses the holders that its plan lists, and they need not be members.
fn check_peak_with_many_sets_of_holders() {
    let members: Vec<_> = (0..3).map(|id| member(id, id, 1)).collect();
    let mut input = table(&members, 1, 1, ByteCount::mib(1));
    let file = |number| {
        let holders = vec![members[0].id, WorkerId(number)];
        InputFile::new(FileLocation::Stored { id: FileId(number), holders }, ByteCount(100))
    };
    input.files = (10..60_000).map(file).collect();
    let plan = Arc::new(plan(input, vec![exchange(1, &[])]));
    let before = IN_USE.load(Relaxed);
    PEAK.store(0, Relaxed);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan, &members, Duration::ZERO);
    assert!(scheduler.next_task(members[0].id, false, Duration::ZERO).is_some());
    let peak = ByteCount((PEAK.load(Relaxed) - before) as u64);
    assert!(peak < ByteCount::mib(8), "{peak}");
}

fn check_peak(name: &str, first_exchange: Exchange, limit: ByteCount) {
    let members: Vec<_> = (0..1000).map(|id| member(id, id, 1)).collect();
    let exchanges = vec![first_exchange, exchange(31 * 96, &[(31, 31, 210)])];
    let peak = peak_of(name, plan(table(&members, 40_000, 8, ByteCount::mib(128)), exchanges), &members);
    assert!(peak <= limit, "{name}: {peak}");
}

fn peak_of(name: &str, plan: JobPlan, members: &[Member]) -> ByteCount {
    let (peak, outcome) = run(name, plan, members);
    outcome.unwrap();
    peak
}

/// Workers take turns, and finish each task as soon as they are given it.
fn run(name: &str, plan: JobPlan, members: &[Member]) -> (ByteCount, Result<(), Failure>) {
    let plan = Arc::new(plan);
    let mut turns: VecDeque<_> = members.iter().map(|member| member.id).collect();
    let (before, started) = (IN_USE.load(Relaxed), Instant::now());
    PEAK.store(0, Relaxed);

    let mut scheduler = JobScheduler::new(JobId(1), 1, plan, members, Duration::ZERO);
    let (mut now, mut tasks) = (Duration::ZERO, 0);
    while scheduler.outcome().is_none() {
        for _ in 0..turns.len() {
            let worker = turns.pop_front().unwrap();
            if let Some(task) = scheduler.next_task(worker, false, now) {
                scheduler.attempt_succeeded(worker, succeed(worker, task, TaskStats::default()), now);
                turns.push_back(worker);
                tasks += 1;
            }
        }
        now += Duration::from_millis(100);
        scheduler.tick(now);
        while let Some(action) = scheduler.poll_action() {
            match action {
                SchedulerAction::Wake(worker) => turns.push_back(worker),
                SchedulerAction::CopyRun { run, target, .. } => scheduler.copy_ended(target, run, true, now),
                _ => {}
            }
        }
    }

    let peak = ByteCount((PEAK.load(Relaxed) - before) as u64);
    println!("{name}: {tasks} tasks took {:.1?} and at most {peak}", started.elapsed());
    (peak, scheduler.outcome().unwrap().clone().map(drop))
}

//! Workers with weak links, slow processors or little disk.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction, Weakness};
use tidewater_types::{ByteCount, Exchange, JobId, JobInput, TaskDescription, TaskStats, WorkerId};

use crate::common::{exchange, member, plan, succeed, table};
use crate::external_table;

const TICK: Duration = Duration::from_millis(100);

/// Runs a job on 12 workers, and calls `each_tick`. Returns its ticks, and each task that ended with its worker.
fn run(
    input: fn(&[tidewater_types::Member]) -> JobInput,
    ticks_for: impl Fn(u64, &TaskDescription, &JobInput) -> u32,
    each_tick: impl FnMut(&mut JobScheduler, u32),
) -> (u32, Vec<(u64, TaskDescription)>) {
    run_with(exchange(60, &[]), input, ticks_for, each_tick)
}

fn run_with(
    exchange: Exchange,
    input: fn(&[tidewater_types::Member]) -> JobInput,
    ticks_for: impl Fn(u64, &TaskDescription, &JobInput) -> u32,
    mut each_tick: impl FnMut(&mut JobScheduler, u32),
) -> (u32, Vec<(u64, TaskDescription)>) {
    let members = Vec::from_iter((0..12).map(|id| member(id, id, 1)));
    let input = input(&members);
    let plan = plan(input.clone(), vec![exchange]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    let mut running = BTreeMap::<WorkerId, (u32, TaskDescription)>::new();
    let mut ended = Vec::new();
    let mut tick = 0;
    while scheduler.outcome().is_none() {
        each_tick(&mut scheduler, tick);
        for worker in (0..12).map(WorkerId) {
            let is_free = !running.contains_key(&worker);
            if let Some(task) = is_free.then(|| scheduler.next_task(worker, false, tick * TICK)).flatten() {
                running.insert(worker, (tick + ticks_for(worker.0, &task, &input), task));
            }
        }
        tick += 1;
        for (worker, (_, task)) in running.extract_if(.., |_, (end, _)| *end <= tick) {
            let stats = TaskStats { run_bytes: ByteCount::mib(10), ..TaskStats::default() };
            scheduler.attempt_succeeded(worker, succeed(worker, task.clone(), stats), tick * TICK);
            ended.push((worker.0, task));
        }
        scheduler.tick(tick * TICK);
        while let Some(action) = scheduler.poll_action() {
            if let SchedulerAction::Cancel(worker, _) = action {
                running.remove(&worker);
            }
        }
    }
    assert!(scheduler.outcome().unwrap().is_ok(), "{:?}", scheduler.outcome());
    (tick, ended)
}

#[test]
fn weak_links_hold_their_share_of_the_runs_even_if_they_are_found_after_the_map() {
    // Links of a gigabyte a second carry more than the tasks can consume, so their difference does not matter.
    for (known_from, rate, expected) in
        [(0, 4_000_000, 40..=47), (40, 4_000_000, 40..=47), (0, 1 << 30, 100..=100)]
    {
        let weak = (0..5).map(|id| (WorkerId(id), Weakness { link: Some((rate, 3 * rate)), pace: None }));
        let (_, ended) = run(
            |members| external_table(members, 240),
            |_, task, _| if task.sources.is_empty() { 1 } else { 50 },
            |scheduler, tick| scheduler.set_weak_workers(weak.clone().filter(|_| tick >= known_from)),
        );
        let (_, last) = ended.last().unwrap();
        let held: usize = last.sources.iter().filter(|it| it.holder.0 < 5).map(|it| it.runs.len()).sum();
        assert!(
            expected.contains(&held),
            "{held} runs at {rate} bytes a second, known from tick {known_from}"
        );
    }
}

#[test]
fn a_worker_that_never_finishes_a_task_does_not_hold_up_each_stage() {
    let input = |members: &[_]| external_table(members, 12);
    let mut found = Vec::new();
    run(
        input,
        |worker, _, _| if worker == 0 { 1000 } else { 10 },
        |scheduler, _| found = scheduler.weak_paces().collect(),
    );
    let [(WorkerId(0), pace)] = found[..] else { panic!("{found:?}") };

    let ticks_for = |worker, task: &TaskDescription, _: &_| {
        assert!(worker != 0 || !task.sources.is_empty(), "it got a task of the only wave");
        10
    };
    run(input, ticks_for, |scheduler, _| {
        scheduler.set_weak_workers([(WorkerId(0), Weakness { link: None, pace: Some(pace) })])
    });
}

#[test]
fn an_owner_that_was_weak_in_an_earlier_job_loses_tasks_only_if_it_is_late_in_this_one() {
    let run_with_owner_taking = |ticks| {
        let merge = Exchange { is_reduce_side_merge: true, ..exchange(12, &[(12, 12, 2)]) };
        let weak = [(WorkerId(0), Weakness { link: None, pace: Some(0.1) })];
        let (ticks, ended) = run_with(
            merge,
            |members| external_table(members, 24),
            |worker, _, _| if worker == 0 { ticks } else { 2 },
            |scheduler, _| scheduler.set_weak_workers(weak),
        );
        let is_remote = |(worker, task): &&(u64, TaskDescription)| {
            task.consumer.is_none() && task.sources.iter().any(|source| source.holder.0 != *worker)
        };
        (ticks, ended.iter().filter(is_remote).count())
    };
    let (usual_ticks, remote_reduces) = run_with_owner_taking(3);
    assert_eq!(remote_reduces, 0);
    let (ticks, _) = run_with_owner_taking(20);
    assert!(ticks < 2 * usual_ticks, "{ticks} ticks against {usual_ticks}");
}

#[test]
fn a_worker_whose_disk_is_nearly_full_gets_tasks_only_if_all_are() {
    for full in [3, 12] {
        let (_, ended) = run(
            |members| external_table(members, 240),
            |_, _, _| 1,
            |scheduler, _| (0..full).for_each(|id| scheduler.set_free_disk(WorkerId(id), ByteCount::mib(20))),
        );
        // The size of a run is not known before the first.
        let tasks = ended.iter().filter(|&&(worker, _)| worker == 0).count();
        assert_eq!(tasks, if full == 3 { 1 } else { 25 });
    }
}

#[test]
fn an_idle_holder_soon_races_a_slow_remote_read_of_its_split() {
    let ticks_for = |worker, task: &TaskDescription, input: &JobInput| {
        let is_remote = task.sources.is_empty() && !input.files.get(0).holders().contains(&WorkerId(worker));
        if is_remote { 1000 } else { 5 }
    };
    let (ticks, _) = run(|members| table(members, 1, 18, ByteCount::mib(1)), ticks_for, |_, _| {});
    assert!(ticks <= (6 + 5) * 5 + 5, "{ticks}");
}

#[test]
fn a_merge_does_not_leave_most_of_its_input_until_the_last_split_is_mapped() {
    let merge = Exchange { is_reduce_side_merge: true, ..exchange(12, &[(12, 12, 24)]) };
    let is_last_split = |task: &TaskDescription| task.sources.is_empty() && task.coverage.contains(0);
    let ticks_for = |_, task: &TaskDescription, _: &_| if is_last_split(task) { 100 } else { 2 };
    let (_, ended) = run_with(merge, |members| external_table(members, 24), ticks_for, |_, _| {});
    let after_map = ended.iter().rev().take_while(|(_, task)| !is_last_split(task));
    let merges = after_map.filter(|(_, task)| task.consumer.is_some());
    let pieces: u64 = merges.map(|(_, task)| u64::from(task.coverage.count())).sum();
    assert!(pieces < 12 * 24 / 3, "{pieces}");
}

#[test]
fn a_slow_split_is_raced_although_every_other_worker_is_merging() {
    let merge = Exchange { is_reduce_side_merge: true, ..exchange(12, &[(12, 12, 1)]) };
    let is_stuck = std::cell::Cell::new(true);
    let ticks_for = |_, task: &TaskDescription, _: &_| match task.sources.is_empty() {
        true if task.coverage.contains(0) && is_stuck.replace(false) => 1000,
        true => 2,
        false => 10,
    };
    let (_, ended) = run_with(merge, |members| external_table(members, 12), ticks_for, |_, _| {});
    let last_map = ended.iter().rposition(|(_, task)| task.sources.is_empty()).unwrap();
    let merges_before = last_map + 1 - 12;
    assert!(merges_before < 5 * 12, "the map ended after {merges_before} of 144 merges");
}

/// Each map task writes 10 MiB, and so does each merge. An equal part is 200 MiB.
#[test]
fn owners_that_share_a_small_disk_get_small_parts_and_others_merge_what_no_longer_fits() {
    let merge = Exchange { is_reduce_side_merge: true, ..exchange(48, &[(12, 12, 24)]) };
    let merges_of_first = |is_shared: bool, full_from: u32| {
        let each_tick = |scheduler: &mut JobScheduler, tick| {
            scheduler.set_shared_disk(&Vec::from_iter((0..if is_shared { 4 } else { 1 }).map(WorkerId)));
            let free = if tick < full_from {
                ByteCount(ByteCount::mib(1000).0 - u64::from(tick))
            } else {
                ByteCount(0)
            };
            (0..4).for_each(|id| scheduler.set_free_disk(WorkerId(id), free));
        };
        let (_, ended) =
            run_with(merge.clone(), |members| external_table(members, 240), |_, _, _| 1, each_tick);
        let is_merge = |task: &TaskDescription| task.stage.0 == 1;
        let own = ended.into_iter().filter(|(worker, task)| *worker == 0 && is_merge(task));
        Vec::from_iter(own.map(|(_, task)| task.ranges.count()))
    };
    assert_eq!(merges_of_first(false, u32::MAX), [4; 10]);
    assert_eq!(merges_of_first(true, u32::MAX), [1; 10]);
    let until_full = merges_of_first(false, 10);
    assert!((1..5).contains(&until_full.len()), "{until_full:?}");
}

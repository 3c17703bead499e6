//! Jobs whose stages form a graph: exchanges with several producers, and materialized edges.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_scheduler::JobScheduler;
use tidewater_types::{
    ByteCount, Coverage, Exchange, JobId, JobPlan, Member, StagePlan, StageSink, StageSource,
    TaskDescription, TaskStats, WorkerId,
};

use crate::cluster::SimCluster;
use crate::common::{exchange, member, plan, succeed, table};
use crate::{
    external_table, plan_random_faults, random_cluster, random_exchange, reduce_side_exchange, seeds,
};

pub fn simulation(seed: u64, has_faults: bool) -> SimCluster {
    let mut random = StdRng::seed_from_u64(seed);
    let mut members = random_cluster(&mut random);
    members.truncate(40);
    let workers = members.len() as u32;
    let mut plan = JobPlan { inputs: Vec::new(), ..plan(external_table(&members, 1), Vec::new()) };
    plan.stages = crate::random_stages::random_stages(&mut random);
    for stage in &plan.stages {
        match &stage.source {
            StageSource::Inputs(own) => plan.inputs.resize_with(own.end, || match random.random_bool(0.5) {
                true => external_table(&members, random.random_range(1..=3 * workers).into()),
                false => table(&members, workers.into(), random.random_range(1..4), ByteCount::mib(1)),
            }),
            StageSource::Exchange(_) => {
                let shape = if random.random_bool(0.3) { reduce_side_exchange } else { random_exchange };
                let is_splittable = random.random();
                plan.exchanges.push(Exchange { is_splittable, ..shape(&mut random, workers) });
            }
            StageSource::Materialized(_) | StageSource::Generated { .. } => {}
        }
    }
    let mut cluster = SimCluster::new(seed, &members, plan);
    if has_faults {
        plan_random_faults(&mut random, &members, &mut cluster);
        cluster.corrupts_files = seed.is_multiple_of(3);
    }
    cluster
}

#[test]
fn faults_never_change_the_answer_of_a_graph() {
    for seed in seeds(if cfg!(feature = "slow-tests") { 2000 } else { 200 }) {
        println!("seed {seed}");
        let mut cluster = simulation(seed, true);
        if let Err(failure) = cluster.run() {
            assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            );
        }
    }
}

#[test]
fn copies_never_change_the_answer_of_a_graph() {
    for seed in seeds(if cfg!(feature = "slow-tests") { 600 } else { 100 }) {
        println!("seed {seed}");
        let mut cluster = simulation(seed, true);
        let mut random = StdRng::seed_from_u64(seed);
        let workers = random_cluster(&mut random).len().min(40);
        crate::copies::plan_faults_of_copies(&mut random, workers, &mut cluster);
        if let Err(failure) = cluster.run() {
            assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            );
        }
    }
}

#[test]
fn a_clean_graph_does_nothing_twice() {
    for seed in seeds(200) {
        let mut cluster = simulation(seed, false);
        cluster.run().unwrap();
        assert_eq!(cluster.scheduler.report().redone.tasks, 0, "seed {seed}");
    }
}

fn stage(source: StageSource, broadcasts: &[usize], sink: StageSink) -> StagePlan {
    StagePlan { source, broadcasts: broadcasts.into(), sink }
}

/// Returns a plan with an input of four splits and a direct exchange for each stage that reads one.
fn plan_of(stages: &[StagePlan], members: &[Member]) -> JobPlan {
    let count = |is_kind: fn(&StageSource) -> bool| stages.iter().filter(|it| is_kind(&it.source)).count();
    let input = external_table(members, 4);
    JobPlan {
        stages: stages.into(),
        inputs: vec![input.clone(); count(|it| matches!(it, StageSource::Inputs(_)))],
        ..plan(input, vec![exchange(2, &[]); count(|it| matches!(it, StageSource::Exchange(_)))])
    }
}

fn scheduler_of(stages: &[StagePlan]) -> JobScheduler {
    let members: Vec<_> = (0..7).map(|id| member(id, id, 1)).collect();
    JobScheduler::new(JobId(1), 1, plan_of(stages, &members).into(), &members, Duration::ZERO)
}

fn take_tasks(scheduler: &mut JobScheduler) -> Vec<(WorkerId, TaskDescription)> {
    (0..7)
        .map(WorkerId)
        .filter_map(|id| Some((id, scheduler.next_task(id, false, Duration::ZERO)?)))
        .collect()
}

fn finish(scheduler: &mut JobScheduler, tasks: &[(WorkerId, TaskDescription)]) {
    for (worker, task) in tasks.iter().cloned() {
        scheduler.attempt_succeeded(worker, succeed(worker, task, TaskStats::default()), Duration::ZERO);
    }
}

#[test]
fn a_join_starts_only_when_it_can_cover_both_sides() {
    let mut scheduler = scheduler_of(&[
        stage(StageSource::Inputs(0..1), &[], StageSink::Exchange(0)),
        stage(StageSource::Generated { tasks: 3 }, &[], StageSink::Exchange(0)),
        stage(StageSource::Exchange(0), &[], StageSink::Files),
    ]);
    let sides = take_tasks(&mut scheduler);
    assert_eq!(sides.len(), 7, "both sides run at once");
    finish(&mut scheduler, &sides[1..]);
    assert_eq!(take_tasks(&mut scheduler), []);
    finish(&mut scheduler, &sides[..1]);
    let joins = take_tasks(&mut scheduler);
    assert!(joins.iter().all(|(_, task)| task.coverage == Coverage::all(7)));
    finish(&mut scheduler, &joins);
    assert_eq!(scheduler.outcome().unwrap().as_ref().unwrap().manifest.files.len(), 2);
}

#[test]
fn a_broadcast_is_computed_again_only_when_its_last_replica_is_lost() {
    let mut scheduler = scheduler_of(&[
        stage(StageSource::Generated { tasks: 1 }, &[], StageSink::Files),
        stage(StageSource::Inputs(0..1), &[0], StageSink::Files),
    ]);
    let first = take_tasks(&mut scheduler);
    assert_eq!(first.len(), 1);
    finish(&mut scheduler, &first);
    let (writer, task) = &first[0];
    task.replica_targets.iter().for_each(|&holder| scheduler.worker_lost(holder, Duration::ZERO));
    let readers = take_tasks(&mut scheduler);
    assert_eq!(readers.len(), 4);
    assert_eq!(readers[0].1.materialized.broadcasts[0][0].holders, [*writer]);

    scheduler.worker_lost(*writer, Duration::ZERO);
    for (stage, count) in [(0, 1), (1, 4)] {
        let tasks = take_tasks(&mut scheduler);
        assert_eq!(Vec::from_iter(tasks.iter().map(|(_, task)| task.stage.0)), vec![stage; count]);
        finish(&mut scheduler, &tasks);
    }
    assert_eq!(scheduler.outcome().unwrap().as_ref().unwrap().manifest.files.len(), 4);
}

#[test]
fn a_malformed_graph_is_refused() {
    use StageSink::Files;
    use StageSource::{Generated, Inputs, Materialized};
    let reduce = |number, sink| stage(StageSource::Exchange(number), &[], sink);
    let map = |sink| stage(Inputs(0..1), &[], sink);
    let members = [member(0, 0, 1)];
    for stages in [
        vec![],
        vec![map(StageSink::Exchange(0))],
        vec![reduce(0, Files)],
        vec![map(StageSink::Exchange(1)), reduce(1, Files)],
        vec![map(StageSink::Exchange(0)), reduce(0, StageSink::Exchange(0))],
        vec![map(StageSink::Exchange(0)), reduce(0, StageSink::Exchange(0)), reduce(0, Files)],
        vec![map(Files), stage(Inputs(1..2), &[], Files)],
        vec![map(Files), stage(Inputs(0..1), &[0], Files)],
        vec![map(Files), stage(Materialized(0), &[0, 0], Files)],
        vec![stage(Materialized(0), &[], Files)],
        vec![stage(Inputs(0..2), &[], Files)],
        vec![stage(Generated { tasks: 0 }, &[], Files)],
        vec![stage(Generated { tasks: u32::MAX }, &[], Files)],
    ] {
        assert!(JobScheduler::check_plan(&plan_of(&stages, &members), &members).is_err(), "{stages:?}");
    }
}

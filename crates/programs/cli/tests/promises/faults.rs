//! Each fault under the whole workload. Every test checks every promise.

use std::path::Path;

use tidewater_audit::history::Fault::*;
use tidewater_audit::nemesis::Episode;
use tidewater_audit::testbed::TestbedOptions;
use tidewater_audit::workload::{ServiceOptions, WorkloadOptions};

use crate::{LOAD, assert_no_violations, common, layout, start};

#[track_caller]
fn check(workers: usize, episodes: &[Episode]) {
    check_with(&layout(workers), LOAD, episodes);
}

#[track_caller]
fn check_with(layout: &TestbedOptions, load: WorkloadOptions, episodes: &[Episode]) {
    let (trial, folder) = start(layout, load);
    assert_no_violations(&trial.run_episodes(episodes.to_vec()).unwrap(), folder);
}

fn briefly(episode: Episode) -> Episode {
    Episode { brief: true, ..episode }
}

#[test]
fn workers_and_leaders_die_and_pause() {
    let (kill, pause) = (Episode::of_leader(&[Kill]), Episode::of_leader(&[Pause]));
    check(
        5,
        &[Episode::of_followers(&[Kill, Pause]), briefly(kill.clone()), kill, briefly(pause.clone()), pause],
    );
}

#[test]
fn just_under_half_are_lost_with_the_leader() {
    check(9, &[Episode::of_leader(&[Kill; 4]), Episode::of_leader(&[Pause, Pause, Pause, EmptyDisk])]);
}

#[test]
fn the_majority_is_lost_and_returns() {
    check(
        5,
        &[
            Episode::of_followers(&[Pause; 3]),
            briefly(Episode::of_leader(&[Kill; 3])),
            briefly(Episode::of_leader(&[Kill; 5])),
        ],
    );
}

#[test]
fn every_machine_loses_power_just_after_a_save() {
    let all = briefly(Episode::of_leader(&[PowerLoss; 5]));
    check(5, &[all.clone(), briefly(Episode::of_leader(&[PowerLoss; 2])), all]);
}

#[test]
fn the_network_is_partitioned() {
    let leader_apart = Episode::of_leader(&[Partition; 2]);
    check(5, &[leader_apart, Episode::of_leader(&[Isolate]), Episode::of_followers(&[BrokenLink])]);
}

#[test]
fn the_network_is_partitioned_one_way() {
    check(
        5,
        &[
            Episode::of_leader(&[DropOutbound]),
            Episode::of_leader(&[DropInbound]),
            Episode::of_followers(&[DropOutbound, DropInbound]),
        ],
    );
}

#[test]
fn workers_return_with_empty_and_old_disks() {
    let (empty, old) = (Episode::of_leader(&[EmptyDisk]), Episode::of_leader(&[OldDisk]));
    check(5, &[briefly(old.clone()), briefly(empty.clone()), old, empty]);
}

#[test]
fn workers_join_drain_and_are_removed() {
    let changes =
        [Episode::of_followers(&[Join]), Episode::of_leader(&[Drain]), Episode::of_followers(&[Remove])];
    check(5, &changes.map(briefly));
}

#[test]
fn disks_fill_up() {
    check(5, &[Episode::of_followers(&[FullDisk]), Episode::of_leader(&[FullDisk])]);
}

#[test]
fn every_disk_fills_up() {
    check(5, &[Episode::of_leader(&[FullDisk; 5])]);
}

#[test]
fn disks_hang() {
    check(
        5,
        &[
            Episode::of_followers(&[HungDisk]),
            Episode::of_leader(&[HungDisk]),
            Episode::of_leader(&[SlowDisk]),
        ],
    );
}

#[test]
fn processors_slow_down() {
    check(5, &[Episode::of_followers(&[SlowProcessor]), Episode::of_leader(&[SlowProcessor])]);
}

#[test]
fn links_and_disks_slow_down() {
    check(5, &[Episode::of_followers(&[SlowLink, SlowDisk]), Episode::of_leader(&[SlowLink])]);
}

#[test]
fn bits_flip_in_runs_and_tables() {
    // The second flip comes just after the scrubber has passed, and so has the longest wait.
    let flip = Episode::of_followers(&[FlipBits]);
    check_with(
        &layout(5),
        WorkloadOptions { rows: 2_000_000, ..LOAD },
        &[flip.clone(), flip, briefly(Episode::of_leader(&[CorruptLog]))],
    );
}

#[test]
fn an_encrypted_cluster_with_a_gateway_and_s3_is_stopped_and_killed() {
    let keys = common::scratch();
    let credentials = keys.path().join("keys");
    common::tidewater(&["credentials", "new", credentials.to_str().unwrap()]).succeeded();
    let s3_server = Some(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../target/tools/bin/s3s-fs"));
    let services =
        ServiceOptions { credentials: Some(credentials), python: Some(common::python_path()), s3_server };
    let episodes = [Episode::of_leader(&[Stop, Kill]), briefly(Episode::of_leader(&[Stop; 5]))];
    check_with(&TestbedOptions { services, ..layout(5) }, LOAD, &episodes);
}

#[test]
fn several_jobs_and_a_recovery_fit_in_a_cgroup_of_the_cap() {
    let load = WorkloadOptions { writers: 4, rows: 4_000_000, ..LOAD };
    check_with(&TestbedOptions { cgroups: true, ..layout(5) }, load, &[Episode::of_leader(&[Kill])]);
}

#[test]
fn reduce_side_merges_run_beside_hostile_queries_while_executors_and_workers_die() {
    let load = WorkloadOptions { seed: 2, rows: 1_000_000, merge_on_reducers: true, hostile: true, ..LOAD };
    let episodes = [
        Episode::of_leader(&[KillExecutors; 2]),
        Episode::of_leader(&[Kill, KillExecutors]),
        briefly(Episode::of_followers(&[Pause, EmptyDisk, KillExecutors])),
        Episode::of_followers(&[FlipBits, KillExecutors]),
        briefly(Episode::of_leader(&[PowerLoss; 5])),
    ];
    let (trial, folder) = start(&layout(5), load);
    let report = trial.run_episodes(episodes).unwrap();
    assert_no_violations(&report, folder);
    assert!(report.counts["fault: KillExecutors"] > 0);
    assert!(report.counts["tasks of hostile queries that crashed"] > 0);
    assert!(report.counts["run, of a query that crashes: Code(1)"] > 0);
}

#[test]
fn joins_unions_and_nested_aggregations_run_while_workers_and_executors_die() {
    let episodes = [
        Episode::of_leader(&[Kill, KillExecutors]),
        briefly(Episode::of_followers(&[Pause, EmptyDisk])),
        Episode::of_followers(&[FlipBits, KillExecutors]),
    ];
    check_with(&layout(5), WorkloadOptions { pipelines: true, ..LOAD }, &episodes);
}

#[test]
fn other_aggregates_and_exports_by_the_workers_survive_faults_in_a_cgroup_of_the_cap() {
    let load = WorkloadOptions { aggregates: true, exports: true, ..LOAD };
    let episodes = [
        Episode::of_leader(&[Kill, KillExecutors]),
        Episode::of_followers(&[Pause, FlipBits]),
        briefly(Episode::of_leader(&[PowerLoss; 2])),
    ];
    check_with(&TestbedOptions { cgroups: true, ..layout(5) }, load, &episodes);
}

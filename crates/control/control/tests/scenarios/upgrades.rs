//! Tests of clusters whose workers run different builds. The `upgrade` suite of the command has real ones.

use tidewater_control::protocol::{ClientReply, ClientRequest, WorkerLiveness};
use tidewater_types::JobState;
use tidewater_types::format::{Build, FormatVersion, Release, VersionRange};

use crate::client::plan;
use crate::cluster::{SECOND, TestCluster};

const NEXT_VERSION: FormatVersion = FormatVersion(FormatVersion::NEWEST.0 + 1);

fn next_build(oldest: FormatVersion) -> Build {
    Build { release: Release([99, 0, 0]), formats: VersionRange { oldest, newest: NEXT_VERSION } }
}

fn upgrade(cluster: &mut TestCluster, index: usize) {
    cluster.machines[index].disk.build = Some(next_build(FormatVersion::NEWEST));
    cluster.restart(index);
    cluster.run_for(2 * SECOND);
    cluster.wait_until_up(cluster.machines.len());
}

fn is_upgraded(cluster: &TestCluster, index: usize) -> bool {
    cluster.machines[index].disk.build.is_some()
}

#[test]
fn a_job_is_computed_wholly_by_the_build_that_most_workers_run() {
    for upgraded in 1..=4 {
        for delay in 0..6 {
            let mut cluster = TestCluster::new(5);
            let job = cluster.submit(plan(1000, 100, Some("totals")));
            cluster.run_for(delay * SECOND);
            (0..upgraded).for_each(|index| upgrade(&mut cluster, (index + delay as usize) % 5));
            cluster.finish(job);
            assert_eq!(is_upgraded(&cluster, cluster.leader().unwrap()), upgraded > 2);
            for file in cluster.open("totals").unwrap().1.files {
                let holders = file.holders.iter().map(|&holder| cluster.index_of(holder));
                assert!(holders.into_iter().any(|holder| is_upgraded(&cluster, holder) == (upgraded > 2)));
            }
        }
    }
}

/// `docs/operations/upgrading.md` says that running jobs start again when the leadership moves, and do not fail. The new
/// build's leader has no output to adopt, which would show that the job had started.
#[test]
fn a_job_of_over_an_hour_survives_a_rolling_upgrade() {
    for minutes in [55, 63] {
        let mut cluster = TestCluster::new(3);
        let job = cluster.submit(plan(20_000, 1000, None));
        cluster.run_for(minutes * 60 * SECOND);
        (0..3).for_each(|index| upgrade(&mut cluster, index));
        let report = cluster.report(ClientRequest::Job(job));
        assert_eq!(report.state, JobState::Running, "after {minutes} minutes: {:?}", report.error);
    }
}

#[test]
fn a_job_does_not_mix_two_builds_of_one_release() {
    for rebuilt in 1..=4 {
        for mut cluster in [TestCluster::new(5), TestCluster::upgraded(5)] {
            let job = cluster.submit(plan(1000, 100, Some("totals")));
            for index in 0..rebuilt {
                cluster.machines[index].disk.source_hash = 1;
                cluster.restart(index);
                cluster.run_for(2 * SECOND);
                cluster.wait_until_up(5);
            }
            cluster.finish(job);
            assert_eq!(cluster.leader().unwrap() < rebuilt, rebuilt > 2);
        }
    }
}

#[test]
fn a_leader_does_not_declare_itself_dead_while_its_new_build_is_recorded() {
    let mut cluster = TestCluster::new(1);
    let id = cluster.id(0);
    cluster.machines[0].disk.build = Some(next_build(FormatVersion::NEWEST));
    cluster.restart(0);
    // Its requests to change its record are lost, as those to an address that it no longer has are.
    cluster.machines[0].drops_inbound = true;
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.state_of(id), Some(WorkerLiveness::Joining));
    cluster.machines[0].drops_inbound = false;
    cluster.wait_until_up(1);
}

#[test]
fn a_worker_of_another_build_takes_the_second_replica() {
    let mut cluster = TestCluster::new(2);
    upgrade(&mut cluster, 0);
    let job = cluster.submit(plan(10, 10, Some("totals")));
    assert_eq!(cluster.finish(job).output.copies, 2);
}

#[test]
fn finalizing_is_refused_while_a_member_that_is_down_has_the_old_build() {
    let mut cluster = TestCluster::new(3);
    (0..2).for_each(|index| upgrade(&mut cluster, index));
    let behind = cluster.id(2).to_string();
    cluster.crash(2);
    let reply = cluster.request(ClientRequest::Finalize(NEXT_VERSION));
    assert!(matches!(&reply, ClientReply::Refused(why) if why.message.contains(&behind)), "{reply:?}");
    assert_eq!(cluster.cluster_status().cluster_version, FormatVersion::NEWEST);
}

#[test]
fn a_build_that_has_dropped_the_cluster_version_is_not_admitted() {
    let mut cluster = TestCluster::new(3);
    let index = cluster.add();
    cluster.machines[index].disk.build = Some(next_build(NEXT_VERSION));
    cluster.restart(index);
    cluster.run_until(5 * SECOND, |cluster| cluster.machines[index].unsupported.is_some());
    assert_eq!(cluster.cluster_status().workers.len(), 3);
}

#[test]
fn a_plan_that_is_newer_than_the_cluster_version_is_refused() {
    let mut cluster = TestCluster::new(3);
    let mut submission = cluster.submission(plan(1, 10, None));
    submission.plan.physical_plan = vec![NEXT_VERSION.0].into();
    let reply = cluster.request(ClientRequest::Submit(submission));
    assert!(matches!(&reply, ClientReply::Refused(why) if why.message.contains("finalize")), "{reply:?}");
}

#[test]
fn a_cluster_of_the_first_version_keeps_its_jobs_and_tables_when_it_is_finalized() {
    let mut cluster = TestCluster::upgraded(3);
    let table = cluster.put("scans", 2);
    let job = cluster.submit(plan(100, 100, Some("totals")));
    assert_eq!(cluster.request(ClientRequest::Finalize(FormatVersion::NEWEST)), ClientReply::Done);
    (0..3).for_each(|index| cluster.restart(index));
    cluster.finish(job);
    assert_eq!(cluster.open("scans").unwrap().1.rows(), table.rows());
    assert_eq!(cluster.cluster_status().cluster_version, FormatVersion::NEWEST);
}

#[test]
fn no_request_is_served_before_the_migration() {
    for version in 10..FormatVersion::OLDEST.0 {
        let mut cluster = TestCluster::of_format(3, FormatVersion(version));
        let table = cluster.put("scans", 2);
        cluster.crash(2);
        for index in 0..2 {
            cluster.machines[index].disk.is_log_current = true;
            cluster.restart(index);
        }
        cluster.run_until(30 * SECOND, |cluster| cluster.leader().is_some());
        let leader = cluster.machines[cluster.leader().unwrap()].control.as_ref().unwrap();
        assert_eq!(leader.consensus().membership().cluster_version(), FormatVersion::OLDEST);
        assert_eq!(cluster.open("scans").unwrap().1.rows(), table.rows());
    }
}

#[test]
fn a_job_that_is_open_at_the_migration_fails() {
    let mut cluster = TestCluster::of_format(3, FormatVersion(12));
    let job = cluster.submit(plan(100, 100, Some("totals")));
    cluster.migrate();
    let report = cluster.report(ClientRequest::Job(job));
    assert!(report.error.is_some_and(|error| error.message.contains("older format")));
    assert!(cluster.open("totals").is_none());
}

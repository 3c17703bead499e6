//! Tests of plans that are short, and would take much memory. None of them may enter the log.

use tidewater_control::protocol::{ClientReply, ClientRequest, JobSubmission};
use tidewater_types::{JobState, MergeLevel};

use crate::client::plan;
use crate::cluster::{SECOND, TestCluster};

#[track_caller]
fn check_refused_before_the_log(cluster: &mut TestCluster, submission: JobSubmission, words: &str) {
    let before = cluster.cluster_status().as_of;
    let reply = cluster.request(ClientRequest::Submit(submission));
    assert!(matches!(&reply, ClientReply::Refused(failure) if failure.message.contains(words)), "{reply:?}");
    assert_eq!(cluster.cluster_status().as_of, before);
}

#[test]
fn a_plan_that_names_a_table_too_often_is_refused() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 4000);
    let mut submission = cluster.submission(plan(1, 1, None));
    submission.plan.inputs[0].files = Default::default();
    submission.plan.inputs = vec![submission.plan.inputs[0].clone(); 100];
    submission.plan.stages = tidewater_types::StagePlan::chain(100, 1);
    submission.reads = vec![Some(cluster.open("scans").unwrap().0); 100];
    check_refused_before_the_log(&mut cluster, submission, "fewer, larger files");
}

#[test]
fn a_job_that_pins_far_more_versions_than_it_has_inputs_is_refused() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 1);
    let mut submission = cluster.submission(plan(1, 1, None));
    submission.reads = vec![Some(cluster.open("scans").unwrap().0); 10_000];
    check_refused_before_the_log(&mut cluster, submission, "too many tables");
}

#[test]
fn a_plan_whose_shape_would_not_fit_a_leader_is_refused() {
    let mut cluster = TestCluster::new(3);
    let mut many_parts = cluster.submission(plan(1, 1, None));
    many_parts.plan.exchanges[0].ranges = 240_000;
    many_parts.plan.exchanges[0].merges = vec![MergeLevel { parts: 240_000, fan_in: 2, batch_pieces: 1 }];
    check_refused_before_the_log(&mut cluster, many_parts, "too many parts");

    let mut long_name = cluster.submission(plan(1, 1, None));
    long_name.plan.exchanges[0].name = "x".repeat(10_000);
    check_refused_before_the_log(&mut cluster, long_name, "name");
}

#[test]
fn a_plan_is_checked_although_an_earlier_try_of_its_job_is_pending() {
    let mut cluster = TestCluster::new(3);
    // The leader proposes the first try, and the catalog then refuses it because its table does not exist.
    let mut first = cluster.submission(plan(1, 1, None));
    let mut second = first.clone();
    first.reads = vec![Some(first.as_of)];
    second.plan.destination.replicas = 200;
    let leader = cluster.leader().unwrap();
    let calls = [first, second].map(|it| cluster.send_request(leader, ClientRequest::Submit(it)));
    for call in calls {
        assert_ne!(cluster.reply(call), ClientReply::Done);
    }
}

#[test]
fn a_job_waits_until_its_tasks_fit_in_the_leader_and_a_small_one_overtakes_it() {
    let mut cluster = TestCluster::new(3);
    let large = [(); 3].map(|()| cluster.submit(plan(500_000, 1000, None)));
    let states = |cluster: &mut TestCluster| large.map(|job| cluster.report(ClientRequest::Job(job)).state);
    let small = cluster.submit(plan(3, 10, None));
    cluster.finish(small);
    assert_eq!(states(&mut cluster), [JobState::Running, JobState::Queued, JobState::Queued]);

    cluster.restart(cluster.leader().unwrap());
    cluster.run_for(5 * SECOND);
    assert_eq!(states(&mut cluster), [JobState::Running, JobState::Queued, JobState::Queued]);

    cluster.request(ClientRequest::Cancel(large[0]));
    cluster.run_for(SECOND);
    assert_eq!(states(&mut cluster), [JobState::Failed, JobState::Running, JobState::Queued]);
}

//! Tests of plans that are short, and would take much memory. None of them may enter the log.

use tidewater_control::protocol::{ClientReply, ClientRequest, JobSubmission};

use crate::client::plan;
use crate::cluster::TestCluster;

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
    submission.reads = vec![Some(cluster.open("scans").unwrap().0); 100];
    check_refused_before_the_log(&mut cluster, submission, "fewer, larger files");
}

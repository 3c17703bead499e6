//! Tests of long file lists, which must neither saturate the leader's link nor fill a worker's memory.

use std::time::Duration;

use tidewater_control::protocol::{
    ClientReply, ClientRequest, JobSubmission, LEASE_DURATION, MAX_MESSAGE_BYTES, ReadTarget,
};
use tidewater_memory::WorkerBudget;
use tidewater_types::format::encode_oldest;
use tidewater_types::{
    ByteCount, Cause, FileLocation, InputFile, JobId, JobPlan, JobReport, JobState, SaveMode,
};

use crate::client::{READER, plan};
use crate::cluster::{MS, SECOND, TestCluster};

/// The time per byte at 100 MB/s.
const GIGABIT: Duration = Duration::from_nanos(10);

/// A job over files with random names, which pack into about 30 bytes each.
fn long_submission(cluster: &mut TestCluster, files: u64) -> JobSubmission {
    let mut long = plan(1, 1, None);
    let file = |_| {
        InputFile::new(
            FileLocation::Path {
                path: format!("/scans/{:016x}", cluster.next_id()),
                modified_ns: cluster.next_id() as i64,
            },
            ByteCount(100),
        )
    };
    (long.inputs[0].files, long.inputs[0].split_size) = ((0..files).map(file).collect(), ByteCount::mib(64));
    cluster.submission(long)
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn heartbeats_do_not_wait_behind_a_long_list() {
    let mut cluster = TestCluster::new(400);
    let term = cluster.cluster_status().term;
    cluster.byte_time = GIGABIT;
    let table = cluster.put("scans", 4000);
    let submission = long_submission(&mut cluster, 20_000);
    assert_eq!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
    assert_eq!(cluster.finish(submission.id).input.bytes, ByteCount(20_000 * 100));
    assert_eq!(cluster.open("scans").unwrap().1, table);
    assert_eq!((cluster.cluster_status().term, cluster.deaths.len()), (term, 0));
    assert!(cluster.longest_wait < 100 * MS, "a message waited {:?}", cluster.longest_wait);
}

#[test]
fn a_long_list_arrives_whole_whenever_its_leader_dies() {
    for delay in (0..20).map(|ms| ms * MS) {
        let mut cluster = TestCluster::new(5);
        let (id, mut manifest) = cluster.upload(4096);
        manifest.files.extend(cluster.upload(4096).1.files);
        let publish = ClientRequest::Publish {
            id,
            name: Some("scans".into()),
            manifest: manifest.clone(),
            mode: SaveMode::Replace,
            scope: Default::default(),
        };
        // The retry was planned again, and has a different plan.
        let first = long_submission(&mut cluster, 8000);
        let second = JobSubmission { id: first.id, ..long_submission(&mut cluster, 9000) };
        let leader = cluster.leader().unwrap();
        cluster.send_request(leader, publish.clone());
        cluster.send_request(leader, ClientRequest::Submit(first));
        cluster.run_for(delay);
        cluster.restart(leader);
        assert_eq!(
            [cluster.request(publish), cluster.request(ClientRequest::Submit(second.clone()))],
            [ClientReply::Done, ClientReply::Done]
        );
        assert!([8000, 9000].contains(&(cluster.finish(second.id).input.bytes.0 / 100)));
        let files = cluster.open("scans").unwrap().1.files;
        assert!(files.iter().map(|file| file.id).eq(manifest.files.iter().map(|file| file.id)));
    }
}

#[test]
fn a_plan_that_is_too_long_is_refused() {
    let mut cluster = TestCluster::new(3);
    let submission = long_submission(&mut cluster, 90_000);
    let ClientReply::Refused(failure) = cluster.request(ClientRequest::Submit(submission)) else { panic!() };
    assert!(failure.message.contains("fewer, larger files"), "{failure}");
}

#[test]
fn a_plan_that_only_partly_arrived_gives_its_room_back() {
    let mut cluster = TestCluster::new(5);
    for _ in 0..2 {
        let (submission, leader) = (long_submission(&mut cluster, 60_000), cluster.leader().unwrap());
        cluster.send_request(leader, ClientRequest::Submit(submission));
        cluster.run_for(100 * MS);
        cluster.restart(leader);
        cluster.wait_until_up(5);
    }
    let request = ClientRequest::Submit(long_submission(&mut cluster, 60_000));
    assert!(matches!(cluster.request(request.clone()), ClientReply::Refused(_)));
    cluster.run_for(LEASE_DURATION + SECOND);
    assert_eq!(cluster.request(request), ClientReply::Done);
}

#[test]
fn long_replies_are_built_one_step_at_a_time() {
    let mut cluster = TestCluster::new(5);
    cluster.put("scans", 4000);
    let leader = cluster.leader().unwrap();
    let open = ClientRequest::Open { what: ReadTarget::Table("scans".into()), reader: READER };
    let calls: Vec<_> = (0..200).map(|_| cluster.send_request(leader, open.clone())).collect();
    let mut answered = 0;
    cluster.run_until(SECOND, |cluster| {
        let now = calls.iter().filter(|call| cluster.replies.contains_key(call)).count();
        assert!(now <= answered + 1, "one step built {} replies", now - answered);
        answered = now;
        answered == calls.len()
    });
    assert!(calls.iter().all(|call| matches!(cluster.replies[call], ClientReply::Opened { .. })));
}

#[test]
fn plans_are_refused_before_they_take_the_memory_that_an_open_job_needs() {
    let mut cluster = TestCluster::new(3);
    let mut tight = cluster.submission(plan(10_000, 1000, None));
    tight.plan.room_for_plans = ByteCount(128 << 10);
    assert_eq!(cluster.request(ClientRequest::Submit(tight.clone())), ClientReply::Done);
    let short = cluster.submission(plan(1, 1, None));
    assert_eq!(cluster.request(ClientRequest::Submit(short)), ClientReply::Done);
    let mut long = cluster.submission(plan(10_000, 1000, None));
    long.plan.physical_plan = [&long.plan.physical_plan[..], &[0; 200 << 10]].concat().into();
    let is_full = |reply| matches!(reply, ClientReply::Refused(why) if why.message.contains("queue is full"));
    assert!(is_full(cluster.request(ClientRequest::Submit(long.clone()))));

    // The same two jobs do not fit in the other order either.
    cluster.request(ClientRequest::Cancel(tight.id));
    assert_eq!(cluster.request(ClientRequest::Submit(long)), ClientReply::Done);
    let again = cluster.submission(tight.plan);
    assert!(is_full(cluster.request(ClientRequest::Submit(again))));
}

#[test]
fn a_job_that_waits_for_room_is_overtaken_only_by_small_plans() {
    let mut cluster = TestCluster::new(3);
    let padded = |cluster: &mut TestCluster, kib: usize| {
        let mut submission = cluster.submission(plan(10_000, 1000, None));
        submission.plan.physical_plan =
            [&submission.plan.physical_plan[..], &vec![0; kib << 10]].concat().into();
        submission
    };
    let [first, mut tight, later] = [200, 0, 200].map(|kib| padded(&mut cluster, kib));
    tight.plan.room_for_plans = ByteCount(128 << 10);
    let mut is_accepted = |submission: &JobSubmission| {
        cluster.run_for(SECOND);
        match cluster.request(ClientRequest::Submit(submission.clone())) {
            ClientReply::Refused(refusal) if refusal.cause == Cause::QueueFull => false,
            reply => reply == ClientReply::Done,
        }
    };
    assert_eq!([&first, &tight, &tight, &later].map(&mut is_accepted), [true, false, false, false]);
    cluster.submit(plan(1, 1, None));
    cluster.request(ClientRequest::Cancel(first.id));
    assert_ne!(cluster.request(ClientRequest::Submit(later)), ClientReply::Done);
    assert_eq!(cluster.request(ClientRequest::Submit(tight)), ClientReply::Done);
}

/// Returns how long after the queue has emptied it accepts a job. Each client asks `tries` times and then gives up.
fn wait_of_clients_that_give_up(tries: usize) -> Duration {
    let mut cluster = TestCluster::new(3);
    let mut large = JobPlan { room_for_plans: ByteCount(64 << 10), ..plan(10_000, 1000, None) };
    large.physical_plan = vec![0; 100 << 10].into();
    let first = cluster.submit(large.clone());
    let mut clients = Vec::new();
    for second in 0..60 {
        if second == 10 {
            cluster.request(ClientRequest::Cancel(first));
        }
        clients.push(ClientRequest::Submit(cluster.submission(large.clone())));
        let mut waiting = clients.iter().rev().take(tries);
        if waiting.any(|request| cluster.request(request.clone()) == ClientReply::Done) {
            return (second - 10) * SECOND;
        }
        cluster.run_for(SECOND);
    }
    panic!("the empty queue has accepted no job");
}

#[test]
fn clients_that_gave_up_do_not_keep_the_queue_full() {
    assert_eq!(wait_of_clients_that_give_up(1), Duration::ZERO);
    for tries in [2, 3, 8] {
        assert!(wait_of_clients_that_give_up(tries) <= 5 * SECOND);
    }
}

/// A submission names a cluster table, and the catalog adds the list of its files to the plan.
#[test]
fn the_files_of_a_cluster_table_count_towards_a_waiting_plan() {
    let mut cluster = TestCluster::new(3);
    let (id, mut manifest) = cluster.upload(4096);
    manifest.files.extend((0..3).flat_map(|_| cluster.upload(4096).1.files));
    assert_eq!(cluster.publish(id, "scans", manifest), ClientReply::Done);
    let mut scan = cluster.submission(plan(1, 1000, None));
    scan.plan.inputs[0].files = Default::default();
    scan.reads = vec![Some(cluster.open("scans").unwrap().0)];
    let tight = JobPlan { room_for_plans: ByteCount(128 << 10), ..plan(10_000, 1000, None) };
    let first = cluster.submit(tight.clone());
    let second = cluster.submission(tight);
    for _ in 0..2 {
        cluster.run_for(SECOND);
        assert_ne!(cluster.request(ClientRequest::Submit(scan.clone())), ClientReply::Done);
    }
    assert_ne!(
        cluster.request(ClientRequest::Submit(second)),
        ClientReply::Done,
        "it has overtaken the scan"
    );
    cluster.request(ClientRequest::Cancel(first));
    assert_eq!(cluster.request(ClientRequest::Submit(scan)), ClientReply::Done);
}

/// Runs a job whose every task tolerates only so many plans, while a client keeps submitting jobs with large ones.
fn run_beside_large_plans(tolerated: ByteCount) -> JobReport {
    let mut cluster = TestCluster::new(3);
    let mut large = plan(3, 10_000, None);
    large.physical_plan = vec![0; 400 << 10].into();
    let first = cluster.submit(large.clone());
    let submission = cluster.submission(plan(30, 2000, None));
    cluster.tolerated_plans.insert(submission.id, tolerated);
    assert_eq!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
    let mut latest = first;
    for _ in 0..120 {
        cluster.run_for(SECOND);
        if cluster.report(ClientRequest::Job(latest)).state == JobState::Succeeded {
            let next = cluster.submission(large.clone());
            if cluster.request(ClientRequest::Submit(next.clone())) == ClientReply::Done {
                latest = next.id;
            }
        }
    }
    assert_ne!(latest, first, "large plans are accepted again");
    cluster.report(ClientRequest::Job(submission.id))
}

#[test]
fn a_job_that_has_waited_for_memory_keeps_it_until_it_ends() {
    assert_eq!(run_beside_large_plans(ByteCount(200 << 10)).state, JobState::Succeeded);
    assert!(run_beside_large_plans(ByteCount(0)).error.unwrap().message.contains("too large"));
}

#[test]
fn a_job_waits_for_the_memory_that_the_finished_tasks_of_another_take() {
    let mut cluster = TestCluster::new(1);
    let many = cluster.submit(plan(5000, 1, None));
    cluster.run_until(60 * SECOND, |cluster| cluster.started.len() > 3000);
    let submission = cluster.submission(plan(4, 10, None));
    cluster.tolerated_plans.insert(submission.id, ByteCount(200 << 10));
    assert_eq!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
    cluster.finish(submission.id);
    cluster.finish(many);
}

/// The tasks get the memory of these plans back when the jobs end. One worker knows its snapshot only from its disk.
#[test]
fn the_log_does_not_keep_the_plans_of_jobs_that_have_ended() {
    const PLAN_BYTES: usize = 100 << 10;
    let mut cluster = TestCluster::new(3);
    let large = JobPlan { physical_plan: vec![0; PLAN_BYTES].into(), ..plan(1, 100_000, None) };
    let jobs = Vec::from_iter((0..16).map(|_| cluster.submit(large.clone())));
    cluster.restart(cluster.follower());
    cluster.run_for(5 * SECOND);
    cluster.wait_until_up(3);
    let log_sizes =
        |cluster: &TestCluster| Vec::from_iter(cluster.machines.iter().map(|it| it.disk.log_bytes));
    assert!(log_sizes(&cluster).iter().all(|&bytes| bytes > jobs.len() * PLAN_BYTES));
    jobs.into_iter().for_each(|job| _ = cluster.request(ClientRequest::Cancel(job)));
    cluster.run_for(SECOND);
    let sizes = log_sizes(&cluster);
    assert!(sizes.iter().all(|&bytes| bytes < 3 * PLAN_BYTES), "{sizes:?}");
}

#[test]
fn tasks_leave_room_for_the_records_of_finished_tasks() {
    let mut cluster = TestCluster::new(1);
    let job = cluster.submit(plan(5000, 1, None));
    cluster.finish(job);
    let idle = WorkerBudget::new(ByteCount::mib(64), 1);
    assert!(idle.reserve_for_plans(cluster.reserved_for_plans).task + ByteCount::mib(3) <= idle.task);
}

#[test]
fn tasks_leave_room_for_the_replicas_that_their_worker_holds() {
    let mut cluster = TestCluster::new(3);
    let task_memory = |cluster: &mut TestCluster| {
        let job = cluster.submit(plan(1, 10, None));
        cluster.finish(job);
        WorkerBudget::new(ByteCount::mib(64), 1).reserve_for_plans(cluster.reserved_for_plans).task
    };
    let idle = task_memory(&mut cluster);
    (0..8).for_each(|table| _ = cluster.put(&table.to_string(), 4096));
    assert!(task_memory(&mut cluster) + ByteCount::mib(4) <= idle);
}

/// A nightly insert on 800 workers adds thousands of files, and the catalog's budget allows 1.5 million. Long before
/// that, the reply that opens the table would be larger than any client accepts.
#[test]
fn inserts_never_make_a_table_too_long_to_open() {
    let mut cluster = TestCluster::new(3);
    for index in 0..3 {
        cluster.machines[index].disk.memory = Some(ByteCount::mib(16 << 10));
        cluster.restart(index);
        cluster.run_for(5 * SECOND);
        cluster.wait_until_up(3);
    }
    cluster.put("totals", 1);
    let mode = SaveMode::Append { version: cluster.open("totals").unwrap().0.0 };
    for night in 1..=70 {
        let (id, manifest) = cluster.upload(4096);
        let insert = ClientRequest::Publish {
            id,
            name: Some("totals".into()),
            manifest,
            mode,
            scope: Default::default(),
        };
        if cluster.request(insert) != ClientReply::Done {
            break;
        }
        let open = ClientRequest::Open { what: ReadTarget::Table("totals".into()), reader: READER };
        let bytes = encode_oldest(&cluster.request(open)).len();
        assert!(bytes <= MAX_MESSAGE_BYTES, "after {night} inserts, opening the table takes {bytes} bytes");
    }

    // A job's insert is refused too, and the table can still be replaced.
    let files = cluster.open("totals").unwrap().1.files.len();
    let mut insert = plan(4096, 1, Some("totals"));
    insert.exchanges[0].ranges = 4096;
    insert.destination.mode = mode;
    let job = cluster.submit(insert);
    cluster.run_until(200 * SECOND, |cluster| cluster.report(ClientRequest::Watch(job)).state.has_ended());
    assert!(cluster.report(ClientRequest::Job(job)).error.unwrap().message.contains("too many files"));
    assert_eq!(cluster.open("totals").unwrap().1.files.len(), files);
    cluster.put("totals", 1);
}

#[test]
fn only_an_upload_that_is_remembered_as_unpublished_counts_as_given_up() {
    let mut cluster = TestCluster::new(3);
    let (id, manifest) = cluster.upload(1);
    cluster.request(ClientRequest::Abandon(id));
    let is_given_up = |id| match cluster.publish(id, "scans", manifest.clone()) {
        ClientReply::Refused(refusal) => refusal.cause == Cause::UploadGivenUp,
        reply => panic!("{reply:?}"),
    };
    assert_eq!([id, JobId(1)].map(is_given_up), [true, false]);
}

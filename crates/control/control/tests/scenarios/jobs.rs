//! Tests of jobs: fair sharing, admission, and what survives the loss of workers and leaders.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_control::protocol::{ClientReply, ClientRequest, ReadTarget};
use tidewater_control::{ControlEvent, WorkerResources};
use tidewater_types::{ByteCount, FailureKind, JobId, JobState, StageId};

use crate::client::{READER, plan};
use crate::cluster::{FREE_DISK, MS, SECOND, TestCluster};

pub fn maps_started(cluster: &TestCluster, job: JobId) -> usize {
    cluster.started.iter().filter(|task| (task.job, task.stage) == (job, StageId(0))).count()
}

fn has_no_runs(cluster: &mut TestCluster) -> bool {
    cluster.machines.iter().all(|machine| machine.runs.is_empty())
}

#[test]
fn a_small_job_waits_for_no_tick() {
    let mut cluster = TestCluster::new(5);
    let start = cluster.now;
    let job = cluster.submit(plan(1, 1, None));
    assert_eq!(cluster.report(ClientRequest::Watch(job)).state, JobState::Succeeded);
    assert!(cluster.now - start < 30 * MS, "{:?}", cluster.now - start);
}

#[test]
fn a_small_job_waits_for_a_task_of_a_large_one_and_not_for_its_end() {
    let mut cluster = TestCluster::new(3);
    let large = cluster.submit(plan(300, 200, None));
    cluster.run_for(2 * SECOND);
    let small = cluster.submit(plan(1, 1, None));
    assert!(cluster.finish(small).seconds < 0.8);
    assert!(cluster.report(ClientRequest::Job(large)).progress < 0.5);
}

#[test]
fn a_small_job_preempts_a_long_task_and_the_large_job_still_ends() {
    let mut cluster = TestCluster::new(6);
    cluster.cancels_at_once = true;
    let large = cluster.submit(plan(30, 5000, None));
    cluster.run_for(SECOND);
    for _ in 0..20 {
        let small = cluster.submit(plan(1, 1, None));
        let report = cluster.finish(small);
        assert!(report.seconds < 1.0, "{}", report.seconds);
        cluster.run_for(200 * MS);
    }
    assert_eq!(cluster.finish(large).state, JobState::Succeeded);
}

#[test]
fn a_small_job_gets_a_slot_among_more_long_jobs_than_there_are_slots() {
    let mut cluster = TestCluster::new(3);
    cluster.cancels_at_once = true;
    let long = [(); 6].map(|()| cluster.submit(plan(2, 10_000, None)));
    cluster.run_for(25 * SECOND);
    for _ in 0..3 {
        let small = cluster.submit(plan(1, 1, None));
        let seconds = cluster.finish(small).seconds;
        assert!(seconds < 1.5, "{seconds}");
    }
    cluster.run_for(200 * SECOND);
    long.into_iter().for_each(|job| _ = cluster.finish(job));
}

/// The large job takes 3 s alone, so with a thirteenth of the slots it would take 39 s.
#[test]
fn a_large_job_gets_its_share_beside_more_small_jobs_than_there_are_slots() {
    let mut cluster = TestCluster::new(3);
    cluster.cancels_at_once = true;
    let large = cluster.submit(plan(90, 100, None));
    let start = cluster.now;
    let mut small = [(); 12].map(|()| cluster.submit(plan(3, 20, None)));
    while !cluster.report(ClientRequest::Job(large)).state.has_ended() {
        assert!(cluster.now - start < 39 * SECOND);
        cluster.run_for(10 * MS);
        for job in &mut small {
            let report = cluster.report(ClientRequest::Job(*job));
            assert!(report.seconds < 2.0);
            if report.state.has_ended() {
                *job = cluster.submit(plan(3, 20, None));
            }
        }
    }
    assert_eq!(cluster.finish(large).state, JobState::Succeeded);
}

#[test]
fn fifty_clients_that_never_pause_neither_starve_a_large_job_nor_are_starved() {
    for (splits, task_ms) in [(240, 100), (36, 2000)] {
        let mut cluster = TestCluster::new(6);
        cluster.cancels_at_once = true;
        let large = cluster.submit(plan(splits, task_ms, None));
        let alone = cluster.finish(large).seconds;
        let mut small = [(); 50].map(|()| cluster.submit(plan(1, 50, None)));
        let large = cluster.submit(plan(splits, task_ms, None));
        loop {
            let report = cluster.report(ClientRequest::Job(large));
            assert!(report.seconds < 4.0 * alone, "{:.0}% done", 100.0 * report.progress);
            if report.state.has_ended() {
                break;
            }
            for job in &mut small {
                let report = cluster.report(ClientRequest::Job(*job));
                assert!(report.seconds < 6.0);
                if report.state.has_ended() {
                    assert_eq!(report.state, JobState::Succeeded);
                    *job = cluster.submit(plan(1, 50, None));
                }
            }
        }
        cluster.finish(large);
    }
}

#[test]
fn a_large_job_takes_its_share_from_a_job_of_long_tasks_and_no_more() {
    let mut cluster = TestCluster::new(6);
    cluster.cancels_at_once = true;
    let first = cluster.submit(plan(6, 60_000, None));
    cluster.run_for(20 * SECOND);
    // It has 60 s of tasks, and a third or more of the weight.
    let second = cluster.submit(plan(200, 300, None));
    assert!(cluster.finish(second).seconds < 35.0);
    assert!(maps_started(&cluster, first) <= 6 + 3);
}

#[test]
fn a_job_that_has_run_for_long_preempts_only_tasks_that_do_not_end_soon() {
    // The first job takes 60 s alone.
    for (task_ms, max_seconds) in [(4000, 65.0), (600_000, 62.0)] {
        let mut cluster = TestCluster::new(12);
        cluster.cancels_at_once = true;
        let first = cluster.submit(plan(121, 5000, None));
        // The second job takes the slots that the map's last wave leaves free, and the next stage needs them back.
        cluster.run_until(60 * SECOND, |cluster| maps_started(cluster, first) == 121);
        let second = cluster.submit(plan(60, task_ms, None));
        let seconds = cluster.finish(first).seconds;
        assert!(seconds < max_seconds, "{seconds} s beside tasks of {task_ms} ms");
        if task_ms == 4000 {
            cluster.finish(second);
            assert_eq!(maps_started(&cluster, second), 60);
        }
    }
}

#[test]
fn small_jobs_beside_a_large_one_end_within_two_seconds_when_a_worker_is_lost() {
    for (loss_at_ms, task_ms) in [(1000, 300), (3000, 300), (2000, 3000), (7000, 3000)] {
        let mut cluster = TestCluster::new(8);
        cluster.cancels_at_once = true;
        let mut rollup = plan(16, task_ms, None);
        rollup.exchanges[0].ranges = 80;
        let large = cluster.submit(rollup);
        let victim = cluster.follower();
        let mut small = Vec::new();
        for at_ms in (0..loss_at_ms + 5000).step_by(100) {
            if at_ms == loss_at_ms {
                cluster.crash(victim);
            }
            small.push(cluster.submit(plan(1, 5, None)));
            cluster.run_for(100 * MS);
        }
        for job in small {
            let report = cluster.finish(job);
            assert!(report.seconds < 2.0, "{} s, with a loss at {loss_at_ms} ms", report.seconds);
        }
        assert_eq!(cluster.finish(large).state, JobState::Succeeded);
    }
}

#[test]
fn a_new_leader_keeps_the_sealed_work_and_does_not_wait_for_the_dead() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(100, 100, Some("totals")));
    cluster.run_for(SECOND);
    cluster.crash(cluster.leader().unwrap());
    cluster.run_until(10 * SECOND, |cluster| cluster.leader().is_some());
    let before = cluster.started.len();
    cluster.run_until(SECOND / 2, |cluster| cluster.started.len() > before);
    assert!(cluster.finish(job).seconds > 3.0, "its time is counted from its acceptance");
    assert!(maps_started(&cluster, job) <= 115, "{}", maps_started(&cluster, job));
}

#[test]
fn a_new_leader_keeps_the_files_of_the_result_whichever_holder_reports_first() {
    let mut cluster = TestCluster::new(12);
    let mut wide = plan(1, 100, Some("totals"));
    wide.exchanges[0].ranges = 600;
    let job = cluster.submit(wide);
    cluster.run_for(4 * SECOND);
    cluster.crash(cluster.leader().unwrap());
    cluster.finish(job);
    let reduces = cluster.started.len() - maps_started(&cluster, job);
    // Only what the leader itself wrote, and what was under way, is done again.
    assert!(reduces <= 600 + 40 + 3 * 12, "{reduces}");
}

/// A job's time bound is measured by its age.
#[test]
fn a_job_keeps_ageing_through_restarts_of_every_worker() {
    let mut cluster = TestCluster::new(3);
    let job = cluster.submit(plan(3, 1_000_000, None));
    for _ in 0..10 {
        cluster.run_for(10 * SECOND);
        (0..3).for_each(|index| cluster.restart(index));
    }
    cluster.run_for(2 * SECOND);
    let seconds = cluster.report(ClientRequest::Job(job)).seconds;
    assert!((50.0..=103.0).contains(&seconds), "{seconds}");
}

/// A new leader must not take a job that has been running for an hour for one that has been queued for an hour.
#[test]
fn a_job_of_over_an_hour_survives_a_restart_of_every_worker() {
    for minutes in [55, 63] {
        let mut cluster = TestCluster::new(3);
        let job = cluster.submit(plan(20_000, 1000, None));
        cluster.run_for(minutes * 60 * SECOND);
        assert_eq!(cluster.report(ClientRequest::Job(job)).state, JobState::Running);
        (0..3).for_each(|index| cluster.restart(index));
        cluster.run_for(10 * SECOND);
        let report = cluster.report(ClientRequest::Job(job));
        assert_eq!(report.state, JobState::Running, "after {minutes} minutes: {:?}", report.error);
    }
}

#[test]
fn a_job_of_over_an_hour_may_queue_again_and_one_that_never_started_may_not() {
    let mut cluster = TestCluster::new(3);
    // The second job fits only once the first has written some of its data, and the third never does.
    let mut submit = |disk_mib| {
        let mut plan = plan(20_000, 1000, None);
        plan.peak_disk = ByteCount::mib(disk_mib);
        cluster.submit(plan)
    };
    let [first, second, third] = [2000, 1010, 2990].map(&mut submit);
    cluster.run_for(59 * 60 * SECOND);
    let state = |cluster: &mut TestCluster, job| cluster.report(ClientRequest::Job(job)).state;
    let states = |cluster: &mut TestCluster| [first, second, third].map(|job| state(cluster, job));
    assert_eq!(states(&mut cluster), [JobState::Running, JobState::Running, JobState::Queued]);
    cluster.run_for(4 * 60 * SECOND);
    assert_eq!(state(&mut cluster, third), JobState::Failed);
    (0..3).for_each(|index| cluster.restart(index));
    cluster.run_for(10 * SECOND);
    assert_eq!(states(&mut cluster), [JobState::Running, JobState::Queued, JobState::Failed]);
}

#[test]
fn a_new_leader_reports_earlier_losses_and_the_progress_so_far() {
    let mut cluster = TestCluster::new(7);
    let long_dead = cluster.follower();
    cluster.crash(long_dead);
    cluster.run_for(5 * SECOND);
    let job = cluster.submit(plan(1000, 100, None));
    cluster.run_for(2 * SECOND);
    let victims = [(long_dead + 1) % 7, cluster.leader().unwrap()];
    cluster.crash(victims[0]);
    cluster.run_for(8 * SECOND);
    let before = cluster.report(ClientRequest::Job(job));
    assert!(before.redone.input_bytes > ByteCount(0));

    cluster.crash(victims[1]);
    let ClientReply::Jobs(listed) = cluster.request(ClientRequest::Jobs) else { panic!() };
    assert!(listed[0].state == JobState::Running && listed[0].progress > before.progress / 2.0, "{listed:?}");
    let after = cluster.finish(job).redone;
    assert_eq!(after.lost_workers, victims.map(|index| cluster.id(index).to_string()));
    assert!(after.input_bytes >= before.redone.input_bytes);
}

#[test]
fn input_that_a_lost_leader_had_mapped_counts_as_read_again() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(200, 100, None));
    cluster.run_for(2050 * MS);
    cluster.crash(cluster.leader().unwrap());
    let reported = cluster.finish(job).redone.input_bytes.0 >> 20;
    let again = maps_started(&cluster, job) as u64 - 200;
    // A task that waited for a slot counts too, though it never began.
    assert!(again >= 20 && (again..=again + 5).contains(&reported), "{reported} MiB of {again}");
}

#[test]
fn lost_late_and_repeated_messages_run_nothing_twice_under_one_name() {
    let mut cluster = TestCluster::new(5);
    cluster.network_fault_period = Some(7);
    let job = cluster.submit(plan(60, 20, None));
    assert_eq!(cluster.finish(job).coverage.unwrap().kept_rows, 60);
    let mut attempts: Vec<_> = cluster.started.iter().map(|task| task.attempt).collect();
    attempts.sort();
    assert!(attempts.windows(2).all(|pair| pair[0] != pair[1]));
    cluster.run_until(5 * SECOND, has_no_runs);
}

#[test]
fn a_worker_that_restarts_before_it_is_missed_has_lost_its_runs() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(100, 100, None));
    cluster.run_for(SECOND);
    cluster.restart(cluster.follower());
    cluster.finish(job);
    assert!(maps_started(&cluster, job) > 100);
}

#[test]
fn a_worker_that_is_paused_through_a_job_cleans_up_when_it_resumes() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(100, 100, None));
    cluster.run_for(SECOND);
    let sleeper = cluster.follower();
    cluster.machines[sleeper].is_paused = true;
    cluster.finish(job);
    cluster.machines[sleeper].is_paused = false;
    cluster.run_until(2 * SECOND, has_no_runs);
}

#[test]
fn a_worker_whose_runs_leave_no_room_for_its_log_gives_them_up() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(100, 100, None));
    cluster.run_for(SECOND);
    let index = cluster.follower();
    cluster.machines[index].is_full = true;
    cluster.finish(job);
    cluster.run_until(10 * SECOND, has_no_runs);
    cluster.wait_until_up(5);
}

#[test]
fn the_same_id_runs_once_before_and_after_its_end_and_under_any_leader() {
    let mut cluster = TestCluster::new(3);
    let submission = cluster.submission(plan(4, 50, Some("totals")));
    let leader = cluster.leader().unwrap();
    let call_ids = [(); 2].map(|()| cluster.send_request(leader, ClientRequest::Submit(submission.clone())));
    assert_eq!(call_ids.map(|call_id| cluster.reply(call_id)), [ClientReply::Done, ClientReply::Done]);
    let report = cluster.finish(submission.id);
    let published = cluster.open("totals").unwrap().0;
    cluster.restart(leader);
    assert_eq!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
    assert_eq!(cluster.finish(submission.id), report);
    assert_eq!((maps_started(&cluster, submission.id), cluster.open("totals").unwrap().0), (4, published));
}

#[test]
fn a_forgotten_job_is_not_run_again_by_a_late_retry_and_a_named_one_is_not_forgotten() {
    let mut cluster = TestCluster::new(1);
    let unnamed = cluster.submission(plan(1, 1, None));
    let mut named = cluster.submission(plan(1, 1, None));
    named.fingerprint = Some(Default::default());
    for submission in [&unnamed, &named] {
        cluster.request(ClientRequest::Submit(submission.clone()));
        cluster.finish(submission.id);
    }
    for _ in 0..4096 {
        let drop = cluster.drop_request("nothing");
        cluster.request(drop);
    }
    assert!(matches!(cluster.request(ClientRequest::Submit(unnamed)), ClientReply::Refused(_)));
    assert_eq!(cluster.request(ClientRequest::Submit(named)), ClientReply::Done);
    cluster.run_for(SECOND);
    assert_eq!(cluster.started.len(), 4);
}

#[test]
fn a_cancelled_job_publishes_nothing_and_leaves_nothing() {
    let mut cluster = TestCluster::new(3);
    let job = cluster.submit(plan(4, 100, Some("totals")));
    cluster.run_until(SECOND, |cluster| cluster.files() > 0);
    assert_eq!(cluster.report(ClientRequest::Cancel(job)).error.unwrap().kind, FailureKind::Cancelled);
    cluster.run_until(2 * SECOND, |cluster| has_no_runs(cluster) && cluster.files() == 0);
    assert_eq!(cluster.open("totals"), None);
}

#[test]
fn jobs_are_refused_or_queued_when_disk_is_short() {
    let mut cluster = TestCluster::new(3);
    let needing = |disks: u64| tidewater_types::JobPlan {
        peak_disk: ByteCount(FREE_DISK.0 * disks),
        ..plan(30, 100, None)
    };
    let too_large = cluster.submission(needing(4));
    let ClientReply::Refused(failure) = cluster.request(ClientRequest::Submit(too_large.clone())) else {
        panic!()
    };
    assert_eq!(failure.kind, FailureKind::Refused);
    assert_eq!(cluster.request(ClientRequest::Job(too_large.id)), ClientReply::NotFound);

    let [first, second] = [(); 2].map(|()| cluster.submit(needing(2)));
    let small = cluster.submit(plan(1, 1, None));
    cluster.finish(small);
    assert_eq!(cluster.report(ClientRequest::Job(second)).state, JobState::Queued);
    cluster.finish(first);
    cluster.finish(second);
}

#[test]
fn a_tiny_job_does_not_wait_for_the_disk_that_a_large_one_expects_to_need() {
    let mut cluster = TestCluster::new(3);
    let peak_disk = ByteCount(3 * FREE_DISK.0);
    let large = cluster.submit(tidewater_types::JobPlan { peak_disk, ..plan(3000, 1000, None) });
    // Something else takes half of the disks.
    for index in 0..3 {
        let free_disk = ByteCount(FREE_DISK.0 / 2);
        let resources = WorkerResources { device: index as u64, free_disk, ..WorkerResources::default() };
        cluster.inject(index, ControlEvent::Resources(resources));
    }
    cluster.run_for(SECOND);
    let tiny = cluster.submit(plan(1, 1, None));
    assert!(cluster.finish(tiny).seconds < 5.0);
    assert_eq!(cluster.report(ClientRequest::Job(large)).state, JobState::Running);
}

#[test]
fn a_job_is_not_refused_for_the_runs_of_one_that_has_just_ended() {
    let mut cluster = TestCluster::new(3);
    let large = || tidewater_types::JobPlan { peak_disk: FREE_DISK + FREE_DISK, ..plan(30, 100, None) };
    let first = cluster.submit(large());
    for index in 0..3 {
        let free_disk = ByteCount(FREE_DISK.0 / 2);
        cluster.inject(
            index,
            ControlEvent::Resources(WorkerResources {
                device: index as u64,
                free_disk,
                ..WorkerResources::default()
            }),
        );
    }
    cluster.finish(first);
    let second = cluster.submit(large());
    cluster.finish(second);
}

#[test]
fn a_disk_that_workers_share_is_counted_once() {
    let mut cluster = TestCluster::new(3);
    (0..3).for_each(|index| {
        cluster.inject(
            index,
            ControlEvent::Resources(WorkerResources { free_disk: FREE_DISK, ..WorkerResources::default() }),
        )
    });
    cluster.run_for(SECOND);
    let mut submission = cluster.submission(plan(1, 1, None));
    submission.plan.peak_disk = FREE_DISK + FREE_DISK;
    assert!(matches!(cluster.request(ClientRequest::Submit(submission)), ClientReply::Refused(_)));
}

/// The two machines report the same id, as clones of one virtual machine do, and still count separately.
#[test]
fn a_disk_that_containers_with_different_addresses_share_is_counted_once() {
    let mut cluster = TestCluster::with_containers(6, Some(3));
    let resources = WorkerResources { free_disk: FREE_DISK, ..WorkerResources::default() };
    (0..6).for_each(|index| cluster.inject(index, ControlEvent::Resources(resources)));
    cluster.run_for(SECOND);
    let mut submission = cluster.submission(plan(1, 1, None));
    submission.plan.peak_disk = FREE_DISK + FREE_DISK + ByteCount(1);
    assert!(matches!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Refused(_)));
    submission.plan.peak_disk = FREE_DISK + FREE_DISK;
    assert_eq!(cluster.request(ClientRequest::Submit(submission)), ClientReply::Done);
}

#[test]
fn an_unnamed_result_stays_until_it_is_released_or_expires() {
    let mut cluster = TestCluster::new(3);
    let [released, forgotten] = [(); 2].map(|()| cluster.submit(plan(1, 1, None)));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.files(), 6);
    cluster.request(ClientRequest::Release(released));
    cluster.run_until(5 * SECOND, |cluster| cluster.files() == 3);
    cluster.run_until(600 * SECOND, |cluster| cluster.files() == 0);
    assert_eq!(
        cluster.request(ClientRequest::Open { what: ReadTarget::Result(forgotten), reader: READER }),
        ClientReply::NotFound
    );
}

#[test]
fn a_job_names_its_table_and_every_worker_finds_the_files() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 2000);
    let (version, _) = cluster.open("scans").unwrap();
    let mut submission = cluster.submission(plan(1, 1, None));
    (submission.reads, submission.plan.inputs[0].files) = (vec![Some(version)], Default::default());
    cluster.run_for(SECOND);
    let before = cluster.bytes_sent;
    assert_eq!(cluster.request(ClientRequest::Submit(submission.clone())), ClientReply::Done);
    assert!(cluster.bytes_sent - before < 2000, "{} bytes", cluster.bytes_sent - before);
    cluster.crash(cluster.leader().unwrap());
    assert_eq!(cluster.finish(submission.id).input.bytes, ByteCount(2000 * 100));
}

#[test]
fn a_long_list_of_workers_is_reported_but_not_replicated() {
    let mut cluster = TestCluster::new(70);
    let mut wide = plan(70, 10, None);
    wide.exchanges[0].ranges = 70;
    let job = cluster.submit(wide);
    let report = cluster.finish(job);
    assert_eq!(report.workers.len(), 69, "all but the leader, which rests");
    cluster.crash(cluster.leader().unwrap());
    let later = cluster.report(ClientRequest::Job(job));
    assert_eq!((later.workers.len(), later.coverage, later.shuffle), (0, report.coverage, report.shuffle));
}

#[test]
fn a_silent_workers_work_is_redone_before_it_is_declared_dead() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(20, 100, Some("totals")));
    cluster.run_for(250 * MS);
    let index = cluster.follower();
    cluster.crash(index);
    let report = cluster.finish(job);
    assert_eq!(report.redone.lost_workers, [cluster.id(index).to_string()]);
    assert_eq!((report.output.copies, cluster.deaths.len()), (3, 0));
}

#[test]
fn a_suspect_that_wakes_keeps_its_runs() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(300, 100, None));
    cluster.run_for(4 * SECOND);
    let index = cluster.follower();
    cluster.machines[index].is_paused = true;
    cluster.run_for(1200 * MS);
    let redone = cluster.report(ClientRequest::Job(job)).redone;
    assert!(redone.tasks > 0 && redone.lost_workers.is_empty(), "{redone:?}");
    cluster.machines[index].is_paused = false;
    let redone = cluster.finish(job).redone;
    assert!(redone.lost_workers.is_empty() && redone.tasks < 20, "it held about 40 runs: {redone:?}");
}

#[test]
fn a_worker_that_falls_silent_twice_on_a_long_night_keeps_its_runs() {
    let mut cluster = TestCluster::new(5);
    let job = cluster.submit(plan(4500, 100, None));
    let index = cluster.follower();
    for calm in [5, 70] {
        cluster.run_for(calm * SECOND);
        cluster.machines[index].is_paused = true;
        cluster.run_for(3500 * MS);
        cluster.machines[index].is_paused = false;
    }
    let report = cluster.finish(job);
    assert_eq!(report.excluded_workers.len(), 1);
    assert!(report.redone.tasks < 200, "it held about 700 runs: {:?}", report.redone);
}

#[test]
fn a_long_list_of_files_is_published_whole_whoever_dies_while_it_is_sent() {
    const FILES: usize = 9000;
    for (delay, lose_the_leader) in (0..12).flat_map(|ms| [(ms * MS, false), (ms * MS, true)]) {
        let mut cluster = TestCluster::new(5);
        let mut wide = plan(1, 1, Some("totals"));
        wide.exchanges[0].ranges = FILES as u32;
        let job = cluster.submit(wide);
        cluster.run_until(60 * SECOND, |cluster| cluster.started.len() > FILES);
        cluster.run_for(delay);
        cluster.crash(if lose_the_leader { cluster.leader().unwrap() } else { cluster.follower() });
        assert_eq!(cluster.finish(job).output.rows, FILES as u64);
        let files = cluster.open("totals").unwrap().1.files;
        assert_eq!(files.iter().map(|file| file.id).collect::<BTreeSet<_>>().len(), FILES);
        assert!(files.len() == FILES && files.iter().all(|file| cluster.replicas(file.id) >= 2));
    }
}

#[test]
fn a_job_is_not_refused_for_disk_that_has_just_been_freed() {
    let mut cluster = TestCluster::new(3);
    let measure = |cluster: &mut TestCluster, free_disk| {
        (0..3).for_each(|index| {
            cluster.inject(
                index,
                ControlEvent::Resources(WorkerResources { free_disk, ..WorkerResources::default() }),
            )
        });
    };
    measure(&mut cluster, ByteCount(0));
    cluster.run_for(SECOND);
    measure(&mut cluster, FREE_DISK);
    let job = cluster.submit(plan(1, 1, None));
    cluster.finish(job);
}

#[test]
fn a_job_whose_report_is_forgotten_still_says_what_it_saved() {
    let mut cluster = TestCluster::new(3);
    let job = cluster.submit(plan(1, 1, Some("totals")));
    let first = cluster.finish(job);
    for _ in 0..256 {
        let later = cluster.submit(plan(1, 1, Some("other")));
        cluster.finish(later);
    }
    let late = cluster.report(ClientRequest::Job(job));
    assert!(late.forgotten && !first.forgotten && first.output.copies == 3);
    assert_eq!((late.state, late.output), (first.state, first.output));
}

#[test]
fn every_store_learns_which_open_jobs_save_no_table() {
    let mut cluster = TestCluster::new(3);
    let query = cluster.submit(plan(30, 500, None));
    cluster.submit(plan(100, 500, Some("saved")));
    let restarted = cluster.follower();
    cluster.restart(restarted);
    cluster.wait_until_up(3);
    assert!(cluster.machines.iter().all(|machine| machine.queries == [query].into()));
    cluster.finish(query);
    cluster.run_for(SECOND);
    assert!(cluster.machines.iter().all(|machine| machine.queries.is_empty()));
}

#[test]
fn a_job_that_waited_an_hour_behind_others_does_not_blame_the_disks() {
    let mut cluster = TestCluster::new(3);
    let long =
        || tidewater_types::JobPlan { peak_disk: ByteCount(0), work_factor: 100, ..plan(600, 60_000, None) };
    let jobs = [(); 33].map(|()| cluster.submit(long()));
    cluster.run_for(3610 * SECOND);
    let message = cluster.report(ClientRequest::Job(jobs[32])).error.unwrap().message;
    assert!(message.contains("behind 32 others") && !message.contains("disk"), "{message}");
}

/// Each job takes 300 s alone, which is a third of its bound.
#[test]
fn jobs_do_not_fail_at_their_bounds_for_sharing_the_slots() {
    let mut cluster = TestCluster::new(1);
    let jobs = [(); 4].map(|()| cluster.submit(plan(56, 5000, None)));
    cluster.run_for(1100 * SECOND);
    jobs.into_iter().for_each(|job| _ = cluster.finish(job));
}

#[test]
fn jobs_that_share_the_slots_still_end_within_twice_their_bounds_and_an_hour() {
    let mut cluster = TestCluster::new(1);
    let jobs = [(); 8].map(|()| cluster.submit(plan(20, 50_000, None)));
    cluster.run_for((2 * 920 + 3600 + 1) * SECOND);
    for job in jobs {
        let message = cluster.report(ClientRequest::Job(job)).error.unwrap().message;
        assert!(message.ends_with("s for other jobs"), "{message}");
    }
}

#[test]
fn a_job_ends_while_the_workers_restart_in_turn() {
    check_job_ends_with_a_restart_every(1500, TestCluster::restart);
}

#[test]
fn a_job_ends_while_the_whole_fleet_restarts_sooner_than_it_would_end() {
    check_job_ends_with_a_restart_every(400, TestCluster::restart);
}

#[test]
fn a_job_ends_while_the_whole_fleet_restarts_and_keeps_its_runs() {
    check_job_ends_with_a_restart_every(400, TestCluster::restart_with_runs);
}

#[test]
fn a_restart_costs_only_the_running_attempt_and_leaves_no_runs_behind() {
    let mut cluster = TestCluster::new(3);
    let job = cluster.submit(plan(60, 500, None));
    let follower = cluster.follower();
    cluster.run_until(20 * SECOND, |cluster| cluster.machines[follower].runs.len() == 10);
    cluster.restart_with_runs(follower);
    assert!(cluster.finish(job).redone.tasks <= 4);

    let job = cluster.submit(plan(60, 500, None));
    cluster.run_for(3 * SECOND);
    cluster.machines[follower].is_paused = true;
    cluster.finish(job);
    cluster.restart_with_runs(follower);
    assert!(!cluster.machines[follower].runs.is_empty());
    cluster.run_until(10 * SECOND, |cluster| cluster.machines[follower].runs.is_empty());
}

/// Every holder of the first files restarts during the last stage.
#[test]
fn files_of_the_result_are_not_computed_again_while_their_holders_restart_in_turn() {
    let mut cluster = TestCluster::new(7);
    let leader = cluster.leader().unwrap();
    let mut plan = plan(7, 1000, Some("saved"));
    plan.exchanges[0].ranges = 140;
    let job = cluster.submit(plan);
    for worker in (0..7).filter(|&worker| worker != leader) {
        cluster.run_for(3 * SECOND);
        cluster.restart_with_runs(worker);
    }
    let redone = cluster.finish(job).stages[1].redone;
    assert!(redone <= 24, "{redone}");
}

/// The distributed audit allows a call 150 s.
fn check_job_ends_with_a_restart_every(gap_ms: u32, restart: fn(&mut TestCluster, usize)) {
    let mut cluster = TestCluster::new(56);
    let leader = cluster.leader().unwrap();
    let mut plan = plan(56, 3000, None);
    plan.exchanges[0].ranges = 56;
    plan.exchanges = vec![plan.exchanges[0].clone(); 4];
    plan.stages = tidewater_types::StagePlan::chain(1, 4);
    let quiet = cluster.submit(plan.clone());
    assert!(cluster.finish(quiet).seconds < 35.0);
    let job = cluster.submit(plan);
    for worker in (0..56).filter(|&worker| worker != leader).cycle().take(150_000 / gap_ms as usize) {
        cluster.run_for(gap_ms * MS);
        restart(&mut cluster, worker);
    }
    let state = cluster.report(ClientRequest::Job(job)).state;
    assert_ne!(state, JobState::Failed);
    assert_eq!(state, JobState::Succeeded, "the job has stalled");
}

/// The followers can commit the worker's new record, and the worker can apply it, before the leader has written it.
#[test]
fn a_worker_that_returns_with_less_memory_ends_no_job_while_the_leaders_disk_is_slow() {
    for (write_ms, down_ms, task_ms) in
        [(0, 5000, 50), (400, 5000, 50), (400, 5000, 1000), (400, 0, 50), (900, 5000, 50), (900, 0, 1000)]
    {
        let case = format!("writes of {write_ms} ms, down for {down_ms} ms, tasks of {task_ms} ms");
        let mut cluster = TestCluster::new(5);
        cluster.needed_memory = ByteCount::mib(64);
        let job = cluster.submit(plan(60_000 / u64::from(task_ms), task_ms, None));
        cluster.run_for(SECOND);
        let (leader, small) = (cluster.leader().unwrap(), cluster.follower());
        cluster.crash(small);
        cluster.run_for(down_ms * MS);
        cluster.machines[leader].write_delay = write_ms * MS;
        cluster.machines[small].disk.memory = Some(ByteCount::mib(48));
        cluster.machines[small].disk.is_log_current = true;
        cluster.restart(small);
        let report = cluster.finish(job);
        assert!(report.excluded_workers.iter().any(|it| it.id == cluster.id(small).to_string()), "{case}");
        assert_eq!(cluster.leader(), Some(leader), "{case}");
    }
}

#[test]
fn a_running_job_saves_no_file_in_one_failure_domain_after_a_worker_has_moved() {
    let mut cases_in_one_domain = Vec::new();
    for (write_ms, down_ms) in [(0, 0), (0, 5000), (400, 0), (400, 5000), (900, 5000)] {
        let mut cluster = TestCluster::new(3);
        let mut saving = plan(60, 1000, Some("scans"));
        (saving.destination.replicas, saving.exchanges[0].ranges) = (2, 24);
        let job = cluster.submit(saving);
        cluster.run_for(SECOND);
        let (leader, moved) = (cluster.leader().unwrap(), cluster.follower());
        cluster.crash(moved);
        cluster.run_for(down_ms * MS);
        cluster.machines[leader].write_delay = write_ms * MS;
        cluster.machines[moved].disk.failure_domain = Some(format!("machine {leader}"));
        cluster.machines[moved].disk.is_log_current = true;
        cluster.restart(moved);
        cluster.finish(job);
        let (_, table) = cluster.open("scans").unwrap();
        let together = [cluster.id(leader), cluster.id(moved)];
        assert!(table.files.iter().any(|file| file.holders.contains(&together[1])));
        if table.files.iter().any(|file| file.holders.iter().all(|id| together.contains(id))) {
            cases_in_one_domain.push((write_ms, down_ms));
        }
    }
    assert_eq!(cases_in_one_domain, []);
}

/// Workers are silent until their new records are applied, which must happen even if they are needed for a majority.
#[test]
fn workers_with_new_records_return_through_a_change_of_leader_and_with_a_bare_majority() {
    for case in 0..96u32 {
        let [moves, is_bare, loses_leader] = [0, 1, 2].map(|bit| case >> bit & 1 == 1);
        let (write_delay, pause) = (case / 8 % 3 * 400 * MS, case / 24 * 150 * MS);
        let mut cluster = TestCluster::new(5);
        let job = cluster.submit(plan(60, 1000, None));
        cluster.run_for(SECOND);
        let leader = cluster.leader().unwrap();
        let mut others = Vec::from_iter((0..5).filter(|&index| index != leader));
        if is_bare {
            others.split_off(2).into_iter().for_each(|index| cluster.crash(index));
        }
        let restart = |cluster: &mut TestCluster, index: usize| {
            let disk = &mut cluster.machines[index].disk;
            match moves {
                true => disk.failure_domain = Some(format!("rack {index}")),
                false => disk.memory = Some(ByteCount::mib(128)),
            }
            disk.is_log_current = true;
            cluster.restart(index);
        };
        cluster.machines[leader].write_delay = write_delay;
        others.iter().for_each(|&index| restart(&mut cluster, index));
        cluster.run_for(pause);
        if loses_leader {
            restart(&mut cluster, leader);
        }
        cluster.wait_until_up(others.len() + 1);
        cluster.finish(job);
    }
}

#[test]
fn a_job_waits_for_the_holders_of_a_file_each_time_that_they_are_away_and_seldom_tries_meanwhile() {
    let mut cluster = TestCluster::new(7);
    cluster.fetch_delay = 3600 * SECOND;
    let file = cluster.put("t", 1).files.remove(0);
    let holders = Vec::from_iter(file.holders.iter().map(|&id| cluster.index_of(id)));
    cluster.unreadable_file = Some(file.id);
    let job = cluster.scan("t", 100);
    for outage in 0..3 {
        let started = cluster.started.len();
        holders.iter().for_each(|&holder| cluster.crash(holder));
        cluster.run_for(80 * SECOND);
        let mut attempts = BTreeMap::<_, u32>::new();
        cluster.started[started..].iter().for_each(|task| *attempts.entry(task.key()).or_default() += 1);
        assert!(attempts.into_values().max().unwrap() < 30);
        holders.iter().for_each(|&holder| cluster.restart(holder));
        cluster.wait_until_up(7);
        assert_eq!(cluster.report(ClientRequest::Job(job)).error, None, "in outage {outage}");
    }
    cluster.unreadable_file = None;
    assert_eq!(cluster.finish(job).state, JobState::Succeeded);
}

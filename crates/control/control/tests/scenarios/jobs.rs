//! Jobs: their turns, their disk, and what they keep through lost workers and leaders.

use std::collections::BTreeSet;

use tidewater_control::protocol::{Readable, Reply, Request};
use tidewater_control::{Event, Vitals};
use tidewater_types::{ByteCount, FailureKind, JobId, JobState, StageId};

use crate::client::{READER, plan};
use crate::world::{FREE_DISK, MS, SECOND, World};

fn maps_started(world: &World, job: JobId) -> usize {
    world.started.iter().filter(|task| (task.job, task.stage) == (job, StageId(0))).count()
}

fn has_no_runs(world: &mut World) -> bool {
    world.machines.iter().all(|machine| machine.runs.is_empty())
}

#[test]
fn a_small_job_waits_for_no_tick() {
    let mut world = World::new(5);
    let start = world.now;
    let job = world.submit(plan(1, 1, None));
    assert_eq!(world.report(Request::Watch(job)).state, JobState::Succeeded);
    assert!(world.now - start < 30 * MS, "{:?}", world.now - start);
}

#[test]
fn a_small_job_waits_for_a_task_of_a_large_one_and_not_for_its_end() {
    let mut world = World::new(3);
    let large = world.submit(plan(300, 200, None));
    world.pass(2 * SECOND);
    let small = world.submit(plan(1, 1, None));
    assert!(world.finish(small).seconds < 0.8);
    assert!(world.report(Request::Job(large)).progress < 0.5);
}

#[test]
fn a_small_job_preempts_a_long_task_and_the_large_job_still_ends() {
    let mut world = World::new(6);
    world.cancels_at_once = true;
    let large = world.submit(plan(30, 5000, None));
    world.pass(SECOND);
    for _ in 0..20 {
        let small = world.submit(plan(1, 1, None));
        let report = world.finish(small);
        assert!(report.seconds < 1.0, "{}", report.seconds);
        world.pass(200 * MS);
    }
    assert_eq!(world.finish(large).state, JobState::Succeeded);
}

/// Alone it takes 3 s, so a thirteenth of the slots would make that 39 s.
#[test]
fn a_large_job_gets_its_share_beside_more_small_jobs_than_there_are_slots() {
    let mut world = World::new(3);
    world.cancels_at_once = true;
    let large = world.submit(plan(90, 100, None));
    let start = world.now;
    let mut small = [(); 12].map(|()| world.submit(plan(3, 20, None)));
    while !world.report(Request::Job(large)).state.has_ended() {
        assert!(world.now - start < 39 * SECOND);
        world.pass(10 * MS);
        for job in &mut small {
            let report = world.report(Request::Job(*job));
            assert!(report.seconds < 2.0);
            if report.state.has_ended() {
                *job = world.submit(plan(3, 20, None));
            }
        }
    }
    assert_eq!(world.finish(large).state, JobState::Succeeded);
}

#[test]
fn small_jobs_beside_a_large_one_end_within_two_seconds_when_a_worker_is_lost() {
    for (loss_at_ms, task_ms) in [(1000, 300), (3000, 300), (2000, 3000), (7000, 3000)] {
        let mut world = World::new(8);
        world.cancels_at_once = true;
        let mut rollup = plan(16, task_ms, None);
        rollup.exchanges[0].ranges = 80;
        let large = world.submit(rollup);
        let victim = world.follower();
        let mut small = Vec::new();
        for at_ms in (0..loss_at_ms + 5000).step_by(100) {
            if at_ms == loss_at_ms {
                world.crash(victim);
            }
            small.push(world.submit(plan(1, 5, None)));
            world.pass(100 * MS);
        }
        for job in small {
            let report = world.finish(job);
            assert!(report.seconds < 2.0, "{} s, with a loss at {loss_at_ms} ms", report.seconds);
        }
        assert_eq!(world.finish(large).state, JobState::Succeeded);
    }
}

#[test]
fn a_new_leader_keeps_the_sealed_work_and_does_not_wait_for_the_dead() {
    let mut world = World::new(5);
    let job = world.submit(plan(100, 100, Some("totals")));
    world.pass(SECOND);
    world.crash(world.leader().unwrap());
    world.until(10 * SECOND, |world| world.leader().is_some());
    let before = world.started.len();
    world.until(SECOND / 2, |world| world.started.len() > before);
    assert!(world.finish(job).seconds > 3.0, "its time is counted from its acceptance");
    assert!(maps_started(&world, job) <= 115, "{}", maps_started(&world, job));
}

#[test]
fn a_new_leader_keeps_the_files_of_the_result_whichever_holder_reports_first() {
    let mut world = World::new(12);
    let mut wide = plan(1, 100, Some("totals"));
    wide.exchanges[0].ranges = 600;
    let job = world.submit(wide);
    world.pass(4 * SECOND);
    world.crash(world.leader().unwrap());
    world.finish(job);
    let reduces = world.started.len() - maps_started(&world, job);
    // Only what the leader itself wrote, and what was under way, is done again.
    assert!(reduces <= 600 + 40 + 3 * 12, "{reduces}");
}

/// A job's time bound is measured by its age.
#[test]
fn a_job_keeps_ageing_through_restarts_of_every_worker() {
    let mut world = World::new(3);
    let job = world.submit(plan(3, 1_000_000, None));
    for _ in 0..10 {
        world.pass(10 * SECOND);
        (0..3).for_each(|at| world.restart(at));
    }
    world.pass(2 * SECOND);
    let seconds = world.report(Request::Job(job)).seconds;
    assert!((50.0..=103.0).contains(&seconds), "{seconds}");
}

#[test]
fn a_new_leader_reports_earlier_losses_and_the_progress_so_far() {
    let mut world = World::new(7);
    let long_dead = world.follower();
    world.crash(long_dead);
    world.pass(5 * SECOND);
    let job = world.submit(plan(1000, 100, None));
    world.pass(2 * SECOND);
    let victims = [(long_dead + 1) % 7, world.leader().unwrap()];
    world.crash(victims[0]);
    world.pass(8 * SECOND);
    let before = world.report(Request::Job(job));
    assert!(before.redone.input_bytes > ByteCount(0));

    world.crash(victims[1]);
    let Reply::Jobs(listed) = world.ask(Request::Jobs) else { panic!() };
    assert!(listed[0].state == JobState::Running && listed[0].progress > before.progress / 2.0, "{listed:?}");
    let after = world.finish(job).redone;
    assert_eq!(after.lost_workers, victims.map(|at| world.id(at).to_string()));
    assert!(after.input_bytes >= before.redone.input_bytes);
}

#[test]
fn input_that_a_lost_leader_had_mapped_counts_as_read_again() {
    let mut world = World::new(5);
    let job = world.submit(plan(200, 100, None));
    world.pass(2050 * MS);
    world.crash(world.leader().unwrap());
    let reported = world.finish(job).redone.input_bytes.0 >> 20;
    let again = maps_started(&world, job) as u64 - 200;
    // A task that waited for a slot counts too, though it never began.
    assert!(again >= 20 && (again..=again + 5).contains(&reported), "{reported} MiB of {again}");
}

#[test]
fn lost_late_and_repeated_messages_run_nothing_twice_under_one_name() {
    let mut world = World::new(5);
    world.mishap_every = Some(7);
    let job = world.submit(plan(60, 20, None));
    assert_eq!(world.finish(job).coverage.unwrap().kept_rows, 60);
    let mut attempts: Vec<_> = world.started.iter().map(|task| task.attempt).collect();
    attempts.sort();
    assert!(attempts.windows(2).all(|pair| pair[0] != pair[1]));
    world.until(5 * SECOND, has_no_runs);
}

#[test]
fn a_worker_that_restarts_before_it_is_missed_has_lost_its_runs() {
    let mut world = World::new(5);
    let job = world.submit(plan(100, 100, None));
    world.pass(SECOND);
    world.restart(world.follower());
    world.finish(job);
    assert!(maps_started(&world, job) > 100);
}

#[test]
fn a_worker_that_sleeps_through_a_job_tidies_up_when_it_wakes() {
    let mut world = World::new(5);
    let job = world.submit(plan(100, 100, None));
    world.pass(SECOND);
    let sleeper = world.follower();
    world.machines[sleeper].is_paused = true;
    world.finish(job);
    world.machines[sleeper].is_paused = false;
    world.until(2 * SECOND, has_no_runs);
}

#[test]
fn a_worker_whose_runs_leave_no_room_for_its_log_gives_them_up() {
    let mut world = World::new(5);
    let job = world.submit(plan(100, 100, None));
    world.pass(SECOND);
    let at = world.follower();
    world.machines[at].is_full = true;
    world.finish(job);
    world.until(10 * SECOND, has_no_runs);
    world.wait_until_up(5);
}

#[test]
fn the_same_id_runs_once_before_and_after_its_end_and_under_any_leader() {
    let mut world = World::new(3);
    let submission = world.submission(plan(4, 50, Some("totals")));
    let leader = world.leader().unwrap();
    let tickets = [(); 2].map(|()| world.send_request(leader, Request::Submit(submission.clone())));
    assert_eq!(tickets.map(|ticket| world.reply(ticket)), [Reply::Done, Reply::Done]);
    let report = world.finish(submission.id);
    let published = world.open("totals").unwrap().0;
    world.restart(leader);
    assert_eq!(world.ask(Request::Submit(submission.clone())), Reply::Done);
    assert_eq!(world.finish(submission.id), report);
    assert_eq!((maps_started(&world, submission.id), world.open("totals").unwrap().0), (4, published));
}

#[test]
fn a_forgotten_job_is_not_run_again_by_a_late_retry_and_a_named_one_is_not_forgotten() {
    let mut world = World::new(1);
    let unnamed = world.submission(plan(1, 1, None));
    let mut named = world.submission(plan(1, 1, None));
    named.fingerprint = Some(Default::default());
    for submission in [&unnamed, &named] {
        world.ask(Request::Submit(submission.clone()));
        world.finish(submission.id);
    }
    for _ in 0..4096 {
        let drop = world.drop_request("nothing");
        world.ask(drop);
    }
    assert!(matches!(world.ask(Request::Submit(unnamed)), Reply::Refused(_)));
    assert_eq!(world.ask(Request::Submit(named)), Reply::Done);
    world.pass(SECOND);
    assert_eq!(world.started.len(), 4);
}

#[test]
fn a_cancelled_job_publishes_nothing_and_leaves_nothing() {
    let mut world = World::new(3);
    let job = world.submit(plan(4, 100, Some("totals")));
    world.until(SECOND, |world| world.files() > 0);
    assert_eq!(world.report(Request::Cancel(job)).error.unwrap().kind, FailureKind::Cancelled);
    world.until(2 * SECOND, |world| has_no_runs(world) && world.files() == 0);
    assert_eq!(world.open("totals"), None);
}

#[test]
fn jobs_are_refused_or_queued_for_want_of_disk() {
    let mut world = World::new(3);
    let needing =
        |disks: u64| tidewater_types::JobPlan { peak_disk: ByteCount(FREE_DISK.0 * disks), ..plan(30, 100, None) };
    let too_large = world.submission(needing(4));
    let Reply::Refused(failure) = world.ask(Request::Submit(too_large.clone())) else { panic!() };
    assert_eq!(failure.kind, FailureKind::Refused);
    assert_eq!(world.ask(Request::Job(too_large.id)), Reply::NotFound);

    let [first, second] = [(); 2].map(|()| world.submit(needing(2)));
    let small = world.submit(plan(1, 1, None));
    world.finish(small);
    assert_eq!(world.report(Request::Job(second)).state, JobState::Queued);
    world.finish(first);
    world.finish(second);
}

#[test]
fn a_job_is_not_refused_for_the_runs_of_one_that_has_just_ended() {
    let mut world = World::new(3);
    let large = || tidewater_types::JobPlan { peak_disk: FREE_DISK + FREE_DISK, ..plan(30, 100, None) };
    let first = world.submit(large());
    for at in 0..3 {
        let free_disk = ByteCount(FREE_DISK.0 / 2);
        world.give(at, Event::Vitals(Vitals { device: at as u64, free_disk, ..Vitals::default() }));
    }
    world.finish(first);
    let second = world.submit(large());
    world.finish(second);
}

#[test]
fn a_disk_that_workers_share_is_counted_once() {
    let mut world = World::new(3);
    (0..3).for_each(|at| world.give(at, Event::Vitals(Vitals { free_disk: FREE_DISK, ..Vitals::default() })));
    world.pass(SECOND);
    let mut submission = world.submission(plan(1, 1, None));
    submission.plan.peak_disk = FREE_DISK + FREE_DISK;
    assert!(matches!(world.ask(Request::Submit(submission)), Reply::Refused(_)));
}

#[test]
fn an_unnamed_result_stays_until_it_is_released_or_expires() {
    let mut world = World::new(3);
    let [released, forgotten] = [(); 2].map(|()| world.submit(plan(1, 1, None)));
    world.pass(60 * SECOND);
    assert_eq!(world.files(), 6);
    world.ask(Request::Release(released));
    world.until(5 * SECOND, |world| world.files() == 3);
    world.until(600 * SECOND, |world| world.files() == 0);
    assert_eq!(
        world.ask(Request::Open { what: Readable::Result(forgotten), reader: READER }),
        Reply::NotFound
    );
}

#[test]
fn a_job_names_its_table_and_every_worker_finds_the_files() {
    let mut world = World::new(3);
    world.put("scans", 2000);
    let (version, _) = world.open("scans").unwrap();
    let mut submission = world.submission(plan(1, 1, None));
    (submission.reads, submission.plan.input.files) = (Some(version), Default::default());
    world.pass(SECOND);
    let before = world.bytes_sent;
    assert_eq!(world.ask(Request::Submit(submission.clone())), Reply::Done);
    assert!(world.bytes_sent - before < 2000, "{} bytes", world.bytes_sent - before);
    world.crash(world.leader().unwrap());
    assert_eq!(world.finish(submission.id).input.bytes, ByteCount(2000 * 100));
}

#[test]
fn a_long_list_of_workers_is_reported_but_not_replicated() {
    let mut world = World::new(70);
    let mut wide = plan(70, 10, None);
    wide.exchanges[0].ranges = 70;
    let job = world.submit(wide);
    let report = world.finish(job);
    assert_eq!(report.workers.len(), 69, "all but the leader, which rests");
    world.crash(world.leader().unwrap());
    let later = world.report(Request::Job(job));
    assert_eq!((later.workers.len(), later.coverage, later.shuffle), (0, report.coverage, report.shuffle));
}

#[test]
fn a_silent_workers_work_is_redone_before_it_is_declared_dead() {
    let mut world = World::new(5);
    let job = world.submit(plan(20, 100, Some("totals")));
    world.pass(250 * MS);
    let at = world.follower();
    world.crash(at);
    let report = world.finish(job);
    assert_eq!(report.redone.lost_workers, [world.id(at).to_string()]);
    assert_eq!((report.output.copies, world.deaths.len()), (3, 0));
}

#[test]
fn a_suspect_that_wakes_keeps_its_runs() {
    let mut world = World::new(5);
    let job = world.submit(plan(300, 100, None));
    world.pass(4 * SECOND);
    let at = world.follower();
    world.machines[at].is_paused = true;
    world.pass(1200 * MS);
    let redone = world.report(Request::Job(job)).redone;
    assert!(redone.tasks > 0 && redone.lost_workers.is_empty(), "{redone:?}");
    world.machines[at].is_paused = false;
    let redone = world.finish(job).redone;
    assert!(redone.lost_workers.is_empty() && redone.tasks < 20, "it held about 40 runs: {redone:?}");
}

#[test]
fn a_long_list_of_files_is_published_whole_whoever_dies_while_it_is_sent() {
    const FILES: usize = 9000;
    for (delay, lose_the_leader) in (0..12).flat_map(|ms| [(ms * MS, false), (ms * MS, true)]) {
        let mut world = World::new(5);
        let mut wide = plan(1, 1, Some("totals"));
        wide.exchanges[0].ranges = FILES as u32;
        let job = world.submit(wide);
        world.until(60 * SECOND, |world| world.started.len() > FILES);
        world.pass(delay);
        world.crash(if lose_the_leader { world.leader().unwrap() } else { world.follower() });
        assert_eq!(world.finish(job).output.rows, FILES as u64);
        let files = world.open("totals").unwrap().1.files;
        assert_eq!(files.iter().map(|file| file.id).collect::<BTreeSet<_>>().len(), FILES);
        assert!(files.len() == FILES && files.iter().all(|file| world.copies(file.id) >= 2));
    }
}

#[test]
fn a_job_is_not_refused_for_disk_that_has_just_been_freed() {
    let mut world = World::new(3);
    let measure = |world: &mut World, free_disk| {
        (0..3).for_each(|at| world.give(at, Event::Vitals(Vitals { free_disk, ..Vitals::default() })));
    };
    measure(&mut world, ByteCount(0));
    world.pass(SECOND);
    measure(&mut world, FREE_DISK);
    let job = world.submit(plan(1, 1, None));
    world.finish(job);
}

#[test]
fn a_job_whose_report_is_forgotten_still_says_what_it_saved() {
    let mut world = World::new(3);
    let job = world.submit(plan(1, 1, Some("totals")));
    let first = world.finish(job);
    for _ in 0..256 {
        let later = world.submit(plan(1, 1, Some("other")));
        world.finish(later);
    }
    let late = world.report(Request::Job(job));
    assert!(late.forgotten && !first.forgotten && first.output.copies == 3);
    assert_eq!((late.state, late.output), (first.state, first.output));
}

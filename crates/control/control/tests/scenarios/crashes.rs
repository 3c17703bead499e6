//! Which job is blamed when a request crashes the worker that serves it.

use tidewater_control::protocol::ClientRequest;
use tidewater_control::{ControlEvent, CrashCause};
use tidewater_types::JobState;

use crate::client::plan;
use crate::cluster::{SECOND, TestCluster};

#[test]
fn a_crash_counts_against_the_only_open_job_only_once_the_tasks_of_failed_jobs_have_stopped() {
    for (is_cancelled, since_other_job, state) in [
        (true, SECOND, JobState::Running),
        (true, 8 * SECOND, JobState::Failed),
        (false, SECOND, JobState::Failed),
    ] {
        let mut cluster = TestCluster::new(5);
        let job = cluster.submit(plan(1, 100_000, None));
        for _ in 0..2 {
            let other = cluster.submit(plan(1, 100, None));
            if is_cancelled {
                cluster.request(ClientRequest::Cancel(other));
            } else {
                cluster.finish(other);
            }
            cluster.run_for(since_other_job);
            let attempt = cluster.started.iter().rfind(|task| task.job == job).unwrap().attempt;
            let runner = cluster.machines.iter().position(|it| it.is_running(attempt)).unwrap();
            let note = cluster.machines[runner].crash_note.take().unwrap();
            cluster.restart(runner);
            let cause = Some(CrashCause::Abort);
            cluster.inject(runner, ControlEvent::CrashNoteFound { note, cause, in_data_thread: true });
            cluster.run_for(10 * SECOND);
        }
        assert_eq!(cluster.report(ClientRequest::Job(job)).state, state);
    }
}

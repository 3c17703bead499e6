//! Tells the cluster how a statement is going, so that its outcome can be shown to others.
//!
//! The statement travels with each of its jobs. While the client has work left it renews a lease, and the cluster takes
//! its silence for an unknown outcome. So a statement is shown as a success only if its last job or its client has said so.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidewater_control::protocol::{ClientRequest, LEASE_DURATION, MAX_DESTINATION_BYTES, listed};
use tidewater_s3::without_passwords;
use tidewater_types::{
    Failure, FailureKind, JobId, Priority, Statement, StatementState, TEMPORARY_PREFIX, abbreviated,
};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Client, JobIdentity, Result, unix_ms};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(LEASE_DURATION.as_secs() / 5);
/// How long the end of a statement waits for the cluster, if the cluster is not waiting to hear of a success.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(2);
/// An unknown outcome usually means that the cluster has not answered for the whole leader timeout already.
const UNKNOWN_OUTCOME_TIMEOUT: Duration = Duration::from_millis(300);
/// A failure may quote a long value, and the cluster keeps only the start.
const MAX_MESSAGE_BYTES: usize = 4096;

/// Clones share the statement. The lease is renewed until it has ended, or the last clone is dropped.
#[derive(Clone)]
pub struct StatementTracker(Arc<Mutex<Tracked>>);

struct Tracked {
    statement: Statement,
    /// Whether the statement's id comes from a request id, which may belong to another request.
    has_shared_id: bool,
    has_started: bool,
    /// Whether the cluster is known to have a record that waits for this client. A statement that reads only files may
    /// run while the cluster is down.
    is_awaited: bool,
}

impl StatementTracker {
    /// `name` is the id that the statement's last job will have.
    pub fn new(
        name: JobIdentity,
        request_id: Option<&str>,
        due: Option<SystemTime>,
        output: Option<&Path>,
    ) -> Self {
        let statement = Statement {
            request_id: request_id.map(request_label),
            started_ms: unix_ms(SystemTime::now()),
            attempt: rand::random(),
            claim: name.repeatable.then_some(name.id),
            due_ms: due.map(unix_ms),
            output: output.map(name_of_output),
            ..Statement::new(name.id, StatementState::InClient)
        };
        Self(Arc::new(Mutex::new(Tracked {
            statement,
            has_shared_id: name.repeatable,
            has_started: false,
            is_awaited: false,
        })))
    }

    /// Says whose statement it is, and the priority of its jobs.
    pub fn for_user(self, user: Option<&str>, priority: Priority) -> Self {
        let mut tracked = self.0.lock();
        tracked.statement.user = user.map(listed);
        tracked.statement.priority = priority;
        drop(tracked);
        self
    }

    /// Returns a tracker for the same statement when it starts again, after a job has failed or was lost.
    pub async fn restarted(&self, client: &Client, id: JobId) -> Self {
        let replaced = Failure::new(FailureKind::Cancelled, format!("the statement runs again as job {id}"));
        _ = self.end(client, StatementState::Failed(replaced)).await;
        self.renamed(JobIdentity { id, repeatable: false })
    }

    /// Returns a tracker for the same attempt, under the id to which its request id has passed.
    pub fn of_successor(&self, id: JobId) -> Self {
        self.set_lost_race();
        self.renamed(JobIdentity { id, repeatable: true })
    }

    fn renamed(&self, JobIdentity { id, repeatable }: JobIdentity) -> Self {
        let statement = Statement {
            id,
            claim: repeatable.then_some(id),
            state: StatementState::InClient,
            ..self.current()
        };
        Self(Arc::new(Mutex::new(Tracked {
            statement,
            has_shared_id: repeatable,
            has_started: false,
            is_awaited: false,
        })))
    }

    pub fn set_sql(&self, sql: &str) {
        self.0.lock().statement.sql = listed(sql);
    }

    /// A temporary table is no destination, since no later script could write it and so end its alert.
    pub fn set_table(&self, table: Option<&str>) {
        self.0.lock().statement.table =
            table.filter(|name| !name.starts_with(TEMPORARY_PREFIX)).map(String::from);
    }

    pub fn set_lake_table(&self, path: &str) {
        let (table, options) = path.split_once('#').unwrap_or((path, ""));
        let name = match options.split('&').find_map(|option| option.strip_prefix("catalog=")) {
            Some(catalog) => format!("{}/{table}", catalog.trim_end_matches('/')),
            None => table.into(),
        };
        self.set_output(name.as_ref());
    }

    pub fn set_output(&self, output: &Path) {
        self.0.lock().statement.output = Some(name_of_output(output));
    }

    /// Records that it has found its work done, and leaves its output as it is. So it has no deadline to miss.
    pub fn set_done_before(&self) {
        let statement = &mut self.0.lock().statement;
        (statement.was_done_before, statement.due_ms) = (true, None);
    }

    pub(crate) fn set_affected_rows(&self, rows: Option<u64>) {
        self.0.lock().statement.affected_rows = rows;
    }

    /// See [`Statement::attempt`].
    pub fn attempt(&self) -> u64 {
        self.0.lock().statement.attempt
    }

    pub(crate) fn claim(&self) -> Option<JobId> {
        self.0.lock().statement.claim
    }

    /// See [`Statement::has_claimed`].
    pub fn has_claimed(&self) -> bool {
        self.0.lock().statement.has_claimed
    }

    pub(crate) fn set_claimed(&self) {
        self.0.lock().statement.has_claimed = true;
    }

    pub(crate) fn set_lost_race(&self) {
        self.0.lock().statement.has_lost_race = true;
    }

    /// Whether `other` is an older request for the same lake table that has had to start again.
    pub(crate) fn gives_way_to(&self, other: &Statement) -> bool {
        let own = &self.0.lock().statement;
        other.has_lost_race
            && !other.has_ended()
            && other.output == own.output
            && other.started_ms < own.started_ms
            && (own.claim.is_none() || other.claim != own.claim)
    }

    pub fn has_output_of(&self, other: &Statement) -> bool {
        self.0.lock().statement.output == other.output
    }

    /// Records that the client itself has saved the table.
    pub fn set_saved(&self) {
        self.0.lock().statement.is_saved = true;
    }

    /// Call this if no job will have the statement's id. Each attempt at such a request is a statement of its own.
    pub fn expect_no_final_job(&self) {
        let mut tracked = self.0.lock();
        if !tracked.has_started && std::mem::take(&mut tracked.has_shared_id) {
            tracked.statement.id = JobIdentity::new(None).id;
        }
    }

    /// Call this if an earlier attempt at the request has delivered its result, and may have died before it could say so.
    pub fn speak_for_earlier_attempt(&self) {
        self.0.lock().has_shared_id = false;
    }

    /// Call this once the cluster has accepted a job of the statement, as submitting one does. `needs_client` is false if
    /// that job does all the rest.
    pub fn follow_job(&self, client: &Client, needs_client: bool) {
        self.start(client);
        let mut tracked = self.0.lock();
        tracked.statement.state = open_state(needs_client);
        tracked.is_awaited = true;
    }

    /// Begins to renew the lease. Call this when a statement that has no jobs starts to run.
    pub fn start(&self, client: &Client) {
        if std::mem::replace(&mut self.0.lock().has_started, true) {
            return;
        }
        let leader = client.leader.clone();
        let tracked = Arc::downgrade(&self.0);
        tokio::spawn(async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                let statement = tracked.upgrade().map(|tracked| Self(tracked).current());
                let Some(statement) = statement.filter(|it| it.state == StatementState::InClient) else {
                    return;
                };
                if leader.call(&ClientRequest::RecordStatement(statement.into())).await.is_ok()
                    && let Some(tracked) = tracked.upgrade()
                {
                    tracked.lock().is_awaited = true;
                }
            }
        });
    }

    /// Records the outcome. It fails only if the cluster awaits word of a success, and could not be told.
    pub async fn end(&self, client: &Client, mut outcome: StatementState) -> Result<()> {
        self.expect_no_final_job();
        if let StatementState::Failed(failure) = &mut outcome {
            failure.message = abbreviated(&failure.message, MAX_MESSAGE_BYTES);
        }
        let limit = {
            let mut tracked = self.0.lock();
            if tracked.statement.state != StatementState::InClient {
                return Ok(());
            }
            tracked.statement.state = outcome;
            match tracked.statement.state {
                StatementState::Succeeded if tracked.is_awaited => None,
                StatementState::Unknown(_) => Some(UNKNOWN_OUTCOME_TIMEOUT),
                _ => Some(RECORDING_TIMEOUT),
            }
        };
        let request = ClientRequest::RecordStatement(self.current().into());
        match limit {
            Some(limit) => _ = timeout(limit, client.leader.call(&request)).await,
            None => _ = client.leader.call_within_outage(&request).await?,
        }
        Ok(())
    }

    pub(crate) fn for_job(&self, needs_client: bool) -> Statement {
        Statement { state: open_state(needs_client), ..self.current() }
    }

    fn current(&self) -> Statement {
        Statement { updated_ms: unix_ms(SystemTime::now()), ..self.0.lock().statement.clone() }
    }
}

/// A request id as lists show it. Those that are too long for that still differ.
pub fn request_label(request_id: &str) -> String {
    let label = listed(request_id);
    if label == request_id {
        return label;
    }
    let digest = format!(" ({:016x})", xxh3_64(request_id.as_bytes()));
    abbreviated(request_id, label.len() - digest.len()) + &digest
}

fn open_state(needs_client: bool) -> StatementState {
    if needs_client { StatementState::InClient } else { StatementState::InJob }
}

/// Gives the usual spellings of an output one name. It does not look at the disk, which may hang.
fn name_of_output(output: &Path) -> String {
    let given = output.to_string_lossy();
    let name = if given.contains("://") {
        without_passwords(given.trim_end_matches('/'))
    } else {
        let mut normal = std::path::PathBuf::new();
        for part in std::path::absolute(output).as_deref().unwrap_or(output).components() {
            match part {
                std::path::Component::ParentDir => _ = normal.pop(),
                part => normal.push(part),
            }
        }
        normal.to_string_lossy().into_owned()
    };
    if name.len() <= MAX_DESTINATION_BYTES {
        return name;
    }
    let digest = format!(" ({:016x})", xxh3_64(name.as_bytes()));
    abbreviated(&name, MAX_DESTINATION_BYTES - digest.len()) + &digest
}

#[test]
fn outputs_have_the_same_name_only_if_they_are_the_same() {
    let name = |output: &str| name_of_output(Path::new(output));
    for same in ["./out/", "a/../out", &format!("{}//out", std::env::current_dir().unwrap().display())] {
        assert_eq!(name(same), name("out"));
    }
    assert_eq!(name("s3://lake/out/"), "s3://lake/out");
    let [monday, tuesday] = [1, 2].map(|day| name(&format!("/{}/day={day}", "é".repeat(200))));
    assert!(monday != tuesday && monday.len() <= MAX_DESTINATION_BYTES);
}

#[test]
fn attempts_of_one_millisecond_differ() {
    let [own, twin] =
        [(); 2].map(|()| StatementTracker::new(JobIdentity::new(Some("night")), Some("night"), None, None));
    let twin = Statement { started_ms: own.current().started_ms, ..twin.current() };
    assert!(
        own.current().is_same_attempt(&own.current())
            && !own.current().is_same_attempt(&twin)
            && own.attempt() != twin.attempt
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_success_does_not_wait_a_second_time_for_a_cluster_that_is_gone() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client =
            Client::new(vec![silent.local_addr().unwrap().to_string()], Duration::from_secs(4), None);
        let tracker =
            StatementTracker::new(JobIdentity { id: JobId(1), repeatable: false }, None, None, None);
        tracker.follow_job(&client, true);
        client.cluster().await.unwrap_err();
        tokio::select! {
            biased;
            _ = client.cluster() => panic!("it waited for a whole leader timeout again"),
            ended = tracker.end(&client, StatementState::Succeeded) => assert!(ended.is_err()),
        }
    }
}

//! Tests of the statements' outcomes, and of the alerts for their destinations.

use tidewater_control::protocol::{ClientReply, ClientRequest, LEASE_DURATION, Overview};
use tidewater_types::{Destination, Failure, JobId, JobState, Statement, StatementReport, StatementState};

use crate::client::plan;
use crate::cluster::{SECOND, TestCluster};

/// Runs a job whose client has yet to export its result to `/out`.
fn export(cluster: &mut TestCluster, table: Option<&str>) -> Statement {
    let mut submission = cluster.submission(plan(1, 1, table));
    let statement = Statement {
        table: table.map(String::from),
        output: Some("/out".into()),
        ..Statement::new(submission.id, StatementState::InClient)
    };
    submission.metadata.statement = Some(statement.clone().into());
    assert_eq!(cluster.request(ClientRequest::Submit(submission)), ClientReply::Done);
    cluster.finish(statement.id);
    statement
}

fn tell(cluster: &mut TestCluster, statement: &Statement, state: StatementState) {
    let told = Statement { state, ..statement.clone() };
    assert_eq!(cluster.request(ClientRequest::RecordStatement(told.into())), ClientReply::Done);
}

fn shown(cluster: &mut TestCluster, id: JobId) -> JobState {
    let ClientReply::Statement(statement) = cluster.request(ClientRequest::Statement(id)) else { panic!() };
    StatementReport::new(cluster.report(ClientRequest::Job(id)), statement.as_deref()).report.state
}

fn alerts(cluster: &mut TestCluster) -> Vec<Destination> {
    let ClientReply::Overview(Overview { alerts, .. }) = cluster.request(ClientRequest::Overview) else {
        panic!()
    };
    alerts.into_iter().map(|alert| alert.destination).collect()
}

fn failed() -> StatementState {
    StatementState::Failed(Failure::data("the disk is full. ".repeat(100)))
}

#[test]
fn a_statement_runs_while_its_client_renews_its_lease_with_any_leader() {
    let mut cluster = TestCluster::new(3);
    let statement = export(&mut cluster, Some("saved"));
    cluster.restart(cluster.leader().unwrap());
    for _ in 0..10 {
        cluster.run_for(LEASE_DURATION / 5);
        assert_eq!(shown(&mut cluster, statement.id), JobState::Running);
        tell(&mut cluster, &statement, StatementState::InClient);
    }
    cluster.run_for(LEASE_DURATION + 2 * SECOND);
    assert_eq!(shown(&mut cluster, statement.id), JobState::Failed);
    assert_eq!(alerts(&mut cluster), [Destination::Output("/out".into())]);

    for state in [StatementState::Succeeded, StatementState::InClient, failed()] {
        tell(&mut cluster, &statement, state);
        assert_eq!(shown(&mut cluster, statement.id), JobState::Succeeded);
        assert_eq!(alerts(&mut cluster), []);
    }
}

#[test]
fn a_failure_outlasts_late_renewals_other_deliveries_and_its_own_record() {
    let mut cluster = TestCluster::new(3);
    let statement = export(&mut cluster, None);
    tell(&mut cluster, &statement, failed());
    tell(&mut cluster, &statement, StatementState::InClient);
    let printed = Statement { output: None, started_ms: 1, ..statement.clone() };
    tell(&mut cluster, &printed, StatementState::Succeeded);
    assert_eq!(shown(&mut cluster, statement.id), JobState::Failed);

    for number in 0..2000 {
        let other = Statement { sql: "x".repeat(100), ..Statement::new(JobId(1 << 60 | number), failed()) };
        // The deadline puts it in the log.
        tell(&mut cluster, &Statement { due_ms: Some(1), ..other }, StatementState::InClient);
    }
    cluster.restart(cluster.leader().unwrap());
    let reply = cluster.request(ClientRequest::Statement(statement.id));
    assert!(matches!(reply, ClientReply::Statement(Some(evicted)) if evicted.output.is_none()));
    assert_eq!(shown(&mut cluster, statement.id), JobState::Failed);
    assert_eq!(alerts(&mut cluster).len(), 1);
    tell(&mut cluster, &statement, StatementState::Succeeded);
    assert_eq!(shown(&mut cluster, statement.id), JobState::Succeeded);
    assert_eq!(alerts(&mut cluster), []);
}

#[test]
fn a_saved_table_stays_a_success_if_a_later_export_fails() {
    let mut cluster = TestCluster::new(3);
    let mut submission = cluster.submission(plan(1, 1, Some("saved")));
    let saving =
        Statement { table: Some("saved".into()), ..Statement::new(submission.id, StatementState::InJob) };
    submission.metadata.statement = Some(saving.clone().into());
    assert_eq!(cluster.request(ClientRequest::Submit(submission)), ClientReply::Done);
    cluster.finish(saving.id);
    let exporting = Statement { output: Some("/out".into()), started_ms: 1, ..saving };
    for state in [StatementState::InClient, failed()] {
        tell(&mut cluster, &exporting, state);
        assert_eq!(shown(&mut cluster, exporting.id), JobState::Succeeded);
    }
    assert_eq!(alerts(&mut cluster), [Destination::Output("/out".into())]);
}

#[test]
fn a_tables_alert_ends_when_anything_writes_that_table() {
    let mut cluster = TestCluster::new(3);
    let refused = Statement { table: Some("daily".into()), ..Statement::new(JobId(1 << 60), failed()) };
    tell(&mut cluster, &refused, failed());
    cluster.put("other", 1);
    assert_eq!(alerts(&mut cluster), [Destination::Table("daily".into())]);
    cluster.put("daily", 1);
    assert_eq!(alerts(&mut cluster), []);
}

#[test]
fn the_alert_of_an_unconfirmed_write_stays_until_its_own_request_is_settled() {
    for is_published in [false, true] {
        let mut cluster = TestCluster::new(3);
        let of_daily =
            |id, state| Statement { table: Some("daily".into()), ..Statement::new(JobId(id), state) };
        let unconfirmed = of_daily(1 << 60, StatementState::Unknown("its client has died".into()));
        tell(&mut cluster, &unconfirmed, unconfirmed.state.clone());
        tell(&mut cluster, &of_daily(2 << 60, failed()), failed());
        assert_eq!(alerts(&mut cluster).len(), 2);
        cluster.put("daily", 1);
        assert_eq!(alerts(&mut cluster).len(), 1);

        tell(&mut cluster, &unconfirmed, if is_published { StatementState::Succeeded } else { failed() });
        assert_eq!(alerts(&mut cluster).len(), usize::from(!is_published));
        cluster.put("daily", 1);
        assert_eq!(alerts(&mut cluster), []);
    }
}

//! Recognizes a request whose id has been used before.

use tidewater_client::{CheckedQuery, Client, ExplainMode};
use tidewater_types::{Failure, FailureKind};

use super::QueryRun;
use crate::commands::failure::FailedAttempt;
use crate::error::{Error, PUBLICATION, Result};
use crate::terminal::note;

impl QueryRun<'_> {
    /// A lake table remembers its own request ids. Returns whether it has this one, which then counts as a success.
    pub(super) async fn is_lake_change_done(&mut self, query: &mut CheckedQuery) -> Result<bool> {
        if self.args.detach {
            return Err(Failure::invalid(
                "--detach cannot change a lake table, whose commit the client makes",
            )
            .into());
        }
        self.tracker.expect_no_final_job();
        self.monitor.expect_no_final_job();
        self.tracker.set_lake_table(query.changed_path().unwrap_or_default());
        let client = self.args.cluster.as_ref().map(|cluster| self.connect(cluster)).transpose()?;
        if query.explain_mode() == ExplainMode::Plan || !query.was_committed(client.as_ref()).await? {
            return Ok(false);
        }
        PUBLICATION.record_published();
        self.tracker.set_done_before();
        self.monitor.succeed_locally(Some(0));
        note("The table records that this request has changed it, so nothing new runs.");
        Ok(true)
    }

    /// Takes on the id to which the request id has passed, and returns whether there is one.
    pub(super) async fn follow_successor(&mut self, client: &Client) -> Result<bool> {
        let id = if self.name.repeatable { client.latest_id(self.name.id).await? } else { self.name.id };
        if id == self.name.id {
            return Ok(false);
        }
        self.name.id = id;
        self.tracker = self.tracker.of_successor(id);
        self.monitor.pass_to(id)?;
        Ok(true)
    }

    pub(super) fn failed_attempt(&self) -> FailedAttempt<'_> {
        FailedAttempt {
            monitor: &self.monitor,
            tracker: &self.tracker,
            client: self.args.cluster.as_ref().map(|cluster| self.connect(cluster)),
            id: self.name.id,
            new_request: self.new_request,
        }
    }

    /// Makes the export pass the claim of a standing cluster, where other clients may deliver the same job or cancel it.
    pub(super) fn require_claim(&self, client: &Client) {
        if self.monitor.has_output() && self.args.cluster.is_some() && !self.args.temporary_output {
            client.require_claim_for_export(self.name.id, &self.tracker);
        }
    }

    /// Whether a fault or Ctrl-C has kept this attempt from asking a lake table whether an earlier one has changed it.
    pub(super) fn may_miss_lake_commit(&self, failure: &Failure) -> bool {
        let may_be_change =
            self.save.is_none() && self.monitor.output_with_owner().is_none() && !self.args.detach;
        may_be_change
            && !self.has_checked_lake
            && matches!(failure.kind, FailureKind::Cancelled | FailureKind::Faults)
    }

    /// The error of a request that cannot be planned, and that no cluster knows.
    pub(super) fn unplanned(&self, error: Error) -> Error {
        match error {
            Error::Failed(cause) if self.monitor.was_written_before() => Error::Unknown(format!(
                "{cause}.\nThe output was written earlier under this request id, and stays. Whether that was for the same \
                 request can no longer be told, and a new request id would write the output again"
            )),
            other => other,
        }
    }

    /// Whether the command asks only for an output, and this very request had written that before it began.
    pub(super) fn has_nothing_left_to_do(&self) -> bool {
        let asks_for_more = self.save.is_some() || self.monitor.format().is_some() || self.args.detach;
        self.monitor.was_written_before() && self.monitor.request().is_some() && !asks_for_more
    }

    pub(super) fn skip_published_request(&mut self) -> Result<()> {
        PUBLICATION.record_published();
        self.tracker.set_done_before();
        self.tracker.speak_for_earlier_attempt();
        self.monitor.expect_no_final_job();
        self.monitor.succeed_locally(None);
        note("This request has written its output before, so nothing new runs.");
        match self.monitor.format() {
            Some(_) => {
                Err(Failure::invalid("the rows cannot be printed again, since the query reads its output")
                    .into())
            }
            None => Ok(()),
        }
    }

    /// Succeeds if a request whose planning failed with `cause` is a retry of one that was accepted.
    pub(super) async fn recognize_unplanned(
        &mut self,
        client: &Client,
        sql: &str,
        cause: Failure,
    ) -> Result<()> {
        let fingerprint = CheckedQuery::fingerprint_unplanned(
            client,
            self.name,
            sql,
            self.environment(),
            &self.options(),
            self.planner(),
            &cause,
        )
        .await?;
        let is_unreadable = fingerprint.has_unreadable_input();
        match client.recognize(self.name.id, fingerprint).await {
            Ok(true) => self.is_retry = true,
            Ok(false) => {
                self.new_request = Some(fingerprint);
                return Err(self.unplanned(cause.into()));
            }
            // The input's storage is down or hangs, so this may be a retry of a job that has succeeded.
            Err(tidewater_client::Error::Failed(_))
                if is_unreadable && matches!(cause.kind, FailureKind::Faults | FailureKind::Refused) =>
            {
                return Err(Error::Unknown(format!("the input cannot be compared with the job's: {cause}")));
            }
            Err(tidewater_client::Error::Failed(refusal)) if is_unreadable => {
                return Err(Failure::new(refusal.kind, format!("{cause}.\nAlso, {refusal}")).into());
            }
            Err(error) => return Err(error.into()),
        }
        self.monitor.bind_to_accepted_job(client, Some(fingerprint)).await
    }
}

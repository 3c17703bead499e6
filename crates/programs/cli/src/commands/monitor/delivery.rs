//! Prints or exports the result of a job that has succeeded.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_client::{Client, OutputLocation, OutputOptions, PublicationState, ReadTarget, TableSnapshot};
use tidewater_types::{Cause, Failure, TableManifest};

use super::JobMonitor;
use super::spool::RowSpool;
use crate::commands::{export, print_batches, print_rows, warn_of_quorum_risk};
use crate::error::{Error, PUBLICATION, Result};
use crate::interrupt::Interrupts;
use crate::terminal::note;
use crate::terminal::rows::Format;

impl JobMonitor {
    pub async fn confirm_save(&mut self, client: &Client, interrupts: &Interrupts) -> Result<()> {
        if self.has_unconfirmed_save {
            warn_of_quorum_risk(interrupts.until_second(client.confirm_save()).await?);
            self.has_unconfirmed_save = false;
        }
        Ok(())
    }

    /// Confirms, exports and prints the result of a successful job, as the options ask.
    pub async fn deliver(&mut self, client: &Client, interrupts: &Interrupts) -> Result<()> {
        self.confirm_save(client, interrupts).await?;
        self.deliver_stored(client, self.open_result(client), interrupts).await
    }

    async fn open_result(&self, client: &Client) -> tidewater_client::Result<TableSnapshot> {
        match TableSnapshot::open(client, ReadTarget::Result(self.id)).await {
            Err(tidewater_client::Error::Failed(gone))
                if gone.cause == Cause::ResultGone && !self.may_be_unlogged =>
            {
                let advice = "If it is still needed, run the statement again, with a new request id if it has one. That \
                              also repeats any save";
                Err(gone.reworded(format!("{gone}. {advice}")).into())
            }
            opened => opened,
        }
    }

    /// Exports and prints a table that the statement has saved, as far as each was asked for.
    pub async fn deliver_table(
        &self,
        client: &Client,
        table: &str,
        saved: &TableManifest,
        interrupts: &Interrupts,
    ) -> Result<()> {
        self.deliver_stored(client, TableSnapshot::open_saved(client, table, saved), interrupts).await
    }

    /// Exports and prints rows that are computed in the client.
    pub async fn deliver_rows(
        &mut self,
        schema: SchemaRef,
        batches: impl Iterator<Item = tidewater_client::Result<RecordBatch>> + Send + 'static,
    ) -> Result<()> {
        let rows = Arc::new(AtomicU64::new(0));
        let counter = rows.clone();
        let batches = batches.inspect(move |batch| {
            counter.fetch_add(batch.as_ref().map_or(0, |batch| batch.num_rows() as u64), Ordering::Relaxed);
        });
        match (&self.output, self.delivery.format) {
            (Some(_), Some(_)) if self.was_written_before() => {
                let message = "the retry of a tiny query cannot have both --output and --format, since the rows that it \
                               has written are not stored anywhere else: leave out --format";
                return Err(Failure::invalid(message).into());
            }
            (Some(output), format) => {
                self.note_earlier_write();
                if let Some(format) = format {
                    let spool = RowSpool::write(schema.clone(), batches).await?;
                    output.write_batches(schema.clone(), spool.batches()?).await?;
                    print_batches(schema, spool.batches()?, format, usize::MAX).await?;
                } else {
                    output.write_batches(schema, batches).await?;
                }
            }
            (None, format) => {
                print_batches(schema, batches, format.unwrap_or(Format::Table), usize::MAX).await?
            }
        }
        self.succeed_locally(Some(rows.load(Ordering::Relaxed)));
        Ok(())
    }

    /// Tells the user if the export will be skipped, since they may have deleted some of it and want it back.
    fn note_earlier_write(&self) {
        if self.was_written_before() {
            PUBLICATION.record_published();
            note("The output records that this job has written it before, so nothing is written again.");
        }
    }

    async fn deliver_stored(
        &self,
        client: &Client,
        open: impl Future<Output = tidewater_client::Result<TableSnapshot>>,
        interrupts: &Interrupts,
    ) -> Result<()> {
        self.note_earlier_write();
        if let Some(written) = self.output.as_ref().filter(|output| output.is_complete()) {
            interrupts.until_second(written.confirm()).await?;
        }
        let output = self.output.as_ref().filter(|output| !output.is_complete());
        if output.is_none() && self.delivery.format.is_none() {
            return Ok(());
        }
        let is_saved = PUBLICATION.state() == PublicationState::Published;
        let export_error = |error: Error| match error {
            Error::Failed(cause) if is_saved && output.is_some() => Error::NotExported(cause),
            other => other,
        };
        let delivering = async {
            let snapshot = open.await.map_err(|error| export_error(error.into()))?;
            if let Some(output) = output
                && let Err(error) = self.export_checked(client, &snapshot, output.clone()).await
            {
                snapshot.close().await;
                return Err(export_error(error));
            }
            if let Some(format) = self.delivery.format {
                print_rows(&snapshot, format, usize::MAX).await?;
            }
            snapshot.close().await;
            Ok::<_, Error>(())
        };
        interrupts.guard(delivering).await
    }

    async fn export_checked(
        &self,
        client: &Client,
        result: &TableSnapshot,
        mut output: OutputLocation,
    ) -> Result<()> {
        let unlisted =
            |given: &OutputOptions| (given.replace_partitions || output.is_delta()) && !self.has_listed_input;
        let protected = match self.delivery.output_options().filter(unlisted) {
            Some(given) => output.protect_input_of(result, &given).await,
            None => Ok(()),
        };
        if protected.is_ok() {
            client.check_open(self.id).await?;
        }
        // A rival that publishes this very result changes the input, or removes the rows.
        let (outcome, may_have_rival) = match protected {
            Ok(()) => (export(result, &output).await, result.is_exported_once()),
            Err(error) => (Err(error.into()), true),
        };
        match outcome {
            Err(Error::Failed(_))
                if may_have_rival && matches!(self.is_written_now(result).await, Ok(true)) =>
            {
                PUBLICATION.record_published();
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Whether another client has published this job's result since the output was checked.
    async fn is_written_now(&self, result: &TableSnapshot) -> Result<bool> {
        let Some((options, owner)) = self.output_with_owner() else { return Ok(false) };
        if !options.replace_partitions && result.is_published_in(&options.path).await? {
            return Ok(true);
        }
        let mut output = OutputLocation::check(options, owner, Default::default()).await?;
        self.request.map_or(Ok(()), |request| output.bind_to_request(request))?;
        Ok(output.is_complete())
    }
}

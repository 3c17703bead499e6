//! One module for each command.

pub mod check;
pub mod cluster;
pub mod credentials;
pub mod demo;
mod failure;
pub mod job;
mod monitor;
pub mod node;
mod outcome;
pub mod recover;
pub mod run;
pub mod scans;
pub mod serve;
pub mod shell;
pub mod table;
mod users;

use std::io::{self, BufWriter};
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_client::{Client, OutputLocation, TableSnapshot};
use tidewater_types::QuorumRisk;

use crate::args::security::CredentialArgs;
use crate::args::{ClusterArgs, ClusterIdArgs, LeaderTimeout};
use crate::error::{Error, PUBLICATION, Result};
use crate::local::LocalCluster;
use crate::terminal::rows::{Format, RowPrinter};
use crate::terminal::{ignore_closed_pipe, note, progress, screen_width};

/// The cluster that `--cluster` names.
enum ClusterLocation {
    Local(LocalCluster),
    Addresses(Vec<String>),
}

impl ClusterLocation {
    fn of(cluster: &str) -> Result<Self> {
        let addresses: Vec<_> = cluster.split(',').map(|address| address.trim().to_string()).collect();
        let is_address =
            |text: &String| text.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        if addresses.iter().all(is_address) && !Path::new(cluster).exists() {
            return Ok(Self::Addresses(addresses));
        }
        LocalCluster::open(Path::new(cluster)).map(Self::Local)
    }

    fn connect(
        &self,
        ClusterIdArgs { cluster_id }: ClusterIdArgs,
        keys: &CredentialArgs,
        LeaderTimeout { leader_timeout }: LeaderTimeout,
    ) -> Result<Client> {
        let client = match self {
            Self::Local(local) if local.is_stopped() => Err(Error::Unknown(
                "no majority can be reached, as no worker is running: `tidewater cluster up` starts them"
                    .into(),
            )),
            Self::Local(local) => local.connect(cluster_id, keys, leader_timeout),
            Self::Addresses(addresses) => {
                Ok(Client::pinned(addresses.clone(), cluster_id, leader_timeout, keys.of_client()?))
            }
        };
        Ok(client?.recording_to(PUBLICATION.clone()))
    }
}

fn connect(target: &ClusterArgs) -> Result<Client> {
    ClusterLocation::of(&target.cluster)?.connect(target.pin, &target.keys, target.leader_timeout)
}

/// A cluster of one worker can make only one replica, and the user must not assume that it is safe.
fn warn_of_single_replica(replicas: usize) {
    if replicas == 1 {
        note("warning: there is only one replica, because the cluster has only one worker");
    }
}

fn warn_of_quorum_risk(risk: Option<QuorumRisk>) {
    if let Some(risk) = risk {
        note(format!("warning: {risk}."));
    }
}

async fn export(snapshot: &TableSnapshot, output: &OutputLocation) -> Result<()> {
    let bar = progress::transfer("writing", snapshot.manifest().size());
    let summary = snapshot.export(output, |size| bar.inc(size.0)).await?;
    drop(bar);
    summary.warning().into_iter().for_each(note);
    Ok(())
}

async fn print_rows(snapshot: &TableSnapshot, format: Format, max_rows: usize) -> Result<()> {
    print_batches(snapshot.schema(), snapshot.batches(), format, max_rows).await
}

async fn print_batches(
    schema: SchemaRef,
    mut batches: impl Iterator<Item = tidewater_client::Result<RecordBatch>> + Send + 'static,
    format: Format,
    mut max_rows: usize,
) -> Result<()> {
    let printing = tokio::task::spawn_blocking(move || {
        let mut printer = RowPrinter::start(BufWriter::new(io::stdout()), format, schema, screen_width())?;
        while max_rows > 0
            && let Some(batch) = batches.next().transpose()?
        {
            let rows = batch.num_rows().min(max_rows);
            printer.print(&batch.slice(0, rows))?;
            max_rows -= rows;
        }
        Ok(printer.finish()?)
    });
    match printing.await.map_err(io::Error::from)? {
        Err(Error::Io(error)) => {
            ignore_closed_pipe(Err(error))?;
            outcome::HAS_LOST_READER.store(true, std::sync::atomic::Ordering::Relaxed);
            Ok(())
        }
        outcome => outcome,
    }
}

//! One module for each command.

pub mod cluster;
pub mod credentials;
pub mod demo;
mod follow;
pub mod job;
pub mod node;
pub mod recover;
pub mod run;
pub mod scans;
pub mod serve;
pub mod table;

use std::io::{self, BufWriter};
use std::path::Path;

use tidewater_client::{Client, Output, Snapshot};
use tidewater_types::QuorumRisk;

use crate::args::security::Keys;
use crate::args::{Patience, Pin, Target};
use crate::error::{Error, Result};
use crate::local::LocalCluster;
use crate::terminal::rows::{Format, Printer};
use crate::terminal::{note, progress, screen_width};

/// What `--cluster` names.
enum Place {
    Local(LocalCluster),
    Addresses(Vec<String>),
}

impl Place {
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
        Pin { cluster_id }: Pin,
        keys: &Keys,
        Patience { patience }: Patience,
    ) -> Result<Client> {
        match self {
            Self::Local(local) if local.is_stopped() => Err(Error::Unknown(
                "no majority can be reached, as no worker is running: `tidewater cluster up` starts them"
                    .into(),
            )),
            Self::Local(local) => local.connect(cluster_id, keys, patience),
            Self::Addresses(addresses) => {
                Ok(Client::pinned(addresses.clone(), cluster_id, patience, keys.of_client()?))
            }
        }
    }
}

fn connect(target: &Target) -> Result<Client> {
    Place::of(&target.cluster)?.connect(target.pin, &target.keys, target.patience)
}

/// A cluster of one worker can make only one copy, and that must not pass for safe.
fn warn_of_a_lone_copy(copies: usize) {
    if copies == 1 {
        note("warning: there is only one copy, because the cluster has only one worker");
    }
}

fn warn_of_quorum_risk(risk: Option<QuorumRisk>) {
    if let Some(risk) = risk {
        note(format!("warning: {risk}."));
    }
}

async fn export(snapshot: &Snapshot, output: &Output) -> Result<()> {
    let bar = progress::transfer("fetching", snapshot.manifest().size());
    Ok(snapshot.export(output, |size| bar.inc(size.0)).await?)
}

async fn print_rows(snapshot: &Snapshot, format: Format, mut most_rows: usize) -> Result<()> {
    let (schema, mut batches) = (snapshot.schema(), snapshot.batches());
    let printing = tokio::task::spawn_blocking(move || {
        let mut printer = Printer::start(BufWriter::new(io::stdout()), format, schema, screen_width())?;
        while most_rows > 0
            && let Some(batch) = batches.next().transpose()?
        {
            let rows = batch.num_rows().min(most_rows);
            printer.print(&batch.slice(0, rows))?;
            most_rows -= rows;
        }
        Ok(printer.finish()?)
    });
    printing.await.map_err(io::Error::from)?
}

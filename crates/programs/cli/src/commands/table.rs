//! `tidewater table`.

use serde_json::json;
use tidewater_client::{
    Client, JobIdentity, OutputLocation, ReadTarget, StatementTracker, TableSnapshot, TableSummary,
    upload_files,
};
use tidewater_types::{ByteCount, NameScope, TableManifest};

use super::{connect, export, outcome, print_rows, warn_of_quorum_risk, warn_of_single_replica};
use crate::args::{ClusterArgs, TableCommand};
use crate::error::{Error, PUBLICATION, Result};
use crate::interrupt::Interrupts;
use crate::terminal::rows::Format;
use crate::terminal::{count, note, print, print_json, progress, table};

pub async fn execute(command: TableCommand) -> Result<()> {
    match command {
        TableCommand::Put { name, path, replicas, target } => {
            let client = connect(&target)?;
            let bar = progress::transfer("storing", ByteCount(0));
            let stored = |size: ByteCount, total: ByteCount| {
                bar.set_length(total.0);
                bar.inc(size.0);
            };
            let destination = client.destination(&name, replicas.replicas).await?;
            // Whoever quotes the dot means it so.
            let unquoted = destination.table.as_deref().filter(|stored| *stored == name);
            if let (NameScope::DefaultSchema, Some((prefix, _))) =
                (destination.scope, unquoted.and_then(|it| it.split_once('.')))
            {
                note(format!("warning: there is no schema {prefix}, so the dot is part of a name in public"));
            }
            // The table matters more than its request ids, so it is loaded in any case.
            if let Err(error) = inherit_request_ids(&client, &path).await {
                note(format!(
                    "warning: not all recovered request ids were loaded, so a retry may write again: {error}"
                ));
            }
            let tracker = StatementTracker::new(JobIdentity::new(None), None, None, None);
            tracker.set_sql(&format!("table put {name}"));
            tracker.set_table(destination.table.as_deref());
            tracker.start(&client);
            let zone = std::env::var("TIDEWATER_TIME_ZONE").ok();
            let uploaded = upload_files(&client, destination, &path, zone, stored).await.map_err(Error::from);
            drop(bar);
            uploaded.iter().for_each(|_| tracker.set_saved());
            let state = outcome::state_after(uploaded.as_ref().map(|_| &()));
            outcome::record(&tracker, &client, state, &Interrupts::listen()?).await;
            let (manifest, risk) = uploaded?;
            warn_of_quorum_risk(risk);
            warn_of_single_replica(manifest.files.iter().map(|file| file.holders.len()).min().unwrap_or(0));
            report(&format!("Stored {name}"), &name, &manifest, &target)
        }
        TableCommand::Get { name, dir, target } => {
            let client = connect(&target)?;
            let interrupts = Interrupts::listen()?;
            let name = interrupts.guard(client.find_table(&name)).await?;
            let snapshot =
                interrupts.guard(TableSnapshot::open(&client, ReadTarget::Table(name.clone()))).await?;
            let manifest = snapshot.manifest().clone();
            let owner = format!("table {name}, with files {:016x}", snapshot.digest());
            let exported = interrupts
                .guard(async {
                    let output =
                        OutputLocation::check_new_folder(dir.clone(), owner, PUBLICATION.clone()).await?;
                    export(&snapshot, &output).await
                })
                .await;
            snapshot.close().await;
            exported?;
            report(&format!("Wrote {name} to {}", dir.display()), &name, &manifest, &target)
        }
        TableCommand::Show { name, rows, target } => {
            let client = connect(&target)?;
            let name = client.find_table(&name).await?;
            let snapshot = TableSnapshot::open(&client, ReadTarget::Table(name)).await?;
            print_rows(&snapshot, if target.json { Format::Json } else { Format::Table }, rows).await?;
            note(format!("{} in all.", count(snapshot.manifest().rows(), "row")));
            snapshot.close().await;
            Ok(())
        }
        TableCommand::List(target) => list(&connect(&target)?.tables().await?, target.json),
        TableCommand::Drop { name, target } => {
            let client = connect(&target)?;
            let name = client.find_table(&name).await?;
            client.drop_table(&name).await?;
            note(format!("Dropped {name}."));
            Ok(())
        }
    }
}

async fn inherit_request_ids(client: &Client, path: &str) -> Result<()> {
    let path = path.to_owned();
    let reading = tokio::task::spawn_blocking(move || tidewater_recovery::request_ids_beside(&path));
    Ok(client.inherit_writes(reading.await.map_err(std::io::Error::other)??).await?)
}

fn report(done: &str, name: &str, manifest: &TableManifest, target: &ClusterArgs) -> Result<()> {
    let rows = manifest.rows();
    let bytes = manifest.size();
    let files = manifest.files.len() as u64;
    note(format!("{done}: {}, {bytes}.", count(rows, "row")));
    if target.json {
        print_json(&json!({"name": name, "rows": rows, "bytes": bytes, "files": files}))?;
    }
    Ok(())
}

fn list(tables: &[TableSummary], as_json: bool) -> Result<()> {
    if as_json {
        return Ok(print_json(&tables)?);
    }
    let rows = tables.iter().map(|summary| {
        let TableSummary { name, rows, bytes, files, copies, .. } = summary;
        let rows = indicatif::HumanCount(*rows).to_string();
        vec![name.clone(), rows, bytes.to_string(), files.to_string(), copies.to_string()]
    });
    Ok(print(table(&["table", ">rows", ">size", ">files", ">replicas"], rows))?)
}

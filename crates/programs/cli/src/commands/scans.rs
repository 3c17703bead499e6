//! `tidewater scans`, which generates sample data and checks its rollup without using the engine.

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::path::Path;

use tidewater_client::{JobIdentity, PreparedJob, ReadTarget, TableSnapshot};
use tidewater_datagen::{DatasetSpec, ROLLUP, RealisticTable, ResultDigest};
use tidewater_types::{Failure, OutputDestination};
use tokio::task::JoinSet;

use super::connect;
use super::monitor::JobMonitor;
use super::run::run_job;
use crate::args::{ClusterArgs, DatasetArgs, DeliveryArgs, ScansCommand};
use crate::error::{Error, Result, invalid_path};
use crate::interrupt::Interrupts;
use crate::local::usable_cores;
use crate::terminal::{count, note, print};

pub async fn execute(command: ScansCommand) -> Result<()> {
    match command {
        ScansCommand::Write { shard, shards, .. } if shard >= shards.get() => {
            Err(Failure::invalid(format!("--shard must be below --shards, which is {shards}")).into())
        }
        ScansCommand::Write { dir, dataset, realistic: false, shard, shards } => {
            let dataset = DatasetSpec::from(dataset);
            let files = (shard..dataset.files()).step_by(shards.get() as usize);
            write_table(&dir, "scans", files, move |file, out| dataset.write_file(file, out)).await
        }
        ScansCommand::Write { dir, dataset, realistic: true, .. } => {
            write_realistic(dataset.into(), &dir).await
        }
        ScansCommand::Save { name, dataset, replicas, target } => {
            save(dataset.into(), OutputDestination::new(Some(name), replicas.replicas), &target).await
        }
        ScansCommand::Sql => Ok(print(ROLLUP.trim_end())?),
        ScansCommand::Expect { dataset } => Ok(print(DatasetSpec::from(dataset).reference())?),
        ScansCommand::Digest { name, target } => Ok(print(digest(name, &target).await?)?),
    }
}

impl From<DatasetArgs> for DatasetSpec {
    fn from(DatasetArgs { rows, seed, hub, rows_per_file }: DatasetArgs) -> Self {
        Self { seed, rows, hub, rows_per_file }
    }
}

pub async fn write(dataset: DatasetSpec, folder: &Path) -> Result<()> {
    write_table(folder, "scans", 0..dataset.files(), move |file, out| dataset.write_file(file, out)).await
}

async fn write_realistic(dataset: DatasetSpec, folder: &Path) -> Result<()> {
    fs::create_dir(folder).map_err(invalid_path(folder))?;
    for table in RealisticTable::ALL {
        let write_file = move |file, out| table.write_file(&dataset, file, out);
        write_table(&folder.join(table.name()), table.name(), 0..table.files(&dataset), write_file).await?;
    }
    Ok(())
}

/// Writes the files into a new folder, using every core.
async fn write_table(
    folder: &Path,
    name: &'static str,
    files: impl Iterator<Item = u64> + Clone + Send + 'static,
    write_file: impl Fn(u64, BufWriter<File>) -> io::Result<BufWriter<File>> + Copy + Send + 'static,
) -> Result<()> {
    fs::create_dir(folder).map_err(invalid_path(folder))?;
    let writers = usable_cores();
    let mut writing = JoinSet::new();
    for first in 0..writers {
        let (folder, files) = (folder.to_owned(), files.clone());
        writing.spawn_blocking(move || {
            files.skip(first).step_by(writers).try_for_each(|file| {
                let out = BufWriter::new(File::create(folder.join(format!("{name}-{file:05}.parquet")))?);
                write_file(file, out)?.into_inner().map(drop).map_err(io::Error::from)
            })
        });
    }
    writing.join_all().await.into_iter().try_for_each(|written| written.map_err(Error::from))
}

async fn save(dataset: DatasetSpec, destination: OutputDestination, target: &ClusterArgs) -> Result<()> {
    let client = connect(target)?;
    let interrupts = Interrupts::listen()?;
    let name = JobIdentity::new(None);
    let prepared = interrupts
        .guard(PreparedJob::from_plan(&client, crate::generator::plan(dataset, destination)?))
        .await?;
    let mut monitor = JobMonitor::new(name.id, DeliveryArgs::default()).await?;
    monitor.expect_save()?;
    run_job(&client, name, Some(prepared), &mut monitor, &interrupts).await?;
    let output = &monitor.report().output;
    let seconds = monitor.report().seconds;
    let copies = count(output.copies.into(), "replica");
    note(format!("Saved {} ({}) in {copies}, in {seconds:.1} s.", count(output.rows, "scan"), output.bytes));
    Ok(())
}

async fn digest(name: String, target: &ClusterArgs) -> Result<ResultDigest> {
    let snapshot = TableSnapshot::open(&connect(target)?, ReadTarget::Table(name.clone())).await?;
    let batches = snapshot.batches();
    let not_a_rollup =
        move |error| Failure::invalid(format!("{name} is not a result of the rollup: {error}"));
    let digesting =
        move || batches.map(|batch| Ok(ResultDigest::of_batch(&batch?).map_err(&not_a_rollup)?)).sum();
    let digest = tokio::task::spawn_blocking(digesting).await.map_err(io::Error::from)?;
    snapshot.close().await;
    digest
}

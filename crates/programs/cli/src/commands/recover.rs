//! `tidewater recover`, which exports tables from the data folders of a cluster that cannot run.

use indicatif::HumanCount;
use tidewater_recovery::{RecoveredTable, RecoveryReport};
use tidewater_types::{ByteCount, Failure, FailureKind};

use crate::args::RecoverArgs;
use crate::error::{Error, Result};
use crate::terminal::{count, note, print, print_json, progress, table};

pub fn execute(args: RecoverArgs) -> Result<()> {
    let RecoverArgs { data, trust_copies, not_rolled_back, stopped_since, output, json } = args;
    let bar = progress::transfer("collecting", ByteCount(0));
    let report = tidewater_recovery::recover(&data, trust_copies, stopped_since, &output, |size, total| {
        bar.set_length(total.0);
        bar.inc(size.0);
    })?;
    drop(bar);
    if json { print_json(&report) } else { print_tables(&report) }?;

    for unlisted in &report.unlisted {
        note(format!(
            "No log has the end of job {}, so its {} in {} may be all of a table, or only a part.",
            unlisted.job,
            count(unlisted.files as u64, "file"),
            unlisted.path.display()
        ));
    }
    report.warnings.iter().for_each(|warning| note(format!("warning: {warning}.")));
    if !report.errors.is_empty() {
        let message = format!(
            "the recovery is incomplete: {}.\nIf other data folders survive, run this again with them too, and the \
             same --output.",
            report.errors.join("; ")
        );
        return Err(Failure::new(FailureKind::Faults, message).into());
    }
    let recovered = count(report.tables.iter().filter(|table| table.committed).count() as u64, "table");
    note(format!(
        "Recovered {recovered} of cluster {}. `tidewater table put` loads one into a new cluster.",
        report.cluster
    ));
    let is_vouched_for = trust_copies || not_rolled_back;
    if !is_vouched_for && !report.outvotes_one_old_log {
        return Err(Error::Unknown(
            "the tables were exported, but they may be old if a data folder's volume was rolled back to a snapshot, and \
             there are too few other logs to tell.\nIf none was, run this again with --not-rolled-back. If other data \
             folders survive, name them too."
                .into(),
        ));
    }
    note(format!(
        "Every confirmed save is listed, provided that {} data folder is an old snapshot, and that the cluster \
         gained no worker after the {} that these logs know of.",
        if report.outvotes_one_old_log { "at most one" } else { "no" },
        count(report.workers.len() as u64, "worker")
    ));
    Ok(())
}

fn print_tables(report: &RecoveryReport) -> std::io::Result<()> {
    let row = |table: &RecoveredTable| {
        vec![
            table.put_as.clone(),
            table.version.to_string(),
            if table.committed { "committed" } else { "unconfirmed" }.into(),
            HumanCount(table.rows).to_string(),
            format!("{} of {}", table.files - table.missing_files.len(), table.files),
            table.path.as_ref().map_or("not recovered".into(), |path| path.display().to_string()),
        ]
    };
    print(table(&["table", ">version", "state", ">rows", ">files", "folder"], report.tables.iter().map(row)))
}

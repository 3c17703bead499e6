//! The statements on a lake that have no job and no commit of their own: VACUUM, and changes to the names in a catalog.

use tidewater_lake::{CommitOutcome, LakeCatalog, LakeWriter, Rejection, VacuumReport, Verdict};
use tidewater_sql::{StatementKind, TableName};
use tidewater_types::{
    Alteration, Cause, Definition, Failure, FailureKind, NameAction, NameChange, ObjectKind,
};

use super::CheckedQuery;
use crate::output::open_lake_table;
use crate::{Error, PublicationRecord, QueryEnvironment, Result};

/// It blocks, and says what happened.
pub(super) type LakeAction = Box<dyn FnOnce(&PublicationRecord) -> Result<String> + Send + Sync>;

impl CheckedQuery {
    /// Returns `None` for a statement that commits to its table.
    pub(super) async fn lake_action(&self, name: &str, path: &str) -> Result<Option<LakeAction>> {
        let (name, table) = (name.to_owned(), path.to_owned());
        let allowed = self.environment.look_at_storage(move |allowed| Ok(allowed.for_table(&table)?)).await?;
        let confined = QueryEnvironment { allowed: allowed.clone(), ..self.environment.clone() };
        let action: LakeAction = match *self.kind() {
            StatementKind::Vacuum { retain_s, .. } => {
                let writer = open_lake_table(path, &confined).await?;
                let writer = writer.ok_or_else(|| {
                    Failure::invalid(format!(
                        "VACUUM is for Delta and Iceberg tables, and \"{name}\" is neither"
                    ))
                })?;
                Box::new(move |record| {
                    let vacuum = writer.plan_vacuum(retain_s, &allowed)?;
                    let pending = record.begin()?;
                    let report = vacuum.run().map_err(|failure| {
                        Error::CommitUnknown(format!("{failure}. Files that no version needs may have been deleted. Repeating it is safe"))
                    })?;
                    pending.settle(true);
                    Ok(vacuumed(&name, &report))
                })
            }
            StatementKind::DefineInCatalog { ref change, is_optional } => {
                self.change_catalog(change, is_optional, path).await?
            }
            StatementKind::Alter { alteration: Alteration::Drop { .. }, .. }
                if self.environment.catalog_of(&TableName::from_key(&name)).is_none() =>
            {
                return Err(Failure::invalid(format!(
                    "\"{name}\" is the --table at {}, and SQL can drop only a cluster's own tables and those of a --catalog. TRUNCATE deletes its rows",
                    tidewater_s3::without_passwords(path)
                ))
                .into());
            }
            StatementKind::Alter { alteration: Alteration::Drop { must_exist }, .. } => {
                match open_lake_table(path, &confined).await? {
                    Some(writer @ LakeWriter::Iceberg(_)) => drop_or_rename(writer, name, None, !must_exist),
                    _ => return Ok(None),
                }
            }
            _ => return Ok(None),
        };
        match self.identity.repeatable {
            true => {
                Err(Failure::invalid("this statement makes no commit that could record a --request-id")
                    .into())
            }
            false => Ok(Some(action)),
        }
    }

    async fn change_catalog(
        &self,
        NameChange { name, action }: &NameChange,
        is_optional: bool,
        path: &str,
    ) -> Result<LakeAction> {
        let (name, allowed) = (name.clone(), self.environment.allowed.clone());
        let given = TableName::from_key(&name);
        let catalog = self.environment.require_catalog(given.schema.as_deref().unwrap_or_default())?.clone();
        let creates = match action {
            NameAction::Define { definition: Definition::Schema, .. } => true,
            NameAction::Drop { kind: ObjectKind::Schema, cascades: false } => false,
            NameAction::Rename { to } => {
                let to = TableName::from_key(to);
                return match open_lake_table(path, &self.environment).await? {
                    Some(writer @ LakeWriter::Iceberg(_)) if to.schema == given.schema && to.name.contains('.') => {
                        catalog.table_path(&to.name)?;
                        Ok(drop_or_rename(writer, name, Some(to.name), is_optional))
                    }
                    _ => Err(Failure::invalid("only an Iceberg table can be renamed, and only within its catalog: use CREATE TABLE … AS SELECT").into()),
                };
            }
            NameAction::Drop { kind: ObjectKind::Schema, .. } => {
                return Err(Failure::invalid(
                    "CASCADE is not supported in an attached catalog: drop each table first",
                )
                .into());
            }
            _ => {
                return Err(Failure::invalid(format!(
                    "{name} is in an attached catalog, which can have no view or remembered path"
                ))
                .into());
            }
        };
        if let LakeCatalog::Folder(folder) = catalog.clone()
            && !folder.contains("://")
        {
            // The change cannot be abandoned once it has begun, so a mount that hangs must show first.
            self.environment.look_at_storage(move |_| Ok(std::fs::read_dir(folder).is_ok())).await?;
        }
        Ok(Box::new(move |record| {
            let pending = record.begin()?;
            let outcome = if creates {
                catalog.create_namespace(&allowed, &given.name)
            } else {
                catalog.drop_namespace(&allowed, &given.name)
            };
            let outcome = match outcome {
                // With IF EXISTS or IF NOT EXISTS, it does not matter whose request has taken effect.
                Err(failure) if is_optional && failure.cause == Cause::Exists => Ok(true),
                Err(failure) if failure.kind == FailureKind::Faults => {
                    return Err(Error::CommitUnknown(failure.message));
                }
                outcome => outcome,
            };
            pending.settle(outcome == Ok(true));
            let why = if creates {
                format!("the schema {name} exists already")
            } else {
                format!("there is no schema {name}")
            };
            match outcome? {
                true if creates => Ok(format!("Created the schema {name}.")),
                true => Ok(format!("Dropped {name}.")),
                false => unchanged(why, is_optional),
            }
        }))
    }
}

fn unchanged(why: String, is_optional: bool) -> Result<String> {
    if is_optional {
        Ok(format!("Nothing was changed, since {why}."))
    } else {
        Err(Failure::invalid(why).into())
    }
}

fn drop_or_rename(writer: LakeWriter, name: String, to: Option<String>, is_optional: bool) -> LakeAction {
    Box::new(move |record| {
        let (true, LakeWriter::Iceberg(table)) = (writer.exists(), writer) else {
            return unchanged(format!("there is no table \"{name}\""), is_optional);
        };
        let mut is_gone = false;
        record.publish(|| match table.drop_or_rename(to.as_deref()) {
            CommitOutcome::Applied => Ok(()),
            // IF EXISTS asks only that the name is free afterwards.
            CommitOutcome::Unknown(failure)
                if failure.cause == Cause::Missing && is_optional && to.is_none() =>
            {
                is_gone = true;
                Ok(())
            }
            CommitOutcome::NotApplied(Rejection::Failed(failure)) => Err(failure.into()),
            CommitOutcome::NotApplied(other) => unreachable!("{other:?} is for commits"),
            CommitOutcome::Unknown(failure) => Err(Error::CommitUnknown(failure.message)),
        })?;
        if is_gone {
            return Ok(format!(
                "There is no table {name} any more. Another client may have dropped or renamed it."
            ));
        }
        Ok(to.map_or(format!("Dropped {name}. Its files are still there."), |to| {
            format!("Renamed {name} to {to}.")
        }))
    })
}

fn vacuumed(name: &str, report: &VacuumReport) -> String {
    let (files, size) =
        report.tallies.get(&Verdict::Delete).map_or_else(Default::default, |it| (it.files, it.size));
    let mut lines = vec![format!("Vacuumed {name}. Files deleted: {files} ({size}).")];
    if report.expired_snapshots > 0 {
        lines[0] += &format!(" Snapshots expired: {}.", report.expired_snapshots);
    }
    for (verdict, kept) in report.tallies.iter().filter(|(verdict, _)| **verdict != Verdict::Delete) {
        let reason = verdict.words().trim_start_matches("keep: ");
        lines.push(format!(
            "Old files kept ({reason}): {} ({}), such as {}.",
            kept.files, kept.size, kept.named[0].0
        ));
    }
    if report.has_marked_rows {
        lines.push("Current files may hold rows that are only marked as deleted. To erase those, run OPTIMIZE first.".into());
    }
    lines.join("\n")
}
